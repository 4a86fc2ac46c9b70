package io.chainlog.replication.copy;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.storage.LogStore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** Asks the other members for the {@link TrimBoundary} of entries that this replica never held. */
public final class TrimBoundaryCopier {
  private static final long PENDING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final LogStore log;
  private final NodeIdentity identity;
  private final BiConsumer<NodeIdentity, PeerMessage> sender;
  private long lastQueryNanos;
  private long lastQueryEpoch;

  public TrimBoundaryCopier(
      LogStore log, NodeIdentity identity, BiConsumer<NodeIdentity, PeerMessage> sender) {
    this.log = log;
    this.identity = identity;
    this.sender = sender;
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
      chain.members().stream()
          .map(ChainMember::identity)
          .filter(member -> !member.nodeId().equals(identity.nodeId()))
          .forEach(member -> sender.accept(member, query));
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
