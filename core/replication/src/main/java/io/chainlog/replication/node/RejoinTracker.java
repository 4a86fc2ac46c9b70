package io.chainlog.replication.node;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.replication.ChainTable;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The logs that still miss this node after its restart. An orchestrator that waits for them before
 * it stops the next node leaves every chain as it found it. A replica that was still copying does
 * not count, so a long copy delays no restart.
 */
final class RejoinTracker {
  private final NodeIdentity identity;
  private final ChainTable table;
  private final Set<Integer> awaitedLogIds;

  RejoinTracker(NodeIdentity identity, ChainTable table, Collection<Integer> completeLogIds) {
    this.identity = identity;
    this.table = table;
    awaitedLogIds = new TreeSet<>(completeLogIds);
  }

  /** Follows an update of the table. A log that has stopped waiting never waits again. */
  void handleTableUpdate() {
    awaitedLogIds.removeIf(this::hasRecovered);
  }

  List<Integer> listAwaitedLogIds() {
    return List.copyOf(awaitedLogIds);
  }

  private boolean hasRecovered(int logId) {
    ChainConfiguration chain = table.findChain(logId);
    TopicDescriptor topic = table.findTopicOfLog(logId);
    if (chain == null || topic == null) {
      return true;
    }
    List<NodeIdentity> serving =
        chain.members().stream()
            .filter(member -> member.state() == ChainMember.State.SERVING)
            .map(ChainMember::identity)
            .toList();
    return serving.contains(identity)
        || serving.stream().filter(member -> !member.nodeId().equals(identity.nodeId())).count()
            >= topic.chainLength();
  }
}
