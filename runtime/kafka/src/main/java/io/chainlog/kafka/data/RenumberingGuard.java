package io.chainlog.kafka.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.EntryGroups;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;

/**
 * Refuses the first batch of a producer's new epoch if it may repeat stored records. librdkafka
 * raises its epoch after any failed record, Java's client after an expired batch, and both renumber
 * all batches without a response. Such a batch cannot be told from new, equal records, so it is
 * neither stored nor acknowledged. There is one guard for each {@link ProducerStream}. Confined to
 * the gateway's loop.
 *
 * <p>Each refusal raises the epoch of all partitions, which could then refuse equal records in turn
 * for ever. Two rules end that. A renumbered record keeps its timestamp, so one with a later
 * timestamp is new. And after a refusal, a record that could be equal to its successors waits until
 * the other partitions have had their refusals, so that all resume in one epoch.
 */
final class RenumberingGuard {
  /** An idempotent producer has at most this many batches of a partition without a response. */
  static final int MAX_UNRESOLVED_BATCH_COUNT = 5;

  private static final long REFUSAL_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The number of the producer's last records that were read, whether one was equal, and how many
   * unreadable batches before them may be unresolved.
   */
  private record Comparison(long recordCount, boolean hasMatch, long unreadableBatchCount) {
    static final Comparison EMPTY = new Comparison(0, false, 0);

    Comparison addRecords(long count, boolean includesMatch) {
      return new Comparison(recordCount + count, hasMatch || includesMatch, unreadableBatchCount);
    }
  }

  private final ClusterAccess cluster;
  private final LogName log;
  private final String clientId;

  private final StoredRuns runs;
  private final StoredRuns.ProducerLog producerLog;

  /** The last id that this connection has acknowledged. A producer can ignore a late response. */
  private long acknowledgedId = Request.NO_REQUEST_ID;

  private long backoffEndNanos = System.nanoTime();

  /** The producer's highest stored id during the refusals that the next two fields count. */
  private long comparedId = Request.NO_REQUEST_ID;

  /** Once it reaches the number of unresolved records, an equal record must be a new one. */
  private long refusedCount;

  /** The refusals for unreadable batches. Each ends at least the rest of one former batch. */
  private long refusedBatchCount;

  RenumberingGuard(
      ClusterAccess cluster, StoredRuns runs, long topicId, LogName log, String clientId) {
    this.cluster = cluster;
    this.runs = runs;
    producerLog = new StoredRuns.ProducerLog(clientId, topicId, log.index());
    this.log = log;
    this.clientId = clientId;
  }

  void recordAcknowledgement(long firstId, byte[] entries, long maxTimestampMs) {
    acknowledgedId = firstId + EntryGroups.streamEntryIndexes(entries).count() - 1;
    runs.recordBatch(producerLog, firstId, acknowledgedId, maxTimestampMs);
  }

  /**
   * Returns the highest id that was compared. The batch must not be stored after a higher one.
   * {@code entries} have no request ids yet, and {@code epoch} is positive.
   */
  CompletableFuture<Long> checkBatch(short epoch, byte[] entries, long firstTimestampMs) {
    return cluster
        .getClient()
        .getHighestRequestId(log, clientId)
        .thenComposeAsync(
            highestId ->
                !SequenceNumbers.precedesEpoch(highestId, epoch)
                    ? CompletableFuture.completedFuture(highestId)
                    : compareLastBatches(highestId, entries, firstTimestampMs)
                        .thenAcceptAsync(
                            comparison -> checkComparison(comparison, highestId, entries),
                            cluster.loop())
                        .thenApply(_ -> highestId),
            cluster.loop());
  }

  /** Fails with {@code refusal}, or with an unknown outcome if the batch may repeat records. */
  CompletableFuture<Long> refuseBatch(short epoch, ApiException refusal) {
    return cluster
        .getClient()
        .getHighestRequestId(log, clientId)
        .thenApplyAsync(
            highestId -> {
              throw highestId != acknowledgedId && SequenceNumbers.precedesEpoch(highestId, epoch)
                  ? Errors.UNKNOWN_SERVER_ERROR.exception(
                      "the batch may repeat stored records, and is refused: "
                          + refusal.getMessage())
                  : refusal;
            },
            cluster.loop());
  }

