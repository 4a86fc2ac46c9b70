package io.chainlog.controller.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainActivity;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeDelay;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.PeerNoise;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.ReplicaReport.Status;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.Suspicion.Severity;
import io.chainlog.cluster.TableStamp;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.VersionRange;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.LogEditor;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.NodeRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks the next configuration for every combination of member conditions and suspicions. */
class LogPlannerTest {
  private static final List<String> MEMBER_IDS = List.of("A", "B", "C");
  private static final TopicDescriptor TOPIC = new TopicDescriptor("t", 1, List.of(0), 3, 2, 0, 0);

  private enum Condition {
    HEALTHY,
    SYNCING,
    CRASHED,
    SILENT,
    RESTARTED,
    STOPPING,
    DRAINING
  }

  /**
   * @param suspicionMask bit {@code 3 * reporter + suspect} is set for each suspicion
   * @param isActive if false, the tail was no member of the last active epoch
   */
  private record Scenario(
      List<Condition> conditions,
      int suspicionMask,
      Severity severity,
      boolean isActive,
      boolean hasLearner) {
    boolean suspects(int reporter, int suspect) {
      return (suspicionMask >> (3 * reporter + suspect) & 1) != 0;
    }

    Condition getCondition(NodeIdentity identity) {
      return conditions.get(MEMBER_IDS.indexOf(identity.nodeId()));
    }
  }

  @Test
  void keepsInvariantsInEveryScenario() {
    Condition[] values = Condition.values();
    int[] masks = IntStream.range(0, 512).filter(mask -> (mask & 0b100_010_001) == 0).toArray();
    var kindCounts = new TreeMap<Reconfiguration.Kind, Integer>();
    for (int code = 0; code < 7 * 7 * 7 * 12; code++) {
      var conditions = List.of(values[code % 7], values[code / 7 % 7], values[code / 49 % 7]);
      int variant = code / 343;
      for (int mask : masks) {
        var scenario =
            new Scenario(
                conditions,
                mask,
                List.of(Severity.LATE, Severity.STALLED, Severity.FAILED).get(variant % 3),
                variant / 3 % 2 == 0,
                variant >= 6);
        Change.PutLog change = checkScenario(scenario);
        if (change != null && change.cause() != null) {
          kindCounts.merge(change.cause().kind(), 1, Integer::sum);
        }
      }
    }
    assertThat(kindCounts).hasSize(4).doesNotContainKey(Reconfiguration.Kind.RECOVERY);
  }

  private static Change.PutLog checkScenario(Scenario scenario) {
    ChainView view = createView(scenario);
    Change.PutLog change =
        LogPlanner.planLog(view, new Placement(List::of, () -> new NodeLoads(List.of()), _ -> 0))
            .change();
    LogRecord next = change == null ? view.log() : change.log();
    boolean isNewEpoch = change != null && change.cause() != null;
    checkRule(
        scenario,
        "a new epoch has a cause",
        next.chain().epoch() == view.getEpoch() + (isNewEpoch ? 1 : 0));
    if (!isNewEpoch) {
      checkRule(
          scenario,
          "members are fixed",
          next.getMemberIdentities().equals(view.log().getMemberIdentities()));
      checkRule(
          scenario,
          "a restarted head does not stay",
          scenario.conditions().getFirst() != Condition.RESTARTED);
      return change;
    }
    checkRule(scenario, "holders stay", next.chain().holders().containsAll(MEMBER_IDS));
    if (next.isFenced()) {
      checkRule(scenario, "a fence keeps the epochs", next.epochs().equals(view.log().epochs()));
      return change;
    }
    List<String> memberIds = next.getMemberIds();
    NodeIdentity head = next.getMemberIdentities().getFirst();
    checkRule(
        scenario,
        "minimum length",
        Set.copyOf(memberIds).size() == memberIds.size() && memberIds.size() >= 2);
    checkRule(
        scenario,
        "the head has all commits",
        view.isRegistered(head) && view.hasAllCommits(view.getReplica(head)));
    checkRule(
        scenario, "the head has not restarted", scenario.getCondition(head) != Condition.RESTARTED);
    checkRule(
        scenario,
        "a new head is complete and polls",
        head.nodeId().equals("A")
            || (view.getReplica(head).hasDeduplicationState()
                && view.getReplica(head).node().isLive()));
    checkRule(
        scenario,
        "the epoch is recorded",
        next.epochs().getLast().members().equals(next.getMemberIdentities()));
    for (int index = 0; index < 3; index++) {
      int member = index;
      boolean isInvolved =
          IntStream.range(0, 3)
              .anyMatch(
                  other -> scenario.suspects(member, other) || scenario.suspects(other, member));
      boolean isUnconfirmed =
          scenario.severity() != Severity.FAILED
              && IntStream.range(0, 3).filter(other -> scenario.suspects(other, member)).count()
                  < 2;
      if (scenario.conditions().get(index) == Condition.HEALTHY && (!isInvolved || isUnconfirmed)) {
        checkRule(scenario, "a bystander stays", memberIds.contains(MEMBER_IDS.get(index)));
      }
    }
    return change;
  }

