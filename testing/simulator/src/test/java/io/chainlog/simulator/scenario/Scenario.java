package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.RecoveryCheck;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedController;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.ReferenceLog;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.simulator.workload.Payloads;
import io.chainlog.simulator.workload.WireClient;
import io.chainlog.storage.LogStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * One log on the chain {@code [nodeA, nodeB, nodeC]} or {@code [nodeA, nodeB]}, with exact control
 * of faults. P1 to P8 are checked throughout. Each repetition of a test has another seed, and so
 * other latencies, clocks and storage sizes. {@code -Dtrace} prints every event.
 */
abstract class Scenario {
  static final int SEED_COUNT = 10;
  static final String CLIENT_ID = "scenario-client";
  static final int LOG_ID = 0;

  private static final long TIMEOUT_MS = 60_000;

  EventLoop loop;
  SimulatedCluster cluster;
  Network network;
  Operator operator;
  WireClient client;
  ReferenceLog log;
  SimulatedNode nodeA;
  SimulatedNode nodeB;
  SimulatedNode nodeC;
  private long nextRequestId;

  @BeforeEach
  void createLoop(RepetitionInfo repetition) {
    boolean tracing = System.getProperty("trace") != null;
    loop = new EventLoop(repetition.getCurrentRepetition(), tracing ? System.out::println : null);
  }

  /** Starts as many nodes as the chain has members, and commits three entries. */
  void startChain(int chainLength) {
    cluster = new SimulatedCluster(loop, ClusterShape.createSingleLogShape(chainLength));
    startCluster();
  }

  /** Starts a chain whose head always holds a lease of the maximum duration. */
  void startChainWithLongestLease(int chainLength) {
    cluster = new SimulatedCluster(loop, ClusterShape.createSingleLogShape(chainLength));
    cluster.setMinimumFailureTimeoutNanos(EventLoop.convertMillis(250));
    startCluster();
    repeatRouteQuery(nodeA);
  }

  /** Keeps the log busy, because an idle head renews no lease. */
  private void repeatRouteQuery(SimulatedNode node) {
    client.sendRequest(node, id -> new Request.GetRoute(id, LOG_ID));
    if (getMembers().indexOf(node) == 0) {
      loop.schedule(EventLoop.convertMillis(500), () -> repeatRouteQuery(node));
    }
  }

  /** Starts the processes of {@code cluster}, and commits three entries. */
  void startCluster() {
    network = cluster.getNetwork();
    cluster.startProcesses();
    operator = new Operator(cluster);
    operator.setRepairsLogs(false);
    client = new WireClient(cluster, CLIENT_ID);
    log = cluster.getChecker().getLog(LOG_ID);
    waitUntil("the chain is whole", operator::areChainsWhole);
    nodeA = getMembers().get(0);
    nodeB = getMembers().get(1);
    nodeC = cluster.getShape().chainLength() > 2 ? getMembers().get(2) : null;
    appendEntries(3);
  }

  ChainConfiguration getChain() {
    return cluster.getChains().getFirst();
  }

  List<SimulatedNode> getMembers() {
    return cluster.getMembers(getChain());
  }

  LogStore getReplica(SimulatedNode node) {
    return node.getProcess().findReplica(LOG_ID);
  }

  boolean isListedAs(SimulatedNode node, ChainMember.State state) {
    return node.isRunning()
        && getChain().mode() == ChainConfiguration.Mode.RUNNING
        && getChain().members().contains(new ChainMember(node.getProcess().getIdentity(), state));
  }

  void runFor(long durationMs) {
    loop.runFor(EventLoop.convertMillis(durationMs));
  }

  void waitUntil(String description, BooleanSupplier condition) {
    assertThat(loop.runUntil(condition, EventLoop.convertMillis(TIMEOUT_MS)))
        .as(() -> description + "; status: " + operator)
        .isTrue();
  }

  /** Returns as soon as a controller has sent out an epoch with these nodes. */
  void waitForMembers(SimulatedNode... nodes) {
    waitUntil("the members are " + List.of(nodes), () -> getMembers().equals(List.of(nodes)));
  }

  void waitUntilDurable(SimulatedNode node, long endOffset) {
    waitUntil(
        node + " has synced endOffset=" + endOffset,
        () -> getReplica(node).getDurablePosition().offset() >= endOffset);
  }

  long createRequestId() {
    return nextRequestId++;
  }

