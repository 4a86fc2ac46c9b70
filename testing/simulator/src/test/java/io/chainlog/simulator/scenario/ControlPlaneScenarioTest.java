package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.LogName;
import io.chainlog.cluster.CatalogRecord;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RareState;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.workload.ClientMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.RepeatedTest;

/** Wrong clocks, lost controllers and deleted topics, with real replicas. */
class ControlPlaneScenarioTest extends Scenario {
  private static final long STEP_MS = 3 * Operator.LONG_RETENTION_MS;

  @RepeatedTest(SEED_COUNT)
  void ignoresCatalogOfFormerLeaderThatArrivesAfterTheFinalization() {
    cluster = new SimulatedCluster(loop, ClusterShape.createSingleLogShape(3));
    cluster.getVersions().setInitialVersion(ClusterVersion.OLDEST);
    startCluster();
    String formerLeader = cluster.getConsensus().getLeader().getName();
    network.delayMessages(
        (from, to, _) -> from.equals(formerLeader) && to.equals(nodeA.getName()),
        EventLoop.convertMillis(5_000));
    operator.sendRequest(
        new AdminRequest.SetRetention(Operator.TOPIC, 0, Operator.LONG_RETENTION_MS, false));
    runFor(200);
    cluster.getConsensus().electOtherLeader();
    runFor(2_000);

    operator.sendRequest(new AdminRequest.FinalizeUpgrade(false));
    runFor(1_000);
    assertThat(nodeA.getProcess().getCore().getTable().getClusterVersion())
        .isEqualTo(ClusterVersion.LATEST);
    runFor(5_000);

    assertThat(nodeA.isRunning()).isTrue();
  }

