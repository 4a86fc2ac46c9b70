package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ClusterTime;
import io.chainlog.cluster.admin.AdminRequest;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HeadBalanceTest {
  private final ModelCluster cluster = new ModelCluster(2);

  @Test
  void movesNoHeadToRestartedNodeWhileTimeIsPending() {
    cluster.sendAdmin(new AdminRequest.CreateTopic(ModelCluster.TOPIC, 4, 2, 1, 0, 0));
    cluster.runFor(3000);
    ModelNode running = cluster.nodes.getFirst();
    ModelNode restarted = cluster.nodes.getLast();
    restarted.killProcess();
    cluster.runFor(5000);
    running.clockSkewMs = TimeUnit.HOURS.toMillis(1);
    restarted.clockSkewMs = TimeUnit.HOURS.toMillis(2);

    restarted.startProcess();
    cluster.runFor(120_000);

    assertThat(restarted.clusterTime).isEqualTo(ClusterTime.PENDING);
    assertThat(listHeadIds()).containsOnly(running.id);
    cluster.nodes.forEach(node -> node.clockSkewMs = 0);
    cluster.waitUntil(60_000, () -> listHeadIds().contains(restarted.id));
  }

  private List<String> listHeadIds() {
    return cluster.getStatus().logs().stream().map(log -> log.members().getFirst().node()).toList();
  }
}
