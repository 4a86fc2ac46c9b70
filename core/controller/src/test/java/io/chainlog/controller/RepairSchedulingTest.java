package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.LogStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs and moves on disks that hold few logs. */
class RepairSchedulingTest {
  private static final long LOG_BYTES = 40L << 30;
  private static final long DISK_BYTES = LOG_BYTES * 3 / 2;

  private static ModelCluster startCluster(int nodeCount, int logCount) {
    var cluster = ModelCluster.startCluster(nodeCount, logCount, LOG_BYTES);
    cluster.nodes.forEach(node -> node.capacityBytes = DISK_BYTES);
    cluster.runFor(500);
    return cluster;
  }

  private static ModelNode getMember(ModelCluster cluster, int log, int index) {
    return cluster.getNode(cluster.getStatus().logs().get(log).members().get(index).node());
  }

  @Test
  void repairsOneOfTwoLogsOnOneSpareAndReportsTheMissingSpace() {
    var cluster = startCluster(7, 2);
    List.of(getMember(cluster, 0, 2), getMember(cluster, 1, 2)).forEach(ModelNode::killProcess);
    cluster.runFor(120_000);

    List<LogStatus> logs = cluster.getStatus().logs();
    assertThat(logs)
        .extracting(LogStatus::state)
        .containsExactlyInAnyOrder(LogStatus.State.WHOLE, LogStatus.State.SHORT);
    assertThat(logs).anyMatch(log -> log.waitReason().matches(".*lacks 273\\d{8} bytes"));
    assertThat(cluster.copiedBytes).isEqualTo(LOG_BYTES);

    cluster.addNode().capacityBytes = DISK_BYTES;
    cluster.waitUntilWhole(60_000);
  }

  @Test
  void repairsLogOnNodeWithTheAdvisedFreeBytes() {
    var cluster = startCluster(6, 2);
    getMember(cluster, 0, 2).killProcess();
    cluster.runFor(120_000);
    long advisedBytes = Long.parseLong(cluster.getLog().resolution().replaceAll("\\D", ""));

    ModelNode node = cluster.addNode();
    node.capacityBytes = DISK_BYTES;
    node.capacityBytes += advisedBytes - node.getFreeBytes();

    cluster.waitUntilWhole(60_000);
  }

  @Test
  void commitsOnNodeWithoutSpaceAndCopiesNothingThere() {
    var cluster = startCluster(6, 2);
    List.of(getMember(cluster, 0, 1), getMember(cluster, 0, 2)).forEach(ModelNode::killProcess);
    cluster.runFor(120_000);

    assertThat(cluster.getStatus().logs())
        .extracting(LogStatus::state)
        .containsExactly(LogStatus.State.SHORT, LogStatus.State.WHOLE);
    assertThat(cluster.copiedBytes).isZero();

    cluster.addNode().capacityBytes = DISK_BYTES;
    cluster.addNode().capacityBytes = DISK_BYTES;
    cluster.waitUntilWhole(60_000);
    assertThat(cluster.copiedBytes).isEqualTo(2 * LOG_BYTES);
  }

  @Test
  void refusesAppendsBeforeTheyFillTheDiskOfAnotherLog() {
    var cluster = startCluster(6, 2);
    ModelNode head = getMember(cluster, 0, 0);
    List.of(getMember(cluster, 0, 1), getMember(cluster, 0, 2)).forEach(ModelNode::killProcess);
    for (int second = 0; second < 100; second++) {
      cluster.runFor(1000);
      if (!head.chains.get(0).repairs().outOfSpace()) {
        getMember(cluster, 0, 1).replicas.get(0).storedBytes += LOG_BYTES / 100;
      }
    }

    assertThat(cluster.getLog().state()).isEqualTo(LogStatus.State.WAITING);
    assertThat(cluster.getLog().resolution()).contains("add a node with");
    assertThat(cluster.nodes).allMatch(node -> node.getFreeBytes() > LOG_BYTES / 3);
  }

