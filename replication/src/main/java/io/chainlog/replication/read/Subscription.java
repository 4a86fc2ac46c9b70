package io.chainlog.replication.read;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.NodeContext;
import io.chainlog.replication.ReplicaContext;
import io.chainlog.replication.copy.BulkPacer;
import io.chainlog.storage.LogStore;
import java.util.ArrayList;
import java.util.List;

/** Pushes consecutive committed batches to one reader while it has credit. */
final class Subscription {
  /** Just under two ticks, so that an idle reader hears from this member every second tick. */
  private static final long HEARTBEAT_NANOS = NodeContext.TICK_NANOS * 3 / 2;

  private final ReplicaContext replica;
  private final LogStore log;
  private final ReadBarrier barrier;
  private final ReadRefusals refusals;
  private final ClientConnection connection;
  private final int correlationId;
  private long nextOffset;
  private long creditBytes;
  private long lastSendNanos;
  private boolean reading;
  private boolean heartbeatPending;
  private boolean closed;

  Subscription(
      ReplicaContext replica,
      ReadBarrier barrier,
      ReadRefusals refusals,
      ClientConnection connection,
      Request.Subscribe request) {
    this.replica = replica;
    this.log = replica.getLog();
    this.barrier = barrier;
    this.refusals = refusals;
    this.connection = connection;
    this.correlationId = request.correlationId();
    this.nextOffset = request.fromOffset();
    this.creditBytes = request.creditBytes();
    this.lastSendNanos = replica.getNode().getNowNanos();
  }

  boolean isClosed() {
    return closed;
  }

  void addCredit(int byteCount) {
    creditBytes += byteCount;
  }

  void cancelSubscription() {
    closed = true;
  }

  void failSubscription(ErrorCode code) {
    if (!closed) {
      closed = true;
      refusals.refuseTemporarily(connection, correlationId, code);
    }
  }

  void handleTick() {
    if (replica.getNode().getNowNanos() - lastSendNanos >= HEARTBEAT_NANOS) {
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
    while (!closed
        && !reading
        && creditBytes > 0
        && nextOffset < log.getCommitOffset()
        && connection.isWritable()) {
      int maxBytes = (int) Math.min(creditBytes, BulkPacer.CHUNK_BYTES);
      List<RecordBatch> batches = collectCachedBatches(maxBytes);
      if (batches.isEmpty()) {
        reading = true;
        replica.getNode().getBulkPacer().submitTransfer(() -> readFromDisk(maxBytes));
      } else {
        sendBatches(batches);
      }
    }
  }

  private List<RecordBatch> collectCachedBatches(int maxBytes) {
    var batches = new ArrayList<RecordBatch>(2);
    long offset = nextOffset;
    int byteCount = 0;
    while (offset >= log.getStartOffset()
        && offset < log.getCommitOffset()
        && byteCount < maxBytes) {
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

  private void readFromDisk(int maxBytes) {
    if (closed) {
      return;
    }
    if (nextOffset < log.getStartOffset()) {
      refuseNextOffset();
      return;
    }
    log.readBatches(
        nextOffset,
        log.getCommitOffset(),
        maxBytes,
        batches -> {
          reading = false;
          replica.getNode().getBulkPacer().recordTransfer(batches);
          if (closed) {
            return;
          }
          if (batches.isEmpty()) {
            refuseNextOffset();
          } else {
            sendBatches(batches);
          }
          replica.requestFlush();
        });
  }

  private void sendBatches(List<RecordBatch> batches) {
    for (RecordBatch batch : batches) {
      creditBytes -= batch.getByteCount();
    }
    nextOffset = batches.getLast().getEndOffset();
    lastSendNanos = replica.getNode().getNowNanos();
    connection.sendResponse(new Response.Entries(correlationId, batches, -1));
  }

  private void sendHeartbeat() {
    heartbeatPending = false;
    if (closed) {
      return;
    }
    if (nextOffset > log.getCommitOffset()) {
      refuseNextOffset();
      return;
    }
    lastSendNanos = replica.getNode().getNowNanos();
    connection.sendResponse(new Response.Entries(correlationId, List.of(), log.getCommitOffset()));
  }

  private void refuseNextOffset() {
    closed = true;
    refusals.refuseOffset(connection, correlationId, nextOffset);
  }
}
