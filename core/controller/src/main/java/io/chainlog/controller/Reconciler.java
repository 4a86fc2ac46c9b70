package io.chainlog.controller;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.controller.admin.Adoption;
import io.chainlog.controller.admin.ArchiveRecovery;
import io.chainlog.controller.admin.RequestIdHolders;
import io.chainlog.controller.admin.TablePropagation;
import io.chainlog.controller.planning.Balancer;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.LogPlanner;
import io.chainlog.controller.planning.Placement;
import io.chainlog.controller.planning.RecruitmentPacer;
import io.chainlog.controller.planning.ReservationPlanner;
import io.chainlog.controller.planning.StandbyPlanner;
import io.chainlog.controller.planning.SuccessionRule;
import io.chainlog.controller.planning.Timeouts;
import io.chainlog.controller.retention.ArchiveRules;
import io.chainlog.controller.retention.ClockEstimator;
import io.chainlog.controller.retention.RetentionRules;
import io.chainlog.controller.session.ClusterObserver;
import io.chainlog.controller.session.NodeRegistry;
import io.chainlog.controller.session.PublishedState;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.Command;
import io.chainlog.controller.state.LogEditor;
import io.chainlog.controller.state.LogRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Collects the leader's next changes. A log is examined when a report about it changes, at every
 * tick while it is unsettled, and once in each sweep. A sweep is spread over many ticks, so that no
 * poll waits for it.
 */
final class Reconciler {
  private static final int TICKS_PER_SWEEP = 20;

  /** With more idle logs than this, each is examined only in every few sweeps. */
  private static final int IDLE_LOGS_PER_SWEEP = 512;

  private static final int MAX_BALANCE_STEPS_PER_SWEEP = 2;

  /** Commit offsets go out before the end of the sweep at this count, to keep commands small. */
  private static final int OFFSET_BATCH_SIZE = 150;

  /** The number of chain configurations a second that retention may push to nodes, in total. */
  private static final long MAX_TRIM_PUSHES_PER_SECOND = 20_000;

  /** Bounds the time for which one decision occupies the core thread and the consensus log. */
  private static final int MAX_LOGS_PER_DECISION = 256;

  /** Bounds the same for logs that yield no change. Successive decisions take them in turn. */
  private static final int MAX_EXAMINED_LOG_COUNT = 2 * MAX_LOGS_PER_DECISION;

  /** Among more changed logs, failovers are planned first, and submitted in groups of this size. */
  private static final int FAILOVER_GROUP_SIZE = 96;

  private final ClusterState state;
  private final MembershipPublisher publisher;
  private final ClockEstimator clock;
  private final boolean usesStandbys;
  private final long reservationStep;
  private final NodeRegistry registry;
  private final ClusterObserver observer;
  private final RecruitmentPacer recruitmentPacer = new RecruitmentPacer();
  private final NavigableSet<Integer> changedLogs = new TreeSet<>();
  private final NavigableSet<Integer> unsettledLogs = new TreeSet<>();
  private final NavigableSet<Integer> sweptLogs = new TreeSet<>();
  private final NavigableSet<Integer> trimmableLogs = new TreeSet<>();

  /** Logs that were settled and had no clients when they were last examined. */
  private final Set<Integer> idleLogs = new HashSet<>();

  private final Set<Integer> logsAwaitingCatalog = new HashSet<>();

  /** Logs with a change in flight. */
  private final Set<Integer> pendingLogs = new HashSet<>();

  /** Changed logs that wait until no decision is in flight. */
  private final NavigableSet<Integer> deferredLogs = new TreeSet<>();

  /** By log id. They go out with the next change, or at the end of the sweep. */
  private final Map<Integer, Command.CommitOffset> commitOffsets = new TreeMap<>();

  /** By name, the topics whose reservation or expired offsets the present decision raises. */
  private final Map<String, TopicDescriptor> raisedTopics = new TreeMap<>();

  /** The first log id that the next decision examines, if more logs have changed than it can. */
  private int nextExaminedLogId;

