package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.Request;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.workload.Payloads;
import java.util.ArrayList;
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
