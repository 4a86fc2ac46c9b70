package io.chainlog.bench.check;

import io.chainlog.bench.traffic.EntryIds;

/**
 * An order-independent summary of the entries of one shard's clients in one log.
 *
 * @param hash the sum of a 64-bit hash of each pair of offset and entry id
 */
public record LogDigest(int log, int shardIndex, long entryCount, long hash) {

  /** Accumulates one digest. */
  static final class Builder {
    private long entryCount;
    private long hash;

    void addEntry(long offset, long entryId) {
      entryCount++;
      hash += EntryIds.mixBits(EntryIds.mixBits(entryId) + offset);
    }

    LogDigest buildDigest(int log, int shardIndex) {
      return new LogDigest(log, shardIndex, entryCount, hash);
    }
  }
}
