package io.chainlog.storage.format;

import io.chainlog.protocol.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * A record that a scan found at {@code position}.
 *
 * @param skippedBytes the unreadable bytes between the previous record and this one
 * @param batch the batch of a {@code BATCH} record, unless it is damaged
 */
public record ScannedRecord(
    int position, int skippedBytes, Frame frame, @Nullable RecordBatch batch) {

  public boolean hasDamagedBatch() {
    return frame.type() == RecordType.BATCH && batch == null;
  }

  public int getPayloadPosition() {
    return position + Frame.BYTES;
  }

  public int getEndPosition() {
    return getPayloadPosition() + frame.getPayloadLength();
  }
}
