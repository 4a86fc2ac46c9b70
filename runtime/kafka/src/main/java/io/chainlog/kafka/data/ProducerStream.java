package io.chainlog.kafka.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.RelayedSender;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.EntryGroups;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One producer's batches to one log on one connection. The log holds all state that correctness
 * needs; this object only saves queries. Confined to the gateway's loop.
 */
final class ProducerStream {
  /**
   * While another node leads the log, the sequence can advance so far that the cached id selects
   * the wrong wrap count. That takes 2^30 records.
   */
  private static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(5);

  /**
   * A batch's sender and the fields of its header, which unlike it do not retain the request's
   * frame.
   */
  record BatchHeader(
      short epoch,
      int sequence,
      long firstTimestampMs,
      long maxTimestampMs,
      RelayedSender sender) {}

  private final ClusterAccess cluster;
  private final PendingAppends pendingAppends;
  private final BatchOrder order = new BatchOrder();
  private final RenumberingGuard guard;
  private final LogName log;
  private final String clientId;

  /** The highest request id that is known to be committed, or null before the first query. */
  private @Nullable CompletableFuture<Long> highestRequestId;

  /** When {@code highestRequestId} was last queried or raised. */
  private long confirmationNanos;

  private CompletableFuture<Long> lastResult = CompletableFuture.completedFuture(0L);

  /** The sequence of the next batch of a producer that has no sequences of its own. */
  private int nextSequence;

  /** Null until the first batch with {@code acks=0}. */
  private UnacknowledgedBatches.@Nullable StreamQueue queue;

  ProducerStream(
      ClusterAccess cluster,
      PendingAppends pendingAppends,
      LogName log,
      String clientId,
      RenumberingGuard guard) {
    this.guard = guard;
    this.pendingAppends = pendingAppends;
    this.cluster = cluster;
    this.log = log;
    this.clientId = clientId;
  }

  String getClientId() {
    return clientId;
  }

  BatchOrder getOrder() {
    return order;
  }

  /** Returns the entries at {@code indexes} of {@code entries}, with this stream's client id. */
  byte[] copyEntries(byte[] entries, List<Integer> indexes) {
    byte[] clientIdBytes = clientId.getBytes(UTF_8);
    var copy = new ByteArrayOutputStream();
    for (int index : indexes) {
      byte[] payload =
          Arrays.copyOfRange(
              entries,
              EntryFormat.getPayloadIndex(entries, index),
              EntryFormat.getPayloadLimit(entries, index));
      copy.writeBytes(
          EntryFormat.encodeEntry(
              clientIdBytes, 0, payload, EntryFormat.decodeExtension(entries, index)));
    }
    return copy.toByteArray();
  }

  /** Appends the batch of a producer that has neither sequences nor epochs. */
  CompletableFuture<Long> appendWithNextSequence(byte[] entries, RelayedSender sender) {
    return appendBatch(createNextHeader(entries, sender), entries, /* isOldest= */ false);
  }

  UnacknowledgedBatches.StreamQueue getQueue(UnacknowledgedBatches batches, int logId) {
    if (queue == null) {
      queue = batches.createQueue(this, log, logId);
    }
    return queue;
  }

  /** Reserves the next sequences for {@code entries}. */
  BatchHeader createNextHeader(byte[] entries, RelayedSender sender) {
    var header =
        new BatchHeader(
            (short) 0,
            nextSequence,
            EntryExtension.NO_TIMESTAMP,
            EntryExtension.NO_TIMESTAMP,
            sender);
    nextSequence =
        (nextSequence + (int) EntryGroups.streamEntryIndexes(entries).count()) & Integer.MAX_VALUE;
    return header;
  }

  /** A renumbered batch can combine an invalid record with stored ones. */
  CompletableFuture<Long> convertAndAppend(
      BatchHeader header, Supplier<byte[]> converter, boolean isOldest) {
    try {
      return appendBatch(header, converter.get(), isOldest);
    } catch (ApiException refusal) {
      if (header.epoch() > 0
          && (header.sequence() == 0 || isOldest)
          && ProduceErrors.isPermanent(refusal)) {
        return guard.refuseBatch(header.epoch(), refusal);
      }
      throw refusal;
    }
  }

