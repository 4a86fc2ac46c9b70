package io.chainlog.storage.dedup;

import io.chainlog.protocol.BigEndian;
import java.util.Arrays;

/**
 * One generation of cached clients: a hash table whose rows lie in byte arrays, so that the garbage
 * collector has nothing to trace. It grows by linear hashing, a step for each row, and so never
 * pauses to rehash. Rows are never removed. A row is identified by its address.
 *
 * <pre>
 *  0  i32 next row of the bucket     20  i32 address of the free ranges, or 0
 *  4  i32 hash                       24  i64 highest id
 *  8  i32 index id                   32  i64 latest other id
 * 12  i32 version                    40  u8  miss count
 * 16  i32 row number                 41  u8  client id length, then the client id
 * </pre>
 *
 * <p>A <em>free range</em> is ids below the highest that are known to be unused: the first and the
 * last of them, and the committed id that last advanced the range (i64 each). It lets a series of
 * ids rise below the client's highest without disk access.
 */
final class ClientCache {
  static final int NO_ROW = 0;

  /** The version of a row whose highest id and free ranges are not valid. */
  static final int NOT_LOADED = 0;

  private static final int HASH = 4;
  private static final int INDEX_ID = 8;
  private static final int VERSION = 12;
  private static final int NUMBER = 16;
  private static final int FREE_RANGES = 20;
  private static final int HIGHEST_ID = 24;
  private static final int LATEST_ID = 32;
  private static final int MISS_COUNT = 40;
  private static final int ID_LENGTH = 41;
  private static final int CLIENT_ID = 42;

  private static final int LAST_FREE_ID = 8;
  private static final int ADVANCING_ID = 16;
  private static final int FREE_RANGE_BYTES = 24;

  /** Room for four series, as from four processes with one client id. */
  private static final int FREE_RANGES_BYTES = 4 * FREE_RANGE_BYTES;

  private static final int CHUNK_BITS = 14;
  private static final int CHUNK_MASK = (1 << CHUNK_BITS) - 1;

  private byte[][] chunks = new byte[1][];
  private int endAddress = Long.BYTES;
  private int[] buckets = new int[16];
  private int bucketCount = 1;
  private int rowCount;

  long getByteCount() {
    return endAddress + (long) Integer.BYTES * bucketCount;
  }

  int findRow(int hash, int indexId, byte[] buffer, int index, int length) {
    for (int row = buckets[findBucket(hash)]; row != NO_ROW; ) {
      byte[] chunk = getChunk(row);
      int start = row & CHUNK_MASK;
      int idStart = start + CLIENT_ID;
      int idEnd = findIdEnd(chunk, start);
      if (BigEndian.getInt(chunk, start + HASH) == hash
          && BigEndian.getInt(chunk, start + INDEX_ID) == indexId
          && Arrays.equals(chunk, idStart, idEnd, buffer, index, index + length)) {
        return row;
      }
      row = BigEndian.getInt(chunk, start);
    }
    return NO_ROW;
  }

  /** Adds a row that is not loaded, for a client that has none. */
  int addRow(int hash, int indexId, byte[] buffer, int index, int length) {
    // Two buckets for each row keep most searches to one row.
    splitBucket();
    splitBucket();
    int row = allocateBytes(CLIENT_ID + length);
    putInt(row + HASH, hash);
    putInt(row + INDEX_ID, indexId);
    putInt(row + NUMBER, rowCount++);
    putLong(row + HIGHEST_ID, ClientIndex.NO_ID);
    putLong(row + LATEST_ID, ClientIndex.NO_ID);
    getChunk(row)[(row + ID_LENGTH) & CHUNK_MASK] = (byte) length;
    System.arraycopy(buffer, index, getChunk(row), (row & CHUNK_MASK) + CLIENT_ID, length);
    linkRow(row);
    return row;
  }

  /** Gives the new {@code row} the values of the same client's row in an earlier generation. */
  void copyValues(int row, ClientCache source, int sourceRow) {
    loadRow(row, source.getVersion(sourceRow), source.getHighestId(sourceRow));
    putLong(row + LATEST_ID, source.getLatestId(sourceRow));
    int sourceRanges = source.getInt(sourceRow + FREE_RANGES);
    if (sourceRanges != 0) {
      int ranges = openFreeRanges(row);
      for (int index = 0; index < FREE_RANGES_BYTES; index += Long.BYTES) {
        putLong(ranges + index, source.getLong(sourceRanges + index));
      }
    }
  }

