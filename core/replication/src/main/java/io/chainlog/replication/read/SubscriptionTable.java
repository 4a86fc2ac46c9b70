package io.chainlog.replication.read;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.Ticks;
import io.chainlog.replication.schedule.WorkScheduler;
import io.chainlog.storage.LogStore;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The subscriptions of one replica, arranged so that a flush visits only those that can progress. A
 * subscription is <i>tailing</i> at the commit offset, <i>active</i> while it catches up, and
 * otherwise stalled until it gets credit or its periodic visit finds its connection writable.
 */
final class SubscriptionTable {
  /** A timer costs more than a shorter delay saves. */
  private static final long MIN_PUSH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final ReadServices services;
  private final LogStore log;
  private final Scheduler scheduler;
  private final WorkScheduler work;
  private final Map<ClientConnection, Map<Integer, ReplicaSubscription>> byConnection =
      new HashMap<>();

  /** All subscriptions in the order of their next visit. A closed one leaves at its visit. */
  private final SequencedSet<ReplicaSubscription> visitOrder = new LinkedHashSet<>();

  private final Set<ReplicaSubscription> tailing = new LinkedHashSet<>();
  private final SequencedSet<ReplicaSubscription> active = new LinkedHashSet<>();

  /** The commit offset at the last push. No tailing subscription is behind it. */
  private long pushedOffset;

  /** The lowest cached offset that a stalled subscription was found to need since the last tick. */
  private long stalledOffset = Long.MAX_VALUE;

  private long lastPushNanos;
  private boolean pushScheduled;

  SubscriptionTable(ReadServices services) {
    this.services = services;
    this.log = services.log();
    this.scheduler = services.scheduler();
    this.work = services.workScheduler();
    this.lastPushNanos = scheduler.getMonotonicNanos();
  }

  int getCount() {
    return visitOrder.size();
  }

  void addSubscription(ReplicaSubscription subscription) {
    byConnection
        .computeIfAbsent(subscription.getConnection(), _ -> new LinkedHashMap<>(2))
        .put(subscription.getCorrelationId(), subscription);
    visitOrder.add(subscription);
    active.add(subscription);
    work.addSubscriptions(1);
    services.subscriptionLimit().addSubscriptions(subscription.getConnection(), 1);
  }

  void grantCredit(ClientConnection connection, int correlationId, int creditBytes) {
    ReplicaSubscription subscription =
        byConnection.getOrDefault(connection, Map.of()).get(correlationId);
    if (subscription != null) {
      subscription.addCredit(creditBytes);
      if (!tailing.contains(subscription)) {
        active.add(subscription);
      }
    }
  }

  void removeSubscription(ClientConnection connection, int correlationId) {
    Map<Integer, ReplicaSubscription> subscriptions = byConnection.get(connection);
    ReplicaSubscription subscription =
        subscriptions == null ? null : subscriptions.remove(correlationId);
    if (subscriptions == null || subscription == null) {
      return;
    }
    if (subscriptions.isEmpty()) {
      byConnection.remove(connection);
    }
    subscription.cancelSubscription();
    visitOrder.remove(subscription);
    tailing.remove(subscription);
    active.remove(subscription);
    work.addSubscriptions(-1);
    services.subscriptionLimit().addSubscriptions(connection, -1);
  }

  private void removeSubscription(ReplicaSubscription subscription) {
    removeSubscription(subscription.getConnection(), subscription.getCorrelationId());
  }

  void removeConnection(ClientConnection connection) {
    List.copyOf(byConnection.getOrDefault(connection, Map.of()).values())
        .forEach(this::removeSubscription);
  }

  void failSubscriptions(ErrorCode code) {
    for (ReplicaSubscription subscription : List.copyOf(visitOrder)) {
      subscription.failSubscription(code);
      removeSubscription(subscription);
    }
    stalledOffset = Long.MAX_VALUE;
    log.retainCachedBatches(Long.MAX_VALUE);
  }

  void handleTick() {
    long intervalNanos = Math.max(Ticks.TICK_NANOS, work.getVisitIntervalNanos());
    stalledOffset = Long.MAX_VALUE;
    for (long count = Math.ceilDiv(getCount() * Ticks.TICK_NANOS, intervalNanos);
        count > 0;
        count--) {
      ReplicaSubscription subscription = visitOrder.getFirst();
      visitOrder.addLast(subscription);
      if (subscription.isClosed()) {
        removeSubscription(subscription);
        continue;
      }
      subscription.handleTick();
      if (!tailing.contains(subscription)) {
        active.add(subscription);
      }
    }
  }

  void pushBatches() {
    if (pushedOffset != log.getCommitOffset() && !pushScheduled) {
      pushToTailingReaders();
    }
    long neededOffset = Long.MAX_VALUE;
    for (int count = active.size(); count > 0; count--) {
      ReplicaSubscription subscription = active.getFirst();
      subscription.pushBatches();
      neededOffset = Math.min(neededOffset, subscription.findNeededCacheOffset());
      if (subscription.isTailing()) {
        tailing.add(active.removeFirst());
      } else if (subscription.isStalled()) {
        stalledOffset = Math.min(stalledOffset, active.removeFirst().findNeededCacheOffset());
      } else {
        active.addLast(subscription);
      }
    }
    log.retainCachedBatches(
        Math.min(
            Math.min(neededOffset, stalledOffset),
            tailing.isEmpty() ? Long.MAX_VALUE : pushedOffset));
  }

  /** The age of the oldest batch stands for all entries of the push. */
  private void recordDelivery() {
    long entryCount = log.getCommitOffset() - pushedOffset;
    RecordBatch batch = entryCount > 0 ? log.findCachedBatch(pushedOffset) : null;
    if (batch != null && !batch.isGap()) {
      long ageMs = services.clock().readTimestampMs() - batch.getTimestampMs();
      services
          .latencies()
          .delivery()
          .recordDuration(TimeUnit.MILLISECONDS.toNanos(ageMs), entryCount);
    }
  }

  private void pushToTailingReaders() {
    long nowNanos = scheduler.getMonotonicNanos();
    long delayNanos = lastPushNanos + work.getPushIntervalNanos(tailing.size()) - nowNanos;
    if (delayNanos > MIN_PUSH_DELAY_NANOS) {
      pushScheduled = true;
      scheduler.schedule(
          delayNanos,
          () -> {
            pushScheduled = false;
            services.flushRequester().run();
          });
      return;
    }
    lastPushNanos = nowNanos;
    if (!tailing.isEmpty()) {
      recordDelivery();
    }
    pushedOffset = log.getCommitOffset();
    for (Iterator<ReplicaSubscription> iterator = tailing.iterator(); iterator.hasNext(); ) {
      ReplicaSubscription subscription = iterator.next();
      subscription.pushBatches();
      if (!subscription.isTailing()) {
        iterator.remove();
        active.add(subscription);
      }
    }
  }
}
