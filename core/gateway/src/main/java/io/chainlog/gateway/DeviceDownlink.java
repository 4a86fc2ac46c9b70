package io.chainlog.gateway;

import io.chainlog.replication.ClientConnection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the entries that wait for one device's socket, however many logs it reads.
 *
 * <p>A member sends at least one whole batch for any credit, and a tailing subscription must keep
 * some. So credit alone gives no bound: entries beyond {@link #MAX_BACKLOG_BYTES} are discarded and
 * read again. To make that rare, the subscriptions get their credit in turns.
 */
final class DeviceDownlink {
  private static final long MAX_BACKLOG_BYTES = 2 << 20;

  /** A member that is silent must not keep the other logs from their turns. */
  private static final long TURN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A subscription that needs longer for its credit than this has reached the end of its log. */
  private static final long TRANSFER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The bytes that a subscription which is behind is expected to get for its last credit. */
  private static final class Turn {
    long endNanos;
    long expectedBytes;

    Turn(long endNanos, long expectedBytes) {
      this.endNanos = endNanos;
      this.expectedBytes = expectedBytes;
    }
  }

  private final ClientConnection device;
  private final SequencedSet<RelayedRead> waitingSubscriptions = new LinkedHashSet<>();
  private final Map<RelayedRead, Turn> turns = new HashMap<>();

  /** The entries that were relayed since the device was last writable. */
  private long backlogBytes;

  DeviceDownlink(ClientConnection device) {
    this.device = device;
  }

  /** Counts entries for the device, or returns false if they must be discarded. */
  boolean admitEntries(long byteCount) {
    if (device.isWritable()) {
      backlogBytes = 0;
    } else if (backlogBytes >= MAX_BACKLOG_BYTES) {
      return false;
    } else {
      backlogBytes += byteCount;
    }
    return true;
  }

  void recordResponse(RelayedRead subscription, long byteCount, long nowNanos) {
    Turn turn = turns.get(subscription);
    if (turn != null) {
      turn.expectedBytes -= byteCount;
      turn.endNanos = nowNanos + Math.min(turn.endNanos - nowNanos, TRANSFER_TIMEOUT_NANOS);
      if (turn.expectedBytes <= 0) {
        turns.remove(subscription);
      }
    }
  }

  boolean hasWaitingSubscription() {
    return !waitingSubscriptions.isEmpty();
  }

  boolean isWaiting(RelayedRead subscription) {
    return waitingSubscriptions.contains(subscription);
  }

  void queueSubscription(RelayedRead subscription) {
    waitingSubscriptions.add(subscription);
  }

  /** Removes and returns the subscription whose turn begins, if there is one. */
  @Nullable RelayedRead startNextTurn(long nowNanos) {
    if (waitingSubscriptions.isEmpty() || !device.isWritable()) {
      return null;
    }
    turns.values().removeIf(turn -> nowNanos - turn.endNanos >= 0);
    if (turns.values().stream().mapToLong(turn -> turn.expectedBytes).sum() >= MAX_BACKLOG_BYTES) {
      return null;
    }
    RelayedRead subscription = waitingSubscriptions.removeFirst();
    if (subscription.isBehind()) {
      turns.put(
          subscription,
          new Turn(nowNanos + TURN_TIMEOUT_NANOS, subscription.estimateReplayBytes()));
    }
    return subscription;
  }

  void removeSubscription(RelayedRead subscription) {
    waitingSubscriptions.remove(subscription);
    turns.remove(subscription);
  }
}