  /** Sets the version and the highest id, and discards the free ranges. */
  void loadRow(int row, int version, long highestId) {
    putInt(row + VERSION, version);
    putInt(row + FREE_RANGES, 0);
    putLong(row + HIGHEST_ID, highestId);
  }

  int getVersion(int row) {
    return getInt(row + VERSION);
  }

  /** Returns the number of rows that were added before {@code row}. */
  int getRowNumber(int row) {
    return getInt(row + NUMBER);
  }

  long getHighestId(int row) {
    return getLong(row + HIGHEST_ID);
  }

  long getLatestId(int row) {
    return getLong(row + LATEST_ID);
  }

  int getMissCount(int row) {
    return getChunk(row)[(row + MISS_COUNT) & CHUNK_MASK];
  }

  void setMissCount(int row, int missCount) {
    getChunk(row)[(row + MISS_COUNT) & CHUNK_MASK] = (byte) missCount;
  }

  /** Returns whether {@code requestId} is above the highest id or in a free range. */
  boolean isFreeId(int row, long requestId) {
    return requestId > getHighestId(row) || findFreeRange(row, requestId, requestId) != 0;
  }

  /** Returns whether {@code requestId} is the latest committed id of the client or of a series. */
  boolean isLatestId(int row, long requestId) {
    boolean isLatest = requestId == getHighestId(row) || requestId == getLatestId(row);
    int ranges = getInt(row + FREE_RANGES);
    for (int index = 0; ranges != 0 && index < FREE_RANGES_BYTES; index += FREE_RANGE_BYTES) {
      isLatest |= requestId == getLong(ranges + index + ADVANCING_ID);
    }
    return isLatest;
  }

  /**
   * Records a committed id and returns true, if it is the highest of a row with {@code version}.
   */
  boolean commitHighestId(int row, int version, long requestId) {
    byte[] chunk = getChunk(row);
    int start = row & CHUNK_MASK;
    if (BigEndian.getInt(chunk, start + VERSION) != version
        || BigEndian.getLong(chunk, start + HIGHEST_ID) >= requestId) {
      return false;
    }
    BigEndian.putLong(chunk, start + HIGHEST_ID, requestId);
    return true;
  }

  /** Records a committed id, and returns what {@link #isFreeId} returned for it before. */
  boolean commitId(int row, long requestId) {
    putLong(row + LATEST_ID, requestId);
    if (requestId > getHighestId(row)) {
      putLong(row + HIGHEST_ID, requestId);
      return true;
    }
    int range = findFreeRange(row, requestId, requestId);
    if (range != 0) {
      putLong(range, requestId + 1);
      putLong(range + ADVANCING_ID, requestId);
    }
    return range != 0;
  }

  /** Adds unused ids below the highest in place of the oldest free range. Ranges never overlap. */
  void addFreeRange(int row, long firstId, long lastId) {
    if (findFreeRange(row, firstId, firstId) != 0) {
      return;
    }
    int ranges = openFreeRanges(row);
    long lastFreeId = lastId;
    for (int next; (next = findFreeRange(row, firstId, lastFreeId)) != 0; ) {
      if (getLong(next + ADVANCING_ID) == ClientIndex.NO_ID) {
        // The concurrent lookups of one series complete in any order.
        putLong(next + LAST_FREE_ID, ClientIndex.NO_ID);
      } else {
        lastFreeId = getLong(next) - 1;
      }
    }
    byte[] chunk = getChunk(ranges);
    int start = ranges & CHUNK_MASK;
    System.arraycopy(
        chunk, start, chunk, start + FREE_RANGE_BYTES, FREE_RANGES_BYTES - FREE_RANGE_BYTES);
    putLong(ranges, firstId);
    putLong(ranges + LAST_FREE_ID, lastFreeId);
    putLong(ranges + ADVANCING_ID, ClientIndex.NO_ID);
  }

