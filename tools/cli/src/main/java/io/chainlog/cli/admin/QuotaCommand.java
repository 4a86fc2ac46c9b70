package io.chainlog.cli.admin;

import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.cli.support.Converters;
import io.chainlog.cli.support.OutputOptions;
import io.chainlog.cli.support.TextTable;
import io.chainlog.cli.support.UsageException;
import io.chainlog.cluster.Quota;
import io.chainlog.cluster.admin.AdminRequest;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code chainlog quota}. */
@Command(description = "Limit the rate of appends by credential, client id or topic.")
public final class QuotaCommand {
  /** Names one quota. */
  static final class Selector {
    @Parameters(
        index = "0",
        paramLabel = "SUBJECT",
        description = "credential, client-id or topic.")
    String subject = "";

    @Parameters(
        index = "1",
        paramLabel = "NAME",
        description =
            "A name, or a prefix followed by '*'. Each name that matches has its own quota.")
    String pattern = "";

    AdminRequest createRequest(long bytesPerSecond) {
      return new AdminRequest.SetQuota(
          switch (subject) {
            case "credential" -> Quota.Subject.CREDENTIAL;
            case "client-id" -> Quota.Subject.CLIENT_ID;
            case "topic" -> Quota.Subject.TOPIC;
            default ->
                throw new UsageException(
                    "SUBJECT must be credential, client-id or topic, but is '%s'"
                        .formatted(subject));
          },
          pattern,
          bytesPerSecond);
    }
  }

  @Command(name = "set", description = "Throttle appends above a rate, in each log.")
  void setQuota(
      @Mixin Selector selector,
      @Parameters(
              index = "2",
              paramLabel = "SIZE",
              converter = Converters.Size.class,
              description = "Bytes a second, such as 1MB.")
          long bytesPerSecond,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    if (bytesPerSecond == 0) {
      throw new UsageException("SIZE must not be 0; use quota delete, or revoke the credential");
    }
    connection.sendChange(selector.createRequest(bytesPerSecond), output);
  }

  @Command(name = "delete", description = "Remove a quota.")
  void deleteQuota(
      @Mixin Selector selector, @Mixin ConnectionOptions connection, @Mixin OutputOptions output) {
    connection.sendChange(selector.createRequest(0), output);
  }

  @Command(name = "list", description = "List the quotas.")
  void listQuotas(@Mixin ConnectionOptions connection, @Mixin OutputOptions output) {
    List<Quota> quotas = connection.fetchStatus().quotas();
    var table = new TextTable("SUBJECT", "NAME", "RATE IN EACH LOG");
    for (Quota quota : quotas) {
      table.addRow(
          quota.subject().getLabel().replace(' ', '-'),
          quota.pattern(),
          TextTable.formatBytes(quota.bytesPerSecond()) + "/s");
    }
    output.printResults(quotas, table::formatLines);
  }
}