  private static void checkRule(Scenario scenario, String rule, boolean holds) {
    if (!holds) {
      throw new AssertionError("violated: " + rule + " in " + scenario);
    }
  }

  @Test
  void sumsTheGrowthOfANodesLogsOnceInARound() {
    var lookupCount = new AtomicInteger();
    var space =
        new SpaceLedger(
            new NodeLoads(List.of()),
            _ -> {
              lookupCount.incrementAndGet();
              return 1L << 41;
            });
    ReplicaView replica = createReplica("A", Condition.HEALTHY, Status.IDLE, List.of());
    var holders = new TreeMap<String, ReplicaView>();
    holders.put("B", createReplica("B", Condition.RESTARTED, Status.IDLE, List.of()));

    for (int logId = 0; logId < 100; logId++) {
      LogRecord log = LogRecord.createLog("t", 0, logId, 1, List.of(createIdentity("B")));
      var view = new ChainView(log, TOPIC, 1, 0, 0, 5000, false, 0, 5000, 0, holders);
      assertThat(space.fitsGrowth(view, replica))
          .as("only the other logs compete with the reported log 0")
          .isEqualTo(logId == 0);
    }

    assertThat(lookupCount).hasValue(1);
  }

  @Test
  void recoversWithAnotherHeadIfEveryHolderHasCausedFence() {
    var replicas = new TreeMap<String, ReplicaView>();
    for (String nodeId : MEMBER_IDS) {
      ReplicaView replica = createReplica(nodeId, Condition.HEALTHY, Status.IDLE, List.of());
      replicas.put(
          nodeId,
          new ReplicaView(
              replica.node(), replica.report(), replica.durations(), true, false, false));
    }
    List<NodeIdentity> members = MEMBER_IDS.stream().map(LogPlannerTest::createIdentity).toList();
    LogRecord log = LogRecord.createLog("t", 0, 0, 1, members).editLog().fenceEpoch(0).buildLog();

    Change.PutLog change =
        new RecoveryPlanner(new ChainView(log, TOPIC, 1, 0, 0, 5000, false, 0, 5000, 0, replicas))
            .planRecovery();

    assertThat(change.log().getMemberIds()).startsWith("B");
  }

  @Test
  void alignsAnotherHeadWithAvoidedReferenceAfterInactiveEpoch() {
    LogRecord log = planAfterInactiveEpoch(createFenceAfterInactiveEpoch(), 1, 0).log();

    assertThat(log.isFenced()).isTrue();
    assertThat(log.getMemberIds()).containsExactly("A");
    assertThat(planAfterInactiveEpoch(log, 1, 10)).isNull();
    assertThat(planAfterInactiveEpoch(log, 2, 10).log().getMemberIds()).containsExactly("C", "A");
  }

  @Test
  void recoversWithAvoidedHeadAfterAlignmentTimeout() {
    LogRecord log = planAfterInactiveEpoch(createFenceAfterInactiveEpoch(), 1, 0).log();

    assertThat(planAfterInactiveEpoch(log, 1, Timeouts.HEAD_ALIGNMENT_MS).log().getMemberIds())
        .containsExactly("A", "C");
  }