  ClientKeySnapshot snapshotKeys() {
    byte[][] presentChunks = chunks;
    return new ClientKeySnapshot() {
      @Override
      public ClientKey createKey(int row, ClientKey.Kind kind) {
        byte[] chunk = presentChunks[row >>> CHUNK_BITS];
        int start = row & CHUNK_MASK;
        return new ClientKey(
            getKeyWord(row, 0),
            kind,
            Arrays.copyOfRange(chunk, start + CLIENT_ID, findIdEnd(chunk, start)));
      }

      @Override
      public int getKeyWord(int row, int wordIndex) {
        byte[] chunk = presentChunks[row >>> CHUNK_BITS];
        int start = row & CHUNK_MASK;
        if (wordIndex == 0) {
          return BigEndian.getInt(chunk, start + INDEX_ID);
        }
        int fromIndex = start + ID_LENGTH + (wordIndex - 1) * Integer.BYTES;
        int idEnd = findIdEnd(chunk, start);
        int word = 0;
        for (int index = fromIndex; index < fromIndex + Integer.BYTES; index++) {
          word = word << Byte.SIZE | (index < idEnd ? chunk[index] & 0xff : 0);
        }
        return word;
      }
    };
  }

  private static int findIdEnd(byte[] chunk, int start) {
    return start + CLIENT_ID + (chunk[start + ID_LENGTH] & 0xff);
  }

  /** Returns the address of a free range that overlaps the given ids, or 0. */
  private int findFreeRange(int row, long firstId, long lastId) {
    int ranges = getInt(row + FREE_RANGES);
    for (int index = 0; ranges != 0 && index < FREE_RANGES_BYTES; index += FREE_RANGE_BYTES) {
      int range = ranges + index;
      if (Math.max(firstId, getLong(range)) <= Math.min(lastId, getLong(range + LAST_FREE_ID))) {
        return range;
      }
    }
    return 0;
  }

  private int openFreeRanges(int row) {
    int ranges = getInt(row + FREE_RANGES);
    if (ranges == 0) {
      ranges = allocateBytes(FREE_RANGES_BYTES);
      putInt(row + FREE_RANGES, ranges);
      for (int index = 0; index < FREE_RANGES_BYTES; index += Long.BYTES) {
        putLong(ranges + index, ClientIndex.NO_ID);
      }
    }
    return ranges;
  }

  private int findBucket(int hash) {
    int half = Integer.highestOneBit(bucketCount);
    int bucket = hash & (2 * half - 1);
    return bucket < bucketCount ? bucket : bucket - half;
  }

  private void splitBucket() {
    if (bucketCount == buckets.length) {
      buckets = Arrays.copyOf(buckets, 2 * bucketCount);
    }
    int oldBucket = bucketCount - Integer.highestOneBit(bucketCount);
    int row = buckets[oldBucket];
    buckets[oldBucket] = NO_ROW;
    bucketCount++;
    while (row != NO_ROW) {
      int nextRow = getInt(row);
      linkRow(row);
      row = nextRow;
    }
  }

  private void linkRow(int row) {
    int bucket = findBucket(getInt(row + HASH));
    putInt(row, buckets[bucket]);
    buckets[bucket] = row;
  }

  /** Returns the address of {@code byteCount} zero bytes within one chunk. */
  private int allocateBytes(int byteCount) {
    int address = Math.max(endAddress, (endAddress + byteCount - 1) & ~CHUNK_MASK);
    int chunkIndex = address >>> CHUNK_BITS;
    if (chunkIndex == chunks.length) {
      chunks = Arrays.copyOf(chunks, 2 * chunkIndex);
    }
    if (chunks[chunkIndex] == null) {
      chunks[chunkIndex] = new byte[1 << CHUNK_BITS];
    }
    endAddress = (address + byteCount + Long.BYTES - 1) & -Long.BYTES;
    return address;
  }

  private byte[] getChunk(int address) {
    return chunks[address >>> CHUNK_BITS];
  }

  private int getInt(int address) {
    return BigEndian.getInt(getChunk(address), address & CHUNK_MASK);
  }

  private long getLong(int address) {
    return BigEndian.getLong(getChunk(address), address & CHUNK_MASK);
  }

  private void putInt(int address, int value) {
    BigEndian.putInt(getChunk(address), address & CHUNK_MASK, value);
  }

  private void putLong(int address, long value) {
    BigEndian.putLong(getChunk(address), address & CHUNK_MASK, value);
  }
}
