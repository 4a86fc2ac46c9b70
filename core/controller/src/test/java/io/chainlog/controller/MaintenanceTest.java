package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Grants to stop nodes, and changes of the chain length. */
class MaintenanceTest {
  private final ModelCluster cluster = ModelCluster.startCluster(5, 1, 1 << 20);
  private final ModelNode head = cluster.getMember(0);
  private final ModelNode middle = cluster.getMember(1);
  private final ModelNode tail = cluster.getMember(2);

  private static AdminRequest createRequest(ModelNode node) {
    return new AdminRequest.BeginMaintenance(node.id, "", 60_000);
  }

  @Test
  void grantsOneOfConcurrentRequestsForOneChain() {
    var responses = new ArrayList<AdminResponse>();

    List.of(head, middle, tail)
        .forEach(node -> cluster.core.handleAdmin(createRequest(node), responses::add));
    cluster.runFor(100);

    assertThat(responses).hasSize(3).filteredOn(AdminResponse.Result.class::isInstance).hasSize(1);
    assertThat(
            ((AdminResponse.StopSafety)
                    cluster.sendAdmin(new AdminRequest.CheckSafeToStop(tail.id)))
                .safe())
        .isFalse();
    cluster.sendAdmin(new AdminRequest.EndMaintenance(head.id, ""));
    assertThat(cluster.sendAdmin(createRequest(tail))).isInstanceOf(AdminResponse.Result.class);
  }

  @Test
  void copiesNothingWhileNodeRestartsAcrossLeaderChange() {
    cluster.sendAdmin(createRequest(tail));
    tail.killProcess();
    cluster.runFor(1000);
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(30_000);

    tail.startProcess();

    cluster.waitUntilChain(3000, head, middle, tail);
    assertThat(cluster.copiedBytes).isZero();
  }

  @Test
  void readmitsRestartedNodeAfterItsWarmUp() {
    cluster.sendAdmin(createRequest(tail));
    tail.killProcess();
    cluster.runFor(3000);
    assertThat(cluster.getLog().resolution())
        .startsWith("start " + tail.id)
        .endsWith("end-maintenance " + tail.id);

    tail.warmingUp = true;
    tail.startProcess();
    cluster.runFor(20_000);

    assertThat(cluster.getMemberIds()).containsExactly(head.id, middle.id);
    assertThat(cluster.getLog().waitReason()).endsWith("rejoins after its warm-up");
    tail.warmingUp = false;
    cluster.waitUntilChain(3000, head, middle, tail);
    assertThat(cluster.copiedBytes).isZero();
  }

  @Test
  void readmitsNodeDuringWarmUpIfChainCannotCommit() {
    cluster.sendAdmin(createRequest(tail));
    tail.killProcess();
    cluster.runFor(3000);
    tail.warmingUp = true;
    tail.startProcess();
    cluster.runFor(3000);

    middle.killProcess();
    cluster.runFor(1000);

    assertThat(cluster.getLog().active()).isTrue();
    assertThat(cluster.getMemberIds()).contains(head.id, tail.id);
  }

  @Test
  void replacesNodeOnceGrantHasExpired() {
    cluster.sendAdmin(createRequest(tail));
    tail.killProcess();

    cluster.runFor(61_000);

    cluster.waitUntilWhole(5000);
  }

  @Test
  void replacesOnlyTheMemberThatFailsDuringMaintenance() {
    cluster.sendAdmin(createRequest(tail));
    tail.killProcess();
    cluster.runFor(3000);

    middle.killProcess();
    cluster.runFor(10_000);

    assertThat(cluster.getLog().active()).isTrue();
    assertThat(cluster.getMemberIds()).hasSize(2).doesNotContain(middle.id, tail.id);
  }