  private int sweepTick;
  private long sweepCount;
  private boolean hasSweepEnded;
  private int balanceStepCount;
  private long nextTrimTimeMs;

  /** The counts that a failure leaves are temporary, and its clients are already reconnecting. */
  private long nextBalanceTimeMs;

  Reconciler(
      ClusterState state,
      PublishedState published,
      MembershipPublisher publisher,
      ControllerEnvironment environment,
      ClockEstimator clock,
      long nowMs) {
    this.publisher = publisher;
    this.clock = clock;
    usesStandbys = environment.usesStandbys();
    reservationStep = environment.getReservationStep();
    this.state = state;
    registry = new NodeRegistry(state, published, nowMs, changedLogs::add);
    observer = new ClusterObserver(state, registry, published, publisher::admitsNode, nowMs);
    nextTrimTimeMs = nowMs;
    nextBalanceTimeMs = nowMs;
  }

  NodeRegistry getRegistry() {
    return registry;
  }

  ClusterObserver getObserver() {
    return observer;
  }

  void postponeTrims(long timeMs) {
    nextTrimTimeMs = Math.max(nextTrimTimeMs, timeMs);
  }

  void handleTick(long nowMs) {
    registry.expireUnregisteredSessions(nowMs);
    observer.handleTick(nowMs, changedLogs::add);
    int idleSweepPeriod = Math.max(1, Math.ceilDiv(idleLogs.size(), IDLE_LOGS_PER_SWEEP));
    for (int logId : state.getLogIds()) {
      if (logId % TICKS_PER_SWEEP == sweepTick
          && (!idleLogs.contains(logId)
              || (logId / TICKS_PER_SWEEP + sweepCount) % idleSweepPeriod == 0)) {
        sweptLogs.add(logId);
      }
    }
    changedLogs.addAll(unsettledLogs);
    changedLogs.addAll(sweptLogs);
    sweepTick = (sweepTick + 1) % TICKS_PER_SWEEP;
    if (sweepTick == 0) {
      hasSweepEnded = true;
      sweepCount++;
      observer.recordUtilizations(nowMs);
      idleLogs.removeIf(logId -> !state.hasLog(logId));
    }
  }

  void handleChange(Change change, long nowMs) {
    if (change instanceof Change.PutNode put) {
      registry.handleNodeChange(put.node());
    } else if (change instanceof Change.DeleteTopic(var topic)) {
      for (int logId : topic.logIds()) {
        observer.handleLogDeletion(logId);
        unsettledLogs.remove(logId);
        trimmableLogs.remove(logId);
      }
    } else if (change instanceof Change.PutLog put) {
      observer.handleLogChange(put, nowMs);
      changedLogs.add(put.log().chain().logId());
      if (put.cause() != null && !put.cause().failedNodes().isEmpty()) {
        nextBalanceTimeMs = nowMs + Timeouts.BALANCE_MS;
      }
    }
  }

  /** Submits the changes that are due, and returns whether there were any. */
  boolean submitDecision(CommandSubmitter submitter, long nowMs) {
    if (publisher.detectSync(
        () -> new TablePropagation(state, observer, nowMs).findSyncedVersion(), nowMs)) {
      changedLogs.addAll(logsAwaitingCatalog);
      logsAwaitingCatalog.clear();
    }
    if (!submitter.hasPendingDecision()) {
      pendingLogs.clear();
      changedLogs.addAll(deferredLogs);
      deferredLogs.clear();
    }
    if (changedLogs.size() > FAILOVER_GROUP_SIZE) {
      if (submitFailoverGroups(submitter, nowMs)) {
        return true;
      }
    } else if (submitter.hasPendingDecision() && submitter.canPipeline()) {
      return submitFailovers(submitter, List.copyOf(changedLogs), nowMs);
    }
    if (submitter.hasPendingDecision()) {
      return false;
    }
    var changes = new ArrayList<>(registry.takeRegistrations());
    boolean recordsOffsets = hasSweepEnded || commitOffsets.size() >= OFFSET_BATCH_SIZE;
    if (hasSweepEnded || !changedLogs.isEmpty()) {
      changes.addAll(planLogs(nowMs));
      raisedTopics.values().forEach(topic -> changes.add(new Change.PutTopic(topic)));
      raisedTopics.clear();
    }
    return submitChanges(submitter, changes, recordsOffsets, nowMs);
  }

