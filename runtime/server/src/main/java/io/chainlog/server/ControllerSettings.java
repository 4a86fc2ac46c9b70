package io.chainlog.server;

import static io.chainlog.server.CommonSettings.DATA_DIRECTORY;
import static io.chainlog.server.CommonSettings.ID;
import static io.chainlog.server.CommonSettings.INSECURE;
import static io.chainlog.server.CommonSettings.SECURITY_DIRECTORY;

import io.chainlog.controllerserver.config.ControllerConfig;
import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.transport.HostPort;
import java.util.List;

/** The configuration keys of a controller. */
public final class ControllerSettings {
  private static final Setting PEERS =
      new Setting(
          "peers",
          "ID=HOST:POLL_PORT:RAFT_PORT,...",
          "All controllers, this one included. Required.");
  private static final Setting BIND_HOST =
      new Setting("bind-host", "HOST", "Host to bind. Default: this controller's host in peers");
  private static final Setting HTTP_ADDRESS =
      new Setting(
          "http-address", "HOST:PORT", "Bind address of health checks and metrics. Default: off");

  private static final Setting NO_STANDBYS =
      new Setting(
          "no-standbys", "", "Keep no standby replicas. A member's loss then needs a copy.");

  private ControllerSettings() {}

  /** Returns empty settings that accept a controller's keys. */
  public static Settings createSettings() {
    return new Settings(
        List.of(
            ID,
            DATA_DIRECTORY,
            PEERS,
            CommonSettings.SITE,
            BIND_HOST,
            HTTP_ADDRESS,
            SECURITY_DIRECTORY,
            INSECURE,
            NO_STANDBYS,
            CommonSettings.SKIP_WARM_UP),
        "CHAINLOG_CONTROLLER_");
  }

  public static ControllerConfig createConfig(Settings settings) {
    return new ControllerConfig(
        settings.getValue(ID, text -> text),
        settings.getValue(DATA_DIRECTORY, DataDirectories::parsePath),
        settings.getValue(PEERS, Settings.createListParser(ControllerPeer::parsePeer)),
        settings.findValue(BIND_HOST, text -> text).orElse(""),
        settings.findValue(HTTP_ADDRESS, HostPort::parseAddress).map(HostPort::toString).orElse(""),
        CommonSettings.createSecurityConfig(settings),
        !settings.isEnabled(NO_STANDBYS),
        CommonSettings.readSite(settings));
  }
}
