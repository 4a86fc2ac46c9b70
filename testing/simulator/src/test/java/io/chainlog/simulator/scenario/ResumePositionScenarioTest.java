package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Recoveries from a replica whose last entries are unsynced, or not known to be committed. */
class ResumePositionScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void keepsFollowerOfAdoptedReplicaWithUnsyncedEntry() {
    startChain(2);
    appendWithoutSync(nodeA);
    nodeB.wipeDisk();
    operator.setAdoptsNodeState(true);
    cluster.getConsensus().restoreLog(cluster.getConsensus().getCommandCount());
    nodeB.startProcess();

    assertFollowerRecovers(nodeB);
  }

  @RepeatedTest(SEED_COUNT)
  void keepsFollowerOfFormerMemberWithUnsyncedEntryAfterAcceptedLoss() {
    startChain(3);
    dropRecordsFrom(nodeA);
    appendWithoutSync(nodeA);
    isolateFromServers(nodeA);
    waitForMembers(nodeB, nodeC);
    runFor(1_000);
    for (SimulatedNode node : List.of(nodeB, nodeC)) {
      node.wipeDisk();
      node.startProcess();
    }
    network.healNetwork();
    runFor(3_000);
    assertThat(getChain().mode()).isEqualTo(ChainConfiguration.Mode.FENCED);
    operator.acceptLostEnd(LOG_ID, 3, 0);

    assertFollowerRecovers(nodeB);
  }

  @RepeatedTest(SEED_COUNT)
  void recoversTrimmedRequestIdFromHolderThatHasNotSeenItsCommit() {
    startChain(2);
    appendPastCache();
    long endOffset = log.getCommitOffset() + 1;
    network.dropMessages(
        (from, to, _) -> from.equals(nodeB.getName()) && to.equals(nodeA.getName()));
    sendAppend(nodeA, createRequestId());
    waitUntil("the tail has committed", () -> log.getCommitOffset() == endOffset);
    nodeA.crashProcess();
    network.dropMessages((_, _, message) -> message instanceof PeerMessage.CopyMessage);
    SimulatedNode spare = cluster.addNode();
    waitForMembers(nodeB, spare);
    runFor(2_000);
    nodeB.wipeDisk();
    nodeB.startProcess();
    runFor(3_000);
    operator.sendRequest(new AdminRequest.TrimLog(Operator.TOPIC, LOG_ID, endOffset, false));
    waitUntil("the spare has trimmed", () -> getReplica(spare).getStartOffset() == endOffset);

    assertRecovery();
  }

  private void appendWithoutSync(SimulatedNode head) {
    runFor(1_000);
    head.stallDisk();
    sendAppend(head, createRequestId());
    waitUntil("the head has the entry", () -> getReplica(head).getEndOffset() == 4);
  }

  /** The operator fails the test if status shows a diverged replica. */
  private void assertFollowerRecovers(SimulatedNode follower) {
    waitUntil(
        follower + " has synced the entry",
        () ->
            getReplica(follower) != null
                && getReplica(follower).getDurablePosition().offset() == 4);
    runFor(1_000);
    assertRecovery();
  }
}
