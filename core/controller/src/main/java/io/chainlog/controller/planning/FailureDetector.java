package io.chainlog.controller.planning;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Suspicion.Severity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the faulty members of a running chain. It has no state: the nodes time their peers, and
 * their polls carry the result. Each step removes its findings from the later ones:
 *
 * <ol>
 *   <li>Members that restarted, diverged or were declared lost, or that cannot reach the controller
 *       when their role needs it.
 *   <li>Repeatedly, the member that explains the most suspicions, if their severity justifies its
 *       removal, and their delay outweighs the {@link ChangeCost} and the log's backoff.
 *   <li>If the chain does not commit and nothing else explains it, the {@link StallRule}.
 * </ol>
 */
public final class FailureDetector {
  /** Precedes all other evidence, and is stored: see {@link HeadClause#reportsRestart}. */
  static final String RESTART_EVIDENCE = "it restarted";

  private final ChainView view;
  private final List<ReplicaView> remaining = new ArrayList<>();
  private final SortedMap<String, String> failures = new TreeMap<>();

  private FailureDetector(ChainView view) {
    this.view = view;
  }

  /** Returns the evidence against each faulty member, by node id. */
  public static SortedMap<String, String> findFailures(ChainView view) {
    var detector = new FailureDetector(view);
    if (!view.log().isFenced()) {
      detector.applyControllerEvidence();
      detector.applyMemberEvidence();
    }
    return detector.failures;
  }

  private void applyControllerEvidence() {
    for (NodeIdentity identity : view.log().getMemberIdentities()) {
      String evidence = findControllerEvidence(identity);
      if (evidence == null) {
        remaining.add(view.getReplica(identity));
      } else {
        failures.put(identity.nodeId(), evidence);
      }
    }
  }

  private @Nullable String findControllerEvidence(NodeIdentity identity) {
    ReplicaView member = view.getReplica(identity);
    if (!view.isRegistered(identity)) {
      return member.getIdentity().storageId() == identity.storageId()
          ? RESTART_EVIDENCE
          : RESTART_EVIDENCE + " with an empty disk";
    }
    if (member.node().isLost()) {
      return "it was declared lost";
    }
    if (member.isDiverged()) {
      return "its replica diverged";
    }
    // Ignoring correlated timeouts protects working chains. An inactive epoch commits nothing.
    boolean isBlocked = !view.log().isActive() && view.isBusy();
    long timeSinceLastPollMs =
        view.correlatedPollTimeout() && !isBlocked ? 0 : member.node().timeSinceLastPollMs();
    if (view.isHead(member) && timeSinceLastPollMs >= Timeouts.HEAD_POLL_TIMEOUT_MS) {
      return "the head has not polled for %d ms".formatted(timeSinceLastPollMs);
    }
    if (!view.log().isActive()
        && Math.min(timeSinceLastPollMs, view.epochAgeMs()) >= Timeouts.UNREACHABLE_MS) {
      return "it has not polled for %d ms and the epoch is not active"
          .formatted(timeSinceLastPollMs);
    }
    return null;
  }

  private void applyMemberEvidence() {
    long stallMs = StallRule.getStallMs(view, remaining);
    boolean isStalled = stallMs >= Timeouts.COMMIT_STALL_MS;
    var graph = new SuspicionGraph(view, remaining);
    if (isStalled || !isFullyPartitioned(graph)) {
      for (ReplicaView culprit; (culprit = findCulprit(graph)) != null; ) {
        if (isStalled
            ? graph.assessEvidence(culprit).isAtLeast(Severity.LATE)
            : justifiesRemoval(graph, culprit)) {
          markFailed(culprit, graph.formatEvidence(culprit));
        }
        graph.removeReplica(culprit);
      }
    }
    if (isStalled && failures.isEmpty()) {
      for (ReplicaView culprit : List.copyOf(StallRule.findCulprits(view, remaining))) {
        markFailed(culprit, "the chain has not committed for %d ms".formatted(stallMs));
      }
    }
  }

