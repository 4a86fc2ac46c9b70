package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.StartPosition;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedGateway;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.workload.ClientMachine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** A gateway has no disk that could contradict controllers which have lost theirs. */
class GatewayAdoptionScenarioTest extends GatewayScenario {
  @RepeatedTest(SEED_COUNT)
  void takesNoClusterIdFromEmptyControllers() {
    startChain(3);
    long clusterId = nodeA.getProcess().getStore().getClusterId();
    operator.setAdoptsNodeState(true);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getConsensus().restoreLog(0);

    cluster.addGateway();
    runFor(3_000);

    var follower = cluster.getGateways().getFirst().findProcess().getFollower();
    assertThat(follower.getClusterId()).as("id with which it greets clients").isZero();
    assertRecovery();
    waitUntil("the gateway has the adopted id", () -> follower.getClusterId() == clusterId);
  }

  @RepeatedTest(SEED_COUNT)
  void continuesSubscriptionIfAnEmptyNodeHasJoinedEmptyControllers() {
    startChain(3);
    appendEntries(1);
    cluster.addGateway();
    gateway = cluster.getGateways().getFirst();
    var reader = new RecordingListener();
    new ClientMachine(cluster, "reader", ClientOptions.UNLIMITED_TIMEOUT)
        .createClient("reader")
        .subscribe(new LogName(Operator.TOPIC, 0), StartPosition.atOffset(0), reader);
    waitUntil("the reader has an entry", () -> reader.endOffset > 0);
    operator.setAdoptsNodeState(true);
    gateway.crashProcess();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getConsensus().restoreLog(0);

    cluster.addNode();
    gateway.startProcess();
    runFor(3_000);
    assertRecovery();
    waitUntil(
        "the reader has ended or has every entry",
        () -> !reader.errorCodes.isEmpty() || reader.endOffset == log.getCommitOffset());

    assertThat(reader.errorCodes).as("errors of a reader of an unchanged log").isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void publishesTheRestoredListOfGateways() {
    startChain(3);
    cluster.addGateway();
    cluster.addGateway();
    SimulatedGateway running = cluster.getGateways().getFirst();
    SimulatedGateway paused = cluster.getGateways().getLast();
    waitUntil("both gateways are listed", () -> running.isListedAmong(2));
    int commandCount = cluster.getConsensus().getCommandCount();
    paused.pauseProcess();
    waitUntil("one gateway is listed", () -> running.isListedAmong(1));

    operator.setAdoptsNodeState(true);
    cluster.getConsensus().restoreLog(commandCount);
    paused.resumeProcess();
    assertRecovery();

    waitUntil("both gateways are listed again", () -> running.isListedAmong(2));
  }

  private static final class RecordingListener implements SubscriptionListener {
    final List<ErrorCode> errorCodes = new ArrayList<>();
    long endOffset;

    @Override
    public void handleEntry(LogEntry entry) {
      endOffset = entry.getOffset() + 1;
    }

    @Override
    public void handleError(ChainlogException error) {
      errorCodes.add(error.getErrorCode());
    }
  }

  @RepeatedTest(SEED_COUNT)
  void listsAGatewayAgainThatOnlyALostDecisionHadRemoved() {
    startChain(3);
    cluster.addGateway();
    cluster.addGateway();
    runFor(3_000);
    int commandCount = cluster.getConsensus().getCommandCount();
    network.dropMessages(Network.matchMachine(cluster.getGateways().getLast().getName()));
    waitUntil("one gateway is left", () -> cluster.getGateways().getFirst().isListedAmong(1));
    operator.setAdoptsNodeState(true);

    cluster.getConsensus().restoreLog(commandCount);
    assertRecovery();

    waitUntil(
        "both gateways are listed",
        () -> cluster.getGateways().stream().allMatch(each -> each.isListedAmong(2)));
  }
}
