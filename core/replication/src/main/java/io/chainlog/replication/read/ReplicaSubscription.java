package io.chainlog.replication.read;

import io.chainlog.cluster.archive.ArchiveResult;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.Ticks;
import io.chainlog.replication.copy.BulkPacer;
import io.chainlog.replication.schedule.BandwidthShare;
import io.chainlog.replication.schedule.WorkScheduler;
import io.chainlog.storage.LogStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Pushes consecutive committed batches to one reader while it has credit. */
final class ReplicaSubscription {
  /** Just under two ticks, so that an idle reader hears from this member every second tick. */
  private static final long HEARTBEAT_NANOS = Ticks.TICK_NANOS * 3 / 2;

  /** A tailing reader can leave the cache in a failover, and must catch up before any replay. */
  private static final long MAX_TAILING_LAG_MS = 10_000;

  /** A reader that has taken nothing for this long has stopped, and needs no bandwidth. */
  private static final long STOPPED_NANOS = 20 * Ticks.TICK_NANOS;

  private enum ArchiveRead {
    NONE,
    CALLING,
    WAITING
  }

  private final ReadServices services;
  private final LogStore log;
  private final ReadBarrier barrier;
  private final ReadRefusals refusals;
  private final ClientConnection connection;
  private final int correlationId;
  private final ReadAhead readAhead;
  private final Runnable capacityWaiter = this::pushBatches;
  private long nextOffset;
  private long creditBytes;
  private long lastSendNanos;
  private boolean heartbeatPending;
  private boolean closed;
  private ArchiveRead archiveRead = ArchiveRead.NONE;

  /** Whether entries wait for a heartbeat to renew the {@link ReadLease}. */
  private boolean waitingForLease;

  /** Whether the last entries from disk were older than {@link #MAX_TAILING_LAG_MS}. */
  private boolean replaying;

  ReplicaSubscription(
      ReadServices services,
      ReadBarrier barrier,
      ReadRefusals refusals,
      ClientConnection connection,
      Request.Subscribe request) {
    this.services = services;
    this.log = services.log();
    this.barrier = barrier;
    this.refusals = refusals;
    this.connection = connection;
    this.correlationId = request.correlationId();
    this.readAhead =
        new ReadAhead(services, Math.clamp(request.creditBytes(), 1, BulkPacer.CHUNK_BYTES));
    this.nextOffset = request.fromOffset();
    this.creditBytes = request.creditBytes();
    this.lastSendNanos = services.scheduler().getMonotonicNanos();
  }

  ClientConnection getConnection() {
    return connection;
  }

  int getCorrelationId() {
    return correlationId;
  }

  boolean isTailing() {
    return !closed && nextOffset >= log.getCommitOffset();
  }

