package io.chainlog.server;

import io.chainlog.protocol.SiteNames;
import io.chainlog.transport.security.SecurityConfig;
import java.nio.file.Path;

/** The settings that nodes and controllers share. */
final class CommonSettings {
  static final Setting ID = new Setting("id", "ID", "Name in the cluster. Required.");
  static final Setting DATA_DIRECTORY =
      new Setting("data-dir", "DIR", "Data directory, created if absent. Required.");
  static final Setting SITE =
      new Setting("site", "LABEL", "Zone or data center, in lower case. Default: none");
  static final Setting SECURITY_DIRECTORY =
      new Setting(
          "security-dir",
          "DIR",
          "Member directory from 'certificate create'. Turns on TLS and credentials.");
  static final Setting INSECURE =
      new Setting("insecure", "", "Allow addresses outside loopback without security.");

  static final Setting SKIP_WARM_UP =
      new Setting(
          "skip-warm-up",
          "",
          "Save a few seconds of CPU at startup. The first failover is slower.");

  private CommonSettings() {}

  static String readSite(Settings settings) {
    return settings.findValue(SITE, SiteNames::checkLabel).orElse("");
  }

  static SecurityConfig createSecurityConfig(Settings settings) {
    return new SecurityConfig(
        settings.findValue(SECURITY_DIRECTORY, Path::of).orElse(null),
        settings.isEnabled(INSECURE));
  }
}
