package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.Request;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedController;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import org.junit.jupiter.api.RepeatedTest;

/** Faults after which every process runs, and some path between them is still unusable. */
class ReachabilityScenarioTest extends LoadScenario {
  @RepeatedTest(LOAD_SEED_COUNT)
  void replacesControllerLeaderThatNoNodeReaches() {
    startChain(3);
    warmUp();
    SimulatedController leader = cluster.getConsensus().getLeader();

    network.dropMessages(
        (from, to, _) -> SimulatedCluster.isNode(from) && to.equals(leader.getName()));

    assertThat(runLoad(6_000)).isLessThan(100);
    assertThat(cluster.getConsensus().getLeader()).isNotSameAs(leader);
    assertThat(getChain().epoch()).isEqualTo(1);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsControllerLeaderWhileMostNodesAreDownOrOneIsCutOff() {
    startChain(3);
    SimulatedController leader = cluster.getConsensus().getLeader();

    network.dropMessages(Network.matchLink(nodeC.getName(), leader.getName()));
    runFor(5_000);
    nodeA.losePower();
    nodeB.losePower();
    runFor(5_000);

    assertThat(cluster.getConsensus().getLeader()).isSameAs(leader);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void replacesHeadWhosePollsArriveAndGetNoReply() {
    startChain(3);
    warmUp();

    network.dropMessages(
        (from, to, _) -> SimulatedCluster.isController(from) && to.equals(nodeA.getName()));

    assertThat(runLoad(6_000)).isLessThan(2_000);
    assertThat(getMembers()).containsExactly(nodeB, nodeC);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsOutMemberWhoseNormalRoundTripExceedsTheLongestLease() {
    startChain(3);
    warmUp();
    SimulatedNode distant = nodeC;
    network.delayMessages(
        (from, to, _) -> from.equals(distant.getName()) && SimulatedCluster.isNode(to),
        EventLoop.convertMillis(600));
    runLoad(1_000);

    // The link's earlier round trips leave the baseline after two minutes.
    for (int count = 0; count < 650; count++) {
      sendAppend(nodeA, createRequestId());
      runFor(200);
    }

    assertThat(runLoad(5_000)).isLessThan(2_000);
    assertThat(getMembers()).containsExactly(nodeA, nodeB);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesHeadThatNoClientReachesWhileAnotherMemberStutters() {
    startChain(3);
    String headAddress = SimulatedCluster.formatAddress(nodeA.getName());

    for (int cycle = 0; cycle < 8 && getMembers().getFirst().equals(nodeA); cycle++) {
      client.sendRequest(
          nodeB, id -> new Request.ReportLateAppend(id, LOG_ID, headAddress, 500, false));
      nodeC.pauseProcess();
      queryOffsetRange(nodeB);
      runFor(100);
      nodeC.resumeProcess();
      runFor(200);
    }

    assertThat(getMembers()).startsWith(nodeB);
  }
}
