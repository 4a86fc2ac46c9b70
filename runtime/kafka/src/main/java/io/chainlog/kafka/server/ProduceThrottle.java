package io.chainlog.kafka.server;

import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.ClusterView;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The time before which a connection starts no Produce request, because not every client obeys its
 * throttle. Confined to the gateway's loop.
 *
 * <p>Produce names no topic id, so a delayed batch with {@code acks=0} would enter a topic that has
 * been created again. The deletion of the throttled topic therefore ends the delay, and its batches
 * are refused as they would be without a quota.
 */
final class ProduceThrottle {
  private static final long DELETION_POLL_INTERVAL_MS = 100;

  private final ClusterAccess cluster;
  private long endNanos = System.nanoTime();

  /** The topics of the request that has set {@code endNanos}. Empty without {@code acks=0}. */
  private Map<String, Long> topicIds = Map.of();

  ProduceThrottle(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  /** Applies the throttle of a Produce request that has ended. */
  void extendThrottle(KafkaExchange exchange, boolean hasUnacknowledgedInput) {
    int throttleMs = exchange.getSender().getThrottleMs();
    long requestEndNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(throttleMs);
    if (throttleMs > 0 && requestEndNanos - endNanos > 0) {
      endNanos = requestEndNanos;
      topicIds = hasUnacknowledgedInput ? exchange.getTopicIds() : Map.of();
    }
  }

  boolean isActive() {
    return endNanos - System.nanoTime() > 0;
  }

  /** Completes on the loop when {@link #isActive} may have become false. */
  CompletableFuture<?> awaitChange() {
    long remainingMs = TimeUnit.NANOSECONDS.toMillis(endNanos - System.nanoTime()) + 1;
    if (topicIds.isEmpty() || remainingMs <= DELETION_POLL_INTERVAL_MS) {
      return cluster.startTimer(remainingMs);
    }
    return cluster
        .startTimer(DELETION_POLL_INTERVAL_MS)
        .thenCompose(_ -> cluster.getView())
        .whenCompleteAsync(
            (view, failure) -> {
              if (failure == null && lacksThrottledTopic(view)) {
                endNanos = System.nanoTime();
              }
            },
            cluster.loop());
  }

  private boolean lacksThrottledTopic(ClusterView view) {
    return topicIds.entrySet().stream()
        .anyMatch(topic -> view.findTopicId(topic.getKey()) != topic.getValue());
  }
}
