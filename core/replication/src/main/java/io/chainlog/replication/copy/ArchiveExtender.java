package io.chainlog.replication.copy;

import static java.util.Objects.requireNonNull;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.RepairOrders;
import io.chainlog.cluster.archive.ArchiveResult;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.LogStore;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends the reference of a fenced epoch to {@link RepairOrders#archivePosition}, after the
 * replicas have lost an end that the archive has. It takes only the epochs from there. The entries
 * become a missing range, which the {@link ArchiveCopier} fills.
 */
public final class ArchiveExtender {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveExtender.class);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final CopyServices services;
  private final LogStore log;
  private boolean isBusy;
  private long nextAttemptNanos;

  ArchiveExtender(CopyServices services) {
    this.services = services;
    this.log = services.log();
    this.nextAttemptNanos = services.scheduler().getMonotonicNanos();
  }

  /** Until the extension, learners must not align with this replica. */
  public boolean isPending() {
    return findTarget() != null;
  }

  void handleTick() {
    LogPosition target = findTarget();
    if (target == null) {
      if (!isFenced()) {
        services.extensionLimiter().releasePermit(log.getLogId());
      }
      return;
    }
    long nowNanos = services.scheduler().getMonotonicNanos();
    List<OffsetRange> archiveRanges = services.archive().listArchiveRanges();
    if (archiveRanges.isEmpty()
        || isBusy
        || nowNanos - nextAttemptNanos < 0
        || !services.extensionLimiter().tryAcquirePermit(log.getLogId(), nowNanos)) {
      return;
    }
    isBusy = true;
    // A restored log has no replica from before, so the thousands of epochs that it trims can count
    // as one.
    long firstNeededOffset =
        services.archive().isReadOnly() && log.getCommitOffset() == 0
            ? requireNonNull(services.table().findChain(log.getLogId())).trimOffset() - 1
            : Math.min(log.getCommitOffset(), log.getEndOffset() - 1);
    long fromOffset = Math.max(archiveRanges.getFirst().fromOffset(), firstNeededOffset);
    var range = new OffsetRange(fromOffset, target.offset());
    services
        .archive()
        .listEpochs(
            range,
            result -> {
              isBusy = false;
              nextAttemptNanos = services.scheduler().getMonotonicNanos() + RETRY_NANOS;
              if (result instanceof ArchiveResult.Success<List<LogPosition>> success
                  && target.equals(findTarget())) {
                extendLog(success.value(), range, target);
              } else {
                // The store of another log may be available.
                services.extensionLimiter().releasePermit(log.getLogId());
              }
            });
  }

  private boolean isFenced() {
    ChainConfiguration chain = services.table().findChain(log.getLogId());
    return chain != null && chain.mode() == ChainConfiguration.Mode.FENCED;
  }

  private @Nullable LogPosition findTarget() {
    ChainConfiguration chain = services.table().findChain(log.getLogId());
    LogPosition target =
        chain == null || chain.findMemberIndex(services.messenger().getIdentity()) != 0
            ? null
            : chain.repairs().archivePosition();
    return target != null && log.getEndPosition().isBefore(target) ? target : null;
  }

  /**
   * {@code epochs} describe {@code range}. The last marker ranks the result above every earlier
   * replica.
   */
  private void extendLog(List<LogPosition> epochs, OffsetRange range, LogPosition target) {
    LogPosition end = log.getPositionAt(log.getEndOffset());
    boolean isEndArchived =
        epochs.reversed().stream()
            .filter(start -> start.offset() < end.offset())
            .findFirst()
            .filter(start -> start.epoch() == end.epoch())
            .isPresent();
    if (!services
        .destroyer()
        .truncateBeforeArchive(
            log, isEndArchived ? end : log.getPositionAt(log.getCommitOffset()), target)) {
      return;
    }
    LogPosition kept = log.getEndPosition();
    List<EpochHistory.Marker> markers =
        epochs.stream()
            .filter(start -> start.epoch() > kept.epoch())
            // The first batch of an archive may begin below its start.
            .map(
                start ->
                    start.offset() > Math.max(range.fromOffset(), kept.offset())
                        ? start
                        : new LogPosition(start.epoch(), kept.offset()))
            .map(start -> new EpochHistory.Marker(start, /* continuesTerm= */ false))
            .toList();
    LOGGER.warn(
        "logId={}: extending the log from {} to offset={} from the archive",
        log.getLogId(),
        kept,
        target.offset());
    log.skipTo(log.getEpochHistory().addMarkers(markers), target.offset());
    log.appendBatch(RecordBatch.createMarker(target.epoch(), target.offset()));
    // The offsets of deleted topics of this name are a gap, which no archive has.
    long firstOffset = services.bounds().getFirstOffset();
    if (kept.offset() < firstOffset) {
      log.fillBatches(
          List.of(GapWriter.createGap(log, new OffsetRange(kept.offset(), firstOffset), 0)),
          () -> {});
    }
  }
}
