package io.chainlog.replication.destruction;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.storage.LogStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Asks the members whether they hold the entries that this replica was ordered to delete, or share
 * the history that it must trim. Only active members of the replica's epoch confirm, and those
 * delete nothing, so any number of holders may execute orders at once.
 */
public final class CopyConfirmations {
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /**
   * Counts from the query, so that a delayed reply or a pause makes no confirmation look recent.
   */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LogStore log;
  private final LongSupplier clock;
  private final BiConsumer<NodeIdentity, PeerMessage> sender;
  private final Map<NodeIdentity, PeerMessage.RangeReport> reports = new HashMap<>();
  private long lastQueryNanos;

  /**
   * The {@link DataDestroyer#findKeptOffset kept offset} in all queries since {@code
   * firstQueryNanos}.
   */
  private long queriedOffset = -1;

  private long firstQueryNanos;

  public CopyConfirmations(
      LogStore log, LongSupplier clock, BiConsumer<NodeIdentity, PeerMessage> sender) {
    this.log = log;
    this.clock = clock;
    this.sender = sender;
    this.lastQueryNanos = clock.getAsLong() - QUERY_INTERVAL_NANOS;
  }

  /** Queries the members, at a limited rate. */
  public void requestConfirmations(ChainConfiguration chain) {
    long nowNanos = clock.getAsLong();
    if (nowNanos - lastQueryNanos >= QUERY_INTERVAL_NANOS) {
      lastQueryNanos = nowNanos;
      long keptOffset = DataDestroyer.findKeptOffset(chain, log);
      if (queriedOffset != keptOffset) {
        queriedOffset = keptOffset;
        firstQueryNanos = nowNanos;
      }
      var query =
          new PeerMessage.RangeQuery(
              log.getLogId(), chain.epoch(), nowNanos, log.getPositionAt(keptOffset));
      chain.members().forEach(member -> sender.accept(member.identity(), query));
    }
  }

  public void recordReport(NodeIdentity member, PeerMessage.RangeReport report) {
    reports.values().removeIf(old -> old.epoch() < report.epoch());
    reports.merge(member, report, (old, next) -> next.queryId() - old.queryId() >= 0 ? next : old);
  }

  /** Returns whether an active member's history lacks an entry that this replica has committed. */
  public boolean provesDivergence(ChainConfiguration chain) {
    return listCurrentReports(chain).anyMatch(this::lacksOwnEntry);
  }

  /** Returns whether an active member's history has every entry that this replica has committed. */
  public boolean confirmsHistory(ChainConfiguration chain) {
    return listCurrentReports(chain).anyMatch(report -> !lacksOwnEntry(report));
  }

  /** Lists the members that durably hold all that this replica has committed below the offset. */
  List<NodeIdentity> listCopyHolders(ChainConfiguration chain, long belowOffset) {
    expireReports(chain);
    return reports.entrySet().stream()
        .filter(entry -> confirmsCopy(entry.getValue(), belowOffset))
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean confirmsCopy(PeerMessage.RangeReport report, long belowOffset) {
    long endOffset = Math.max(log.getCommitOffset(), report.commitPosition().offset());
    return report.contiguousOffset() != PeerMessage.NO_OFFSET
        && !lacksOwnEntry(report)
        && report.contiguousOffset() >= Math.min(belowOffset, endOffset);
  }

  /** A gap is no copy of the entries that this replica still holds at its offsets. */
  private boolean lacksOwnEntry(PeerMessage.RangeReport report) {
    List<OffsetRange> entryRanges = log.listEntryRanges(log.getCommitOffset());
    return report.commonOffset() < queriedOffset
        || !OffsetRanges.intersectRanges(entryRanges, report.gapRanges()).isEmpty();
  }

  private Stream<PeerMessage.RangeReport> listCurrentReports(ChainConfiguration chain) {
    expireReports(chain);
    return reports.values().stream()
        .filter(report -> report.contiguousOffset() != PeerMessage.NO_OFFSET);
  }

  private void expireReports(ChainConfiguration chain) {
    long nowNanos = clock.getAsLong();
    reports
        .values()
        .removeIf(
            report ->
                report.epoch() != chain.epoch()
                    || queriedOffset != DataDestroyer.findKeptOffset(chain, log)
                    || report.queryId() - firstQueryNanos < 0
                    || nowNanos - report.queryId() > MAX_AGE_NANOS);
  }
}
