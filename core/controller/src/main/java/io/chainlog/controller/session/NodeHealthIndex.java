package io.chainlog.controller.session;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.Suspicion;
import io.chainlog.controller.planning.NodeHealth;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The {@link NodeHealth} of every node, as a function of the latest polls of the live nodes. */
final class NodeHealthIndex {
  /** One reporter cannot tell a faulty peer from a faulty link. */
  private static final int MIN_REPORTER_COUNT = 2;

  /** Healthy virtual machines lose up to a third of their time for minutes. */
  private static final int MIN_STARVED_PERCENT = 40;

  /** If a quarter of the nodes lose more, any node may be starved in the next seconds. */
  private static final int MAX_RARE_STEAL_PERCENT = 10;

  private record Report(String reporterId, String suspectId, Suspicion suspicion) {}

  private final List<Report> reports;
  private final Set<String> backoffIds;
  private final Set<String> slowIds;
  private final Set<String> starvedIds;
  private final boolean isStealRare;
  private final Set<String> headBackoffNodeIds;

  NodeHealthIndex(List<Poll> polls) {
    reports =
        polls.stream()
            .flatMap(
                poll ->
                    poll.suspicions().stream()
                        .map(
                            suspicion ->
                                new Report(
                                    poll.node().identity().nodeId(),
                                    suspicion.suspect().nodeId(),
                                    suspicion)))
            .toList();
    backoffIds = findSuspects(found -> found.recentSeverity() == Suspicion.Severity.STALLED);
    slowIds =
        findSuspects(
            found ->
                found.slowness() == Suspicion.Slowness.LASTING
                    || found.slowness() == Suspicion.Slowness.EARLIER);
    int[] stealPercents =
        polls.stream().mapToInt(poll -> poll.utilization().stealPercent()).sorted().toArray();
    starvedIds = findStarvedNodes(polls, stealPercents);
    isStealRare =
        !polls.isEmpty() && stealPercents[(polls.size() - 1) * 3 / 4] <= MAX_RARE_STEAL_PERCENT;
    headBackoffNodeIds = countReports(report -> report.suspicion().headBackoffActive()).keySet();
  }

  NodeHealth getHealth(String nodeId, boolean isAwaitedWithSite) {
    return new NodeHealth(
        backoffIds.contains(nodeId),
        slowIds.contains(nodeId),
        starvedIds.contains(nodeId),
        starvedIds.contains(nodeId) && isStealRare,
        headBackoffNodeIds.contains(nodeId),
        isAwaitedWithSite);
  }

  /** If most nodes lose about as much, a replacement would be no better. */
  private static Set<String> findStarvedNodes(List<Poll> polls, int[] percents) {
    return polls.stream()
        .filter(
            poll ->
                poll.utilization().stealPercent()
                    >= Math.max(MIN_STARVED_PERCENT, 3 * percents[(percents.length - 1) / 2] / 2))
        .map(poll -> poll.node().identity().nodeId())
        .collect(Collectors.toSet());
  }

  /**
   * An isolated node suspects all its peers, so a reporter must be less suspected than its suspect.
   */
  private Set<String> findSuspects(Predicate<Suspicion> condition) {
    Map<String, Integer> counts = countReports(report -> condition.test(report.suspicion()));
    Map<String, Integer> credibleCounts =
        countReports(
            report ->
                condition.test(report.suspicion())
                    && counts.getOrDefault(report.reporterId(), 0)
                        < counts.getOrDefault(report.suspectId(), 0));
    credibleCounts.values().removeIf(count -> count < MIN_REPORTER_COUNT);
    return new HashSet<>(credibleCounts.keySet());
  }

  private Map<String, Integer> countReports(Predicate<Report> condition) {
    var counts = new HashMap<String, Integer>();
    reports.stream()
        .filter(condition)
        .forEach(report -> counts.merge(report.suspectId(), 1, Integer::sum));
    return counts;
  }
}
