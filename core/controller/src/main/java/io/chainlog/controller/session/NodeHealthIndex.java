package io.chainlog.controller.session;

import static io.chainlog.cluster.NodeUtilization.MIN_STARVED_PERCENT;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.Suspicion;
import io.chainlog.controller.planning.NodeHealth;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The {@link NodeHealth} of every node, as a function of the latest polls of the live nodes. */
final class NodeHealthIndex {
  /** One reporter cannot tell a faulty peer from a faulty link. */
  private static final int MIN_REPORTER_COUNT = 2;

  /** If a quarter of the nodes lose more, any node may be starved in the next seconds. */
  private static final int MAX_RARE_STEAL_PERCENT = 10;

  private record Report(String reporterId, String suspectId, Suspicion suspicion) {}

  private final List<Report> reports;
  private final Set<String> backoffIds;
  private final Set<String> slowIds;
  private final Map<String, NodeHealth.Steal> stealsById;
  private final Set<String> headBackoffNodeIds;

  /** Since when each node has been slow or starved without an interruption. */
  private final Map<String, Long> slowStartTimesMs = new HashMap<>();

  private final long nowMs;

  /** {@code connectedPolls} also has the overdue ones, because a starved node polls late. */
  NodeHealthIndex(
      List<Poll> polls,
      List<Poll> connectedPolls,
      Map<String, Long> previousSlowStartTimesMs,
      long nowMs) {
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
    stealsById = classifySteals(connectedPolls);
    headBackoffNodeIds = countReports(report -> report.suspicion().headBackoffActive()).keySet();
    this.nowMs = nowMs;
    Set<String> presentIds =
        findSuspects(found -> found.slowness().isAtLeast(Suspicion.Slowness.PRESENT));
    stealsById.forEach(
        (nodeId, steal) -> {
          if (steal != NodeHealth.Steal.RAISED) {
            presentIds.add(nodeId);
          }
        });
    presentIds.forEach(
        nodeId ->
            slowStartTimesMs.put(nodeId, previousSlowStartTimesMs.getOrDefault(nodeId, nowMs)));
  }

  Map<String, Long> getSlowStartTimesMs() {
    return slowStartTimesMs;
  }

  NodeHealth getHealth(String nodeId, boolean isAwaitedWithSite) {
    return new NodeHealth(
        backoffIds.contains(nodeId),
        slowIds.contains(nodeId),
        nowMs - slowStartTimesMs.getOrDefault(nodeId, nowMs),
        stealsById.getOrDefault(nodeId, NodeHealth.Steal.USUAL),
        headBackoffNodeIds.contains(nodeId),
        isAwaitedWithSite);
  }

  /** If most nodes lose about as much, a replacement would be no better. */
  private static Map<String, NodeHealth.Steal> classifySteals(List<Poll> polls) {
    int[] percents =
        polls.stream().mapToInt(poll -> poll.utilization().stealPercent()).sorted().toArray();
    var steals = new HashMap<String, NodeHealth.Steal>();
    for (Poll poll : polls) {
      int percent = poll.utilization().stealPercent();
      int medianPercent = percents[(percents.length - 1) / 2];
      boolean isRare = percents[(percents.length - 1) * 3 / 4] <= MAX_RARE_STEAL_PERCENT;
      String nodeId = poll.node().identity().nodeId();
      if (percent >= Math.max(MIN_STARVED_PERCENT, 3 * medianPercent / 2)) {
        steals.put(nodeId, isRare ? NodeHealth.Steal.STARVED_ALONE : NodeHealth.Steal.STARVED);
      } else if (!isRare && percent >= Math.max(MIN_STARVED_PERCENT / 2, 5 * medianPercent / 4)) {
        steals.put(nodeId, NodeHealth.Steal.RAISED);
      }
    }
    return steals;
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