  /** If no member reaches any other, the network is at fault, and spares are likely no better. */
  private boolean isFullyPartitioned(SuspicionGraph graph) {
    return remaining.size() > 2
        && remaining.stream()
            .allMatch(member -> graph.countUnreachedMembers(member) == remaining.size() - 1);
  }

  /** Of the two ends of a broken link, it returns the one that costs less to lose. */
  private @Nullable ReplicaView findCulprit(SuspicionGraph graph) {
    if (remaining.stream().noneMatch(graph::isImplicated)) {
      return null;
    }
    var slowLinks = new SlowLinks(view);
    return remaining.stream()
        .filter(graph::isImplicated)
        .max(
            Comparator.comparing(graph::isSilentSuspect)
                .thenComparingLong(graph::countConflicts)
                .thenComparing(member -> member.node().health().starved())
                .thenComparingLong(slowLinks::countLinks)
                .thenComparing(member -> !view.isHead(member))
                .thenComparing(slowLinks::isSender)
                .thenComparing(member -> !view.isServing(member))
                .thenComparingInt(member -> view.getChain().findMemberIndex(member.getIdentity())))
        .orElse(null);
  }

  private boolean justifiesRemoval(SuspicionGraph graph, ReplicaView member) {
    return (graph.isDisconnected(member)
            || graph.getLongestDelayMs(member) >= computeToleratedMs(graph, member))
        && graph.assessEvidence(member).isAtLeast(getRequiredSeverity(graph, member));
  }

  /**
   * A backoff raises the tolerated delay to 62 ms, 250 ms or 1 s, as far as a link may explain it.
   */
  private long computeToleratedMs(SuspicionGraph graph, ReplicaView member) {
    ChangeCost cost = ChangeCost.estimateCost(view, member);
    long limitMs =
        graph.hasStopped(member)
            ? Math.min(new SlowLinks(view).estimateQueueingMs(), Timeouts.MAX_TOLERATED_DELAY_MS)
            : Timeouts.MAX_TOLERATED_DELAY_MS;
    return Math.max(
        graph.hasOnlyDiskStall(member)
            ? cost.getToleratedDiskStallMs()
            : cost.getToleratedSilenceMs(),
        Math.min(view.backoffMs() / 16, limitMs));
  }

  private Severity getRequiredSeverity(SuspicionGraph graph, ReplicaView member) {
    List<ReplicaView> others =
        remaining.stream().filter(other -> !other.isSameNode(member)).toList();
    var nextMembers = new ArrayList<>(others);
    nextMembers.addAll(Admission.listLearners(view, others, Severity.STALLED));
    if (!view.isBusy() || !view.isQuorum(nextMembers)) {
      return Severity.FAILED;
    }
    if (view.isHead(member)) {
      // A new head is slow while it absorbs the clients and the backlog of the previous one.
      return (view.headAgeMs() < Timeouts.NEW_HEAD_MS && !graph.isSilentSuspect(member))
              || (graph.hasOnlyDiskStall(member)
                  && graph.getLongestDelayMs(member) < Timeouts.HEAD_DISK_STALL_MS)
              || others.stream().noneMatch(other -> ChainPlanner.canBecomeHead(view, other))
          ? Severity.FAILED
          : Severity.STALLED;
    }
    // A backlog delays every member. One that only suspects others may be their last survivor.
    int vacancyCount = view.topic().chainLength() - others.size();
    return Admission.listStandbys(view, remaining, member).size() >= Math.max(1, vacancyCount)
            && !view.hasBacklog()
            && graph.isSuspected(member)
        ? Severity.LATE
        : Severity.STALLED;
  }

  private void markFailed(ReplicaView failed, String evidence) {
    failures.put(failed.getId(), evidence);
    remaining.removeIf(failed::isSameNode);
  }
}