  private boolean submitChanges(
      CommandSubmitter submitter, List<Change> planned, boolean recordsOffsets, long nowMs) {
    List<Change> changes =
        planned.stream()
            .filter(change -> !(change instanceof Change.PutLog put) || admitChange(put))
            .toList();
    if (changes.isEmpty() && !recordsOffsets) {
      return false;
    }
    for (Change change : changes) {
      if (change instanceof Change.PutLog put) {
        pendingLogs.add(put.log().chain().logId());
      }
    }
    submitter.submitChanges(changes, List.copyOf(commitOffsets.values()), nowMs, _ -> {});
    commitOffsets.clear();
    return !changes.isEmpty();
  }

  /** The planners wait for the catalog where they have a choice. A recovered head has none. */
  private boolean admitChange(Change.PutLog change) {
    LogRecord next = change.log();
    LogRecord previous = state.getLog(next.chain().logId());
    return !isUnverified(next.chain().logId())
        && (next.isFenced()
            || next.getMemberIds().stream()
                .allMatch(nodeId -> publisher.admitsNode(previous, nodeId)));
  }

  private void requestCatalog(ChainView view) {
    logsAwaitingCatalog.add(view.getChain().logId());
    if (SuccessionRule.delaysRepair(view)) {
      publisher.expediteWrite();
    }
  }

  private boolean isUnverified(int logId) {
    return state.getSettings().restore().unverified().containsLog(logId);
  }

  /**
   * Examines only the logs with a suspected member, so that no failover waits for the plans of
   * other logs. Each group commits while the next is planned.
   */
  private boolean submitFailoverGroups(CommandSubmitter submitter, long nowMs) {
    Set<String> suspectIds = registry.listSuspectedNodeIds();
    if (suspectIds.isEmpty()) {
      return false;
    }
    List<Integer> logIds =
        changedLogs.stream().filter(logId -> awaitsFailover(logId, suspectIds)).toList();
    boolean hasSubmitted = false;
    for (int index = 0;
        index < logIds.size() && (!submitter.hasPendingDecision() || submitter.canPipeline());
        index += FAILOVER_GROUP_SIZE) {
      List<Integer> group =
          logIds.subList(index, Math.min(logIds.size(), index + FAILOVER_GROUP_SIZE));
      if (!submitFailovers(submitter, group, nowMs)) {
        // The suspicions justify no removal yet, and a complete plan follows anyway.
        break;
      }
      hasSubmitted = true;
    }
    if (!submitter.hasPendingDecision()) {
      changedLogs.addAll(deferredLogs);
      deferredLogs.clear();
    }
    return hasSubmitted;
  }

  private static boolean isFailover(Change change) {
    return change instanceof Change.PutLog put
        && put.cause() != null
        && put.cause().kind() == Reconfiguration.Kind.FAILURE;
  }

  private boolean awaitsFailover(int logId, Set<String> suspectIds) {
    return state.hasLog(logId)
        && !pendingLogs.contains(logId)
        && !Collections.disjoint(suspectIds, state.getLog(logId).getMemberIds());
  }