  @Test
  void keepsTargetThroughItsRestart() {
    var cluster = startCluster(6, 1);
    cluster.getMember(2).killProcess();
    cluster.waitUntil(120_000, () -> cluster.copiedBytes > LOG_BYTES * 2 / 5);
    ModelNode target = cluster.getMember(2);
    target.killProcess();
    cluster.runFor(5_000);
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(10_000);
    assertThat(cluster.getMemberIds()).hasSize(3);
    target.startProcess();
    cluster.waitUntilWhole(60_000);

    assertThat(cluster.getMemberIds()).contains(target.id);
    assertThat(cluster.copiedBytes).isEqualTo(LOG_BYTES);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3_000, 200_000})
  void keepsReservationOfRestartedTargetFromAnotherShortLog(long downtimeMs) {
    var cluster = startCluster(6, 2);
    getMember(cluster, 1, 2).killProcess();
    ModelNode target = cluster.addNode();
    target.capacityBytes = DISK_BYTES;
    target.copyBytesPerSecond /= 4;
    cluster.waitUntil(120_000, () -> cluster.copiedBytes > LOG_BYTES / 4);
    getMember(cluster, 0, 2).killProcess();
    cluster.runFor(5_000);

    // Its poll connection stays open, so it leaves the chain as a learner.
    target.running = false;
    cluster.runFor(downtimeMs);
    target.startProcess();
    cluster.runFor(200_000);

    assertThat(target.replicas).containsOnlyKeys(1);
    assertThat(cluster.getStatus().logs().get(1).state()).isEqualTo(LogStatus.State.WHOLE);
    assertThat(cluster.copiedBytes).isEqualTo(LOG_BYTES);
  }

  @Test
  void startsNoCopyToSpareWhileSilentTargetMayReturn() {
    var cluster = startCluster(3, 1);
    cluster.getMember(2).killProcess();
    ModelNode target = cluster.addNode();
    cluster.waitUntil(120_000, () -> cluster.copiedBytes > LOG_BYTES * 3 / 5);
    cluster.addNode();

    target.running = false;
    cluster.runFor(10_000);
    target.startProcess();
    cluster.waitUntilWhole(60_000);

    assertThat(cluster.copiedBytes).isEqualTo(LOG_BYTES);
  }

  @Test
  void dropsSecondLearnerInsteadOfCopyingTheLogTwice() {
    var cluster = startCluster(3, 1);
    cluster.getMember(2).killProcess();
    ModelNode target = cluster.addNode();
    cluster.waitUntil(120_000, () -> cluster.copiedBytes > LOG_BYTES / 10);
    ModelNode spare = cluster.addNode();
    target.diskStalled = true;
    cluster.waitUntil(10_000, () -> !cluster.getMemberIds().contains(target.id));
    spare.diskStalled = true;
    cluster.waitUntil(10_000, () -> spare.replicas.containsKey(0));

    target.diskStalled = false;
    cluster.waitUntil(10_000, () -> cluster.getMemberIds().contains(target.id));
    spare.diskStalled = false;
    cluster.waitUntilWhole(120_000);

    assertThat(cluster.copiedBytes).isLessThan(LOG_BYTES * 21 / 20);
  }

  @Test
  void movesNoSlowMemberToDiskThatItsLogsWillOutgrow() {
    var cluster = ModelCluster.startCluster(6, 2, LOG_BYTES / 10);
    cluster.nodes.forEach(node -> node.capacityBytes = DISK_BYTES);
    cluster.sendAdmin(new AdminRequest.SetRetention(ModelCluster.TOPIC, LOG_BYTES, 0, false));
    cluster.runFor(500);
    ModelNode slowMember = getMember(cluster, 0, 2);

    slowMember.slowness = Suspicion.Slowness.LASTING;
    cluster.runFor(30_000);
    assertThat(cluster.copiedBytes).isZero();

    slowMember.killProcess();
    cluster.waitUntil(30_000, () -> cluster.copiedBytes == LOG_BYTES / 10);
  }

  @Test
  void stopsCopyWhoseSpaceAnotherProgramTakes() {
    var cluster = startCluster(4, 1);
    ModelNode spare = cluster.getSpare();
    cluster.getMember(2).killProcess();
    cluster.waitUntil(120_000, () -> cluster.copiedBytes > LOG_BYTES / 10);
    spare.capacityBytes = LOG_BYTES / 2;
    cluster.runFor(60_000);
    assertThat(spare.getFreeBytes()).isGreaterThan(LOG_BYTES / 3);

    spare.capacityBytes = DISK_BYTES;
    cluster.waitUntilWhole(60_000);
  }

  @Test
  void movesNoReplicaToDiskThatItWouldNearlyFill() {
    var cluster = ModelCluster.startCluster(3, 4, LOG_BYTES);
    ModelNode smallNode = cluster.addNode();
    smallNode.capacityBytes = LOG_BYTES * 5 / 2;
    cluster.runFor(15_000);
    cluster.sendAdmin(new AdminRequest.Rebalance(false));
    cluster.runFor(200_000);

    assertThat(smallNode.replicas).hasSize(1);
    assertThat(cluster.getStatus().whole()).isTrue();
  }

  @Test
  void restoresDistinctRacksAfterRackReturns() {
    var cluster = new ModelCluster(0);
    for (int index = 0; index < 6; index++) {
      cluster.addNode().rack = "rack" + index % 3;
    }
    cluster.runFor(500);
    cluster.createTopic(8);
    List<ModelNode> rackNodes =
        cluster.nodes.stream().filter(node -> node.rack.equals("rack0")).toList();
    rackNodes.forEach(ModelNode::killProcess);
    cluster.runFor(10_000);
    assertThat(cluster.getStatus().whole()).isTrue();
    rackNodes.forEach(ModelNode::wipeDisk);
    rackNodes.forEach(ModelNode::startProcess);
    cluster.runFor(40_000);

    for (LogStatus log : cluster.getStatus().logs()) {
      assertThat(log.members())
          .extracting(member -> cluster.getNode(member.node()).rack)
          .containsExactlyInAnyOrder("rack0", "rack1", "rack2");
    }
  }

  @Test
  void deletesDrainedReplicaAlthoughEpochsKeepChanging() {
    var cluster = ModelCluster.startCluster(4, 1, 1 << 20);
    ModelNode drained = cluster.getMember(2);
    ModelNode restarting = cluster.getMember(1);
    cluster.sendAdmin(new AdminRequest.DrainNode(drained.id, false));
    for (int round = 0; round < 3; round++) {
      restarting.killProcess();
      restarting.startProcess();
      cluster.runFor(8_000);
    }

    assertThat(drained.replicas).isEmpty();
  }

  @Test
  void startsNoCopyThatNeedsTheNodesReserve() {
    var cluster = startCluster(4, 1);
    cluster.getSpare().capacityBytes = (long) (LOG_BYTES * 1.05) + Poll.RESERVED_DISK_BYTES / 2;
    cluster.getMember(2).killProcess();
    cluster.runFor(20_000);

    assertThat(cluster.copiedBytes).isZero();
  }

  @Test
  void keepsTargetWhileCopyLimitDelaysItsNextFetch() {
    var limited = ModelCluster.startCluster(6, 1, 1 << 20);
    for (ModelNode node : limited.nodes) {
      node.copyBytesPerSecond = 0;
      node.copyBlocker = CopyProgress.Blocker.COPY_LIMIT;
    }
    limited.getMember(2).killProcess();
    limited.runFor(5000);
    List<String> memberIds = limited.getMemberIds();
    long epoch = limited.getLog().epoch();

    limited.runFor(120_000);

    assertThat(limited.getMemberIds()).hasSize(3).isEqualTo(memberIds);
    assertThat(limited.getLog().epoch()).isEqualTo(epoch);
  }
}
