package io.chainlog.controller;

import io.chainlog.controller.admin.HistoryFork;
import io.chainlog.controller.planning.SuccessionRule;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.LogRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Makes every node store its catalog again after a node has become eligible for a log, and tracks
 * which nodes the {@link SuccessionRule} admits.
 */
final class MembershipPublisher {
  /** The catalog lists all nodes and goes to all of them, so large clusters write it less often. */
  private static final long INTERVAL_MS_PER_NODE = 5;

  /** Finding the synced version reads every node's poll, so a large cluster skips some polls. */
  private static final int NODES_PER_CHECK_INTERVAL_MS = 100;

  private final ClusterState state;

  /** By log id and node id, the table version since which that node is eligible. */
  private final Map<Integer, Map<String, Long>> eligibilityVersions = new HashMap<>();

  private final Map<Integer, Long> previousEpochs = new HashMap<>();

  /** The table version at which this leader last made the nodes store their catalogs. */
  private long publishedVersion;

  /** The last {@link #publishedVersion} that half of the nodes have synced. */
  private long syncedVersion;

  /** The first {@link #publishedVersion} above {@link #syncedVersion}, if there is one. */
  private long awaitedVersion;

  private boolean hasPendingWrite;
  private boolean isUrgent;
  private long nextWriteTimeMs;
  private long nextCheckTimeMs;

  MembershipPublisher(ClusterState state) {
    this.state = state;
  }

  /** Nodes store their catalog at each election, which covers the changes of earlier leaders. */
  void startLeadership(long nowMs) {
    state.getLogs().forEach(this::recordLog);
    recordPublication(nowMs);
    nextCheckTimeMs = nowMs;
  }

  /** Follows the application of a command. */
  void handleCommit(List<Change> changes, long nowMs) {
    for (Change change : changes) {
      if (change instanceof Change.PutLog put) {
        recordLog(put.log());
      } else if (change instanceof Change.DeleteTopic(var topic)) {
        topic.logIds().forEach(eligibilityVersions::remove);
        topic.logIds().forEach(previousEpochs::remove);
      }
    }
    if (hasPendingWrite && changes.stream().anyMatch(MembershipPublisher::writesCatalog)) {
      recordPublication(nowMs + INTERVAL_MS_PER_NODE * state.getNodes().size());
    }
  }

  private static boolean writesCatalog(Change change) {
    return change instanceof Change.PutSettings || change instanceof Change.PutTopic;
  }

  private void recordLog(LogRecord log) {
    int logId = log.chain().logId();
    Set<String> eligibleIds = SuccessionRule.listEligibleIds(log);
    Map<String, Long> versions = eligibilityVersions.computeIfAbsent(logId, _ -> new HashMap<>());
    versions.keySet().retainAll(eligibleIds);
    boolean hasNewNode = versions.size() < eligibleIds.size();
    eligibleIds.forEach(nodeId -> versions.putIfAbsent(nodeId, state.getTableVersion()));
    Long previousEpoch = previousEpochs.put(logId, log.chain().epoch());
    if (hasNewNode
        || (previousEpoch != null
            && previousEpoch / HistoryFork.EPOCHS_PER_CATALOG
                != log.chain().epoch() / HistoryFork.EPOCHS_PER_CATALOG)) {
      hasPendingWrite = true;
    }
  }

  private void recordPublication(long earliestNextTimeMs) {
    publishedVersion = state.getTableVersion();
    awaitedVersion = awaitedVersion > syncedVersion ? awaitedVersion : publishedVersion;
    hasPendingWrite = false;
    isUrgent = false;
    nextWriteTimeMs = earliestNextTimeMs;
  }

  /** Unchanged settings give the catalog a new version. */
  List<Change> planChanges(long nowMs) {
    boolean isDue = nowMs >= nextWriteTimeMs || (isUrgent && syncedVersion == publishedVersion);
    return hasPendingWrite && isDue
        ? List.of(new Change.PutSettings(state.getSettings()))
        : List.of();
  }

  /** Lifts the interval for a pending write. It still follows the sync of the previous one. */
  void expediteWrite() {
    isUrgent = hasPendingWrite;
  }

  /** Returns whether half of the nodes have synced a further write since the last call. */
  boolean detectSync(LongSupplier syncedTableVersion, long nowMs) {
    if (syncedVersion == publishedVersion || nowMs < nextCheckTimeMs) {
      return false;
    }
    nextCheckTimeMs = nowMs + state.getNodes().size() / NODES_PER_CHECK_INTERVAL_MS;
    long version = syncedTableVersion.getAsLong();
    if (version < awaitedVersion) {
      return false;
    }
    syncedVersion = version >= publishedVersion ? publishedVersion : awaitedVersion;
    awaitedVersion = publishedVersion;
    return true;
  }

  /** Returns whether half of the nodes have synced a catalog with the log's topic. */
  boolean hasPublishedLog(int logId) {
    return eligibilityVersions.getOrDefault(logId, Map.of()).values().stream()
        .anyMatch(version -> version <= syncedVersion);
  }

  /** Returns whether the {@link SuccessionRule} lets the node be a member of the next epoch. */
  boolean admitsNode(LogRecord log, String nodeId) {
    Long version = eligibilityVersions.getOrDefault(log.chain().logId(), Map.of()).get(nodeId);
    return version != null
        && (version <= syncedVersion || SuccessionRule.hasBeenAdmitted(log, nodeId));
  }
}