  @Test
  void retainsDrainingLearnerWhoseSuspicionMasksFailure() {
    var replicas = new TreeMap<String, ReplicaView>();
    ReplicaView head = createReplica("A", Condition.HEALTHY, Status.ACTIVE, suspectNode("B"));
    var overdueNode =
        new NodeView(
            head.node().node(),
            head.node().poll(),
            false,
            Timeouts.OVERDUE_POLL_MS,
            5000,
            NodeHealth.HEALTHY,
            false);
    replicas.put(
        "A", new ReplicaView(overdueNode, head.report(), head.durations(), false, false, false));
    replicas.put("B", createReplica("B", Condition.CRASHED, Status.ACTIVE, List.of()));
    replicas.put("D", createReplica("D", Condition.DRAINING, Status.LEARNING, suspectNode("A")));
    LogRecord log =
        LogRecord.createLog("t", 0, 0, 1, List.of(createIdentity("A"), createIdentity("B")));
    var placement = new Placement(List::of, () -> new NodeLoads(List.of()), _ -> 0);

    log = log.editLog().setLearners(List.of(createIdentity("D"))).buildLog();
    var health =
        new ChainHealth(new ChainView(log, TOPIC, 1, 0, 0, 100, false, 0, 100, 0, replicas));

    assertThat(health.getFailures()).isEmpty();
    assertThat(LearnerPlanner.planLearners(health, placement)).containsExactly(replicas.get("D"));
  }

  @Test
  void doesNotTimeAMemberByItsOwnReportOfALearner() {
    var closedLink =
        Suspicion.createSuspicion(
            createIdentity("D"), Severity.FAILED, Suspicion.Reason.DISCONNECTED);
    var replicas = new TreeMap<String, ReplicaView>();
    replicas.put("A", createReplica("A", Condition.HEALTHY, Status.ACTIVE, suspectNode("B")));
    replicas.put("B", createReplica("B", Condition.HEALTHY, Status.ACTIVE, List.of(closedLink)));
    replicas.put("D", createReplica("D", Condition.HEALTHY, Status.READY_TO_JOIN, List.of()));
    LogRecord log =
        LogRecord.createLog("t", 0, 0, 1, List.of(createIdentity("A"), createIdentity("B")))
            .editLog()
            .setLearners(List.of(createIdentity("D")))
            .buildLog();
    var view = new ChainView(log, TOPIC, 1, 0, 0, 100, false, 0, 100, 0, replicas);

    var graph = new SuspicionGraph(view, view.getRegisteredMembers());

    assertThat(graph.isDisconnected(view.getReplica(createIdentity("B")))).isFalse();
    assertThat(graph.getLongestDelayMs(view.getReplica(createIdentity("B")))).isZero();
  }

  private static List<Suspicion> suspectNode(String nodeId) {
    return List.of(
        Suspicion.createSuspicion(
            createIdentity(nodeId), Severity.STALLED, Suspicion.Reason.SILENT));
  }

  /** Epoch 1 of A and B was active, and epoch 2 of A and C was not, so coverage requires A. */
  private static LogRecord createFenceAfterInactiveEpoch() {
    return LogRecord.createLog("t", 0, 0, 1, List.of(createIdentity("A"), createIdentity("B")))
        .editLog()
        .recordActivation(1)
        .startEpoch(
            List.of(
                new ChainMember(createIdentity("A"), ChainMember.State.SERVING),
                new ChainMember(createIdentity("C"), ChainMember.State.SYNCING)),
            0)
        .buildLog()
        .editLog()
        .fenceEpoch(0)
        .buildLog();
  }

  /** A is avoided and has the marker of epoch 2. C has the marker of {@code markerEpoch}. */
  private static Change.PutLog planAfterInactiveEpoch(
      LogRecord log, long markerEpoch, long epochAgeMs) {
    var replicas = new TreeMap<String, ReplicaView>();
    long epoch = log.chain().epoch();
    ReplicaView head = createReplica("A", Condition.HEALTHY, Status.IDLE, List.of(), epoch, 2);
    replicas.put(
        "A", new ReplicaView(head.node(), head.report(), head.durations(), true, false, false));
    replicas.put("B", createReplica("B", Condition.CRASHED, Status.IDLE, List.of()));
    replicas.put(
        "C", createReplica("C", Condition.HEALTHY, Status.IDLE, List.of(), epoch, markerEpoch));
    return new RecoveryPlanner(
            new ChainView(log, TOPIC, 1, 0, 0, epochAgeMs, false, 0, 0, 0, replicas))
        .planRecovery();
  }

