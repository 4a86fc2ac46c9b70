package io.chainlog.controller.planning;

import io.chainlog.controller.state.Change;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the member that heads a log. A head moves, in this order of priority, away from a node
 * that is saturated or has a lasting backlog, to a node with less work per core, to one with fewer
 * heads per core, or to a site with fewer heads. No rule undoes an earlier one, so the moves end.
 * Only the first rule moves a head during its backlog, to which a handover adds.
 */
final class HeadBalancer {
  /** Below the inverse of {@link Headroom#MAX_WORK_RATIO}, so that the head does not move back. */
  private static final double MAX_NEUTRAL_WORK_RATIO = 1.05;

  /** A head that has headroom at peak moves only for this ratio, because its clients would wait. */
  private static final double MAX_PEAK_WORK_RATIO = 0.45;

  /** A busy log moves for no closer counts, or each surplus head would travel along the ring. */
  private static final double MAX_HEAD_COUNT_RATIO = 0.75;

  /** At a failover, a member loses to one that would have this much less work per core. */
  private static final double MAX_SUCCESSOR_WORK_RATIO = 1.25;

  private final ChainView view;
  private final Placement placement;
  private final NodeLoads loads;
  private final LogLoad load;
  private final NodeView head;

  HeadBalancer(ChainView view, Placement placement) {
    this.view = view;
    this.placement = placement;
    loads = placement.getLoads();
    load = loads.getLogLoad(view.getChain().logId());
    head = view.getRegisteredMembers().getFirst().node();
  }

  /**
   * Orders the {@code successors} of a head. Small differences are ties, because clients are
   * quickest to reach the second member.
   */
  static Comparator<ReplicaView> createSuccessorRanking(
      List<NodeView> successors, LogLoad load, NodeLoads loads) {
    boolean hasRelaxedNode =
        load.isSignificant() && successors.stream().anyMatch(Headroom::isRelaxed);
    double maxWorkPerCore =
        MAX_SUCCESSOR_WORK_RATIO
            * successors.stream()
                .mapToDouble(node -> loads.computeWorkPerCore(node, load.getHeadWork()))
                .min()
                .orElse(0);
    return Comparator.comparing(
        ReplicaView::node,
        Comparator.<NodeView, Boolean>comparing(node -> hasRelaxedNode && node.isSaturated())
            .thenComparing(
                node ->
                    load.isSignificant()
                        && loads.computeWorkPerCore(node, load.getHeadWork()) > maxWorkPerCore)
            .thenComparing(
                node ->
                    successors.stream().anyMatch(other -> compareHeads(other, node, loads) < 0)));
  }

