package io.chainlog.controller.admin;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.SuccessionRule;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.EpochRecord;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.NodeRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Finds the cases in which polls that agree with the table do not confirm it, because the polling
 * nodes may have been rolled back together with the controllers. No process registers during a
 * halt, so the table still describes the processes and directories from before it.
 */
final class RollbackSigns {
  private final Set<String> runningNodeIds = new HashSet<>();
  private final Set<String> originalNodeIds = new HashSet<>();
  private final Set<String> copiedNodeIds = new HashSet<>();
  private final ClusterState state;

  RollbackSigns(ClusterState state, List<NodeView> nodes) {
    this.state = state;
    for (NodeView node : nodes) {
      NodeRecord recorded = state.findNode(node.getId());
      if (recorded == null || node.poll() == null || !node.isPolling()) {
        continue;
      }
      NodeDescriptor process = node.poll().node();
      if (recorded.getIdentity().equals(process.identity())) {
        runningNodeIds.add(node.getId());
      }
      if (EpochRecord.isSameStorage(recorded.getIdentity(), process.identity())) {
        (recorded.descriptor().sharesDirectory(process) ? originalNodeIds : copiedNodeIds)
            .add(node.getId());
      }
    }
  }

  /**
   * Returns whether most {@code witnesses} are the processes that the table names. Their disks are
   * no snapshots, so one of them has each catalog that half of the nodes have synced.
   */
  boolean haveMostKeptRunning(List<NodeRecord> witnesses) {
    long runningCount =
        witnesses.stream()
            .filter(node -> runningNodeIds.contains(node.getIdentity().nodeId()))
            .count();
    return 2 * runningCount > witnesses.size();
  }

  boolean haveAllSourcesRestarted(LogRecord log) {
    return SuccessionRule.listSourceIds(log).stream().noneMatch(runningNodeIds::contains);
  }

  /** Returns the polling sources of the logs that have none on its original files. */
  SortedSet<String> listCopiedSourceIds() {
    var nodeIds = new TreeSet<String>();
    if (!copiedNodeIds.isEmpty()) {
      for (LogRecord log : state.getLogs()) {
        Set<String> sourceIds = SuccessionRule.listSourceIds(log);
        if (sourceIds.stream().noneMatch(originalNodeIds::contains)) {
          sourceIds.stream().filter(copiedNodeIds::contains).forEach(nodeIds::add);
        }
      }
    }
    return nodeIds;
  }
}
