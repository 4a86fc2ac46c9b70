package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.StateCodec;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  private static final long LOG_BYTES = 4L << 30;
  private static final AdminRequest ACCEPT_LOSS =
      new AdminRequest.AcceptDataLoss(ModelCluster.TOPIC, 0, 0, 0, false);

  private final ModelCluster cluster = ModelCluster.startCluster(4, 1, LOG_BYTES);
  private final ModelNode head = cluster.getMember(0);
  private final ModelNode middle = cluster.getMember(1);
  private final ModelNode tail = cluster.getMember(2);
  private final ModelNode spare = cluster.getSpare();

  private void killChain() {
    List.of(head, middle, tail).forEach(ModelNode::killProcess);
  }

  private void startOnRebuiltDirectory(ModelNode node, long endOffset, long commitOffset) {
    var replica = new ModelNode.Replica();
    replica.position = new LogPosition(1, endOffset);
    replica.commitLag = endOffset - commitOffset;
    replica.storedBytes = LOG_BYTES;
    replica.damagedSuffix = true;
    replica.rebuilt = true;
    node.wipeDisk();
    node.replicas.put(0, replica);
    node.startProcess();
  }

  private void assertWaiting(String expectedResolution) {
    cluster.runFor(8000);
    assertThat(cluster.getLog().state()).isEqualTo(LogStatus.State.WAITING);
    assertThat(cluster.getLog().active()).isFalse();
    assertThat(cluster.getLog().resolution()).contains(expectedResolution);
  }

  @Test
  void resumesColdStartInSameOrderWithLeaseWait() {
    killChain();
    cluster.replaceLeader(cluster.core.createSnapshot());
    List.of(head, middle, tail).forEach(ModelNode::startProcess);
    cluster.runFor(10);
    cluster.waitUntilWhole(1000);
    assertThat(cluster.getMemberIds()).containsExactly(head.id, middle.id, tail.id);
    assertThat(head.chains.get(0).requiresLeaseWait()).isTrue();
  }

  @Test
  void choosesLongerOfTwoRestartedDisks() {
    killChain();
    head.replicas.get(0).position = new LogPosition(1, 500);
    head.startProcess();
    tail.startProcess();
    assertWaiting("declare-lost " + middle.id);
    cluster.sendAdmin(new AdminRequest.DeclareNodeLost(middle.id, false));

    cluster.waitUntilChain(1000, tail, head);
  }

  @Test
  void prefersIntactMembersToLongerRebuiltReplica() {
    killChain();
    startOnRebuiltDirectory(spare, 1010, 1000);
    head.wipeDisk();
    head.startProcess();
    assertWaiting(tail.id);

    middle.startProcess();
    tail.startProcess();
    cluster.waitUntil(5000, () -> cluster.getLog().active());

    assertThat(cluster.getMember(0)).isSameAs(middle);
  }

  @Test
  void makesIntactMemberReferenceIfOnlyRebuiltReplicaHasRequestIds() {
    killChain();
    startOnRebuiltDirectory(head, 1000, 1000);
    cluster.runFor(2000);
    for (ModelNode member : List.of(middle, tail)) {
      member.replicas.get(0).complete = false;
      member.replicas.get(0).storedBytes = 0;
      member.startProcess();
    }
    cluster.waitUntil(20_000, () -> cluster.getLog().active());
    assertThat(cluster.getMember(0)).isNotSameAs(head);
  }

  @Test
  void waitsForAcceptanceIfRebuiltReplicaProvesLaterCommit() {
    killChain();
    startOnRebuiltDirectory(head, 1500, 1500);
    tail.wipeDisk();
    tail.startProcess();
    cluster.runFor(2000);
    middle.startProcess();
    assertWaiting("accept-data-loss");
    cluster.endOffset = 1500;
    cluster.acceptDataLoss(0);
    cluster.waitUntilWhole(20_000);
    assertThat(cluster.getMember(0)).isSameAs(head);
  }

  @Test
  void acceptsLossFromIntactMemberThatReachesCommitOffsetOfRebuiltReplica() {
    killChain();
    startOnRebuiltDirectory(head, 1010, 1000);
    middle.startProcess();
    assertWaiting(tail.id);
    cluster.acceptDataLoss(0);
    assertThat(cluster.getMember(0)).isSameAs(middle);
  }

  @ParameterizedTest
  @ValueSource(longs = {1000, 1010})
  void neverResumesAdoptedLogFromRebuiltReplica(long rebuiltCommitOffset) {
    killChain();
    startOnRebuiltDirectory(head, 1010, rebuiltCommitOffset);
    cluster.runFor(2000);
    cluster.replaceLeader(StateCodec.encodeSnapshot(new ClusterState().createSnapshot()));
    List.of(middle, tail).forEach(ModelNode::startProcess);
    cluster.runFor(5000);
    cluster.sendAdmin(new AdminRequest.AdoptNodeState(List.of(), false, false, true));
    if (rebuiltCommitOffset > cluster.endOffset) {
      assertWaiting("accept-data-loss");
    } else {
      cluster.waitUntil(5000, () -> cluster.getLog().active());
      assertThat(cluster.getMember(0)).isNotSameAs(head);
    }
  }

  @Test
  void trustsOneRestartedDiskOnlyAfterOthersAreAccountedFor() {
    killChain();
    middle.startProcess();
    head.wipeDisk();
    head.startProcess();
    assertWaiting("chainlog node declare-lost " + tail.id);

    cluster.sendAdmin(new AdminRequest.DeclareNodeLost(tail.id, true));
    assertWaiting("declare-lost");
    cluster.sendAdmin(new AdminRequest.DeclareNodeLost(tail.id, false));
    assertWaiting("chainlog node declare-lost " + head.id);
    cluster.sendAdmin(new AdminRequest.DeclareNodeLost(head.id, false));
    assertWaiting("chainlog log resume");
    cluster.sendAdmin(new AdminRequest.ResumeLog("events", 0, false));
    cluster.waitUntilWhole(10_000);
    assertThat(cluster.getMember(0)).isSameAs(middle);
  }

  @Test
  void requiresAcceptanceToResumeBelowRecordedCommitOffset() {
    killChain();
    middle.replicas.get(0).position = new LogPosition(1, 400);
    head.wipeDisk();
    tail.wipeDisk();
    List.of(head, middle, tail).forEach(ModelNode::startProcess);
    assertWaiting("chainlog log accept-data-loss --topic events --log 0");

    var preview =
        (AdminResponse.Result)
            cluster.sendAdmin(new AdminRequest.AcceptDataLoss(ModelCluster.TOPIC, 0, 0, 0, true));
    assertThat(preview.effects().getFirst()).contains("600 committed entries");
    assertThat(preview.effects()).contains("--yes requires --resume-offset 400.");
    assertWaiting("accept-data-loss");
    cluster.endOffset = 400;
    cluster.acceptDataLoss(0);
    cluster.waitUntilWhole(10_000);
    assertThat(cluster.getMember(0)).isSameAs(middle);
    assertThat(cluster.getLog().commitOffset()).isEqualTo(400);
  }

  /** Leaves the middle at offset 400 as the only replica that is up, and the tail's disk intact. */
  private void loseAllButShortMiddle() {
    killChain();
    middle.replicas.get(0).position = new LogPosition(1, 400);
    head.wipeDisk();
    List.of(head, middle).forEach(ModelNode::startProcess);
    cluster.runFor(2000);
    cluster.sendAdmin(new AdminRequest.DeclareNodeLost(tail.id, false));
    assertWaiting("accept-data-loss");
    cluster.endOffset = 400;
  }

  @Test
  void refusesToLoseMoreThanWasPreviewed() {
    loseAllButShortMiddle();
    AdminRequest confirmation = cluster.previewDataLoss(400);
    middle.killProcess();
    assertThat(cluster.sendAdmin(confirmation).toString())
        .contains("would now resume at offset 0, below the accepted offset 400");
    middle.startProcess();
    assertWaiting("accept-data-loss");
    assertThat(cluster.sendAdmin(confirmation)).isInstanceOf(AdminResponse.Result.class);
  }

  @Test
  void keepsReplicaWithDiscardedEntriesUntilOperatorDeletesIt() {
    loseAllButShortMiddle();
    cluster.acceptDataLoss(0);
    cluster.waitUntilWhole(10_000);
    cluster.replaceLeader(cluster.core.createSnapshot());
    tail.startProcess();
    cluster.runFor(100_000);
    spare.killProcess();
    cluster.runFor(5000);
    assertThat(tail.replicas.get(0).position).isEqualTo(new LogPosition(1, 1000));
    assertThat(cluster.getLog().resolution()).contains("delete-replica", tail.id);

    cluster.sendAdmin(new AdminRequest.DeleteReplica(ModelCluster.TOPIC, 0, tail.id, false));
    cluster.waitUntilWhole(10_000);
    assertThat(cluster.getMemberIds()).contains(tail.id);
  }

  @Test
  void resumesFencedLogOnNodeWhoseDiscardedReplicaWasDeleted() {
    loseAllButShortMiddle();
    List.of(head, spare).forEach(ModelNode::killProcess);
    cluster.acceptDataLoss(0);
    assertThat(cluster.getLog().otherReplicas()).isEmpty();
    tail.startProcess();
    assertWaiting("declare-lost");
    cluster.sendAdmin(new AdminRequest.DeclareNodeLost(spare.id, false));
    assertWaiting("delete-replica");
    cluster.sendAdmin(new AdminRequest.DeleteReplica(ModelCluster.TOPIC, 0, tail.id, false));
    cluster.waitUntilChain(5000, middle, tail);
  }

  @Test
  void reportsHeadWithoutMajorityContactAsWaiting() {
    head.majorityContact = false;
    cluster.runFor(200);
    assertThat(cluster.getLog().state()).isEqualTo(LogStatus.State.WAITING);
    assertThat(cluster.getLog().waitReason()).contains(head.id, "admits no appends");
    head.majorityContact = true;
    cluster.waitUntilWhole(200);
  }

  @Test
  void refusesDataLossOnLogThatDoesNotWait() {
    assertThat(cluster.sendAdmin(ACCEPT_LOSS)).isInstanceOf(AdminResponse.Failure.class);
  }

  @Test
  void waitsForAllReportsWhenSuffixWasDamaged() {
    killChain();
    head.replicas.get(0).damagedSuffix = true;
    head.startProcess();
    middle.startProcess();
    assertWaiting(tail.id);
    tail.startProcess();
    cluster.waitUntilWhole(1000);
  }

  @Test
  void restoresLogFromSyncingSurvivorAndFormerMember() {
    spare.copyBytesPerSecond = 0;
    middle.killProcess();
    cluster.waitUntilChain(2000, head, tail, spare);
    cluster.endOffset = 2000;
    cluster.runFor(200);
    head.killProcess();
    tail.killProcess();
    assertWaiting("if the copy is blocked");
    assertThat(cluster.getMemberIds()).containsExactly(spare.id);

    middle.startProcess();
    cluster.waitUntilChain(1000, middle, spare);
    assertThat(cluster.getChanges().getLast().reason()).contains("offset 2000");
  }

  @Test
  void previewsWhatIsLostWhenOnlyAnIncompleteReplicaSurvives() {
    spare.copyBytesPerSecond = 0;
    middle.killProcess();
    cluster.waitUntilChain(2000, head, tail, spare);
    cluster.endOffset = 2000;
    cluster.runFor(200);
    head.killProcess();
    tail.killProcess();
    assertWaiting("accept-data-loss");
    // The fenced log recruits learners, and one node must remain without a replica.
    for (int index = 0; index < 4; index++) {
      cluster.addNode();
    }
    cluster.runFor(200);

    var preview =
        (AdminResponse.Result)
            cluster.sendAdmin(new AdminRequest.AcceptDataLoss(ModelCluster.TOPIC, 0, 0, 0, true));

    assertThat(String.join("\n", preview.effects()))
        .contains(
            "gives up 1 entries that have no intact copy: offsets 0 to 0",
            "a retry of one can be appended again",
            "--yes requires --lost-entries 1.",
            "Node " + head.id + " is not up");
  }

  @Test
  void resumesEmptyLogWhenEveryDiskIsLost() {
    killChain();
    cluster.runFor(2000);
    for (ModelNode node : List.of(head, middle, tail)) {
      cluster.sendAdmin(new AdminRequest.DeclareNodeLost(node.id, false));
    }
    assertWaiting("accept-data-loss");
    cluster.endOffset = 0;
    cluster.logBytes = 0;
    ModelNode added = cluster.addNode();
    cluster.acceptDataLoss(0);
    cluster.waitUntilChain(2000, spare, added);
  }

  @Test
  void deletesDivergedReplicaOnlyOnCommand() {
    tail.replicas.get(0).diverged = true;
    cluster.runFor(100_000);
    assertThat(cluster.getMemberIds()).containsExactly(head.id, middle.id, spare.id);
    assertThat(tail.replicas).containsKey(0);
    cluster.sendAdmin(new AdminRequest.DeleteReplica(ModelCluster.TOPIC, 0, tail.id, false));
    assertThat(tail.replicas).isEmpty();
  }

  @Test
  void excludesReturningHolderOfLostRangeWithCurrentMarkerAndLaggingCommitOffset() {
    spare.killProcess();
    var replica = new ModelNode.Replica();
    replica.position = head.replicas.get(0).position;
    replica.commitLag = replica.position.offset();
    spare.replicas.put(0, replica);
    // Every member now reports a missing range.
    cluster.logBytes++;
    cluster.runFor(1000);
    assertThat(cluster.getLog().active()).isTrue();
    assertThat(
            cluster.sendAdmin(new AdminRequest.AcceptDataLoss(ModelCluster.TOPIC, 0, 0, 1, false)))
        .isInstanceOf(AdminResponse.Result.class);

    spare.startProcess();
    cluster.runFor(3000);

    assertThat(cluster.getLog().active()).isTrue();
    assertThat(cluster.getLog().otherReplicas())
        .extracting(LogStatus.Replica::state)
        .containsExactly(LogStatus.ReplicaState.DIVERGED);
    assertThat(cluster.getStatus().warnings())
        .anyMatch(
            warning -> warning.startsWith("diverged") && warning.contains("/0 on " + spare.id));
  }

  @Test
  void waitsForIntactMemberBehindTwoOldDisks() {
    killChain();
    tail.replicas.get(0).position = new LogPosition(1, 1050);
    List.of(head, middle).forEach(ModelNode::startProcess);
    assertWaiting("chainlog node declare-lost " + tail.id);

    tail.startProcess();
    cluster.waitUntilChain(1000, tail, head, middle);
  }

  @Test
  void refusesOlderHistoryWithHigherOffsetThanPreview() {
    // The next head must lack the offsets from 200 on, or they have committed.
    cluster.endOffset = 200;
    cluster.runFor(1000);
    head.killProcess();
    cluster.waitUntilWhole(60_000);
    List.of(middle, tail, spare).forEach(ModelNode::killProcess);
    head.replicas.get(0).position = new LogPosition(1, 600);
    head.replicas.get(0).commitLag = 400;
    middle.replicas.get(0).position = new LogPosition(2, 400);
    List.of(tail, spare).forEach(ModelNode::wipeDisk);
    cluster.nodes.forEach(ModelNode::startProcess);
    assertWaiting("accept-data-loss");
    var base = (AdminResponse.Revision) cluster.sendAdmin(new AdminRequest.GetRevision());
    var preview = new AdminRequest.AcceptDataLoss(ModelCluster.TOPIC, 0, 0, 0, true);
    assertThat(cluster.sendAdmin(preview).toString()).contains("--resume-offset 400");
    middle.killProcess();
    cluster.runFor(3000);
    var confirmation =
        new AdminRequest.AcceptDataLoss(ModelCluster.TOPIC, 0, 200, 0, false, base.revision());

    cluster.assertRefusal(cluster.sendAdmin(confirmation), "epoch 1, offset 600, before");
    assertThat(cluster.sendAdmin(preview).toString()).contains("gives up offsets 200 to 599");
    cluster.assertRefusal(
        cluster.sendAdmin(confirmation, new AdminCondition(0, base.revision(), 0)),
        "is based on revision");
    cluster.acceptDataLoss(200);
  }

  @Test
  void refusesLossThatHasGrownSinceItsPreview() {
    loseAllButShortMiddle();
    var base = (AdminResponse.Revision) cluster.sendAdmin(new AdminRequest.GetRevision());
    var preview = new AdminRequest.AcceptDataLoss(ModelCluster.TOPIC, 0, 0, 0, true);
    cluster.sendAdmin(preview);
    recoverAndLoseLongerSuffix();
    var confirmation =
        new AdminRequest.AcceptDataLoss(ModelCluster.TOPIC, 0, 400, 0, false, base.revision());

    cluster.assertRefusal(cluster.sendAdmin(confirmation), "repeat the preview");
    cluster.sendAdmin(preview);
    cluster.assertRefusal(
        cluster.sendAdmin(confirmation, new AdminCondition(0, base.revision(), 0)),
        "is based on revision");
    cluster.acceptDataLoss(400);
  }

  @Test
  void refusesToConfirmLargerPreviewOfOtherOperator() {
    loseAllButShortMiddle();
    AdminRequest outdatedConfirmation = cluster.previewDataLoss(400);
    recoverAndLoseLongerSuffix();
    AdminRequest currentConfirmation = cluster.previewDataLoss(400);
    var current = (AdminResponse.Revision) cluster.sendAdmin(new AdminRequest.GetRevision());
    AdminRequest legacyConfirmation =
        AdminJson.decodeRequest(
            """
            {"type":"AcceptDataLoss","topic":"events","log":0,"min_resume_offset":400,"preview":false}
            """);

    for (var condition :
        List.of(AdminCondition.NONE, new AdminCondition(0, current.revision(), 0))) {
      cluster.assertRefusal(
          cluster.sendAdmin(legacyConfirmation, condition), "requires preview_revision");
      cluster.assertRefusal(
          cluster.sendAdmin(outdatedConfirmation, condition), "is based on revision");
    }

    assertThat(cluster.sendAdmin(currentConfirmation)).isInstanceOf(AdminResponse.Result.class);
  }

  private void recoverAndLoseLongerSuffix() {
    spare.killProcess();
    cluster.endOffset = 2000;
    tail.startProcess();
    cluster.waitUntilWhole(20_000);
    cluster.runFor(2000);
    killChain();
    middle.replicas.get(0).position = new LogPosition(1, 400);
    middle.startProcess();
    cluster.runFor(2000);
  }

  @Test
  void refusesLossWhosePreviewPrecedesAdoption() {
    loseAllButShortMiddle();
    var preview = new AdminRequest.AcceptDataLoss(ModelCluster.TOPIC, 0, 0, 0, true);
    cluster.sendAdmin(preview);
    cluster.restoreId++;
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.nodes.forEach(ModelNode::startProcess);
    cluster.runFor(3000);
    assertThat(cluster.sendAdmin(new AdminRequest.AdoptNodeState(List.of(), false, false, true)))
        .isInstanceOf(AdminResponse.Result.class);
    cluster.endOffset = 2000;
    cluster.waitUntilWhole(20_000);
    spare.killProcess();
    cluster.runFor(20_000);
    killChain();
    middle.replicas.get(0).position = new LogPosition(1, 400);
    middle.startProcess();
    cluster.runFor(2000);

    var confirmation = new AdminRequest.AcceptDataLoss(ModelCluster.TOPIC, 0, 400, 0, false);
    cluster.assertRefusal(cluster.sendAdmin(confirmation), "has run since the last preview");
    cluster.acceptDataLoss(400);
  }

  @Test
  void previewsUnknownEntryCountOfTopicWhoseMembersAreCutOff() {
    var preview = new AdminRequest.DeleteTopic(ModelCluster.TOPIC, true);
    assertThat(cluster.sendAdmin(preview).toString()).doesNotContain("may have more");

    cluster.nodes.forEach(node -> node.cutOffFromController = true);
    cluster.runFor(2000);

    assertThat(cluster.sendAdmin(preview).toString()).contains("may have more");
  }

  @Test
  void refusesRevisionOfLossPreviewThatRollbackHasErased() {
    loseAllButShortMiddle();
    byte[] snapshot = cluster.core.createSnapshot();
    AdminRequest confirmation = cluster.previewDataLoss(0);

    cluster.restartControllers(snapshot);
    cluster.runFor(5000);
    // The preview of another operator must not validate the earlier revision.
    cluster.sendAdmin(new AdminRequest.AcceptDataLoss(ModelCluster.TOPIC, 0, 0, 0, true));

    cluster.assertRefusal(cluster.sendAdmin(confirmation), "is based on revision");
  }

  @Test
  void refusesLossWithoutRevisionAfterRollbackHasErasedItsPreview() {
    loseAllButShortMiddle();
    byte[] snapshot = cluster.core.createSnapshot();
    cluster.sendAdmin(new AdminRequest.AcceptDataLoss(ModelCluster.TOPIC, 0, 0, 0, true));

    cluster.restartControllers(snapshot);
    cluster.runFor(5000);

    cluster.assertRefusal(cluster.sendAdmin(ACCEPT_LOSS), "have no preview of this loss");
  }

  @Test
  void givesUpNoRangeOfRunningHolderThatHeadHasNotReached() {
    List.of(head, middle, tail).forEach(node -> node.copyBlocker = CopyProgress.Blocker.NO_SOURCE);
    cluster.isolateFromNodes(spare);
    var replica = new ModelNode.Replica();
    replica.position = head.replicas.get(0).position;
    replica.commitLag = replica.position.offset();
    spare.replicas.put(0, replica);
    cluster.logBytes++;
    cluster.runFor(3000);
    var request = new AdminRequest.AcceptDataLoss(ModelCluster.TOPIC, 0, 0, 1, true);
    cluster.assertRefusal(cluster.sendAdmin(request), "does not wait for data");

    cluster.nodes.forEach(node -> node.comparedHolders = List.of(spare.identity));
    cluster.runFor(200);
    assertThat(cluster.sendAdmin(request).toString()).contains("gives up 1 entries");
  }

  @Test
  void keepsDivergedReplicaWhileNoOtherHasItsCommittedOffsets() {
    spare.killProcess();
    tail.replicas.get(0).diverged = true;
    cluster.waitUntilChain(5000, head, middle);
    // Both members now report a missing range, which only the diverged replica holds.
    cluster.logBytes++;
    cluster.runFor(3000);
    var deletion = new AdminRequest.DeleteReplica(ModelCluster.TOPIC, 0, tail.id, false);

    assertThat(cluster.getLog().resolution()).doesNotContain("delete-replica");
    cluster.assertRefusal(cluster.sendAdmin(deletion), "only copy of offsets 0 to 0");
    assertThat(cluster.getStatus().warnings())
        .noneMatch(warning -> warning.contains("delete-replica"))
        .anyMatch(warning -> warning.contains("still needs: events/0 on " + tail.id));

    cluster.logBytes--;
    cluster.runFor(1000);
    assertThat(cluster.getStatus().warnings())
        .anyMatch(warning -> warning.contains("delete-replica"))
        .noneMatch(warning -> warning.contains("still needs"));
    assertThat(cluster.sendAdmin(deletion)).isInstanceOf(AdminResponse.Result.class);
  }

  @Test
  void countsNoUncommittedSuffixOfEarlierEpochAsCopy() {
    // A draining node does not become a learner, so its replica stays in the first epoch.
    cluster.sendAdmin(new AdminRequest.DrainNode(spare.id, false));
    var stale = new ModelNode.Replica();
    stale.position = tail.replicas.get(0).position;
    stale.commitLag = stale.position.offset();
    tail.replicas.get(0).diverged = true;
    cluster.waitUntilChain(5000, head, middle);
    spare.replicas.put(0, stale);
    cluster.logBytes++;
    cluster.runFor(3000);
    var deletion = new AdminRequest.DeleteReplica(ModelCluster.TOPIC, 0, tail.id, true);

    cluster.assertRefusal(cluster.sendAdmin(deletion), "only copy of offsets 0 to 0");

    stale.commitLag = 0;
    cluster.runFor(500);
    assertThat(cluster.sendAdmin(deletion)).isInstanceOf(AdminResponse.Result.class);
  }

  @Test
  void deletesDivergedReplicaWhileFormerProcessOfItsNodeIsListed() {
    List.of(spare, middle).forEach(ModelNode::killProcess);
    cluster.waitUntilChain(5000, head, tail);
    tail.killProcess();
    startOnRebuiltDirectory(tail, 1000, 1000);
    ModelNode.Replica diverged = tail.replicas.get(0);
    diverged.diverged = true;
    cluster.runFor(8000);
    assertThat(cluster.getLog().resolution()).contains("delete-replica");

    cluster.sendAdmin(new AdminRequest.DeleteReplica(ModelCluster.TOPIC, 0, tail.id, false));

    assertThat(tail.replicas).doesNotContainValue(diverged);
    cluster.waitUntilChain(20_000, head, tail);
  }
}
