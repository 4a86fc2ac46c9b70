package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RareState;
import io.chainlog.storage.memory.MemoryDirectory;
import org.junit.jupiter.api.RepeatedTest;

/** The runs that broke earlier versions of the reconfiguration rules. */
class CounterexampleTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void waitsWhenRolledBackMemberAndNewMemberBothLackAnEntry() {
    startChain(2);
    MemoryDirectory oldDisk = nodeB.getDirectory().copySyncedState();
    long requestId = createRequestId();
    long offset = appendEntry(requestId);
    appendPastCache();
    nodeA.crashProcess();
    SimulatedNode nodeD = cluster.addNode();
    dropMessagesTo(nodeD, PeerMessage.FetchReply.class);
    waitForMembers(nodeB, nodeD);

    nodeB.rollBackDisk(oldDisk);
    nodeB.startProcess();
    network.healNetwork();

    assertAppendsWait();
    assertRecovery();
    assertThat(appendEntry(requestId)).isEqualTo(offset);
  }

  @RepeatedTest(SEED_COUNT)
  void commitsNoEntryOfAnEarlierEpochBeforeTheMarker() {
    startChain(2);
    long commitOffset = log.getCommitOffset();
    dropRecordsFrom(nodeA);
    sendAppend(nodeA, createRequestId());
    waitUntilDurable(nodeA, commitOffset + 1);
    isolateFromServers(nodeA);
    waitForMembers(nodeB, nodeA);
    long secondEpoch = getChain().epoch();
    waitUntil(
        "B has synced its marker",
        () -> getReplica(nodeB).getDurablePosition().epoch() == secondEpoch);
    MemoryDirectory diskWithMarker = nodeB.getDirectory().copySyncedState();
    network.healNetwork();
    isolateFromServers(nodeB);
    waitForMembers(nodeA, nodeB);

    network.healNetwork();
    network.dropMessages(
        (_, _, message) ->
            message instanceof PeerMessage.Replicate record && record.batch().isMarker());
    waitUntilDurable(nodeB, commitOffset + 1);
    runFor(300);

    assertThat(log.getCommitOffset()).isEqualTo(commitOffset);
    assertThat(cluster.getRareStates().getStates()).contains(RareState.MARKER_TRUNCATED);
    nodeB.rollBackDisk(diskWithMarker);
    nodeA.crashProcess();
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void distrustsRolledBackMemberThatWasListedAgainInAnInactiveEpoch() {
    startChain(2);
    MemoryDirectory oldDisk = nodeB.getDirectory().copySyncedState();
    long requestId = createRequestId();
    long offset = appendEntry(requestId);
    nodeB.rollBackDisk(oldDisk);
    dropMessagesTo(nodeB, PeerMessage.FollowReply.class);
    restartNode(nodeA);
    nodeB.startProcess();
    waitUntil("B is listed again", () -> isListedAs(nodeB, ChainMember.State.SYNCING));
    runFor(100);

    nodeA.crashProcess();
    network.healNetwork();
    cluster.addNode();

    assertAppendsWait();
    assertRecovery();
    assertThat(appendEntry(requestId)).isEqualTo(offset);
  }

  @RepeatedTest(SEED_COUNT)
  void prefersAcknowledgedEntryToLongerStaleLog() {
    startChain(3);
    dropRecordsFrom(nodeA);
    sendAppend(nodeA, createRequestId());
    sendAppend(nodeA, createRequestId());
    waitUntilDurable(nodeA, log.getCommitOffset() + 2);
    nodeA.crashProcess();
    long requestId = createRequestId();
    long offset = appendEntry(requestId);

    nodeB.crashProcess();
    nodeC.crashProcess();

    assertRecovery();
    assertThat(appendEntry(requestId)).isEqualTo(offset);
    assertThat(cluster.getRareStates().getStates()).contains(RareState.SYNCED_SUFFIX_TRUNCATED);
  }

  @RepeatedTest(SEED_COUNT)
  void resumesFromRemovedMemberWhenHeadDiesBeforeItsMarkerArrives() {
    startChain(2);
    appendPastCache();
    isolateFromServers(nodeB);
    SimulatedNode nodeD = cluster.addNode();
    dropMessagesTo(nodeD, PeerMessage.FetchReply.class);
    waitForMembers(nodeA, nodeD);

    nodeA.destroyMachine();
    network.healNetwork();

    appendEntries(1);
    assertThat(getMembers()).containsExactlyInAnyOrder(nodeB, nodeD);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void hasOneHeadWhenTwoEpochsReplaceEveryGrantorOfTheLease() {
    startChainWithLongestLease(2);
    cluster.addNode();
    cluster.addNode();
    isolateFromControllers(nodeA);
    waitUntil("A is no longer the head", () -> getMembers().getFirst().equals(nodeB));
    assertThat(nodeA.getProcess().isActingHead(LOG_ID)).isTrue();
    waitUntil("A is replaced", () -> !getMembers().contains(nodeA));
    runFor(20);

    nodeB.crashProcess();

    appendEntries(1);
    assertThat(getMembers()).doesNotContain(nodeA, nodeB);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void waitsForTheLeaseThatRestartedMembersHaveForgotten() {
    startChainWithLongestLease(3);
    isolateFromControllers(nodeA);
    runFor(1_300);
    isolateFromServers(nodeA);

    restartNode(nodeB);
    restartNode(nodeC);
    operator.sendRequest(new AdminRequest.DeclareNodeLost(nodeA.getName(), false));

    waitUntil("a head was chosen from reports", () -> getChain().requiresLeaseWait());
    assertThat(nodeA.getProcess().isActingHead(LOG_ID)).isTrue();
    appendEntries(1);
    assertRecovery();
  }
}
