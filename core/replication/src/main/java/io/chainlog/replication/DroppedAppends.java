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

  private record Key(Stage stage, int logId, String clientId) {}

  private final Set<Key> keys = new HashSet<>();

  /** Past the limit every stream counts as broken, and has one append in flight at a time. */
  private boolean overflowed;

  /** Called only by {@link AppendRefusals}. */
  void recordDrop(Stage stage, int logId, String clientId) {
    if (keys.size() >= MAX_STREAM_COUNT) {
      overflowed = true;
      keys.clear();
    }
    if (!overflowed) {
      keys.add(new Key(stage, logId, clientId));
    }
  }

  /**
   * Returns whether {@code append} follows a dropped append. An unlinked one resumes its stream.
   */
  public boolean checkFollowsDrop(Stage stage, AppendView append) {
    // A group's ids are consecutive, so the presence of its predecessor is enough.
    boolean linked = !append.isGroup() && append.getPreviousRequestId() != Request.NO_REQUEST_ID;
    if (keys.isEmpty()) {
      return linked && overflowed;
    }
    var key = new Key(stage, append.getLogId(), append.getClientId());
    if (!linked) {
      keys.remove(key);
    }
    return keys.contains(key);
  }
}
