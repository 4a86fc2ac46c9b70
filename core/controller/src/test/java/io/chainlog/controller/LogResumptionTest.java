package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The request that ends a recovery's wait without declaring a disk lost. */
class LogResumptionTest {
  private static final AdminRequest RESUME =
      new AdminRequest.ResumeLog(ModelCluster.TOPIC, 0, false);

  private final ModelCluster cluster = ModelCluster.startCluster(4, 1, 0);
  private final ModelNode head = cluster.getMember(0);
  private final ModelNode middle = cluster.getMember(1);
  private final ModelNode tail = cluster.getMember(2);

  private void restartWithoutTail() {
    List.of(head, middle, tail).forEach(ModelNode::killProcess);
    List.of(head, middle).forEach(ModelNode::startProcess);
    cluster.runFor(3000);
    assertThat(cluster.getLog().state()).isEqualTo(LogStatus.State.WAITING);
  }

  @Test
  void resumesFromLongestRunningMemberAndKeepsDownNodeExpected() {
    restartWithoutTail();
    middle.replicas.get(0).position = new LogPosition(1, 1020);
    cluster.runFor(200);
    assertThat(cluster.getLog().resolution())
        .endsWith("chainlog log resume --topic events --log 0");

    assertThat(cluster.sendAdmin(RESUME).toString()).contains("resumes from " + middle.id);
    cluster.waitUntilWhole(10_000);

    assertThat(cluster.getMember(0)).isSameAs(middle);
    assertThat(cluster.getStatus().nodes())
        .noneMatch(node -> node.state() == NodeStatus.State.LOST);
  }

  @Test
  void changesNothingInPreview() {
    restartWithoutTail();

    assertThat(cluster.sendAdmin(new AdminRequest.ResumeAllLogs(true)).toString())
        .contains("offsets are assigned again", "Log events/0 resumes");
    cluster.runFor(3000);

    assertThat(cluster.getLog().active()).isFalse();
  }

  @Test
  void refusesConfirmationAfterMemberOfPreviewHasStopped() {
    restartWithoutTail();
    cluster.sendAdmin(new AdminRequest.ResumeAllLogs(true));
    var base = (AdminResponse.Revision) cluster.sendAdmin(new AdminRequest.GetRevision());
    head.killProcess();
    cluster.runFor(2000);

    cluster.assertRefusal(
        cluster.sendAdmin(
            new AdminRequest.ResumeAllLogs(false), new AdminCondition(0, base.revision(), 0)),
        "repeat the preview");
  }

  @Test
  void refusesMembersBelowRecordedCommitOffset() {
    restartWithoutTail();
    List.of(head, middle).forEach(node -> node.replicas.get(0).position = new LogPosition(1, 900));
    cluster.runFor(200);

    assertThat(cluster.getLog().resolution()).doesNotContain("log resume");
    cluster.assertRefusal(cluster.sendAdmin(RESUME), "has no wait");
  }

  @Test
  void refusesMembersWithDamagedSuffix() {
    restartWithoutTail();
    List.of(head, middle).forEach(node -> node.replicas.get(0).damagedSuffix = true);
    cluster.runFor(200);

    cluster.assertRefusal(cluster.sendAdmin(RESUME), "has no wait");
  }

  @Test
  void refusesRunningLog() {
    cluster.assertRefusal(cluster.sendAdmin(RESUME), "has no wait");
  }
}
