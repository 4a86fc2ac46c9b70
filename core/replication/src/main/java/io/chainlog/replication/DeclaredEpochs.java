package io.chainlog.replication;

import io.chainlog.protocol.Request;
import io.chainlog.protocol.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The epoch that one connection has {@linkplain Request.DeclareStream declared} for each log. An
 * append is valid only in the head's term that contains this epoch, so one that is delayed until
 * the node is head again cannot pass the appends that its client sent to the heads in between (P7).
 */
public final class DeclaredEpochs {
  /**
   * A head admits only while a controller majority has confirmed its table within 3 s, so after
   * this time it knows every epoch that existed. A higher one is from before a restore.
   */
  private static final long EPOCH_PROPAGATION_NANOS = TimeUnit.SECONDS.toNanos(4);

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

  /** Returns whether a head of the epochs {@code [firstEpoch, lastEpoch]} may take an append. */
  public boolean allowsAppend(int logId, long firstEpoch, long lastEpoch, Scheduler scheduler) {
    if (declarationsByLogId == null) {
      return true;
    }
    if (lastUsed == null || lastUsed.logId() != logId) {
      lastUsed = declarationsByLogId.get(logId);
    }
    return lastUsed != null
        && lastUsed.epoch() >= firstEpoch
        && (lastUsed.epoch() <= lastEpoch
            || scheduler.getMonotonicNanos() - lastUsed.arrivalNanos() > EPOCH_PROPAGATION_NANOS);
  }
}
