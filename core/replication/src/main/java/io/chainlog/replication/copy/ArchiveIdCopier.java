package io.chainlog.replication.copy;

import static java.util.Objects.requireNonNull;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ClientPage;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.archive.ArchiveResult;
import io.chainlog.cluster.archive.ArchivedIds;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.RequestIndex.ClientImport;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Imports from the archive the request ids of trimmed entries that no holder supplies. Only the
 * first member does, and the others copy them from it. The highest ids come first, because a head
 * needs no others for new appends. The exact ones follow from the newest, which are retried most.
 *
 * <p>Invariant: the replica gives up the highest ids of unexpired offsets only after an accepted
 * loss names exactly these. Otherwise a reader could get a request from a repaired object, and its
 * retry.
 */
final class ArchiveIdCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveIdCopier.class);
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

  /** The import of the ids from before the archive began. */
  private @Nullable ClientImport earlierImport;

  /**
   * The history is known to have no object below this offset. It can start below the topic's
   * archive, if the same URL was set again.
   */
  private long objectStartOffset;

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
    if (chain == null
        || configuration == null
        || chain.repairs().archiveHistoryId() != configuration.repairs().archiveHistoryId()) {
      objectStartOffset = 0;
    }
    configuration = isFirst ? chain : null;
    if (!isFirst) {
      passedRanges = List.of();
      failedRanges = List.of();
    }
  }

  /** Returns whether the archive may still supply ids that the replica lacks. */
  boolean hasUntriedRanges() {
    return !OffsetRanges.subtractRanges(listNeededRanges(), failedRanges).isEmpty();
  }

  /** Returns whether the replica must not give up highest ids, now or after the trim. */
  boolean awaitsHighestIds() {
    return !OffsetRanges.subtractRanges(listRangesWithoutHighestIds(), failedRanges).isEmpty()
        || !listUnreadableRanges().isEmpty();
  }

  /** Returns the offsets whose highest ids wait for a repair of the archive or an accepted loss. */
  List<OffsetRange> listUnreadableRanges() {
    if (configuration == null || failedRanges.isEmpty()) {
      return List.of();
    }
    return OffsetRanges.intersectRanges(
        OffsetRanges.intersectRanges(failedRanges, log.listRangesWithoutHighestIds()),
        listRequiredRanges());
  }

  boolean needsIds() {
    return !listNeededRanges().isEmpty();
  }

  void handleTick() {
    long nowNanos = services.scheduler().getMonotonicNanos();
    if (isBusy
        || nowNanos - nextStepNanos < 0
        || !needsIds()
        || services.requestIds().isSearching()) {
      return;
    }
    List<OffsetRange> ranges = selectPendingRanges(listRangesWithoutHighestIds());
    boolean exact = ranges.isEmpty();
    if (exact) {
      ranges = selectPendingRanges(selectArchivedRanges(log.listRangesWithoutIds()));
    }
    List<OffsetRange> laterRanges =
        OffsetRanges.subtractRanges(ranges, OffsetRanges.createRanges(0, objectStartOffset));
    if (!laterRanges.isEmpty()) {
      isBusy = true;
      OffsetRange range = laterRanges.getLast();
      services.archive().readRequestIds(range, exact, result -> handleIds(range, result));
    } else if (!ranges.isEmpty()) {
      readEarlierIds(ranges, exact);
    } else if (nowNanos - nextPassNanos >= 0) {
      passedRanges = List.of();
      objectStartOffset = 0;
    }
  }

  private List<OffsetRange> listNeededRanges() {
    return selectTrimmedRanges(
        OffsetRanges.mergeRanges(
            selectArchivedRanges(log.listRangesWithoutIds()), listRangesWithoutHighestIds()));
  }

  private List<OffsetRange> listRangesWithoutHighestIds() {
    List<OffsetRange> ranges = log.listRangesWithoutHighestIds();
    if (configuration == null || ranges.isEmpty()) {
      return List.of();
    }
    return OffsetRanges.mergeRanges(
        selectArchivedRanges(ranges), OffsetRanges.intersectRanges(ranges, listRequiredRanges()));
  }

  /** Returns the offsets whose highest ids are read even if the order is to give up their ids. */
  private List<OffsetRange> listRequiredRanges() {
    List<OffsetRange> lostRanges =
        OffsetRanges.mergeRanges(
            services.bounds().listAcceptedLosses(), services.bounds().listRangesWithLostIds());
    return selectRemovedRanges(
        OffsetRanges.subtractRanges(
            OffsetRanges.mergeRanges(
                services.archive().listEarlierRanges(), services.archive().listArchiveRanges()),
            lostRanges));
  }

  private List<OffsetRange> selectPendingRanges(List<OffsetRange> ranges) {
    return OffsetRanges.subtractRanges(selectTrimmedRanges(ranges), passedRanges);
  }

  private List<OffsetRange> selectTrimmedRanges(List<OffsetRange> ranges) {
    return OffsetRanges.intersectRanges(ranges, OffsetRanges.createRanges(0, log.getStartOffset()));
  }

  /** Includes the offsets of a pending trim. */
  private List<OffsetRange> selectRemovedRanges(List<OffsetRange> ranges) {
    long endOffset = Math.max(log.getStartOffset(), requireNonNull(configuration).trimOffset());
    return OffsetRanges.intersectRanges(ranges, OffsetRanges.createRanges(0, endOffset));
  }

  private List<OffsetRange> selectArchivedRanges(List<OffsetRange> ranges) {
    if (configuration == null || ranges.isEmpty()) {
      return List.of();
    }
    return OffsetRanges.subtractRanges(
        selectRemovedRanges(
            OffsetRanges.intersectRanges(ranges, services.archive().listIdRanges())),
        configuration.repairs().lostRanges());
  }

  /** The archive takes the place of a holder, with one page in each step. */
  private void readEarlierIds(List<OffsetRange> ranges, boolean exact) {
    if (earlierImport == null
        || !earlierImport.isUseful()
        || requireNonNull(earlierImport.getNextRequest()).exact() != exact) {
      earlierImport = log.startClientImport(exact);
    }
    ClientImport current = earlierImport;
    // No position ties the pages to this log, so only a history that the table names counts.
    if (current == null || requireNonNull(configuration).repairs().archiveHistoryId() == 0) {
      passRanges(ranges);
      return;
    }
    isBusy = true;
    services
        .archive()
        .readEarlierIds(
            exact,
            requireNonNull(current.getNextRequest()).resumeKey(),
            result -> handlePage(current, ranges, result));
  }

  private void handlePage(
      ClientImport current, List<OffsetRange> ranges, ArchiveResult<ClientPage> result) {
    switch (result) {
      case ArchiveResult.Success<ClientPage>(ClientPage page) when configuration != null -> {
        passRanges(OffsetRanges.subtractRanges(ranges, page.ranges()));
        current.importArchivedPage(page, this::finishStep);
      }
      case ArchiveResult.Failure<ClientPage> failure when failure.isCorrupt() -> {
        LOGGER.warn("logId={} lacks request ids: {}", log.getLogId(), failure.message());
        passRanges(ranges);
        finishStep(false);
      }
      default -> finishStep(false);
    }
  }

  private void handleIds(OffsetRange range, ArchiveResult<ArchivedIds> result) {
    switch (result) {
      case ArchiveResult.Success<ArchivedIds>(ArchivedIds ids)
          when ids.range().countEntries() == 0 -> {
        objectStartOffset = range.toOffset();
        finishStep(true);
      }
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