  /** Returns a handover in a whole chain, or null. */
  Change.@Nullable PutLog planHandover() {
    return Stream.of(
            planRule(this::relievesSaturation, this::formatSaturation),
            planRule(this::lowersWork, this::formatWork),
            planRule(this::lowersHeadCount, this::formatHeadCounts),
            planRule(this::lowersSiteHeadCount, this::formatSiteHeadCounts))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the head would move to {@code node} for its load, if that were a member. */
  boolean isBetterHead(NodeView node) {
    return node.isSteady()
        && node.acceptsHeadRole()
        && (relievesSaturation(node) || lowersWork(node));
  }

  private Change.@Nullable PutLog planRule(
      Predicate<NodeView> rule, Function<NodeView, String> formatReason) {
    return view.getRegisteredMembers().stream()
        .skip(1)
        .filter(member -> member.node().isSteady() && member.node().acceptsHeadRole())
        .filter(member -> rule.test(member.node()))
        .min(
            Comparator.comparing(
                ReplicaView::node,
                Comparator.<NodeView>comparingDouble(
                        node -> load.isSignificant() ? computeWorkAsHead(node) : 0)
                    .thenComparingDouble(
                        node -> (loads.countHeads(node.getId()) + 1.0) / node.getCoreCount())
                    .thenComparingInt(node -> placement.getSiteLoads().countHeads(node))))
        .map(
            target ->
                ChainPlanner.planHandover(
                    new ChainHealth(view), target, formatReason.apply(target.node())))
        .orElse(null);
  }

  /** The kernel's share of a head's work looks like another program's, and follows the head. */
  private boolean relievesSaturation(NodeView target) {
    return load.isSignificant()
        && (head.isSaturated() || (load.hasLastingBacklog() && !Headroom.isRelaxed(head)))
        && !load.hasLeftSaturatedHead()
        && Headroom.relievesNode(head, target, load.getHeadWork(), loads);
  }

  private boolean lowersWork(NodeView target) {
    return load.isSignificant()
        && !view.hasBacklog()
        && keepsWorkBelow(
            target,
            Headroom.isOffPeak(head) || Headroom.isBusyByItself(head)
                ? Headroom.MAX_WORK_RATIO
                : MAX_PEAK_WORK_RATIO);
  }

  private boolean lowersHeadCount(NodeView target) {
    return compareHeads(target, head, loads) < 0
        && (!load.isSignificant() || (hasFarFewerHeads(target) && placement.isOffPeak(head)))
        && isNeutralForWork(target);
  }

  private boolean hasFarFewerHeads(NodeView target) {
    return (loads.countHeads(target.getId()) + 1) * head.getCoreCount()
        <= MAX_HEAD_COUNT_RATIO * loads.countHeads(head.getId()) * target.getCoreCount();
  }

  private boolean lowersSiteHeadCount(NodeView target) {
    return !head.getSite().isEmpty()
        && !target.getSite().isEmpty()
        && compareHeads(target, head, loads) <= 0
        && isNeutralForWork(target)
        && placement.getSiteLoads().countHeads(target)
            <= placement.getSiteLoads().countHeads(head) - 2;
  }

  private boolean isNeutralForWork(NodeView target) {
    return !load.isSignificant()
        || (!view.hasBacklog() && keepsWorkBelow(target, MAX_NEUTRAL_WORK_RATIO));
  }

  /** The work per core does not show other programs, so the measured utilization has a veto. */
  private boolean keepsWorkBelow(NodeView target, double ratio) {
    return target.rankSteal() <= head.rankSteal()
        && computeWorkAsHead(target) < ratio * loads.computeWorkPerCore(head, 0)
        && ((head.isSaturated() && target.isSaturated())
            || Headroom.predictPercent(target, head, load.getHeadWork(), loads)
                < NodeView.SATURATED_PERCENT);
  }

  private double computeWorkAsHead(NodeView node) {
    return loads.computeWorkPerCore(node, load.getHeadWork());
  }

  /** Compares the heads per core of {@code target} with one more to those of {@code source}. */
  private static int compareHeads(NodeView target, NodeView source, NodeLoads loads) {
    return Integer.compare(
        (loads.countHeads(target.getId()) + 1) * source.getCoreCount(),
        loads.countHeads(source.getId()) * target.getCoreCount());
  }

  private String formatSaturation(NodeView target) {
    return "head %s lacks headroom: it is %d%% busy and %s is %d%% busy"
        .formatted(
            head.getId(),
            head.getUtilization().computePercent(),
            target.getId(),
            target.getUtilization().computePercent());
  }

  private String formatWork(NodeView target) {
    return "balance: %s has a load of %.0f per core and %s has %.0f"
        .formatted(
            head.getId(),
            loads.computeWorkPerCore(head, 0),
            target.getId(),
            loads.computeWorkPerCore(target, 0));
  }

  private String formatHeadCounts(NodeView target) {
    return "balance: %s has %d heads and %s has %d"
        .formatted(
            head.getId(),
            loads.countHeads(head.getId()),
            target.getId(),
            loads.countHeads(target.getId()));
  }

  private String formatSiteHeadCounts(NodeView target) {
    SiteLoads sites = placement.getSiteLoads();
    return "balance: site %s has %d heads and site %s has %d"
        .formatted(
            head.getSite(), sites.countHeads(head), target.getSite(), sites.countHeads(target));
  }
}
