package io.chainlog.node.runtime;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.kafka.KafkaConfig;
import io.chainlog.linux.DescriptorTable;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.replication.health.FailureTimeouts;
import io.chainlog.replication.node.NodeEnvironment;
import io.chainlog.transport.ConnectionLimits;
import io.chainlog.transport.HostPort;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.security.SecurityConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a node process.
 *
 * @param controllerAddresses where the controllers take polls; at least one must be current
 * @param httpAddress null turns off the HTTP API
 * @param host a placement label, or empty
 * @param rack a placement label, or empty
 * @param site the site label, or empty
 * @param clientThreadCount the number of event loops for client sockets
 * @param copyDeadline the time within which a copy should finish, even if that delays appends
 * @param roundInterval the time between two polls of the client sockets under load
 * @param failureTimeout the lower bound of the failure detector's timeout
 * @param livenessConnections whether peers may open connections that close as soon as this process
 *     crashes
 * @param oversubscribed whether the machine runs more nodes than it has processors
 * @param kafka null turns off the Kafka listener
 */
public record NodeConfig(
    String nodeId,
    Path dataDirectory,
    List<String> controllerAddresses,
    ListenAddress clientAddress,
    ListenAddress peerAddress,
    @Nullable ListenAddress httpAddress,
    String host,
    String rack,
    String site,
    SecurityConfig security,
    int maxPayloadBytes,
    int clientThreadCount,
    Duration copyDeadline,
    Duration roundInterval,
    Duration failureTimeout,
    boolean oversubscribed,
    boolean livenessConnections,
    @Nullable KafkaConfig kafka) {

  public static final int DEFAULT_MAX_PAYLOAD_BYTES = 1 << 20;

  public static final Duration DEFAULT_ROUND_INTERVAL = NodeEnvironment.DEFAULT_ROUND_INTERVAL;

  public static final Duration DEFAULT_FAILURE_TIMEOUT =
      Duration.ofNanos(FailureTimeouts.DEFAULT_MINIMUM_NANOS);

  private static final Duration MAX_ROUND_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_CLIENT_THREAD_COUNT = 64;

  public NodeConfig {
    NodeIdentity.checkId("node", nodeId);
    if (controllerAddresses.isEmpty()) {
      throw new IllegalArgumentException("a node needs at least one controller address");
    }
    controllerAddresses =
        controllerAddresses.stream().map(HostPort::parseAddress).map(HostPort::toString).toList();
    checkRange("max payload bytes", maxPayloadBytes, EntryFormat.MAX_PAYLOAD_BYTES);
    checkClientThreadCount(clientThreadCount);
    checkRoundInterval(roundInterval);
    checkCopyDeadline(copyDeadline);
    checkFailureTimeout(failureTimeout);
    clientAddress.checkExposure(security);
    peerAddress.checkExposure(security);
    if (httpAddress != null) {
      httpAddress.checkExposure(security);
    }
  }

  public ConnectionLimits computeConnectionLimits() {
    ConnectionLimits limits =
        ConnectionLimits.computeLimits(DescriptorTable.getLimit(), httpAddress != null);
    return kafka == null ? limits : limits.withKafka();
  }

  /** A loop serves about 35,000 appends/s. More loops than the load needs only add wake-ups. */
  public static int getDefaultClientThreadCount() {
    int processorCount = Runtime.getRuntime().availableProcessors();
    return Math.clamp((processorCount - 6) / 2, processorCount < 4 ? 1 : 2, 8);
  }

  /** Returns {@code timeout}, or throws {@link IllegalArgumentException} if it is out of range. */
  public static Duration checkFailureTimeout(Duration timeout) {
    Duration maximum = Duration.ofNanos(FailureTimeouts.MAXIMUM_NANOS);
    if (timeout.compareTo(Duration.ofMillis(1)) < 0 || timeout.compareTo(maximum) > 0) {
      throw new IllegalArgumentException(
          "failure timeout must be 1 to %d ms".formatted(maximum.toMillis()));
    }
    return timeout;
  }

  public static int checkClientThreadCount(int threadCount) {
    checkRange("client thread count", threadCount, MAX_CLIENT_THREAD_COUNT);
    return threadCount;
  }

  public static Duration checkRoundInterval(Duration roundInterval) {
    if (roundInterval.isNegative() || roundInterval.compareTo(MAX_ROUND_INTERVAL) > 0) {
      throw new IllegalArgumentException(
          "round interval must be 0 to %d ms, got %d ms"
              .formatted(MAX_ROUND_INTERVAL.toMillis(), roundInterval.toMillis()));
    }
    return roundInterval;
  }

  public static Duration checkCopyDeadline(Duration copyDeadline) {
    if (!copyDeadline.isPositive() || copyDeadline.toDays() > 365) {
      throw new IllegalArgumentException(
          "copy-deadline must be positive and at most 365d, got " + copyDeadline);
    }
    return copyDeadline;
  }

  private static void checkRange(String name, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw new IllegalArgumentException(
          "%s must be 1 to %d, got %d".formatted(name, maximum, value));
    }
  }
}
