package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ClusterTime;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.controller.retention.ClockEstimator;
import io.chainlog.controller.retention.RecordedTimeTracker;
import io.chainlog.testkit.ExpectedFailure;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wrong wall clocks, and gaps in the cluster time. */
class ClusterTimeTest {
  private static final long HOUR_MS = TimeUnit.HOURS.toMillis(1);
  private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);

  @ParameterizedTest
  @CsvSource({"2, 30", "2, -30", "3, 30", "4, -30"})
  void outvotesAndReportsOneWrongClock(int nodeCount, long skewDays) {
    var cluster = new ModelCluster(nodeCount);
    ModelNode node = cluster.nodes.getFirst();

    node.clockSkewMs = skewDays * DAY_MS;
    cluster.runFor(3000);

    assertThat(cluster.scheduler.getWallClockMillis() - node.clusterTime.timeMs())
        .isBetween(0L, 200L);
    assertThat(cluster.getStatus().nodes().getFirst().clockSkewMs()).isEqualTo(node.clockSkewMs);
    assertThat(cluster.getStatus().warnings())
        .singleElement()
        .asString()
        .contains("node n0 is 30 days");
  }

  @ParameterizedTest
  @ValueSource(longs = {4000, 86_400_000})
  void leavesTimeUnknownIfTheOnlyTwoClocksDisagree(long skewMs) {
    var cluster = new ModelCluster(1);

    cluster.nodes.getFirst().clockSkewMs = skewMs;
    cluster.runFor(3000);

    assertThat(cluster.nodes.getFirst().clusterTime).isEqualTo(ClusterTime.UNKNOWN);
  }

  @Test
  void suspendsAgeLimitAfterRestoreOfOldBackupUntilItIsSetAgain() {
    var cluster = ModelCluster.startCluster(3, 1, 0);
    var limit = new AdminRequest.SetRetention(ModelCluster.TOPIC, 0, 10 * DAY_MS, false);
    cluster.sendAdmin(limit);
    byte[] backup = cluster.core.createSnapshot();
    cluster.core.handleLeadershipLoss();
    cluster.scheduler.skipTime(11 * DAY_MS);
    cluster.nodes.forEach(node -> node.replicas.get(0).retentionOffset = 1000);

    cluster.replaceLeader(backup);
    cluster.runFor(5000);

    assertThat(cluster.getMember(0).chains.get(0).trimOffset()).isZero();
    assertThat(cluster.getStatus().warnings())
        .singleElement()
        .asString()
        .contains("topic set-retention events");
    cluster.sendAdmin(limit);
    cluster.waitUntil(5000, () -> cluster.getMember(0).chains.get(0).trimOffset() == 1000);
  }

  @ParameterizedTest
  @CsvSource({"240, 2, 24", "240, 30, 30", "26, 1000, 26"})
  void resumesAgeLimitAfterAsLongAsTheOutage(long limitHours, long outageHours, int expectedHours) {
    ModelCluster cluster = startClusterWithAgeLimit(limitHours);
    stopControllers(cluster, outageHours * HOUR_MS);

    runForHours(cluster, expectedHours - 1);
    assertThat(cluster.getMember(0).chains.get(0).trimOffset()).isZero();
    assertThat(cluster.getStatus().warnings()).singleElement().asString().contains("until 2027-");

    runForHours(cluster, 2);
    assertThat(cluster.getMember(0).chains.get(0).trimOffset()).isEqualTo(1000);
    assertThat(cluster.getStatus().warnings()).isEmpty();
  }

  @Test
  void extendsSuspensionThatEndsDuringAFurtherOutage() {
    ModelCluster cluster = startClusterWithAgeLimit(240);
    stopControllers(cluster, 2 * HOUR_MS);

    stopControllers(cluster, 25 * HOUR_MS);
    runForHours(cluster, 1);

    assertThat(cluster.listTopics().getFirst().hasActiveAgeLimit()).isFalse();
    assertThat(cluster.getMember(0).chains.get(0).trimOffset()).isZero();
  }

  private static ModelCluster startClusterWithAgeLimit(long limitHours) {
    var cluster = ModelCluster.startCluster(3, 1, 0);
    cluster.sendAdmin(
        new AdminRequest.SetRetention(ModelCluster.TOPIC, 0, limitHours * HOUR_MS, false));
    return cluster;
  }

  /** All entries are past their age limit afterwards. */
  private static void stopControllers(ModelCluster cluster, long durationMs) {
    byte[] snapshot = cluster.core.createSnapshot();
    cluster.core.handleLeadershipLoss();
    cluster.scheduler.skipTime(durationMs);
    cluster.nodes.forEach(node -> node.replicas.get(0).retentionOffset = 1000);
    cluster.replaceLeader(snapshot);
    cluster.runFor(5000);
  }

  /** Passes the time in stops that are too short to suspend a limit. */
  private static void runForHours(ModelCluster cluster, int hourCount) {
    for (int index = 0; index < 2 * hourCount; index++) {
      stopControllers(cluster, HOUR_MS / 2);
    }
  }

  @Test
  void leavesTimePendingIfLeaderSharesWrongClockOfOneOfTwoHosts() {
    var cluster = new ModelCluster(2);
    long trueTimeMs = cluster.scheduler.getWallClockMillis();
    cluster.nodes.getFirst().clockSkewMs = 30 * DAY_MS;
    var clock =
        new ClockEstimator(() -> trueTimeMs + 30 * DAY_MS, () -> trueTimeMs - 500, Stream::empty);

    cluster.nodes.forEach(node -> clock.recordPoll(node.createPoll(), 0));

    assertThat(clock.getEstimate().getTime(0)).isEqualTo(ClusterTime.PENDING);
  }

  @Test
  void suspendsAgeLimitOfSnapshotWithoutRecordedTime() {
    var cluster = ModelCluster.startCluster(3, 1, 0);
    cluster.sendAdmin(new AdminRequest.SetRetention(ModelCluster.TOPIC, 0, 10 * DAY_MS, false));
    String snapshot =
        new String(cluster.core.createSnapshot(), StandardCharsets.UTF_8)
            .replaceFirst("(recorded_time_ms\":)\\d+", "$1 0");

    cluster.replaceLeader(snapshot.getBytes(StandardCharsets.UTF_8));
    cluster.runFor(2000);

    assertThat(cluster.listTopics().getFirst().ageLimitSuspended()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"-4000, 1", "4000, 1", "-50, 400", "50, 400"})
  void ignoresStepOrDriftOfOneOfTwoHosts(long stepMs, int stepCount) {
    var cluster = new ModelCluster(2);
    cluster.runFor(3000);
    ModelNode node = cluster.nodes.getFirst();

    for (int step = 0; step < stepCount; step++) {
      node.clockSkewMs += stepMs;
      cluster.runFor(200);
    }
    cluster.runFor(3000);

    assertThat(cluster.scheduler.getWallClockMillis() - node.clusterTime.timeMs())
        .isBetween(0L, 500L);
    assertThat(cluster.getStatus().warnings()).singleElement().asString().contains("node n0");
  }

  @ParameterizedTest
  @ValueSource(longs = {-4000, 4000, -3_600_000})
  void followsSteadyHostAfterOutageOfControllers(long skewMs) {
    var cluster = new ModelCluster(2);
    long trueTimeMs = cluster.scheduler.getWallClockMillis();
    cluster.nodes.getFirst().clockSkewMs = skewMs;
    cluster.nodes.getLast().clockSteady = true;
    var clock =
        new ClockEstimator(() -> trueTimeMs + skewMs, () -> trueTimeMs - DAY_MS, Stream::empty);

    cluster.nodes.forEach(node -> clock.recordPoll(node.createPoll(), 0));

    assertThat(clock.getTimeMs(0)).isEqualTo(trueTimeMs);
  }

  @ParameterizedTest
  @ValueSource(longs = {-4000, 86_400_000})
  void leavesTimePendingUntilAnotherHostBreaksTie(long skewMs) {
    var cluster = new ModelCluster(3);
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.runFor(70_000);
    ModelNode node = cluster.nodes.getFirst();
    node.clockSkewMs = skewMs;

    node.startProcess();
    cluster.runFor(2000);

    assertThat(node.clusterTime).isEqualTo(ClusterTime.PENDING);
    assertThat(cluster.getStatus().warnings()).anyMatch(text -> text.contains("admits no appends"));
    cluster.nodes.get(1).startProcess();
    cluster.runFor(2000);
    assertThat(cluster.scheduler.getWallClockMillis() - node.clusterTime.timeMs())
        .isBetween(0L, 200L);
  }

  @Test
  void ignoresEarlierReadingOfClockThatIsSteadyAgain() {
    var cluster = new ModelCluster(2);
    long trueTimeMs = cluster.scheduler.getWallClockMillis();
    var clock = new ClockEstimator(() -> trueTimeMs, () -> trueTimeMs - DAY_MS, Stream::empty);
    ModelNode node = cluster.nodes.getFirst();
    node.clockSkewMs = DAY_MS;
    clock.recordPoll(node.createPoll(), 0);
    node.clockSkewMs = 0;
    node.clockSteady = true;

    cluster.nodes.forEach(polling -> clock.recordPoll(polling.createPoll(), 0));

    assertThat(clock.getTimeMs(0)).isEqualTo(trueTimeMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesOneVoteToOnlyRunningHostOfSeveral(boolean isLeaderWrong) {
    var cluster = new ModelCluster(3);
    long trueTimeMs = cluster.scheduler.getWallClockMillis();
    NodeDescriptor absentNode = cluster.nodes.getLast().createPoll().node();
    var clock =
        new ClockEstimator(
            () -> trueTimeMs + (isLeaderWrong ? DAY_MS : 0), () -> 0, () -> Stream.of(absentNode));

    for (ModelNode node : cluster.nodes.subList(0, 2)) {
      node.hostLabel = "shared";
      node.clockSkewMs = isLeaderWrong ? 0 : DAY_MS;
      node.clockSteady = isLeaderWrong;
      clock.recordPoll(node.createPoll(), 0);
    }

    assertThat(clock.getEstimate().getTime(0))
        .isEqualTo(isLeaderWrong ? new ClusterTime(trueTimeMs, 1) : ClusterTime.PENDING);
  }

  /** The readings equal those of a fast clock beside a correct one, so the tie waits at first. */
  @ParameterizedTest
  @ValueSource(longs = {-1100, -4000})
  void leavesTimePendingWhileHostIsSlowByLessThanAgeOfRecordedTime(long skewMs) {
    var cluster = new ModelCluster(2);
    long trueTimeMs = cluster.scheduler.getWallClockMillis();
    cluster.nodes.getFirst().clockSkewMs = skewMs;
    var clock = new ClockEstimator(() -> trueTimeMs, () -> trueTimeMs - 10_000, Stream::empty);

    cluster.nodes.forEach(node -> clock.recordPoll(node.createPoll(), 0));

    assertThat(clock.getEstimate().getTime(0)).isEqualTo(ClusterTime.PENDING);
    cluster.nodes.getFirst().clockSkewMs = 0;
    cluster.runFor(250);
    cluster.nodes.forEach(node -> clock.recordPoll(node.createPoll(), 250));
    clock.handleTick(250);
    assertThat(clock.getEstimate().getTime(0)).isEqualTo(new ClusterTime(trueTimeMs, 2));
  }

  @Test
  void acceptsRepeatedTopicCreationAndKeepsAgeLimitSuspended() {
    var cluster = ModelCluster.startCluster(3, 1, 0);
    cluster.sendAdmin(new AdminRequest.SetRetention(ModelCluster.TOPIC, 0, 10 * DAY_MS, false));
    byte[] backup = cluster.core.createSnapshot();
    cluster.core.handleLeadershipLoss();
    cluster.scheduler.skipTime(11 * DAY_MS);
    cluster.replaceLeader(backup);
    cluster.runFor(5000);
    var topic = cluster.listTopics().getFirst();

    var response =
        cluster.sendAdmin(
            new AdminRequest.CreateTopic(
                ModelCluster.TOPIC,
                1,
                topic.chainLength(),
                topic.minChainLength(),
                0,
                10 * DAY_MS));

    assertThat(response).isInstanceOf(AdminResponse.Result.class);
    assertThat(cluster.listTopics().getFirst().ageLimitSuspended()).isTrue();
  }

  /** The second clock has stood still during the outage, and so continues the recorded time. */
  @ParameterizedTest
  @ValueSource(longs = {-60_000, -100_000})
  void leavesTimePendingAfterColdStartUntilOnlyTwoHostsAgree(long skewMs) {
    var cluster = new ModelCluster(2);
    cluster.sendAdmin(new AdminRequest.CreateTopic(ModelCluster.TOPIC, 1, 2, 2, 0, 0));
    cluster.runFor(3000);
    byte[] snapshot = cluster.core.createSnapshot();
    cluster.core.handleLeadershipLoss();
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.scheduler.skipTime(100_000);
    ModelNode node = cluster.nodes.getFirst();
    node.clockSkewMs = skewMs;

    cluster.restartControllers(snapshot);
    cluster.nodes.forEach(ModelNode::startProcess);
    cluster.runFor(5000);

    assertThat(node.clusterTime).isEqualTo(ClusterTime.PENDING);
    long epoch = node.chains.get(0).epoch();
    cluster.nodes.forEach(member -> member.reportsUnreachableHead = true);
    cluster.runFor(25_000);
    assertThat(node.chains.get(0).epoch()).as("no other head has the time").isEqualTo(epoch);
    cluster.nodes.forEach(member -> member.reportsUnreachableHead = false);
    node.clockSkewMs = 0;
    cluster.runFor(3000);
    assertThat(cluster.scheduler.getWallClockMillis() - node.clusterTime.timeMs())
        .isBetween(0L, 200L);
  }

  @ParameterizedTest
  @CsvSource({"86400000, 0", "3600000, 65000", "-45000, 65000"})
  void followsRecordedTimeAfterFailoverIfNoHostIsSteady(long skewMs, long rebootMs) {
    var cluster = new ModelCluster(2);
    cluster.sendAdmin(new AdminRequest.CreateTopic(ModelCluster.TOPIC, 1, 2, 2, 0, 0));
    cluster.runFor(3000);
    ModelNode node = cluster.nodes.getFirst();
    node.clockSkewMs = skewMs;

    cluster.nodes.getLast().killProcess();
    cluster.core.handleLeadershipGain();
    cluster.runFor(rebootMs);
    cluster.nodes.getLast().startProcess();
    cluster.runFor(3000);

    assertThat(cluster.scheduler.getWallClockMillis() - node.clusterTime.timeMs())
        .isBetween(0L, 200L);
  }

  @Test
  void leavesTimePendingIfLeaderSharesSteppedClockOfOnlyRunningHost() {
    var cluster = new ModelCluster(2);
    long trueTimeMs = cluster.scheduler.getWallClockMillis();
    NodeDescriptor absentNode = cluster.nodes.getLast().createPoll().node();
    var tracker = new RecordedTimeTracker();
    tracker.recordTime(trueTimeMs - 73_000, -73_000);
    tracker.recordTime(trueTimeMs - 70_000, -70_000);
    var clock =
        new ClockEstimator(
            () -> trueTimeMs + 100_000, () -> trueTimeMs - 70_000, () -> Stream.of(absentNode));
    clock.setTimeTracker(tracker);
    cluster.nodes.getFirst().clockSkewMs = 100_000;

    clock.recordPoll(cluster.nodes.getFirst().createPoll(), 0);

    assertThat(clock.getEstimate().getTime(0)).isEqualTo(ClusterTime.PENDING);
    clock.recordPoll(cluster.nodes.getLast().createPoll(), 0);
    assertThat(clock.getTimeMs(0)).isEqualTo(trueTimeMs);
  }

  @Test
  void ignoresFastClockOfOnlyRunningHostAfterRestartOfLeader() {
    var cluster = new ModelCluster(2);
    long trueTimeMs = cluster.scheduler.getWallClockMillis();
    NodeDescriptor absentNode = cluster.nodes.getLast().createPoll().node();
    var clock =
        new ClockEstimator(
            () -> trueTimeMs + 100_000, () -> trueTimeMs - 70_000, () -> Stream.of(absentNode));
    cluster.nodes.getFirst().clockSkewMs = 100_000;

    clock.recordPoll(cluster.nodes.getFirst().createPoll(), 0);

    assertThat(clock.getEstimate().getTime(0))
        .as("time of a restarted leader")
        .isEqualTo(ClusterTime.PENDING);
  }

  @Test
  void followsRecordedTimeAfterRebootIfOtherHostIsSlightlySlow() {
    followsRecordedTimeAfterFailoverIfNoHostIsSteady(-4000, 15_000);
  }

  @Test
  void ignoresSlightlyFastClockOfOnlyRunningHost() {
    var cluster = new ModelCluster(2);
    long trueTimeMs = cluster.scheduler.getWallClockMillis();
    NodeDescriptor absentNode = cluster.nodes.getLast().createPoll().node();
    var tracker = new RecordedTimeTracker();
    tracker.recordTime(trueTimeMs - 3000, -3000);
    tracker.recordTime(trueTimeMs, 0);
    var clock =
        new ClockEstimator(() -> trueTimeMs + 4000, () -> trueTimeMs, () -> Stream.of(absentNode));
    clock.setTimeTracker(tracker);
    cluster.nodes.getFirst().clockSkewMs = 4000;

    clock.recordPoll(cluster.nodes.getFirst().createPoll(), 0);

    assertThat(clock.getEstimate().getTime(0).timeMs())
        .as("time of the only running host")
        .isLessThanOrEqualTo(trueTimeMs + ClusterTime.MAX_SKEW_MS);
  }

  @ParameterizedTest
  @ValueSource(longs = {-50, 50})
  void followsSmallStepsOfOnlyRunningHostForAtMostToleratedSkew(long stepMs) {
    var cluster = new ModelCluster(2);
    long startMs = cluster.scheduler.getWallClockMillis();
    NodeDescriptor absentNode = cluster.nodes.getLast().createPoll().node();
    ModelNode node = cluster.nodes.getFirst();
    node.clockSteady = true;
    var clock =
        new ClockEstimator(
            () -> cluster.scheduler.getWallClockMillis() + node.clockSkewMs,
            () -> startMs,
            () -> Stream.of(absentNode));
    clock.recordPoll(node.createPoll(), 0);
    assertThat(clock.getEstimate().getTime(0)).isEqualTo(new ClusterTime(startMs, 1));

    for (long nowMs = 250; nowMs <= 20_000; nowMs += 250) {
      cluster.runFor(250);
      node.clockSkewMs += stepMs;
      clock.recordPoll(node.createPoll(), nowMs);
      clock.handleTick(nowMs);

      ClusterTime time = clock.getEstimate().getTime(0);
      if (!time.equals(ClusterTime.PENDING)) {
        assertThat(time.timeMs() - startMs)
            .isBetween(-ClusterTime.MAX_SKEW_MS, ClusterTime.MAX_SKEW_MS);
      }
    }
  }

  @Test
  void takesNoTimeFromReplayOfOldCommands() {
    var cluster = new ModelCluster(2);
    cluster.sendAdmin(new AdminRequest.CreateTopic(ModelCluster.TOPIC, 1, 2, 2, 0, 0));
    cluster.runFor(10_000);
    cluster.core.handleLeadershipLoss();
    cluster.scheduler.skipTime(100_000);
    ModelNode node = cluster.nodes.getFirst();
    node.clockSkewMs = -100_000;

    cluster.core = new ControllerCore(cluster.scheduler, cluster);
    cluster.committedCommands.forEach(cluster.core::applyCommand);
    cluster.core.handleLeadershipGain();
    cluster.runFor(3000);

    assertThat(node.clusterTime).isEqualTo(ClusterTime.PENDING);
  }

  @ParameterizedTest
  @ValueSource(longs = {-4900, -2000, 2000, 4900})
  void followsEarlierClockAfterColdStartOfTwoHostsThatDifferSlightly(long skewMs) {
    ModelCluster cluster = restartTwoHosts(skewMs);

    cluster.runFor(5000);

    long earlierTimeMs = cluster.scheduler.getWallClockMillis() + Math.min(skewMs, 0);
    assertThat(earlierTimeMs - cluster.nodes.getFirst().clusterTime.timeMs()).isBetween(0L, 500L);
    assertThat(cluster.getStatus().warnings()).anyMatch(text -> text.contains("the cluster time"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 28, 35})
  void followsNoDriftOfEarlierClockBeyondToleratedDisagreement(int leaderChangeStep) {
    ModelCluster cluster = restartTwoHosts(-2000);
    ModelNode slowNode = cluster.nodes.getFirst();
    cluster.runFor(10_000);
    assertThat(slowNode.clusterTime.isKnown()).isTrue();

    for (int step = 1; step <= 100; step++) {
      slowNode.clockSkewMs -= 100;
      // As a real node does, once a time of several hosts has agreed with its clock.
      slowNode.clockSteady |= slowNode.clusterTime.hostCount() > 1;
      if (step == leaderChangeStep) {
        cluster.core.handleLeadershipGain();
      }
      cluster.runFor(1000);

      if (slowNode.clusterTime.isKnown()) {
        assertThat(cluster.scheduler.getWallClockMillis() - slowNode.clusterTime.timeMs())
            .as("error of the cluster time")
            .isLessThan(ClusterTime.MAX_DISAGREEMENT_MS + ClusterTime.MAX_SKEW_MS);
      }
    }
    slowNode.clockSkewMs = 0;
    cluster.runFor(3000);
    assertThat(slowNode.clusterTime.hostCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"0, false, 1", "2000, false, 0", "60000, false, 0", "2000, true, 1"})
  void limitsTimestampsAtResumptionOnlyIfTimeWasRecordedUntilPowerLoss(
      long skewMs, boolean isCorrected, int expectedLimitCount) {
    var cluster = ModelCluster.startCluster(3, 1, 0);
    ModelNode skewedNode = cluster.nodes.getFirst();
    cluster.nodes.forEach(node -> node.hostLabel = node == skewedNode ? "a" : "b");
    skewedNode.clockSkewMs = skewMs;
    restartAfterPowerLoss(cluster, /* startedNodeCount= */ 3);
    skewedNode.clockSkewMs = isCorrected ? 0 : skewMs;
    cluster.runFor(5000);
    restartAfterPowerLoss(cluster, /* startedNodeCount= */ 2);

    assertThat(cluster.sendAdmin(new AdminRequest.ResumeAllLogs(false)))
        .isInstanceOf(AdminResponse.Result.class);

    cluster.runFor(1000);
    assertThat(cluster.nodes.getFirst().chains.get(0).repairs().timeLimits())
        .hasSize(expectedLimitCount);
  }

  @Test
  void continuesRememberedTimeIfOnlyRunningHostDiffersSlightly() {
    var cluster = new ModelCluster(3);
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.runFor(70_000);
    ModelNode node = cluster.nodes.getFirst();
    node.clockSkewMs = -4000;

    node.startProcess();
    cluster.runFor(5000);

    assertThat(cluster.scheduler.getWallClockMillis() - node.clusterTime.timeMs())
        .isBetween(0L, 500L);
  }

  @Test
  void reportsLogAsWaitingOnlyWhileItsHeadHasNoTime() {
    ModelCluster cluster = restartTwoHosts(HOUR_MS);
    cluster.runFor(5000);
    assertThat(cluster.getStatus().whole()).isTrue();

    cluster.nodes.forEach(node -> node.awaitsTime = true);
    cluster.runFor(1000);

    LogStatus log = cluster.getStatus().logs().getFirst();
    assertThat(log.state()).isEqualTo(LogStatus.State.WAITING);
    assertThat(log.resolution()).contains("synchronize the wall clocks");
  }

  @Test
  @ExpectedFailure(bug = "tied-clocks", message = "cluster time for appends")
  void publishesTimeAfterColdStartOfTwoHostsWhoseClocksDifferByOneMinute() {
    ModelCluster cluster = restartTwoHosts(60_000);

    cluster.runFor(60_000);

    assertThat(cluster.nodes.getFirst().clusterTime)
        .as("cluster time for appends")
        .isNotEqualTo(ClusterTime.PENDING);
  }

  private static void restartAfterPowerLoss(ModelCluster cluster, int startedNodeCount) {
    cluster.core.handleLeadershipLoss();
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.scheduler.skipTime(100_000);
    cluster.restartControllers(cluster.core.createSnapshot());
    cluster.nodes.stream().limit(startedNodeCount).forEach(ModelNode::startProcess);
    cluster.runFor(20_000);
  }

  /** Restarts all processes after an outage, in which the first host's clock has got a skew. */
  private static ModelCluster restartTwoHosts(long skewMs) {
    var cluster = new ModelCluster(2);
    cluster.sendAdmin(new AdminRequest.CreateTopic(ModelCluster.TOPIC, 1, 2, 2, 0, 0));
    cluster.runFor(3000);
    byte[] snapshot = cluster.core.createSnapshot();
    cluster.core.handleLeadershipLoss();
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.scheduler.skipTime(100_000);
    cluster.nodes.getFirst().clockSkewMs = skewMs;
    cluster.restartControllers(snapshot);
    cluster.nodes.forEach(ModelNode::startProcess);
    return cluster;
  }
}
