package io.chainlog.replication.copy;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.replication.dedup.HolderDirectory;
import io.chainlog.storage.LogStore;
import java.util.concurrent.TimeUnit;

/** Asks the other holders for the {@link TrimBoundary} of entries that this replica never held. */
public final class TrimBoundaryCopier {
  private static final long PENDING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final LogStore log;
  private final HolderDirectory holders;
  private long lastQueryNanos;
  private long lastQueryEpoch;

  public TrimBoundaryCopier(LogStore log, HolderDirectory holders) {
    this.log = log;
    this.holders = holders;
  }

  public void handleTick(ChainConfiguration chain, long nowNanos) {
    if (log.getStartOffset() == 0 || log.getTrimBoundary().hasFingerprint()) {
      return;
    }
    long intervalNanos = log.isTrimBoundaryPending() ? PENDING_INTERVAL_NANOS : INTERVAL_NANOS;
    if (chain.epoch() != lastQueryEpoch || nowNanos - lastQueryNanos >= intervalNanos) {
      lastQueryEpoch = chain.epoch();
      lastQueryNanos = nowNanos;
      var query =
          new PeerMessage.RangeQuery(
              log.getLogId(), chain.epoch(), nowNanos, log.getPositionAt(log.getCommitOffset()));
      holders.listHolders().forEach(holder -> holders.sendMessage(holder, query));
    }
  }

  public void handleRangeReport(PeerMessage.RangeReport report) {
    long commonOffset =
        Math.max(report.commonOffset(), log.findCommonOffset(report.commitPosition()));
    if (report.startOffset() > 0
        && report.startOffset() == log.getStartOffset()
        && report.startOffset() <= commonOffset) {
      log.importTrimBoundary(report.trimBoundary());
    }
  }
}
