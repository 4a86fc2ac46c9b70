package io.chainlog.replication;

import io.chainlog.protocol.Request;
import java.util.HashSet;
import java.util.Set;

/**
 * The streams of one connection in which an append was dropped, so that no later append may pass it
 * (P7). A stream is a client id and a log. It resumes with an append that names no predecessor,
 * which is how a client resends its oldest one.
 *
 * <p>The presence of the named predecessor in the log is not enough: it may be a duplicate, or an
 * abandoned attempt of it may have been admitted. See {@code journal/client-ordering.md}.
 */
public final class DroppedAppends {
  /**
   * Where the drop happened. Each stage sees a stream's appends in order, but an arrival can be
   * refused while earlier appends still wait for admission, so the stages are kept apart.
   */
  public enum Stage {
    ARRIVAL,
    ADMISSION
  }

  static final int MAX_STREAM_COUNT = 100_000;

  /** What a connection may use whatever the others do: the streams of an ordinary device. */
  private static final int GUARANTEED_BYTES = 2048;

  private static final int KEY_OVERHEAD_BYTES = 112;

  /** The memory that the dropped streams of many connections share. Confined to the core thread. */
  public static final class Budget {
    private long freeBytes;

    public Budget(long limitBytes) {
      freeBytes = limitBytes;
    }
  }

  private record Key(Stage stage, int logId, String clientId) {
    int estimateBytes() {
      return KEY_OVERHEAD_BYTES + Character.BYTES * clientId.length();
    }
  }

  private Budget budget;
  private Set<Key> keys = new HashSet<>();
  private long byteCount;

  /** Past a limit every stream counts as broken, and has one append in flight at a time. */
  private volatile boolean overflowed;

  public DroppedAppends() {
    this(new Budget(Long.MAX_VALUE));
  }

  public DroppedAppends(Budget budget) {
    this.budget = budget;
  }

  /** Returns whether the client can pipeline again only on a new connection. Safe on any thread. */
  public boolean hasOverflowed() {
    return overflowed;
  }

  /** Returns a closed connection's share. Its held appends still need the streams. */
  public void releaseBudget() {
    addBytes(-byteCount);
    budget = new Budget(Integer.MAX_VALUE);
  }

  /** Called only by {@link AppendRefusals}. */
  void recordDrop(Stage stage, int logId, String clientId) {
    if (keys.size() >= MAX_STREAM_COUNT || (byteCount > GUARANTEED_BYTES && budget.freeBytes < 0)) {
      overflowed = true;
      keys = new HashSet<>();
      addBytes(-byteCount);
    }
    var key = new Key(stage, logId, clientId);
    if (!overflowed && keys.add(key)) {
      addBytes(key.estimateBytes());
    }
  }

  /**
   * Returns whether {@code append} follows a dropped append. An unlinked one resumes its stream.
   */
  public boolean checkFollowsDrop(Stage stage, AppendView append) {
    // A group's ids are consecutive, so the presence of its predecessor is enough. It is not part
    // of a stream, and so resumes none.
    if (append.isGroup()) {
      return false;
    }
    boolean linked = append.getPreviousRequestId() != Request.NO_REQUEST_ID;
    if (keys.isEmpty()) {
      return linked && overflowed;
    }
    var key = new Key(stage, append.getLogId(), append.getClientId());
    if (!linked && keys.remove(key)) {
      addBytes(-key.estimateBytes());
    }
    return keys.contains(key);
  }

  private void addBytes(long byteCountChange) {
    byteCount += byteCountChange;
    budget.freeBytes -= byteCountChange;
  }
}
