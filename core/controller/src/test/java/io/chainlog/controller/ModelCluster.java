package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.protocol.Scheduler;
import io.chainlog.testkit.ManualScheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** One {@link ControllerCore} on a consensus log that commits after 5 ms, with model nodes. */
final class ModelCluster implements ControllerEnvironment {
  static final String TOPIC = "events";

  final ManualScheduler scheduler =
      new ManualScheduler(
          /* originNanos= */ -3_000_000_000L,
          /* wallClockOriginMs= */ 1_799_999_997_000L,
          /* nanosPerReading= */ 0);
  final List<byte[]> committedCommands = new ArrayList<>();
  final List<ModelNode> nodes = new ArrayList<>();
  final Map<Integer, Long> appendRatesByLogId = new HashMap<>();
  ControllerCore core = new ControllerCore(scheduler, this);
  boolean hasMajority = true;
  long commitDelayMs = 5;
  long restoreId;
  boolean logCurrent = true;
  boolean currentCommandApplied = true;

  /** If there are followers, the core is the first of them. */
  List<String> followerIds = List.of();

  /** Applies to the leaders that {@link #replaceLeader} starts. */
  long leaderClockSkewMs;

  int followerVersion = ClusterVersion.LATEST;
  int initialClusterVersion;
  String controllerSite = "";
  int electionCount;
  long logBytes;
  long endOffset;
  long copiedBytes;

  private final Map<String, ModelNode> nodesById = new HashMap<>();
  private final Random random = new Random(1);

  /** Starts a leader and registers nodes n0, n1 and so on. */
  ModelCluster(int nodeCount) {
    this(nodeCount, ClusterVersion.LATEST);
  }

  ModelCluster(int nodeCount, int initialClusterVersion) {
    this.initialClusterVersion = initialClusterVersion;
    core.handleLeadershipGain();
    for (int index = 0; index < nodeCount; index++) {
      addNode();
    }
    runFor(300);
  }

  /**
   * Returns a cluster with whole chains of 3 and at least 2, whose logs each hold 1,000 entries.
   */
  static ModelCluster startCluster(int nodeCount, int logCount, long logBytes) {
    var cluster = new ModelCluster(nodeCount);
    cluster.createTopic(logCount);
    cluster.logBytes = logBytes;
    cluster.endOffset = 1000;
    cluster.nodes.forEach(
        node -> node.replicas.values().forEach(replica -> replica.storedBytes = logBytes));
    cluster.runFor(2000);
    return cluster;
  }

  ModelNode addNode() {
    var node = new ModelNode(this, "n" + nodes.size());
    nodes.add(node);
    nodesById.put(node.id, node);
    node.startProcess();
    return node;
  }

  void createTopic(int logCount) {
    assertThat(sendAdmin(new AdminRequest.CreateTopic(TOPIC, logCount, 3, 2, 0, 0)))
        .isInstanceOf(AdminResponse.Result.class);
    waitUntilWhole(1000);
  }

  @Override
  public void submitCommand(byte[] command) {
    if (hasMajority) {
      scheduler.scheduleMs(commitDelayMs, () -> commitCommand(command));
    }
  }

  void commitCommand(byte[] command) {
    committedCommands.add(command);
    core.applyCommand(command);
  }

  @Override
  public List<ControllerStatus> getControllers() {
    return Stream.concat(Stream.of("c0"), followerIds.stream())
        .map(
            id ->
                new ControllerStatus(
                    id,
                    id + ":1",
                    id.equals("c0"),
                    true,
                    controllerSite,
                    id.equals("c0") ? ClusterVersion.LATEST : followerVersion))
        .toList();
  }

  @Override
  public String getControllerId() {
    return followerIds.isEmpty() ? "" : followerIds.getFirst();
  }

  @Override
  public boolean hasAppliedCurrentCommand() {
    return currentCommandApplied;
  }

  @Override
  public void startElection() {
    electionCount++;
  }

  @Override
  public int getInitialClusterVersion() {
    return initialClusterVersion;
  }

  @Override
  public long getRestoreId() {
    return restoreId;
  }

  @Override
  public boolean isLogCurrent() {
    return logCurrent;
  }

  @Override
  public long generateRandomLong() {
    return random.nextLong();
  }

  /** Replaces the leader by a controller that starts from {@code snapshot}. */
  void replaceLeader(byte[] snapshot) {
    core.handleLeadershipLoss();
    core = new ControllerCore(createLeaderScheduler(), this);
    core.restoreSnapshot(snapshot);
    core.handleLeadershipGain();
  }

