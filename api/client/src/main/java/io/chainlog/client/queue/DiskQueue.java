package io.chainlog.client.queue;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.Destination;
import io.chainlog.client.NewEntry;
import io.chainlog.protocol.Request;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Stores events on the device's disk and appends them in the background, each exactly once and in
 * order within its log, across restarts, power loss and outages of any length. Thread-safe.
 *
 * <p>Each {@link #open} takes a random block of request ids. A directory that was replaced or
 * restored from a backup therefore gives no new event the id of an old one.
 */
public final class DiskQueue implements Closeable {
  private final EventJournal journal;
  private final QueueSender sender;
  private final GroupCommitter committer;
  private final RefusedEvents refusedEvents;
  private final DamageReports damageReports;

  /**
   * Assigns ids only under the lock of {@code committer}, so that request ids increase in the order
   * of the journal.
   */
  private final RequestIdBlock requestIds;

  private DiskQueue(
      EventJournal journal,
      QueueSender sender,
      RefusedEvents refusedEvents,
      DamageReports damageReports,
      RequestIdBlock requestIds) {
    this.requestIds = requestIds;
    this.damageReports = damageReports;
    this.refusedEvents = refusedEvents;
    this.journal = journal;
    this.sender = sender;
    committer = new GroupCommitter(entries -> storeEvents(entries, /* isRepeated= */ false));
  }

  /**
   * Opens or creates a queue, with a client of its own, and resumes sending. It needs no network.
   *
   * @param maxBytes the limit of unacknowledged events on disk
   * @param listener receives each final result on the queue's thread, in order within each log,
   *     possibly again after a restart. An event that cannot be appended, such as an oversized one,
   *     is kept; see {@link #listUndeliverableEvents}. Each element of {@link #listDamage} is
   *     reported as {@code UNKNOWN} with {@code CHECKSUM_MISMATCH} and the request id -1.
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
                .setBlockWhenFull(false)
                .build(),
            clientId);
    QueueDirectory files = null;
    SegmentManifest manifest = null;
    try {
      var reserve = new QueueReserve(directory, maxBytes);
      files = QueueDirectory.openDirectory(directory, clientId);
      var damageReports = new DamageReports(files);
      manifest = files.openManifest(damageReports);
      SegmentRecovery.recoverSegments(files, manifest, damageReports);
      var bindings =
          new TopicBindings(directory, reserve, !manifest.getByteCountsByBase().isEmpty());
      var undeliverable = new UndeliverableStore(directory, reserve, damageReports);
      var journal = new EventJournal(files, manifest, reserve, undeliverable, maxBytes);
      files.finishConversion(manifest);
      var refusedEvents = new RefusedEvents(journal, undeliverable);
      var requestIds = new RequestIdBlock(files, System.currentTimeMillis(), new SecureRandom());
      Consumer<AppendResult> idRecorder = result -> requestIds.recordUsedId(result.requestId());
      var sender =
          new QueueSender(
              journal,
              refusedEvents,
              bindings,
              damageReports,
              client,
              idRecorder.andThen(listener));
      sender.startThread();
      return new DiskQueue(journal, sender, refusedEvents, damageReports, requestIds);
    } catch (IOException | RuntimeException e) {
      client.closeImmediately();
      if (manifest != null) {
        manifest.close();
      }
      if (files != null) {
        files.close();
      }
      throw e;
    }
  }

  /**
   * Returns the event's request id once the event is synced to the local disk. Concurrent calls
   * share their syncs.
   *
   * @throws ChainlogException if the queue is full or the payload exceeds the protocol's limit
   * @throws IOException if the disk failed; the event may still be sent after the queue is reopened
   */
  public long enqueueEvent(Destination destination, byte[] payload) throws IOException {
    return enqueueEvent(NewEntry.of(destination, payload));
  }

  /** Like {@link #enqueueEvent(Destination, byte[])}. {@code entry} must have no request id. */
  public long enqueueEvent(NewEntry entry) throws IOException {
    if (entry.requestId() != Request.NO_REQUEST_ID) {
      throw new IllegalArgumentException(
          "the queue chooses the request id, got requestId=" + entry.requestId());
    }
    return committer.commitEvent(() -> requestIds.assignRequestId(entry)).requestId();
  }

  /**
   * Returns the events that the queue has given up, which are in its subdirectory {@code
   * undeliverable}. One that did not fit there stays in its segment, and after a restart is listed
   * once the queue has read that segment. One whose files are damaged moves to {@link #listDamage}.
   */
  public List<UndeliverableEvent> listUndeliverableEvents() throws IOException {
    try {
      return refusedEvents.listEvents();
    } finally {
      sender.signalChange();
    }
  }

  /**
   * Returns the damage that has been found and not dismissed, by this process or an earlier one.
   * The queue checks each event when it reads it for sending or listing.
   */
  public List<QueueDamage> listDamage() {
    return damageReports.listReports();
  }

  /** Records that the application has handled {@code damage}. The damaged bytes stay on disk. */
  public void dismissDamage(QueueDamage damage) throws IOException {
    sender.checkRunning();
    damageReports.dismissReport(damage.id());
  }

  /** Moves an undeliverable event to the end of the queue, and returns its request id. */
  public long resendEvent(UndeliverableEvent event) throws IOException {
    return resendEvent(event, event.entry().destination());
  }

  /**
   * Like {@link #resendEvent(UndeliverableEvent)}, to another destination. Repeating the call
   * appends the event only once. An event that was refused with {@code REQUEST_EXPIRED} or {@code
   * REQUEST_UNDECIDABLE} gets a new request id, although the log may have held and trimmed it.
   */
  public long resendEvent(UndeliverableEvent event, Destination destination) throws IOException {
    NewEntry original = event.entry();
    var entry =
        new NewEntry(destination, original.payload(), original.requestId(), original.extension());
    NewEntry resent =
        event.errorCode().isRequestIdRetired()
            ? RequestIdBlock.assignAlternateId(entry, event.errorCode())
            : entry;
    refusedEvents.resendEvent(
        original.requestId(), () -> storeEvents(List.of(resent), /* isRepeated= */ true));
    sender.signalChange();
    return resent.requestId();
  }

  /** Returns the size on disk of the events that have no final result yet. */
  public long getPendingBytes() {
    return journal.getPendingBytes();
  }

  /**
   * Returns whether every event enqueued before this call got its final result within {@code
   * timeout}.
   *
   * @throws QueueDamageException after that wait, unless {@link #listDamage} is empty
   * @throws IOException if the queue is closed, or its disk still fails at the timeout
   */
  public boolean waitUntilSent(Duration timeout) throws IOException, InterruptedException {
    boolean isSent = sender.waitForPosition(journal.getEndPosition(), timeout);
    List<QueueDamage> reports = listDamage();
    if (!reports.isEmpty()) {
      throw new QueueDamageException(reports);
    }
    return isSent;
  }

  /** Stops sending. Unacknowledged events stay on disk for the next {@link #open}. */
  @Override
  public void close() throws IOException {
    sender.stopThread();
    journal.close();
  }

  private int storeEvents(List<NewEntry> entries, boolean isRepeated) throws IOException {
    sender.checkRunning();
    int storedCount = journal.appendEvents(entries, isRepeated);
    sender.signalChange();
    return storedCount;
  }
}
