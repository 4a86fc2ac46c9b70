package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.workload.Payloads;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** The cost of failure detection, and the choice of standbys, with several logs. */
class ManyLogsScenarioTest extends LoadScenario {
  @RepeatedTest(LOAD_SEED_COUNT)
  void sendsOnlyProbesForIdleLogs() {
    startLogs(100);
    runFor(3_000);
    var messages = new ArrayList<Object>();

    network.dropMessages(
        (_, _, message) -> message instanceof PeerMessage && !messages.add(message));
    runFor(2_000);

    assertThat(messages).isNotEmpty().hasOnlyElementsOfType(PeerMessage.NodeMessage.class);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void reconfiguresOnlyTheBusyLogForAShortPause() {
    startLogs(20);
    warmUp();

    nodeB.pauseProcess();
    runLoad(150);

    assertThat(cluster.getChains())
        .filteredOn(chain -> chain.epoch() > 1)
        .extracting(ChainConfiguration::logId)
        .containsExactly(LOG_ID);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void givesTheStandbyToTheBusiestLogAndKeepsOneSpare() {
    startLogs(3);
    appendMostlyToLastLog();

    cluster.addNode();
    cluster.addNode();
    appendMostlyToLastLog();

    assertThat(cluster.getChains())
        .extracting(chain -> chain.learners().size())
        .containsExactly(0, 0, 1);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void acknowledgesLargeAppendsWhileLogsThatCannotCommitFillTheHeadsBudget() {
    cluster = new SimulatedCluster(loop, new ClusterShape(3, 3, 30, 3, 3, 200_000, 1_000_000));
    startCluster();
    cluster.getNodes().forEach(node -> node.setMaxHeapBytes(8 << 20));
    cluster.getNodes().forEach(Scenario::restartNode);
    runFor(5_000);
    assertRecovery();
    SimulatedNode head = getMembers().getFirst();
    network.dropMessages(
        (_, _, message) ->
            message instanceof PeerMessage.Replicate replicate && replicate.logId() != LOG_ID);
    // One append in each of six logs exceeds the limit and the reserve, which total 384 KiB.
    List<ChainConfiguration> stalledChains =
        cluster.getChains().stream()
            .skip(1)
            .filter(chain -> cluster.getMembers(chain).getFirst().equals(head))
            .limit(6)
            .toList();
    assertThat(stalledChains).hasSize(6);
    for (int round = 0; round < 5; round++) {
      stalledChains.forEach(this::sendLargeAppend);
      runFor(100);
    }
    runFor(1500);

    for (int count = 0; count < 5; count++) {
      List<Response> responses = sendLargeAppend(getChain());
      runFor(200);
      assertThat(responses).singleElement().isInstanceOf(Response.Acknowledged.class);
    }
  }

  private List<Response> sendLargeAppend(ChainConfiguration chain) {
    byte[] entry = EntryFormat.encodeEntry(new byte[] {'h'}, createRequestId(), new byte[70_000]);
    return client.sendRequest(
        cluster.getMembers(chain).getFirst(),
        id -> new Request.Append(id, chain.logId(), Request.NO_REQUEST_ID, entry));
  }

  private void startLogs(int logCount) {
    cluster =
        new SimulatedCluster(loop, new ClusterShape(3, 3, logCount, 3, 2, 200_000, 1_000_000));
    startCluster();
  }

  private void appendMostlyToLastLog() {
    for (int index = 0; index < 300; index++) {
      int logId = cluster.getChains().get(Math.min(2, index % 10)).logId();
      byte[] entry = Payloads.encodeEntry(new RequestKey(CLIENT_ID, createRequestId()), 0);
      client.sendRequest(
          cluster.getMembers(cluster.getChains().get(logId)).getFirst(),
          id -> new Request.Append(id, logId, Request.NO_REQUEST_ID, entry));
      runFor(10);
    }
  }
}
