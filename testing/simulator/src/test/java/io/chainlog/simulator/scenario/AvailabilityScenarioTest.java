package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.SimulatedController;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Faults after which the right member, or none, must be removed. */
class AvailabilityScenarioTest extends Scenario {
  /** Long enough for the adaptive timeouts to fall from their values at startup. */
  private static final long WARM_UP_MS = 10_000;

  @RepeatedTest(SEED_COUNT)
  void removesNobodyWhenAllNodesLoseTheControllersTogether() {
    startChain(3);
    for (int count = 0; count < 27; count++) {
      cluster.addNode();
    }
    runFor(1_000);

    network.blockMessages((_, _, message) -> message instanceof Poll);
    runFor(2_500);

    assertRecovery();
    assertThat(getChain().epoch()).isEqualTo(1);
  }

  @RepeatedTest(SEED_COUNT)
  void sendsFewHeartbeatsWhileIdle() {
    startChain(3);
    runFor(WARM_UP_MS);
    appendEntries(1);
    var heartbeats = Collections.newSetFromMap(new IdentityHashMap<>());
    network.dropMessages(
        (from, _, message) -> {
          if (from.equals(nodeA.getName()) && message instanceof PeerMessage.Heartbeat) {
            heartbeats.add(message);
          }
          return false;
        });

    for (int elapsedMs = 0; elapsedMs < 12_000; elapsedMs += 5) {
      runFor(5);
      assertThat(nodeA.getProcess().getCore().isActingOrIdleHead(LOG_ID)).isTrue();
    }

    // One round a tick for the second in which the log is busy, and none afterwards.
    assertThat(heartbeats.size()).isBetween(30, 50);
  }

  @RepeatedTest(SEED_COUNT)
  void acknowledgesAppendToIdleLogWithoutWaitingForATick(RepetitionInfo repetition) {
    startIdleChain(repetition);

    List<Response> responses = sendAppend(nodeA, createRequestId());
    runFor(20);

    assertThat(hasAcknowledgement(responses)).isTrue();
  }

  @RepeatedTest(SEED_COUNT)
  void removesPausedMemberOfIdleChainAtTheFullRateAfterAnAppend(RepetitionInfo repetition) {
    startIdleChain(repetition);
    nodeB.pauseProcess();

    List<Response> responses = sendAppend(nodeA, createRequestId());
    runFor(200);

    assertThat(hasAcknowledgement(responses)).isTrue();
    assertThat(getMembers()).containsExactly(nodeA, nodeC);
  }

  @RepeatedTest(SEED_COUNT)
  void replacesPausedHeadOfIdleChainWhenAClientAsksForTheRoute(RepetitionInfo repetition) {
    startIdleChain(repetition);
    nodeA.pauseProcess();

    client.sendRequest(nodeB, id -> new Request.GetRoute(id, LOG_ID));
    client.sendRequest(nodeC, id -> new Request.GetRoute(id, LOG_ID));
    runFor(200);

    assertThat(nodeB.getProcess().isActingHead(LOG_ID)).isTrue();
  }

  /** Each repetition ends in another phase of the idle heartbeat interval. */
  private void startIdleChain(RepetitionInfo repetition) {
    startChain(3);
    runFor(WARM_UP_MS + 40L * repetition.getCurrentRepetition());
  }

