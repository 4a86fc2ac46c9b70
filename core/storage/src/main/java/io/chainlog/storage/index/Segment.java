package io.chainlog.storage.index;

import java.nio.ByteBuffer;

/**
 * The part of a run that still belongs to its log.
 *
 * @param toOffset exclusive
 * @param byteCount positive; an estimate after damage has split the segment
 */
public record Segment(BatchRun run, long fromOffset, long toOffset, int byteCount) {

  public DataFile getDataFile() {
    return run.dataFile;
  }

  /** Returns an upper bound of the timestamps of the segment's batches. */
  public long getLastTimestampMs() {
    return run.lastTimestampMs;
  }

  public void encodeSegment(ByteBuffer buffer) {
    run.encodeRun(buffer);
    buffer.putLong(fromOffset).putLong(toOffset).putInt(byteCount);
  }

  public static Segment decodeSegment(ByteBuffer buffer, DataFile dataFile) {
    BatchRun run = BatchRun.decodeRun(buffer, dataFile);
    return new Segment(run, buffer.getLong(), buffer.getLong(), buffer.getInt());
  }
}