  /**
   * Appends {@code entries} at consecutive offsets, and returns the first offset. With {@code
   * isOldest}, the batch may follow a gap in the sequences.
   */
  CompletableFuture<Long> appendBatch(BatchHeader header, byte[] entries, boolean isOldest) {
    short epoch = header.epoch();
    if (highestRequestId == null
        || highestRequestId.isCompletedExceptionally()
        || System.nanoTime() - confirmationNanos > MAX_IDLE_NANOS) {
      confirmationNanos = System.nanoTime();
      highestRequestId = cluster.getClient().getHighestRequestId(log, clientId);
    }
    CompletableFuture<Long> previousResult = lastResult;
    lastResult =
        highestRequestId.thenCompose(
            highestId -> {
              long requestId =
                  SequenceNumbers.computeRequestId(epoch, header.sequence(), highestId);
              long previousId =
                  isOldest ? Request.NO_REQUEST_ID : SequenceNumbers.findPreviousId(requestId);
              boolean mayRepeatRecords =
                  epoch > 0
                      && previousId == Request.NO_REQUEST_ID
                      && SequenceNumbers.precedesEpoch(highestId, epoch);
              // The head refuses a delayed batch once a later one is stored. That one may repeat
              // its
              // records in a new epoch, or may have passed it after the producer gave it up.
              long maxEarlierId = requestId - 1;
              return (mayRepeatRecords
                      ? guard.checkBatch(epoch, entries, header.firstTimestampMs())
                      : CompletableFuture.completedFuture(maxEarlierId))
                  .thenCompose(
                      maxPriorId ->
                          appendGroup(
                              requestId,
                              previousId,
                              Math.min(maxPriorId, maxEarlierId),
                              entries,
                              header,
                              previousResult));
            });
    return pendingAppends.trackBatch(log, entries, lastResult);
  }

  private CompletableFuture<Long> appendGroup(
      long requestId,
      long previousId,
      long maxPriorId,
      byte[] entries,
      BatchHeader header,
      CompletableFuture<Long> previousResult) {
    EntryGroups.assignRequestIds(entries, requestId);
    boolean isQueued = queue != null;
    Supplier<CompletableFuture<Long>> attempt =
        () ->
            cluster
                .getClient()
                .withSender(header.sender())
                .appendGroup(log, previousId, maxPriorId, entries);
    return attempt
        .get()
        // After a failover, this batch may have reached the new head before the previous one.
        .exceptionallyCompose(
            failure ->
                // A queue retries such batches together. Here each would take a round trip.
                ChainlogException.findErrorCode(failure) != ErrorCode.PREDECESSOR_MISSING
                        || isQueued
                    ? CompletableFuture.failedFuture(failure)
                    : previousResult
                        .exceptionallyCompose(
                            previousFailure ->
                                // Batches behind one that a quota refuses are retried as often.
                                CompletableFuture.failedFuture(
                                    ChainlogException.findErrorCode(previousFailure)
                                            == ErrorCode.QUOTA_EXCEEDED
                                        ? previousFailure
                                        : failure))
                        .thenCompose(_ -> attempt.get()))
        .exceptionallyCompose(failure -> checkExpiredBatch(failure, requestId, entries))
        .thenApplyAsync(
            offset -> {
              guard.recordAcknowledgement(requestId, entries, header.maxTimestampMs());
              confirmationNanos = System.nanoTime();
              highestRequestId =
                  requireNonNull(highestRequestId)
                      .thenApply(highestId -> Math.max(highestId, requestId));
              return offset;
            },
            cluster.loop());
  }

  /**
   * The head reports {@code REQUEST_EXPIRED} if any id of the batch is trimmed, and producers take
   * that as the success of all its records. Sarama's retry can add new records to stored ones, and
   * then fails as it does without a trim.
   */
  private CompletableFuture<Long> checkExpiredBatch(
      Throwable failure, long firstId, byte[] entries) {
    if (ChainlogException.findErrorCode(failure) != ErrorCode.REQUEST_EXPIRED) {
      return CompletableFuture.failedFuture(failure);
    }
    long lastId = firstId + EntryGroups.streamEntryIndexes(entries).count() - 1;
    return cluster
        .getClient()
        .getHighestRequestId(log, clientId)
        .thenCompose(
            highestId ->
                CompletableFuture.failedFuture(
                    SequenceNumbers.reachesInEpoch(highestId, lastId)
                        ? failure
                        : Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.exception(
                            "the batch repeats trimmed records, and its lastId=%d may be new: highestId=%d"
                                .formatted(lastId, highestId))));
  }
}
