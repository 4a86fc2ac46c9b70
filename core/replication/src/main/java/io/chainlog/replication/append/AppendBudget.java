package io.chainlog.replication.append;

import io.chainlog.replication.MemoryLimits;

/**
 * The byte limits on appends in a node's heads. A log that uses almost nothing may draw on a
 * reserve beyond the node's limit. The reserve has a limit too, because one append of each log can
 * be megabytes.
 *
 * <p>A <em>stalled</em> log cannot commit, and must not stop the others. Its uncommitted appends
 * must stay in memory, so the other logs do not count them. Those may stall next, so they use at
 * most half of what the stalled logs leave of a total bound: each further fault shrinks their
 * window, instead of closing it. A stalled log's held appends are refused once they exhaust their
 * limit.
 */
public final class AppendBudget {
  private static final long RESERVE_THRESHOLD_BYTES = 64 << 10;

  /** A limit per log and a limit for all logs together. */
  static final class Limit {
    private final long logLimitBytes;
    private final long nodeLimitBytes;
    private final long reserveBytes;

    /** The bound that includes the stalled logs, or 0 if their bytes count like any others. */
    private final long totalLimitBytes;

    private long nodeBytes;

    /** The part of {@code nodeBytes} in stalled logs. */
    private long stalledBytes;

    /** The part of {@code nodeBytes} in logs below the threshold. */
    private long smallLogBytes;

    Limit(long logLimitBytes, long nodeLimitBytes, long reserveBytes, long totalLimitBytes) {
      this.logLimitBytes = logLimitBytes;
      this.nodeLimitBytes = nodeLimitBytes;
      this.reserveBytes = reserveBytes;
      this.totalLimitBytes = totalLimitBytes;
    }

    boolean hasStalledBytes() {
      return stalledBytes > 0;
    }

    Account openAccount() {
      return new Account(this);
    }
  }

  /** One log's use of a limit. */
  static final class Account {
    private final Limit limit;
    private long logBytes;
    private boolean isStalled;

    private Account(Limit limit) {
      this.limit = limit;
    }

    boolean isEmpty() {
      return logBytes == 0;
    }

    boolean hasCapacity() {
      long countedBytes = countNodeBytes();
      return logBytes < RESERVE_THRESHOLD_BYTES
          ? countedBytes < limit.nodeLimitBytes + limit.reserveBytes
          : logBytes < limit.logLimitBytes && countedBytes < limit.nodeLimitBytes;
    }

    /** Returns whether this log is stalled, and has bytes for which no other log finds room. */
    boolean blocksOtherLogs() {
      return isStalled
          && logBytes >= RESERVE_THRESHOLD_BYTES
          && limit.nodeBytes >= limit.nodeLimitBytes + limit.reserveBytes;
    }

    void setStalled(boolean value) {
      if (value != isStalled) {
        limit.stalledBytes += value ? logBytes : -logBytes;
        isStalled = value;
      }
    }

    /** A smaller window scales the count, so that the reserve keeps its share of it. */
    private long countNodeBytes() {
      if (isStalled || limit.stalledBytes == 0 || limit.totalLimitBytes == 0) {
        return limit.nodeBytes;
      }
      long fullWindowBytes = limit.nodeLimitBytes + limit.reserveBytes;
      long windowBytes =
          Math.min(fullWindowBytes, (limit.totalLimitBytes - limit.stalledBytes) / 2);
      return windowBytes <= 0
          ? Long.MAX_VALUE
          : (long)
              ((double) fullWindowBytes / windowBytes * (limit.nodeBytes - limit.stalledBytes));
    }

    /**
     * Heavier senders leave a part of each limit to the lighter ones: an eighth for bulk traffic,
     * and another for a principal that already holds much.
     */
    boolean hasCapacity(boolean isBulk, long principalBytes) {
      int eighthCount = 8 - (isBulk ? 1 : 0) - (principalBytes > limit.logLimitBytes / 32 ? 1 : 0);
      return (logBytes < RESERVE_THRESHOLD_BYTES && !isStalled)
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
      limit.stalledBytes += isStalled ? byteCount : 0;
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
    long reserveBytes = limits.getAppendReserveBytes();
    uncommitted =
        new Limit(unitBytes, 2 * unitBytes, reserveBytes, 4 * unitBytes + 3 * reserveBytes);
    held = new Limit(3 * unitBytes, 4 * unitBytes, reserveBytes, /* totalLimitBytes= */ 0);
  }
}
