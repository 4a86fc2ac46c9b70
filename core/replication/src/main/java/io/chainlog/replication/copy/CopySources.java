package io.chainlog.replication.copy;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.PeerMessenger;
import io.chainlog.storage.LogStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the other holders of a log can supply to this replica. A holder counts only within the
 * committed prefix that it provably shares with this replica.
 */
public final class CopySources {
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A holder that is overloaded or far away still counts for this long after its last report. */
  private static final long REPORT_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** After a failed fetch, a holder is the last choice for this long. */
  private static final long FAILURE_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The relative cost of a fetch from a member. That of a holder outside the chain is 1. */
  private static final int FOLLOWER_COST = 2;

  private static final int HEAD_COST = 8;

  /** Multiplies the cost of a holder in another site, whose link all logs share. */
  private static final int OTHER_SITE_FACTOR = 8;

  /**
   * A holder's last report.
   *
   * @param commonOffset the end of the committed prefix that both replicas share
   * @param ranges what the holder has below {@code commonOffset}
   */
  record Source(
      NodeIdentity identity,
      PeerMessage.RangeReport report,
      long commonOffset,
      List<OffsetRange> ranges,
      long receivedNanos) {
    /** Omits the result of a running copy, or two new replicas would fragment each other's. */
    List<OffsetRange> listStableRanges() {
      return report.copying() && !report.missingRanges().isEmpty()
          ? OffsetRanges.createRanges(report.missingRanges().getLast().toOffset(), commonOffset)
          : ranges;
    }
  }

  private final PeerMessenger messenger;
  private final Scheduler scheduler;
  private final ChainTable table;
  private final LogStore log;
  private final Map<NodeIdentity, Source> sources = new LinkedHashMap<>();
  private final Map<NodeIdentity, Long> failureTimesNanos = new HashMap<>();
  private long lastQueryNanos;

  CopySources(LogStore log, PeerMessenger messenger, Scheduler scheduler, ChainTable table) {
    this.messenger = messenger;
    this.scheduler = scheduler;
    this.table = table;
    this.log = log;
    this.lastQueryNanos = scheduler.getMonotonicNanos() - QUERY_INTERVAL_NANOS;
  }

  /** Returns the registered processes of the other members, and then of the other holders. */
  public static List<NodeIdentity> listHolders(
      ChainTable table, ChainConfiguration chain, NodeIdentity self) {
    return Stream.concat(
            chain.members().stream().map(member -> member.identity().nodeId()),
            chain.holders().stream())
        .distinct()
        .filter(nodeId -> !nodeId.equals(self.nodeId()))
        .map(table::findNode)
        .filter(Objects::nonNull)
        .map(NodeDescriptor::identity)
        .toList();
  }

  /** Queries all holders periodically, and more often while the copy {@code isBlocked}. */
  void refreshSources(ChainConfiguration chain, boolean isBlocked) {
    long nowNanos = scheduler.getMonotonicNanos();
    sources.values().removeIf(source -> nowNanos - source.receivedNanos() > REPORT_EXPIRY_NANOS);
    failureTimesNanos.values().removeIf(timeNanos -> nowNanos - timeNanos > FAILURE_BACKOFF_NANOS);
    if (nowNanos - lastQueryNanos >= (isBlocked ? RETRY_INTERVAL_NANOS : QUERY_INTERVAL_NANOS)) {
      lastQueryNanos = nowNanos;
      var query =
          new PeerMessage.RangeQuery(
              log.getLogId(),
              chain.epoch(),
              nowNanos,
              log.getPositionAt(log.getCommitOffset()),
              log.getMissingRanges().stream().limit(ReplicaReport.MAX_RANGE_COUNT).toList());
      listHolders(table, chain, messenger.getIdentity())
          .forEach(holder -> messenger.sendMessage(holder, query));
    }
  }

  /** The holder shares at least the offsets below {@code trustedOffset}. */
  Source recordReport(NodeIdentity sender, PeerMessage.RangeReport report, long trustedOffset) {
    // Only the replica that is ahead can recognize the other's position.
    long provenOffset =
        Stream.concat(
                Stream.of(report.commitPosition(), report.endPosition()),
                report.epochEnds().stream())
            .mapToLong(log::findCommonOffset)
            .reduce(Math.max(report.commonOffset(), trustedOffset), Math::max);
    long commonOffset = Math.min(provenOffset, log.getCommitOffset());
    List<OffsetRange> ranges =
        OffsetRanges.subtractRanges(
            OffsetRanges.createRanges(report.startOffset(), commonOffset), report.missingRanges());
    var source = new Source(sender, report, commonOffset, ranges, scheduler.getMonotonicNanos());
    sources.put(sender, source);
    return source;
  }