  /** Submits the removals of failed members. Other changes may depend on those in flight. */
  private boolean submitFailovers(CommandSubmitter submitter, List<Integer> logIds, long nowMs) {
    if (logIds.isEmpty()) {
      return false;
    }
    Placement placement = observer.createPlacement(nowMs);
    var changes = new ArrayList<Change>();
    for (int logId : logIds) {
      if (state.hasLog(logId) && !pendingLogs.contains(logId)) {
        ChainView view = observer.viewChain(logId, nowMs);
        Change.PutLog change = LogPlanner.planLog(view, placement).change();
        if (change != null && isFailover(change)) {
          changes.add(Adoption.recordResumePosition(view, change));
          placement.recordEpoch(state.getLog(logId), change.log());
        }
      }
    }
    deferredLogs.addAll(logIds);
    logIds.forEach(changedLogs::remove);
    return submitChanges(submitter, changes, false, nowMs);
  }

  /** Returns at most one change for each log, because each is made from the log's present state. */
  private Collection<Change.PutLog> planLogs(long nowMs) {
    Placement placement = observer.createPlacement(nowMs);
    placement.paceRecruitment(nodeId -> recruitmentPacer.tryRecruit(nodeId, nowMs));
    var changes = new TreeMap<Integer, Change.PutLog>();
    Consumer<Change.PutLog> addChange = put -> changes.putIfAbsent(put.log().chain().logId(), put);
    List<Integer> examinedLogIds = selectChangedLogs();
    for (ChainView view : viewShortestFirst(examinedLogIds, nowMs)) {
      if (changes.size() == MAX_LOGS_PER_DECISION) {
        deferredLogs.add(view.getChain().logId());
        continue;
      }
      Change.PutLog change = planLog(view, placement, nowMs);
      if (change != null) {
        addChange.accept(Adoption.recordResumePosition(view, change));
        placement.recordEpoch(view.log(), change.log());
      }
    }
    examinedLogIds.forEach(changedLogs::remove);
    sweptLogs.retainAll(changedLogs);
    if (placement.isExhausted()) {
      changedLogs.addAll(unsettledLogs);
    }
    if (hasSweepEnded) {
      hasSweepEnded = false;
      balanceStepCount = 0;
      planHolders().forEach(addChange);
      StandbyPlanner.planStandbys(
              state.getLogs(), logId -> observer.viewChain(logId, nowMs), placement, usesStandbys)
          .forEach(addChange);
      planTrims(nowMs).forEach(addChange);
    }
    return changes.values();
  }

  private List<Integer> selectChangedLogs() {
    if (changedLogs.size() <= MAX_EXAMINED_LOG_COUNT) {
      return List.copyOf(changedLogs);
    }
    var logIds = new ArrayList<Integer>(MAX_EXAMINED_LOG_COUNT);
    while (logIds.size() < MAX_EXAMINED_LOG_COUNT) {
      Integer logId = changedLogs.ceiling(nextExaminedLogId);
      logIds.add(logId == null ? changedLogs.first() : logId);
      nextExaminedLogId = logIds.getLast() + 1;
    }
    return logIds;
  }

