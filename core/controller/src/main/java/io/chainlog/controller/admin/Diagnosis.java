package io.chainlog.controller.admin;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.LogStatus.State;
import io.chainlog.controller.planning.ChainHealth;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.CoverageRule;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.Placement;
import io.chainlog.controller.planning.RecoveryPlanner;
import io.chainlog.controller.planning.ReplicaView;
import io.chainlog.controller.planning.SpaceLedger;
import io.chainlog.controller.planning.Vacancies;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The health of a log, why it is not whole, and what an operator can do.
 *
 * @param resolution empty if the log recovers by itself
 */
record Diagnosis(State state, String reason, String resolution) {
  static final String RESUME_ADVICE =
      "if no disk was restored from a snapshot or has lost synced writes, run: chainlog log resume";

  private static final String ADD_NODE = "start or add a node";

  static Diagnosis diagnoseLog(ChainHealth health, Placement placement) {
    return diagnoseRepair(health, placement).addSiteAdvice(health, placement);
  }

  /** A node in a site that the chain has would not end the wait. */
  private Diagnosis addSiteAdvice(ChainHealth health, Placement placement) {
    ChainView view = health.getView();
    List<ReplicaView> members = health.getWorkingMembers();
    if (state != State.WAITING
        || members.stream().noneMatch(member -> member.node().isLive())
        || view.countMissingSites(placement.listCandidates(view).toList()) == 0) {
      return this;
    }
    TopicDescriptor topic = view.topic();
    return new Diagnosis(
        state,
        "%s; min_sites is %d, and nodes are up in fewer sites".formatted(reason, topic.minSites()),
        "start a node in another site, or give up the protection against a site's loss: chainlog topic set-chain-length %s %d --min-sites %d"
            .formatted(topic.name(), topic.chainLength(), topic.minSites() - 1));
  }

  private static Diagnosis diagnoseRepair(ChainHealth health, Placement placement) {
    Diagnosis diagnosis =
        RollbackDiagnosis.addCatalogAdvice(diagnoseChain(health), health.getView(), placement);
    if (diagnosis.resolution.contains(ADD_NODE)) {
      List<NodeView> witnesses =
          placement.getNodes().stream().filter(TablePropagation::isWitness).toList();
      if (TablePropagation.areMostDown(witnesses)) {
        return new Diagnosis(
            diagnosis.state,
            diagnosis.reason,
            "no new node joins while most are down, so first %s; then %s"
                .formatted(formatRestartAdvice(witnesses), diagnosis.resolution));
      }
    }
    ChainView view = health.getView();
    if (health.countMissingMembers() == 0
        || !view.getChain().learners().isEmpty()
        || !(diagnosis.resolution.isEmpty() || diagnosis.resolution.equals(ADD_NODE))) {
      return diagnosis.addSpaceAdvice(view);
    }
    SpaceLedger space = placement.getSpace();
    Vacancies vacancies = health.createVacancies();
    List<String> retainedIds = selectIds(health.getRetainedMembers(), _ -> true);
    ReplicaView best =
        placement
            .listCandidates(view)
            .filter(
                candidate ->
                    !retainedIds.contains(candidate.getId())
                        && !candidate.isDiverged()
                        && !view.isServing(candidate)
                        && vacancies.acceptsReplica(candidate)
                        && !candidate.node().node().draining())
            .min(Comparator.comparingLong(candidate -> space.computeMissingBytes(view, candidate)))
            .orElse(null);
    if (best == null || space.computeMissingBytes(view, best) == 0) {
      return diagnosis.addSpaceAdvice(view);
    }
    String shortage =
        "the log fits on no other node: %s lacks %d bytes"
            .formatted(best.getId(), space.computeMissingBytes(view, best));
    return new Diagnosis(
        diagnosis.state,
        diagnosis.reason.isEmpty() ? shortage : diagnosis.reason + "; " + shortage,
        "free disk space, or add a node with %d free bytes"
            .formatted(
                Poll.RESERVED_DISK_BYTES
                    + best.getStoredBytes()
                    + SpaceLedger.estimateRequiredBytes(view, best)));
  }

