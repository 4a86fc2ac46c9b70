package io.chainlog.client.queue;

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
 * slot holds the segment's base and byte count, each followed by its complement, or only zeros.
 *
 * <p>Invariant: no durable count exceeds its segment's durable size. A count is raised after the
 * segment's sync, and lowered before its rewrite or deletion.
 */
final class SegmentManifest implements Closeable {
  private static final int SLOT_BYTES = 4 * Long.BYTES;
  private static final byte[] FREE_SLOT = new byte[SLOT_BYTES];

  private final RandomAccessFile file;
  private final Map<Long, Integer> slotIndexesByBase = new HashMap<>();
  private final BitSet usedSlots = new BitSet();
  private final BitSet unwrittenSlots = new BitSet();
  private final int corruptSlotCount;
  private ByteBuffer slots;

  /** Takes ownership of {@code file}, whose writes must be synchronous. */
  SegmentManifest(RandomAccessFile file) throws IOException {
    this.file = file;
    int fileBytes = Math.toIntExact(file.length());
    int slotCount = (fileBytes + SLOT_BYTES - 1) / SLOT_BYTES;
    slots = ByteBuffer.allocate(slotCount * SLOT_BYTES);
    file.readFully(slots.array(), 0, fileBytes);
    for (int slotIndex = 0; slotIndex < slotCount; slotIndex++) {
      ByteBuffer slot = slots.slice(slotIndex * SLOT_BYTES, SLOT_BYTES);
      long base = slot.getLong(0);
      if (base == ~slot.getLong(Long.BYTES)
          && slot.getLong(2 * Long.BYTES) == ~slot.getLong(3 * Long.BYTES)
          && slotIndexesByBase.putIfAbsent(base, slotIndex) == null) {
        usedSlots.set(slotIndex);
      } else if (!slot.equals(ByteBuffer.wrap(FREE_SLOT))) {
        freeSlot(slotIndex);
      }
    }
    corruptSlotCount = unwrittenSlots.cardinality();
  }

  /** Returns how many slots were neither valid nor free when the file was read. */
  int getCorruptSlotCount() {
    return corruptSlotCount;
  }

  synchronized NavigableMap<Long, Long> getByteCountsByBase() {
    var byteCounts = new TreeMap<Long, Long>();
    slotIndexesByBase.forEach(
        (base, slotIndex) ->
            byteCounts.put(base, slots.getLong(slotIndex * SLOT_BYTES + 2 * Long.BYTES)));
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

  private void freeSlot(int slotIndex) {
    slots.put(slotIndex * SLOT_BYTES, FREE_SLOT);
    usedSlots.clear(slotIndex);
    unwrittenSlots.set(slotIndex);
  }
}
