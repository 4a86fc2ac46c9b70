package io.chainlog.client.queue;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.protocol.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that sends a journal's events. The client retries everything that is temporary. A
 * refusal that an operator can correct, such as a missing topic or an expired credential, keeps the
 * event at the front of the queue and is retried here.
 */
final class QueueSender {
  /** More than the window and one event of any size, so the client's buffer is never full. */
  static final int CLIENT_BUFFER_BYTES = 32 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(QueueSender.class);
  private static final int WINDOW_BYTES = 4 << 20;
  private static final int WINDOW_EVENTS = 4096;
  private static final long RETRY_BASE_MS = 100;
  private static final long RETRY_MAX_MS = 30_000;
  private static final Set<ErrorCode> UNDELIVERABLE_CODES =
      EnumSet.of(
          ErrorCode.PAYLOAD_TOO_LARGE,
          ErrorCode.REQUEST_ID_REUSED,
          ErrorCode.REQUEST_EXPIRED,
          ErrorCode.UNKNOWN_LOG);

  private record SentEvent(QueuedEvent event, CompletableFuture<AppendResult> result) {}

  private final EventJournal journal;
  private final ChainlogClient client;
  private final Consumer<AppendResult> listener;
  private final Thread thread = new Thread(this::sendUntilStopped, "chainlog-disk-queue");
  private final Semaphore changes = new Semaphore(0);
  private final ArrayDeque<QueuedEvent> unsentEvents = new ArrayDeque<>();
  private final ArrayDeque<SentEvent> sentEvents = new ArrayDeque<>();

  /** Other topics get one event at a time, so none can pass an event that is refused for now. */
  private final Set<String> acceptingTopics = new HashSet<>();

  private long readPosition;
  private long retryDelayMs = RETRY_BASE_MS;
  private volatile @Nullable IOException stopCause;

  QueueSender(EventJournal journal, ChainlogClient client, Consumer<AppendResult> listener) {
    this.journal = journal;
    this.client = client;
    this.listener = listener;
    readPosition = journal.getFinishedPosition();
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
    long startNanos = System.nanoTime();
    while (journal.getFinishedPosition() < position) {
      checkRunning();
      long remainingNanos =
          TimeUnit.NANOSECONDS.convert(timeout) - (System.nanoTime() - startNanos);
      if (remainingNanos <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    return true;
  }

  void stopThread() {
    stopSending(new IOException("it is closed"));
    client.closeImmediately();
    try {
      if (!Thread.currentThread().equals(thread)) {
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void stopSending(IOException cause) {
    stopCause = cause;
    signalChange();
    notifyAll();
  }

  private void sendUntilStopped() {
    try {
      while (stopCause == null) {
        changes.drainPermits();
        finishAnsweredEvents();
        sendEvents();
        recordProgress();
        if (stopCause == null) {
          changes.acquire();
        }
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOGGER.error("the queue of clientId={} has stopped", client.getClientId(), e);
      stopSending(new IOException(e));
    }
  }

  private void sendEvents() throws IOException {
    while (true) {
      while (unsentEvents.isEmpty() && readPosition < journal.getEndPosition()) {
        EventJournal.Chunk chunk = journal.readChunk(readPosition);
        unsentEvents.addAll(chunk.events());
        readPosition = chunk.endPosition();
      }
      if (unsentEvents.isEmpty() || !isInWindow(unsentEvents.element())) {
        return;
      }
      QueuedEvent event = unsentEvents.remove();
      var sent = new SentEvent(event, new CompletableFuture<>());
      sentEvents.add(sent);
      client.append(
          event.destination(),
          event.position(),
          event.payload(),
          result -> {
            sent.result().complete(result);
            signalChange();
          });
    }
  }

  private boolean isInWindow(QueuedEvent event) {
    return sentEvents.isEmpty()
        || (sentEvents.size() < WINDOW_EVENTS
            && event.position() - sentEvents.element().event().position() < WINDOW_BYTES
            && acceptingTopics.contains(sentEvents.getLast().event().destination().topic()));
  }

  private void finishAnsweredEvents() throws IOException, InterruptedException {
    while (!sentEvents.isEmpty() && sentEvents.element().result().isDone() && stopCause == null) {
      QueuedEvent event = sentEvents.element().event();
      AppendResult result = sentEvents.element().result().join();
      if (result.isAcknowledged()) {
        acceptingTopics.add(event.destination().topic());
        retryDelayMs = RETRY_BASE_MS;
      } else if (UNDELIVERABLE_CODES.contains(result.errorCode())) {
        LOGGER.error("{}; the payload is kept in {}", result, journal.saveRefusedEvent(event));
      } else {
        LOGGER.warn("{}; retrying in {} ms", result, retryDelayMs);
        prepareResend();
        return;
      }
      sentEvents.remove();
      listener.accept(result);
    }
  }

  private void prepareResend() throws InterruptedException {
    while (!sentEvents.isEmpty()) {
      unsentEvents.addFirst(sentEvents.removeLast().event());
    }
    acceptingTopics.clear();
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(retryDelayMs);
    retryDelayMs = Math.min(2 * retryDelayMs, RETRY_MAX_MS);
    synchronized (this) {
      while (stopCause == null && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    }
  }

  private void recordProgress() throws IOException {
    QueuedEvent oldest = sentEvents.isEmpty() ? unsentEvents.peek() : sentEvents.element().event();
    long position = oldest == null ? readPosition : oldest.position();
    if (position > journal.getFinishedPosition()) {
      journal.finishEvents(position);
      synchronized (this) {
        notifyAll();
      }
    }
  }
}