  /** A connection that was written recently usually becomes writable again without an event. */
  boolean isStalled() {
    return closed
        || creditBytes <= 0
        || (!connection.isWritable()
            && services.scheduler().getMonotonicNanos() - lastSendNanos >= HEARTBEAT_NANOS);
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns the next offset to send, or {@link Long#MAX_VALUE} if the cache cannot supply it. */
  long findNeededCacheOffset() {
    return !closed
            && (nextOffset >= log.getCommitOffset() || log.findCachedBatch(nextOffset) != null)
        ? nextOffset
        : Long.MAX_VALUE;
  }

  void addCredit(int byteCount) {
    creditBytes += byteCount;
  }

  void cancelSubscription() {
    closed = true;
    readAhead.discardReads();
  }

  void failSubscription(ErrorCode code) {
    if (!closed) {
      cancelSubscription();
      refusals.refuseTemporarily(connection, correlationId, code);
    }
  }

  void handleTick() {
    if (services.scheduler().getMonotonicNanos() - lastSendNanos >= HEARTBEAT_NANOS) {
      // A reader that has stopped must not keep batches in memory.
      if (!canSend()) {
        readAhead.discardReads();
      }
      requestHeartbeat();
    }
  }

  /** A heartbeat passes the barrier, so a removed member falls silent and its readers move. */
  void requestHeartbeat() {
    if (!heartbeatPending && connection.isWritable()) {
      heartbeatPending = true;
      barrier.addWaiter(this::sendHeartbeat, this::failSubscription);
    }
  }

  void pushBatches() {
    while (canSend() && nextOffset < log.getCommitOffset()) {
      if (!barrier.hasLease()) {
        waitingForLease = true;
        requestHeartbeat();
        return;
      }
      // A change of the archive must not start a second read of this offset.
      if (archiveRead != ArchiveRead.NONE || services.bounds().isServedFromArchive(nextOffset)) {
        if (!readArchive()) {
          return;
        }
        continue;
      }
      List<RecordBatch> batches =
          nextOffset < services.bounds().getStartOffset() ? List.of() : pollBatches();
      if (batches == null) {
        return;
      }
      sendOrRefuse(batches);
    }
    if (isTailingBehindBacklog()) {
      services.workScheduler().recordReaderBacklog();
    }
  }

  private boolean isTailingBehindBacklog() {
    return !replaying
        && !closed
        && nextOffset < log.getCommitOffset()
        && !connection.isWritable()
        && services.scheduler().getMonotonicNanos() - lastSendNanos < STOPPED_NANOS;
  }

  private void sendOrRefuse(List<RecordBatch> batches) {
    List<RecordBatch> readable =
        refusals.selectBatchesOrRefuse(connection, correlationId, nextOffset, batches);
    if (readable.isEmpty()) {
      cancelSubscription();
    } else {
      sendBatches(readable);
    }
  }

  /** Returns whether the archive's cache has answered at once. */
  private boolean readArchive() {
    BandwidthShare share = services.workScheduler().getReplayShare();
    if (archiveRead != ArchiveRead.NONE) {
      return false;
    } else if (!share.hasCapacity()) {
      share.awaitCapacity(capacityWaiter);
      return false;
    }
    readAhead.discardReads();
    replaying = true;
    archiveRead = ArchiveRead.CALLING;
    services
        .archive()
        .readTrimmedBatches(
            nextOffset,
            (int) Math.min(creditBytes, BulkPacer.CHUNK_BYTES),
            this::handleArchiveResult);
    if (archiveRead == ArchiveRead.CALLING) {
      archiveRead = ArchiveRead.WAITING;
    }
    return archiveRead == ArchiveRead.NONE;
  }

  /**
   * Batches that cannot be sent now stay only in the archive's cache, which bounds their memory.
   */
  private void handleArchiveResult(ArchiveResult<List<RecordBatch>> result) {
    if (archiveRead == ArchiveRead.WAITING) {
      services.flushRequester().run();
    }
    archiveRead = ArchiveRead.NONE;
    if (result instanceof ArchiveResult.Failure<List<RecordBatch>> failure && !closed) {
      cancelSubscription();
      refusals.refuseArchiveRead(connection, correlationId, failure);
    } else if (result instanceof ArchiveResult.Success<List<RecordBatch>> success
        && canSend()
        && barrier.hasLease()) {
      services
          .workScheduler()
          .getReplayShare()
          .recordBytes(RecordBatch.countBytes(success.value()));
      sendOrRefuse(success.value());
    }
  }

  private boolean canSend() {
    return !closed && creditBytes > 0 && connection.isWritable();
  }

  private @Nullable List<RecordBatch> pollBatches() {
    List<RecordBatch> cached =
        readAhead.isIdle()
            ? collectCachedBatches((int) Math.min(creditBytes, BulkPacer.CHUNK_BYTES))
            : List.of();
    return cached.isEmpty() ? pollDiskBatches() : cached;
  }

  private @Nullable List<RecordBatch> pollDiskBatches() {
    WorkScheduler work = services.workScheduler();
    BandwidthShare share = replaying ? work.getReplayShare() : work.getCatchUpShare();
    if (!share.hasCapacity()) {
      share.awaitCapacity(capacityWaiter);
      return null;
    }
    List<RecordBatch> batches = readAhead.pollBatches(nextOffset);
    if (batches != null && !batches.isEmpty()) {
      share.recordBytes(RecordBatch.countBytes(batches));
      replaying =
          log.getLastTimestampMs() - batches.getLast().getTimestampMs() > MAX_TAILING_LAG_MS;
    }
    return batches;
  }

  private List<RecordBatch> collectCachedBatches(int maxBytes) {
    var batches = new ArrayList<RecordBatch>(2);
    long offset = nextOffset;
    int byteCount = 0;
    while (offset < log.getCommitOffset() && byteCount < maxBytes) {
      RecordBatch batch = log.findCachedBatch(offset);
      if (batch == null) {
        break;
      }
      batches.add(batch);
      offset = batch.getEndOffset();
      byteCount += batch.getByteCount();
    }
    return batches;
  }

  private void sendBatches(List<RecordBatch> batches) {
    // The reader returns credit for the bytes that it receives, which may lack the extensions.
    for (RecordBatch batch : batches) {
      creditBytes -= batch.getByteCount();
    }
    nextOffset = batches.getLast().getEndOffset();
    lastSendNanos = services.scheduler().getMonotonicNanos();
    connection.sendResponse(new Response.Entries(correlationId, batches, -1));
  }

  private void sendHeartbeat() {
    heartbeatPending = false;
    if (waitingForLease) {
      waitingForLease = false;
      pushBatches();
    }
    if (closed) {
      return;
    }
    if (nextOffset > log.getCommitOffset()) {
      refuseNextOffset();
      return;
    }
    lastSendNanos = services.scheduler().getMonotonicNanos();
    connection.sendResponse(new Response.Entries(correlationId, List.of(), log.getCommitOffset()));
  }

  private void refuseNextOffset() {
    cancelSubscription();
    refusals.refuseOffset(connection, correlationId, nextOffset);
  }
}
