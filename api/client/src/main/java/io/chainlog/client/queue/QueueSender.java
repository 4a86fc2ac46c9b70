package io.chainlog.client.queue;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that runs an {@link EventDispatcher} and reports its results to the application. */
final class QueueSender {
  /** More than a window and one event of any size, so the client's buffer is never full. */
  static final int CLIENT_BUFFER_BYTES = 32 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(QueueSender.class);

  private final EventJournal journal;
  private final RefusedEvents refusedEvents;
  private final TopicBindings bindings;
  private final DamageReports damageReports;
  private final ChainlogClient client;
  private final Consumer<AppendResult> listener;
  private final Thread thread = new Thread(this::sendUntilStopped, "chainlog-disk-queue");
  private final Semaphore changes = new Semaphore(0);
  private volatile @Nullable IOException stopCause;

  /** The disk failure that the thread is retrying. */
  private volatile @Nullable IOException diskFailure;

  QueueSender(
      EventJournal journal,
      RefusedEvents refusedEvents,
      TopicBindings bindings,
      DamageReports damageReports,
      ChainlogClient client,
      Consumer<AppendResult> listener) {
    this.journal = journal;
    this.refusedEvents = refusedEvents;
    this.bindings = bindings;
    this.damageReports = damageReports;
    this.client = client;
    this.listener = listener;
  }

  void startThread() {
    thread.setDaemon(true);
    thread.start();
  }

  void signalChange() {
    changes.release();
  }

  void checkRunning() throws IOException {
    IOException cause = stopCause;
    if (cause != null) {
      throw new IOException("the queue has stopped: " + cause.getMessage(), cause);
    }
  }

  synchronized boolean waitForPosition(long position, Duration timeout)
      throws IOException, InterruptedException {
    if (Thread.currentThread().equals(thread)) {
      throw new IllegalStateException("a queue's listener cannot wait for the queue");
    }
    long startNanos = System.nanoTime();
    while (journal.getFinishedPosition() < position) {
      checkRunning();
      long remainingNanos =
          TimeUnit.NANOSECONDS.convert(timeout) - (System.nanoTime() - startNanos);
      if (remainingNanos <= 0) {
        IOException failure = diskFailure;
        if (failure != null) {
          throw new IOException("the queue is retrying a disk failure: " + failure, failure);
        }
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    return true;
  }

  /**
   * Waits for the thread even after an interrupt, because it must not outlive the directory's lock.
   */
  void stopThread() {
    stopSending(new IOException("it is closed"));
    if (Thread.currentThread().equals(thread)) {
      refusedEvents.finishReportedEvent();
    }
    boolean wasInterrupted = false;
    while (thread.isAlive() && !Thread.currentThread().equals(thread)) {
      try {
        thread.join();
      } catch (InterruptedException e) {
        wasInterrupted = true;
      }
    }
    client.closeImmediately();
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void stopSending(IOException cause) {
    stopCause = cause;
    signalChange();
    notifyAll();
  }

  private void sendUntilStopped() {
    var dispatcher =
        new EventDispatcher(journal, refusedEvents, bindings, client, this::signalChange);
    try {
      while (stopCause == null) {
        changes.drainPermits();
        long delayNanos = dispatcher.advanceState(this::finishEvent);
        announceDamage();
        if (stopCause == null && diskFailure == null && dispatcher.getFailure() != null) {
          LOGGER.error(
              "the disk of clientId={} failed; retrying",
              client.getClientId(),
              dispatcher.getFailure());
        }
        diskFailure = dispatcher.getFailure();
        synchronized (this) {
          notifyAll();
        }
        if (stopCause == null) {
          waitForChange(delayNanos);
        }
      }
    } catch (Throwable e) {
      if (stopCause == null) {
        LOGGER.error("the queue of clientId={} has stopped", client.getClientId(), e);
        stopSending(new IOException(e));
      }
    }
    dispatcher.markAcknowledgedEvents();
  }

  private void announceDamage() {
    QueueDamage damage;
    while (stopCause == null && (damage = damageReports.pollUnannouncedReport()) != null) {
      notifyListener(
          new AppendResult(
              AppendResult.Status.UNKNOWN,
              /* logIndex= */ -1,
              Request.NO_REQUEST_ID,
              /* offset= */ -1,
              /* attemptCount= */ 0,
              ErrorCode.CHECKSUM_MISMATCH,
              damage.message()));
    }
  }

  private void waitForChange(long timeoutNanos) {
    try {
      boolean unused = changes.tryAcquire(timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      // Only a listener interrupts this thread, and only close() may stop it.
    }
  }

  private void finishEvent(QueuedEvent event, AppendResult result) throws IOException {
    checkRunning();
    if (result.isAcknowledged()) {
      journal.recordAcknowledgement(event);
      notifyListener(result);
    } else {
      refusedEvents.addEvent(event, result, () -> notifyListener(result));
    }
  }

  private void notifyListener(AppendResult result) {
    try {
      listener.accept(result);
    } catch (Throwable e) {
      LOGGER.error("the queue's listener failed for {}", result, e);
    }
    // The listener may have closed the queue, and with it the journal.
    IOException cause = stopCause;
    if (cause != null && journal.isClosed()) {
      throw new UncheckedIOException(cause);
    }
  }
}
