package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** The join and the copy of a new member. */
class ExtensionScenarioTest extends Scenario {
  private SimulatedNode nodeD;
  private Network.Rule copyBlocker;

  @RepeatedTest(SEED_COUNT)
  void waitsWhileOnlyAMemberWithoutRequestIdsSurvives() {
    joinCopyingMember(PeerMessage.CopyMessage.class);
    appendEntries(1);
    nodeA.crashProcess();
    nodeB.crashProcess();
    cluster.addNode();

    assertAppendsWait();
    List<Response> responses =
        client.sendRequest(nodeD, id -> new Request.FindRequest(id, LOG_ID, CLIENT_ID, 0));
    assertThat(waitForResponse(responses)).isInstanceOf(Response.Refused.class);

    network.healNetwork();
    nodeB.startProcess();
    assertThat(appendEntry(0)).isZero();
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void ignoresReportOfFinishedCopyFromAnEarlierProcess() {
    joinCopyingMember();
    NodeIdentity earlier = nodeD.getProcess().getIdentity();
    Network.Rule delay =
        network.blockMessages(
            (_, _, message) ->
                message instanceof Poll poll && poll.node().identity().equals(earlier));
    network.removeRule(copyBlocker);
    waitUntil("D has copied the log", () -> getReplica(nodeD).hasDeduplicationState());
    runFor(100);
    nodeD.wipeDisk();
    dropMessagesTo(nodeD, PeerMessage.FetchReply.class);
    nodeD.startProcess();
    waitUntil("the new process joins", () -> isListedAs(nodeD, ChainMember.State.SYNCING));

    network.removeRule(delay);
    runFor(3_000);

    assertThat(isListedAs(nodeD, ChainMember.State.SYNCING)).isTrue();
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void includesWhatTheOldTailCommitsBeforeItLearnsOfTheJoin() {
    startChain(3);
    nodeC.destroyMachine();
    nodeD = cluster.addNode();
    Network.Rule streamDelay = dropMessagesTo(nodeD, PeerMessage.FollowReply.class);
    waitUntil(
        "D is a learner", () -> getChain().learners().contains(nodeD.getProcess().getIdentity()));
    runFor(5);
    Network.Rule headDelay = dropMessagesTo(nodeA, PollReply.class);
    dropMessagesTo(nodeB, PollReply.class);
    network.removeRule(streamDelay);
    waitForMembers(nodeA, nodeB, nodeD);

    appendEntries(10);
    assertThat(getReplica(nodeB).getEndPosition().epoch()).isLessThan(getChain().epoch());
    assertThat(waitForResponse(queryOffsetRange(nodeA))).isInstanceOf(Response.OffsetRange.class);
    List<Response> responses = queryOffsetRange(nodeD);
    network.removeRule(headDelay);
    runFor(100);

    assertThat(responses).noneMatch(Response.OffsetRange.class::isInstance);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void givesEachOfTwoConcurrentReplacementsTheWholeLog() {
    startChain(4);
    appendPastCache();
    getMembers().subList(2, 4).forEach(SimulatedNode::destroyMachine);
    SimulatedNode first = cluster.addNode();
    SimulatedNode second = cluster.addNode();
    dropMessagesTo(second, PeerMessage.FetchReply.class);

    waitUntil("the first copy is finished", () -> isListedAs(first, ChainMember.State.SERVING));
    runFor(1_000);

    assertThat(isListedAs(second, ChainMember.State.SYNCING)).isTrue();
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void resumesCopyAfterCrashesOfSourceAndTarget() {
    startChain(3);
    for (int count = 0; count < 48; count++) {
      byte[] clientId = CLIENT_ID.getBytes(StandardCharsets.UTF_8);
      waitForResponse(
          sendEntry(
              nodeA, EntryFormat.encodeEntry(clientId, createRequestId(), new byte[100_000])));
    }
    operator.sendRequest(new AdminRequest.SetCopyLimit(500_000));
    nodeC.destroyMachine();
    nodeD = cluster.addNode();
    waitUntil("D is a member", () -> isListedAs(nodeD, ChainMember.State.SYNCING));
    runFor(3_000);
    restartNode(nodeA);
    runFor(3_000);

    restartNode(nodeD);

    assertThat(getReplica(nodeD).hasDeduplicationState()).isFalse();
    assertThat(getReplica(nodeD).getStoredBytes()).isGreaterThan(500_000);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void replacesMemberWhoseCopyMakesNoProgress() {
    joinCopyingMember();

    SimulatedNode spare = cluster.addNode();

    waitForMembers(nodeA, nodeB, spare);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void finishesCopyThatIsSlowerThanTheAppends() {
    startChain(3);
    appendPastCache();
    operator.sendRequest(new AdminRequest.SetCopyLimit(20_000));
    nodeC.destroyMachine();
    waitForMembers(nodeA, nodeB);
    runFor(1_500);
    nodeD = cluster.addNode();
    long startNanos = loop.getNowNanos();

    while (!isListedAs(nodeD, ChainMember.State.SERVING)) {
      assertThat(loop.getNowNanos() - startNanos).isLessThan(EventLoop.convertMillis(10_000));
      for (int count = 0; count < 6; count++) {
        sendAppend(nodeA, createRequestId());
      }
      runFor(1);
    }

    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void copiesNoStaleEntryFromFormerMember() {
    startChain(3);
    dropRecordsFrom(nodeA);
    sendAppend(nodeA, createRequestId());
    waitUntilDurable(nodeA, 4);
    nodeA.crashProcess();
    appendPastCache();
    dropMessagesTo(nodeA, PeerMessage.FollowReply.class);
    network.dropMessages(
        (from, _, message) ->
            message instanceof PeerMessage.FetchReply && !from.equals(nodeA.getName()));
    nodeA.startProcess();
    nodeD = cluster.addNode();
    waitUntil("D is a member", () -> isListedAs(nodeD, ChainMember.State.SYNCING));

    runFor(15_000);

    assertThat(getReplica(nodeD).getMissingRanges().getFirst().fromOffset()).isEqualTo(3);
    assertRecovery();
  }

  /** Replaces C with D, which joins and cannot copy. */
  private void joinCopyingMember() {
    joinCopyingMember(PeerMessage.FetchReply.class);
  }

  private void joinCopyingMember(Class<?> droppedType) {
    startChain(3);
    appendPastCache();
    nodeC.destroyMachine();
    nodeD = cluster.addNode();
    copyBlocker = dropMessagesTo(nodeD, droppedType);
    waitUntil("D is a member", () -> isListedAs(nodeD, ChainMember.State.SYNCING));
  }
}