  /** Counts each entry at the size that a holder reports, or else at {@code entryBytes}. */
  long estimateBytes(
      List<OffsetRange> missingRanges,
      long entryBytes,
      ToLongFunction<List<OffsetRange>> entryCounter) {
    List<OffsetRange> uncountedRanges = missingRanges;
    long byteCount = 0;
    for (Source source : sources.values()) {
      if (source.report().meanEntryBytes() > 0) {
        byteCount +=
            source.report().meanEntryBytes()
                * entryCounter.applyAsLong(
                    OffsetRanges.intersectRanges(uncountedRanges, source.ranges()));
        uncountedRanges = OffsetRanges.subtractRanges(uncountedRanges, source.ranges());
      }
    }
    return byteCount + entryBytes * entryCounter.applyAsLong(uncountedRanges);
  }

  @Nullable Source findSource(NodeIdentity holder) {
    return sources.get(holder);
  }

  List<NodeIdentity> listHoldersWithout(List<OffsetRange> ranges) {
    return sources.values().stream()
        .filter(source -> OffsetRanges.intersectRanges(source.ranges(), ranges).isEmpty())
        .map(Source::identity)
        .toList();
  }

  /** Excludes a holder whose fetch failed, until its next report. */
  void removeSource(NodeIdentity holder) {
    sources.remove(holder);
    failureTimesNanos.put(holder, scheduler.getMonotonicNanos());
  }

  /** Returns the parts of {@code missingRanges} that have the fewest holders, but at least one. */
  List<OffsetRange> selectRarestRanges(List<OffsetRange> missingRanges) {
    // A holder that reports ranges and fails to send them must not block the other ranges.
    List<OffsetRange> ranges =
        selectRarestRanges(
            missingRanges,
            sources.values().stream().filter(source -> !isInBackoff(source.identity())).toList());
    return ranges.isEmpty() ? selectRarestRanges(missingRanges, sources.values()) : ranges;
  }

  private static List<OffsetRange> selectRarestRanges(
      List<OffsetRange> missingRanges, Collection<Source> candidates) {
    List<OffsetRange> availableRanges = List.of();
    for (Source source : candidates) {
      availableRanges = OffsetRanges.mergeRanges(availableRanges, source.ranges());
    }
    // Element n holds the offsets that have at least n holders.
    var rangesByMinCount = new ArrayList<List<OffsetRange>>();
    rangesByMinCount.add(OffsetRanges.intersectRanges(missingRanges, availableRanges));
    for (Source source : candidates) {
      rangesByMinCount.add(List.of());
      for (int count = rangesByMinCount.size() - 1; count > 0; count--) {
        List<OffsetRange> added =
            OffsetRanges.intersectRanges(
                rangesByMinCount.get(count - 1), source.listStableRanges());
        rangesByMinCount.set(count, OffsetRanges.mergeRanges(rangesByMinCount.get(count), added));
      }
    }
    for (int count = 1; count < rangesByMinCount.size(); count++) {
      List<OffsetRange> rarest =
          OffsetRanges.subtractRanges(rangesByMinCount.getFirst(), rangesByMinCount.get(count));
      if (!rarest.isEmpty()) {
        return rarest;
      }
    }
    return rangesByMinCount.getFirst();
  }

  /** Returns the holder of {@code offset} on which one more fetch costs least. */
  @Nullable NodeIdentity selectSource(
      ChainConfiguration chain, long offset, ToLongFunction<NodeIdentity> fetchCounts) {
    return sources.values().stream()
        .filter(source -> OffsetRanges.findRange(source.ranges(), offset) != null)
        .map(Source::identity)
        .min(
            Comparator.comparing(this::isInBackoff)
                .thenComparingLong(
                    holder -> (fetchCounts.applyAsLong(holder) + 1) * getFetchCost(chain, holder)))
        .orElse(null);
  }

  private boolean isInBackoff(NodeIdentity holder) {
    return failureTimesNanos.containsKey(holder);
  }

  private int getFetchCost(ChainConfiguration chain, NodeIdentity holder) {
    boolean isSameSite =
        table.getSite(holder.nodeId()).equals(table.getSite(messenger.getIdentity().nodeId()));
    return (isSameSite ? 1 : OTHER_SITE_FACTOR) * getRoleCost(chain, holder);
  }

  private static int getRoleCost(ChainConfiguration chain, NodeIdentity holder) {
    return switch (chain.findMemberIndex(holder)) {
      case -1 -> 1;
      case 0 -> HEAD_COST;
      default -> FOLLOWER_COST;
    };
  }
}
