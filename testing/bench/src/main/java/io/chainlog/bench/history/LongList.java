package io.chainlog.bench.history;

import java.io.Serializable;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A list of {@code long} that grows in chunks, so that adding never copies a large array. */
public final class LongList implements Serializable {
  private static final long serialVersionUID = 1;
  private static final int CHUNK_BITS = 11;
  private static final int CHUNK_MASK = (1 << CHUNK_BITS) - 1;

  private long[][] chunks = new long[1][];
  private int size;

  public void add(long value) {
    int chunkIndex = size >> CHUNK_BITS;
    if ((size & CHUNK_MASK) == 0) {
      if (chunkIndex == chunks.length) {
        chunks = Arrays.copyOf(chunks, chunkIndex * 2);
      }
      chunks[chunkIndex] = new long[CHUNK_MASK + 1];
    }
    chunks[chunkIndex][size & CHUNK_MASK] = value;
    size = Math.incrementExact(size);
  }

  public long get(int index) {
    return chunks[index >> CHUNK_BITS][index & CHUNK_MASK];
  }

  public void set(int index, long value) {
    chunks[index >> CHUNK_BITS][index & CHUNK_MASK] = value;
  }

  public int size() {
    return size;
  }

  public LongStream stream() {
    return IntStream.range(0, size).mapToLong(this::get);
  }
}