  @RepeatedTest(SEED_COUNT)
  void removesNobodyWhoseSyncSpannedAPauseOfAllMembers() {
    startChain(3);
    runFor(WARM_UP_MS);
    appendEntries(3);
    nodeB.stallDisk();
    sendAppend(nodeA, createRequestId());
    runFor(20);
    List<SimulatedNode> members = getMembers();

    members.forEach(SimulatedNode::pauseProcess);
    runFor(1_000);
    members.forEach(SimulatedNode::resumeProcess);
    runFor(20);
    nodeB.restoreDisk();
    runFor(500);

    assertThat(getChain().epoch()).isEqualTo(1);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void removesPausedMemberOfIdleChain() {
    startChain(3);
    runFor(WARM_UP_MS);

    nodeB.pauseProcess();
    runFor(600);

    assertThat(getMembers()).containsExactly(nodeA, nodeC);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void removesMemberWithStalledDiskAndNotItsNeighbours() {
    startChain(3);
    runFor(WARM_UP_MS);

    nodeB.stallDisk();

    appendEntries(1);
    assertThat(getMembers()).containsExactly(nodeA, nodeC);
    assertThat(getChain().epoch()).isEqualTo(2);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void replacesHeadWhoseDiskIsSlow() {
    startChain(3);
    SimulatedNode spare = cluster.addNode();
    var startTimesNanos = new LinkedHashMap<List<SimulatedNode>, Long>();
    cluster.addEpochListener(
        chain -> startTimesNanos.put(cluster.getMembers(chain), loop.getNowNanos()));
    long onsetNanos = loop.getNowNanos();

    nodeA.setDiskLatencyNanos(EventLoop.convertMillis(70));

    for (int index = 0;
        index < 500 && (getMembers().contains(nodeA) || !getMembers().contains(spare));
        index++) {
      appendEntries(1);
      runFor(10);
    }

    assertThat(getMembers()).containsExactly(nodeB, nodeC, spare);
    assertThat(getChain().epoch()).as("no chain is repeated").isEqualTo(1 + startTimesNanos.size());
    assertThat(List.of(List.of(nodeB, nodeC, nodeA), List.of(nodeB, nodeC), getMembers()))
        .as("a handover, a removal and a join, of which consecutive ones may share an epoch")
        .containsSubsequence(startTimesNanos.keySet());
    long wholeNanos = startTimesNanos.get(getMembers());
    assertThat(wholeNanos - startTimesNanos.getOrDefault(List.of(nodeB, nodeC), wholeNanos))
        .as("the time with two members")
        .isLessThan(EventLoop.convertMillis(20));
    assertThat(wholeNanos - onsetNanos).isLessThan(EventLoop.convertMillis(5000));
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void removesOneEndOfBrokenLink() {
    startChain(3);
    runFor(WARM_UP_MS);

    network.dropMessages(Network.matchLink(nodeA.getName(), nodeB.getName()));

    appendEntries(1);
    assertThat(getMembers()).hasSize(2).contains(nodeC);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void rejoinsAfterMissingEveryNotification() {
    startChain(3);
    nodeA.pauseProcess();
    isolateFromServers(nodeA);
    appendEntries(3);
    runFor(5_000);

    assertRecovery();

    assertThat(getMembers()).contains(nodeA);
  }

  @RepeatedTest(SEED_COUNT)
  void stopsAdmittingAppendsWithoutControllerMajority() {
    startChain(3);
    SimulatedController leader = cluster.getConsensus().getLeader();
    cluster.getConsensus().getControllers().stream()
        .filter(controller -> !controller.equals(leader))
        .forEach(controller -> controller.crashProcess(true));
    runFor(3_100);

    assertAppendsWait();

    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void refusesTopicAsUnknownOnlyWithCurrentTable() {
    startChain(3);
    assertThat(queryTopic(nodeC, "later"))
        .isInstanceOfSatisfying(
            Response.Refused.class,
            refused -> assertThat(refused.code()).isEqualTo(ErrorCode.UNKNOWN_TOPIC));

    isolateFromControllers(nodeC);

    // The node cannot know whether the topic has been created since.
    assertThat(queryTopic(nodeC, "later"))
        .isInstanceOfSatisfying(
            Response.Refused.class,
            refused -> assertThat(refused.code()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  @RepeatedTest(SEED_COUNT)
  void refusesLogAsUnknownOnlyWithCurrentTable() {
    startChain(3);
    assertThat(queryAbsentLog(nodeC)).isEqualTo(ErrorCode.UNKNOWN_LOG);

    isolateFromControllers(nodeC);

    assertThat(queryAbsentLog(nodeC)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @RepeatedTest(SEED_COUNT)
  void refusesNoNewLogAsUnknownAfterALostTableUpdate() {
    startChain(3);
    network.dropMessages(
        (_, to, message) ->
            to.equals(nodeC.getName())
                && message instanceof PollReply.Accepted accepted
                && accepted.update() != null);
    operator.sendRequest(new AdminRequest.CreateTopic("other", 1, 1, 1, 0, 0));
    waitUntil(
        "the log exists",
        () -> nodeA.getProcess().getCore().getTable().findChain(LOG_ID + 1) != null);

    assertThat(queryAbsentLog(nodeC)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private ErrorCode queryAbsentLog(SimulatedNode node) {
    Response response =
        waitForResponse(client.sendRequest(node, id -> new Request.GetOffsetRange(id, LOG_ID + 1)));
    return ((Response.Refused) response).code();
  }

  private Response queryTopic(SimulatedNode node, String topic) {
    return waitForResponse(client.sendRequest(node, id -> new Request.GetTopic(id, topic)));
  }
}
