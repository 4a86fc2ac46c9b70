package io.chainlog.replication.append;

import io.chainlog.replication.AppendView;
import io.chainlog.replication.ClientConnection;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** An append that waits in the head, and the results of the lookups made for it. */
final class HeldAppend {
  private static final int OVERHEAD_BYTES = 128;
  private static final int GROUP_ENTRY_BYTES = 48;

  final ClientConnection connection;
  final AppendView append;
  @Nullable AppendLookup ownLookup;
  @Nullable AppendLookup predecessorLookup;
  OptionalLong highestId = OptionalLong.empty();
  boolean lookupPending;

  /** Set when it enters its first queue. */
  long arrivalNanos;

  HeldAppend(ClientConnection connection, AppendView append) {
    this.connection = connection;
    this.append = append.copyView();
  }

  int getByteCount() {
    return append.getEntryLength()
        + OVERHEAD_BYTES
        + (append.getEntryCount() - 1) * GROUP_ENTRY_BYTES;
  }

  /** Its client cannot learn the outcome, so it must repeat the append in any case. */
  boolean isAbandoned() {
    return connection.getAppendLoad().isClosed();
  }
}
