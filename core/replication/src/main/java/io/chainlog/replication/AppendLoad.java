package io.chainlog.replication;

/** The bytes that the heads of a node have admitted from one connection and not committed. */
public final class AppendLoad {
  /** Covers a device's events during a failover. */
  private static final int MAX_SPARSE_BYTES = 8 << 10;

  private long uncommittedBytes;
  private boolean closed;

  /** Returns whether a further entry is bulk traffic, which has the lower priority. */
  public boolean isBulk(int entryBytes) {
    return uncommittedBytes + entryBytes > MAX_SPARSE_BYTES;
  }

  public void addBytes(int byteCount) {
    uncommittedBytes += byteCount;
  }

  /** No head admits a further append of the connection, which has closed or was replaced. */
  public void markClosed() {
    closed = true;
  }

  public boolean isClosed() {
    return closed;
  }
}
