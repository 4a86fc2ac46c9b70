package io.chainlog.replication.append;

import io.chainlog.replication.MemoryLimits;

/**
 * The byte limits on appends in a node's heads. A log that uses almost nothing may draw on a
 * reserve beyond the node's limit, so logs that cannot commit do not stop the others. The reserve
 * has a limit too, because one append of each log can be megabytes.
 */
public final class AppendBudget {
  private static final long RESERVE_THRESHOLD_BYTES = 64 << 10;

  /** A limit per log and a limit for all logs together. */
  static final class Limit {
    private final long logLimitBytes;
    private final long nodeLimitBytes;
    private final long reserveBytes;
    private long nodeBytes;

    /** The part of {@code nodeBytes} in logs below the threshold. */
    private long smallLogBytes;

    Limit(long logLimitBytes, long nodeLimitBytes, long reserveBytes) {
      this.logLimitBytes = logLimitBytes;
      this.nodeLimitBytes = nodeLimitBytes;
      this.reserveBytes = reserveBytes;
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

    boolean isEmpty() {
      return logBytes == 0;
    }

    boolean hasCapacity() {
      return logBytes < RESERVE_THRESHOLD_BYTES
          ? limit.nodeBytes < limit.nodeLimitBytes + limit.reserveBytes
          : logBytes < limit.logLimitBytes && limit.nodeBytes < limit.nodeLimitBytes;
    }

    /**
     * Heavier senders leave a part of each limit to the lighter ones: an eighth for bulk traffic,
     * and another for a principal that already holds much.
     */
    boolean hasCapacity(boolean isBulk, long principalBytes) {
      int eighthCount = 8 - (isBulk ? 1 : 0) - (principalBytes > limit.logLimitBytes / 32 ? 1 : 0);
      return logBytes < RESERVE_THRESHOLD_BYTES
          ? hasCapacity()
          : logBytes < limit.logLimitBytes / 8 * eighthCount
              && limit.nodeBytes < limit.nodeLimitBytes / 8 * eighthCount;
    }

    /** Logs that stay below the threshold have an allowance that no large append can take. */
    boolean hasSmallLogCapacity(int byteCount) {
      return logBytes + byteCount < RESERVE_THRESHOLD_BYTES
          && limit.smallLogBytes < limit.reserveBytes / 2;
    }

    /** A client that waits for a lookup must leave capacity to the log's other clients. */
    boolean exceedsClientShare(int clientBytes) {
      return clientBytes >= limit.logLimitBytes / 3;
    }

    private long getSmallLogBytes() {
      return logBytes < RESERVE_THRESHOLD_BYTES ? logBytes : 0;
    }

    void addBytes(long byteCount) {
      limit.smallLogBytes -= getSmallLogBytes();
      logBytes += byteCount;
      limit.smallLogBytes += getSmallLogBytes();
      limit.nodeBytes += byteCount;
    }

    long getBytes() {
      return logBytes;
    }

    void releaseAll() {
      addBytes(-logBytes);
    }
  }

  /** Admitted and not committed. It also bounds what the other members hold in memory. */
  final Limit uncommitted;

  /** Received and not admitted. */
  final Limit held;

  public AppendBudget(MemoryLimits limits) {
    long unitBytes = limits.getAppendUnitBytes();
    uncommitted = new Limit(unitBytes, 2 * unitBytes, limits.getAppendReserveBytes());
    held = new Limit(3 * unitBytes, 4 * unitBytes, limits.getAppendReserveBytes());
  }
}
