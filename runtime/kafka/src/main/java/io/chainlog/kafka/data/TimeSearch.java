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
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;

/**
 * Finds the first record whose Kafka timestamp is at or after a time. The node's index gives an
 * offset below which there is none, and the search scans from there.
 */
final class TimeSearch {
  /** A node ends a read at 1 MiB. The result of a longer scan is early, and so skips no record. */
  private static final int MAX_READ_COUNT = 16;

  private static final int MAX_ENTRIES_PER_READ = 10_000;

  private final ChainlogClient client;
  private final LogName log;
  private final long timestampMs;

  TimeSearch(ChainlogClient client, LogName log, long timestampMs) {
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
        .thenCompose(offset -> scanRecords(Math.max(offset, minOffset), MAX_READ_COUNT));
  }

  private CompletableFuture<ListOffsetsPartitionResponse> scanRecords(long offset, int readCount) {
    if (readCount == 0) {
      return createResponse(offset, timestampMs);
    }
    return client
        .read(log, offset, MAX_ENTRIES_PER_READ)
        .thenCompose(result -> searchEntries(result.entries(), readCount - 1))
        .exceptionallyCompose(
            failure -> {
              if (ChainlogException.findErrorCode(failure) != ErrorCode.OFFSET_LOST) {
                return CompletableFuture.failedFuture(failure);
              }
              String message = String.valueOf(failure.getMessage());
              if (LostEndMessage.isLostEnd(message)) {
                // A fetch passes such a gap too.
                return scanRecords(LostRangeMessage.parseNextOffset(message), readCount);
              }
              // Lost records may be as late as the time, so the consumer's fetch must report them.
              return createResponse(offset, timestampMs);
            });
  }

  private CompletableFuture<ListOffsetsPartitionResponse> searchEntries(
      List<LogEntry> entries, int readCount) {
    for (LogEntry entry : entries) {
      long recordTimestampMs = RecordEncoder.getRecordTimestampMs(entry);
      if (recordTimestampMs >= timestampMs) {
        return createResponse(entry.getOffset(), recordTimestampMs);
      }
    }
    return entries.isEmpty()
        ? CompletableFuture.completedFuture(new ListOffsetsPartitionResponse())
        : scanRecords(entries.getLast().getOffset() + 1, readCount);
  }

  private static CompletableFuture<ListOffsetsPartitionResponse> createResponse(
      long offset, long recordTimestampMs) {
    return CompletableFuture.completedFuture(
        new ListOffsetsPartitionResponse().setOffset(offset).setTimestamp(recordTimestampMs));
  }
}