  /** Names the holders on which free space is an alternative to another node. */
  private Diagnosis addSpaceAdvice(ChainView view) {
    List<String> nodeIds =
        selectIds(
            view.replicas().values(),
            holder ->
                holder.node().isLive()
                    && !holder.node().node().draining()
                    && !holder.isDiverged()
                    && (holder.node().isDiskFull()
                        || (view.getChain().repairs().outOfSpace() && view.lacksSpace(holder))));
    return nodeIds.isEmpty() || !resolution.startsWith(ADD_NODE)
        ? this
        : new Diagnosis(
            state,
            reason,
            "free disk space on %s, or %s".formatted(String.join(", ", nodeIds), resolution));
  }

  static Diagnosis diagnoseChain(ChainHealth health) {
    ChainView view = health.getView();
    if (view.log().isFenced()) {
      return diagnoseRecovery(view);
    }
    List<ReplicaView> members = health.getWorkingMembers();
    List<String> unreachableIds = selectIds(members, member -> !member.node().isLive());
    List<String> fullIds = selectIds(members, member -> member.node().isDiskFull());
    if (!health.getFailures().isEmpty()) {
      String reason =
          health.getFailures().entrySet().stream()
              .map(failure -> failure.getKey() + " failed: " + failure.getValue())
              .collect(Collectors.joining("; "));
      return new Diagnosis(
          State.WAITING,
          reason,
          unreachableIds.size() == members.size()
              ? formatRestartAdvice(view, view.log().getMemberIds())
              : findRepairAdvice(view));
    }
    if (unreachableIds.size() == members.size()) {
      return new Diagnosis(
          State.WAITING,
          "no member polls the controller",
          formatRestartAdvice(view, unreachableIds));
    }
    if (!view.log().isActive()) {
      return new Diagnosis(
          State.WAITING, "epoch %d is not active yet".formatted(view.getEpoch()), "");
    }
    if (!fullIds.isEmpty()) {
      return new Diagnosis(
          State.WAITING,
          "the disk is full on " + String.join(", ", fullIds),
          "free disk space, or " + ADD_NODE);
    }
    if (view.getChain().repairs().outOfSpace()) {
      return new Diagnosis(
          State.WAITING,
          "a member has used all the disk space that its node can spare",
          findRepairAdvice(view));
    }
    NodeView head = members.getFirst().node();
    if (head.isLive() && head.poll() != null && !head.poll().majorityContact()) {
      return new Diagnosis(
          State.WAITING,
          "head %s admits no appends, because it has no confirmed reply to its polls"
              .formatted(head.getId()),
          "if this lasts, repair the link from the controller leader to " + head.getId());
    }
    if (head.isLive() && head.timePending() && head.poll() != null && head.poll().awaitsTime()) {
      return new Diagnosis(
          State.WAITING,
          "head %s admits no appends, because the hosts that poll establish no cluster time"
              .formatted(head.getId()),
          "if this lasts, synchronize the wall clocks or start a node on another host; if those are gone, declare them lost");
    }
    if (view.isFullyReplicated()) {
      return new Diagnosis(State.WHOLE, "", "");
    }
    int liveCount = members.size() - unreachableIds.size();
    LostRanges lost = LostRanges.findLostRanges(view);
    if (!lost.isEmpty()) {
      return new Diagnosis(
          liveCount < view.topic().chainLength() ? State.SHORT : State.COPYING,
          lost.formatReason(),
          formatLossAdvice(view));
    }
    if (liveCount < view.topic().chainLength()) {
      return diagnoseShortChain(view, liveCount);
    }
    List<String> copyingIds =
        selectIds(members, member -> !view.isServing(member) || !member.hasAllEntries());
    List<String> lateIds =
        selectIds(
            members, member -> member.report() != null && member.report().copy().missesDeadline());
    String lateness =
        lateIds.isEmpty() ? "" : "; too slow for copy-deadline on " + String.join(", ", lateIds);
    return new Diagnosis(
        State.COPYING, "copying to " + String.join(", ", copyingIds) + lateness, "");
  }

