package io.chainlog.replication.append;

/**
 * The byte limits on appends in a node's heads. A log may always use a small amount, so logs that
 * cannot commit do not stop the others.
 */
public final class AppendBudget {
  /** A limit per log and a limit for all logs together. */
  static final class Limit {
    private final long guaranteedBytes;
    private final long logLimitBytes;
    private final long nodeLimitBytes;
    private long nodeBytes;

    Limit(long guaranteedBytes, long logLimitBytes, long nodeLimitBytes) {
      this.guaranteedBytes = guaranteedBytes;
      this.logLimitBytes = logLimitBytes;
      this.nodeLimitBytes = nodeLimitBytes;
    }

    Account openAccount() {
      return new Account(this);
    }
  }

  /** One log's use of a limit. */
  static final class Account {
    private final Limit limit;
    private long logBytes;

    private Account(Limit limit) {
      this.limit = limit;
    }

    boolean hasCapacity() {
      return logBytes < limit.guaranteedBytes
          || (logBytes < limit.logLimitBytes && limit.nodeBytes < limit.nodeLimitBytes);
    }

    void addBytes(long byteCount) {
      logBytes += byteCount;
      limit.nodeBytes += byteCount;
    }

    void releaseAll() {
      addBytes(-logBytes);
    }
  }

  /** Admitted and not committed. It also bounds what the other members hold in memory. */
  final Limit uncommitted;

  /** Received and not admitted. */
  final Limit held;

  /** Creates limits that together take at most 3/16 of a small heap. */
  public AppendBudget(long maxHeapBytes) {
    long unitBytes = Math.min(8 << 20, maxHeapBytes / 32);
    uncommitted = new Limit(64 << 10, unitBytes, 2 * unitBytes);
    held = new Limit(64 << 10, 3 * unitBytes, 4 * unitBytes);
  }
}
