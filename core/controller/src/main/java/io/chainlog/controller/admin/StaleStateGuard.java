package io.chainlog.controller.admin;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.CatalogRecord;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.controller.planning.NodeHealth;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.Timeouts;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.NodeRecord;
import io.chainlog.controller.state.RestoreRecord;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps apart a table and nodes with a {@link HistoryConflict}, because an epoch or a log id that
 * is issued twice would lose data. It halts the leader if the table is the stale side:
 *
 * <ul>
 *   <li>After a restore. That halt ends by itself if every node has kept running and none knows
 *       more than the table.
 *   <li>After a leader has started on a copied directory. That halt ends by itself once every node
 *       has polled and none knows more than the table.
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

  /** The latest poll of a node, and the catalog that its process has sent. */
  record Observation(
      Poll poll,
      long timeMs,
      @Nullable HistoryConflict conflict,
      CatalogRecord.@Nullable Stored catalog) {
    String getNodeId() {
      return poll.node().identity().nodeId();
    }

    /** A directory that has lost its stream file has no cluster id, but still has a catalog. */
    boolean mayBelongTo(long clusterId) {
      return poll.clusterId() == clusterId || poll.clusterId() == 0;
    }

    boolean isRecent(long nowMs) {
      return nowMs - timeMs < Timeouts.UNREACHABLE_MS;
    }

    boolean needsCatalog() {
      return conflict != null && catalog == null && poll.stamp().version() > 0;
    }
  }

  private final ClusterState state;

  /** By node id, since the start of the halt. */
  private final SortedMap<String, Observation> observations = new TreeMap<>();

  /** The processes that poll under the node id of an observed one, by that id. */
  private final SortedMap<String, Observation> duplicates = new TreeMap<>();

  private final Set<String> consistentNodeIds = new HashSet<>();

  /** The nodes that count against the table, by node id. */
  private final SortedMap<String, Observation> foreignNodes = new TreeMap<>();

  private RestoreRecord restore = RestoreRecord.NONE;
  private long restoreId;

  /** Differs from {@code restore.newerState} until the halt has committed. */
  private String newerState = "";

  private boolean isOutnumbered;
  private long observationStartMs;

  public StaleStateGuard(ClusterState state) {
    this.state = state;
  }

  public boolean isHalted() {
    return !newerState.isEmpty() || isRestored() || restore.awaitsNodes() || isOutnumbered;
  }

  private boolean isRestored() {
    return restoreId != 0 && restoreId != restore.restoreId();
  }

  public void startObservation(long currentRestoreId, long nowMs) {
    observationStartMs = nowMs;
    handleCommit(currentRestoreId, nowMs);
  }

  /** Follows the application of a command. */
  public void handleCommit(long currentRestoreId, long nowMs) {
    boolean wasHalted = isHalted();
    restoreId = currentRestoreId;
    RestoreRecord committed = state.getSettings().restore();
    if (committed.baseEpoch() != restore.baseEpoch()) {
      foreignNodes.clear();
      isOutnumbered = false;
    }
    if (!restore.equals(committed)) {
      restore = committed;
      newerState = restore.newerState();
    }
    // The catalog of a lost node no longer counts: it may be that of a restored copy.
    observations.values().removeIf(observation -> isLost(observation, nowMs));
    followTransition(wasHalted, nowMs);
  }

  private boolean isLost(Observation observation, long nowMs) {
    NodeRecord node = state.findNode(observation.getNodeId());
    return node != null
        && node.presence() == NodeRecord.Presence.LOST
        && !observation.isRecent(nowMs);
  }

  private void followTransition(boolean wasHalted, long nowMs) {
    if (wasHalted != isHalted()) {
      observationStartMs = nowMs;
      observations.clear();
      duplicates.clear();
      if (isHalted()) {
        LOGGER.error("This leader stops deciding: {}; see chainlog cluster status", getReason());
      }
    }
  }

  /**
   * Returns the reply to a poll, or null if the poll may enter the leader's decisions.
   *
   * @param hasOtherLiveOwner whether another process with this node id is registered and polls
   */
  public @Nullable PollReply examinePoll(Poll poll, boolean hasOtherLiveOwner, long nowMs) {
    NodeIdentity identity = poll.node().identity();
    HistoryConflict conflict = HistoryConflict.findConflict(state, poll);
    boolean wasHalted = isHalted();
    if (conflict == null) {
      consistentNodeIds.add(identity.nodeId());
      foreignNodes.remove(identity.nodeId());
    } else if (hasOtherLiveOwner && !wasHalted) {
      return new PollReply.Rejected(identity.incarnation(), conflict.description());
    } else if (conflict.kind() == HistoryConflict.Kind.NEWER) {
      newerState = newerState.isEmpty() ? conflict.description() : newerState;
    } else if (mayBeOriginal(poll.node())) {
      foreignNodes.put(identity.nodeId(), new Observation(poll, nowMs, conflict, null));
    }
    boolean areMostPollersForeign = foreignNodes.size() > consistentNodeIds.size();
    isOutnumbered =
        hasOnlyForeignData(nowMs)
            || (areMostPollersForeign
                && (isOutnumbered
                    || (hasObservedNodes(nowMs)
                        && 2L * foreignNodes.size() > countExpectedNodes())));
    followTransition(wasHalted, nowMs);
    if (isHalted()) {
      return new PollReply.Halted(recordObservation(poll, conflict, nowMs));
    }
    if (conflict == null) {
      return null;
    }
    // Controllers without a topic may have lost their disks, and then need this node's data.
    boolean mayBeNeeded =
        state.getLogIds().isEmpty() || (areMostPollersForeign && mayBeOriginal(poll.node()));
    return hasObservedNodes(nowMs) && !mayBeNeeded
        ? new PollReply.Rejected(identity.incarnation(), conflict.formatRejection())
        : new PollReply.Halted(false);
  }

  /**
   * No number of empty nodes confirms a table without logs against a node with replicas. The halt
   * is immediate, because a confirmed empty node tells clients that their topics do not exist.
   */
  private boolean hasOnlyForeignData(long nowMs) {
    return state.getLogIds().isEmpty()
        && foreignNodes.values().stream()
            .filter(node -> node.isRecent(nowMs) && !node.poll().replicas().isEmpty())
            // Clients use no node without a cluster id, so another must join to relay the adoption.
            .anyMatch(
                node -> node.poll().clusterId() != 0 || isOutnumbered || hasObservedNodes(nowMs));
  }

  /** Returns whether the process may be the node that the table means, and not a copy of it. */
  private boolean mayBeOriginal(NodeDescriptor process) {
    NodeRecord node = state.findNode(process.identity().nodeId());
    return state.getLogIds().isEmpty()
        || (node != null
            && !consistentNodeIds.contains(process.identity().nodeId())
            && (node.descriptor().peerAddress().equals(process.peerAddress())
                || node.descriptor().clientAddress().equals(process.clientAddress())));
  }

  private long countExpectedNodes() {
    return state.getNodes().stream()
        .filter(node -> node.presence() == NodeRecord.Presence.EXPECTED)
        .count();
  }

  /** Returns whether the process must send its catalog. */
  private boolean recordObservation(Poll poll, @Nullable HistoryConflict conflict, long nowMs) {
    NodeIdentity identity = poll.node().identity();
    Observation previous = observations.get(identity.nodeId());
    CatalogRecord.Stored catalog = poll.catalog();
    if (previous != null && previous.poll().node().identity().equals(identity)) {
      catalog = catalog != null ? catalog : previous.catalog();
    } else if (previous != null && nowMs - previous.timeMs() < Timeouts.LIVE_MS) {
      // Of two processes with one node id, the first counts for as long as it polls.
      duplicates.put(identity.nodeId(), new Observation(poll, nowMs, conflict, null));
      return false;
    }
    var observation = new Observation(poll, nowMs, conflict, catalog);
    observations.put(identity.nodeId(), observation);
    duplicates.values().removeIf(duplicate -> duplicate.poll().node().identity().equals(identity));
    return observation.needsCatalog();
  }

  /** Returns the change that records the halt or ends it without an operator, if one is due. */
  public List<Change> planChanges(long nowMs) {
    var next = restore;
    if (!newerState.isEmpty()) {
      next = restore.withNewerState(newerState);
    } else if ((isRestored() || restore.awaitsNodes())
        && hasObservedNodes(nowMs)
        && isTableConfirmed(nowMs)) {
      next =
          restore
              .withRestoreId(isRestored() ? restoreId : restore.restoreId())
              .withAwaitsNodes(false);
    }
    return next.equals(restore)
        ? List.of()
        : List.of(new Change.PutSettings(state.getSettings().withRestore(next)));
  }

  /**
   * A restarted node has no table, so it cannot show that a change of settings was lost. Without a
   * restore it still counts, so that a cluster whose directories were all moved needs no command.
   */
  private boolean isTableConfirmed(long nowMs) {
    return !hasConflict()
        && viewNodes(nowMs).stream()
            .allMatch(
                node -> node.isLost() || (node.isLive() && (!isRestored() || node.hasTable(1))));
  }

  private boolean hasConflict() {
    return listObservations().stream().anyMatch(observation -> observation.conflict() != null);
  }

  /** Nodes that the table lacks get this long to poll. */
  boolean hasObservedNodes(long nowMs) {
    return nowMs - observationStartMs >= Timeouts.UNREACHABLE_MS;
  }

  long getRestoreId() {
    return restoreId;
  }

  /** Returns why the leader has halted. */
  String getReason() {
    if (!newerState.isEmpty()) {
      return newerState;
    }
    return isOutnumbered
        ? "most nodes with data have another history than the controllers: "
            + Objects.requireNonNull(foreignNodes.firstEntry().getValue().conflict()).description()
        : "the controllers %s, and their table may be older than the nodes' state"
            .formatted(isRestored() ? "were restored" : "have started on a copied data directory");
  }

  /** Returns what ends the halt. */
  String formatAdvice(long nowMs) {
    List<NodeView> missingNodes = findMissingNodes(nowMs);
    if (newerState.isEmpty() && !isRestored() && !isOutnumbered && !hasConflict()) {
      return missingNodes.isEmpty()
          ? "wait until all nodes have polled"
          : Diagnosis.formatRestartAdvice(missingNodes);
    }
    return (isOutnumbered && !isRestored()
            ? "start the controllers on their own data directories, or if those are lost, "
            : "")
        + (missingNodes.isEmpty() ? "" : Diagnosis.formatRestartAdvice(missingNodes) + "; then ")
        + "run: "
        + ADOPT_COMMAND;
  }

  /**
   * Returns the cluster to adopt: that of most foreign nodes if the table is empty, else the
   * table's.
   */
  long selectClusterId() {
    long ownId = state.getSettings().clusterId();
    if (!state.getLogIds().isEmpty()) {
      return ownId;
    }
    return observations.values().stream()
        .filter(observation -> observation.conflict() != null)
        .map(observation -> observation.poll().clusterId())
        .filter(clusterId -> clusterId != 0)
        .collect(Collectors.groupingBy(Function.identity(), TreeMap::new, Collectors.counting()))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(ownId);
  }

  /** Returns the observations of the cluster to adopt. */
  List<Observation> listObservations() {
    long clusterId = selectClusterId();
    return observations.values().stream()
        .filter(observation -> observation.conflict() == null || observation.mayBelongTo(clusterId))
        .toList();
  }

  List<Observation> listDuplicates(long nowMs) {
    return duplicates.values().stream().filter(duplicate -> duplicate.isRecent(nowMs)).toList();
  }

  /** Returns the node with the newest catalog that is not older than the table. */
  Optional<Observation> selectNewestNode() {
    return listObservations().stream()
        .filter(observation -> observation.conflict() != null && observation.catalog() != null)
        .max(Comparator.comparingLong(observation -> observation.poll().stamp().version()));
  }

  Catalog selectCatalog() {
    return selectNewestNode()
        .map(Observation::catalog)
        .map(CatalogRecord.Stored::catalog)
        .orElseGet(state::createCatalog);
  }

  /** Returns the nodes of the table and of the newest catalog, removed ones included, by id. */
  SortedMap<String, NodeRecord> mergeNodeRecords() {
    var records = new TreeMap<String, NodeRecord>();
    state.getNodes().forEach(node -> records.put(node.getIdentity().nodeId(), node));
    for (Catalog.Node entry : selectCatalog().nodes()) {
      NodeRecord known = records.get(entry.nodeId());
      if (known == null
          || entry.removed()
          || known.getIdentity().storageId() != entry.storageId()) {
        records.put(entry.nodeId(), NodeRecord.restoreNode(entry));
      }
    }
    return records;
  }

  /** Returns the nodes that the table, the newest catalog or a poll shows, in order of id. */
  List<NodeView> viewNodes(long nowMs) {
    SortedMap<String, NodeRecord> records = mergeNodeRecords();
    var views = new TreeMap<String, NodeView>();
    records.forEach(
        (nodeId, node) -> {
          if (node.presence() != NodeRecord.Presence.REMOVED) {
            views.put(nodeId, createView(node, null, nowMs - observationStartMs));
          }
        });
    for (Observation observation : listObservations()) {
      Poll poll = observation.poll();
      String nodeId = poll.node().identity().nodeId();
      long timeSinceLastPollMs = nowMs - observation.timeMs() - poll.extraDelayMs();
      NodeRecord node = records.get(nodeId);
      if (node == null) {
        node = NodeRecord.createNode(poll.node());
      } else if (timeSinceLastPollMs < Timeouts.UNREACHABLE_MS) {
        node = node.registerProcess(poll.node());
      }
      views.put(nodeId, createView(node, poll, timeSinceLastPollMs));
    }
    return List.copyOf(views.values());
  }

  private static NodeView createView(
      NodeRecord node, @Nullable Poll poll, long timeSinceLastPollMs) {
    return new NodeView(node, poll, false, timeSinceLastPollMs, 0, NodeHealth.HEALTHY);
  }

  List<NodeView> findMissingNodes(long nowMs) {
    return viewNodes(nowMs).stream().filter(node -> !node.isLive() && !node.isLost()).toList();
  }
}
