package io.chainlog.client;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of one client's unfinished appends, from any thread.
 *
 * <p>A log may hold {@code bufferBytes}, and never more than remains free of twice that. Each
 * unavailable log therefore takes at most half of the remaining space, and the others continue.
 */
final class AppendBuffer {
  /** Approximates the objects that track one append, so that empty payloads are bounded too. */
  private static final int OVERHEAD_BYTES = 192;

  private static final ThreadLocal<Boolean> IS_REPORTING_FAILURE =
      ThreadLocal.withInitial(() -> false);

  /** One log's share. It exists while it has bytes or waiting threads. */
  private static final class Account {
    long usedBytes;

    /** In order of arrival, so that a large append does not starve behind small ones. */
    final ArrayDeque<Thread> waiters = new ArrayDeque<>(0);
  }

  /** One append's space. It receives the append's result and passes it to the application. */
  final class Reservation implements Consumer<AppendResult> {
    private final LogName log;
    private final int byteCount;

    private final Consumer<AppendResult> callback;

    // Guarded by the buffer.
    private @Nullable Reservation previous;
    private @Nullable Reservation next;
    private long requestId;
    private boolean isDetached;

    private Reservation(
        LogName log, int byteCount, long requestId, Consumer<AppendResult> callback) {
      this.log = log;
      this.byteCount = byteCount;
      this.requestId = requestId;
      this.callback = callback;
    }

    @Override
    public void accept(AppendResult result) {
      if (!releaseBytes(this)) {
        return;
      }
      IS_REPORTING_FAILURE.set(!result.isAcknowledged());
      try {
        callback.accept(result);
      } finally {
        IS_REPORTING_FAILURE.set(false);
        addOperations(-1);
      }
    }

    boolean isDetached() {
      synchronized (AppendBuffer.this) {
        return isDetached;
      }
    }

    /** Records the automatic id and returns true, unless the reservation is detached. */
    boolean publishRequestId(long automaticId) {
      synchronized (AppendBuffer.this) {
        if (!isDetached) {
          requestId = automaticId;
        }
        return !isDetached;
      }
    }

    /**
     * Runs the callback of a reservation from {@link AppendBuffer#detachCallbacks}. An append
     * without a request id can no longer get one, so it is refused.
     */
    void reportUnknownOutcome(ChainlogException cause) {
      callback.accept(
          new AppendResult(
              requestId == Request.NO_REQUEST_ID
                  ? AppendResult.Status.REFUSED
                  : AppendResult.Status.UNKNOWN,
              log.index(),
              requestId,
              -1,
              0,
              cause.getErrorCode(),
              cause.getMessage()));
    }
  }

  private final ClientOptions options;
  private final Map<LogName, Account> accounts = new HashMap<>();
  private long usedBytes;
  private int waiterCount;
  private @Nullable Reservation newest;

  /** Running callbacks, and operations that will append later, such as the save of a checkpoint. */
  private int operationCount;

  AppendBuffer(ClientOptions options) {
    this.options = options;
  }

  /** Returns whether the calling thread runs the callback of a buffered append that failed. */
  static boolean isReportingFailure() {
    return IS_REPORTING_FAILURE.get();
  }

  /**
   * Reserves space. An append larger than a log's share takes all of it.
   *
   * @throws ChainlogException if there is no space
   */
  synchronized Reservation reserveBytes(
      LogName log,
      int payloadBytes,
      boolean mayBlock,
      long requestId,
      Consumer<AppendResult> callback) {
    int byteCount = Math.min(payloadBytes + OVERHEAD_BYTES, options.getBufferBytes());
    Account account = accounts.computeIfAbsent(log, key -> new Account());
    try {
      boolean hasSpace = hasSpace(account, byteCount);
      if (mayBlock && options.isBlockWhenFull() && !(hasSpace && account.waiters.isEmpty())) {
        hasSpace = waitForSpace(account, byteCount);
      }
      if (!hasSpace) {
        throw new ChainlogException(
            ErrorCode.OVERLOADED,
            "the client's buffer is full for log %s, bufferBytes=%d"
                .formatted(log, options.getBufferBytes()));
      }
      account.usedBytes += byteCount;
      usedBytes += byteCount;
      var reservation = new Reservation(log, byteCount, requestId, callback);
      reservation.previous = newest;
      if (newest != null) {
        newest.next = reservation;
      }
      newest = reservation;
      return reservation;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ChainlogException(
          ErrorCode.UNAVAILABLE, "interrupted before the append entered the buffer", e);
    } finally {
      removeIfUnused(log, account);
    }
  }

  /** Returns the unfinished appends in order. The caller alone must run their callbacks. */
  synchronized List<Reservation> detachCallbacks() {
    var detached = new ArrayDeque<Reservation>();
    for (Reservation reservation = newest;
        reservation != null && !reservation.isDetached;
        reservation = reservation.previous) {
      reservation.isDetached = true;
      detached.addFirst(reservation);
    }
    return List.copyOf(detached);
  }

  /**
   * Returns whether the callback of {@code reservation} is still due, and then counts it as an
   * operation.
   */
  private synchronized boolean releaseBytes(Reservation reservation) {
    if (reservation.previous != null) {
      reservation.previous.next = reservation.next;
    }
    if (reservation.next == null) {
      newest = reservation.previous;
    } else {
      reservation.next.previous = reservation.previous;
    }
    reservation.previous = null;
    reservation.next = null;
    Account account = Objects.requireNonNull(accounts.get(reservation.log));
    account.usedBytes -= reservation.byteCount;
    usedBytes -= reservation.byteCount;
    removeIfUnused(reservation.log, account);
    if (waiterCount > 0) {
      notifyAll();
    }
    operationCount += reservation.isDetached ? 0 : 1;
    return !reservation.isDetached;
  }

  synchronized boolean hasAppends() {
    return newest != null;
  }

  synchronized void addOperations(int count) {
    operationCount += count;
    if (waiterCount > 0 && accounts.isEmpty()) {
      notifyAll();
    }
  }

  /** Returns early after the append timeout or an interrupt, whose status it keeps. */
  synchronized void waitUntilEmpty() {
    if (isReportingFailure()) {
      // A stopped runtime runs callbacks on the caller's thread, which would wait for itself.
      return;
    }
    try {
      waitUntil(() -> accounts.isEmpty() && operationCount == 0);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean hasSpace(Account account, int byteCount) {
    long limitBytes = options.getBufferBytes();
    return account.usedBytes + byteCount <= Math.min(limitBytes, 2 * limitBytes - usedBytes);
  }

  private boolean waitForSpace(Account account, int byteCount) throws InterruptedException {
    Thread thread = Thread.currentThread();
    account.waiters.add(thread);
    try {
      return waitUntil(() -> thread.equals(account.waiters.peek()) && hasSpace(account, byteCount));
    } finally {
      account.waiters.remove(thread);
      notifyAll();
    }
  }

  /** Returns whether {@code condition} held within the append timeout. */
  private boolean waitUntil(BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    waiterCount++;
    try {
      while (!condition.getAsBoolean()) {
        long remainingNanos = options.getAppendTimeoutNanos() - (System.nanoTime() - startNanos);
        if (remainingNanos <= 0) {
          return false;
        }
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      }
      return true;
    } finally {
      waiterCount--;
    }
  }

  private void removeIfUnused(LogName log, Account account) {
    if (account.usedBytes == 0 && account.waiters.isEmpty()) {
      accounts.remove(log);
    }
  }
}