  private void checkComparison(Comparison comparison, long highestId, byte[] entries) {
    if (highestId != comparedId) {
      comparedId = highestId;
      refusedCount = 0;
      refusedBatchCount = 0;
    }
    // A record of an unreadable batch may equal a readable one, so these refusals come first.
    if (refusedBatchCount < comparison.unreadableBatchCount()) {
      refusedBatchCount++;
    } else if (comparison.hasMatch() && refusedCount < comparison.recordCount()) {
      refusedCount += EntryGroups.streamEntryIndexes(entries).count();
    } else {
      if (comparison.hasMatch()) {
        checkBackoff();
      }
      return;
    }
    backoffEndNanos = System.nanoTime() + REFUSAL_BACKOFF_NANOS;
    throw Errors.UNKNOWN_SERVER_ERROR.exception(
        "the batch may repeat records of an earlier epoch, up to requestId=" + highestId);
  }

  private CompletableFuture<Comparison> compareLastBatches(
      long highestId, byte[] entries, long firstTimestampMs) {
    StoredRuns.Run run = runs.getRun(producerLog);
    if (highestId != run.lastId() || firstTimestampMs <= run.maxTimestampMs()) {
      return compareBatches(highestId, entries, MAX_UNRESOLVED_BATCH_COUNT);
    }
    checkBackoff();
    return compareBatches(
        SequenceNumbers.findPreviousId(run.firstId()),
        entries,
        MAX_UNRESOLVED_BATCH_COUNT - run.batchCount());
  }

  private void checkBackoff() {
    if (System.nanoTime() - backoffEndNanos < 0) {
      // librdkafka does not count the retries after this code.
      throw Errors.NOT_LEADER_OR_FOLLOWER.exception(
          "the producer's epoch may still rise after a refusal");
    }
  }

  /** Walks back from {@code lastId}. A stored batch holds one or more whole Kafka batches. */
  private CompletableFuture<Comparison> compareBatches(
      long lastId, byte[] entries, int batchCount) {
    if (batchCount == 0 || lastId == Request.NO_REQUEST_ID) {
      return CompletableFuture.completedFuture(Comparison.EMPTY);
    }
    var unreadable =
        CompletableFuture.completedFuture(
            new Comparison(0, false, Math.min(batchCount, SequenceNumbers.countEpochIds(lastId))));
    return cluster
        .getClient()
        .findRequest(log, clientId, lastId)
        .thenCompose(
            offset ->
                offset < 0
                    ? CompletableFuture.completedFuture(Comparison.EMPTY)
                    : cluster
                        .getClient()
                        .findEntry(log, offset)
                        .thenCompose(
                            last ->
                                last.map(entry -> compareFromEntry(entry, entries, batchCount))
                                    .orElse(unreadable)))
        .exceptionallyCompose(
            failure -> {
              ErrorCode code = ChainlogException.findErrorCode(failure);
              // A gateway's certificate may allow only appends.
              return code == ErrorCode.PERMISSION_DENIED
                      || (code != null && code.isRequestIdRetired())
                  ? unreadable
                  : CompletableFuture.failedFuture(failure);
            });
  }

  private CompletableFuture<Comparison> compareFromEntry(
      LogEntry last, byte[] entries, int batchCount) {
    List<LogEntry> stored =
        last.listBatchEntries().stream()
            .filter(entry -> entry.getClientId().equals(clientId))
            .toList();
    long recordCount = stored.size();
    boolean hasMatch = stored.stream().anyMatch(entry -> isFirstEntry(entry, entries));
    long previousId = SequenceNumbers.findPreviousId(stored.getFirst().getRequestId());
    return compareBatches(previousId, entries, batchCount - 1)
        .thenApply(earlier -> earlier.addRecords(recordCount, hasMatch));
  }

  private boolean isFirstEntry(LogEntry stored, byte[] entries) {
    if (stored.getPayloadLength() != EntryFormat.getPayloadLength(entries, 0)) {
      return false;
    }
    // Around the finalization of an upgrade, only one copy of a record may have its timestamp.
    long timestampMs = EntryFormat.getProducerTimestampMs(entries, 0);
    EntryExtension extension = stored.getExtension();
    if (timestampMs == EntryExtension.NO_TIMESTAMP || !extension.hasProducerTimestamp()) {
      extension = extension.withProducerTimestampMs(timestampMs);
    }
    byte[] encoded =
        EntryFormat.encodeEntry(clientId.getBytes(UTF_8), 0, stored.getPayload(), extension);
    return Arrays.equals(
        encoded, 0, encoded.length, entries, 0, EntryFormat.getEntryLength(entries, 0));
  }
}
