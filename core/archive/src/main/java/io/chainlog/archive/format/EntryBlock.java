package io.chainlog.archive.format;

/**
 * The batches with the offsets from {@code firstOffset} to {@code endOffset} (exclusive), or a gap
 * if {@code section} is empty. The first batch may begin earlier.
 *
 * @param lastTimestampMs that of the last entry below {@code endOffset}, or 0 if there is none
 * @param maxProducerTimestampMs the highest of all archived entries below {@code endOffset}, or 0
 */
public record EntryBlock(
    long firstOffset,
    long endOffset,
    long lastTimestampMs,
    ObjectSection section,
    long maxProducerTimestampMs) {
  /**
   * Returns a time that no entry below {@code endOffset} exceeds. It never falls from block to
   * block.
   */
  public long getMaxTimestampMs(boolean includesProducerTimestamps) {
    return includesProducerTimestamps
        ? Math.max(lastTimestampMs, maxProducerTimestampMs)
        : lastTimestampMs;
  }

  public boolean isGap() {
    return section.storedBytes() == 0;
  }
}
