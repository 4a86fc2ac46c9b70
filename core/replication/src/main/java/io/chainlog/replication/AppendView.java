package io.chainlog.replication;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.storage.RequestIndex;
import java.util.Arrays;

/**
 * A reusable view of {@link Request.Append}, so that the append path allocates nothing per entry.
 * It and its buffer are valid only during the call that receives it.
 */
public final class AppendView {
  private int correlationId;
  private int logId;
  private long previousRequestId;
  private byte[] buffer = new byte[0];
  private int entryIndex;

  /** The driver has checked the entry's structure, size, checksum and authorization. */
  public AppendView wrapEntry(
      int correlationId, int logId, long previousRequestId, byte[] buffer, int entryIndex) {
    this.correlationId = correlationId;
    this.logId = logId;
    this.previousRequestId = previousRequestId;
    this.buffer = buffer;
    this.entryIndex = entryIndex;
    return this;
  }

  public int getCorrelationId() {
    return correlationId;
  }

  public int getLogId() {
    return logId;
  }

  public long getPreviousRequestId() {
    return previousRequestId;
  }

  public byte[] getBuffer() {
    return buffer;
  }

  public int getEntryIndex() {
    return entryIndex;
  }

  public long getRequestId() {
    return EntryFormat.getRequestId(buffer, entryIndex);
  }

  public String getClientId() {
    return EntryFormat.getClientId(buffer, entryIndex);
  }

  public byte[] copyClientIdBytes() {
    return Arrays.copyOfRange(
        buffer,
        entryIndex + EntryFormat.HEADER_BYTES,
        EntryFormat.getPayloadIndex(buffer, entryIndex));
  }

  /** Returns whether {@code log} knows without a lookup that this append is not committed. */
  public boolean isNewIn(RequestIndex log) {
    return log.isNewRequest(
        buffer,
        entryIndex + EntryFormat.HEADER_BYTES,
        EntryFormat.getClientIdLength(buffer, entryIndex),
        getRequestId());
  }

  /** Returns whether {@code log} knows without a lookup that the previous request is committed. */
  public boolean isPredecessorCommittedIn(RequestIndex log) {
    return log.isLatestRequest(
        buffer,
        entryIndex + EntryFormat.HEADER_BYTES,
        EntryFormat.getClientIdLength(buffer, entryIndex),
        previousRequestId);
  }

  public int getEntryLength() {
    return EntryFormat.getEntryLength(buffer, entryIndex);
  }

  /** Returns a view that owns a copy of the entry, for an append that must wait. */
  public AppendView copyView() {
    byte[] entry = Arrays.copyOfRange(buffer, entryIndex, entryIndex + getEntryLength());
    return new AppendView().wrapEntry(correlationId, logId, previousRequestId, entry, 0);
  }
}
