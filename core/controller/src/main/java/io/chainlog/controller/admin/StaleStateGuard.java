package io.chainlog.controller.admin;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.controller.admin.NodeObservations.Observation;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.NodeRecord;
import io.chainlog.controller.state.RestoreRecord;
import io.chainlog.controller.state.UnverifiedState;
import io.chainlog.protocol.TopicNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Keeps apart a table and nodes with a {@link HistoryConflict}, because an epoch or a log id that
 * is issued twice would lose data. It halts the leader if the table is the stale side:
 *
 * <ul>
 *   <li>After a restore. That halt ends by itself if every node has kept running and none knows
 *       more than the table.
 *   <li>After most controllers have restarted together, because their disks may be snapshots. That
 *       halt ends by itself once all nodes have polled, or most have kept running, and none knows
 *       more than the table. What depends on the other nodes stays {@link UnverifiedState
 *       unverified}. With {@link RollbackSigns}, an operator must state that no disk is old.
 *   <li>If a node proves that decisions were lost. That halt is part of the replicated state, so it
 *       outlasts both the leader and that node.
 *   <li>While most nodes have another history, as when every controller has lost its disk. A table
 *       with logs counts only the nodes at its own addresses, because a copy runs elsewhere.
 * </ul>
 *
 * An {@link Adoption} ends every halt. Without a halt, a node with another history is rejected.
 */
