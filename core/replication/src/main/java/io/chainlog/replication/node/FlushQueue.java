package io.chainlog.replication.node;

import io.chainlog.protocol.Scheduler;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The replicas that have output to produce, so that a flush does not visit the idle ones. */
final class FlushQueue {
  private static final long CONNECTION_RETRY_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final Scheduler scheduler;
  private final ArrayDeque<Replica> ready = new ArrayDeque<>();
  private final Set<Replica> waitingForSync = new LinkedHashSet<>();
  private final Set<Replica> waitingForConnection = new LinkedHashSet<>();

  FlushQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void requestFlush(Replica replica) {
    if (!replica.isFlushQueued) {
      replica.isFlushQueued = true;
      ready.add(replica);
    }
  }

  Collection<Replica> getReadyReplicas() {
    return ready;
  }

  void handleSync() {
    waitingForSync.forEach(this::requestFlush);
    waitingForSync.clear();
  }

  void flushReplicas() {
    while (!ready.isEmpty()) {
      Replica replica = ready.removeFirst();
      replica.isFlushQueued = false;
      replica.flushReplica();
      if (replica.isWaitingForSync()) {
        waitingForSync.add(replica);
      }
      if (replica.isWaitingForConnection()) {
        if (waitingForConnection.isEmpty()) {
          scheduler.schedule(CONNECTION_RETRY_NANOS, this::retryBlockedReplicas);
        }
        waitingForConnection.add(replica);
      }
    }
  }

  private void retryBlockedReplicas() {
    waitingForConnection.forEach(this::requestFlush);
    waitingForConnection.clear();
  }
}