  /** The shortest chains get the first choice of spares. */
  private List<ChainView> viewShortestFirst(List<Integer> logIds, long nowMs) {
    return logIds.stream()
        .filter(logId -> state.hasLog(logId) && !isUnverified(logId))
        .map(logId -> observer.viewChain(logId, nowMs))
        .collect(
            Collectors.groupingBy(ChainView::countLiveMembers, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private Change.@Nullable PutLog planLog(ChainView view, Placement placement, long nowMs) {
    int logId = view.getChain().logId();
    long commitOffset = view.getCommitOffset();
    if (commitOffset > view.recordedCommitOffset()) {
      commitOffsets.put(logId, new Command.CommitOffset(logId, view.getEpoch(), commitOffset));
    }
    observer.getArchiveLags().recordView(view, nowMs);
    observer.recordLoad(view, nowMs);
    planReservation(view, nowMs);
    if (SuccessionRule.awaitsCatalog(view)) {
      requestCatalog(view);
    }
    // A table from a backup lacks the later expiries, and their trims.
    long expiredOffset = ArchiveRecovery.findExpiredOffset(view);
    int logIndex = view.log().index();
    if (expiredOffset > view.topic().archive().getExpiredOffset(logIndex)) {
      TopicDescriptor topic = raisedTopics.getOrDefault(view.topic().name(), view.topic());
      raisedTopics.put(
          topic.name(), ArchiveRecovery.raiseExpiredOffset(topic, logIndex, expiredOffset));
      return new Change.PutLog(
          view.log().editLog().raiseTrimOffset(expiredOffset).buildLog(), null);
    }
    Change.PutLog extension = ArchiveRecovery.planExtension(view, clock.getTimeMs(nowMs));
    if (extension != null) {
      return extension;
    }
    LogPlanner.Plan plan = LogPlanner.planLog(view, placement);
    if (plan.settled()) {
      unsettledLogs.remove(logId);
    } else {
      unsettledLogs.add(logId);
    }
    if (plan.settled()
        && !view.isBusy()
        && !ReservationPlanner.isNearReservation(view, reservationStep)) {
      idleLogs.add(logId);
    } else {
      idleLogs.remove(logId);
    }
    Change.PutLog admission =
        plan.change() == null
                && plan.settled()
                && state.getClusterVersion() >= ClusterVersion.RELEASE_1_3
            ? SuccessionRule.recordAdmissions(view)
            : null;
    if (admission != null) {
      return admission;
    }
    if (plan.change() == null) {
      LogRecord log = RequestIdHolders.recordAwaitedHolders(view, state.getClusterVersion());
      if (!log.equals(view.log())) {
        return new Change.PutLog(log, null);
      }
    }
    if (plan.change() != null || !sweptLogs.contains(logId)) {
      return plan.change();
    }
    if (findRetentionOffset(view) > view.getChain().trimOffset()) {
      trimmableLogs.add(logId);
    }
    Change.PutLog step =
        balanceStepCount < MAX_BALANCE_STEPS_PER_SWEEP
            ? Balancer.planStep(view, placement, nowMs < nextBalanceTimeMs)
            : null;
    if (step != null) {
      balanceStepCount++;
      observer.recordBalancingStep(step);
    }
    return step;
  }

  private void planReservation(ChainView view, long nowMs) {
    int logId = view.getChain().logId();
    if (ReservationPlanner.hasEmptyReservation(view.topic()) && !publisher.hasPublishedLog(logId)) {
      logsAwaitingCatalog.add(logId);
      return;
    }
    TopicDescriptor raised =
        ReservationPlanner.raiseReservation(view, reservationStep, clock.getTimeMs(nowMs));
    if (raised != null) {
      raisedTopics.putIfAbsent(raised.name(), raised);
    }
  }

  /** Lists a node as a holder again if it reports a replica, as after a rollback of its disk. */
  private List<Change.PutLog> planHolders() {
    var changes = new ArrayList<Change.PutLog>();
    observer
        .findUnlistedHolders()
        .forEach(
            (logId, nodeIds) -> {
              LogEditor editor = state.getLog(logId).editLog();
              nodeIds.forEach(editor::addHolder);
              changes.add(new Change.PutLog(editor.buildLog(), null));
            });
    return changes;
  }

  private List<Change.PutLog> planTrims(long nowMs) {
    if (nowMs < nextTrimTimeMs || trimmableLogs.isEmpty()) {
      return List.of();
    }
    List<Change.PutLog> trims =
        trimmableLogs.stream()
            .map(logId -> observer.viewChain(logId, nowMs))
            .map(view -> view.log().editLog().raiseTrimOffset(findRetentionOffset(view)).buildLog())
            .map(log -> new Change.PutLog(log, null))
            .toList();
    trimmableLogs.clear();
    long pushCount = (long) trims.size() * state.getNodes().size();
    nextTrimTimeMs = nowMs + pushCount * 1000 / MAX_TRIM_PUSHES_PER_SECOND;
    return trims;
  }

  private long findRetentionOffset(ChainView view) {
    return Math.min(
        RetentionRules.findTrimOffset(view, state.getTopicOfLog(view.log()).version()),
        ArchiveRules.findTrimLimit(state, view.log()));
  }
}
