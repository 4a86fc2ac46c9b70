package io.chainlog.replication.copy;

import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.ArchiveSearch;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.archive.ArchiveResult;
import io.chainlog.cluster.archive.EndQuery;
import io.chainlog.storage.LogStore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes the {@link ArchiveSearch} of a fenced epoch on its reference. */
final class ArchiveEndFinder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveEndFinder.class);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final CopyServices services;
  private final LogStore log;
  private boolean isBusy;
  private long nextAttemptNanos;
  private String lastFailure = "";
  private @Nullable ArchiveEnd result;

  /** The epoch to which {@code result} belongs. A reference does not change its end within one. */
  private long resultEpoch;

  ArchiveEndFinder(CopyServices services) {
    this.services = services;
    this.log = services.log();
    this.nextAttemptNanos = services.scheduler().getMonotonicNanos();
  }

  /** Returns null unless this replica has completed a search in the epoch of {@code chain}. */
  @Nullable ArchiveEnd getResult(ChainConfiguration chain) {
    return chain.epoch() == resultEpoch ? result : null;
  }

  /** This replica is the first member of {@code chain}, and has no extension pending. */
  void handleTick(ChainConfiguration chain) {
    ArchiveSearch search = chain.repairs().archiveSearch();
    if (search == null
        || chain.mode() != ChainConfiguration.Mode.FENCED
        || chain.epoch() == resultEpoch
        || isBusy
        || services.scheduler().getMonotonicNanos() - nextAttemptNanos < 0
        || services.archive().listArchiveRanges().isEmpty()) {
      return;
    }
    isBusy = true;
    OffsetRange gap =
        OffsetRanges.findRange(
            OffsetRanges.mergeRanges(log.getGapRanges(), search.hiddenRanges()),
            log.getCommitOffset() - 1);
    var query =
        new EndQuery(
            search,
            chain.epoch(),
            services.archive().listArchiveRanges().getFirst().fromOffset(),
            log.getEpochHistory(),
            gap == null ? log.getCommitOffset() : gap.fromOffset(),
            log.getCommitOffset(),
            log.getEndOffset());
    services.archive().findEnd(query, answer -> handleAnswer(query, answer));
  }

  private void handleAnswer(EndQuery query, ArchiveResult<ArchiveEnd> answer) {
    isBusy = false;
    switch (answer) {
      case ArchiveResult.Success<ArchiveEnd>(ArchiveEnd end) -> {
        result =
            services.table().getClusterVersion() >= ClusterVersion.RELEASE_1_3
                ? end
                : end.withOffsets(0, 0);
        resultEpoch = query.epoch();
      }
      case ArchiveResult.Failure<ArchiveEnd> failure -> {
        nextAttemptNanos = services.scheduler().getMonotonicNanos() + RETRY_NANOS;
        if (!failure.message().equals(lastFailure)) {
          lastFailure = failure.message();
          LOGGER.warn(
              "logId={}: cannot find the end of the archive: {}", log.getLogId(), lastFailure);
        }
      }
    }
  }
}
