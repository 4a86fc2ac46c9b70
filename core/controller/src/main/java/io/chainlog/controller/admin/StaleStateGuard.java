package io.chainlog.controller.admin;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.controller.planning.NodeHealth;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.Timeouts;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.NodeRecord;
import io.chainlog.controller.state.RestoreRecord;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Halts a leader whose table may be older than the nodes' state, because an epoch or a log id that
 * it issued twice would lose data. A deposed leader then only waits to step down. For any other,
 * the halt is part of the replicated state, so it outlasts both the leader and the node that caused
 * it.
 *
 * <ul>
 *   <li>A restore starts a halt, which ends by itself if every node has kept running and none knows
 *       more than the table.
 *   <li>Every other halt ends with an {@link Adoption}, which needs every node that is not lost.
 * </ul>
 */
public final class StaleStateGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(StaleStateGuard.class);
  private static final String ADOPT_COMMAND = "chainlog controller adopt-node-state";

  private record TimedPoll(Poll poll, long timeMs) {}

  private final ClusterState state;

  /** The latest poll of each node since the halt. */
  private final SortedMap<String, TimedPoll> polls = new TreeMap<>();

  private RestoreRecord restore = RestoreRecord.NONE;
  private long restoreId;

  /** Differs from {@code restore.newerState} until the halt has committed. */
  private String newerState = "";

  private long haltTimeMs;

  public StaleStateGuard(ClusterState state) {
    this.state = state;
  }

  public boolean isHalted() {
    return !newerState.isEmpty() || restoreId != restore.restoreId();
  }

  /** Follows the application of a command, and returns whether that ended the halt. */
  public boolean handleCommit(long currentRestoreId, long nowMs) {
    boolean wasHalted = isHalted();
    restoreId = currentRestoreId;
    if (!restore.equals(state.getSettings().restore())) {
      restore = state.getSettings().restore();
      newerState = restore.newerState();
    }
    if (wasHalted != isHalted()) {
      haltTimeMs = nowMs;
      polls.clear();
    }
    return wasHalted && !isHalted();
  }

  public void recordPoll(Poll poll, long nowMs) {
    String nodeId = poll.node().identity().nodeId();
    String finding = newerState.isEmpty() ? findNewerState(poll) : null;
    if (finding != null) {
      haltTimeMs = isHalted() ? haltTimeMs : nowMs;
      newerState = "node %s knows %s".formatted(nodeId, finding);
      LOGGER.error("This leader stops deciding: {}; see chainlog cluster status", newerState);
    }
    if (isHalted()) {
      polls.put(nodeId, new TimedPoll(poll, nowMs));
    }
  }

  private @Nullable String findNewerState(Poll poll) {
    if (poll.tableVersion() > state.getTableVersion()) {
      return "table version %d, but the leader has %d"
          .formatted(poll.tableVersion(), state.getTableVersion());
    }
    for (ReplicaReport report : poll.replicas()) {
      int logId = report.logId();
      if (logId < 0 || logId >= state.getLogCount()) {
        return "log id %d, but the leader has %d logs".formatted(logId, state.getLogCount());
      }
      LogRecord log = state.getLog(logId);
      if (Adoption.getKnownEpoch(report) > log.chain().epoch()) {
        return "epoch %d of log %s, but the leader has %d"
            .formatted(Adoption.getKnownEpoch(report), log.formatName(), log.chain().epoch());
      }
    }
    return null;
  }

  /** Returns the change that records the halt or ends it without an operator, if one is due. */
  public List<Change> planChanges(long nowMs) {
    var next = restore;
    if (!newerState.isEmpty()) {
      next = restore.withNewerState(newerState);
    } else if (hasObservedNodes(nowMs) && isTableConfirmed(nowMs)) {
      next = restore.withRestoreId(restoreId);
    }
    return next.equals(restore)
        ? List.of()
        : List.of(new Change.PutSettings(state.getSettings().withRestore(next)));
  }

  /** A restarted node has no table, so it cannot show that a change of settings was lost. */
  private boolean isTableConfirmed(long nowMs) {
    return viewNodes(nowMs).stream()
        .allMatch(node -> node.isLost() || (node.isLive() && node.hasTable(1)));
  }

  /** Nodes that the table lacks get this long to poll. */
  private boolean hasObservedNodes(long nowMs) {
    return nowMs - haltTimeMs >= Timeouts.UNREACHABLE_MS;
  }

  /** Returns why the leader has halted. */
  String getReason() {
    return newerState.isEmpty()
        ? "the controllers were restored, and their table may be older than the nodes' state"
        : newerState;
  }

  /** Returns what ends the halt. */
  String formatAdvice(long nowMs) {
    List<NodeView> missingNodes = findMissingNodes(nowMs);
    return missingNodes.isEmpty()
        ? "run: " + ADOPT_COMMAND
        : Diagnosis.formatRestartAdvice(missingNodes) + "; then run: " + ADOPT_COMMAND;
  }

  /** Returns the nodes of the table and those that only their polls show, in order of id. */
  List<NodeView> viewNodes(long nowMs) {
    var views = new TreeMap<String, NodeView>();
    for (NodeRecord node : state.getNodes()) {
      if (node.presence() != NodeRecord.Presence.REMOVED) {
        views.put(node.getIdentity().nodeId(), createView(node, null, nowMs - haltTimeMs));
      }
    }
    polls.forEach(
        (nodeId, timed) -> {
          long silenceMs = nowMs - timed.timeMs() - timed.poll().extraDelayMs();
          NodeRecord node = state.findNode(nodeId);
          if (node == null) {
            node = NodeRecord.createNode(timed.poll().node());
          } else if (silenceMs < Timeouts.UNREACHABLE_MS) {
            node = node.registerProcess(timed.poll().node());
          }
          views.put(nodeId, createView(node, timed.poll(), silenceMs));
        });
    return List.copyOf(views.values());
  }

  private static NodeView createView(NodeRecord node, @Nullable Poll poll, long silenceMs) {
    return new NodeView(node, poll, false, silenceMs, 0, NodeHealth.HEALTHY);
  }

  private List<NodeView> findMissingNodes(long nowMs) {
    return viewNodes(nowMs).stream().filter(node -> !node.isLive() && !node.isLost()).toList();
  }

  /** Plans an operator's request during the halt. */
  public AdminOutcome planRequest(AdminRequest request, long nowMs, long wallClockMs) {
    if (!hasObservedNodes(nowMs)) {
      return AdminOutcome.createAnswer(
          new AdminResponse.Failure(
              AdminResponse.Code.UNAVAILABLE, "not all nodes have polled yet"));
    }
    try {
      return switch (request) {
        case AdminRequest.AdoptNodeState adopt -> planAdoption(adopt.preview(), nowMs, wallClockMs);
        case AdminRequest.DeclareNodeLost lost -> planLoss(lost, nowMs);
        default ->
            throw AdminException.rejectState(
                "the controller leader has stopped deciding: %s; %s"
                    .formatted(getReason(), formatAdvice(nowMs)));
      };
    } catch (AdminException exception) {
      return AdminOutcome.createAnswer(exception.toResponse());
    }
  }

  private AdminOutcome planAdoption(boolean preview, long nowMs, long wallClockMs) {
    List<NodeView> missingNodes = findMissingNodes(nowMs);
    if (!missingNodes.isEmpty()) {
      throw AdminException.rejectState(
          "a node that does not poll may hold the only copy of acknowledged entries; "
              + Diagnosis.formatRestartAdvice(missingNodes));
    }

    return new Adoption(state, viewNodes(nowMs)).planAdoption(restoreId, wallClockMs, preview);
  }

  private AdminOutcome planLoss(AdminRequest.DeclareNodeLost request, long nowMs) {
    NodeView node =
        viewNodes(nowMs).stream()
            .filter(view -> view.getId().equals(request.node()))
            .findFirst()
            .orElseThrow(() -> AdminException.rejectNode(request.node()));
    return AdminOutcome.createResult(
        request.preview(),
        NodeOperations.planLoss(node),
        "No adoption waits for node %s. Entries that only lost nodes hold are given up."
            .formatted(node.getId()));
  }
}
