package io.chainlog.cluster;

/** The offsets from {@code fromOffset} (inclusive) to {@code toOffset} (exclusive). */
public record OffsetRange(long fromOffset, long toOffset) {
  public long countEntries() {
    return toOffset - fromOffset;
  }
}
