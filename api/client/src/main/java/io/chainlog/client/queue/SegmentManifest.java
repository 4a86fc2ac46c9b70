package io.chainlog.client.queue;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The number of confirmed bytes of each segment. An invalid or missing byte below that number is
 * damage. One above it belongs to a write that a crash interrupted. Thread-safe.
 *
 * <p>The file is an array of slots, which are overwritten in place and never span two sectors. A
 * slot holds the segment's base and byte count, each followed by its complement, or a free marker.
 * One slot holds the number of slots instead, so that a zeroed or truncated file is corrupt. In
 * format 3, that slot is absent and a free one has only zeros.
 *
 * <p>Invariant: no durable count exceeds its segment's durable size. A count is raised after the
 * segment's sync, and lowered before its rewrite or deletion.
 */
final class SegmentManifest implements Closeable {
  private static final int SLOT_BYTES = 4 * Long.BYTES;
  private static final byte[] FREE_SLOT = "free".repeat(SLOT_BYTES / 4).getBytes(US_ASCII);

  /** No segment has this base. */
  private static final long SLOT_COUNT_KEY = -1;

  private final RandomAccessFile file;
  private final Map<Long, Integer> slotIndexesByBase = new HashMap<>();
  private final BitSet usedSlots = new BitSet();
  private final BitSet unwrittenSlots = new BitSet();
  private final int corruptSlotCount;
  private ByteBuffer slots;
  private int slotCount;

  /** Takes ownership of {@code file}, whose writes must be synchronous. */
  SegmentManifest(RandomAccessFile file, boolean expectsSlotCount) throws IOException {
    this.file = file;
    int fileBytes = Math.toIntExact(file.length());
    slotCount = (fileBytes + SLOT_BYTES - 1) / SLOT_BYTES;
    slots = ByteBuffer.allocate(slotCount * SLOT_BYTES);
    file.readFully(slots.array(), 0, fileBytes);
    var zeroedSlots = new BitSet();
    for (int slotIndex = 0; slotIndex < slotCount; slotIndex++) {
      ByteBuffer slot = slots.slice(slotIndex * SLOT_BYTES, SLOT_BYTES);
      long base = slot.getLong(0);
      if (base == ~slot.getLong(Long.BYTES)
          && slot.getLong(2 * Long.BYTES) == ~slot.getLong(3 * Long.BYTES)
          && slotIndexesByBase.putIfAbsent(base, slotIndex) == null) {
        usedSlots.set(slotIndex);
      } else if (!slot.equals(ByteBuffer.wrap(FREE_SLOT))) {
        zeroedSlots.set(slotIndex, slot.equals(ByteBuffer.allocate(SLOT_BYTES)));
        freeSlot(slotIndex);
      }
    }
    int garbledCount = unwrittenSlots.cardinality() - zeroedSlots.cardinality();
    Integer countIndex = slotIndexesByBase.get(SLOT_COUNT_KEY);
    if (!expectsSlotCount) {
      corruptSlotCount = garbledCount;
    } else if (countIndex == null) {
      corruptSlotCount = Integer.MAX_VALUE;
    } else {
      int expectedCount = (int) getSlotValue(countIndex);
      corruptSlotCount =
          garbledCount
              + zeroedSlots.get(0, expectedCount).cardinality()
              + Math.max(0, expectedCount - slotCount);
    }
    setByteCount(SLOT_COUNT_KEY, slotCount);
  }

  /** Returns how many slots may have been lost when the file was read. */
  int getCorruptSlotCount() {
    return corruptSlotCount;
  }

  synchronized NavigableMap<Long, Long> getByteCountsByBase() {
    var byteCounts = new TreeMap<Long, Long>();
    slotIndexesByBase.forEach((base, slotIndex) -> byteCounts.put(base, getSlotValue(slotIndex)));
    byteCounts.remove(SLOT_COUNT_KEY);
    return byteCounts;
  }

  /** The change is durable after {@link #writeChanges}. */
  synchronized void setByteCount(long base, long byteCount) {
    int slotIndex = slotIndexesByBase.computeIfAbsent(base, unused -> usedSlots.nextClearBit(0));
    if (slotIndex * SLOT_BYTES == slots.capacity()) {
      slots = ByteBuffer.wrap(Arrays.copyOf(slots.array(), 2 * slots.capacity() + SLOT_BYTES));
    }
    ByteBuffer slot = slots.slice(slotIndex * SLOT_BYTES, SLOT_BYTES);
    if (!usedSlots.get(slotIndex) || slot.getLong(2 * Long.BYTES) != byteCount) {
      slot.putLong(base).putLong(~base).putLong(byteCount).putLong(~byteCount);
      usedSlots.set(slotIndex);
      unwrittenSlots.set(slotIndex);
    }
    if (slotIndex == slotCount) {
      setByteCount(SLOT_COUNT_KEY, ++slotCount);
    }
  }

  synchronized boolean isWritten() {
    return unwrittenSlots.isEmpty();
  }

  /** The change is durable after {@link #writeChanges}. */
  synchronized void removeSegment(long base) {
    Integer slotIndex = slotIndexesByBase.remove(base);
    if (slotIndex != null) {
      freeSlot(slotIndex);
    }
  }

  /** Repeatable. Without a change it does nothing. */
  synchronized void writeChanges() throws IOException {
    if (!unwrittenSlots.isEmpty()) {
      int startIndex = unwrittenSlots.nextSetBit(0) * SLOT_BYTES;
      file.seek(startIndex);
      file.write(slots.array(), startIndex, unwrittenSlots.length() * SLOT_BYTES - startIndex);
      unwrittenSlots.clear();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }

  private long getSlotValue(int slotIndex) {
    return slots.getLong(slotIndex * SLOT_BYTES + 2 * Long.BYTES);
  }

  private void freeSlot(int slotIndex) {
    slots.put(slotIndex * SLOT_BYTES, FREE_SLOT);
    usedSlots.clear(slotIndex);
    unwrittenSlots.set(slotIndex);
  }
}
