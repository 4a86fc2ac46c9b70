package io.chainlog.archive.format;

/**
 * The batches with the offsets from {@code firstOffset} to {@code endOffset} (exclusive), or a gap
 * if {@code section} is empty. The first batch may begin earlier.
 *
 * @param lastTimestampMs that of the last entry below {@code endOffset}, or 0 if there is none
 */
public record EntryBlock(
    long firstOffset, long endOffset, long lastTimestampMs, ObjectSection section) {
  public boolean isGap() {
    return section.storedBytes() == 0;
  }
}
