package io.chainlog.replication.copy;

import static java.util.Objects.requireNonNull;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.archive.ArchiveResult;
import io.chainlog.cluster.archive.ArchivedIds;
import io.chainlog.storage.LogStore;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Imports from the archive the request ids of trimmed entries that no holder supplies. Only the
 * first member does, and the others copy them from it. The highest ids come first, because a head
 * needs no others for new appends. The exact ones follow from the newest, which are retried most.
 */
final class ArchiveIdCopier {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** An operator may restore an object. */
  private static final long PASS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final CopyServices services;
  private final LogStore log;
  private @Nullable ChainConfiguration configuration;

  /** The offsets for which the archive has no ids, as far as the present pass knows. */
  private List<OffsetRange> passedRanges = List.of();

  /** The same from all passes. */
  private List<OffsetRange> failedRanges = List.of();

  private boolean isBusy;
  private long nextStepNanos;
  private long nextPassNanos;

  ArchiveIdCopier(CopyServices services) {
    this.services = services;
    this.log = services.log();
    nextStepNanos = services.scheduler().getMonotonicNanos();
    nextPassNanos = nextStepNanos;
  }

  void setConfiguration(@Nullable ChainConfiguration chain) {
    boolean isFirst =
        chain != null && chain.findMemberIndex(services.messenger().getIdentity()) == 0;
    configuration = isFirst ? chain : null;
    if (!isFirst) {
      passedRanges = List.of();
      failedRanges = List.of();
    }
  }

  /** Returns whether the archive may still supply ids that the replica lacks. */
  boolean hasUntriedRanges() {
    return !OffsetRanges.subtractRanges(
            selectNeededRanges(log.listRangesWithoutIds()), failedRanges)
        .isEmpty();
  }

  /** Returns whether the archive may still supply a client's highest id, now or after the trim. */
  boolean awaitsHighestIds() {
    return !OffsetRanges.subtractRanges(
            selectArchivedRanges(log.listRangesWithoutHighestIds()), failedRanges)
        .isEmpty();
  }

  boolean needsIds() {
    return !selectNeededRanges(log.listRangesWithoutIds()).isEmpty();
  }

  void handleTick() {
    long nowNanos = services.scheduler().getMonotonicNanos();
    if (isBusy
        || nowNanos - nextStepNanos < 0
        || !needsIds()
        || services.requestIds().isSearching()) {
      return;
    }
    boolean exact = listPendingRanges(log.listRangesWithoutHighestIds()).isEmpty();
    List<OffsetRange> ranges =
        listPendingRanges(exact ? log.listRangesWithoutIds() : log.listRangesWithoutHighestIds());
    if (!ranges.isEmpty()) {
      isBusy = true;
      OffsetRange range = ranges.getLast();
      services.archive().readRequestIds(range, exact, result -> handleIds(range, result));
    } else if (nowNanos - nextPassNanos >= 0) {
      passedRanges = List.of();
    }
  }

  private List<OffsetRange> listPendingRanges(List<OffsetRange> uncoveredRanges) {
    return OffsetRanges.subtractRanges(selectNeededRanges(uncoveredRanges), passedRanges);
  }

  private List<OffsetRange> selectNeededRanges(List<OffsetRange> uncoveredRanges) {
    return OffsetRanges.intersectRanges(
        selectArchivedRanges(uncoveredRanges), OffsetRanges.createRanges(0, log.getStartOffset()));
  }

  private List<OffsetRange> selectArchivedRanges(List<OffsetRange> ranges) {
    if (configuration == null || ranges.isEmpty()) {
      return List.of();
    }
    return OffsetRanges.subtractRanges(
        OffsetRanges.intersectRanges(
            OffsetRanges.intersectRanges(ranges, services.archive().listIdRanges()),
            OffsetRanges.createRanges(
                0, Math.max(log.getStartOffset(), configuration.trimOffset()))),
        configuration.repairs().lostRanges());
  }

  private void handleIds(OffsetRange range, ArchiveResult<ArchivedIds> result) {
    switch (result) {
      case ArchiveResult.Success<ArchivedIds>(ArchivedIds ids) when configuration != null ->
          importIds(ids);
      case ArchiveResult.Failure<ArchivedIds> failure when failure.isCorrupt() -> {
        passRanges(List.of(range));
        finishStep(false);
      }
      default -> finishStep(false);
    }
  }

  private void importIds(ArchivedIds ids) {
    List<OffsetRange> ranges = List.of(ids.range());
    // A history that the table names has every trimmed entry. Any other is only the reader's
    // choice.
    if (requireNonNull(configuration).repairs().archiveHistoryId() == 0
        && !log.containsPosition(ids.lastEntry())) {
      passRanges(ranges);
      finishStep(false);
      return;
    }
    // The archive decides no loss. A restore gives up whatever was lost before.
    List<OffsetRange> unknownRanges =
        OffsetRanges.mergeRanges(
            ids.corruptRanges(), services.archive().isReadOnly() ? List.of() : ids.gapRanges());
    log.importArchivedIds(
        ids,
        OffsetRanges.subtractRanges(ranges, unknownRanges),
        isImported -> {
          if (isImported) {
            passRanges(unknownRanges);
          }
          finishStep(isImported);
        });
  }

  private void passRanges(List<OffsetRange> ranges) {
    passedRanges = OffsetRanges.mergeRanges(passedRanges, ranges);
    failedRanges = OffsetRanges.mergeRanges(failedRanges, ranges);
    nextPassNanos = services.scheduler().getMonotonicNanos() + PASS_INTERVAL_NANOS;
  }

  private void finishStep(boolean hasProgress) {
    isBusy = false;
    nextStepNanos = services.scheduler().getMonotonicNanos() + (hasProgress ? 0 : RETRY_NANOS);
  }
}
