package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ClientOptions;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.PollReply;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.NodeProcess;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedController;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.workload.ClientMachine;
import io.chainlog.simulator.workload.Device;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Epoch changes that processes learn late, twice or not at all. */
class FencingScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void rejectsDelayedRecordOfAnOldEpochAfterRecovery() {
    startChain(3);
    Network.Rule delay = network.blockMessages(Network.matchLink(nodeA.getName(), nodeB.getName()));
    isolateFromControllers(nodeA);
    long requestId = createRequestId();
    List<Response> responses = sendAppend(nodeA, requestId);
    waitUntilDurable(nodeA, log.getCommitOffset() + 1);
    nodeC.crashProcess();
    waitForMembers(nodeB, nodeA);
    nodeC.startProcess();
    appendEntries(1);

    network.removeRule(delay);
    runFor(1_000);

    assertThat(hasAcknowledgement(responses)).isFalse();
    assertThat(log.findEntry(new RequestKey(CLIENT_ID, requestId))).isNull();
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void keepsTheFenceAcrossPowerLoss() {
    startChain(3);
    isolateFromControllers(nodeA);
    nodeA.pauseProcess();
    List<Response> responses = sendAppend(nodeA, createRequestId());
    waitForMembers(nodeB, nodeC);
    runFor(1);
    for (SimulatedNode node : List.of(nodeB, nodeC)) {
      isolateFromControllers(node);
      node.losePower();
      node.startProcess();
    }

    nodeA.resumeProcess();

    assertAppendsWait();
    assertThat(hasAcknowledgement(responses)).isFalse();
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void refusesLatestOffsetAtRemovedTail() {
    startChain(3);
    assertRemovedMemberRefusesQuery(nodeC);
  }

  @RepeatedTest(SEED_COUNT)
  void refusesLatestOffsetAtRemovedHeadAcrossControllerFailover() {
    startChain(3);
    cluster.getConsensus().getLeader().crashProcess(false);
    assertRemovedMemberRefusesQuery(nodeA);
  }

  @RepeatedTest(SEED_COUNT)
  void refusesLatestOffsetAfterPauseWithBarrierRepliesInFlight() {
    startChain(3);
    isolateFromControllers(nodeC);
    queryOffsetRange(nodeC);
    loop.runFor(loop.getRandom().nextLong(1_200_000));
    nodeC.pauseProcess();
    waitForMembers(nodeA, nodeB);
    appendEntries(1);

    List<Response> responses = queryOffsetRange(nodeC);
    runFor(10);
    nodeC.resumeProcess();

    assertThat(waitForResponse(responses)).isInstanceOf(Response.Refused.class);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void completesRecoveryWhenTheLeaderCrashesAfterEachStep() {
    startChain(3);
    var epochs = new ArrayList<ChainConfiguration>();
    cluster.addEpochListener(
        chain -> {
          epochs.add(chain);
          // The first node that the leader tells is the only one.
          SimulatedController leader = cluster.getConsensus().getLeader();
          loop.schedule(0, () -> leader.crashProcess(true));
          loop.schedule(EventLoop.convertMillis(500), leader::startProcess);
          Network.Rule rule = dropMessagesTo(nodeB, PollReply.class);
          loop.schedule(EventLoop.convertMillis(300), () -> network.removeRule(rule));
        });

    cluster.getNodes().forEach(Scenario::restartNode);

    appendEntries(1);
    assertThat(epochs).anyMatch(chain -> chain.mode() == ChainConfiguration.Mode.FENCED);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void needsNoClientResendWhenTheTailLearnsTheEpochLast() {
    startChain(3);
    assertNoResendAfterMiddleCrash(nodeC);
  }

  @RepeatedTest(SEED_COUNT)
  void needsNoClientResendWhenTheHeadLearnsTheEpochLast() {
    startChain(3);
    assertNoResendAfterMiddleCrash(nodeA);
  }

  @RepeatedTest(SEED_COUNT)
  void ignoresMessagesOfOlderEpochsWithEqualMembers() {
    startChain(3);
    NodeProcess target = nodeB.getProcess();
    var replays = new ArrayList<Runnable>();
    Network.Rule recorder =
        network.dropMessages(
            (from, to, message) -> {
              if (to.equals(nodeB.getName()) && message instanceof PollReply reply) {
                String address = SimulatedCluster.formatAddress(from);
                replays.add(() -> target.getCore().handlePollReply(address, reply));
              } else if (to.equals(nodeB.getName()) && message instanceof PeerMessage peerMessage) {
                NodeIdentity sender = cluster.getNode(from).getProcess().getIdentity();
                replays.add(() -> target.getCore().handlePeerMessage(sender, peerMessage));
              }
              return false;
            });
    nodeC.wipeDisk();
    waitForMembers(nodeA, nodeB);
    appendEntries(3);
    nodeC.startProcess();
    waitUntil("C is back", operator::areChainsWhole);
    network.removeRule(recorder);
    long epoch = getChain().epoch();

    replays.reversed().forEach(target::submitTask);

    assertRecovery();
    assertThat(getChain().epoch()).isEqualTo(epoch);
    assertThat(getMembers()).containsExactly(nodeA, nodeB, nodeC);
  }

  @RepeatedTest(SEED_COUNT)
  void neverLowersTheLatestOffsetAfterFailover() {
    startChain(3);
    dropMessagesTo(nodeB, PeerMessage.Commit.class);
    dropMessagesTo(nodeB, PeerMessage.HeartbeatReply.class);
    long offset = appendEntry(createRequestId());
    nodeA.crashProcess();
    waitForMembers(nodeB, nodeC);

    network.healNetwork();
    Response response = waitForResponse(queryOffsetRange(nodeB));

    assertThat(((Response.OffsetRange) response).latestOffset()).isEqualTo(offset + 1);
    assertRecovery();
  }

  /** More repetitions, so that some have a slow clock at the old head and a fast one at the new. */
  @RepeatedTest(4 * SEED_COUNT)
  void waitsForTheLeaseOfHeadThatDoesNotLearnOfItsRemoval() {
    startChainWithLongestLease(3);

    isolateFromControllers(nodeA);

    waitForMembers(nodeB, nodeC);
    assertThat(nodeA.getProcess().isActingHead(LOG_ID)).isTrue();
    appendEntries(1);
    assertRecovery();
  }

  private void assertRemovedMemberRefusesQuery(SimulatedNode node) {
    isolateFromServers(node);
    waitUntil(node + " is removed", () -> !getMembers().contains(node));
    appendEntries(1);

    assertThat(waitForResponse(queryOffsetRange(node))).isInstanceOf(Response.Refused.class);
    assertRecovery();
  }

  private void assertNoResendAfterMiddleCrash(SimulatedNode lateNode) {
    var machine = new ClientMachine(cluster, "device-machine", ClientOptions.UNLIMITED_TIMEOUT);
    var device = new Device(cluster, machine, "device", 0, number -> number);
    nodeB.pauseProcess();
    for (int count = 0; count < 1_200; count++) {
      device.submitAppend();
    }
    waitUntilDurable(nodeA, 1_203);
    Network.Rule delay = dropMessagesTo(lateNode, PollReply.class);
    nodeB.crashProcess();
    waitForMembers(nodeA, nodeC);
    runFor(80);

    network.removeRule(delay);

    waitUntil("all appends are acknowledged", () -> device.getAcknowledgedCount() == 1_200);
    assertThat(machine.getResendCount()).isZero();
    assertRecovery();
  }
}