  @Test
  void refusesRackWithTwoMembersOfOneChain() {
    for (ModelNode node : List.of(middle, tail)) {
      node.rack = "r1";
      node.killProcess();
      node.startProcess();
      cluster.runFor(1000);
    }

    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.BeginMaintenance("", "r1", 1000)),
        "would have 1 serving members");
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.BeginMaintenance("", "r1", 1000)),
        "request maintenance for each of the nodes");
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.BeginMaintenance("", "r2", 1000)),
        "no node is in rack 'r2'");
  }

  @Test
  void raisesAndLowersChainLength() {
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.SetChainLength(ModelCluster.TOPIC, 5, 4, false)),
        "has 3 members");

    for (int chainLength : List.of(5, 2)) {
      cluster.sendAdmin(new AdminRequest.SetChainLength(ModelCluster.TOPIC, chainLength, 2, false));
      cluster.waitUntil(
          10_000,
          () -> cluster.getMemberIds().size() == chainLength && cluster.getStatus().whole());
    }
  }

  @Test
  void keepsDrainingMemberWhileItsReplacementIsInMaintenance() {
    cluster.nodes.forEach(node -> node.copyBytesPerSecond = 0);
    cluster.sendAdmin(new AdminRequest.DrainNode(tail.id, false));
    cluster.waitUntil(5000, () -> cluster.getMemberIds().size() == 4 && cluster.getLog().active());
    ModelNode replacement = cluster.getMember(3);
    for (ModelNode node : List.of(middle, replacement)) {
      assertThat(cluster.sendAdmin(createRequest(node))).isInstanceOf(AdminResponse.Result.class);
    }
    replacement.copyBytesPerSecond = 1 << 30;
    cluster.runFor(5000);
    assertThat(cluster.getMemberIds()).contains(tail.id);

    cluster.sendAdmin(new AdminRequest.EndMaintenance(middle.id, ""));
    cluster.waitUntilChain(5000, head, middle, replacement);
  }

  @Test
  void keepsLastCompleteMemberOfShortenedChain() {
    cluster.logBytes++;
    cluster.nodes.forEach(node -> node.copyBytesPerSecond = 0);
    tail.replicas.get(0).storedBytes++;
    cluster.runFor(20);
    cluster.sendAdmin(new AdminRequest.SetChainLength(ModelCluster.TOPIC, 1, 1, false));
    middle.killProcess();
    cluster.runFor(3000);

    assertThat(cluster.getChanges())
        .isNotEmpty()
        .allMatch(change -> change.members().contains(tail.id));
    assertThat(cluster.getMemberIds()).containsExactly(tail.id);
  }

  @Test
  void refusesMinimumChainLengthThatNeedsNodeInMaintenance() {
    var smallCluster = ModelCluster.startCluster(3, 1, 0);
    var request = new AdminRequest.SetChainLength(ModelCluster.TOPIC, 3, 3, false);
    smallCluster.sendAdmin(new AdminRequest.BeginMaintenance("n2", "", 60_000));

    smallCluster.assertRefusal(smallCluster.sendAdmin(request), "maintenance");
    smallCluster.assertRefusal(
        smallCluster.sendAdmin(new AdminRequest.CreateTopic("other", 1, 3, 3, 0, 0)),
        "only 2 nodes");

    smallCluster.sendAdmin(new AdminRequest.EndMaintenance("n2", ""));
    assertThat(smallCluster.sendAdmin(request)).isInstanceOf(AdminResponse.Result.class);
  }

  @Test
  void replacesDrainingNodeThatRestartsInMaintenance() {
    var drained = ModelCluster.startCluster(3, 1, 1 << 20);
    ModelNode node = drained.getMember(2);
    drained.sendAdmin(new AdminRequest.DrainNode(node.id, false));
    assertThat(drained.sendAdmin(new AdminRequest.BeginMaintenance(node.id, "", 600_000)))
        .isInstanceOf(AdminResponse.Result.class);
    node.killProcess();
    drained.runFor(2000);
    node.startProcess();
    drained.waitUntil(20_000, () -> drained.getMemberIds().contains(node.id));
    ModelNode spare = drained.addNode();

    drained.waitUntil(20_000, () -> !drained.getMemberIds().contains(node.id));
    drained.waitUntilWhole(20_000);

    assertThat(drained.getMemberIds()).contains(spare.id).doesNotContain(node.id);
  }

  @Test
  void namesTheCommandIfAChainHasNoMemberToSpare() {
    cluster.logBytes = 0;
    cluster.sendAdmin(new AdminRequest.CreateTopic("pair", 1, 2, 2, 0, 0));
    cluster.waitUntilWhole(5000);
    String nodeId = cluster.getStatus().logs().getLast().members().getFirst().node();

    cluster.assertRefusal(
        cluster.sendAdmin(createRequest(cluster.getNode(nodeId))),
        "chainlog topic set-chain-length pair 3");
  }
}
