package io.chainlog.server;

import static io.chainlog.server.CommonSettings.DATA_DIRECTORY;
import static io.chainlog.server.CommonSettings.ID;
import static io.chainlog.server.CommonSettings.INSECURE;
import static io.chainlog.server.CommonSettings.SECURITY_DIRECTORY;

import io.chainlog.node.runtime.NodeConfig;
import io.chainlog.replication.node.NodeEnvironment;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.security.SecurityConfig;
import java.util.List;

/** The configuration keys of a node. */
public final class NodeSettings {

  private static final Setting HOST =
      new Setting(
          "host",
          "LABEL",
          "Machine label, distinct in a chain if possible. Default: the peer host");
  private static final Setting RACK =
      new Setting("rack", "LABEL", "Rack label. A chain's members get distinct ones if possible.");

  private static final Setting FAILURE_TIMEOUT =
      new Setting(
          "failure-timeout",
          "DURATION",
          "Least delay at which a peer counts as late, up to 500ms. Default: 8ms");
  private static final Setting LIVENESS_CONNECTIONS =
      new Setting(
          "liveness-connections",
          "BOOLEAN",
          "Hold idle connections that tell peers of a crash at once. Default: true.");
  private static final Setting OVERSUBSCRIBED =
      new Setting(
          "oversubscribed",
          "",
          "Save CPU and disk bandwidth at the cost of latency, if nodes outnumber processors.");

  private static final Setting COPY_DEADLINE =
      new Setting(
          "copy-deadline",
          "DURATION",
          "A copy yields to appends only as far as it can finish in this time. Default: 12h");

  private NodeSettings() {}

  /** Returns empty settings that accept a node's keys. */
  public static Settings createSettings() {
    return new Settings(
        List.of(
            ID,
            DATA_DIRECTORY,
            ListenerSettings.CONTROLLERS,
            ListenerSettings.CLIENT_ADDRESS,
            ListenerSettings.PEER_ADDRESS,
            ListenerSettings.HTTP_ADDRESS,
            ListenerSettings.ADVERTISED_CLIENT_ADDRESS,
            ListenerSettings.ADVERTISED_PEER_ADDRESS,
            ListenerSettings.ADVERTISED_HTTP_ADDRESS,
            HOST,
            RACK,
            CommonSettings.SITE,
            SECURITY_DIRECTORY,
            INSECURE,
            CommonSettings.SKIP_WARM_UP,
            ListenerSettings.KAFKA_ADDRESS,
            ListenerSettings.ADVERTISED_KAFKA_ADDRESS,
            ListenerSettings.KAFKA_ALLOW_NON_IDEMPOTENT,
            ListenerSettings.KAFKA_ALLOW_ANY_PARTITION,
            ListenerSettings.MAX_PAYLOAD,
            ListenerSettings.CLIENT_THREADS,
            FAILURE_TIMEOUT,
            OVERSUBSCRIBED,
            LIVENESS_CONNECTIONS,
            COPY_DEADLINE,
            ListenerSettings.ROUND_INTERVAL),
        "CHAINLOG_NODE_");
  }

  public static NodeConfig createConfig(Settings settings) {
    SecurityConfig security = CommonSettings.createSecurityConfig(settings);
    var listeners = new ListenerSettings(settings, security);
    ListenAddress peerAddress = listeners.readPeerAddress();
    return new NodeConfig(
        settings.getValue(ID, text -> text),
        settings.getValue(DATA_DIRECTORY, DataDirectories::parsePath),
        listeners.readControllerAddresses(),
        listeners.readClientAddress(),
        peerAddress,
        listeners.readHttpAddress(),
        settings.findValue(HOST, text -> text).orElse(peerAddress.advertised().host()),
        settings.findValue(RACK, text -> text).orElse(""),
        CommonSettings.readSite(settings),
        security,
        listeners.readMaxPayloadBytes(),
        listeners.readClientThreadCount().orElseGet(NodeConfig::getDefaultClientThreadCount),
        settings
            .findValue(
                COPY_DEADLINE, text -> NodeConfig.checkCopyDeadline(Units.parseDuration(text)))
            .orElse(NodeEnvironment.DEFAULT_COPY_DEADLINE),
        listeners.readRoundInterval(),
        settings
            .findValue(
                FAILURE_TIMEOUT, text -> NodeConfig.checkFailureTimeout(Units.parseDuration(text)))
            .orElse(NodeConfig.DEFAULT_FAILURE_TIMEOUT),
        settings.isEnabled(OVERSUBSCRIBED),
        settings.findValue(LIVENESS_CONNECTIONS, Settings::parseBoolean).orElse(true),
        listeners.readKafkaConfig());
  }
}