  private static NodeIdentity createIdentity(String nodeId) {
    return new NodeIdentity(nodeId, nodeId.hashCode(), 1);
  }

  private static ChainView createView(Scenario scenario) {
    var members = new ArrayList<ChainMember>();
    var replicas = new TreeMap<String, ReplicaView>();
    for (int index = 0; index < 3; index++) {
      int reporter = index;
      String nodeId = MEMBER_IDS.get(index);
      Condition condition = scenario.conditions().get(index);
      boolean isSyncing = condition == Condition.SYNCING && index > 0;
      members.add(
          new ChainMember(
              createIdentity(nodeId),
              isSyncing ? ChainMember.State.SYNCING : ChainMember.State.SERVING));
      List<Suspicion> suspicions =
          IntStream.range(0, 3)
              .filter(suspect -> scenario.suspects(reporter, suspect))
              .mapToObj(
                  suspect ->
                      Suspicion.createSuspicion(
                          createIdentity(MEMBER_IDS.get(suspect)),
                          scenario.severity(),
                          Suspicion.Reason.SILENT))
              .toList();
      Status status = scenario.isActive() ? Status.ACTIVE : Status.ACTIVATING;
      replicas.put(nodeId, createReplica(nodeId, condition, status, suspicions));
    }
    LogRecord log =
        LogRecord.createLog("t", 0, 0, 1, List.of(createIdentity("A"), createIdentity("B")));
    LogEditor editor = log.editLog().recordActivation(1).startEpoch(members, 0);
    if (scenario.isActive()) {
      editor.recordActivation(2);
    }
    if (scenario.hasLearner()) {
      editor.setLearners(List.of(createIdentity("D")));
      replicas.put("D", createReplica("D", Condition.SYNCING, Status.READY_TO_JOIN, List.of()));
    }
    return new ChainView(editor.buildLog(), TOPIC, 1, 0, 0, 5000, false, 0, 5000, 0, replicas);
  }

  private static ReplicaView createReplica(
      String nodeId, Condition condition, Status status, List<Suspicion> suspicions) {
    return createReplica(nodeId, condition, status, suspicions, 2, 2);
  }

  private static ReplicaView createReplica(
      String nodeId,
      Condition condition,
      Status status,
      List<Suspicion> suspicions,
      long reportEpoch,
      long markerEpoch) {
    var identity =
        new NodeIdentity(nodeId, nodeId.hashCode(), condition == Condition.RESTARTED ? 2 : 1);
    var descriptor = new NodeDescriptor(identity, "", "", "", "", "");
    boolean hasDeduplicationState = condition != Condition.SYNCING;
    var report =
        new ReplicaReport(
            0,
            reportEpoch,
            status,
            new LogPosition(markerEpoch, 10),
            0,
            10,
            hasDeduplicationState ? List.of() : List.of(new OffsetRange(0, 5)),
            hasDeduplicationState,
            hasDeduplicationState,
            false,
            false,
            0,
            0,
            0,
            0,
            CopyProgress.NONE,
            ChainActivity.BUSY,
            List.of(),
            false,
            new LogPosition(markerEpoch, 10),
            false,
            List.of(),
            List.of(),
            null,
            List.of(),
            List.of(),
            0,
            0);
    var poll =
        new Poll(
            1,
            descriptor,
            1,
            1,
            condition == Condition.STOPPING,
            false,
            true,
            true,
            1L << 40,
            0,
            NodeDelay.UNKNOWN,
            suspicions,
            List.of(report),
            System.currentTimeMillis(),
            TableStamp.NONE,
            null,
            false,
            0,
            false,
            "",
            VersionRange.THIS_RELEASE,
            List.of(),
            NodeUtilization.UNKNOWN,
            PeerNoise.NONE,
            /* diskBacklogMs= */ 0,
            /* awaitsTime= */ false);
    var node =
        new NodeView(
            NodeRecord.createNode(descriptor).withDraining(condition == Condition.DRAINING),
            poll,
            condition == Condition.CRASHED,
            condition == Condition.SILENT ? 2000 : 10,
            5000,
            NodeHealth.HEALTHY,
            false);
    return new ReplicaView(
        node,
        report,
        new ReplicaView.Durations(hasDeduplicationState ? 0 : 1000, 0, 0, 0, 0),
        false,
        false,
        false);
  }
}
