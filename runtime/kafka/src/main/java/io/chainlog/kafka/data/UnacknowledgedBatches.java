package io.chainlog.kafka.data;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.RelayedSender;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.server.Results;
import io.chainlog.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished batches of producers with {@code acks=0}. Such a producer has discarded each batch
 * that it has sent, so the server retries it, in order and with the same request ids. Confined to
 * the gateway's loop.
 */
final class UnacknowledgedBatches {
  private static final int BATCH_OVERHEAD_BYTES = 512;
  private static final long RETRY_DELAY_MS = 100;
  private static final long QUOTA_RETRY_DELAY_MS = 1000;

  /** A longer queue is sent one batch at a time, so that it does not fill the head. */
  private static final int MAX_OVERLAP_BYTES = 4 << 20;

  /** The result of a request that has ended before its batch is stored. */
  private static final long PENDING_OFFSET = -1;

  private static final class Batch {
    final ProducerStream.BatchHeader header;
    final byte[] entries;
    final CompletableFuture<Long> result = new CompletableFuture<>();
    @Nullable CompletableFuture<Long> firstAttempt;

    Batch(ProducerStream.BatchHeader header, byte[] entries) {
      this.header = header;
      this.entries = entries;
    }

    long getChargedBytes() {
      return (long) entries.length + BATCH_OVERHEAD_BYTES;
    }
  }

  private final ClusterAccess cluster;
  private final ProducePolicy policy;
  private final long maxBytes;
  private long totalBytes;
  private long finishedCount;

  UnacknowledgedBatches(ClusterAccess cluster, ProducePolicy policy, long maxBytes) {
    this.cluster = cluster;
    this.policy = policy;
    this.maxBytes = maxBytes;
  }

  boolean isEmpty() {
    return totalBytes == 0;
  }

  long getFinishedCount() {
    return finishedCount;
  }

  StreamQueue createQueue(ProducerStream stream, LogName log, int logId) {
    return new StreamQueue(stream, log, logId);
  }

  /**
   * The batches of one stream. They overlap until one needs a retry, and then go one at a time
   * until few are left.
   */
  final class StreamQueue {
    private final ProducerStream stream;
    private final LogName log;
    private final int logId;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private long queuedBytes;
    private boolean isRetrying;

    /**
     * Whether the last attempt timed out. The connection's other logs must not wait for this one.
     */
    private boolean isLogUnavailable;

    private StreamQueue(ProducerStream stream, LogName log, int logId) {
      this.logId = logId;
      this.stream = stream;
      this.log = log;
    }

    /** Completes when the batch is stored or dropped, or as soon as its log is unavailable. */
    CompletableFuture<Long> appendBatch(byte[] entries, RelayedSender sender) {
      if (isRetrying && !hasCapacity()) {
        throw Errors.NOT_ENOUGH_REPLICAS.exception(
            "batches that wait for a retry have totalBytes=" + totalBytes);
      }
      var batch = new Batch(stream.createNextHeader(entries, sender), entries);
      if (!isRetrying) {
        batch.firstAttempt = startAttempt(batch, /* isOldest= */ false);
      }
      if (isLogUnavailable) {
        batch.result.complete(PENDING_OFFSET);
      }
      totalBytes += batch.getChargedBytes();
      queuedBytes += batch.getChargedBytes();
      batches.add(batch);
      if (batches.size() == 1) {
        resumeOldestBatch();
      }
      return batch.result;
    }

    /** Unavailable logs leave half of the memory to those that only a quota delays. */
    private boolean hasCapacity() {
      return totalBytes < (isLogUnavailable ? maxBytes / 2 : maxBytes);
    }

    private CompletableFuture<Long> startAttempt(Batch batch, boolean isOldest) {
      return Results.callAsync(() -> stream.appendBatch(batch.header, batch.entries, isOldest));
    }

    /** A batch of a deleted topic must not enter a new topic with the same name. */
    private CompletableFuture<Long> startRetry(Batch batch) {
      return Results.callAsync(() -> cluster.getClient().getLogId(log))
          .thenComposeAsync(
              currentLogId -> {
                if (currentLogId != logId) {
                  throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception(
                      "the topic was created again, and has logId=%d instead of %d"
                          .formatted(currentLogId, logId));
                }
                return startAttempt(batch, /* isOldest= */ true);
              },
              cluster.loop());
    }

    private void resumeOldestBatch() {
      Batch batch = batches.element();
      CompletableFuture<Long> firstAttempt = batch.firstAttempt;
      batch.firstAttempt = null;
      var _ =
          (firstAttempt != null ? firstAttempt : startRetry(batch))
              .whenCompleteAsync(
                  (offset, failure) -> {
                    if (failure == null) {
                      isLogUnavailable = false;
                      batch.result.complete(offset);
                      resumeOverlap();
                      removeOldestBatch();
                    } else {
                      handleFailure(batch, failure, firstAttempt != null);
                    }
                  },
                  cluster.loop());
    }

    private void handleFailure(Batch batch, Throwable failure, boolean isFirstAttempt) {
      ErrorCode code = ChainlogException.findErrorCode(failure);
      isLogUnavailable = PendingAppends.isUnanswered(failure);
      if (code == null || !code.isRetryable() || (!isRetrying && !hasCapacity())) {
        isLogUnavailable &= isRetrying;
        if (!batch.result.completeExceptionally(failure)) {
          policy.logUnreportedFailure(log, failure);
        }
        removeOldestBatch();
        return;
      }
      isRetrying = true;
      if (isLogUnavailable) {
        // The batches before the last completed one are completed too.
        batches.reversed().stream()
            .takeWhile(queued -> !queued.result.isDone())
            .toList()
            .forEach(queued -> queued.result.complete(PENDING_OFFSET));
      }
      long delayMs = code == ErrorCode.QUOTA_EXCEEDED ? QUOTA_RETRY_DELAY_MS : RETRY_DELAY_MS;
      var _ = cluster.startTimer(isFirstAttempt ? 0 : delayMs).thenRun(this::resumeOldestBatch);
    }

    /** Follows the success of the oldest batch. A busy producer would never let the queue empty. */
    private void resumeOverlap() {
      if (isRetrying && queuedBytes <= MAX_OVERLAP_BYTES) {
        isRetrying = false;
        batches.stream()
            .skip(1)
            .filter(
                next -> next.firstAttempt == null || next.firstAttempt.isCompletedExceptionally())
            .forEach(next -> next.firstAttempt = startAttempt(next, /* isOldest= */ false));
      }
    }

    private void removeOldestBatch() {
      long byteCount = batches.remove().getChargedBytes();
      totalBytes -= byteCount;
      queuedBytes -= byteCount;
      finishedCount++;
      if (batches.isEmpty()) {
        isRetrying = false;
        isLogUnavailable = false;
      } else {
        resumeOldestBatch();
      }
    }
  }
}
