package io.chainlog.replication.health;

import io.chainlog.cluster.NodeDelay;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Measures the {@link NodeDelay} by which the controller compares the members of a chain. */
final class DelayMeter {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Map<String, LongSummaryStatistics> roundTripsByPeer = new HashMap<>();
  private LongSummaryStatistics syncs = new LongSummaryStatistics();
  private LongSummaryStatistics clientDelays = new LongSummaryStatistics();
  private long windowStartNanos;
  private NodeDelay delay = NodeDelay.UNKNOWN;

  DelayMeter(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  NodeDelay getDelay() {
    return delay;
  }

  void recordClientDelay(long delayNanos) {
    clientDelays.accept(delayNanos);
  }

  void recordSync(long durationNanos) {
    syncs.accept(durationNanos);
  }

  void recordRoundTrip(String peerId, long roundTripNanos) {
    roundTripsByPeer
        .computeIfAbsent(peerId, _ -> new LongSummaryStatistics())
        .accept(roundTripNanos);
  }

  void handleTick(long nowNanos) {
    // Without a delay, the controller takes a change as free, so the first syncs end the window.
    if (nowNanos - windowStartNanos < WINDOW_NANOS
        && (!delay.equals(NodeDelay.UNKNOWN)
            || syncs.getCount() == 0
            || roundTripsByPeer.isEmpty())) {
      return;
    }
    // A slow node has a long round trip to every peer, and a healthy one only to the slow node.
    delay =
        roundTripsByPeer.values().stream()
            .map(DelayMeter::computeMeanMicros)
            .min(Integer::compare)
            .filter(_ -> syncs.getCount() > 0)
            .map(
                roundTripMicros ->
                    new NodeDelay(
                        computeMeanMicros(syncs), roundTripMicros, computeMeanMicros(clientDelays)))
            .orElse(NodeDelay.UNKNOWN);
    windowStartNanos = nowNanos;
    roundTripsByPeer.clear();
    syncs = new LongSummaryStatistics();
    clientDelays = new LongSummaryStatistics();
  }

  private static int computeMeanMicros(LongSummaryStatistics durationsNanos) {
    return (int) (durationsNanos.getAverage() / 1000);
  }
}
