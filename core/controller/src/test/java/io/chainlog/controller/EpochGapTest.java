package io.chainlog.controller;

import static io.chainlog.cluster.ChainConfiguration.LARGE_EPOCH;
import static io.chainlog.cluster.ChainConfiguration.MIN_HISTORY_EPOCH_GAP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The gaps between a log's histories, on which Kafka's leader epochs rely. */
class EpochGapTest {
  private final ModelCluster cluster = ModelCluster.startCluster(3, 1, /* logBytes= */ 0);

  @Test
  void skipsEpochsAtAcceptedLossAfterLongOutage() {
    restartAfterOutage(LARGE_EPOCH);
    long lostEpoch = cluster.getLog().epoch();
    cluster.nodes.forEach(ModelNode::wipeDisk);
    cluster.nodes.forEach(ModelNode::startProcess);
    cluster.runFor(8000);

    cluster.acceptDataLoss(0);

    assertThat(cluster.getLog().epoch()).isGreaterThan(lostEpoch + MIN_HISTORY_EPOCH_GAP);
  }

  @Test
  void skipsEpochsAtShortestColdStart() {
    long previousEpoch = cluster.getLog().epoch();
    restartAfterOutage(3000);
    assertThat(cluster.getLog().epoch()).isGreaterThan(previousEpoch + MIN_HISTORY_EPOCH_GAP);
  }

  private void restartAfterOutage(long durationMs) {
    byte[] snapshot = cluster.core.createSnapshot();
    cluster.core.handleLeadershipLoss();
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.scheduler.skipTime(durationMs);
    cluster.restartControllers(snapshot);
    cluster.nodes.forEach(ModelNode::startProcess);
    cluster.runFor(2000);
    cluster.waitUntilWhole(20_000);
  }

  /** To the new leader, this equals a failover while its clock is 30 days ahead. */
  @Test
  void limitsSkipOfLeaderWithCurrentLog() {
    byte[] snapshot = cluster.core.createSnapshot();
    cluster.core.handleLeadershipLoss();
    cluster.scheduler.skipTime(TimeUnit.DAYS.toMillis(30));
    cluster.replaceLeader(snapshot);

    cluster.getNode("n0").startProcess();
    cluster.runFor(2000);
    cluster.waitUntilWhole(20_000);

    assertThat(cluster.getLog().epoch()).isBetween(1_000_000L, 1_000_010L);
  }
}
