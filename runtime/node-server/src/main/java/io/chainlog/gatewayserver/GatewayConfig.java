package io.chainlog.gatewayserver;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.GatewayDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.gateway.GatewayEnvironment;
import io.chainlog.kafka.KafkaConfig;
import io.chainlog.linux.DescriptorTable;
import io.chainlog.transport.ConnectionLimits;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.security.SecurityConfig;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a gateway process.
 *
 * @param peerAddress where other gateways probe this one
 * @param httpAddress null turns off the HTTP API
 * @param kafka null turns off the Kafka listener
 * @param clientThreadCount the number of event loops, each of which has its own links to the nodes
 * @param roundInterval the time between two polls of the sockets under load
 * @param coalescingRate the reads and writes a second above which a loop delays appends
 */
public record GatewayConfig(
    String gatewayId,
    List<String> controllerAddresses,
    ListenAddress clientAddress,
    ListenAddress peerAddress,
    @Nullable ListenAddress httpAddress,
    @Nullable KafkaConfig kafka,
    String site,
    SecurityConfig security,
    int maxPayloadBytes,
    int clientThreadCount,
    Duration roundInterval,
    int coalescingRate) {
  public static final int DEFAULT_COALESCING_RATE = GatewayEnvironment.DEFAULT_COALESCING_RATE;

  public GatewayConfig {
    NodeIdentity.checkId("gateway", gatewayId);
    if (controllerAddresses.isEmpty()) {
      throw new IllegalArgumentException("a gateway needs at least one controller address");
    }
    if (coalescingRate < 1) {
      throw new IllegalArgumentException(
          "coalescing-rate=" + coalescingRate + " must be at least 1");
    }
  }

  /**
   * Each loop has its own links, so fewer loops send fewer packets. The kernel's network stack
   * needs more processors than they do.
   */
  public static int getDefaultClientThreadCount() {
    return Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);
  }

  int computeHandshakeThreadCount() {
    return Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 2 * clientThreadCount);
  }

  ConnectionLimits computeConnectionLimits() {
    ConnectionLimits limits =
        ConnectionLimits.computeLimits(DescriptorTable.getLimit(), httpAddress != null);
    return kafka == null ? limits : limits.withKafka();
  }

  GatewayDescriptor createDescriptor(long incarnation) {
    return new GatewayDescriptor(
        gatewayId,
        incarnation,
        clientAddress.advertised().toString(),
        httpAddress == null ? "" : httpAddress.advertised().toString(),
        kafka == null ? "" : kafka.address().advertised().toString(),
        peerAddress.advertised().toString(),
        site,
        ClusterVersion.LATEST);
  }
}
