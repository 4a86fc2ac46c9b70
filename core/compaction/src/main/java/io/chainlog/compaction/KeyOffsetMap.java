package io.chainlog.compaction;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The latest offset of each key, in bounded memory. A key is 128 bits of its SHA-256, so neither
 * chance nor a producer can make two keys equal.
 */
final class KeyOffsetMap {
  static final long NOT_FOUND = -1;

  /** A slot has both halves of the hash and the offset plus 1, which is 0 if it is empty. */
  private static final int SLOT_LENGTH = 3;

  private static final int MIN_SLOT_COUNT = 16;
  private static final int MAX_SLOT_COUNT = 1 << 28;

  private final MessageDigest digest;
  private final long maxBytes;
  private long[] slots = new long[MIN_SLOT_COUNT * SLOT_LENGTH];
  private int keyCount;

  KeyOffsetMap(long maxBytes) {
    this.maxBytes = maxBytes;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns false, without a change, if the map is full. */
  boolean putOffset(byte[] key, long offset) {
    ByteBuffer hash = ByteBuffer.wrap(digest.digest(key));
    long high = hash.getLong();
    long low = hash.getLong();
    if (slots[findSlot(high, low) + 2] == 0) {
      if (keyCount >= getSlotCount() / 4 * 3 && !growTable()) {
        return false;
      }
      keyCount++;
    }
    storeSlot(high, low, offset + 1);
    return true;
  }

  long findOffset(byte[] key) {
    ByteBuffer hash = ByteBuffer.wrap(digest.digest(key));
    return slots[findSlot(hash.getLong(), hash.getLong()) + 2] + NOT_FOUND;
  }

  /** The old and the new table must fit together. */
  private boolean growTable() {
    if (3L * slots.length * Long.BYTES > maxBytes || getSlotCount() == MAX_SLOT_COUNT) {
      return false;
    }
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    for (int index = 0; index < oldSlots.length; index += SLOT_LENGTH) {
      if (oldSlots[index + 2] != 0) {
        storeSlot(oldSlots[index], oldSlots[index + 1], oldSlots[index + 2]);
      }
    }
    return true;
  }

  private void storeSlot(long high, long low, long value) {
    int index = findSlot(high, low);
    slots[index] = high;
    slots[index + 1] = low;
    slots[index + 2] = value;
  }

  /** Returns the index of the slot that has the hash, or of the empty one that would take it. */
  private int findSlot(long high, long low) {
    int index = ((int) low & (getSlotCount() - 1)) * SLOT_LENGTH;
    while (slots[index + 2] != 0 && (slots[index] != high || slots[index + 1] != low)) {
      index = (index + SLOT_LENGTH) % slots.length;
    }
    return index;
  }

  private int getSlotCount() {
    return slots.length / SLOT_LENGTH;
  }
}
