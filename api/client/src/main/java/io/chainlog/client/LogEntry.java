package io.chainlog.client;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** An immutable committed entry. It refers to the batch it arrived in, and keeps that in memory. */
public final class LogEntry {
  private final RecordBatch batch;
  private final int entryIndex;
  private final long offset;

  public LogEntry(RecordBatch batch, int entryIndex, long offset) {
    this.batch = batch;
    this.entryIndex = entryIndex;
    this.offset = offset;
  }

  public long getOffset() {
    return offset;
  }

  /** Returns the head's time of the append, in milliseconds since 1970. */
  public long getTimestampMs() {
    return batch.getTimestampMs();
  }

  public String getClientId() {
    return EntryFormat.getClientId(batch.getBytes(), entryIndex);
  }

  public long getRequestId() {
    return EntryFormat.getRequestId(batch.getBytes(), entryIndex);
  }

  public int getPayloadLength() {
    return EntryFormat.getPayloadLength(batch.getBytes(), entryIndex);
  }

  /** Returns a copy of the payload. */
  public byte[] getPayload() {
    int payloadIndex = EntryFormat.getPayloadIndex(batch.getBytes(), entryIndex);
    return Arrays.copyOfRange(batch.getBytes(), payloadIndex, payloadIndex + getPayloadLength());
  }

  /** Returns a view of the payload at position 0, which the caller must not modify. */
  public ByteBuffer getPayloadBuffer() {
    int payloadIndex = EntryFormat.getPayloadIndex(batch.getBytes(), entryIndex);
    return ByteBuffer.wrap(batch.getBytes(), payloadIndex, getPayloadLength()).slice();
  }

  @Override
  public String toString() {
    return "entry(offset=%d, clientId=%s, requestId=%d, payloadBytes=%d)"
        .formatted(offset, getClientId(), getRequestId(), getPayloadLength());
  }
}
