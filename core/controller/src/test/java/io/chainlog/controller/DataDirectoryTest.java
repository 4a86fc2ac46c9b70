package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import org.junit.jupiter.api.Test;

/** Nodes that start on a copy of their directory, or on an empty one. */
class DataDirectoryTest {
  private static ModelCluster startChain(int nodeCount, int chainLength) {
    var cluster = new ModelCluster(nodeCount);
    cluster.sendAdmin(
        new AdminRequest.CreateTopic(ModelCluster.TOPIC, 1, chainLength, chainLength, 0, 0));
    cluster.endOffset = 1000;
    cluster.waitUntilWhole(2000);
    cluster.runFor(2000);
    return cluster;
  }

  private static void restartAtOtherAddress(ModelNode node) {
    node.host += "-moved";
    node.startProcess();
  }

  private static ModelNode copyNode(ModelCluster cluster, ModelNode original) {
    var copy = new ModelNode(cluster, original.id);
    copy.identity = original.identity;
    copy.clusterId = original.clusterId;
    copy.catalog = original.catalog;
    return copy;
  }

  private static void declareLost(ModelCluster cluster, ModelNode node) {
    assertThat(cluster.sendAdmin(new AdminRequest.DeclareNodeLost(node.id, false)))
        .isInstanceOf(AdminResponse.Result.class);
  }

  private static void resumeWaitingLog(ModelCluster cluster) {
    cluster.waitUntil(10_000, () -> cluster.getLog().resolution().contains("log resume"));
    cluster.sendAdmin(new AdminRequest.ResumeLog(ModelCluster.TOPIC, 0, false));
    cluster.waitUntilWhole(5000);
  }

  @Test
  void refusesCopyOfSoleMemberWhileOriginalIsCutOff() {
    var cluster = startChain(1, 1);
    ModelNode original = cluster.getMember(0);
    long epoch = cluster.getLog().epoch();
    original.cutOffFromController = true;

    ModelNode copy = copyNode(cluster, original);
    restartAtOtherAddress(copy);
    cluster.runFor(5000);

    assertThat(copy.tableVersion).isZero();
    assertThat(copy.relayOnlyReason).contains("may be a copy", "declare-lost n0");
    original.cutOffFromController = false;
    cluster.waitUntilWhole(2000);
    assertThat(cluster.getLog().epoch()).isEqualTo(epoch);
  }

  @Test
  void refusesCopyOfSoleMemberAfterOutageOfRunningControllers() {
    var cluster = startChain(1, 1);
    ModelNode original = cluster.getMember(0);
    original.cutOffFromController = true;
    cluster.core.handleLeadershipLoss();
    cluster.runFor(10_000);
    cluster.core.handleLeadershipGain();
    ModelNode copy = copyNode(cluster, original);

    restartAtOtherAddress(copy);
    cluster.runFor(5000);

    assertThat(copy.tableVersion).isZero();
  }

  @Test
  void startsNoEpochOnCopyOfSoleMemberThatAdvertisesSameAddress() {
    var cluster = startChain(1, 1);
    ModelNode original = cluster.getMember(0);
    original.cutOffFromController = true;
    ModelNode copy = copyNode(cluster, original);
    copy.replicas.computeIfAbsent(0, _ -> new ModelNode.Replica()).position =
        original.replicas.get(0).position;

    copy.startProcess();
    cluster.runFor(5000);

    assertThat(cluster.getLog().members()).isEmpty();
    assertThat(cluster.getLog().resolution()).contains("log accept-data-loss", "log resume");
  }

  @Test
  void refusesFileCopyOfSoleMemberAtSameAddressUntilWholeClusterRestarts() {
    var cluster = startChain(1, 1);
    ModelNode original = cluster.getMember(0);
    original.cutOffFromController = true;
    ModelNode copy = copyNode(cluster, original);
    copy.directoryFingerprint++;

    copy.startProcess();
    cluster.runFor(5000);

    assertThat(copy.tableVersion).isZero();
    assertThat(copy.relayOnlyReason).contains("may be a copy", "restart all controllers");
    copy.killProcess();
    cluster.restartControllers(cluster.core.createSnapshot());
    original.cutOffFromController = false;
    original.directoryFingerprint = copy.directoryFingerprint;
    original.startProcess();
    resumeCopiedCluster(cluster);
  }

  @Test
  void refusesCopyOfSoleMemberAfterColdStartIfAnotherNodeHasNotMoved() {
    var cluster = startChain(2, 1);
    ModelNode member = cluster.getMember(0);
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.restartControllers(cluster.core.createSnapshot());
    member.host += "-moved";

    cluster.nodes.forEach(ModelNode::startProcess);
    cluster.runFor(10_000);

    assertThat(member.rejection).contains("may be a copy");
    declareLost(cluster, member);
    member.startProcess();
    resumeWaitingLog(cluster);
  }

  @Test
  void admitsMovedSoleMemberThatShutDownUnderEarlierLeader() {
    var cluster = startChain(2, 1);
    ModelNode member = cluster.getMember(0);
    cluster.nodes.forEach(node -> node.stopping = true);
    cluster.runFor(500);
    cluster.nodes.forEach(ModelNode::shutDownProcess);
    cluster.runFor(500);
    cluster.replaceLeader(cluster.core.createSnapshot());
    member.directoryFingerprint++;

    cluster.nodes.forEach(ModelNode::startProcess);
    cluster.runFor(10_000);

    assertThat(member.rejection).isNullOrEmpty();
    cluster.waitUntilWhole(5000);
  }

