package io.chainlog.replication.read;

/**
 * The entries that a subscription may read from disk without waiting for the pacer. A loaded node's
 * paced rate is below the rate of its appends, so a reader that fell out of the cache would never
 * return to it. Near the end of the log, a reader therefore gets a multiple of the log's own rate.
 */
final class CatchUpRateLimiter {
  private static final long MAX_LAG_MS = 60_000;
  private static final int ENTRIES_PER_COMMITTED_ENTRY = 3;

  /**
   * Commits come in bursts, and a reader waits for its link, so tokens must outlast both. The limit
   * bounds the burst of a reader that resumes after a long pause.
   */
  private static final int MAX_SAVED_READ_COUNT = 64;

  private long commitOffset;

  /** One token is one entry. A read may overdraw them. */
  private long tokenCount;

  private long lagMs;

  CatchUpRateLimiter(long commitOffset) {
    this.commitOffset = commitOffset;
  }

  /** Records by how much the last batch that was read is older than the log's last one. */
  void recordLag(long lagMs) {
    this.lagMs = lagMs;
  }

  boolean tryAcquireEntries(long entryCount, long entriesPerRead, long newCommitOffset) {
    long newTokenCount = ENTRIES_PER_COMMITTED_ENTRY * (newCommitOffset - commitOffset);
    tokenCount = Math.min(tokenCount + newTokenCount, MAX_SAVED_READ_COUNT * entriesPerRead);
    commitOffset = newCommitOffset;
    if (tokenCount < 0 || lagMs > MAX_LAG_MS) {
      return false;
    }
    tokenCount -= entryCount;
    return true;
  }
}
