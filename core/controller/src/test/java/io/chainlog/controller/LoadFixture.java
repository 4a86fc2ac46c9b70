package io.chainlog.controller;

import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.Reconfiguration;
import java.util.List;

/** A model cluster whose nodes report four cores that are 10% busy. */
abstract class LoadFixture {
  static final long LOG_BYTES = 1L << 30;

  ModelCluster cluster;

  /** Starts a log for each of {@code appendRates}. */
  void startCluster(int nodeCount, long... appendRates) {
    cluster = ModelCluster.startCluster(nodeCount, appendRates.length, LOG_BYTES);
    cluster.nodes.forEach(node -> node.setUtilization(4, 10, 0));
    for (int logId = 0; logId < appendRates.length; logId++) {
      cluster.appendRatesByLogId.put(logId, appendRates[logId]);
    }
  }

  ModelNode addNode(int coreCount) {
    ModelNode node = cluster.addNode();
    node.setUtilization(coreCount, 10, 0);
    return node;
  }

  static List<String> listMemberIds(LogStatus log) {
    return log.members().stream().map(LogStatus.Replica::node).toList();
  }

  static List<String> listStandbyIds(LogStatus log) {
    return log.otherReplicas().stream().map(LogStatus.Replica::node).toList();
  }

  List<String> listHeadIds() {
    return cluster.getStatus().logs().stream().map(log -> log.members().getFirst().node()).toList();
  }

  List<Reconfiguration> listPlannedChanges() {
    return cluster.getChanges().stream()
        .filter(change -> change.kind() == Reconfiguration.Kind.PLANNED)
        .toList();
  }
}