  @RepeatedTest(SEED_COUNT)
  void trimsNothingAndKeepsTimestampsWhileOneClockIsWrong() {
    startChain(3);
    operator.sendRequest(
        new AdminRequest.SetRetention(Operator.TOPIC, 0, Operator.LONG_RETENTION_MS, false));

    for (LongConsumer stepper :
        List.<LongConsumer>of(
            nodeA::setWallClockStepMs, cluster.getConsensus().getLeader()::setWallClockStepMs)) {
      for (long stepMs : List.of(STEP_MS, -STEP_MS, 0L)) {
        stepper.accept(stepMs);
        appendEntries(3);
        runFor(5000);
      }
    }

    assertThat(log.getTrimOffset()).isZero();
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void trimsExpiredEntriesWhileClockOfHeadIsBehind() {
    startChain(3);
    nodeA.setWallClockStepMs(-STEP_MS);

    operator.sendRequest(new AdminRequest.SetRetention(Operator.TOPIC, 0, 20_000, false));
    runFor(15_000);

    assertThat(log.getTrimOffset()).isZero();
    waitUntil("the entries have expired", () -> log.getTrimOffset() == 3);
  }

  @RepeatedTest(SEED_COUNT)
  void keepsEntryForItsAgeLimitAfterSlowClusterTimeIsCorrected() {
    startChain(3);
    operator.sendRequest(new AdminRequest.SetRetention(Operator.TOPIC, 0, 20_000, false));
    cluster.getNodes().forEach(node -> node.setWallClockStepMs(-5000));
    runFor(15_000);
    long offset = appendEntry(createRequestId());

    cluster.getNodes().forEach(node -> node.setWallClockStepMs(0));
    runFor(19_500);

    assertThat(log.getTrimOffset()).isLessThanOrEqualTo(offset);
    waitUntil("the entry has expired", () -> log.getTrimOffset() > offset);
  }

  @RepeatedTest(SEED_COUNT)
  void keepsEntriesAfterOutageLongerThanRetention() {
    startChain(3);
    operator.sendRequest(new AdminRequest.SetRetention(Operator.TOPIC, 0, 30_000, false));
    runFor(1000);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getConsensus().getControllers().forEach(controller -> controller.crashProcess(true));
    runFor(60_000);

    assertRecovery();
    runFor(10_000);

    assertThat(log.getTrimOffset()).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void rebuildsTableFromRestartedNodes() {
    startChain(3);
    operator.setAdoptsNodeState(true);

    cluster.getConsensus().restoreLog(0);
    cluster.getNodes().forEach(Scenario::restartNode);
    runFor(2000);

    assertRecovery();
    assertThat(operator.getLogs().getFirst().topic()).isEqualTo(Operator.TOPIC);
  }

  @RepeatedTest(SEED_COUNT)
  void deniesNoTopicThroughEmptyNodeOfEmptyControllers() {
    startChain(3);
    cluster.getNodes().forEach(SimulatedNode::crashProcess);
    cluster.getConsensus().restoreLog(0);
    SimulatedNode emptyNode = cluster.addNode();
    waitUntil("the empty node has a table", () -> emptyNode.getProcess().getCore().isReady());

    Response response =
        waitForResponse(
            client.sendRequest(emptyNode, id -> new Request.GetTopic(id, Operator.TOPIC)));

    assertThat(((Response.Refused) response).code()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  /**
   * The controllers cannot tell the snapshot from a power loss, and the former members are stale.
   */
  @RepeatedTest(SEED_COUNT)
  void namesHaltInWaitReasonOfNode() {
    startChain(3);
    operator.setAdoptsNodeState(true);
    List.of(nodeB, nodeC).forEach(SimulatedNode::crashProcess);

    cluster.getConsensus().rollBackLog(cluster.getConsensus().getCommandCount());
    runFor(5_000);

    assertThat(nodeA.getProcess().getCore().findWaitReason()).contains("has stopped deciding");
  }

  @RepeatedTest(SEED_COUNT)
  void assignsNoOffsetAgainAfterUnannouncedRollbackOfControllers() {
    startChain(2);
    List<SimulatedNode> spares = List.of(cluster.addNode(), cluster.addNode());
    runFor(2000);
    int commandCount = cluster.getConsensus().getCommandCount();
    for (SimulatedNode node : List.of(nodeA, nodeB)) {
      node.crashProcess();
      appendEntries(3);
      waitUntil("the chain is whole", operator::areChainsWhole);
    }
    spares.forEach(SimulatedNode::crashProcess);
    operator.setAdoptsNodeState(true);

    cluster.getConsensus().rollBackLog(commandCount);
    nodeB.wipeDisk();
    List.of(nodeA, nodeB).forEach(SimulatedNode::startProcess);

    assertAppendsWait();
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void adoptsTrustedNodeWhoseOnlyPeerHasLostItsCatalog() {
    startChain(2);
    operator.setAdoptsNodeState(true);
    cluster.getConsensus().restoreLog(0);
    nodeA.corruptFile(CatalogRecord.FILE_NAME);
    cluster.getNodes().forEach(Scenario::restartNode);

    runFor(2000);
    assertRecovery();
    assertThat(cluster.getRareStates().getStates()).contains(RareState.NODES_TRUSTED_IN_ADOPTION);
  }

  @RepeatedTest(SEED_COUNT)
  void deletesReplicasOfDeletedTopicAndRefusesItsClientsByName() {
    startChain(3);
    nodeC.crashProcess();

    operator.sendRequest(new AdminRequest.DeleteTopic(Operator.TOPIC, false));
    runFor(2000);
    nodeC.startProcess();

    waitUntil(
        "no node has a replica",
        () -> cluster.getNodes().stream().allMatch(node -> getReplica(node) == null));
    var refusal = (Response.Refused) waitForResponse(sendAppend(nodeA, createRequestId()));
    assertThat(refusal.message()).contains("topic=events", "was deleted");
  }

  @RepeatedTest(SEED_COUNT)
  void refusesHeldRoutePollsWhenTheirTopicIsDeleted() {
    startChain(3);
    long epoch = getChain().epoch();
    List<Response> producerResponses =
        client.sendRequest(nodeB, id -> new Request.WatchRoute(id, LOG_ID, epoch, 3, false));
    List<Response> readerResponses =
        client.sendRequest(nodeC, id -> new Request.WatchRoute(id, LOG_ID, epoch, 3, true));
    runFor(500);

    operator.sendRequest(new AdminRequest.DeleteTopic(Operator.TOPIC, false));

    for (List<Response> responses : List.of(producerResponses, readerResponses)) {
      var refusal = (Response.Refused) waitForResponse(responses);
      assertThat(refusal.code()).isEqualTo(ErrorCode.UNKNOWN_TOPIC);
    }
  }

  @RepeatedTest(SEED_COUNT)
  void refusesAppendToDeletedTopicPromptlyWhileItsHeadIsDown() {
    startChain(3);
    var results = new ArrayList<AppendResult>();
    var library =
        new ClientMachine(cluster, "device-machine", ClientOptions.UNLIMITED_TIMEOUT)
            .createClient(CLIENT_ID);
    var logName = new LogName(Operator.TOPIC, 0);
    // The reused id gives the client its route, and adds no entry.
    library.append(logName, 0, new byte[] {9}, results::add);
    waitUntil("the client has the route", () -> results.size() == 1);
    // The client opens its connections to the other members after random delays.
    runFor(30_000);
    dropMessagesTo(nodeA, PollReply.class);
    operator.setCreatesTopic(false);
    operator.sendRequest(new AdminRequest.DeleteTopic(Operator.TOPIC, false));
    runFor(500);
    nodeA.crashProcess();

    library.append(logName, createRequestId(), new byte[] {9}, results::add);
    runFor(2000);

    assertThat(results)
        .extracting(AppendResult::errorCode)
        .containsExactly(ErrorCode.REQUEST_ID_REUSED, ErrorCode.UNKNOWN_TOPIC);
  }

  /** Delayed replies stand for the slow commits that confirm a poll. */
  @RepeatedTest(SEED_COUNT)
  void reportsAbsentTopicWhileConfirmationsAreSlow() {
    startChain(3);
    network.delayMessages(
        (_, _, message) -> message instanceof PollReply, TimeUnit.MILLISECONDS.toNanos(1500));
    runFor(10_000);
    assertThat(nodeA.getProcess().getCore().isReady()).isTrue();

    var refusal =
        (Response.Refused)
            waitForResponse(client.sendRequest(nodeA, id -> new Request.GetTopic(id, "absent")));

    assertThat(refusal.code()).as("answer for an absent topic").isEqualTo(ErrorCode.UNKNOWN_TOPIC);
  }

  /** The operator fails the test if status asks for an adoption. */
  @RepeatedTest(SEED_COUNT)
  void resumesWithoutAdoptionIfNewNodeHasStoredNoCatalog() {
    startChain(3);
    SimulatedNode nodeD = cluster.addNode();
    nodeD.fillDisk(0);
    runFor(2000);
    assertThat(nodeD.getProcess().getCore().getTable().getVersion()).isPositive();
    assertThat(nodeD.getDirectory().listFiles()).doesNotContain(CatalogRecord.FILE_NAME);

    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getConsensus().getControllers().forEach(controller -> controller.crashProcess(true));
    nodeC.destroyMachine();

    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void restartsEveryMemberInTurnAsSoonAsThePreviousIsReady() {
    startChain(3);

    for (SimulatedNode node : List.of(nodeA, nodeB, nodeC)) {
      node.crashProcess();
      appendPastCache();
      node.startProcess();
      waitUntil(node + " is ready", () -> node.getProcess().getCore().findWaitReason().isEmpty());

      assertThat(isListedAs(node, ChainMember.State.SERVING)).isTrue();
    }
  }
}
