package io.chainlog.server;

import static io.chainlog.server.CommonSettings.DATA_DIRECTORY;
import static io.chainlog.server.CommonSettings.ID;
import static io.chainlog.server.CommonSettings.INSECURE;
import static io.chainlog.server.CommonSettings.SECURITY_DIRECTORY;

import io.chainlog.kafka.KafkaConfig;
import io.chainlog.node.runtime.NodeConfig;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.replication.node.NodeEnvironment;
import io.chainlog.transport.HostPort;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.security.SecurityConfig;
import java.util.List;
import java.util.Optional;

/** The configuration keys of a node. */
public final class NodeSettings {
  private static final HostPort DEFAULT_CLIENT_ADDRESS = new HostPort("127.0.0.1", 7400);
  private static final HostPort DEFAULT_PEER_ADDRESS = new HostPort("127.0.0.1", 7401);

  private static final Setting CONTROLLERS =
      new Setting("controllers", "HOST:PORT,...", "Poll addresses of the controllers. Required.");
  private static final Setting CLIENT_ADDRESS =
      new Setting(
          "client-address",
          "HOST:PORT",
          "Bind address for clients. Default: " + DEFAULT_CLIENT_ADDRESS);
  private static final Setting PEER_ADDRESS =
      new Setting(
          "peer-address",
          "HOST:PORT",
          "Bind address for other nodes. Default: " + DEFAULT_PEER_ADDRESS);
  private static final Setting HTTP_ADDRESS =
      new Setting(
          "http-address", "HOST:PORT", "Bind address of the HTTP API and metrics. Default: off");
  private static final Setting ADVERTISED_CLIENT_ADDRESS =
      describeAdvertisedAddress(CLIENT_ADDRESS);
  private static final Setting ADVERTISED_PEER_ADDRESS = describeAdvertisedAddress(PEER_ADDRESS);
  private static final Setting ADVERTISED_HTTP_ADDRESS = describeAdvertisedAddress(HTTP_ADDRESS);
  private static final Setting HOST =
      new Setting(
          "host",
          "LABEL",
          "Machine label, distinct in a chain if possible. Default: the peer host");
  private static final Setting RACK =
      new Setting("rack", "LABEL", "Rack label. A chain's members get distinct ones if possible.");
  private static final Setting MAX_PAYLOAD =
      new Setting("max-payload", "SIZE", "Largest payload, up to 8MiB. Default: 1MiB");
  private static final Setting CLIENT_THREADS =
      new Setting(
          "client-threads", "COUNT", "Event loops for client sockets. Default: by processor count");

