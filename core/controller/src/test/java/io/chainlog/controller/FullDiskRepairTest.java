package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullDiskRepairTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void movesLogToSparesIfMembersAndFormerMembersAreFull(int spareCount) {
    var cluster = ModelCluster.startCluster(6, 1, 1 << 20);
    for (int generation = 0; generation < 2; generation++) {
      cluster.waitUntilWhole(20_000);
      cluster.getMemberIds().forEach(id -> cluster.getNode(id).diskFull = true);
      cluster.runFor(5000);
    }
    assertThat(cluster.nodes).allMatch(node -> node.diskFull);

    for (int index = 0; index < spareCount; index++) {
      cluster.addNode();
    }

    List<String> spareIds = cluster.nodes.stream().skip(6).map(node -> node.id).toList();
    cluster.waitUntil(
        20_000,
        () ->
            cluster.getLog().active()
                && cluster.getMemberIds().size() == spareCount
                && spareIds.containsAll(cluster.getMemberIds()));
  }

  @Test
  void keepsFullMemberAsHeadUntilSpareHasCopiedLog() {
    var cluster = ModelCluster.startCluster(3, 1, 1L << 30);
    ModelNode head = cluster.getMember(0);
    List<ModelNode> spares = List.of(cluster.addNode(), cluster.addNode());
    spares.forEach(spare -> spare.copyBytesPerSecond = 0);
    spares.forEach(spare -> spare.importsHighestIdsFirst = true);

    cluster.getMemberIds().forEach(id -> cluster.getNode(id).diskFull = true);
    cluster.runFor(10_000);

    assertThat(cluster.getMemberIds()).startsWith(head.id).contains("n3", "n4").hasSize(3);
    assertThat(cluster.getLog().waitReason()).contains("the disk is full on " + head.id);
    spares.forEach(spare -> spare.copyBytesPerSecond = 1L << 30);
    cluster.waitUntil(
        10_000, () -> cluster.getLog().active() && !cluster.getMemberIds().contains(head.id));
  }

  @Test
  void advisesFreeingSpaceOnFullHolderOfShortChain() {
    var cluster = ModelCluster.startCluster(3, 1, 1L << 30);
    ModelNode tail = cluster.getMember(2);

    tail.diskFull = true;
    cluster.runFor(10_000);

    assertThat(cluster.getStatus().logs().getFirst().resolution())
        .isEqualTo("free disk space on " + tail.id + ", or start or add a node");
  }

  @Test
  void readmitsFullHolderThatAloneHasWholeLog() {
    var cluster = ModelCluster.startCluster(3, 1, 1L << 30);
    ModelNode head = cluster.getMember(0);
    cluster.nodes.forEach(node -> node.diskFull = true);
    cluster.addNode().importsHighestIdsFirst = true;
    cluster.addNode().importsHighestIdsFirst = true;
    cluster.nodes.forEach(node -> node.copyBytesPerSecond = 0);
    cluster.runFor(10_000);
    head.killProcess();
    cluster.waitUntil(
        10_000, () -> cluster.getLog().active() && !cluster.getMemberIds().contains(head.id));

    head.startProcess();
    cluster.runFor(10_000);

    assertThat(cluster.getMemberIds())
        .as("members after the restart")
        .filteredOn(id -> cluster.getNode(id).diskFull)
        .hasSize(1);
  }
}
