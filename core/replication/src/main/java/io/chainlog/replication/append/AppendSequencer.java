package io.chainlog.replication.append;

import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendRefusals;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ClientConnection;
import io.chainlog.storage.LogStore;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Gives new appends their offsets, collects them in batches, and acknowledges them on commit. */
final class AppendSequencer {
  /** An open batch keeps a buffer of up to this size for the next one. */
  private static final int RETAINED_BUFFER_BYTES = 64 << 10;

  /** What the memory of an entry's slot adds to its bytes in the budget. */
  private static final int SLOT_BYTES = 64;

  /** A retry that arrived while its original was uncommitted. */
  private record WaitingRetry(
      ClientConnection connection, String clientId, long offset, Response answer) {}

  /** The last entry of a conditional group. */
  record GroupEnd(long requestId, long offset) {}

  /** By client id, the uncommitted conditional group with the highest request id. */
  private final Map<String, GroupEnd> highestGroups = new LinkedHashMap<>();

  private final AppendServices services;
  private final LogStore log;
  private final AppendBudget.Account account;
  private final UncommittedEntries entries;
  private final BulkWindow bulkWindow;
  private final PriorityQueue<WaitingRetry> retries =
      new PriorityQueue<>(Comparator.comparingLong(WaitingRetry::offset));
  private byte[] openBuffer = new byte[RecordBatch.HEADER_BYTES];
  private int openByteCount = RecordBatch.HEADER_BYTES;

  /** A copy of the table's value, so that an append needs no lookup. */
  private long reservedOffset;

  /** The log's present entries must be committed before the first append is added. */
  AppendSequencer(AppendServices services) {
    this.services = services;
    this.log = services.log();
    this.account = services.appendBudget().uncommitted.openAccount();
    this.entries =
        new UncommittedEntries(Math.max(log.getEndOffset(), services.bounds().getResumeOffset()));
    this.reservedOffset = services.bounds().getReservedOffset();
    this.bulkWindow = new BulkWindow(services.scheduler().getMonotonicNanos());
  }

  UncommittedEntries getEntries() {
    return entries;
  }

  @Nullable GroupEnd findHighestGroup(String clientId) {
    return highestGroups.get(clientId);
  }

  BulkWindow getBulkWindow() {
    return bulkWindow;
  }

  boolean hasCapacity() {
    return account.hasCapacity() && hasReservedOffsets(1);
  }

  void setStalled(boolean isStalled) {
    account.setStalled(isStalled);
  }

  /** Returns whether the controllers have reserved the next {@code entryCount} offsets. */
  boolean hasReservedOffsets(int entryCount) {
    return entries.getEndOffset() <= reservedOffset - entryCount;
  }

  void refreshReservation() {
    reservedOffset = services.bounds().getReservedOffset();
  }

  boolean hasOpenBatch() {
    return openByteCount > RecordBatch.HEADER_BYTES;
  }

  /** A group stays in one batch, which commits and is truncated as a whole. */
  void addAppend(ClientConnection connection, AppendView append) {
    addEntry(connection, append.getEntry(0));
    for (int index = 1; index < append.getEntryCount(); index++) {
      addEntry(connection, append.getEntry(index));
      entries.continueGroup();
    }
    if (append.isConditional()) {
      highestGroups.merge(
          append.getClientId(),
          new GroupEnd(
              append.getRequestId() + append.getEntryCount() - 1, entries.getEndOffset() - 1),
          BinaryOperator.maxBy(Comparator.comparingLong(GroupEnd::requestId)));
    }
    if (openByteCount >= RecordBatch.TARGET_BYTES) {
      sealBatch();
    }
  }

