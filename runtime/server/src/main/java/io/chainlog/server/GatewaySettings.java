package io.chainlog.server;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.gatewayserver.GatewayConfig;
import io.chainlog.transport.security.SecurityConfig;
import java.util.List;

/** The configuration keys of a gateway. */
public final class GatewaySettings {
  private static final Setting SECURITY_DIRECTORY =
      new Setting(
          CommonSettings.SECURITY_DIRECTORY.key(),
          "DIR",
          "Directory from 'certificate create --gateway'. Turns on TLS and credentials.");

  private static final Setting COALESCING_RATE =
      new Setting(
          "coalescing-rate",
          "N",
          "Reads and writes a second of one event loop, above which it delays appends by up to 40ms to save packets. Default: "
              + GatewayConfig.DEFAULT_COALESCING_RATE);

  private GatewaySettings() {}

  /** Returns empty settings that accept a gateway's keys. */
  public static Settings createSettings() {
    return new Settings(
        List.of(
            CommonSettings.ID,
            ListenerSettings.CONTROLLERS,
            ListenerSettings.CLIENT_ADDRESS,
            ListenerSettings.PEER_ADDRESS,
            ListenerSettings.HTTP_ADDRESS,
            ListenerSettings.KAFKA_ADDRESS,
            ListenerSettings.ADVERTISED_CLIENT_ADDRESS,
            ListenerSettings.ADVERTISED_PEER_ADDRESS,
            ListenerSettings.ADVERTISED_HTTP_ADDRESS,
            ListenerSettings.ADVERTISED_KAFKA_ADDRESS,
            CommonSettings.SITE,
            SECURITY_DIRECTORY,
            CommonSettings.INSECURE,
            CommonSettings.SKIP_WARM_UP,
            ListenerSettings.KAFKA_ALLOW_NON_IDEMPOTENT,
            ListenerSettings.KAFKA_ALLOW_ANY_PARTITION,
            ListenerSettings.MAX_PAYLOAD,
            ListenerSettings.CLIENT_THREADS,
            ListenerSettings.ROUND_INTERVAL,
            COALESCING_RATE),
        "CHAINLOG_GATEWAY_");
  }

  static GatewayConfig createConfig(Settings settings) {
    SecurityConfig security = CommonSettings.createSecurityConfig(settings);
    var listeners = new ListenerSettings(settings, security);
    return new GatewayConfig(
        settings.getValue(CommonSettings.ID, id -> NodeIdentity.checkId("gateway", id)),
        listeners.readControllerAddresses(),
        listeners.readClientAddress(),
        listeners.readPeerAddress(),
        listeners.readHttpAddress(),
        listeners.readKafkaConfig(),
        CommonSettings.readSite(settings),
        security,
        listeners.readMaxPayloadBytes(),
        listeners.readClientThreadCount().orElseGet(GatewayConfig::getDefaultClientThreadCount),
        listeners.readRoundInterval(),
        settings
            .findValue(COALESCING_RATE, Settings::parseInteger)
            .orElse(GatewayConfig.DEFAULT_COALESCING_RATE));
  }
}
