package io.chainlog.client.queue;

import io.chainlog.client.NewEntry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the events of concurrent callers share their syncs. One caller at a time writes all waiting
 * events, in the order of their arrival. Thread-safe.
 */
final class GroupCommitter {
  /** Stores events durably. */
  interface Writer {
    /** Stores a prefix of {@code entries} and returns its length, or throws for the first one. */
    int writeEvents(List<NewEntry> entries) throws IOException;
  }

  private static final class PendingEvent {
    final NewEntry entry;
    boolean isFinished;
    @Nullable Throwable failure;

    PendingEvent(NewEntry entry) {
      this.entry = entry;
    }
  }

  private final Writer writer;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition writeEnd = lock.newCondition();
  private final Condition groupCompletion = lock.newCondition();
  private final ArrayDeque<PendingEvent> pending = new ArrayDeque<>();
  private boolean isWriting;

  /** The callers at the end of the last write. */
  private int expectedCount;

  private long groupDeadlineNanos;

  GroupCommitter(Writer writer) {
    this.writer = writer;
  }

  /** Returns the event once it is stored. {@code entrySupplier} runs in the order of the events. */
  NewEntry commitEvent(Supplier<NewEntry> entrySupplier) throws IOException {
    lock.lock();
    try {
      var event = new PendingEvent(entrySupplier.get());
      pending.add(event);
      if (pending.size() >= expectedCount) {
        groupCompletion.signal();
      }
      while (!event.isFinished) {
        if (isWriting) {
          writeEnd.awaitUninterruptibly();
        } else {
          writeGroup();
        }
      }
      if (event.failure instanceof IOException failure) {
        throw failure;
      } else if (event.failure instanceof RuntimeException failure) {
        throw failure;
      } else if (event.failure instanceof Error failure) {
        throw failure;
      }
      return event.entry;
    } finally {
      lock.unlock();
    }
  }

  /** Releases the lock during the write. */
  private void writeGroup() {
    isWriting = true;
    try {
      waitForGroup();
      List<NewEntry> entries = pending.stream().map(event -> event.entry).toList();
      long startNanos = System.nanoTime();
      int finishedCount = 1;
      Throwable failure = null;
      lock.unlock();
      try {
        finishedCount = writer.writeEvents(entries);
      } catch (IOException | RuntimeException | Error e) {
        failure = e;
      } finally {
        lock.lock();
      }
      long endNanos = System.nanoTime();
      expectedCount = finishedCount == entries.size() ? pending.size() : 0;
      groupDeadlineNanos = endNanos + (endNanos - startNanos) / 2;
      for (int index = 0; index < finishedCount; index++) {
        PendingEvent event = pending.remove();
        event.failure = failure;
        event.isFinished = true;
      }
    } finally {
      isWriting = false;
      writeEnd.signalAll();
    }
  }

  /**
   * Gives the callers of the last write half of its duration to return. Otherwise they would miss
   * this one, and each write would have only half of the callers. A sole caller never waits.
   */
  private void waitForGroup() {
    try {
      while (pending.size() < expectedCount && groupDeadlineNanos - System.nanoTime() > 0) {
        groupCompletion.awaitNanos(groupDeadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