  private void addEntry(ClientConnection connection, AppendView append) {
    int entryLength = append.getEntryLength();
    if (openByteCount + entryLength > openBuffer.length) {
      openBuffer =
          Arrays.copyOf(openBuffer, Math.max(openByteCount + entryLength, 2 * openByteCount));
      entries.moveEntries(log.getEndOffset(), openBuffer);
    }
    System.arraycopy(
        append.getBuffer(), append.getEntryIndex(), openBuffer, openByteCount, entryLength);
    if (connection.getAppendLoad().isBulk(append, entryLength)) {
      bulkWindow.addBytes(entryLength);
    }
    entries.addEntry(connection, append, openBuffer, openByteCount);
    openByteCount += entryLength;
    account.addBytes(entryLength + SLOT_BYTES);
  }

  /** Sends {@code answer} to a retry when its original, at {@code offset}, commits. */
  void addRetry(ClientConnection connection, AppendView append, long offset, Response answer) {
    retries.add(new WaitingRetry(connection, append.getClientId(), offset, answer));
    account.addBytes(SLOT_BYTES);
  }

  /** Appends the open batch to the log, whose last marker must be this head's. */
  void sealBatch() {
    long firstOffset = log.getEndOffset();
    long timestampMs = Math.max(log.getLastTimestampMs(), services.clock().readTimestampMs());
    byte[] bytes = Arrays.copyOf(openBuffer, openByteCount);
    entries.moveEntries(firstOffset, bytes);
    services
        .appender()
        .appendBatch(
            RecordBatch.sealBatch(
                bytes,
                (int) (entries.getEndOffset() - firstOffset),
                log.getEpochHistory().getLastEpoch(),
                firstOffset,
                timestampMs));
    bulkWindow.recordSeal(
        log.getEndOffset(), openByteCount, services.scheduler().getMonotonicNanos());
    if (openBuffer.length
        > Math.clamp(4L * openByteCount, RETAINED_BUFFER_BYTES, 2 * RecordBatch.TARGET_BYTES)) {
      openBuffer = new byte[RETAINED_BUFFER_BYTES];
    }
    openByteCount = RecordBatch.HEADER_BYTES;
  }

  /** Otherwise every log would keep a buffer of the size of its last batch. */
  void shrinkUnusedBuffer() {
    entries.shrinkCapacity();
    if (!hasOpenBatch() && openBuffer.length > RETAINED_BUFFER_BYTES) {
      openBuffer = new byte[RETAINED_BUFFER_BYTES];
    }
  }

  void acknowledgeCommitted() {
    long commitOffset = log.getCommitOffset();
    if (commitOffset <= entries.getFirstOffset()) {
      return;
    }
    long slotCount = commitOffset - entries.getFirstOffset();
    bulkWindow.recordTotal(
        account.getBytes()
            - (entries.getEndOffset() - entries.getFirstOffset() + retries.size()) * SLOT_BYTES);
    long latencyNanos =
        bulkWindow.recordCommit(
            commitOffset,
            entries.countBulkBytes(commitOffset),
            services.scheduler().getMonotonicNanos());
    if (latencyNanos > 0) {
      services.sealPacer().recordCommit(latencyNanos);
    }
    long entryBytes = entries.acknowledgeEntries(commitOffset);
    if (!highestGroups.isEmpty()) {
      highestGroups.values().removeIf(group -> group.offset() < commitOffset);
    }
    for (WaitingRetry retry = retries.peek();
        retry != null && retry.offset() < commitOffset;
        retry = retries.peek()) {
      retries.remove();
      retry.connection().sendResponse(retry.answer());
      slotCount++;
    }
    account.addBytes(-entryBytes - slotCount * SLOT_BYTES);
  }

  /** The next head may commit or truncate the uncommitted entries, so their outcome is unknown. */
  void abandonAppends() {
    acknowledgeCommitted();
    LogRoute route = services.refuser().createRoute();
    UncommittedEntries.Visitor abandoner =
        (connection, correlationId, clientId) ->
            AppendRefusals.abandonAppend(connection, correlationId, clientId, route);
    entries.abandonEntries(abandoner);
    for (WaitingRetry retry : retries) {
      abandoner.visitEntry(retry.connection(), retry.answer().correlationId(), retry.clientId());
    }
    account.releaseAll();
  }
}
