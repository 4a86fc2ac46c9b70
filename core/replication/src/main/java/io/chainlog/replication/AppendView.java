package io.chainlog.replication;

import io.chainlog.cluster.Sender;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.EntryGroups;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.storage.RequestIndex;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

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

  /** The entries of a {@link Request.AppendGroup}, or none. The other fields describe the first. */
  private List<AppendView> groupEntries = List.of();

  private long maxPriorRequestId = Request.AppendGroup.NO_LIMIT;

  /** Why a new append is refused. */
  public record Violation(ErrorCode code, String message) {}

  private @Nullable Violation violation;
  private String credentialId = "";

  /** Created on demand, because most appends need none. */
  private @Nullable Sender sender;

  /** The driver has checked the entry's structure, size, checksum and authorization. */
  public AppendView wrapEntry(
      int correlationId, int logId, long previousRequestId, byte[] buffer, int entryIndex) {
    this.correlationId = correlationId;
    this.logId = logId;
    this.previousRequestId = previousRequestId;
    this.buffer = buffer;
    this.entryIndex = entryIndex;
    this.violation = null;
    this.sender = null;
    return this;
  }

  /**
   * Sets why the topic does not take this append. Admission refuses it only if it is new, because a
   * retry of a stored entry must get its offset.
   */
  public AppendView setViolation(@Nullable Violation violation) {
    this.violation = violation;
    return this;
  }

  public AppendView setCredentialId(String value) {
    credentialId = value;
    sender = null;
    return this;
  }

  public Sender getSender() {
    if (sender == null) {
      sender = new Sender(credentialId, getClientId());
    }
    return sender;
  }

  boolean hasClientId(byte[] clientId) {
    return Arrays.equals(
        buffer,
        entryIndex + EntryFormat.HEADER_BYTES,
        EntryFormat.getPayloadIndex(buffer, entryIndex),
        clientId,
        0,
        clientId.length);
  }

  public @Nullable Violation getViolation() {
    return violation;
  }

  /** Returns a view that owns the entries of {@code group}, and is never reused. */
  public static AppendView wrapGroup(Request.AppendGroup group) {
    IntFunction<AppendView> wrapper =
        index ->
            new AppendView()
                .wrapEntry(
                    group.correlationId(),
                    group.logId(),
                    group.previousRequestId(),
                    group.entries(),
                    index);
    AppendView view = wrapper.apply(0);
    view.groupEntries = EntryGroups.streamEntryIndexes(group.entries()).mapToObj(wrapper).toList();
    view.maxPriorRequestId = group.maxPriorRequestId();
    return view;
  }

  public boolean isConditional() {
    return maxPriorRequestId != Request.AppendGroup.NO_LIMIT;
  }

  public long getMaxPriorRequestId() {
    return maxPriorRequestId;
  }

  public boolean isGroup() {
    return !groupEntries.isEmpty();
  }

  public int getEntryCount() {
    return Math.max(1, groupEntries.size());
  }

  /** Returns the view of one entry, which is this one unless it is a group. */
  public AppendView getEntry(int index) {
    return isGroup() ? groupEntries.get(index) : this;
  }

  /**
   * Returns whether the entries from {@code storedIndex} of {@code batch} are those of this append.
   */
  public boolean isStoredAt(byte[] batch, int storedIndex) {
    int index = storedIndex;
    for (int count = 0; count < getEntryCount(); count++) {
      if (index == batch.length
          || !EntryFormat.isSameEntry(batch, index, buffer, getEntry(count).entryIndex)) {
        return false;
      }
      index += EntryFormat.getEntryLength(batch, index);
    }
    return true;
  }

  public boolean hasProducerTimestamp() {
    for (int index = 0; index < getEntryCount(); index++) {
      if (EntryFormat.getProducerTimestampMs(buffer, getEntry(index).entryIndex)
          != EntryExtension.NO_TIMESTAMP) {
        return true;
      }
    }
    return false;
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

  /** Returns the first entry from {@code fromIndex} that needs a lookup, or the entry count. */
  public int skipNewEntries(RequestIndex log, int fromIndex) {
    int index = fromIndex;
    while (index < getEntryCount() && getEntry(index).isNewIn(log)) {
      index++;
    }
    return index;
  }

  /**
   * Returns whether {@code log} knows without a lookup that the previous request is committed at
   * {@code minOffset} or later.
   */
  public boolean isPredecessorCommittedIn(RequestIndex log, long minOffset) {
    int idIndex = entryIndex + EntryFormat.HEADER_BYTES;
    int idLength = EntryFormat.getClientIdLength(buffer, entryIndex);
    return log.isLatestRequest(buffer, idIndex, idLength, previousRequestId)
        && (minOffset == 0
            || log.hasRecentHint(buffer, idIndex, idLength, previousRequestId, minOffset));
  }

  /** Returns the size of the entry, or of all entries of a group. */
  public int getEntryLength() {
    return isGroup() ? buffer.length : EntryFormat.getEntryLength(buffer, entryIndex);
  }

  public int findMaxPayloadLength() {
    int maxLength = 0;
    for (int index = 0; index < getEntryCount(); index++) {
      maxLength =
          Math.max(maxLength, EntryFormat.getPayloadLength(buffer, getEntry(index).entryIndex));
    }
    return maxLength;
  }

  /** Returns a view that owns a copy of the entry, for an append that must wait. */
  public AppendView copyView() {
    if (isGroup()) {
      return this;
    }
    byte[] entry = Arrays.copyOfRange(buffer, entryIndex, entryIndex + getEntryLength());
    return new AppendView()
        .wrapEntry(correlationId, logId, previousRequestId, entry, 0)
        .setViolation(violation)
        .setCredentialId(credentialId);
  }
}