  private static final Setting KAFKA_ADDRESS =
      new Setting("kafka-address", "HOST:PORT", "Bind address for Kafka clients. Default: off");
  private static final Setting ADVERTISED_KAFKA_ADDRESS = describeAdvertisedAddress(KAFKA_ADDRESS);
  private static final Setting KAFKA_ALLOW_NON_IDEMPOTENT =
      new Setting(
          "kafka-allow-non-idempotent",
          "",
          "Accept Kafka producers whose retries can duplicate or reorder records.");
  private static final Setting KAFKA_ALLOW_ANY_PARTITION =
      new Setting(
          "kafka-allow-any-partition",
          "",
          "Accept a keyed Kafka record in a partition other than its key's.");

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
  private static final Setting ROUND_INTERVAL =
      new Setting(
          "round-interval",
          "DURATION",
          "Time between polls of the client sockets under load; 0ms turns rounds off. Default: 2ms");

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
            CONTROLLERS,
            CLIENT_ADDRESS,
            PEER_ADDRESS,
            HTTP_ADDRESS,
            ADVERTISED_CLIENT_ADDRESS,
            ADVERTISED_PEER_ADDRESS,
            ADVERTISED_HTTP_ADDRESS,
            HOST,
            RACK,
            CommonSettings.SITE,
            SECURITY_DIRECTORY,
            INSECURE,
            CommonSettings.SKIP_WARM_UP,
            KAFKA_ADDRESS,
            ADVERTISED_KAFKA_ADDRESS,
            KAFKA_ALLOW_NON_IDEMPOTENT,
            KAFKA_ALLOW_ANY_PARTITION,
            MAX_PAYLOAD,
            CLIENT_THREADS,
            FAILURE_TIMEOUT,
            OVERSUBSCRIBED,
            LIVENESS_CONNECTIONS,
            COPY_DEADLINE,
            ROUND_INTERVAL),
        "CHAINLOG_NODE_");
  }

  public static NodeConfig createConfig(Settings settings) {
    SecurityConfig security = CommonSettings.createSecurityConfig(settings);
    var addresses = new AddressReader(settings, security);
    ListenAddress peerAddress =
        addresses.readAddress(PEER_ADDRESS, ADVERTISED_PEER_ADDRESS, DEFAULT_PEER_ADDRESS);
    return new NodeConfig(
        settings.getValue(ID, text -> text),
        settings.getValue(DATA_DIRECTORY, DataDirectories::parsePath),
        settings.getValue(
            CONTROLLERS, Settings.createListParser(text -> HostPort.parseAddress(text).toString())),
        addresses.readAddress(CLIENT_ADDRESS, ADVERTISED_CLIENT_ADDRESS, DEFAULT_CLIENT_ADDRESS),
        peerAddress,
        settings
            .findValue(HTTP_ADDRESS, HostPort::parseAddress)
            .map(bind -> addresses.readAddress(HTTP_ADDRESS, ADVERTISED_HTTP_ADDRESS, bind))
            .orElse(null),
        settings.findValue(HOST, text -> text).orElse(peerAddress.advertised().host()),
        settings.findValue(RACK, text -> text).orElse(""),
        CommonSettings.readSite(settings),
        security,
        settings
            .findValue(MAX_PAYLOAD, NodeSettings::parsePayloadLimit)
            .orElse(NodeConfig.DEFAULT_MAX_PAYLOAD_BYTES),
        settings
            .findValue(
                CLIENT_THREADS,
                text -> NodeConfig.checkClientThreadCount(Settings.parseInteger(text)))
            .orElseGet(NodeConfig::getDefaultClientThreadCount),
        settings
            .findValue(
                COPY_DEADLINE, text -> NodeConfig.checkCopyDeadline(Units.parseDuration(text)))
            .orElse(NodeEnvironment.DEFAULT_COPY_DEADLINE),
        settings
            .findValue(
                ROUND_INTERVAL, text -> NodeConfig.checkRoundInterval(Units.parseDuration(text)))
            .orElse(NodeConfig.DEFAULT_ROUND_INTERVAL),
        settings
            .findValue(
                FAILURE_TIMEOUT, text -> NodeConfig.checkFailureTimeout(Units.parseDuration(text)))
            .orElse(NodeConfig.DEFAULT_FAILURE_TIMEOUT),
        settings.isEnabled(OVERSUBSCRIBED),
        settings.findValue(LIVENESS_CONNECTIONS, Settings::parseBoolean).orElse(true),
        settings
            .findValue(KAFKA_ADDRESS, HostPort::parseAddress)
            .map(bind -> addresses.readAddress(KAFKA_ADDRESS, ADVERTISED_KAFKA_ADDRESS, bind))
            .map(
                address ->
                    new KafkaConfig(
                        address,
                        settings.isEnabled(KAFKA_ALLOW_NON_IDEMPOTENT),
                        settings.isEnabled(KAFKA_ALLOW_ANY_PARTITION)))
            .orElse(null));
  }

  private static Setting describeAdvertisedAddress(Setting bindSetting) {
    return new Setting(
        "advertised-" + bindSetting.key(),
        "HOST:PORT",
        "Where others reach " + bindSetting.key() + ". Default: the bind address");
  }

  private static int parsePayloadLimit(String text) {
    long bytes = Units.parseBytes(text);
    if (bytes < 1 || bytes > EntryFormat.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "expected 1 to " + EntryFormat.MAX_PAYLOAD_BYTES + " bytes");
    }
    return (int) bytes;
  }

  /** Validates addresses inside the parsers, so that each error names the key that caused it. */
  private record AddressReader(Settings settings, SecurityConfig security) {
    ListenAddress readAddress(
        Setting bindSetting, Setting advertisedSetting, HostPort defaultBind) {
      HostPort bind = settings.findValue(bindSetting, HostPort::parseAddress).orElse(defaultBind);
      Optional<ListenAddress> advertised =
          settings.findValue(
              advertisedSetting, text -> new ListenAddress(bind, HostPort.parseAddress(text)));
      return settings
          .findValue(
              bindSetting,
              _ -> {
                ListenAddress address = advertised.orElseGet(() -> new ListenAddress(bind, bind));
                address.checkExposure(security);
                return address;
              })
          .or(() -> advertised)
          .orElseGet(() -> new ListenAddress(bind, bind));
    }
  }
}