  List<Response> sendAppend(SimulatedNode node, long requestId) {
    return sendEntry(node, Payloads.encodeEntry(new RequestKey(CLIENT_ID, requestId), 0));
  }

  List<Response> sendEntry(SimulatedNode node, byte[] entry) {
    return client.sendRequest(
        node, id -> new Request.Append(id, LOG_ID, Request.NO_REQUEST_ID, entry));
  }

  /** Sends a request to each successive head until one acknowledges it, and returns its offset. */
  long appendEntry(long requestId) {
    for (long elapsedMs = 0; elapsedMs < TIMEOUT_MS; elapsedMs += 50) {
      List<Response> responses =
          getMembers().isEmpty() ? List.of() : sendAppend(getMembers().getFirst(), requestId);
      if (loop.runUntil(() -> hasAcknowledgement(responses), EventLoop.convertMillis(50))) {
        return ((Response.Acknowledged) responses.getFirst()).offset();
      }
    }
    throw new AssertionError("requestId=" + requestId + " was not acknowledged: " + operator);
  }

  void appendEntries(int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      appendEntry(createRequestId());
    }
  }

  /** Appends more than a store caches, so that a new member must copy the start of the log. */
  void appendPastCache() {
    appendEntries(100);
  }

  Response waitForResponse(List<Response> responses) {
    waitUntil("a response has arrived", () -> !responses.isEmpty());
    return responses.getFirst();
  }

  List<Response> queryOffsetRange(SimulatedNode node) {
    return client.sendRequest(node, id -> new Request.GetOffsetRange(id, LOG_ID));
  }

  static boolean hasAcknowledgement(List<Response> responses) {
    return responses.stream().anyMatch(Response.Acknowledged.class::isInstance);
  }

  /** Offers a new append to every node for five seconds, and requires that none commits. */
  void assertAppendsWait() {
    long commitOffset = log.getCommitOffset();
    long requestId = createRequestId();
    var attempts = new ArrayList<List<Response>>();
    for (int round = 0; round < 10; round++) {
      cluster.getNodes().forEach(node -> attempts.add(sendAppend(node, requestId)));
      runFor(500);
    }
    assertThat(attempts).noneMatch(Scenario::hasAcknowledgement);
    assertThat(log.getCommitOffset()).isEqualTo(commitOffset);
  }

  /** Ends all faults, then requires whole chains, identical replicas and a new acknowledgement. */
  void assertRecovery() {
    network.healNetwork();
    cluster.getConsensus().getControllers().forEach(SimulatedController::startProcess);
    for (SimulatedNode node : cluster.getNodes()) {
      node.restoreDisk();
      node.resumeProcess();
    }
    var recovery = new RecoveryCheck(cluster, operator);
    recovery.waitUntilChainsAreWhole();
    appendEntries(1);
    recovery.verifyReplicas();
  }

  Network.Rule dropMessagesTo(SimulatedNode node, Class<?> type) {
    return network.dropMessages(
        (_, to, message) -> to.equals(node.getName()) && type.isInstance(message));
  }

  Network.Rule dropRecordsFrom(SimulatedNode node) {
    return network.dropMessages(
        (from, _, message) ->
            from.equals(node.getName()) && message instanceof PeerMessage.Replicate);
  }

  /** Drops the node's traffic with other nodes and with controllers, but not with clients. */
  Network.Rule isolateFromServers(SimulatedNode node) {
    Network.Rule isolation = Network.matchMachine(node.getName());
    return network.dropMessages(
        (from, to, message) ->
            isolation.matchesMessage(from, to, message)
                && !from.equals(CLIENT_ID)
                && !to.equals(CLIENT_ID));
  }

  Network.Rule isolateFromControllers(SimulatedNode node) {
    Network.Rule isolation = Network.matchMachine(node.getName());
    return network.dropMessages(
        (from, to, message) ->
            isolation.matchesMessage(from, to, message)
                && (SimulatedCluster.isController(from) || SimulatedCluster.isController(to)));
  }

  /** Ends the waits that status attributes to destroyed machines, until {@code condition} holds. */
  void declareLostUntil(String description, BooleanSupplier condition) {
    operator.setRepairsLogs(true);
    waitUntil(description, condition);
    operator.setRepairsLogs(false);
  }

  static void restartNode(SimulatedNode node) {
    node.crashProcess();
    node.startProcess();
  }
}
