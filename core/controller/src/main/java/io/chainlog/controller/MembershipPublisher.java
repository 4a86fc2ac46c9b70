package io.chainlog.controller;

import io.chainlog.controller.admin.HistoryFork;
import io.chainlog.controller.planning.SuccessionRule;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.LogRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Makes every node store its catalog again after a log has gained a {@link SuccessionRule source},
 * so that most disks contradict an earlier table. The write follows a failover instead of competing
 * with its syncs, unless the next epoch waits for it.
 */
final class MembershipPublisher {
  private static final long DELAY_MS = 500;

  /** The catalog lists all nodes and goes to all of them, so large clusters write it less often. */
  private static final long INTERVAL_MS_PER_NODE = 5;

  private final ClusterState state;
  private final Map<Integer, LogRecord> previousLogs = new HashMap<>();
  private final Set<Integer> unpublishedLogIds = new HashSet<>();

  /** By log id, the table version of the first catalog after it last gained a source. */
  private final Map<Integer, Long> catalogVersions = new HashMap<>();

  /** Nodes store their catalog at each election, which covers the changes of earlier leaders. */
  private long leadershipVersion;

  private long dueTimeMs;
  private long nextWriteTimeMs;

  MembershipPublisher(ClusterState state) {
    this.state = state;
  }

  void startLeadership(long nowMs) {
    leadershipVersion = state.getTableVersion();
    nextWriteTimeMs = nowMs;
    state.getLogs().forEach(log -> previousLogs.put(log.chain().logId(), log));
  }

  /** Follows the application of a command. */
  void handleCommit(List<Change> changes, long nowMs) {
    for (Change change : changes) {
      if (change instanceof Change.PutLog put) {
        recordLog(put.log(), nowMs);
      } else if (change instanceof Change.DeleteTopic(var topic)) {
        topic.logIds().forEach(previousLogs::remove);
        topic.logIds().forEach(catalogVersions::remove);
        topic.logIds().forEach(unpublishedLogIds::remove);
      }
    }
    if (!unpublishedLogIds.isEmpty()
        && changes.stream().anyMatch(Change.PutSettings.class::isInstance)) {
      unpublishedLogIds.forEach(logId -> catalogVersions.put(logId, state.getTableVersion()));
      unpublishedLogIds.clear();
      nextWriteTimeMs = nowMs + INTERVAL_MS_PER_NODE * state.getNodes().size();
    }
  }

  private void recordLog(LogRecord log, long nowMs) {
    int logId = log.chain().logId();
    LogRecord previous = previousLogs.put(logId, log);
    if (previous == null
        || (SuccessionRule.listSourceIds(previous).containsAll(SuccessionRule.listSourceIds(log))
            && previous.chain().epoch() / HistoryFork.EPOCHS_PER_CATALOG
                == log.chain().epoch() / HistoryFork.EPOCHS_PER_CATALOG)) {
      return;
    }
    if (unpublishedLogIds.isEmpty()) {
      dueTimeMs = Math.max(nowMs + DELAY_MS, nextWriteTimeMs);
    }
    unpublishedLogIds.add(logId);
  }

  /** Unchanged settings give the catalog a new version. */
  List<Change> planChanges(long nowMs) {
    return unpublishedLogIds.isEmpty() || nowMs < dueTimeMs
        ? List.of()
        : List.of(new Change.PutSettings(state.getSettings()));
  }

  /**
   * Returns whether the {@link SuccessionRule} allows {@code next} now. Otherwise the catalog that
   * it waits for is due at once.
   */
  boolean requestSuccession(LogRecord next, LongSupplier syncedVersion, long nowMs) {
    int logId = next.chain().logId();
    if (!SuccessionRule.requiresCatalog(state.getLog(logId), next)) {
      return true;
    }
    if (unpublishedLogIds.contains(logId)) {
      dueTimeMs = nowMs;
      return false;
    }
    return syncedVersion.getAsLong() >= catalogVersions.getOrDefault(logId, leadershipVersion);
  }
}
