package io.chainlog.replication.quota;

import io.chainlog.cluster.Sender;
import io.chainlog.cluster.SenderRate;
import io.chainlog.replication.AppendView;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SplittableRandom;

/**
 * Finds the heaviest senders of one log. It samples the appended bytes, so most small appends cost
 * one subtraction, and a heavy sender is sampled too often to be evicted.
 */
final class SenderMeter {
  static final long WINDOW_NANOS = 2_000_000_000;
  static final int MAX_REPORTED_COUNT = 3;

  /** A lighter sender is reported only while it is throttled, so devices add nothing to a poll. */
  static final long MIN_REPORTED_BYTES_PER_SECOND = 100_000;

  private static final int MEAN_SAMPLE_BYTES = 4 << 10;
  private static final int MAX_TRACKED_COUNT = 256;

  private static final class Usage {
    final long startNanos;
    long byteCount;
    boolean isThrottled;
    long resumeNanos;

    Usage(long startNanos) {
      this.startNanos = startNanos;
    }

    /** A throttled sender's bytes also count for its pause. */
    SenderRate createRate(Sender sender, long nowNanos) {
      long durationNanos =
          Math.max(nowNanos - startNanos, isThrottled ? resumeNanos - startNanos : 0);
      return new SenderRate(
          sender, (long) (1e9 * (double) byteCount / (double) durationNanos), isThrottled);
    }
  }

  /** The least recently used is first. */
  private final SequencedMap<Sender, Usage> usages =
      new LinkedHashMap<>(4, 0.75f, /* accessOrder= */ true);

  /** A fixed interval could always miss one of several senders that take turns. */
  private final SplittableRandom intervals = new SplittableRandom(0);

  private long windowStartNanos;
  private int bytesUntilSample = MEAN_SAMPLE_BYTES;
  private List<SenderRate> heaviestSenders = List.of();

  SenderMeter(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  void recordAppend(AppendView append) {
    int byteCount = append.getEntryLength();
    if (byteCount >= MEAN_SAMPLE_BYTES) {
      openUsage(append.getSender()).byteCount += byteCount;
      return;
    }
    for (bytesUntilSample -= byteCount; bytesUntilSample < 0; ) {
      bytesUntilSample += intervals.nextInt(MEAN_SAMPLE_BYTES / 2, MEAN_SAMPLE_BYTES / 2 * 3);
      openUsage(append.getSender()).byteCount += MEAN_SAMPLE_BYTES;
    }
  }

  void recordThrottle(Sender sender, long resumeNanos) {
    Usage usage = openUsage(sender);
    usage.isThrottled = true;
    usage.resumeNanos = resumeNanos;
  }

  List<SenderRate> getHeaviestSenders() {
    return heaviestSenders;
  }

  void handleTick(long nowNanos) {
    if (nowNanos - windowStartNanos < WINDOW_NANOS) {
      return;
    }
    heaviestSenders =
        usages.entrySet().stream()
            .map(entry -> entry.getValue().createRate(entry.getKey(), nowNanos))
            .filter(
                rate -> rate.throttled() || rate.bytesPerSecond() >= MIN_REPORTED_BYTES_PER_SECOND)
            .sorted(Comparator.comparingLong(SenderRate::bytesPerSecond).reversed())
            .limit(MAX_REPORTED_COUNT)
            .toList();
    // A sender stays listed during its pause.
    usages.values().removeIf(usage -> !usage.isThrottled || nowNanos - usage.resumeNanos >= 0);
    windowStartNanos = nowNanos;
  }

  private Usage openUsage(Sender sender) {
    Usage usage = usages.get(sender);
    if (usage == null || usage.startNanos != windowStartNanos) {
      usage = new Usage(windowStartNanos);
      usages.put(sender, usage);
      if (usages.size() > MAX_TRACKED_COUNT) {
        usages.pollFirstEntry();
      }
    }
    return usage;
  }
}
