package io.chainlog.controller.session;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.Suspicion.Reason;
import io.chainlog.cluster.Suspicion.Severity;
import io.chainlog.controller.planning.Timeouts;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Withholds the evidence against disks that the load delays, and not a fault: a quarter of the busy
 * nodes, in more than one site, report a backlog. A disk without one may only be below its cap, so
 * a replacement would gain nothing. See {@code journal/overloaded-disks.md}.
 */
final class DiskOverload {
  /** Two disks can be faulty at once. */
  private static final int MIN_NODE_COUNT = 3;

  private final NodeRegistry registry;

  private Set<String> backloggedIds = Set.of();
  private boolean isOverloaded;
  private long updateMs = Long.MIN_VALUE;

  DiskOverload(NodeRegistry registry) {
    this.registry = registry;
  }

  /** Returns {@code poll} without the evidence that an overload explains, or soon may. */
  Poll filterPoll(Poll poll, long nowMs) {
    if (poll.suspicions().isEmpty()) {
      return poll;
    }
    // Disks reach their caps within milliseconds of each other, so the next tick would be too late.
    if (nowMs != updateMs) {
      updateState(nowMs);
    }
    return backloggedIds.isEmpty()
        ? poll
        : poll.withReports(
            poll.suspicions().stream().map(this::filterSuspicion).toList(), poll.replicas());
  }

  private void updateState(long nowMs) {
    updateMs = nowMs;
    List<Poll> polls =
        registry.getSessions().stream()
            .filter(session -> session.measureTimeSinceLastPollMs(nowMs) < Timeouts.LIVE_MS)
            .map(NodeSession::getPoll)
            .toList();
    List<Poll> backlogged = polls.stream().filter(poll -> poll.diskBacklogMs() > 0).toList();
    backloggedIds =
        backlogged.stream()
            .map(poll -> poll.node().identity().nodeId())
            .collect(Collectors.toSet());
    isOverloaded = backlogged.size() >= MIN_NODE_COUNT && isWidespread(backlogged, polls);
  }

  private static boolean isWidespread(List<Poll> backlogged, List<Poll> polls) {
    List<Poll> busy = polls.stream().filter(DiskOverload::isBusy).toList();
    return 4 * backlogged.size() >= busy.size()
        && countSites(backlogged) >= Math.min(2, countSites(busy));
  }

  private Suspicion filterSuspicion(Suspicion suspicion) {
    boolean hasBacklog = backloggedIds.contains(suspicion.suspect().nodeId());
    boolean isDiskDelay = suspicion.isCurrent() && suspicion.reason() == Reason.DISK_STALLED;
    // At the start of an overload, the suspect's report or those of the others are still under way.
    boolean isExplained =
        (isOverloaded && hasBacklog)
            ? isDiskDelay || !suspicion.isCurrent()
            : (isOverloaded || hasBacklog)
                && isDiskDelay
                && suspicion.delayMs() < Timeouts.OVERDUE_POLL_MS;
    return isExplained
        ? Suspicion.createSuspicion(suspicion.suspect(), Severity.NONE, suspicion.reason())
        : suspicion;
  }

  private static boolean isBusy(Poll poll) {
    return poll.replicas().stream().anyMatch(report -> report.activity().busy());
  }

  private static long countSites(List<Poll> polls) {
    return polls.stream().map(Poll::site).distinct().count();
  }
}
