package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Controllers whose table is, or may be, older than the nodes' state. */
class RestoreTest {
  private static final AdminRequest ADOPT = new AdminRequest.AdoptNodeState(false);

  private final ModelCluster cluster = ModelCluster.startCluster(4, 1, 0);
  private final ModelNode head = cluster.getMember(0);
  private final ModelNode middle = cluster.getMember(1);
  private final ModelNode tail = cluster.getMember(2);
  private final ModelNode spare = cluster.getSpare();
  private final byte[] oldSnapshot = cluster.core.createSnapshot();

  private void restoreControllers(byte[] snapshot) {
    cluster.restoreId++;
    cluster.replaceLeader(snapshot);
    cluster.runFor(5000);
  }

  private void assertRefusal(AdminRequest request, String expectedFragment) {
    assertThat(cluster.sendAdmin(request))
        .isInstanceOfSatisfying(
            AdminResponse.Failure.class,
            failure -> assertThat(failure.message()).contains(expectedFragment));
  }

  @Test
  void haltsOnOldTableUntilOperatorAdoptsNodeState() {
    cluster.sendAdmin(new AdminRequest.CreateTopic("later", 2, 3, 2, 0, 0));
    cluster.logBytes = 0;
    head.killProcess();
    cluster.endOffset = 5000;
    cluster.waitUntilChain(3000, middle, tail, spare);
    long epoch = cluster.getLog().epoch();

    cluster.replaceLeader(oldSnapshot);
    cluster.runFor(5000);
    assertThat(cluster.getStatus().halt()).contains("adopt-node-state");
    assertThat(cluster.getLog().epoch()).isEqualTo(1);

    cluster.sendAdmin(new AdminRequest.DeclareNodeLost(head.id, false));
    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);
    assertThat(cluster.getLog().epoch()).isGreaterThan(epoch);
    assertThat(cluster.getChanges()).anyMatch(change -> change.reason().contains("offset 5000"));
    assertThat(cluster.getStatus().logs())
        .extracting(LogStatus::topic)
        .containsExactly("events", "later", "later");
  }

  @Test
  void namesTopicByFirstLogIdIfEveryNodeHasRestarted() {
    cluster.sendAdmin(new AdminRequest.CreateTopic("later", 2, 3, 2, 0, 0));
    cluster.waitUntilWhole(1000);
    cluster.nodes.forEach(ModelNode::startProcess);
    restoreControllers(oldSnapshot);

    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);

    assertThat(cluster.getStatus().logs())
        .extracting(LogStatus::topic)
        .containsExactly("events", "adopted-1", "adopted-1");
  }

  @Test
  void showsPollingNodesAsUpAndRefusesToDeclareThemLost() {
    cluster.addNode();
    cluster.runFor(500);
    tail.killProcess();
    tail.startProcess();
    restoreControllers(oldSnapshot);

    ClusterStatus status = cluster.getStatus();
    assertThat(status.nodes()).hasSize(5).allMatch(node -> node.state() == NodeStatus.State.UP);
    assertThat(cluster.getLog().resolution())
        .isEqualTo("run: chainlog controller adopt-node-state");
    for (ModelNode node : cluster.nodes) {
      assertRefusal(new AdminRequest.DeclareNodeLost(node.id, false), "may be running");
    }
  }

  @Test
  void advisesNoLossBeforeNodesCouldPollNewLeader() {
    cluster.nodes.forEach(node -> node.paused = true);
    cluster.replaceLeader(oldSnapshot);
    cluster.runFor(50);

    assertThat(cluster.getLog().resolution()).startsWith("start").doesNotContain("declare-lost");
  }

  @Test
  void refusesAdoptionUntilEveryNodePolls() {
    head.killProcess();
    cluster.endOffset = 5000;
    cluster.waitUntilChain(3000, middle, tail, spare);
    List.of(middle, tail, spare).forEach(ModelNode::killProcess);
    head.startProcess();
    restoreControllers(oldSnapshot);

    assertThat(cluster.getLog().epoch()).isEqualTo(1);
    assertThat(cluster.getLog().resolution()).contains(middle.id).doesNotContain(head.id);
    assertRefusal(ADOPT, "may hold the only copy");
    assertRefusal(new AdminRequest.CreateTopic("new", 1, 1, 1, 0, 0), "stopped deciding");

    List.of(middle, tail, spare).forEach(ModelNode::startProcess);
    cluster.runFor(200);
    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);
    assertThat(cluster.getChanges()).anyMatch(change -> change.reason().contains("offset 5000"));
  }

  @Test
  void staysHaltedAfterLeaderAndInformedNodesFail() {
    head.killProcess();
    cluster.waitUntilChain(3000, middle, tail, spare);
    cluster.replaceLeader(oldSnapshot);
    cluster.runFor(500);
    cluster.nodes.forEach(ModelNode::killProcess);

    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(5000);

    assertThat(cluster.getStatus().halt()).contains("knows table version");
  }

  @Test
  void resumesWithoutOperatorIfRunningNodesConfirmTable() {
    restoreControllers(oldSnapshot);

    assertThat(cluster.getStatus().whole()).isTrue();
    assertThat(cluster.getChanges()).isEmpty();
  }

  @Test
  void neverAppliesRetentionOfStaleTable() {
    cluster.sendAdmin(new AdminRequest.SetRetention(ModelCluster.TOPIC, 1000, 0, false));
    byte[] limitedSnapshot = cluster.core.createSnapshot();
    cluster.sendAdmin(new AdminRequest.SetRetention(ModelCluster.TOPIC, 0, 0, false));
    cluster.nodes.forEach(ModelNode::startProcess);
    restoreControllers(limitedSnapshot);
    assertThat(cluster.getStatus().halt()).contains("adopt-node-state");

    cluster.sendAdmin(ADOPT);

    var response = (AdminResponse.Topics) cluster.sendAdmin(new AdminRequest.ListTopics());
    assertThat(response.topics().getFirst().retentionBytes()).isZero();
  }

  @Test
  void issuesNoEpochThatLostNodeKnows() {
    head.killProcess();
    cluster.waitUntilChain(3000, middle, tail, spare);
    long lostEpoch = cluster.getLog().epoch();
    List<ModelNode> lostNodes = List.of(middle, tail, spare);
    lostNodes.forEach(ModelNode::killProcess);
    head.startProcess();
    restoreControllers(oldSnapshot);
    lostNodes.forEach(node -> cluster.sendAdmin(new AdminRequest.DeclareNodeLost(node.id, false)));

    cluster.sendAdmin(ADOPT);
    cluster.runFor(500);
    cluster.sendAdmin(new AdminRequest.CreateTopic("new", 1, 1, 1, 0, 0));

    assertThat(cluster.getStatus().logs()).hasSize(2).allMatch(log -> log.epoch() > lostEpoch);
  }
}
