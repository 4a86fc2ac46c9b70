package io.chainlog.server;

import io.chainlog.kafka.KafkaConfig;
import io.chainlog.node.runtime.NodeConfig;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.transport.HostPort;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.security.SecurityConfig;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the keys that nodes and gateways share: their ports, and what they accept there. */
record ListenerSettings(Settings settings, SecurityConfig security) {
  private static final HostPort DEFAULT_PEER_ADDRESS = new HostPort("127.0.0.1", 7401);
  private static final HostPort DEFAULT_CLIENT_ADDRESS = new HostPort("127.0.0.1", 7400);
  static final Setting CONTROLLERS =
      new Setting("controllers", "HOST:PORT,...", "Poll addresses of the controllers. Required.");
  static final Setting CLIENT_ADDRESS =
      new Setting(
          "client-address",
          "HOST:PORT",
          "Bind address for clients. Default: " + DEFAULT_CLIENT_ADDRESS);
  static final Setting PEER_ADDRESS =
      new Setting(
          "peer-address",
          "HOST:PORT",
          "Bind address for nodes and gateways. Default: " + DEFAULT_PEER_ADDRESS);
  static final Setting HTTP_ADDRESS =
      new Setting(
          "http-address", "HOST:PORT", "Bind address of the HTTP API and metrics. Default: off");
  static final Setting ADVERTISED_CLIENT_ADDRESS = describeAdvertisedAddress(CLIENT_ADDRESS);
  static final Setting ADVERTISED_PEER_ADDRESS = describeAdvertisedAddress(PEER_ADDRESS);
  static final Setting ADVERTISED_HTTP_ADDRESS = describeAdvertisedAddress(HTTP_ADDRESS);
  static final Setting MAX_PAYLOAD =
      new Setting("max-payload", "SIZE", "Largest payload, up to 8MiB. Default: 1MiB");
  static final Setting CLIENT_THREADS =
      new Setting(
          "client-threads", "COUNT", "Event loops for client sockets. Default: by processor count");
  static final Setting KAFKA_ADDRESS =
      new Setting("kafka-address", "HOST:PORT", "Bind address for Kafka clients. Default: off");
  static final Setting ADVERTISED_KAFKA_ADDRESS = describeAdvertisedAddress(KAFKA_ADDRESS);
  static final Setting KAFKA_ALLOW_NON_IDEMPOTENT =
      new Setting(
          "kafka-allow-non-idempotent",
          "",
          "Accept Kafka producers whose retries can duplicate or reorder records.");
  static final Setting KAFKA_ALLOW_ANY_PARTITION =
      new Setting(
          "kafka-allow-any-partition",
          "",
          "Accept a keyed Kafka record in a partition other than its key's.");

  static final Setting ROUND_INTERVAL =
      new Setting(
          "round-interval",
          "DURATION",
          "Time between polls of the client sockets under load; 0ms turns rounds off. Default: 2ms");

  List<String> readControllerAddresses() {
    return settings.getValue(
        CONTROLLERS, Settings.createListParser(text -> HostPort.parseAddress(text).toString()));
  }

  ListenAddress readClientAddress() {
    return readAddress(CLIENT_ADDRESS, ADVERTISED_CLIENT_ADDRESS, DEFAULT_CLIENT_ADDRESS);
  }

  ListenAddress readPeerAddress() {
    return readAddress(PEER_ADDRESS, ADVERTISED_PEER_ADDRESS, DEFAULT_PEER_ADDRESS);
  }

  @Nullable ListenAddress readHttpAddress() {
    return settings
        .findValue(HTTP_ADDRESS, HostPort::parseAddress)
        .map(bind -> readAddress(HTTP_ADDRESS, ADVERTISED_HTTP_ADDRESS, bind))
        .orElse(null);
  }

  @Nullable KafkaConfig readKafkaConfig() {
    return settings
        .findValue(KAFKA_ADDRESS, HostPort::parseAddress)
        .map(bind -> readAddress(KAFKA_ADDRESS, ADVERTISED_KAFKA_ADDRESS, bind))
        .map(
            address ->
                new KafkaConfig(
                    address,
                    settings.isEnabled(KAFKA_ALLOW_NON_IDEMPOTENT),
                    settings.isEnabled(KAFKA_ALLOW_ANY_PARTITION)))
        .orElse(null);
  }

  Duration readRoundInterval() {
    return settings
        .findValue(ROUND_INTERVAL, text -> NodeConfig.checkRoundInterval(Units.parseDuration(text)))
        .orElse(NodeConfig.DEFAULT_ROUND_INTERVAL);
  }

  int readMaxPayloadBytes() {
    return settings
        .findValue(MAX_PAYLOAD, ListenerSettings::parsePayloadLimit)
        .orElse(NodeConfig.DEFAULT_MAX_PAYLOAD_BYTES);
  }

  Optional<Integer> readClientThreadCount() {
    return settings.findValue(
        CLIENT_THREADS, text -> NodeConfig.checkClientThreadCount(Settings.parseInteger(text)));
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
  private ListenAddress readAddress(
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
