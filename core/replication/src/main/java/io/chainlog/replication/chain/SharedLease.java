package io.chainlog.replication.chain;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.replication.ActivityCounter;
import io.chainlog.replication.PeerMessenger;
import io.chainlog.replication.Ticks;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** A head's side of one of the {@link SharedLeases}. */
final class SharedLease {
  private static final int MIN_LOG_COUNT = 2;

  private final NodeIdentity member;
  private final PeerMessenger messenger;
  private final LeaseDuration duration;
  private final ActivityCounter logs;
  private final Set<Runnable> waiters = new LinkedHashSet<>();

  /** 0 before the first reply. */
  private long generation;

  private long expiryNanos;
  private boolean diskFull;
  private int pendingRequestCount;
  private long requestNanos;

  SharedLease(NodeIdentity member, PeerMessenger messenger, LeaseDuration duration, long nowNanos) {
    this.member = member;
    this.messenger = messenger;
    this.duration = duration;
    this.logs = new ActivityCounter(nowNanos);
    this.expiryNanos = nowNanos;
  }

  NodeIdentity getMember() {
    return member;
  }

  /** Returns whether this lease covers a log that has joined the grant in {@code logGeneration}. */
  boolean hasGeneration(long logGeneration) {
    return logGeneration != 0 && logGeneration == generation;
  }

  long getExpiryNanos() {
    return expiryNanos;
  }

  boolean isDiskFull() {
    return diskFull;
  }

  /** Returns whether enough logs need a lease from the member that sharing it saves messages. */
  boolean recordUse(ActivityCounter.User log, long nowNanos) {
    int logCount = logs.countUsers(nowNanos);
    logs.recordUse(log);
    return logCount >= MIN_LOG_COUNT;
  }

  /** Asks for a lease, unless the last request is recent. */
  void renewLease(long nowNanos, long minAgeNanos) {
    if (duration.isRenewalDue(nowNanos, minAgeNanos)
        && (pendingRequestCount < LeaseDuration.MAX_PENDING_RENEWAL_COUNT
            || nowNanos - requestNanos >= Ticks.TICK_NANOS)) {
      pendingRequestCount++;
      requestNanos = nowNanos;
      messenger.sendMessage(
          member, new PeerMessage.LeaseRequest(nowNanos, duration.startRenewal(nowNanos)));
    }
  }

  /** Runs {@code waiter} once, after the next reply. */
  void awaitReply(Runnable waiter) {
    waiters.add(waiter);
  }

  void handleReply(PeerMessage.LeaseReply reply, long nowNanos) {
    if (reply.generation() < generation) {
      return;
    }
    PeerMessage.LeaseRequest request = reply.request();
    // The lease counts from the request, which is before the member starts to count.
    long replyExpiryNanos = request.sendNanos() + TimeUnit.MILLISECONDS.toNanos(request.leaseMs());
    if (reply.generation() > generation || replyExpiryNanos - expiryNanos > 0) {
      expiryNanos = replyExpiryNanos;
    }
    generation = reply.generation();
    diskFull = reply.diskFull();
    pendingRequestCount = 0;
    duration.recordRound(request.sendNanos(), nowNanos);
    waiters.forEach(Runnable::run);
    waiters.clear();
  }
}