  /** No spare takes the position of a node in maintenance, so adding a node would not help. */
  private static Diagnosis diagnoseShortChain(ChainView view, int liveCount) {
    String reason = "%d of %d members are up".formatted(liveCount, view.topic().chainLength());
    ReplicaView awaited =
        view.replicas().values().stream()
            .filter(holder -> holder.node().isInMaintenanceFor(view.getChain().logId()))
            .filter(holder -> !holder.node().node().draining())
            .filter(holder -> !view.isMember(holder) || !holder.node().isLive())
            .findFirst()
            .orElse(null);
    if (awaited == null) {
      return view.listAwaitedHolders().stream()
          .filter(holder -> !holder.node().isLive() && view.getChain().learners().isEmpty())
          .findFirst()
          .map(holder -> diagnoseSiteOutage(holder, reason))
          .orElseGet(() -> new Diagnosis(State.SHORT, reason, findRepairAdvice(view)));
    }
    return new Diagnosis(
        State.SHORT,
        "%s; %s is in maintenance%s"
            .formatted(
                reason,
                awaited.getId(),
                awaited.node().isAwaitingWarmUp() ? " and rejoins after its warm-up" : ""),
        awaited.node().isLive()
            ? ""
            : "start %1$s, or let a spare replace it: chainlog node end-maintenance %1$s"
                .formatted(awaited.getId()));
  }

  private static Diagnosis diagnoseSiteOutage(ReplicaView holder, String reason) {
    return new Diagnosis(
        State.SHORT,
        "%s; no spare replaces %s yet, because it may return with site %s"
            .formatted(reason, holder.getId(), holder.getSite()),
        formatRestartAdvice(List.of(holder.node())));
  }

  private static Diagnosis diagnoseRecovery(ChainView view) {
    var recovery = new RecoveryPlanner(view);
    String acceptLoss = "chainlog log accept-data-loss " + formatLogFlags(view);
    LogPosition referencePosition = view.log().referencePosition();
    if (referencePosition != null) {
      String referenceId = view.log().getMemberIds().getFirst();
      if (DataLossAcceptance.isRecoveringFromArchive(view)) {
        return new Diagnosis(
            State.WAITING,
            referenceId + " is recovering the end of the log from the archive",
            "if that fails, see the node's log; to give up the archive's entries, run: chainlog topic set-archive %s none; then, if the log still waits, run: %s"
                .formatted(view.log().topic(), acceptLoss));
      }
      if (recovery.findHead(referencePosition) != null) {
        return new Diagnosis(
            State.WAITING,
            "fewer than %d members are ready".formatted(view.topic().minChainLength()),
            findRepairAdvice(view));
      }
      LostRanges lost = LostRanges.findLostRanges(view);
      String reason = referenceId + " has the end of the log, and ";
      return lost.isEmpty()
          ? new Diagnosis(
              State.WAITING,
              reason + "is recovering the request ids of older entries",
              RequestIdHolders.formatWaitAdvice(view))
          : new Diagnosis(State.WAITING, reason + lost.formatReason(), formatLossAdvice(view));
    }
    return switch (recovery.evaluateAllReports()) {
      case CoverageRule.Covered _ ->
          new Diagnosis(State.WAITING, "collecting recovery reports", "");
      case CoverageRule.Uncovered(long epoch, List<String> missingNodes) ->
          missingNodes.isEmpty()
              ? new Diagnosis(
                  State.WAITING,
                  "no intact replica of epoch %d is left".formatted(epoch),
                  formatDeletionAdvice(view, recovery) + acceptLoss)
              : new Diagnosis(
                  State.WAITING,
                  "epoch %d is not covered without a report from %s"
                      .formatted(epoch, String.join(", ", missingNodes)),
                  formatReportAdvice(view, missingNodes)
                      + (LogResumption.canCompleteCoverage(view) ? formatResumeAdvice(view) : ""));
      case CoverageRule.OneRestartedDisk(long epoch, String nodeId) ->
          new Diagnosis(
              State.WAITING,
              "only the restarted disk of %s is left of epoch %d, and it may be old"
                  .formatted(nodeId, epoch),
              "to continue after a gap, run: " + acceptLoss + formatResumeAdvice(view));
      case CoverageRule.BelowCommitOffset(
              long endOffset,
              long commitOffset,
              List<String> missingNodes) ->
          new Diagnosis(
              State.WAITING,
              "the longest replica ends at offset %d, below the commit offset %d"
                  .formatted(endOffset, commitOffset),
              missingNodes.isEmpty()
                  ? acceptLoss
                  : "start %s, or run: %s".formatted(String.join(", ", missingNodes), acceptLoss));
    };
  }

