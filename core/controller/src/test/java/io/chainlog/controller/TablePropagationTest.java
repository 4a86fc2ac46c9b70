package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.testkit.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Decisions that wait until the nodes have a version of the table. */
class TablePropagationTest {
  private final ModelCluster cluster = ModelCluster.startCluster(3, 1, 0);

  @Test
  void reusesNameOnlyAfterEveryNodeKnowsItsDeletion() {
    var create = new AdminRequest.CreateTopic(ModelCluster.TOPIC, 1, 2, 2, 0, 0);
    ModelNode head = cluster.getMember(0);
    head.cutOffFromController = true;
    cluster.sendAdmin(new AdminRequest.DeleteTopic(ModelCluster.TOPIC, false));
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(60_000);
    cluster.assertRefusal(
        cluster.sendAdmin(create), "[%s] have not confirmed the deletion".formatted(head.id));

    head.cutOffFromController = false;
    assertThat(cluster.sendAdmin(create)).isInstanceOf(AdminResponse.Result.class);
  }

  @Test
  @ExpectedFailure(bug = "deleted-name", message = "creation beside a dead node")
  void reusesNameWhileANodeIsDead() {
    cluster.getMember(2).killProcess();
    cluster.sendAdmin(new AdminRequest.DeleteTopic(ModelCluster.TOPIC, false));
    cluster.runFor(60_000);

    assertThat(cluster.sendAdmin(new AdminRequest.CreateTopic(ModelCluster.TOPIC, 1, 2, 2, 0, 0)))
        .as("creation beside a dead node")
        .isInstanceOf(AdminResponse.Result.class);
  }

  @Test
  void confirmsLiftedLimitOnlyAfterNodesHaveSyncedIt() {
    var lift = new AdminRequest.SetRetention(ModelCluster.TOPIC, 0, 0, false);
    cluster.sendAdmin(new AdminRequest.SetRetention(ModelCluster.TOPIC, 1000, 0, false));
    cluster.nodes.forEach(node -> node.failsCatalogWrites = true);
    cluster.assertRefusal(cluster.sendAdmin(lift), "a restore of the controllers could undo");

    cluster.nodes.forEach(node -> node.failsCatalogWrites = false);
    assertThat(cluster.sendAdmin(lift)).isInstanceOf(AdminResponse.Result.class);
  }

  @Test
  void givesNewNodeNoReplicaUntilOthersHaveSyncedItsRegistration() {
    cluster.nodes.forEach(node -> node.failsCatalogWrites = true);
    cluster.getMember(2).killProcess();
    ModelNode added = cluster.addNode();
    cluster.runFor(10_000);
    assertThat(added.replicas).isEmpty();
    assertThat(cluster.getStatus().warnings())
        .anyMatch(warning -> warning.contains(added.id + " gets no replica"));

    cluster.nodes.forEach(node -> node.failsCatalogWrites = false);
    cluster.waitUntilWhole(10_000);
  }

  @Test
  void namesTheDisksWhoseCatalogsARecruitWaitsFor() {
    ModelNode spare = cluster.addNode();
    cluster.runFor(1000);
    ModelNode head = cluster.getMember(0);
    List.of(head, cluster.getMember(1)).forEach(node -> node.failsCatalogWrites = true);
    cluster.getMember(2).killProcess();
    cluster.runFor(10_000);

    assertThat(cluster.getMemberIds()).doesNotContain(spare.id);
    assertThat(cluster.getLog().resolution()).contains("disks of", head.id);

    head.failsCatalogWrites = false;
    cluster.waitUntilWhole(1000);
  }

  @Test
  void givesNewNodeNoReplicaUntilItHasSyncedCatalog() {
    cluster.getMember(2).killProcess();
    ModelNode added = cluster.addNode();
    added.failsCatalogWrites = true;
    cluster.runFor(10_000);

    assertThat(added.replicas).isEmpty();
    assertThat(cluster.getStatus().warnings())
        .anyMatch(warning -> warning.contains("because it has not stored the catalog"));
    added.failsCatalogWrites = false;
    cluster.waitUntilWhole(10_000);
  }

  @Test
  void readmitsLostHolderThatCannotWriteCatalog() {
    ModelNode tail = cluster.getMember(2);
    tail.killProcess();
    cluster.runFor(5000);
    assertThat(cluster.sendAdmin(new AdminRequest.DeclareNodeLost(tail.id, false)))
        .isInstanceOf(AdminResponse.Result.class);

    tail.failsCatalogWrites = true;
    tail.startProcess();

    cluster.waitUntilWhole(10_000);
  }

  @Test
  void countsNoEmptyDiskAsConfirmationOfOldTable() {
    byte[] backup = cluster.core.createSnapshot();
    cluster.nodes.forEach(ModelNode::killProcess);
    List.of(cluster.getMember(1), cluster.getMember(2)).forEach(ModelNode::wipeDisk);
    cluster.logCurrent = false;
    cluster.replaceLeader(backup);
    cluster.nodes.forEach(ModelNode::startProcess);
    cluster.runFor(10_000);

    assertThat(cluster.getStatus().halt()).contains("adopt-node-state");
  }
}
