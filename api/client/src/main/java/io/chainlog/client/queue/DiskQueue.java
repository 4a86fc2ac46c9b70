package io.chainlog.client.queue;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.Destination;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Stores events on the device's disk and appends them in the background, each exactly once and in
 * order within its log, across restarts, power loss and outages of any length. Thread-safe.
 *
 * <p>The queue chooses increasing request ids with gaps. A new directory starts at the current time
 * in microseconds, so a device whose disk was replaced does not repeat its earlier ids.
 */
public final class DiskQueue implements Closeable {
  private final EventJournal journal;
  private final QueueSender sender;

  private DiskQueue(EventJournal journal, QueueSender sender) {
    this.journal = journal;
    this.sender = sender;
  }

  /**
   * Opens or creates a queue, with a client of its own, and resumes sending. It needs no network.
   *
   * @param maxBytes the limit of unacknowledged events on disk
   * @param listener receives each final result in queue order on the queue's thread, possibly again
   *     after a restart. The payload of an event that can never be appended, such as an oversized
   *     one, is kept in the subdirectory {@code undeliverable}.
   * @throws IOException if the directory is in use or belongs to another client id
   */
  public static DiskQueue open(
      Path directory,
      long maxBytes,
      ClientOptions options,
      String clientId,
      Consumer<AppendResult> listener)
      throws IOException {
    if (maxBytes <= 0) {
      throw new IllegalArgumentException("maxBytes=" + maxBytes + " is not positive");
    }
    // An abandoned append would let later ones pass it.
    ChainlogClient client =
        ChainlogClient.connect(
            options.toBuilder()
                .setAppendTimeout(ClientOptions.UNLIMITED_TIMEOUT)
                .setBufferBytes(QueueSender.CLIENT_BUFFER_BYTES)
                .build(),
            clientId);
    QueueDirectory files = null;
    try {
      files = QueueDirectory.openDirectory(directory, clientId);
      var journal = new EventJournal(files, maxBytes, System.currentTimeMillis() * 1000);
      var sender = new QueueSender(journal, client, listener);
      sender.startThread();
      return new DiskQueue(journal, sender);
    } catch (IOException | RuntimeException e) {
      client.closeImmediately();
      if (files != null) {
        files.close();
      }
      throw e;
    }
  }

  /**
   * Returns the event's request id once the event is synced to the local disk.
   *
   * @throws ChainlogException if the queue is full or the payload exceeds the protocol's limit
   * @throws IOException if the disk failed; the event may still be sent after the queue is reopened
   */
  public long enqueueEvent(Destination destination, byte[] payload) throws IOException {
    if (payload.length > EntryFormat.MAX_PAYLOAD_BYTES) {
      throw new ChainlogException(
          ErrorCode.PAYLOAD_TOO_LARGE,
          "payloadBytes=%d exceeds the protocol's limit=%d"
              .formatted(payload.length, EntryFormat.MAX_PAYLOAD_BYTES));
    }
    sender.checkRunning();
    long requestId = journal.appendEvent(destination, payload);
    sender.signalChange();
    return requestId;
  }

  /** Returns the size on disk of the events that have no final result yet. */
  public long getPendingBytes() {
    long finishedPosition = journal.getFinishedPosition();
    return journal.getEndPosition() - finishedPosition;
  }

  /**
   * Returns whether every event enqueued before this call got its final result within {@code
   * timeout}.
   *
   * @throws IOException if the queue is closed or its disk failed
   */
  public boolean waitUntilSent(Duration timeout) throws IOException, InterruptedException {
    return sender.waitForPosition(journal.getEndPosition(), timeout);
  }

  /** Stops sending. Unacknowledged events stay on disk for the next {@link #open}. */
  @Override
  public void close() throws IOException {
    sender.stopThread();
    journal.close();
  }
}
