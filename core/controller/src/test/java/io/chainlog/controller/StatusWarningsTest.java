package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StatusWarningsTest {
  @Test
  void warnsWhileSpareNodeIsDown() {
    var cluster = ModelCluster.startCluster(4, 1, 0);
    ModelNode spare = cluster.getSpare();
    assertThat(cluster.getStatus().warnings()).isEmpty();

    spare.killProcess();
    cluster.runFor(10_000);

    assertThat(cluster.getStatus().whole()).isTrue();
    assertThat(cluster.getStatus().warnings())
        .singleElement()
        .asString()
        .contains("down: " + spare.id);
    spare.startProcess();
    cluster.waitUntil(10_000, () -> cluster.getStatus().warnings().isEmpty());
  }

  @Test
  void warnsUntilChainIsOnDistinctRacks() {
    var cluster = new ModelCluster(0);
    for (int index = 0; index < 3; index++) {
      cluster.addNode().rack = "rack" + index % 2;
    }
    cluster.runFor(1000);
    cluster.createTopic(1);
    assertThat(cluster.getStatus().warnings())
        .singleElement()
        .asString()
        .contains("one rack or host: events/0");

    cluster.addNode().rack = "rack2";

    cluster.waitUntil(300_000, () -> cluster.getStatus().warnings().isEmpty());
    assertThat(cluster.getMemberIds()).contains("n3");
  }
}
