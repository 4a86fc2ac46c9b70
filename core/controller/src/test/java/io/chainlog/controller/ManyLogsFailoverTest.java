package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.controller.state.ClusterState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The leader's decisions after the crash of a node that is a member of hundreds of chains. */
class ManyLogsFailoverTest {
  private final ModelCluster cluster = ModelCluster.startCluster(6, 600, 1 << 20);
  private final ModelNode lostNode = cluster.getMember(0);

  @Test
  void submitsAllFailoversBeforeTheFirstCommits() {
    ModelCluster denseCluster = ModelCluster.startCluster(4, 600, 1 << 20);
    ModelNode crashedNode = denseCluster.getMember(0);
    denseCluster.commitDelayMs = 200;

    crashedNode.killProcess();
    denseCluster.runFor(denseCluster.commitDelayMs + 50);

    assertThat(denseCluster.getStatus().logs())
        .flatMap(LogStatus::members)
        .noneMatch(member -> member.node().equals(crashedNode.id));
  }

  @Test
  void spreadsTheNewReplicasOfEachNodeOverTime() {
    lostNode.killProcess();
    int maxAddedCount = 0;
    for (int elapsedMs = 0; elapsedMs < 5000; elapsedMs += 250) {
      List<Integer> counts = cluster.nodes.stream().map(node -> node.replicas.size()).toList();
      cluster.runFor(250);
      for (int index = 0; index < counts.size(); index++) {
        int addedCount = cluster.nodes.get(index).replicas.size() - counts.get(index);
        maxAddedCount = Math.max(maxAddedCount, addedCount);
      }
    }

    assertThat(maxAddedCount).as("new replicas of one node in 250 ms").isBetween(1, 10);
    assertThat(getState().getLogs())
        .allMatch(log -> log.getMemberIds().size() == 3)
        .noneMatch(log -> log.getMemberIds().contains(lostNode.id));
  }

  @Test
  void admitsTheFirstLearnersWhileItRecruitsTheOthers() {
    cluster.commitDelayMs = 60;

    lostNode.killProcess();
    cluster.runFor(2500);

    assertThat(getState().getLogs())
        .filteredOn(log -> log.getMemberIds().size() == 3)
        .filteredOn(log -> !log.getMemberIds().contains(lostNode.id))
        .hasSizeBetween(320, 500);
  }

  private ClusterState getState() {
    return ClusterState.restoreState(cluster.core.copyState());
  }
}
