package io.chainlog.controller;

import io.chainlog.cluster.ReplicaReport;
import io.chainlog.controller.planning.Balancer;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.LogPlanner;
import io.chainlog.controller.planning.Placement;
import io.chainlog.controller.session.ClusterObserver;
import io.chainlog.controller.session.NodeRegistry;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.Command;
import io.chainlog.controller.state.LogEditor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Collects the leader's next changes. A log is examined when a report about it changes, at every
 * tick while it is unsettled, and in a sweep of all logs once a second.
 */
final class DecisionMaker {
  /** The number of chain configurations a second that retention may push to nodes, in total. */
  private static final long MAX_TRIM_PUSHES_PER_SECOND = 20_000;

  /** The content of a command. */
  record Decision(List<Change> changes, List<Command.CommitOffset> commitOffsets) {}

  private final ClusterState state;
  private final NodeRegistry registry;
  private final ClusterObserver observer;
  private final NavigableSet<Integer> changedLogs = new TreeSet<>();
  private final NavigableSet<Integer> unsettledLogs = new TreeSet<>();
  private boolean isSweepDue = true;
  private long nextTrimTimeMs;

  DecisionMaker(ClusterState state, long nowMs) {
    this.state = state;
    registry = new NodeRegistry(state, nowMs, changedLogs::add);
    observer = new ClusterObserver(state, registry, nowMs);
    nextTrimTimeMs = nowMs;
  }

  NodeRegistry getRegistry() {
    return registry;
  }

  ClusterObserver getObserver() {
    return observer;
  }

  void handleTick(long nowMs) {
    registry.expireApplicants(nowMs);
    observer.detectSilence(nowMs, changedLogs::add);
    changedLogs.addAll(unsettledLogs);
  }

  void requestSweep() {
    isSweepDue = true;
  }

  void handleChange(Change change, long nowMs) {
    if (change instanceof Change.PutNode put) {
      registry.handleNodeChange(put.node());
    } else if (change instanceof Change.PutLog put) {
      observer.handleLogChange(put, nowMs);
      changedLogs.add(put.log().chain().logId());
    }
  }

  Decision makeDecision(long nowMs) {
    var changes = new ArrayList<>(registry.takeRegistrations());
    if (!isSweepDue && changedLogs.isEmpty()) {
      return new Decision(changes, List.of());
    }
    List<ChainView> views =
        isSweepDue
            ? observer.viewChains(nowMs)
            : changedLogs.stream().map(logId -> observer.viewChain(logId, nowMs)).toList();
    changedLogs.clear();
    Placement placement = observer.createPlacement(nowMs);
    var logChanges = new TreeMap<Integer, Change.PutLog>();
    for (ChainView view : sortShortestFirst(views)) {
      int logId = view.getChain().logId();
      LogPlanner.Plan plan = LogPlanner.planLog(view, placement);
      if (plan.change() != null) {
        logChanges.put(logId, plan.change());
      }
      if (plan.settled()) {
        unsettledLogs.remove(logId);
      } else {
        unsettledLogs.add(logId);
      }
    }
    boolean recordsAllOffsets = isSweepDue;
    if (isSweepDue) {
      isSweepDue = false;
      planMaintenance(views, placement, nowMs)
          .forEach(change -> logChanges.putIfAbsent(change.log().chain().logId(), change));
    }
    changes.addAll(logChanges.values());
    return new Decision(
        changes,
        views.stream()
            .filter(view -> recordsAllOffsets || logChanges.containsKey(view.getChain().logId()))
            .filter(view -> view.getCommitOffset() > view.recordedCommitOffset())
            .map(
                view ->
                    new Command.CommitOffset(
                        view.getChain().logId(), view.getEpoch(), view.getCommitOffset()))
            .toList());
  }

  /** The shortest chains get the first choice of spares. */
  private static List<ChainView> sortShortestFirst(List<ChainView> views) {
    return views.stream()
        .sorted(
            Comparator.comparingLong(
                view ->
                    view.getRegisteredMembers().stream().filter(m -> m.node().isLive()).count()))
        .toList();
  }

  /** Returns changes that can wait. The first one for a log counts, if it has no other change. */
  private List<Change.PutLog> planMaintenance(
      List<ChainView> views, Placement placement, long nowMs) {
    var changes = new ArrayList<Change.PutLog>();
    observer
        .findUnlistedHolders()
        .forEach(
            (logId, nodeIds) -> {
              LogEditor editor = state.getLog(logId).editLog();
              nodeIds.forEach(editor::addHolder);
              changes.add(new Change.PutLog(editor.buildLog(), null));
            });
    changes.addAll(Balancer.planRound(views, placement));
    if (nowMs >= nextTrimTimeMs) {
      List<Change.PutLog> trims = views.stream().flatMap(this::planRetention).toList();
      long pushCount = (long) trims.size() * placement.getNodes().size();
      nextTrimTimeMs = nowMs + pushCount * 1000 / MAX_TRIM_PUSHES_PER_SECOND;
      changes.addAll(trims);
    }
    return changes;
  }

  /** Trims to where the head proposes, if it knew the topic's present retention limits. */
  private Stream<Change.PutLog> planRetention(ChainView view) {
    long topicVersion = state.getTopicOfLog(view.log()).version();
    return view.getRegisteredMembers().stream()
        .filter(member -> view.isHead(member) && member.node().hasTable(topicVersion))
        .filter(head -> head.hasStatus(view.getEpoch(), ReplicaReport.Status.ACTIVE))
        .map(head -> Objects.requireNonNull(head.report()))
        .map(report -> Math.min(report.retentionOffset(), report.commitOffset()))
        .filter(offset -> offset > view.getChain().trimOffset())
        .map(
            offset ->
                new Change.PutLog(view.log().editLog().raiseTrimOffset(offset).buildLog(), null));
  }
}
