package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.MemoryLimits;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.workload.Payloads;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** The work in progress of a restore does not grow with the number of logs. */
class ManyLogsRestoreScenarioTest extends ArchivedScenario {
  private static final int NODE_COUNT = 3;
  private static final int LOG_COUNT = 48;
  private static final long HEAP_BYTES = 8 << 20;
  private static final int PERMIT_COUNT = new MemoryLimits(HEAP_BYTES).getExtensionCount();

  @Override
  void startChain(int chainLength) {
    cluster =
        new SimulatedCluster(
            loop, new ClusterShape(NODE_COUNT, 3, LOG_COUNT, chainLength, 2, 200_000, 1_000_000));
    startCluster();
  }

  @RepeatedTest(3)
  void recoversALimitedNumberOfLogsAtATime() {
    cluster.getChains().stream()
        .map(this::sendAppendToLog)
        .toList()
        .forEach(
            responses ->
                assertThat(waitForResponse(responses)).isInstanceOf(Response.Acknowledged.class));
    archiveEntries(1);
    for (ChainConfiguration chain : cluster.getChains()) {
      var reference = cluster.getChecker().getLog(chain.logId());
      reference.recordLossOfReplicas(new OffsetRange(0, reference.getCommitOffset()));
    }
    cluster.getNodes().forEach(node -> node.setMaxHeapBytes(HEAP_BYTES));
    long formerEpoch =
        cluster.getChains().stream().mapToLong(ChainConfiguration::epoch).max().orElseThrow();

    assertThat(sendAdminRequest(destroyCluster(Long.MAX_VALUE)))
        .isInstanceOf(AdminResponse.Result.class);
    var recoveringCounts = new IntSummaryStatistics();
    // The logs that wait must not need the timeout of a permit.
    for (int elapsedMs = 0; elapsedMs < 20_000 && !isRestored(formerEpoch); elapsedMs += 20) {
      runFor(20);
      recoveringCounts.accept(countRecoveringLogs());
    }

    assertThat(recoveringCounts.getMax()).isBetween(PERMIT_COUNT, PERMIT_COUNT * NODE_COUNT);
    assertThat(isRestored(formerEpoch)).isTrue();
  }

  private List<Response> sendAppendToLog(ChainConfiguration chain) {
    byte[] entry = Payloads.encodeEntry(new RequestKey(CLIENT_ID, createRequestId()), 0);
    return client.sendRequest(
        cluster.getMembers(chain).getFirst(),
        id -> new Request.Append(id, chain.logId(), Request.NO_REQUEST_ID, entry));
  }

  private boolean isRestored(long formerEpoch) {
    return cluster.getChains().stream()
        .allMatch(
            chain ->
                chain.mode() == ChainConfiguration.Mode.RUNNING && chain.epoch() > formerEpoch);
  }

  private int countRecoveringLogs() {
    return (int)
        cluster.getChains().stream()
            .filter(chain -> chain.mode() == ChainConfiguration.Mode.FENCED)
            .filter(chain -> !chain.learners().isEmpty())
            .count();
  }
}
