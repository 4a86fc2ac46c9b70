package io.chainlog.kafka.data;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.server.KafkaExchange;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LostEndMessage;
import io.chainlog.protocol.LostRangeMessage;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;

/**
 * Finds the first record whose Kafka timestamp is at or after a time. The node's index gives an
 * offset below which there is none, and the search scans from there. After a backfill that can take
 * longer than a request may, so the request fails, and its retry continues the scan. For a client
 * that does not retry, the search goes on while the searches of its connection make progress.
 */
final class TimeSearch {
  /** Below the request timeout of Java's client, which then retries. */
  private static final long SCAN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** The highest {@code socket.timeout.ms} of librdkafka. */
  private static final long UNRETRIED_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** When a search of the connection has last started, advanced or found its result. */
  private static final AttributeKey<Long> PROGRESS_NANOS =
      AttributeKey.valueOf("timeSearchProgressNanos");

  private static final int MAX_ENTRIES_PER_READ = 10_000;

  private final ClusterAccess cluster;
  private final ChainlogClient client;
  private final LogName log;
  private final long timestampMs;

  private final AtomicLong scannedOffset;
  private final Channel channel;
  private final boolean isRetriedByClient;
  private final long deadlineNanos;

  /** No record below {@code scannedOffset} matches. The search raises it. */
  TimeSearch(
      ClusterAccess cluster,
      KafkaExchange exchange,
      LogName log,
      long timestampMs,
      AtomicLong scannedOffset) {
    this.scannedOffset = scannedOffset;
    this.cluster = cluster;
    client = cluster.getClient();
    channel = exchange.getChannel();
    isRetriedByClient = exchange.getProfile().retriesTimeSearches();
    deadlineNanos =
        System.nanoTime() + (isRetriedByClient ? SCAN_TIMEOUT_NANOS : UNRETRIED_TIMEOUT_NANOS);
    this.log = log;
    this.timestampMs = timestampMs;
    recordProgress();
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
            offset -> scanRecords(Math.max(Math.max(offset, minOffset), scannedOffset.get())))
        .thenApply(
            response -> {
              recordProgress();
              return response;
            })
        .exceptionallyCompose(
            failure -> {
              ErrorCode code = ChainlogException.findErrorCode(failure);
              if (isRetriedByClient || code == null || !code.isRetryable() || hasExpired()) {
                return CompletableFuture.failedFuture(failure);
              }
              // A log that answers is only slow, as when many searches wait for its archive.
              return cluster
                  .applyRangeTimeout(client.getOffsetRange(log))
                  .thenCompose(_ -> findFirstRecord(hasProducerTimestamps, minOffset));
            });
  }

  private void recordProgress() {
    channel.attr(PROGRESS_NANOS).set(System.nanoTime());
  }

  /** The connection's fetches wait behind the search, so it does not outlast a store's outage. */
  private boolean hasExpired() {
    long nowNanos = System.nanoTime();
    return nowNanos - deadlineNanos > 0
        || nowNanos - channel.attr(PROGRESS_NANOS).get() > SCAN_TIMEOUT_NANOS
        || !channel.isActive();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose takes the nested future.
  private CompletableFuture<ListOffsetsPartitionResponse> scanRecords(long offset) {
    if (scannedOffset.getAndAccumulate(offset, Math::max) < offset) {
      recordProgress();
    }
    if (hasExpired()) {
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
