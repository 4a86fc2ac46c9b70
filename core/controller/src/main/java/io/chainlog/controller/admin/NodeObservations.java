package io.chainlog.controller.admin;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.CatalogRecord;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.NodeHealth;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.ReplicaView;
import io.chainlog.controller.planning.Timeouts;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.EpochRecord;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.NodeRecord;
import io.chainlog.controller.state.RestoreRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the nodes have reported to a halted leader, and the cluster that those reports describe. */
final class NodeObservations {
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
      return conflict != null && catalog == null && hasStamp();
    }

    boolean hasStamp() {
      return poll.stamp().version() > 0;
    }
  }

  /** While further nodes keep starting, a halt waits for them. */
  private static final long ARRIVAL_WAIT_MS = 2000;

  private final ClusterState state;

  /** By node id, since the start of the halt. */
  private final SortedMap<String, Observation> observations = new TreeMap<>();

  /** The processes that poll under the node id of an observed one, by that id. */
  private final SortedMap<String, Observation> duplicates = new TreeMap<>();

  private long observationStartMs;
  private long lastArrivalMs;

  NodeObservations(ClusterState state) {
    this.state = state;
  }

  void restartObservation(long nowMs) {
    observationStartMs = nowMs;
    observations.clear();
    duplicates.clear();
  }

  /** The catalog of a lost node must not count, because it may be that of a restored copy. */
  void removeLostNodes(long nowMs) {
    observations.values().removeIf(observation -> isLost(observation, nowMs));
  }

  private boolean isLost(Observation observation, long nowMs) {
    NodeRecord node = state.findNode(observation.getNodeId());
    return node != null && isLostInHalt(node) && !observation.isRecent(nowMs);
  }

  /** Returns whether the process must send its catalog. */
  boolean recordObservation(Poll poll, @Nullable HistoryConflict conflict, long nowMs) {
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
    if (previous == null) {
      lastArrivalMs = nowMs;
    }
    var observation = new Observation(poll, nowMs, conflict, catalog);
    observations.put(identity.nodeId(), observation);
    duplicates.values().removeIf(duplicate -> duplicate.poll().node().identity().equals(identity));
    return observation.needsCatalog();
  }

  boolean hasConflict() {
    return listObservations().stream().anyMatch(observation -> observation.conflict() != null);
  }

  /** Nodes that the table lacks get this long to poll. */
  boolean hasObservedNodes(long nowMs) {
    return nowMs - observationStartMs >= Timeouts.UNREACHABLE_MS;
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
      } else {
        records.put(
            entry.nodeId(),
            known.withExclusions(entry.removedStorageIds(), entry.abandonedEpoch()));
      }
    }
    return records;
  }

  /** Returns the nodes that the table, the newest catalog or a poll shows, in order of id. */
  List<NodeView> viewNodes(long nowMs) {
    SortedMap<String, NodeRecord> records = mergeNodeRecords();
    if (!canConfirmTable()) {
      records.replaceAll((_, node) -> revokeEarlierLoss(node));
    }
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
      } else if (node.hasRemoved(poll.node().identity().storageId())
          || node.hasAbandonedEpoch(poll)) {
        continue;
      } else if (timeSinceLastPollMs < Timeouts.UNREACHABLE_MS) {
        node = node.registerProcess(poll.node().withSite(node.descriptor().site()));
      }
      views.put(nodeId, createView(node, poll, timeSinceLastPollMs));
    }
    return List.copyOf(views.values());
  }

  /**
   * Returns whether no node contradicts the table, and most of its nodes may still report a
   * catalog. One of those has each catalog that {@link TablePropagation} has waited for.
   */
  boolean canConfirmTable() {
    RestoreRecord restore = state.getSettings().restore();
    if (!restore.newerState().isEmpty() || hasConflict()) {
      return false;
    }
    long missingCount = countMissingCatalogs();
    return missingCount == 0
        || state.getNextLogId() == 0
        || 2 * missingCount < listWitnesses().size();
  }

  /** Returns whether most witnesses have polled with a catalog, and none contradicts the table. */
  boolean hasCatalogMajority() {
    List<NodeRecord> witnesses = listWitnesses();
    long catalogCount =
        witnesses.stream()
            .filter(node -> observations.containsKey(node.getIdentity().nodeId()))
            .filter(node -> hasValidCatalog(node, /* requiresCatalog= */ true))
            .count();
    return canConfirmTable() && 2 * catalogCount > witnesses.size();
  }

  boolean expectsFurtherNodes(long nowMs) {
    return nowMs - lastArrivalMs < ARRIVAL_WAIT_MS;
  }

  /**
   * Returns the lowest id for new logs. A node that is down or lacks its catalog may have known
   * further ones.
   */
  int computeMinLogId(int nextLogId, long nowMs) {
    return countMissingCatalogs() == 0 && findMissingNodes(nowMs).isEmpty()
        ? nextLogId
        : nextLogId + Adoption.SKIPPED_LOG_ID_COUNT;
  }

  private long countMissingCatalogs() {
    // The nodes of release 1.0.0 have no catalogs.
    boolean requiresCatalog = observations.values().stream().anyMatch(Observation::hasStamp);
    return listWitnesses().stream().filter(node -> !hasValidCatalog(node, requiresCatalog)).count();
  }

  List<NodeRecord> listWitnesses() {
    return state.getNodes().stream()
        .filter(node -> !node.joining())
        .filter(node -> node.presence() == NodeRecord.Presence.EXPECTED || isLostWitness(node))
        .toList();
  }

  private boolean hasValidCatalog(NodeRecord node, boolean requiresCatalog) {
    Observation observation = observations.get(node.getIdentity().nodeId());
    return observation == null
        ? !isLostWitness(node)
        : EpochRecord.isSameStorage(node.getIdentity(), observation.poll().node().identity())
            && (observation.hasStamp() || !requiresCatalog);
  }

  private boolean isLostWitness(NodeRecord node) {
    return isLostInHalt(node)
        || (node.presence() == NodeRecord.Presence.LOST
            && state
                .getSettings()
                .restore()
                .missingCatalogNodeIds()
                .contains(node.getIdentity().nodeId()));
  }

  private boolean isLostInHalt(NodeRecord node) {
    return node.presence() == NodeRecord.Presence.LOST
        && state.getSettings().restore().lostNodeIds().contains(node.getIdentity().nodeId());
  }

  /** A node that was lost before the halt may have returned, and hold the only copy of entries. */
  private NodeRecord revokeEarlierLoss(NodeRecord node) {
    return node.presence() == NodeRecord.Presence.LOST && !isLostInHalt(node)
        ? node.withPresence(NodeRecord.Presence.EXPECTED)
        : node;
  }

  private static NodeView createView(
      NodeRecord node, @Nullable Poll poll, long timeSinceLastPollMs) {
    return new NodeView(node, poll, false, timeSinceLastPollMs, 0, NodeHealth.HEALTHY, false);
  }

  List<NodeView> findMissingNodes(long nowMs) {
    return viewNodes(nowMs).stream().filter(node -> !node.isLive() && !node.isLost()).toList();
  }

  /** Returns the table's logs with the reports of the latest polls, in order of log id. */
  List<ChainView> viewChains(long nowMs) {
    var nodesById = new HashMap<String, NodeView>();
    var reportsByNodeId = new HashMap<String, Map<Integer, ReplicaReport>>();
    for (NodeView node : viewNodes(nowMs)) {
      nodesById.put(node.getId(), node);
      if (node.poll() != null) {
        var reports = new HashMap<Integer, ReplicaReport>();
        node.poll().replicas().forEach(report -> reports.put(report.logId(), report));
        reportsByNodeId.put(node.getId(), reports);
      }
    }
    var views = new ArrayList<ChainView>();
    for (LogRecord log : state.getLogs()) {
      int logId = log.chain().logId();
      var replicas = new TreeMap<String, ReplicaView>();
      for (String nodeId : log.chain().holders()) {
        NodeView node = nodesById.get(nodeId);
        ReplicaReport report = reportsByNodeId.getOrDefault(nodeId, Map.of()).get(logId);
        if (node != null) {
          replicas.put(
              nodeId,
              new ReplicaView(
                  node,
                  report,
                  new ReplicaView.Durations(0, 0, 0, 0, 0),
                  /* avoided= */ false,
                  report != null && log.hasDiscarded(node.getIdentity(), report),
                  /* awaitsCatalog= */ false));
        }
      }
      views.add(
          new ChainView(
              log,
              state.getTopicOfLog(log).value(),
              state.getLogVersion(logId),
              state.getSettings().restore().baseEpoch(),
              state.getCommitOffset(logId),
              /* epochAgeMs= */ 0,
              /* correlatedPollTimeout= */ false,
              /* headAgeMs= */ Long.MAX_VALUE,
              /* shortMs= */ 0,
              /* backoffMs= */ 0,
              replicas));
    }
    return views;
  }
}
