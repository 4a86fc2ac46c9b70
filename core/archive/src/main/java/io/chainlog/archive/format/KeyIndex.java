package io.chainlog.archive.format;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Maps the hash of each key to the blocks that contain the key. A lookup reads one page, whereas a
 * Bloom filter for each block would be read whole.
 */
final class KeyIndex {
  private static final int ROWS_PER_PAGE = 512;

  private long[] hashes = new long[256];
  private int[] blockIndexes = new int[hashes.length];
  private int rowCount;

  /** Returns FNV-1a, mixed by the finalizer of SplitMix64 so that both halves are uniform. */
  static long computeHash(byte[] key) {
    long hash = 0xcbf29ce484222325L;
    for (byte value : key) {
      hash = (hash ^ (value & 0xff)) * 0x100000001b3L;
    }
    hash = (hash ^ (hash >>> 30)) * 0xbf58476d1ce4e5b9L;
    hash = (hash ^ (hash >>> 27)) * 0x94d049bb133111ebL;
    return hash ^ (hash >>> 31);
  }

  static int selectPageIndex(long hash, int pageCount) {
    return (int) ((hash >>> Integer.SIZE) % pageCount);
  }

  /** Returns the indexes of the blocks that {@code page} lists for {@code hash}. */
  static BitSet findBlockIndexes(byte[] page, long hash) {
    var found = new BitSet();
    for (ByteBuffer rows = ByteBuffer.wrap(page); rows.hasRemaining(); ) {
      long row = rows.getLong();
      if ((int) (row >>> Integer.SIZE) == (int) hash) {
        found.set((int) row);
      }
    }
    return found;
  }

  void addKey(byte[] key, int blockIndex) {
    if (rowCount == hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * rowCount);
      blockIndexes = Arrays.copyOf(blockIndexes, 2 * rowCount);
    }
    hashes[rowCount] = computeHash(key);
    blockIndexes[rowCount++] = blockIndex;
  }

  long estimateHeapBytes() {
    return 32L * rowCount;
  }

  int getPageCount() {
    return Math.ceilDiv(rowCount, ROWS_PER_PAGE);
  }

  List<byte[]> encodePages(int pageCount) {
    List<LongStream.Builder> pages = Stream.generate(LongStream::builder).limit(pageCount).toList();
    for (int index = 0; index < rowCount; index++) {
      pages
          .get(selectPageIndex(hashes[index], pageCount))
          .add(hashes[index] << Integer.SIZE | blockIndexes[index]);
    }
    return pages.stream().map(page -> encodeRows(page.build().sorted().toArray())).toList();
  }

  private static byte[] encodeRows(long[] sortedRows) {
    var output = new FieldWriter();
    for (int index = 0; index < sortedRows.length; index++) {
      if (index == 0 || sortedRows[index] != sortedRows[index - 1]) {
        output.putLong(sortedRows[index]);
      }
    }
    return output.takeBytes();
  }
}
