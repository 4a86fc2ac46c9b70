package io.chainlog.kafka.data;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LostEndMessage;
import io.chainlog.protocol.LostRangeMessage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;

/**
 * Finds the first record whose Kafka timestamp is at or after a time. The node's index gives an
 * offset below which there is none, and the search scans from there. After a backfill that can take
 * longer than a request may, so the request fails, and its retry continues the scan.
 */
final class TimeSearch {
  /** Below the request timeout of Java's client, which then retries. */
  private static final long SCAN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  private static final int MAX_ENTRIES_PER_READ = 10_000;

  private final ChainlogClient client;
  private final LogName log;
  private final long timestampMs;

  private final AtomicLong scannedOffset;
  private final BooleanSupplier isConnected;
  private final long deadlineNanos = System.nanoTime() + SCAN_TIMEOUT_NANOS;

  /** No record below {@code scannedOffset} matches. The search raises it. */
  TimeSearch(
      ChainlogClient client,
      LogName log,
      long timestampMs,
      AtomicLong scannedOffset,
      BooleanSupplier isConnected) {
    this.scannedOffset = scannedOffset;
    this.isConnected = isConnected;
    this.client = client;
    this.log = log;
    this.timestampMs = timestampMs;
  }

  /** Kafka's search considers the retained records, whatever was deleted before them. */
  CompletableFuture<ListOffsetsPartitionResponse> findFirstRecord(
      boolean hasProducerTimestamps, long minOffset) {
    return (hasProducerTimestamps
            ? client.findOffsetByProducerTime(log, timestampMs)
            : client.findOffsetByTime(log, timestampMs))
        .exceptionallyCompose(
            failure ->
                ChainlogException.findErrorCode(failure) == ErrorCode.OFFSET_TRIMMED
                    ? client.getOffsetRange(log).thenApply(LogRange::startOffset)
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(
            offset -> scanRecords(Math.max(Math.max(offset, minOffset), scannedOffset.get())));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose takes the nested future.
  private CompletableFuture<ListOffsetsPartitionResponse> scanRecords(long offset) {
    scannedOffset.accumulateAndGet(offset, Math::max);
    if (System.nanoTime() - deadlineNanos > 0 || !isConnected.getAsBoolean()) {
      return CompletableFuture.failedFuture(Errors.NOT_LEADER_OR_FOLLOWER.exception());
    }
    return client
        .read(log, offset, MAX_ENTRIES_PER_READ)
        .handle(
            (result, failure) ->
                failure == null ? searchEntries(result.entries()) : handleFailure(offset, failure))
        .thenCompose(response -> response);
  }

  private CompletableFuture<ListOffsetsPartitionResponse> handleFailure(
      long offset, Throwable failure) {
    if (ChainlogException.findErrorCode(failure) != ErrorCode.OFFSET_LOST) {
      return CompletableFuture.failedFuture(failure);
    }
    String message = String.valueOf(failure.getMessage());
    if (LostEndMessage.isLostEnd(message)) {
      // A fetch passes such a gap too.
      return scanRecords(LostRangeMessage.parseNextOffset(message));
    }
    // Lost records may be as late as the time, so the consumer's fetch must report them.
    return createResponse(offset, timestampMs);
  }

  private CompletableFuture<ListOffsetsPartitionResponse> searchEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      long recordTimestampMs = RecordEncoder.getRecordTimestampMs(entry);
      if (recordTimestampMs >= timestampMs) {
        return createResponse(entry.getOffset(), recordTimestampMs);
      }
    }
    return entries.isEmpty()
        ? CompletableFuture.completedFuture(new ListOffsetsPartitionResponse())
        : scanRecords(entries.getLast().getOffset() + 1);
  }

  private static CompletableFuture<ListOffsetsPartitionResponse> createResponse(
      long offset, long recordTimestampMs) {
    return CompletableFuture.completedFuture(
        new ListOffsetsPartitionResponse().setOffset(offset).setTimestamp(recordTimestampMs));
  }
}
