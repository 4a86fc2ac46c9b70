package io.chainlog.replication.copy;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.archive.ArchiveResult;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.replication.LogArchive;
import io.chainlog.storage.LogStore;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies from the archive the missing entries that no holder supplies. A pass tries each offset
 * once, in ascending order. It waits while the store fails, and continues at the next object after
 * one that is corrupt.
 */
final class ArchiveCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveCopier.class);
  private static final int READ_BYTES = 2 * BulkPacer.CHUNK_BYTES;
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An operator may restore an object, or an archiver may upload it late. */
  private static final long PASS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final CopyServices services;
  private final LogStore log;
  private final LogArchive archive;
  private final HistoryCorrector historyCorrector;
  private final Consumer<List<RecordBatch>> copyRecorder;
  private final LongSupplier limitWaitNanos;
  private @Nullable ChainConfiguration configuration;

  /** The offsets that the present pass has not tried. */
  private List<OffsetRange> remainingRanges = List.of();

  private List<OffsetRange> triedRanges = List.of();

  private boolean isBusy;
  private long nextStepNanos;
  private long nextPassNanos;

  ArchiveCopier(
      CopyServices services,
      HistoryCorrector historyCorrector,
      Consumer<List<RecordBatch>> copyRecorder,
      LongSupplier limitWaitNanos) {
    this.services = services;
    this.log = services.log();
    this.archive = services.archive();
    this.historyCorrector = historyCorrector;
    this.copyRecorder = copyRecorder;
    this.limitWaitNanos = limitWaitNanos;
    nextStepNanos = services.scheduler().getMonotonicNanos();
    nextPassNanos = nextStepNanos;
  }

  void setConfiguration(@Nullable ChainConfiguration configuration) {
    this.configuration = configuration;
    triedRanges = configuration == null ? List.of() : triedRanges;
  }

  /** Returns whether the archive may still supply something that the replica lacks. */
  boolean hasUntriedRanges() {
    return !OffsetRanges.subtractRanges(listNeededRanges(), triedRanges).isEmpty();
  }

  /** Continues a pass. It starts one only if {@code hasNoHolder}. */
  void handleTick(boolean hasNoHolder) {
    if (isBusy) {
      return;
    }
    if (remainingRanges.isEmpty()) {
      List<OffsetRange> needed = listNeededRanges();
      triedRanges = OffsetRanges.intersectRanges(triedRanges, needed);
      if (hasNoHolder
          && (hasUntriedRanges()
              || services.scheduler().getMonotonicNanos() - nextPassNanos >= 0)) {
        remainingRanges = needed;
      }
    }
    continuePass();
  }

  /** The batch with the trim offset is the first that is needed, and shows where the trim ends. */
  private List<OffsetRange> listNeededRanges() {
    List<OffsetRange> archiveRanges = archive.listArchiveRanges();
    if (configuration == null || archiveRanges.isEmpty()) {
      return List.of();
    }
    long firstOffset =
        Math.max(
            configuration.trimOffset(),
            configuration
                .repairs()
                .getCopyStartOffset(services.messenger().getIdentity().nodeId()));
    List<OffsetRange> ranges =
        OffsetRanges.intersectRanges(
            log.getMissingRanges(), OffsetRanges.createRanges(firstOffset, Long.MAX_VALUE));
    return OffsetRanges.subtractRanges(
        OffsetRanges.intersectRanges(ranges, archiveRanges), configuration.repairs().lostRanges());
  }

  private void continuePass() {
    long nowNanos = services.scheduler().getMonotonicNanos();
    if (remainingRanges.isEmpty()
        || nowNanos - nextStepNanos < 0
        || services.store().isDiskFull()
        || limitWaitNanos.getAsLong() > 0) {
      return;
    }
    remainingRanges = OffsetRanges.intersectRanges(remainingRanges, listNeededRanges());
    if (remainingRanges.isEmpty()) {

      return;
    }
    OffsetRange range = remainingRanges.getFirst();
    isBusy = true;
    services
        .bulkPacer()
        .submitRead(
            () -> {
              archive.readBatches(range, READ_BYTES, result -> handleBatches(range, result));
              return READ_BYTES;
            });
  }

  private void handleBatches(OffsetRange range, ArchiveResult<List<RecordBatch>> result) {
    switch (result) {
      case ArchiveResult.Success<List<RecordBatch>> success -> storeBatches(range, success.value());
      case ArchiveResult.Failure<List<RecordBatch>> failure -> {
        services.bulkPacer().recordTransfer(READ_BYTES, List.of());
        if (failure.isCorrupt()) {
          LOGGER.warn(
              "logId={}: cannot copy offset={} from the archive: {}",
              log.getLogId(),
              range.fromOffset(),
              failure.message());
          skipObject(range);
        } else {
          retryLater();
        }
      }
    }
  }

  private void skipObject(OffsetRange range) {
    archive.findObjectStart(
        new OffsetRange(range.fromOffset() + 1, range.toOffset()),
        result -> {
          if (result instanceof ArchiveResult.Failure<Long> failure && !failure.isCorrupt()) {
            retryLater();
          } else {
            continueAt(
                range,
                result instanceof ArchiveResult.Success<Long>(Long offset)
                    ? offset
                    : range.toOffset());
          }
        });
  }

  /** The store ignores a batch of another history. */
  private void storeBatches(OffsetRange range, List<RecordBatch> batches) {
    services.bulkPacer().recordTransfer(READ_BYTES, batches);
    long endOffset = Math.min(range.toOffset(), batches.getLast().getEndOffset());
    if (configuration == null) {
      retryLater();
      return;
    }
    List<RecordBatch> stored =
        batches.getFirst().isGap()
            ? convertGap(new OffsetRange(range.fromOffset(), endOffset), batches.getFirst())
            : batches;
    if (stored.isEmpty()) {
      continueAt(range, endOffset);
      return;
    }
    copyRecorder.accept(stored);
    historyCorrector.correctHistory(stored);
    log.fillBatches(stored, () -> continueAt(range, endOffset));
  }

  /** Only a gap that the chain table confirms is stored, so the archive decides no loss. */
  private List<RecordBatch> convertGap(OffsetRange range, RecordBatch gap) {
    List<OffsetRange> ranges = List.of(range);
    if (!OffsetRanges.subtractRanges(ranges, services.bounds().listAcceptedLosses()).isEmpty()) {
      return List.of();
    }
    OffsetRanges.intersectRanges(ranges, services.bounds().listSkippedRanges())
        .forEach(log::coverSkippedRange);
    // The gap would take an epoch that may be too high, and block the correction after it.
    if (historyCorrector.isPending()) {
      return List.of();
    }
    return OffsetRanges.intersectRanges(ranges, log.getMissingRanges()).stream()
        .map(missing -> GapWriter.createGap(log, missing, gap.getTimestampMs()))
        .toList();
  }

  private void retryLater() {
    isBusy = false;
    nextStepNanos = services.scheduler().getMonotonicNanos() + RETRY_NANOS;
  }

  private void continueAt(OffsetRange range, long offset) {
    isBusy = false;
    nextPassNanos = services.scheduler().getMonotonicNanos() + PASS_INTERVAL_NANOS;
    triedRanges =
        OffsetRanges.mergeRanges(
            triedRanges, OffsetRanges.createRanges(range.fromOffset(), offset));
    remainingRanges =
        OffsetRanges.subtractRanges(remainingRanges, OffsetRanges.createRanges(0, offset));
    continuePass();
  }
}
