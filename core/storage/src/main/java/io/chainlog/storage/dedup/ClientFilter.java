package io.chainlog.storage.dedup;

import io.chainlog.storage.format.Hashing;

/**
 * A Bloom filter of every row that the client cache has had, which proves that a client is new to a
 * log after the cache has evicted others. Each key is in one word, so a test costs one cache miss.
 * At 12 bits for each key, about one new client in 70 still needs a query.
 */
final class ClientFilter {
  private static final int BITS_PER_KEY = 5;
  private static final int BIT_INDEX_BITS = 6;

  private final long[] words;

  ClientFilter(long byteCount) {
    words = new long[Math.toIntExact(Math.ceilDiv(byteCount, Long.BYTES))];
  }

  boolean mayContain(int indexId, long clientHash) {
    long hash = Hashing.mixValue(clientHash, indexId);
    return (~words[findWordIndex(hash)] & computeMask(hash)) == 0;
  }

  void addKey(int indexId, long clientHash) {
    long hash = Hashing.mixValue(clientHash, indexId);
    words[findWordIndex(hash)] |= computeMask(hash);
  }

  private int findWordIndex(long hash) {
    return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
  }

  private static long computeMask(long hash) {
    long mask = 0;
    for (int index = 0; index < BITS_PER_KEY; index++) {
      mask |= 1L << (hash >>> (BIT_INDEX_BITS * index));
    }
    return mask;
  }
}
