package io.chainlog.client.queue;

import io.chainlog.client.NewEntry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Semaphore;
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

    /** Released once: when the event is finished, or when its caller must write. */
    final Semaphore wakeup = new Semaphore(0);

    boolean isFinished;
    @Nullable Throwable failure;

    PendingEvent(NewEntry entry) {
      this.entry = entry;
    }
  }

  private final Writer writer;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition groupCompletion = lock.newCondition();

  /** The caller of the first event is the one that writes. */
  private final ArrayDeque<PendingEvent> pending = new ArrayDeque<>();

  /** The callers at the end of the last write. */
  private int expectedCount;

  private long groupDeadlineNanos;

  GroupCommitter(Writer writer) {
    this.writer = writer;
  }

  /** Returns the event once it is stored. {@code entrySupplier} runs in the order of the events. */
  NewEntry commitEvent(Supplier<NewEntry> entrySupplier) throws IOException {
    PendingEvent event = addEvent(entrySupplier);
    // Without the lock, so that the callers of a write resume in parallel.
    event.wakeup.acquireUninterruptibly();
    if (!event.isFinished) {
      writeGroup();
    }
    if (event.failure instanceof IOException failure) {
      throw failure;
    } else if (event.failure instanceof RuntimeException failure) {
      throw failure;
    } else if (event.failure instanceof Error failure) {
      throw failure;
    }
    return event.entry;
  }

  private PendingEvent addEvent(Supplier<NewEntry> entrySupplier) {
    lock.lock();
    try {
      var event = new PendingEvent(entrySupplier.get());
      pending.add(event);
      if (pending.size() == 1) {
        event.wakeup.release();
      }
      if (pending.size() >= expectedCount) {
        groupCompletion.signal();
      }
      return event;
    } finally {
      lock.unlock();
    }
  }

  /** Finishes at least the first event. */
  private void writeGroup() {
    long startNanos = System.nanoTime();
    int finishedCount = 1;
    List<PendingEvent> group = List.of();
    Throwable failure = null;
    try {
      group = collectGroup();
      startNanos = System.nanoTime();
      finishedCount = writer.writeEvents(group.stream().map(event -> event.entry).toList());
    } catch (IOException | RuntimeException | Error e) {
      failure = e;
    }
    long endNanos = System.nanoTime();
    PendingEvent nextWriter;
    lock.lock();
    try {
      expectedCount = failure == null && finishedCount == group.size() ? pending.size() : 0;
      groupDeadlineNanos = endNanos + (endNanos - startNanos) / 2;
      for (int index = 0; index < finishedCount; index++) {
        PendingEvent event = pending.remove();
        event.failure = failure;
        event.isFinished = true;
      }
      nextWriter = pending.peek();
    } finally {
      lock.unlock();
    }
    for (int index = 1; index < finishedCount; index++) {
      group.get(index).wakeup.release();
    }
    if (nextWriter != null) {
      nextWriter.wakeup.release();
    }
  }

  private List<PendingEvent> collectGroup() {
    lock.lock();
    try {
      waitForGroup();
      return List.copyOf(pending);
    } finally {
      lock.unlock();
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