  private Scheduler createLeaderScheduler() {
    return new Scheduler() {
      @Override
      public long getMonotonicNanos() {
        return scheduler.getMonotonicNanos();
      }

      @Override
      public long getWallClockMillis() {
        return scheduler.getWallClockMillis() + leaderClockSkewMs;
      }

      @Override
      public void schedule(long delayNanos, Runnable task) {
        scheduler.schedule(delayNanos, task);
      }
    };
  }

  /** Starts all controllers on {@code snapshot}, without telling them that it may be old. */
  void restartControllers(byte[] snapshot) {
    logCurrent = false;
    replaceLeader(snapshot);
    logCurrent = true;
  }

  void runFor(long durationMs) {
    scheduler.advanceMillis(durationMs);
  }

  void waitUntil(long timeoutMs, BooleanSupplier condition) {
    for (long elapsedMs = 0; !condition.getAsBoolean(); elapsedMs += 5) {
      assertThat(elapsedMs).as(() -> "timeout in " + getLog() + getChanges()).isLessThan(timeoutMs);
      runFor(5);
    }
  }

  void waitUntilWhole(long timeoutMs) {
    waitUntil(timeoutMs, () -> getStatus().whole());
  }

  /** Waits until log 0 is active on exactly these nodes, in this order. */
  void waitUntilChain(long timeoutMs, ModelNode... members) {
    List<String> expectedIds = Arrays.stream(members).map(node -> node.id).toList();
    waitUntil(timeoutMs, () -> getLog().active() && getMemberIds().equals(expectedIds));
  }

  AdminResponse sendAdmin(AdminRequest request) {
    return sendAdmin(request, AdminCondition.NONE);
  }

  AdminResponse sendAdmin(AdminRequest request, AdminCondition condition) {
    String json = AdminJson.encodeRequest(request, condition);
    var responses = new ArrayList<AdminResponse>();
    core.handleAdmin(
        new AdminCall(AdminJson.decodeRequest(json), AdminJson.decodeCondition(json), "operator"),
        responses::add);
    waitUntil(2000, () -> !responses.isEmpty());
    return responses.getFirst();
  }

  /** Previews and confirms the loss of the end of log 0. */
  void acceptDataLoss(long minResumeOffset) {
    assertThat(sendAdmin(previewDataLoss(minResumeOffset)))
        .isInstanceOf(AdminResponse.Result.class);
  }

  /** Previews the loss of the end of log 0, and returns the request that confirms it. */
  AdminRequest previewDataLoss(long minResumeOffset) {
    var base = (AdminResponse.Revision) sendAdmin(new AdminRequest.GetRevision());
    sendAdmin(new AdminRequest.AcceptDataLoss(TOPIC, 0, 0, 0, true));
    return new AdminRequest.AcceptDataLoss(TOPIC, 0, minResumeOffset, 0, false, base.revision());
  }

  void assertRefusal(AdminResponse response, String expectedFragment) {
    assertThat(response)
        .isInstanceOfSatisfying(
            AdminResponse.Failure.class,
            failure -> assertThat(failure.message()).contains(expectedFragment));
  }

  List<TopicDescriptor> listTopics() {
    return ((AdminResponse.Topics) sendAdmin(new AdminRequest.ListTopics())).topics();
  }

  ClusterStatus getStatus() {
    return ((AdminResponse.Status) sendAdmin(new AdminRequest.GetStatus(0))).status();
  }

  LogStatus getLog() {
    return getStatus().logs().getFirst();
  }

  List<Reconfiguration> getChanges() {
    return getStatus().changes();
  }

  List<String> getMemberIds() {
    return getLog().members().stream().map(LogStatus.Replica::node).toList();
  }

  ModelNode getNode(String id) {
    return nodesById.get(id);
  }

  /** Returns the member of log 0 at {@code index} from the head. */
  ModelNode getMember(int index) {
    return getNode(getMemberIds().get(index));
  }

  /** Returns the first node that holds no replica of log 0. */
  ModelNode getSpare() {
    return nodes.stream().filter(node -> !node.replicas.containsKey(0)).findFirst().orElseThrow();
  }

  void isolateFromNodes(ModelNode node) {
    nodes.stream().filter(other -> !other.equals(node)).forEach(other -> cutLink(node, other));
  }

  void cutLink(ModelNode first, ModelNode second) {
    first.unreachableNodes.add(second.id);
    second.unreachableNodes.add(first.id);
  }
}
