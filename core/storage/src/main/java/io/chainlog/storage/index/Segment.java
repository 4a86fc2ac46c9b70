package io.chainlog.storage.index;

import java.nio.ByteBuffer;

/**
 * The part of a run that still belongs to its log.
 *
 * @param toOffset exclusive
 * @param byteCount positive
 * @param isEstimated whether {@code byteCount} awaits {@link SegmentMap#recordSize}
 */
public record Segment(
    BatchRun run, long fromOffset, long toOffset, int byteCount, boolean isEstimated) {

  public DataFile getDataFile() {
    return run.dataFile;
  }

  /** Returns an upper bound of the timestamps of the segment's batches. */
  public long getLastTimestampMs() {
    return run.lastTimestampMs;
  }

  /** Returns a batch timestamp below which no entry here has {@code timestampMs} or a later one. */
  public long findEarliestAppendTimeMs(long timestampMs) {
    return run.maxLeadingTimestampMs < timestampMs ? timestampMs : timestampMs - run.maxLeadMs;
  }

  public void encodeSegment(ByteBuffer buffer, int formatVersion) {
    run.encodeRun(buffer, formatVersion);
    buffer.putLong(fromOffset).putLong(toOffset).putInt(byteCount);
  }

  public static Segment decodeSegment(ByteBuffer buffer, DataFile dataFile, int formatVersion) {
    BatchRun run = BatchRun.decodeRun(buffer, dataFile, formatVersion);
    long fromOffset = buffer.getLong();
    long toOffset = buffer.getLong();
    boolean isPartial = fromOffset > run.firstOffset || toOffset < run.endOffset;
    return new Segment(run, fromOffset, toOffset, buffer.getInt(), isPartial);
  }
}
