package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.protocol.Request;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.fault.FalseSuspicions;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.workload.WireClient;
import io.chainlog.testkit.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Which member a busy chain loses, and how soon. All times are simulated. */
class DetectionScenarioTest extends LoadScenario {
  private static final int SCHEDULING_PERIOD_MS = 20;

  @RepeatedTest(LOAD_SEED_COUNT)
  void removesPausedMemberAndReadmitsIt(RepetitionInfo repetition) {
    startBusyChain();
    SimulatedNode paused = getMembers().get(repetition.getCurrentRepetition() % 3);

    paused.pauseProcess();
    assertThat(runLoad(200)).isLessThanOrEqualTo(45);
    assertThat(getMembers()).hasSize(2).doesNotContain(paused);

    paused.resumeProcess();
    assertThat(runLoad(250)).isLessThanOrEqualTo(10);
    assertThat(getMembers()).hasSize(3).endsWith(paused);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void promotesSecondMemberSoonAfterHeadCrash() {
    startBusyChain();

    nodeA.crashProcess();

    assertThat(runLoad(200)).isLessThanOrEqualTo(30);
    assertThat(getMembers()).containsExactly(nodeB, nodeC);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsStutteringMemberOutAcrossLeaderChangeUntilItRecovers() {
    startBusyChain();
    IntConsumer stutter = createStutter(nodeB, 0, 60, 600);
    runLoad(2_400, stutter);
    long epoch = getChain().epoch();

    cluster.getConsensus().electOtherLeader();

    assertThat(runLoad(4_800, stutter)).isLessThanOrEqualTo(6);
    assertThat(getChain().epoch()).isEqualTo(epoch);
    runLoad(1_000);
    assertThat(getMembers()).containsExactly(nodeA, nodeC, nodeB);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void stopsRemovingMembersWhenAllStutter() {
    startBusyChain();
    IntConsumer stutters =
        createStutter(nodeA, 0, 60, 600)
            .andThen(createStutter(nodeB, 200, 60, 600))
            .andThen(createStutter(nodeC, 400, 60, 600));
    runLoad(3_000, stutters);
    long epoch = getChain().epoch();

    runLoad(6_000, stutters);

    assertThat(getChain().epoch()).isEqualTo(epoch);
    assertThat(getMembers()).hasSize(3);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesHeadWithSchedulingDelaysWithinOneSecond() {
    startChainWithSteadyLoad();
    IntConsumer delays = createSchedulingDelays(nodeA, 0);

    runLoad(1_000, delays);
    assertThat(getMembers()).startsWith(nodeB);

    runLoad(8_000, delays);
    assertThat(getMembers()).startsWith(nodeB);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsHeadWhenAllMembersHaveSchedulingDelays() {
    startChainWithSteadyLoad();

    runLoad(
        8_000,
        createSchedulingDelays(nodeA, 0)
            .andThen(createSchedulingDelays(nodeB, 2))
            .andThen(createSchedulingDelays(nodeC, 5)));

    assertThat(getChain().epoch()).isEqualTo(1);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsHeadWithSchedulingDelaysAtHighAppendRate() {
    startChainWithSteadyLoad();
    IntConsumer appends =
        _ -> IntStream.range(0, 8).forEach(_ -> sendAppend(nodeA, createRequestId()));
    runLoad(2_000, appends);

    runLoad(2_000, appends.andThen(createSchedulingDelays(nodeA, 0)));

    assertThat(getChain().epoch()).isEqualTo(1);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsHeadThatIsSlowBecauseItsClientsAllReconnect() {
    startChainWithSteadyLoad();
    reconnectClients();

    runLoad(2_000, createSchedulingDelays(nodeA, 0));

    assertThat(getChain().epoch()).isEqualTo(1);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void removesPausedMemberAsSoonAtAHighAppendRate(RepetitionInfo repetition) {
    startBusyChain();
    IntConsumer appends =
        _ ->
            IntStream.range(0, 21)
                .forEach(_ -> sendAppend(getMembers().getFirst(), createRequestId()));
    runLoad(1_200, appends);
    SimulatedNode paused = getMembers().get(repetition.getCurrentRepetition() % 3);
    paused.pauseProcess();

    assertThat(runLoad(200, appends)).isLessThanOrEqualTo(45);
    assertThat(getMembers()).hasSize(2).doesNotContain(paused);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsMemberWhoseMessagesQueueWhileItReturnsEchoes(RepetitionInfo repetition) {
    startChainWithSteadyLoad();
    SimulatedNode busy = getMembers().get(repetition.getCurrentRepetition() % 3);
    for (int count = 0; count < 4; count++) {
      Network.Rule queue = blockMessagesExceptEchoes(busy);
      runLoad(400);
      network.removeRule(queue);
      runLoad(100);
    }

    assertThat(getChain().epoch()).isEqualTo(1);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void removesMemberThatOnlyReturnsEchoes(RepetitionInfo repetition) {
    startChainWithSteadyLoad();
    SimulatedNode hung = getMembers().get(repetition.getCurrentRepetition() % 3);
    blockMessagesExceptEchoes(hung);

    assertThat(runLoad(2_000)).isLessThan(1_100);
    assertThat(getMembers()).hasSize(2).doesNotContain(hung);
  }

  @RepeatedTest(1)
  @ExpectedFailure(bug = "frozen-core-thread", message = "longest wait")
  void removesMemberWhoseCoreThreadIsFrozen() {
    startChainWithSteadyLoad();
    SimulatedNode frozen = getMembers().get(1);
    frozen.findRuntime().preemptCoreThread(EventLoop.convertMillis(3_000));

    assertThat(runLoad(2_000)).as("longest wait").isLessThan(300);
    assertThat(getMembers()).hasSize(2).doesNotContain(frozen);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsHeadThatIsSlowWhileTheLoadStarts() {
    startBusyChain();

    runLoad(2_000, createSchedulingDelays(nodeA, 0));

    assertThat(getChain().epoch()).isEqualTo(1);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void triesEachHeadOnceWhileTheRoleSlowsEveryMember() {
    startChainWithSteadyLoad();
    var headIds = new ArrayList<String>();

    for (int cycle = 0; cycle < 900; cycle++) {
      SimulatedNode head = getMembers().getFirst();
      if (headIds.isEmpty() || !headIds.getLast().equals(head.getName())) {
        headIds.add(head.getName());
      }
      runLoad(SCHEDULING_PERIOD_MS, createSchedulingDelays(head, 0));
    }

    assertThat(headIds).hasSizeGreaterThan(1).doesNotHaveDuplicates();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void removesNobodyWhenAllDisksStallTogether() {
    startBusyChain();

    getMembers().forEach(SimulatedNode::stallDisk);
    runLoad(3_000);
    cluster.getNodes().forEach(SimulatedNode::restoreDisk);
    runLoad(500);

    assertThat(getChain().epoch()).isEqualTo(1);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void commitsDespiteBrokenLinkAndIntermittentDiskAfterEarlierStalls() {
    startBusyChain();
    cluster.addNode();
    for (int cycle = 0; cycle < 6; cycle++) {
      SimulatedNode stalled = cluster.getNodes().get(cycle % 4);
      stalled.stallDisk();
      runLoad(600);
      stalled.restoreDisk();
      runLoad(200);
    }
    waitUntil("the chain is whole", () -> cluster.isFullyReplicated(getChain()));
    List<SimulatedNode> members = getMembers();
    network.blockMessages(Network.matchLink(members.get(0).getName(), members.get(1).getName()));
    network.blockMessages(Network.matchLink(members.get(1).getName(), members.get(0).getName()));

    long maxGapMs =
        runLoad(
            6_000,
            elapsedMs -> {
              if (elapsedMs % 1_500 == 100) {
                members.get(2).stallDisk();
              } else if (elapsedMs % 1_500 == 700) {
                members.get(2).restoreDisk();
              }
            });

    assertThat(maxGapMs).isLessThan(2_000);
    assertRecovery();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void reconfiguresChainThatAnswersProbesButDoesNotCommit(RepetitionInfo repetition) {
    startBusyChain();
    SimulatedNode culprit = repetition.getCurrentRepetition() % 2 == 0 ? nodeB : nodeC;

    dropMessagesTo(culprit, PeerMessage.Replicate.class);

    assertThat(runLoad(4_000)).isBetween(1_000L, 2_000L);
    assertThat(getMembers()).hasSize(2).doesNotContain(culprit);
    assertRecovery();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesHeadThatNoClientReaches() {
    startBusyChain();
    network.blockMessages(Network.matchLink(CLIENT_ID, nodeA.getName()));

    long maxGapMs = runLoad(2_000, createLateClients(1));

    assertThat(maxGapMs).isLessThan(1_000);
    assertThat(getMembers()).containsExactly(nodeB, nodeC, nodeA);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesHeadOnlyForLateAppendsThatWereSentToIt() {
    startChain(3);
    for (SimulatedNode blamed : List.of(nodeC, nodeA)) {
      assertThat(getChain().epoch()).isEqualTo(1);
      String address = SimulatedCluster.formatAddress(blamed.getName());
      for (int count = 0; count < 3; count++) {
        client.sendRequest(
            nodeB, id -> new Request.ReportLateAppend(id, LOG_ID, address, 500, false));
        runFor(500);
      }
    }

    assertThat(getMembers()).containsExactly(nodeB, nodeC, nodeA);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesUnreachableHeadAlthoughAnEpochSeparatesTheReportsOfItsClient() {
    startChain(3);
    String address = SimulatedCluster.formatAddress(nodeA.getName());
    client.sendRequest(
        nodeC, id -> new Request.ReportLateAppend(id, LOG_ID, address, 2_000, false));
    runFor(100);
    nodeB.crashProcess();
    runFor(1_900);
    assertThat(getMembers()).containsExactly(nodeA, nodeC);

    client.sendRequest(
        nodeC, id -> new Request.ReportLateAppend(id, LOG_ID, address, 4_000, false));
    runFor(500);

    assertThat(getMembers()).containsExactly(nodeC, nodeA);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void movesBusyHeadThatKeepsRejectingOneClient() {
    startBusyChain();
    var rejected = new WireClient(cluster, "rejected-client");
    String address = SimulatedCluster.formatAddress(nodeA.getName());
    IntConsumer reportRejection =
        elapsedMs -> {
          if (elapsedMs % 500 == 0) {
            rejected.sendRequest(
                nodeB,
                id -> new Request.ReportLateAppend(id, LOG_ID, address, 500, false, true, false));
          }
        };

    runLoad(3_000, reportRejection);
    assertThat(getChain().epoch()).isEqualTo(1);
    runLoad(4_000, reportRejection);

    assertThat(getMembers()).containsExactly(nodeB, nodeC, nodeA);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsHeadThatServesOthersWhileAFewClientsAreLate() {
    startChainWithSteadyLoad();

    runLoad(3_000, createLateClients(3));

    assertThat(getChain().epoch()).isEqualTo(1);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void triesEachHeadOnceWhileManyClientsStayLate() {
    startChainWithSteadyLoad();
    IntConsumer lateClients = createLateClients(10);

    runLoad(1_000, lateClients);
    assertThat(getMembers()).containsExactly(nodeB, nodeC, nodeA);

    runLoad(16_000, lateClients);
    assertThat(getChain().epoch()).isEqualTo(3);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsThePromisesWithManyRemovalsASecond() {
    startChain(3);
    cluster.addNode();
    long commitOffset = log.getCommitOffset();

    FalseSuspicions.startFault(cluster);
    runLoad(5_000);
    FalseSuspicions.stopFault(cluster);

    assertThat(getChain().epoch()).isGreaterThan(50);
    assertThat(log.getCommitOffset()).isGreaterThan(commitOffset + 100);
    assertRecovery();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsLearnerWithFullDiskWhileSuspicionFlaps() {
    startChain(2);
    SimulatedNode spare = cluster.addNode();
    nodeB.pauseProcess();
    waitForMembers(nodeA, spare);
    nodeB.fillDisk(0);
    nodeB.resumeProcess();

    assertFewRecruitmentsWhileSuspicionFlaps(spare);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsDrainingLearnerInShortChainWhileSuspicionFlaps() {
    startChain(3);
    nodeC.crashProcess();
    waitForMembers(nodeA, nodeB);
    operator.sendRequest(new AdminRequest.DrainNode(nodeC.getName(), false));
    runFor(1_000);
    dropMessagesTo(nodeC, PeerMessage.FollowReply.class);
    nodeC.startProcess();

    assertFewRecruitmentsWhileSuspicionFlaps(nodeB);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsHeadWhileItsClientsCatchUpAfterAnOutage() {
    startChainWithSteadyLoad();
    runFor(3_000);
    runLoad(2_500, createLateClients(10));

    assertThat(getChain().epoch()).isEqualTo(1);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsHeadWhoseClientsAreLateBecauseTheyAllReconnect() {
    startBusyChain();
    reconnectClients();

    runLoad(3_000, createLateClients(10));

    assertThat(getChain().epoch()).isEqualTo(1);
  }

  @RepeatedTest(1)
  void keepsHeadUntilTheBacklogOfAReconnectStormHasDrained() {
    startBusyChain();
    reconnectClients();
    IntConsumer lateClients = createLateClients(10);

    runLoad(12_000, lateClients);
    assertThat(getChain().epoch()).as("epoch during the backlog").isEqualTo(1);

    runFor(14_000);
    runLoad(1_500, lateClients);
    assertThat(getMembers()).containsExactly(nodeB, nodeC, nodeA);
  }

  @RepeatedTest(1)
  void keepsHeadThatLooksUpTheResentAppendsOfAReconnectStorm() {
    startBusyChain();
    reconnectClients();
    // Without a pending write, the stall delays only reads.
    runFor(3_000);
    nodeA.stallDisk();
    IntConsumer lateClients = createLateClients(10);

    for (int elapsedMs = 0; elapsedMs < 3_000; elapsedMs += 40) {
      sendAppend(nodeA, elapsedMs / 40);
      lateClients.accept(elapsedMs);
      runFor(40);
    }

    assertThat(getChain().epoch()).as("epoch during the backlog").isEqualTo(1);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsHeadThatOnlyAnswersSlowLookupsOfRetries() {
    startBusyChain();
    runFor(3_000);
    nodeA.setDiskLatencyNanos(EventLoop.convertMillis(200));
    IntConsumer lateClients = createLateClients(1);

    for (int elapsedMs = 0; elapsedMs < 14_000; elapsedMs += 40) {
      if (elapsedMs % 400 == 0) {
        sendAppend(nodeA, elapsedMs / 40);
      }
      lateClients.accept(elapsedMs);
      runFor(40);
    }
    runFor(12_000);

    assertThat(getChain().epoch()).isEqualTo(1);
  }

  @RepeatedTest(1)
  @ExpectedFailure(bug = "false-late-reports", message = "head after false reports")
  void keepsIdleHeadIfAClientWithoutAppendsReportsAWait() {
    startChain(3);
    var reporter = new WireClient(cluster, "reporting-client");
    String address = SimulatedCluster.formatAddress(nodeA.getName());

    for (int index = 0; index < 20; index++) {
      reporter.sendRequest(
          nodeB, id -> new Request.ReportLateAppend(id, LOG_ID, address, 500, false));
      runFor(100);
    }

    assertThat(getMembers().getFirst()).as("head after false reports").isEqualTo(nodeA);
  }

  private void assertFewRecruitmentsWhileSuspicionFlaps(SimulatedNode suspect) {
    runLoad(3_000);
    var suspicion =
        Suspicion.createSuspicion(
            suspect.getProcess().getIdentity(),
            Suspicion.Severity.FAILED,
            Suspicion.Reason.DISK_STALLED);
    var learnerCounts = new ArrayList<Integer>();
    var pollCount = new AtomicInteger();

    cluster.setPollFilter(
        poll ->
            poll.node().identity().nodeId().equals(nodeA.getName())
                ? poll.withReports(
                    pollCount.incrementAndGet() % 2 == 0 ? List.of(suspicion) : List.of(),
                    poll.replicas())
                : poll);
    runLoad(2_000, _ -> learnerCounts.add(getChain().learners().size()));
    cluster.setPollFilter(poll -> poll);

    long recruitmentCount =
        IntStream.range(1, learnerCounts.size())
            .filter(index -> learnerCounts.get(index) > learnerCounts.get(index - 1))
            .count();
    assertThat(recruitmentCount).isBetween(1L, 5L);
    operator.setRevertsMaintenance(true);
    assertRecovery();
  }

  /** As beside CPU-bound processes, the node often waits, but never long enough to stall. */
  private static IntConsumer createSchedulingDelays(SimulatedNode node, int startMs) {
    return createStutter(node, startMs, 14, SCHEDULING_PERIOD_MS);
  }

  private void reconnectClients() {
    for (int index = 0; index < 400; index++) {
      var reconnecting = new WireClient(cluster, "reconnecting-client");
      reconnecting.sendRequest(nodeB, id -> new Request.GetRoute(id, LOG_ID));
      runLoad(2);
      reconnecting.closeConnection(nodeB);
    }
  }

  /** As if its core thread or its connections had a backlog. */
  private Network.Rule blockMessagesExceptEchoes(SimulatedNode node) {
    return network.blockMessages(
        (from, _, message) ->
            from.equals(node.getName())
                && message instanceof PeerMessage
                && !(message instanceof PeerMessage.Echo));
  }

  private void startChainWithSteadyLoad() {
    startBusyChain();
    runLoad(4_000);
  }

  private void startBusyChain() {
    startChain(3);
    warmUp();
  }

  /** A late client of protocol 2 asks the second member for the route again and again. */
  private IntConsumer createLateClients(int clientCount) {
    List<WireClient> clients =
        IntStream.range(0, clientCount)
            .mapToObj(index -> new WireClient(cluster, "late-client-" + index))
            .toList();
    return elapsedMs -> {
      if (elapsedMs % 40 == 0) {
        clients.forEach(
            late -> late.sendRequest(getMembers().get(1), id -> new Request.GetRoute(id, LOG_ID)));
      }
    };
  }
}
