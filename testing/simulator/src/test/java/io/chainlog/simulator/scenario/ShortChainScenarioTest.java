package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.storage.memory.MemoryDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Two faults at once in a chain of two. */
class ShortChainScenarioTest extends LoadScenario {
  @RepeatedTest(SEED_COUNT)
  void resumesFromRestartedMemberIfTheOtherReachesNoNode(RepetitionInfo repetition) {
    startChain(2);
    runFor(5_000);
    SimulatedNode isolated = repetition.getCurrentRepetition() % 2 == 0 ? nodeA : nodeB;
    SimulatedNode restarted = isolated.equals(nodeA) ? nodeB : nodeA;
    isolateFromPeers(isolated);
    restartNode(restarted);
    SimulatedNode spare = cluster.addNode();

    waitForMembers(restarted, spare);
    appendEntries(1);

    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void resumesAfterStandbyHasJoinedIsolatedMember(RepetitionInfo repetition) {
    startChain(2);
    SimulatedNode standby = cluster.addNode();
    warmUp();
    runLoad(3_000);
    runFor(2_000);
    assertThat(getChain().learners()).containsExactly(standby.getProcess().getIdentity());
    SimulatedNode isolated = repetition.getCurrentRepetition() % 2 == 0 ? nodeA : nodeB;
    SimulatedNode restarted = isolated.equals(nodeA) ? nodeB : nodeA;
    restarted.crashProcess();
    isolateFromPeers(isolated);
    waitForMembers(isolated, standby);
    restarted.startProcess();

    waitUntil(
        "the restarted member and the standby are the members",
        () -> Set.copyOf(getMembers()).equals(Set.of(restarted, standby)));
    appendEntries(1);

    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void keepsEntriesOfUnmountedDiskBesideOldDisk() {
    startChain(2);
    runFor(3_000);
    MemoryDirectory oldImage = nodeA.getDirectory().copySyncedState();
    Network.Rule polls = network.dropMessages((_, _, message) -> message instanceof Poll);
    appendEntries(3);
    nodeA.crashProcess();
    nodeB.crashProcess();
    MemoryDirectory intactImage = nodeB.getDirectory().copySyncedState();
    network.removeRule(polls);

    nodeA.rollBackDisk(oldImage);
    nodeB.wipeDisk();
    List.of(nodeA, nodeB).forEach(SimulatedNode::startProcess);
    assertAppendsWait();

    nodeB.rollBackDisk(intactImage);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void delaysAppendsOfHeadWithFastClockUntilThirdHostVotes() {
    startChain(2);
    cluster.addNode();
    runFor(3_000);
    cluster.getNodes().forEach(SimulatedNode::crashProcess);
    runFor(200_000);
    // A controller that has kept running would remember the cluster time, and break the tie.
    for (var controller : cluster.getConsensus().getControllers()) {
      controller.crashProcess(true);
      controller.startProcess();
      runFor(3_000);
    }

    cluster.getConsensus().getLeader().crashProcess(true);
    runFor(3_000);

    nodeA.setWallClockStepMs(TimeUnit.DAYS.toMillis(1));
    List.of(nodeA, nodeB).forEach(SimulatedNode::startProcess);
    waitUntil(
        "the chain is active, and waits only for the cluster time",
        () ->
            operator.getLogs().stream()
                .anyMatch(status -> status.waitReason().contains("no cluster time")));
    assertThat(getMembers()).containsExactlyInAnyOrder(nodeA, nodeB);
    assertAppendsWait();

    cluster.getNodes().forEach(SimulatedNode::startProcess);
    assertThat(appendEntry(createRequestId())).isPositive();
  }

  @RepeatedTest(SEED_COUNT)
  void stampsEntriesOfHeadWithFastClockWithTimeThatNewLeaderRemembers() {
    startChain(2);
    cluster.addNode();
    runFor(3_000);
    long earlierTimestampMs = getReplica(nodeB).getLastTimestampMs();
    cluster.getNodes().forEach(SimulatedNode::crashProcess);
    runFor(200_000);
    cluster.getConsensus().getLeader().crashProcess(true);
    runFor(3_000);

    nodeA.setWallClockStepMs(TimeUnit.DAYS.toMillis(1));
    List.of(nodeA, nodeB).forEach(SimulatedNode::startProcess);
    appendEntries(1);

    assertThat(getReplica(nodeB).getLastTimestampMs() - earlierTimestampMs)
        .isBetween(200_000L, 220_000L);
  }

  /** A rebuilt directory has replicas and no cluster id. */
  @RepeatedTest(SEED_COUNT)
  void announcesIdOfHaltedControllersOnDirectoryWithoutClusterId() {
    startChain(2);
    operator.setAdoptsNodeState(true);
    nodeB.crashProcess();
    cluster.getConsensus().restoreLog(0);
    nodeA.getProcess().getStore().setClusterId(0);

    waitUntil("it announces an id", () -> nodeA.getProcess().getCore().getClusterId() != 0);

    assertThat(nodeA.getProcess().getStore().getClusterId()).isZero();
  }

  private void isolateFromPeers(SimulatedNode node) {
    Network.Rule isolation = Network.matchMachine(node.getName());
    network.dropMessages(
        (from, to, message) ->
            isolation.matchesMessage(from, to, message) && message instanceof PeerMessage);
  }

  /**
   * The checker expects three members, so a commit by two stands for a fault of the controllers.
   */
  @RepeatedTest(1)
  void reportsCommitBelowMinimumAfterRefusedChangeOfChainLength() {
    cluster = new SimulatedCluster(loop, ClusterShape.createSingleLogShape(3));
    cluster.getChecker().setMinChainLength(3);
    startCluster();
    var responses = new ArrayList<AdminResponse>();
    operator.sendRequest(
        new AdminRequest.SetChainLength(Operator.TOPIC, 0, 1, false), responses::add);
    waitUntil("the response has arrived", () -> !responses.isEmpty());
    assertThat(responses.getFirst()).isInstanceOf(AdminResponse.Failure.class);

    nodeC.crashProcess();

    assertThatThrownBy(() -> appendEntries(1))
        .hasStackTraceContaining("committed before all members");
  }
}
