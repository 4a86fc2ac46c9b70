package io.chainlog.compaction;

import io.chainlog.client.snapshot.SnapshotManifest;
import io.chainlog.cluster.TopicSetting;

/**
 * Decides when a log is compacted. Each compaction writes the whole snapshot again, so it waits for
 * new entries in proportion to that, or for time.
 */
record CompactionTrigger(CompactionClient client, CompactionInput input, long nowMs) {
  /** Returns the end of the entries that are old enough to be removed or to replace others. */
  long findLimitOffset() {
    long maxTimestampMs = nowMs - input.getSetting(TopicSetting.MIN_COMPACTION_LAG_MS);
    if (maxTimestampMs < 0 || input.range().latestOffset() <= input.getFromOffset() + 1) {
      return input.getFromOffset();
    }
    return Math.clamp(
        client.awaitResult(client.findOffsetByTime(input.log(), maxTimestampMs + 1)),
        input.getFromOffset(),
        input.range().latestOffset());
  }

  boolean isDue(long limitOffset) {
    SnapshotManifest manifest = input.snapshots().manifest();
    long segmentMs = input.getSetting(TopicSetting.SEGMENT_MS);
    long firstTimestampMs = findFirstNewTimestampMs(limitOffset);
    if (nowMs - manifest.timeMs() >= segmentMs
        && (input.isExpired(Math.min(manifest.minTimestampMs(), firstTimestampMs), nowMs)
            || input.isTombstoneExpired(manifest.minTombstoneTimeMs(), nowMs))) {
      return true;
    }
    if (firstTimestampMs == Long.MAX_VALUE) {
      return false;
    }
    long ageMs = nowMs - firstTimestampMs;
    if (ageMs >= input.getSetting(TopicSetting.MAX_COMPACTION_LAG_MS)
        || canPassLostRange(limitOffset)) {
      return true;
    }
    double ratio =
        Double.parseDouble(input.topic().config().getValue(TopicSetting.MIN_CLEANABLE_DIRTY_RATIO));
    long minBytes = (long) (manifest.byteCount() * ratio / (1 - ratio));
    return ageMs >= segmentMs
        ? exceedsSize(minBytes)
        : isMostlyOldEnough(limitOffset)
            && exceedsSize(Math.max(minBytes, input.getSetting(TopicSetting.SEGMENT_BYTES)));
  }

  /**
   * Returns the append time of the first entry below {@code limitOffset} that no compaction has
   * seen, or {@link Long#MAX_VALUE}. The previous one has left its last entry in the log.
   */
  private long findFirstNewTimestampMs(long limitOffset) {
    return createScanner()
        .findFirstTimestampMs(input.getFromOffset() + 1, limitOffset)
        .orElse(Long.MAX_VALUE);
  }

  /** Only a loss that is in the snapshot can be cleared. */
  private boolean canPassLostRange(long limitOffset) {
    return input.listLostRanges().stream()
        .findFirst()
        .filter(
            gap -> createScanner().findFirstTimestampMs(gap.toOffset(), limitOffset).isPresent())
        .isPresent();
  }

  private RangeScanner createScanner() {
    return new RangeScanner(client, input.log(), input.range());
  }

  /** Otherwise a log whose recent entries alone exceed the size would be compacted continuously. */
  private boolean isMostlyOldEnough(long limitOffset) {
    return input.range().countEntries(input.getFromOffset(), limitOffset)
        >= input.range().countEntries(limitOffset, input.range().latestOffset());
  }

  private boolean exceedsSize(long byteCount) {
    return byteCount == 0
        || client.awaitResult(client.findOffsetBySize(input.log(), byteCount))
            > input.getFromOffset();
  }
}