  @Test
  void admitsSoleMemberOfRestoredCluster() {
    var cluster = startChain(2, 1);
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.restartControllers(cluster.core.createSnapshot());
    cluster.nodes.forEach(node -> node.directoryFingerprint++);

    cluster.nodes.forEach(ModelNode::startProcess);
    resumeCopiedCluster(cluster);

    assertThat(cluster.nodes).allMatch(node -> node.tableVersion > 0);
  }

  private static void resumeCopiedCluster(ModelCluster cluster) {
    cluster.runFor(5000);
    assertThat(cluster.getStatus().halt()).contains("are copies");
    cluster.sendAdmin(new AdminRequest.ResumeAllLogs(false));
    cluster.waitUntilWhole(5000);
  }

  /** Only a running node relays {@code declare-lost}. */
  @Test
  void keepsOnlyNodeRunningAfterAddressChange() {
    var cluster = startChain(1, 1);
    ModelNode node = cluster.getMember(0);

    restartAtOtherAddress(node);
    cluster.runFor(5000);

    assertThat(node.rejection).isNull();
    assertThat(node.relayOnlyReason).contains("may be a copy", "declare-lost n0");
    assertThat(node.tableVersion).isZero();
  }

  @Test
  void stopsPossibleCopyIfAnotherNodeCanRelay() {
    var cluster = startChain(2, 1);
    ModelNode node = cluster.getMember(0);

    restartAtOtherAddress(node);
    cluster.runFor(5000);

    assertThat(node.rejection).contains("may be a copy", "declare-lost " + node.id);
  }

  @Test
  void resumesOnNodeWhoseDivergedReplicaWasDeleted() {
    var cluster = startChain(1, 1);
    ModelNode lost = cluster.getMember(0);
    ModelNode diverged = cluster.addNode();
    cluster.runFor(2000);
    diverged.replicas.computeIfAbsent(0, _ -> new ModelNode.Replica()).diverged = true;
    cluster.runFor(3000);
    lost.killProcess();
    cluster.runFor(2000);
    declareLost(cluster, lost);
    cluster.runFor(2000);
    assertThat(cluster.getLog().resolution()).contains("delete-replica", "--node " + diverged.id);

    cluster.sendAdmin(new AdminRequest.DeleteReplica(ModelCluster.TOPIC, 0, diverged.id, false));
    cluster.runFor(2000);
    cluster.acceptDataLoss(0);

    cluster.waitUntilChain(5000, diverged);
  }

  @Test
  void admitsCrashedSoleMemberAtOtherAddressOnceDeclaredLost() {
    var cluster = startChain(1, 1);
    ModelNode node = cluster.getMember(0);
    node.killProcess();
    restartAtOtherAddress(node);
    cluster.waitUntil(5000, () -> node.relayOnlyReason != null);

    declareLost(cluster, node);
    node.startProcess();

    resumeWaitingLog(cluster);
  }

  @Test
  void admitsSoleMemberAtOtherAddressAfterShutdown() {
    var cluster = startChain(1, 1);
    ModelNode node = cluster.getMember(0);
    node.stopping = true;
    cluster.runFor(500);
    node.shutDownProcess();

    restartAtOtherAddress(node);

    cluster.waitUntilWhole(2000);
  }

  @Test
  void waitsForIntactDirectoryInsteadOfTrustingOneRestartedDisk() {
    var cluster = startChain(2, 2);
    ModelNode node = cluster.getMember(1);
    var identity = node.identity;
    var replica = node.replicas.get(0);
    restartWithEmptyDirectory(cluster, node);

    node.killProcess();
    node.identity = identity;
    node.replicas.put(0, replica);
    node.startProcess();

    cluster.waitUntilWhole(5000);
  }

  @Test
  void resumesFromOneRestartedDiskOnceEarlierDirectoryIsDeclaredLost() {
    var cluster = startChain(2, 2);
    ModelNode node = cluster.getMember(1);
    restartWithEmptyDirectory(cluster, node);

    declareLost(cluster, node);
    cluster.runFor(1000);
    assertThat(cluster.getStatus().logs().getFirst().waitReason())
        .contains("only the restarted disk");
    cluster.sendAdmin(new AdminRequest.ResumeLog("events", 0, false));

    cluster.waitUntilWhole(5000);
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.DeclareNodeLost(node.id, false)), "may be running");
  }

  @Test
  void refusesLossOfCurrentDirectoryAfterPreviewOfEarlierOne() {
    var cluster = startChain(2, 2);
    ModelNode node = cluster.getMember(1);
    restartWithEmptyDirectory(cluster, node);
    var confirmation = new AdminRequest.DeclareNodeLost(node.id, false);
    AdminCondition condition = previewLoss(cluster, node);
    node.killProcess();
    cluster.runFor(5000);

    cluster.assertRefusal(cluster.sendAdmin(confirmation, condition), "repeat the preview");
    assertThat(cluster.sendAdmin(confirmation, previewLoss(cluster, node)))
        .isInstanceOf(AdminResponse.Result.class);
  }

  private static AdminCondition previewLoss(ModelCluster cluster, ModelNode node) {
    cluster.sendAdmin(new AdminRequest.DeclareNodeLost(node.id, true));
    var current = (AdminResponse.Revision) cluster.sendAdmin(new AdminRequest.GetRevision());
    return new AdminCondition(0, current.revision(), 0);
  }

  private static void restartWithEmptyDirectory(ModelCluster cluster, ModelNode node) {
    cluster.nodes.forEach(ModelNode::killProcess);
    node.wipeDisk();
    cluster.nodes.forEach(ModelNode::startProcess);
    cluster.runFor(5000);

    assertThat(cluster.getLog().active()).isFalse();
    assertThat(cluster.getLog().resolution())
        .contains("earlier data directory", "declare-lost " + node.id);
  }
}
