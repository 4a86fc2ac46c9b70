package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.LogName;
import io.chainlog.client.core.ClientCore;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.protocol.Request;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.workload.ClientMachine;
import io.chainlog.simulator.workload.WireClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

class ClientQueueScenarioTest extends GatewayScenario {
  private static final int LOG_COUNT = 64;
  private static final int APPENDS_PER_LOG = 16;

  @RepeatedTest(1)
  void keepsIdleHeadsWhileAClientsAppendsWaitBehindThoseToOtherLogs() {
    cluster =
        new SimulatedCluster(loop, new ClusterShape(3, 3, LOG_COUNT, 3, 2, 200_000, 1_000_000));
    startCluster();
    var machine = new ClientMachine(cluster, "truck", Duration.ofMinutes(2));
    ClientCore truck = machine.createClient("truck");
    var results = new ArrayList<AppendResult>();
    for (int index = 0; index < LOG_COUNT; index++) {
      truck.append(new LogName(Operator.TOPIC, index), 0, new byte[1], results::add);
    }
    runFor(10_000);
    List<Long> epochs = listEpochs();

    var reportTimesNanos = new HashMap<Integer, Long>();
    var repeatedLogIds = new HashSet<Integer>();
    network.blockMessages(
        (_, _, message) -> {
          // Reports that last for 500 ms, with gaps below 2 s, move an idle head.
          if (message instanceof Request.ReportLateAppend report
              && report.waitedMs() >= 50
              && !report.isQueued()) {
            Long previousNanos = reportTimesNanos.put(report.logId(), loop.getNowNanos());
            if (previousNanos != null
                && report.waitedMs() >= 400
                && loop.getNowNanos() - previousNanos < 2_000_000_000L) {
              repeatedLogIds.add(report.logId());
            }
          }
          return false;
        });
    network.setBandwidth(machine.getName(), 125_000);
    for (int index = 0; index < LOG_COUNT; index++) {
      for (int requestId = 1; requestId <= APPENDS_PER_LOG; requestId++) {
        truck.append(new LogName(Operator.TOPIC, index), requestId, new byte[1000], results::add);
      }
    }
    // An overflowing queue loses packets, and one connection then waits for its retransmissions.
    runFor(200);
    Network.Rule loss =
        network.blockMessages(Network.matchLink(machine.getName(), nodeA.getName()));
    runFor(2_000);
    network.removeRule(loss);
    waitUntil(
        "every append has a result", () -> results.size() == (1 + APPENDS_PER_LOG) * LOG_COUNT);

    assertThat(results).allMatch(AppendResult::isAcknowledged);
    assertThat(listEpochs()).isEqualTo(epochs);
    assertThat(repeatedLogIds).as("logs with a series of reports").isEmpty();
  }

  @RepeatedTest(2)
  void keepsAnIdleHeadWhileManyDevicesLookUpItsTopicAtAGateway() {
    startChain(3);
    startGateways(1);
    runFor(6_000);

    for (int index = 0; index < 100; index++) {
      new WireClient(cluster, "device" + index)
          .sendRequest(gateway.getName(), id -> new Request.GetTopic(id, Operator.TOPIC));
      runFor(20);
    }

    assertThat(getChain().epoch()).isEqualTo(1);
  }

  private List<Long> listEpochs() {
    return cluster.getChains().stream().map(ChainConfiguration::epoch).toList();
  }
}