  /** A log resumes from no diverged replica, but it can resume on the node once that is empty. */
  private static String formatDeletionAdvice(ChainView view, RecoveryPlanner recovery) {
    List<String> divergedIds = LogOperations.listDeletableNodeIds(view);
    return divergedIds.isEmpty() || recovery.findLongestReplica() != null
        ? ""
        : "if no other node is up, save the entries of %1$s with chainlog node dump and run: chainlog log delete-replica %2$s --node %1$s; then run: "
            .formatted(divergedIds.getFirst(), formatLogFlags(view));
  }

  private static String formatReportAdvice(ChainView view, List<String> nodeIds) {
    String advice = formatRestartAdvice(view, nodeIds);
    List<String> replacedIds =
        selectIds(
            view.replicas().values(),
            holder ->
                nodeIds.contains(holder.getId())
                    && !view.log().listEarlierStorages(holder.getIdentity()).isEmpty());
    return !advice.isEmpty() || replacedIds.isEmpty()
        ? advice
        : "start %s on the earlier data directory, or for each one that is gone run: chainlog node declare-lost %s"
            .formatted(
                String.join(", ", replacedIds),
                replacedIds.size() == 1 ? replacedIds.getFirst() : "NODE");
  }

  /** Returns the resolution without the commands that {@code clusterVersion} refuses. */
  String formatResolution(ChainView view, int clusterVersion) {
    return clusterVersion < ClusterVersion.RELEASE_1_2
        ? resolution.replace(formatResumeAdvice(view), "")
        : resolution;
  }

  static String formatResumeAdvice(ChainView view) {
    return "; or, %s %s".formatted(RESUME_ADVICE, formatLogFlags(view));
  }

  private static String formatLossAdvice(ChainView view) {
    List<String> downIds = selectIds(view.replicas().values(), holder -> !holder.node().isLive());
    List<String> suspectIds = selectIds(view.replicas().values(), ReplicaView::hasSuspectFiles);
    return "if the copy is blocked, %s%srun: chainlog log accept-data-loss %s"
        .formatted(
            suspectIds.isEmpty()
                ? ""
                : "end any read errors on %s and wait 5 minutes, or "
                    .formatted(String.join(" and ", suspectIds)),
            downIds.isEmpty() ? "" : "start " + String.join(" or ", downIds) + ", or ",
            formatLogFlags(view));
  }

  private static String findRepairAdvice(ChainView view) {
    if (!view.getChain().learners().isEmpty()) {
      return "";
    }
    List<String> divergedIds = LogOperations.listDeletableNodeIds(view);
    return divergedIds.isEmpty()
        ? ADD_NODE
        : "%s, or run: chainlog log delete-replica %s --node %s"
            .formatted(ADD_NODE, formatLogFlags(view), divergedIds.getFirst());
  }

  private static String formatRestartAdvice(ChainView view, List<String> nodeIds) {
    return formatRestartAdvice(
        nodeIds.stream()
            .map(id -> Objects.requireNonNull(view.replicas().get(id)).node())
            .toList());
  }

  /** Names no node that polls, and advises no loss while one of the others may be running. */
  static String formatRestartAdvice(List<NodeView> nodes) {
    List<NodeView> downNodes = nodes.stream().filter(node -> !node.isPolling()).toList();
    if (downNodes.isEmpty()) {
      return "";
    }
    String nodeIds = downNodes.stream().map(NodeView::getId).collect(Collectors.joining(", "));
    return downNodes.stream().anyMatch(NodeOperations::mayBeRunning)
        ? "start " + nodeIds
        : "start %s, or for each disk that is gone run: chainlog node declare-lost %s"
            .formatted(nodeIds, downNodes.size() == 1 ? nodeIds : "NODE");
  }

  private static String formatLogFlags(ChainView view) {
    return "--topic %s --log %d".formatted(view.log().topic(), view.log().index());
  }

  private static List<String> selectIds(
      Collection<ReplicaView> replicas, Predicate<ReplicaView> condition) {
    return replicas.stream().filter(condition).map(ReplicaView::getId).toList();
  }
}
