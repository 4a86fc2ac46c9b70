package io.chainlog.client;

import io.chainlog.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Bounds the memory of one client's unfinished appends, from any thread.
 *
 * <p>A log may hold {@code bufferBytes}, and never more than remains free of twice that. Each
 * unavailable log therefore takes at most half of the remaining space, and the others continue.
 */
final class AppendBuffer {
  /** Approximates the objects that track one append, so that empty payloads are bounded too. */
  private static final int OVERHEAD_BYTES = 192;

  /** One log's share. It exists while it has bytes or waiting threads. */
  private static final class Account {
    long usedBytes;

    /** In order of arrival, so that a large append does not starve behind small ones. */
    final ArrayDeque<Thread> waiters = new ArrayDeque<>(0);
  }

  private final ClientOptions options;
  private final Map<LogName, Account> accounts = new HashMap<>();
  private long usedBytes;
  private int waiterCount;

  /** Operations that will append later, such as the save of a checkpoint. */
  private int operationCount;

  AppendBuffer(ClientOptions options) {
    this.options = options;
  }

  /**
   * Returns the reserved byte count. An append larger than a log's share takes all of it.
   *
   * @throws ChainlogException if there is no space
   */
  synchronized int reserveBytes(LogName log, int payloadBytes, boolean mayBlock) {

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
      return byteCount;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ChainlogException(
          ErrorCode.UNAVAILABLE, "interrupted before the append entered the buffer", e);
    } finally {
      removeIfUnused(log, account);
    }
  }

  synchronized void releaseBytes(LogName log, int byteCount) {
    Account account = Objects.requireNonNull(accounts.get(log));
    account.usedBytes -= byteCount;
    usedBytes -= byteCount;
    removeIfUnused(log, account);
    if (waiterCount > 0) {
      notifyAll();
    }
  }

  synchronized void addOperations(int count) {
    operationCount += count;
    notifyAll();
  }

  /** Returns early after the append timeout or an interrupt, whose status it keeps. */
  synchronized void waitUntilEmpty() {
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
