package io.chainlog.replication;

import io.chainlog.protocol.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The epoch that one connection has {@linkplain Request.DeclareStream declared} for each log. An
 * append is valid only in the head's term that contains this epoch, so one that is delayed until
 * the node is head again cannot pass the appends that its client sent to the heads in between (P7).
 */
public final class DeclaredEpochs {
  /**
   * A table that a controller majority has confirmed this long after a declaration has every epoch
   * that existed then, and the head has its role. A higher one is from before a restore.
   */
  private static final long EPOCH_PROPAGATION_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record Declaration(int logId, long epoch, long arrivalNanos) {}

  /** Null if the connection has declared nothing, as with a client of release 1.1.0. */
  private @Nullable Map<Integer, Declaration> declarationsByLogId;

  /** Saves a connection with one log the lookup for each append. */
  private @Nullable Declaration lastUsed;

  /** Storing nothing for an unknown log bounds the memory. Its appends are then refused. */
  public void recordDeclaration(Request.DeclareStream request, boolean isLogKnown, long nowNanos) {
    if (declarationsByLogId == null) {
      declarationsByLogId = HashMap.newHashMap(1);
    }
    lastUsed = null;
    Declaration previous = declarationsByLogId.get(request.logId());
    if (!isLogKnown) {
      declarationsByLogId.remove(request.logId());
    } else if (previous == null || previous.epoch() != request.headEpoch()) {
      declarationsByLogId.put(
          request.logId(), new Declaration(request.logId(), request.headEpoch(), nowNanos));
    }
  }

  /**
   * Returns whether a head of the epochs {@code [firstEpoch, lastEpoch]} may take an append.
   *
   * @param tableConfirmationNanos the send time of the last poll that confirmed the node's table
   */
  public boolean allowsAppend(
      int logId, long firstEpoch, long lastEpoch, LongSupplier tableConfirmationNanos) {
    if (declarationsByLogId == null) {
      return true;
    }
    if (lastUsed == null || lastUsed.logId() != logId) {
      lastUsed = declarationsByLogId.get(logId);
    }
    return lastUsed != null
        && lastUsed.epoch() >= firstEpoch
        && (lastUsed.epoch() <= lastEpoch
            || tableConfirmationNanos.getAsLong() - lastUsed.arrivalNanos()
                > EPOCH_PROPAGATION_NANOS);
  }
}
