package io.chainlog.kafka.data;

import io.chainlog.kafka.server.Results;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Infers from one connection's batches for a partition whether their producer still awaits an
 * earlier batch. Clients retry from their oldest unresolved batch, so a repeated batch whose
 * sequence does not exceed the previous one's has no unresolved predecessor. A new batch proves
 * nothing, because Java's client before 2.5 lowers its sequences after a refusal.
 */
final class BatchOrder {
  interface Appender {
    /** {@code isOldest} means that the producer will not send a missing predecessor again. */
    CompletableFuture<Long> appendBatch(boolean isOldest);
  }

  private record Batch(short epoch, int sequence, int recordCount, CompletableFuture<Long> result) {
    /** Returns the signed distance to {@code otherSequence}, modulo 2^31. */
    int computeDistance(int otherSequence) {
      return ((otherSequence - sequence) << 1) >> 1;
    }
  }

  /** Above the five batches that a producer has in flight. */
  private static final int RECENT_BATCH_COUNT = 8;

  private final ArrayDeque<Long> recentChecksums = new ArrayDeque<>(RECENT_BATCH_COUNT);
  private @Nullable Batch lastBatch;

  void forgetLastBatch() {
    lastBatch = null;
  }

  /**
   * Runs {@code appender}. Its permanent failure is reported as a retryable one while an earlier
   * batch may be unresolved, because the producer would send that batch again in a new epoch.
   *
   * @param rebuildsRetries whether each attempt has new timestamps, and so a new checksum. Such a
   *     producer awaits each batch, so its sequence and record count identify a repetition.
   */
  CompletableFuture<Long> submitBatch(
      DefaultRecordBatch header, boolean rebuildsRetries, Appender appender) {
    short epoch = header.producerEpoch();
    int sequence = header.baseSequence();
    boolean isRepeated =
        recordChecksum(
            rebuildsRetries
                ? (long) header.countOrNull() << Integer.SIZE | sequence
                : header.checksum());
    Batch previous = lastBatch != null && lastBatch.epoch() == epoch ? lastBatch : null;
    boolean isOldest = isRepeated && previous != null && previous.computeDistance(sequence) <= 0;
    CompletableFuture<Boolean> isPredecessorResolved =
        previous != null && previous.computeDistance(sequence) == previous.recordCount()
            ? previous.result().handle((_, failure) -> failure == null)
            : CompletableFuture.completedFuture(isOldest || sequence == 0);
    CompletableFuture<Long> result = Results.callAsync(() -> appender.appendBatch(isOldest));
    lastBatch = new Batch(epoch, sequence, header.countOrNull(), result);
    return result.exceptionallyCompose(
        failure ->
            ProduceErrors.isPermanent(failure)
                ? isPredecessorResolved.thenCompose(
                    isResolved ->
                        CompletableFuture.failedFuture(selectRefusal(failure, epoch, isResolved)))
                : result);
  }

  /**
   * Returns whether a recent batch had {@code checksum}, which covers the sequence and the records.
   */
  private boolean recordChecksum(long checksum) {
    boolean isKnown = recentChecksums.remove(checksum);
    if (recentChecksums.size() == RECENT_BATCH_COUNT) {
      recentChecksums.removeFirst();
    }
    recentChecksums.addLast(checksum);
    return isKnown;
  }

  private static Throwable selectRefusal(
      Throwable failure, short epoch, boolean isPredecessorResolved) {
    String cause = Results.unwrapFailure(failure).getMessage();
    if (!isPredecessorResolved) {
      return Errors.NOT_ENOUGH_REPLICAS.exception(
          "an earlier batch may be unresolved, and this one is refused: " + cause);
    }
    // librdkafka would continue at epoch 0. This code stops it, and makes Java take a new id.
    return epoch == Short.MAX_VALUE
        ? Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.exception(
            "the producer has used all epochs: " + cause)
        : failure;
  }
}
