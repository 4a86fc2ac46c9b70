package io.chainlog.storage.dedup;

import io.chainlog.storage.format.RowFileWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Recent hints in a primitive hash table. A key's home slot is its highest bits and probing does
 * not wrap around, so sorting each cluster of occupied slots sorts the table.
 */
public final class HintTable {
  private static final int MIN_SLOT_BITS = 4;

  /** Pairs of a key and an offset plus one, which is 0 in a free slot. The last slot is free. */
  private long[] slots;

  private int slotBits;
  private int hintCount;

  /** Keeps the compiler from removing the prefetching reads. */
  @SuppressWarnings("unused")
  private long prefetchedSum;

  HintTable(int expectedHintCount) {
    slotBits = MIN_SLOT_BITS;
    while (expectedHintCount > getMaxHintCount()) {
      slotBits++;
    }
    slots = allocateSlots(slotBits);
  }

  public int getHintCount() {
    return hintCount;
  }

  /** Adds the first {@code count} pairs of a key and an offset. */
  void addHints(long[] pairs, int count) {
    // These reads are independent, so the processor overlaps their cache misses.
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += slots[getHomeIndex(pairs[2 * index]) + 1];
    }
    prefetchedSum = sum;
    for (int index = 0; index < count; index++) {
      addHint(pairs[2 * index], pairs[2 * index + 1]);
    }
  }

  private void addHint(long key, long offset) {
    int index = getHomeIndex(key);
    for (; slots[index + 1] != 0; index += 2) {
      if (slots[index] == key && slots[index + 1] == offset + 1) {
        return;
      }
    }
    if (index + 2 == slots.length) {
      slots = Arrays.copyOf(slots, slots.length + slots.length / 16 * 2);
    }
    slots[index] = key;
    slots[index + 1] = offset + 1;
    if (++hintCount > getMaxHintCount()) {
      growTable();
    }
  }

  void findOffsets(long key, List<Long> offsets) {
    for (int index = getHomeIndex(key); slots[index + 1] != 0; index += 2) {
      if (slots[index] == key) {
        offsets.add(slots[index + 1] - 1);
      }
    }
  }

  /** Writes the hints in ascending order of key and offset. The table must no longer change. */
  void writeSortedRows(RowFileWriter writer) throws IOException {
    long[] cluster = new long[16];
    int length = 0;
    for (int index = 0; index < slots.length; index += 2) {
      if (slots[index + 1] == 0) {
        for (int valueIndex = 0; valueIndex < length; valueIndex++) {
          writer.addValue(cluster[valueIndex]);
        }
        length = 0;
      } else {
        if (length == cluster.length) {
          cluster = Arrays.copyOf(cluster, 2 * length);
        }
        insertSorted(cluster, length, slots[index], slots[index + 1] - 1);
        length += 2;
      }
    }
  }

  private static void insertSorted(long[] pairs, int length, long key, long offset) {
    int index = length;
    while (index > 0 && HintRun.compareHints(key, offset, pairs[index - 2], pairs[index - 1]) < 0) {
      pairs[index] = pairs[index - 2];
      pairs[index + 1] = pairs[index - 1];
      index -= 2;
    }
    pairs[index] = key;
    pairs[index + 1] = offset;
  }

  private int getMaxHintCount() {
    return 3 << (slotBits - 2);
  }

  private int getHomeIndex(long key) {
    return 2 * (int) (key >>> (Long.SIZE - 1 - slotBits));
  }

  /** Adds spare slots for the cluster that passes the last home slot. */
  private static long[] allocateSlots(int slotBits) {
    return new long[2 * ((1 << slotBits) + 4 * slotBits)];
  }

  private void growTable() {
    long[] oldSlots = slots;
    slots = allocateSlots(++slotBits);
    hintCount = 0;
    for (int index = 0; index < oldSlots.length; index += 2) {
      if (oldSlots[index + 1] != 0) {
        addHint(oldSlots[index], oldSlots[index + 1] - 1);
      }
    }
  }
}