public final class StaleStateGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(StaleStateGuard.class);
  private static final String ADOPT_COMMAND = "chainlog controller adopt-node-state";

  private final ClusterState state;
  private final NodeObservations observations;

  private final Set<String> consistentNodeIds = new HashSet<>();

  /** The nodes that count against the table, by node id. */
  private final SortedMap<String, Observation> foreignNodes = new TreeMap<>();

  private RestoreRecord restore = RestoreRecord.NONE;
  private long restoreId;

  /** Differs from {@code restore.newerState} until the halt has committed. */
  private String newerState = "";

  private boolean hasConflictingMajority;

  public StaleStateGuard(ClusterState state) {
    this.state = state;
    observations = new NodeObservations(state);
  }

  public boolean isHalted() {
    return !newerState.isEmpty() || isRestored() || restore.awaitsNodes() || hasConflictingMajority;
  }

  private boolean isRestored() {
    return restoreId != 0 && restoreId != restore.restoreId();
  }

  public void startObservation(long currentRestoreId, long nowMs) {
    observations.restartObservation(nowMs);
    handleCommit(currentRestoreId, nowMs);
  }

  /** Follows the application of a command. */
  public void handleCommit(long currentRestoreId, long nowMs) {
    boolean wasHalted = isHalted();
    restoreId = currentRestoreId;
    RestoreRecord committed = state.getSettings().restore();
    if (committed.baseEpoch() != restore.baseEpoch()) {
      foreignNodes.clear();
      hasConflictingMajority = false;
    }
    if (!restore.equals(committed)) {
      restore = committed;
      newerState = restore.newerState();
    }
    observations.removeLostNodes(nowMs);
    followTransition(wasHalted, nowMs);
  }

  private void followTransition(boolean wasHalted, long nowMs) {
    if (wasHalted != isHalted()) {
      observations.restartObservation(nowMs);
      if (isHalted()) {
        LOGGER
            .atLevel(awaitsOnlyPolls() ? Level.INFO : Level.ERROR)
            .log("This leader stops deciding: {}; see chainlog cluster status", getReason());
      }
    }
  }

  /**
   * Returns the reply to a poll, or null if the poll may enter the leader's decisions.
   *
   * @param hasOtherLiveOwner whether another process with this node id is registered and polls
   */
  public @Nullable PollReply examinePoll(
      Poll poll,
      boolean hasOtherLiveOwner,
      Supplier<List<ControllerStatus>> controllers,
      long nowMs) {
    NodeIdentity identity = poll.node().identity();
    boolean wasHalted = isHalted();
    HistoryConflict conflict =
        HistoryConflict.findConflict(state, poll, !wasHalted && mayHaveMissedHalt(identity));
    if (conflict == null) {
      consistentNodeIds.add(identity.nodeId());
      foreignNodes.remove(identity.nodeId());
    } else if (hasOtherLiveOwner && !wasHalted) {
      return new PollReply.Rejected(identity.incarnation(), conflict.description());
    } else if (conflict.kind() == HistoryConflict.Kind.NEWER
        || (conflict.kind() == HistoryConflict.Kind.FORKED && isUnverified(poll.node()))) {
      newerState = newerState.isEmpty() ? conflict.description() : newerState;
    } else if (mayBeOriginal(poll.node())) {
      foreignNodes.put(identity.nodeId(), new Observation(poll, nowMs, conflict, null));
    }
    boolean areMostPollersForeign = foreignNodes.size() > consistentNodeIds.size();
    hasConflictingMajority =
        hasOnlyForeignData(nowMs)
            || (areMostPollersForeign
                && (hasConflictingMajority
                    || (observations.hasObservedNodes(nowMs)
                        && 2L * foreignNodes.size() > state.countExpectedNodes())));
    followTransition(wasHalted, nowMs);
    if (isHalted()) {
      boolean needsCatalog = observations.recordObservation(poll, conflict, nowMs);
      // A node without an id of that cluster greets clients with it, as the other nodes do.
      return new PollReply.Halted(
          needsCatalog,
          poll.replicas().isEmpty() || poll.clusterId() == 0
              ? observations.selectClusterId()
              : state.getSettings().clusterId(),
          controllers.get().stream().map(ControllerStatus::address).toList());
    }
    if (conflict == null) {
      return null;
    }
    // Controllers without a topic may have lost their disks, and then need this node's data.
    boolean mayBeNeeded =
        state.getLogIds().isEmpty() || (areMostPollersForeign && mayBeOriginal(poll.node()));
    return observations.hasObservedNodes(nowMs) && !mayBeNeeded
        ? new PollReply.Rejected(identity.incarnation(), conflict.formatRejection())
        : new PollReply.Halted(false, state.getSettings().clusterId(), List.of());
  }

  /**
   * No number of empty nodes confirms a table without logs against a node with replicas. The halt
   * is immediate, because a confirmed empty node tells clients that their topics do not exist.
   */
  private boolean hasOnlyForeignData(long nowMs) {
    return state.getLogIds().isEmpty()
        && foreignNodes.values().stream()
            .anyMatch(node -> node.isRecent(nowMs) && !node.poll().replicas().isEmpty());
  }

  /** The last halt would have waited for this process, and would have required an adoption. */
  private boolean isUnverified(NodeDescriptor process) {
    return restore.unverified().nodeIds().contains(process.identity().nodeId())
        && !mayHaveMissedHalt(process.identity())
        && mayBeOriginal(process);
  }

  /**
   * Every expected data directory is compared with the table during a halt, or at its next poll.
   */
  private boolean mayHaveMissedHalt(NodeIdentity identity) {
    NodeRecord node = state.findNode(identity.nodeId());
    return restore.minAdminRevision() != 0
        && (node == null
            || node.presence() != NodeRecord.Presence.EXPECTED
            || node.getIdentity().storageId() != identity.storageId());
  }

  /** Returns whether the process may be the node that the table means, and not a copy of it. */
  private boolean mayBeOriginal(NodeDescriptor process) {
    NodeRecord node = state.findNode(process.identity().nodeId());
    return state.getLogIds().isEmpty()
        || (node != null
            && !consistentNodeIds.contains(process.identity().nodeId())
            && node.descriptor().sharesAddress(process));
  }

  /** Returns the change that records the halt or ends it without an operator, if one is due. */
  public List<Change> planChanges(long nowMs, long clusterTimeMs) {
    if (!newerState.equals(restore.newerState())) {
      return List.of(
          new Change.PutSettings(
              state
                  .getSettings()
                  .withRestore(restore.editRecord(record -> record.newerState = newerState))));
    }
    return hasAgreeingPolls(nowMs) && formatStatementAdvice(nowMs).isEmpty()
        ? planHaltEnd(confirmTable(nowMs, clusterTimeMs), state.getLogs(), nowMs, clusterTimeMs)
        : planLostFinalization(nowMs);
  }

  /** Returns whether the halt needs no further poll and no adoption. */
  boolean hasAgreeingPolls(long nowMs) {
    return newerState.isEmpty()
        && (isRestored() || restore.awaitsNodes())
        && observations.hasObservedNodes(nowMs)
        && (isTableConfirmed(nowMs)
            || (canResumePartially() && !observations.expectsFurtherNodes(nowMs)));
  }

  boolean awaitsStatement(long nowMs) {
    return hasAgreeingPolls(nowMs) && !formatStatementAdvice(nowMs).isEmpty();
  }

  /** Returns why agreeing polls do not end the halt and what does, or an empty string. */
  private String formatStatementAdvice(long nowMs) {
    // Earlier versions have neither command, and wait for every node.
    if (state.getClusterVersion() < ClusterVersion.RELEASE_1_2) {
      return "";
    }
    var signs = new RollbackSigns(state, observations.viewNodes(nowMs));
    String resumption = Diagnosis.RESUME_ADVICE + " --all";
    Set<String> copiedIds = signs.listCopiedSourceIds();
    if (!copiedIds.isEmpty()) {
      return "the data directories of %s are copies; if they are from a backup, run: %s --from-backup; or, %s"
          .formatted(String.join(", ", copiedIds), ADOPT_COMMAND, resumption);
    }
    if (isTableConfirmed(nowMs) || signs.haveMostKeptRunning(observations.listWitnesses())) {
      return "";
    }
    String restart = Diagnosis.formatRestartAdvice(observations.findMissingNodes(nowMs));
    return "most nodes have restarted too; "
        + (restart.isEmpty() ? "" : restart + "; or, ")
        + resumption;
  }

  /** {@code logs} are the table's, with any changes that the end of the halt makes to them. */
  List<Change> planHaltEnd(
      RestoreRecord next, List<LogRecord> logs, long nowMs, long clusterTimeMs) {
    var changes = new ArrayList<Change>();
    changes.add(new Change.PutSettings(state.getSettings().withRestore(next)));
    var signs = new RollbackSigns(state, observations.viewNodes(nowMs));
    for (LogRecord log : logs) {
      TopicDescriptor topic = state.getTopicOfLog(log).value();
      // Only the archive can show that all disks are old. A read-only one may be another cluster's,
      // and no gap hides the checkpoints that a restore has left out.
      LogRecord nextLog =
          topic.archive().isEnabled()
                  && !topic.archive().readOnly()
                  && !topic.name().equals(TopicNames.CHECKPOINTS)
                  && signs.haveAllSourcesRestarted(log)
              ? ArchiveRecovery.orderSearch(topic, log, next.baseEpoch() + 1)
              : log;
      if (!nextLog.equals(state.getLog(log.chain().logId()))) {
        changes.add(new Change.PutLog(nextLog, null));
      }
    }
    changes.addAll(StateVerifier.planSuspensions(state, next.unverified(), clusterTimeMs));
    new AdminHistory(state).planPreviewExpiry(clusterTimeMs).ifPresent(changes::add);
    return changes;
  }

  /**
   * Returns the last cluster time before the halt, or 0 if it is unknown or no order can carry it.
   */
  long getStopTimeMs() {
    return state.getClusterVersion() >= ClusterVersion.RELEASE_1_3
            && !state.isRecordedTimeOutdated()
        ? state.getRecordedTimeMs()
        : 0;
  }

  RestoreRecord confirmTable(long nowMs, long clusterTimeMs) {
    List<NodeView> nodes = observations.viewNodes(nowMs);
    UnverifiedState unverified =
        new StateVerifier(state, nodes)
            .selectUnverified(nodes.stream().map(NodeView::getId).toList(), state.getLogIds());
    // Any rollback restarts the leader, so its random id is new to this history.
    return HistoryFork.forkHistory(state, state.getLineage().getLeadershipId(), clusterTimeMs)
        .editRecord(
            next -> {
              next.restoreId = isRestored() ? restoreId : restore.restoreId();
              next.minLogId = observations.computeMinLogId(state.getNextLogId(), nowMs);
              next.unverified = unverified.withLastStopTime(getStopTimeMs());
              next.topicGeneration = computeTopicGeneration(nowMs, clusterTimeMs);
            });
  }

  /**
   * Restarted nodes may be from the same backup as the table. Running clients can then have log ids
   * that will be issued again, and a generation that a counter alone would repeat.
   */
  private long computeTopicGeneration(long nowMs, long clusterTimeMs) {
    List<NodeView> nodes = observations.viewNodes(nowMs).stream().filter(NodeView::isLive).toList();
    return 2 * nodes.stream().filter(node -> node.hasTable(1)).count() > nodes.size()
        ? restore.topicGeneration()
        : RestoreRecord.computeNextGeneration(
            restore.topicGeneration(), clusterTimeMs, state.getLineage().getLeadershipId());
  }

  /**
   * A restarted node has no table, so it cannot show that a change of settings was lost. Without a
   * restore it still counts, so that a power loss needs no command.
   */
  private boolean isTableConfirmed(long nowMs) {
    return observations.canConfirmTable()
        && observations.viewNodes(nowMs).stream()
            .allMatch(
                node -> node.isLost() || (node.isLive() && (!isRestored() || node.hasTable(1))));
  }

  /** Leaders of earlier cluster versions do not follow the {@code SuccessionRule}. */
  private boolean canResumePartially() {
    return awaitsOnlyPolls()
        && state.getClusterVersion() >= ClusterVersion.RELEASE_1_2
        && observations.hasCatalogMajority();
  }

  /**
   * Returns whether the halt ends without an adoption, if the missing nodes agree with the table.
   */
  boolean awaitsOnlyPolls() {
    return newerState.isEmpty()
        && !isRestored()
        && !hasConflictingMajority
        && observations.canConfirmTable();
  }

  /**
   * A finalization that the controllers have lost precedes the adoption, which writes in its
   * formats.
   */
  List<Change> planLostFinalization(long nowMs) {
    if (!observations.hasObservedNodes(nowMs)) {
      return List.of();
    }
    int version = observations.selectCatalog().getClusterVersion();
    return version > state.getClusterVersion()
        ? List.of(new Change.FinalizeUpgrade(version, state.getLineage().getLeadershipId()))
        : List.of();
  }

  /** Returns whether nothing shows that the table has lost a decision. */
  boolean isTableUncontradicted() {
    return newerState.isEmpty() && !isRestored() && !observations.hasConflict();
  }

  NodeObservations getObservations() {
    return observations;
  }

  long getRestoreId() {
    return restoreId;
  }

  /** Returns why the leader has halted. */
  String getReason() {
    if (!newerState.isEmpty()) {
      return newerState;
    }
    return hasConflictingMajority
        ? "most nodes with data have another history than the controllers: "
            + Objects.requireNonNull(foreignNodes.firstEntry().getValue().conflict()).description()
        : "the controllers %s, and their table may be older than the nodes' state"
            .formatted(
                isRestored()
                    ? "were restored"
                    : "have restarted together or on a copied data directory");
  }

  /** Returns what ends the halt. */
  String formatAdvice(long nowMs) {
    List<NodeView> missingNodes = observations.findMissingNodes(nowMs);
    if (awaitsOnlyPolls()) {
      if (awaitsStatement(nowMs)) {
        return formatStatementAdvice(nowMs);
      }
      return missingNodes.isEmpty() || canResumePartially()
          ? "wait until the running nodes have polled"
          : Diagnosis.formatRestartAdvice(missingNodes);
    }
    return (hasConflictingMajority && !isRestored()
            ? "start the controllers on their own data directories, or if those are lost, "
            : "")
        + (missingNodes.isEmpty() ? "" : Diagnosis.formatRestartAdvice(missingNodes) + "; then ")
        + "run: "
        + ADOPT_COMMAND;
  }
}
