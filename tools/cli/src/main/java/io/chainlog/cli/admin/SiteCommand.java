package io.chainlog.cli.admin;

import io.chainlog.cli.support.ChangeOptions;
import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.cli.support.OutputOptions;
import io.chainlog.cluster.admin.AdminRequest;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code chainlog site}. */
@Command(description = "Drain or give up all nodes of a site.")
public final class SiteCommand {
  @Command(name = "drain", description = "Move every replica out of the site, which may be down.")
  void drainSite(
      @Parameters(paramLabel = "SITE") String site,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    connection.sendChange(new AdminRequest.DrainSite(site, change.isPreview()), output);
  }

  @Command(name = "undrain", description = "Let the site's nodes take replicas again.")
  void undrainSite(
      @Parameters(paramLabel = "SITE") String site,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    connection.sendChange(new AdminRequest.UndrainSite(site), output);
  }

  @Command(name = "declare-lost", description = "State that the site's disks will never return.")
  void declareSiteLost(
      @Parameters(paramLabel = "SITE") String site,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    connection.recordBaseRevision();
    SilentNodeProbe.checkNodesStopped(connection, status -> status.site().equals(site));
    connection.sendChange(new AdminRequest.DeclareSiteLost(site, change.isPreview()), output);
  }

  @Command(
      name = "set-outage-wait",
      description =
          "Set how long a site may be down before spares replace its replicas. Default: 1h.")
  void setOutageWait(
      @Parameters(paramLabel = "DURATION") Duration wait,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    connection.sendChange(new AdminRequest.SetSiteOutageWait(wait.toMillis()), output);
  }
}
