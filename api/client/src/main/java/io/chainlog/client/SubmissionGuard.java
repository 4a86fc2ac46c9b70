package io.chainlog.client;

import io.chainlog.client.core.ClientCore;
import io.chainlog.client.core.StreamFailure;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides on the calling thread which failures the caller of {@code append} can have seen (P7).
 *
 * <p>A running failure callback may already have notified the caller, so the caller waits for it.
 * If the callback is overdue or waits for a lock of the caller, the library cannot know whether the
 * append is a successor or a repeat. It is refused, and no later append may pass it unnoticed:
 * either the refusal is synchronous, or it is a {@link PendingRefusal} until its callback returns.
 */
final class SubmissionGuard {
  private static final long CALLBACK_POLL_NANOS = 100_000;
  private static final long CALLBACK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** An overdue callback that runs again may have just notified the caller, and soon returns. */
  private static final long RESUMED_CALLBACK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Set in the callback of a synchronous refusal, where a repeat must not recurse. */
  private static final ThreadLocal<Boolean> IS_REFUSING = ThreadLocal.withInitial(() -> false);

  /** If {@code failure} is not null, the append must be refused with it. */
  record Verdict(
      StreamFailure lastSeenFailure, @Nullable ChainlogException failure, boolean isSynchronous) {
    /** Returns whether it has run {@code callback}. */
    boolean refuseSynchronously(long requestId, Consumer<AppendResult> callback) {
      if (failure == null || !isSynchronous || IS_REFUSING.get()) {
        return false;
      }
      IS_REFUSING.set(true);
      try {
        callback.accept(AppendResult.createRefusal(requestId, failure));
      } finally {
        IS_REFUSING.set(false);
      }
      return true;
    }
  }

  /** A refusal that its caller may not expect, and cannot see yet. */
  static final class PendingRefusal {
    private final String clientId;
    private final LogName log;
    private final ChainlogException failure;
    private final @Nullable Future<?> future;
    private volatile boolean hasCallbackStarted;
    private volatile boolean hasCallbackReturned;

    /** {@code log} has index -1 for a key of an unresolved topic. */
    PendingRefusal(
        String clientId, LogName log, ChainlogException failure, @Nullable Future<?> future) {
      this.clientId = clientId;
      this.log = log;
      this.failure = failure;
      this.future = future;
    }

    private boolean isSeen() {
      return hasCallbackReturned || (future != null && future.isDone());
    }

    private boolean matchesStream(String otherClientId, LogName other) {
      return clientId.equals(otherClientId)
          && log.topic().equals(other.topic())
          && (log.index() == other.index() || log.index() < 0 || other.index() < 0);
    }
  }

  private final ClientCore core;
  private final EventLoopWatchdog watchdog;
  private final Queue<PendingRefusal> pendingRefusals = new ConcurrentLinkedQueue<>();

  SubmissionGuard(ClientCore core, EventLoopWatchdog watchdog) {
    this.core = core;
    this.watchdog = watchdog;
  }

  Verdict checkSubmission(String clientId, Destination destination, boolean isOnLoop) {
    StreamFailure seen = core.getLastSeenFailure(isOnLoop);
    while (seen.hasNextCallbackStarted()) {
      if (!waitForNextCallback(seen, isOnLoop)) {
        ChainlogException failure = core.findPossibleFailure(seen, clientId, destination);
        if (failure != null) {
          // The holder of the callback's lock gets its results in the order of submission.
          return new Verdict(seen, failure, !watchdog.isLoopBlockedByCaller());
        }
        break;
      }
      seen = core.getLastSeenFailure(isOnLoop);
    }
    // Callbacks run in the order of submission, so those that repeat their append keep it.
    if (pendingRefusals.isEmpty() || (isOnLoop && AppendBuffer.isReportingFailure())) {
      return new Verdict(seen, null, false);
    }
    return new Verdict(seen, findPendingFailure(clientId, core.findLog(destination)), true);
  }

  /** Returns the task that runs {@code callback}. Until then, later appends are refused. */
  Runnable registerRefusal(PendingRefusal refusal, Runnable callback) {
    pendingRefusals.add(refusal);
    return () -> {
      refusal.hasCallbackStarted = true;
      try {
        callback.run();
      } finally {
        refusal.hasCallbackReturned = true;
        pendingRefusals.remove(refusal);
      }
    };
  }

  private @Nullable ChainlogException findPendingFailure(String clientId, LogName log) {
    for (PendingRefusal refusal : pendingRefusals) {
      if (refusal.matchesStream(clientId, log)
          && !(refusal.hasCallbackStarted && waitUntil(refusal::isSeen, CALLBACK_TIMEOUT_NANOS))) {
        return refusal.failure;
      }
    }
    return null;
  }

  /** Returns whether the failure after {@code seen} has become visible. */
  private boolean waitForNextCallback(StreamFailure seen, boolean isOnLoop) {
    long startNanos = System.nanoTime();
    long timeoutNanos = CALLBACK_TIMEOUT_NANOS;
    if (seen.isNextCallbackOverdue() && !IS_REFUSING.get()) {
      timeoutNanos = watchdog.isLoopBlocked() ? 0 : RESUMED_CALLBACK_TIMEOUT_NANOS;
    }
    boolean isVisible =
        waitUntil(() -> !core.getLastSeenFailure(isOnLoop).equals(seen), timeoutNanos);
    if (!isVisible && System.nanoTime() - startNanos >= CALLBACK_TIMEOUT_NANOS) {
      seen.markNextCallbackOverdue();
    }
    return isVisible;
  }

  /** Returns whether {@code condition} held before a timeout or a deadlock with the event loop. */
  private boolean waitUntil(BooleanSupplier condition, long timeoutNanos) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos >= timeoutNanos || watchdog.isLoopBlockedByCaller()) {
        // The blocked callback may be a later one.
        return condition.getAsBoolean();
      }
      LockSupport.parkNanos(CALLBACK_POLL_NANOS);
    }
    return true;
  }
}
