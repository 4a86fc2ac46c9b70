package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.RepeatedTest;

/** The cost of many epochs, and a head that continues across them. */
class EpochHistoryScenarioTest extends Scenario {
  @RepeatedTest(3)
  void keepsFewMarkersThroughManyEpochsOfOneHeadAndARestart() {
    startChain(3);
    for (int cycle = 0; cycle < 20; cycle++) {
      restartMember(getMembers().getLast());
    }
    assertThat(getChain().epoch()).isGreaterThan(40);

    SimulatedNode tail = getMembers().getLast();
    tail.wipeDisk();
    assertRecovery();

    assertThat(getMembers())
        .startsWith(nodeA)
        .allSatisfy(
            member ->
                assertThat(getReplica(member).getEpochHistory().getMarkerCount())
                    .isLessThanOrEqualTo(5));
  }

  @RepeatedTest(1)
  void sendsALongHistoryToANewMemberInPages() {
    startChain(3);
    while (getReplica(getMembers().getFirst()).getEpochHistory().getMarkerCount() < 2_200) {
      restartMember(getMembers().getFirst());
    }
    var markerCounts = new IntSummaryStatistics();
    network.dropMessages(
        (_, _, message) -> {
          if (message instanceof PeerMessage.Skip skip) {
            markerCounts.accept(skip.markers().size());
          }
          return false;
        });

    SimulatedNode tail = getMembers().getLast();
    long epoch =
        getReplica(getMembers().getFirst())
            .getEpochHistory()
            .listMarkersAfter(0)
            .get(1_500)
            .position()
            .epoch();
    // The new member gets two of three pages, and the progress message of only the first.
    Network.Rule laterPages =
        network.dropMessages(
            (_, to, message) ->
                (message instanceof PeerMessage.Skip skip && skip.fromPosition().epoch() > epoch)
                    || (message instanceof PeerMessage.Progress progress
                        && progress.sentPosition().epoch() > epoch
                        && to.equals(tail.getName())));

    tail.wipeDisk();
    tail.startProcess();
    runFor(100);
    assertThat(
            loop.runUntil(
                () -> isListedAs(tail, ChainMember.State.SYNCING), EventLoop.convertMillis(3_000)))
        .isFalse();
    network.removeRule(laterPages);

    assertRecovery();
    assertThat(markerCounts.getSum()).isGreaterThan(1_024);
    assertThat(markerCounts.getMax()).isLessThanOrEqualTo(1_024);
  }

  @RepeatedTest(SEED_COUNT)
  void admitsAppendsBehindTheMarkerOfAnUnchangedHeadWithoutAcknowledgingThem() {
    startChain(3);
    nodeB.stallDisk();
    nodeC.crashProcess();
    waitForMembers(nodeA, nodeB);
    runFor(10);

    var responses = sendAppend(nodeA, createRequestId());
    runFor(50);

    assertThat(getReplica(nodeB).getEndOffset()).isEqualTo(4);
    assertThat(responses).isEmpty();
    nodeB.restoreDisk();
    waitUntil("the append is acknowledged", () -> hasAcknowledgement(responses));
  }

  private void restartMember(SimulatedNode member) {
    restartNode(member);
    waitUntil("the chain is whole", () -> cluster.isFullyReplicated(getChain()));
    appendEntries(1);
  }
}
