package io.chainlog.kafka.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.EntryGroups;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;

/**
 * Refuses the first batch of a producer's new epoch if it may repeat stored records. librdkafka
 * raises its epoch after any failed record, and renumbers all batches without a response. Such a
 * batch cannot be told from new, equal records, so it is neither stored nor acknowledged. There is
 * one guard for each {@link ProducerStream}. Confined to the gateway's loop.
 */
final class RenumberingGuard {
  /** An idempotent producer has at most this many batches of a partition without a response. */
  private static final int MAX_UNRESOLVED_BATCH_COUNT = 5;

  /** The number of the producer's last records that were read, and whether one was equal. */
  private record Comparison(long recordCount, boolean hasMatch) {
    static final Comparison EMPTY = new Comparison(0, false);

    Comparison addComparison(Comparison other) {
      return new Comparison(recordCount + other.recordCount, hasMatch || other.hasMatch);
    }
  }

  private final ClusterAccess cluster;
  private final LogName log;
  private final String clientId;

  /** The last id that this connection has acknowledged. The producer has seen that response. */
  private long acknowledgedId = Request.NO_REQUEST_ID;

  /** Once it reaches the number of unresolved records, an equal record must be a new one. */
  private long refusedCount;

  RenumberingGuard(ClusterAccess cluster, LogName log, String clientId) {
    this.cluster = cluster;
    this.log = log;
    this.clientId = clientId;
  }

  void recordAcknowledgement(long firstRequestId, byte[] entries) {
    acknowledgedId = firstRequestId + EntryGroups.streamEntryIndexes(entries).count() - 1;
    refusedCount = 0;
  }

  /** {@code entries} have no request ids yet, and {@code epoch} is positive. */
  CompletableFuture<Void> checkBatch(short epoch, byte[] entries) {
    long previousEpochStartId =
        SequenceNumbers.computeRequestId((short) (epoch - 1), 0, Request.NO_REQUEST_ID);
    return PendingAppends.resolveRequest(cluster, log, clientId, previousEpochStartId)
        .thenCompose(_ -> findSettledHighestId(epoch))
        .thenComposeAsync(
            highestId ->
                highestId == acknowledgedId || !SequenceNumbers.precedesEpoch(highestId, epoch)
                    ? CompletableFuture.completedFuture(Comparison.EMPTY)
                    : compareBatches(highestId, entries, MAX_UNRESOLVED_BATCH_COUNT),
            cluster.loop())
        .thenAcceptAsync(
            comparison -> {
              if (comparison.hasMatch() && refusedCount < comparison.recordCount()) {
                refusedCount += EntryGroups.streamEntryIndexes(entries).count();
                throw Errors.UNKNOWN_SERVER_ERROR.exception(
                    "the batch may repeat records that the producer has stored before epoch="
                        + epoch);
              }
            },
            cluster.loop());
  }

  /** Returns the producer's highest id, once the head holds no uncommitted successor of it. */
  private CompletableFuture<Long> findSettledHighestId(short epoch) {
    return cluster
        .getClient()
        .getHighestRequestId(log, clientId)
        .thenCompose(
            highestId ->
                SequenceNumbers.precedesEpoch(highestId, epoch)
                    ? PendingAppends.resolveRequest(cluster, log, clientId, highestId + 1)
                        .thenCompose(
                            isStored ->
                                isStored
                                    ? findSettledHighestId(epoch)
                                    : CompletableFuture.completedFuture(highestId))
                    : CompletableFuture.completedFuture(highestId));
  }

  /** Walks back from {@code lastId}. A stored batch holds one or more whole Kafka batches. */
  private CompletableFuture<Comparison> compareBatches(
      long lastId, byte[] entries, int batchCount) {
    if (batchCount == 0 || lastId == Request.NO_REQUEST_ID) {
      return CompletableFuture.completedFuture(Comparison.EMPTY);
    }
    return readOwnEntries(lastId)
        .thenCompose(
            stored -> {
              if (stored.isEmpty()) {
                return CompletableFuture.completedFuture(Comparison.EMPTY);
              }
              var comparison =
                  new Comparison(
                      stored.size(),
                      stored.stream().anyMatch(entry -> isFirstEntry(entry, entries)));
              long previousId = SequenceNumbers.findPreviousId(stored.getFirst().getRequestId());
              return compareBatches(previousId, entries, batchCount - 1)
                  .thenApply(comparison::addComparison);
            });
  }

  /** Returns the producer's entries in the stored batch of {@code requestId}, if that remains. */
  private CompletableFuture<List<LogEntry>> readOwnEntries(long requestId) {
    return cluster
        .getClient()
        .findRequest(log, clientId, requestId)
        .thenCompose(
            offset ->
                offset < 0
                    ? CompletableFuture.completedFuture(Optional.<LogEntry>empty())
                    : cluster.getClient().findEntry(log, offset))
        .exceptionallyCompose(
            failure -> {
              ErrorCode code = ChainlogException.findErrorCode(failure);
              return code != null && code.isRequestIdRetired()
                  ? CompletableFuture.completedFuture(Optional.empty())
                  : CompletableFuture.failedFuture(failure);
            })
        .thenApply(
            last ->
                last.stream()
                    .flatMap(entry -> entry.listBatchEntries().stream())
                    .filter(entry -> entry.getClientId().equals(clientId))
                    .toList());
  }

  private boolean isFirstEntry(LogEntry stored, byte[] entries) {
    if (stored.getPayloadLength() != EntryFormat.getPayloadLength(entries, 0)) {
      return false;
    }
    byte[] encoded =
        EntryFormat.encodeEntry(
            clientId.getBytes(UTF_8), 0, stored.getPayload(), stored.getExtension());
    return Arrays.equals(
        encoded, 0, encoded.length, entries, 0, EntryFormat.getEntryLength(entries, 0));
  }
}
