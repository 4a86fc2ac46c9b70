package io.chainlog.replication.append;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.replication.AppendLoad;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ClientConnection;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The head's admitted, uncommitted entries: a ring indexed by offset, and a hash table over it by
 * client id and request id. A hash chain links to lower offsets and ends at the first one that has
 * left the ring, so nothing is ever removed from the table and nothing is allocated per entry.
 */
final class UncommittedEntries {
  static final long NOT_FOUND = -1;
  private static final int INITIAL_CAPACITY = 16;

  /** A larger ring shrinks at a commit, because many logs can grow theirs within one tick. */
  private static final int MAX_RETAINED_CAPACITY = 16 << 10;

  private static final byte[] NO_BUFFER = new byte[0];

  interface Visitor {
    void visitEntry(ClientConnection connection, int correlationId, String clientId);
  }

  private static final class Slot {
    @Nullable ClientConnection connection;
    AppendLoad.@Nullable ClientLoad load;
    int correlationId;
    long requestId;

    /** Whether the first entry of its group answers for this one. */
    boolean continuesGroup;

    int hash;
    long chainedOffset;
    byte[] buffer = NO_BUFFER;
    int entryIndex;
    int entryLength;
    boolean bulk;
  }

  private Slot[] slots = new Slot[INITIAL_CAPACITY];
  private long[] buckets = new long[INITIAL_CAPACITY];
  private long firstOffset;
  private long endOffset;

  UncommittedEntries(long firstOffset) {
    this.firstOffset = firstOffset;
    this.endOffset = firstOffset;
    Arrays.setAll(slots, index -> new Slot());
    Arrays.fill(buckets, NOT_FOUND);
  }

  long getFirstOffset() {
    return firstOffset;
  }

  long getEndOffset() {
    return endOffset;
  }

  /** Gives the append the next offset. Its entry was copied to {@code buffer[entryIndex]}. */
  void addEntry(ClientConnection connection, AppendView append, byte[] buffer, int entryIndex) {
    if (endOffset - firstOffset == slots.length) {
      resizeRing(2 * slots.length);
    }
    Slot slot = getSlot(endOffset);
    slot.connection = connection;
    slot.correlationId = append.getCorrelationId();
    slot.requestId = append.getRequestId();
    slot.continuesGroup = false;
    slot.hash = computeHash(append, slot.requestId);
    slot.buffer = buffer;
    slot.entryIndex = entryIndex;
    slot.entryLength = append.getEntryLength();
    slot.bulk = connection.getAppendLoad().isBulk(append, slot.entryLength);
    slot.load = connection.getAppendLoad().addBytes(append, slot.entryLength);
    linkSlot(endOffset++);
  }

  /** Marks the last entry as part of the previous entry's group. */
  void continueGroup() {
    getSlot(endOffset - 1).continuesGroup = true;
  }

  /** Points the entries from {@code fromOffset} on at a copy of their buffer. */
  void moveEntries(long fromOffset, byte[] buffer) {
    for (long offset = fromOffset; offset < endOffset; offset++) {
      getSlot(offset).buffer = buffer;
    }
  }

  /** Returns the offset of {@code requestId} from the client of {@code append}. */
  long findOffset(AppendView append, long requestId) {
    if (firstOffset == endOffset) {
      return NOT_FOUND;
    }
    long offset = buckets[computeHash(append, requestId) & (buckets.length - 1)];
    while (offset >= firstOffset) {
      Slot slot = getSlot(offset);
      if (slot.requestId == requestId
          && EntryFormat.hasSameClientId(
              slot.buffer, slot.entryIndex, append.getBuffer(), append.getEntryIndex())) {
        return offset;
      }
      offset = slot.chainedOffset;
    }
    return NOT_FOUND;
  }

  boolean isSameEntry(long offset, AppendView append) {
    for (int index = 0; index < append.getEntryCount(); index++) {
      Slot slot = getSlot(offset + index);
      if (offset + index == endOffset
          || (index > 0 && !slot.continuesGroup)
          || !EntryFormat.isSameEntry(
              slot.buffer,
              slot.entryIndex,
              append.getBuffer(),
              append.getEntry(index).getEntryIndex())) {
        return false;
      }
    }
    return true;
  }

  long countBulkBytes(long toOffset) {
    long byteCount = 0;
    for (long offset = firstOffset; offset < toOffset; offset++) {
      byteCount += getSlot(offset).bulk ? getSlot(offset).entryLength : 0;
    }
    return byteCount;
  }

  /** Acknowledges and removes the entries below {@code commitOffset}, and returns their bytes. */
  long acknowledgeEntries(long commitOffset) {
    long byteCount = 0;
    for (; firstOffset < commitOffset; firstOffset++) {
      Slot slot = getSlot(firstOffset);
      ClientConnection connection = Objects.requireNonNull(slot.connection);
      Objects.requireNonNull(slot.load).releaseBytes(slot.entryLength);
      if (!slot.continuesGroup) {
        connection.sendAcknowledgement(slot.correlationId, slot.requestId, firstOffset);
      }
      byteCount += slot.entryLength;
      slot.connection = null;
      slot.load = null;
      slot.buffer = NO_BUFFER;
    }
    shrinkRing(MAX_RETAINED_CAPACITY);
    return byteCount;
  }

  int getCapacity() {
    return slots.length;
  }

  /** Frees unused slots, which no budget counts. */
  void shrinkCapacity() {
    shrinkRing(INITIAL_CAPACITY);
  }

  void abandonEntries(Visitor visitor) {
    for (long offset = firstOffset; offset < endOffset; offset++) {
      Slot slot = getSlot(offset);
      ClientConnection connection = Objects.requireNonNull(slot.connection);
      Objects.requireNonNull(slot.load).releaseBytes(slot.entryLength);
      if (!slot.continuesGroup) {
        visitor.visitEntry(
            connection, slot.correlationId, EntryFormat.getClientId(slot.buffer, slot.entryIndex));
      }
    }
  }

  private Slot getSlot(long offset) {
    return slots[(int) offset & (slots.length - 1)];
  }

  private void linkSlot(long offset) {
    Slot slot = getSlot(offset);
    int bucketIndex = slot.hash & (buckets.length - 1);
    slot.chainedOffset = buckets[bucketIndex];
    buckets[bucketIndex] = offset;
  }

  private void shrinkRing(int minCapacity) {
    int capacity =
        Math.max(minCapacity, 4 * Integer.highestOneBit((int) (endOffset - firstOffset)));
    if (capacity < slots.length) {
      resizeRing(capacity);
    }
  }

  private void resizeRing(int capacity) {
    var resized = new Slot[capacity];
    for (long offset = firstOffset; offset < firstOffset + resized.length; offset++) {
      resized[(int) offset & (resized.length - 1)] =
          offset < endOffset ? getSlot(offset) : new Slot();
    }
    slots = resized;
    buckets = new long[resized.length];
    Arrays.fill(buckets, NOT_FOUND);
    for (long offset = firstOffset; offset < endOffset; offset++) {
      linkSlot(offset);
    }
  }

  private static int computeHash(AppendView append, long requestId) {
    byte[] buffer = append.getBuffer();
    int payloadIndex = EntryFormat.getPayloadIndex(buffer, append.getEntryIndex());
    long hash = 0;
    for (int index = append.getEntryIndex() + EntryFormat.HEADER_BYTES;
        index < payloadIndex;
        index++) {
      hash = hash * 0x100000001b3L + buffer[index];
    }
    return Long.hashCode((hash * 0x9e3779b97f4a7c15L + requestId) * 0x9e3779b97f4a7c15L);
  }
}
