package io.chainlog.controller.admin;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.GatewayDescriptor;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.ArchiveStatus;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.cluster.admin.GatewayStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.cluster.admin.SiteStatus;
import io.chainlog.controller.planning.ChainHealth;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.NodeLoads;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.Placement;
import io.chainlog.controller.planning.ReplicaView;
import io.chainlog.controller.retention.ClockEstimator;
import io.chainlog.controller.retention.RetentionRules;
import io.chainlog.controller.session.ClusterObserver;
import io.chainlog.controller.state.ClusterSettings;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.UnverifiedState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Builds the operator's view of the cluster. The constructor takes immutable copies, so that {@link
 * #buildStatus} can run on any thread.
 */
public final class StatusBuilder {
  private final ClusterSettings settings;
  private final long tableVersion;
  private final int clusterVersion;
  private final List<Reconfiguration> reconfigurations;
  private final ClusterStatus.Counters counters;
  private final List<NodeView> nodes;
  private final List<ChainView> views;
  private final List<SiteStatus> sites;
  private final List<GatewayDescriptor> gateways;
  private final List<ArchiveStatus> archives;
  private final Map<String, Long> clockSkewsMs;
  private final List<String> warnings = new ArrayList<>();

  /** Null unless the leader has halted. */
  private final @Nullable Diagnosis halt;

  public StatusBuilder(
      ClusterState state,
      ClusterObserver observer,
      StaleStateGuard guard,
      ClockEstimator clock,
      RequestCounts counts,
      long afterSequence,
      long nowMs) {
    settings = state.getSettings();
    tableVersion = state.getTableVersion();
    clusterVersion = state.getClusterVersion();
    gateways = state.getGateways();
    reconfigurations = state.getReconfigurations(afterSequence);
    counters =
        new ClusterStatus.Counters(
            counts.getPollCount(),
            counts.getAdminRequestCount(),
            state.getCommandCount(),
            state.getReconfigurationCount(),
            state.getRemovalCount());
    halt =
        guard.isHalted()
            ? new Diagnosis(LogStatus.State.WAITING, guard.getReason(), guard.formatAdvice(nowMs))
            : null;
    nodes = guard.isHalted() ? guard.getObservations().viewNodes(nowMs) : observer.viewNodes(nowMs);
    views = observer.viewChains(nowMs);
    sites =
        guard.isHalted()
            ? List.of()
            : observer
                .getSiteOutages()
                .buildStatuses(nodes, observer.createPlacement(nowMs).getLoads(), nowMs);
    archives = ArchiveStatusBuilder.buildArchives(state, observer, clock.getTimeMs(nowMs), nowMs);
    warnings.addAll(ArchiveStatusBuilder.listWarnings(archives));
    clockSkewsMs = clock.measureSkewsMs(nowMs);
    warnings.addAll(clock.findWarnings(nowMs).values());
    warnings.addAll(new TablePropagation(state, observer, nowMs).listWarnings());
    warnings.addAll(SiteWarnings.listWarnings(state, nodes));
    state.getTopics().stream()
        .filter(TopicDescriptor::ageLimitSuspended)
        .map(RetentionRules::formatSuspension)
        .forEach(warnings::add);
  }

  public boolean isNodeRunning(String nodeId) {
    return nodes.stream().anyMatch(node -> node.getId().equals(nodeId) && node.isPolling());
  }

  public void addWarnings(List<String> otherWarnings) {
    warnings.addAll(otherWarnings);
  }

  public ClusterStatus buildStatus(List<ControllerStatus> controllers) {
    var loads = new NodeLoads(views.stream().map(ChainView::log).toList());
    var placement = new Placement(() -> nodes, () -> loads, _ -> 0);
    List<LogStatus> logs =
        views.stream()
            .map(view -> halt == null ? buildLog(view, placement) : buildHaltedLog(view, halt))
            .toList();
    Map<String, Long> replicaCounts =
        logs.stream()
            .flatMap(log -> log.members().stream())
            .collect(Collectors.groupingBy(LogStatus.Replica::node, Collectors.counting()));

    List<NodeStatus> nodeStatuses =
        nodes.stream()
            .map(
                node ->
                    buildNode(
                        node,
                        replicaCounts.getOrDefault(node.getId(), 0L).intValue(),
                        loads.countHeads(node.getId())))
            .toList();
    warnings.addAll(SiteWarnings.listFaultWarnings(sites, controllers));
    warnings.addAll(StatusWarnings.listWarnings(controllers, nodeStatuses, logs));
    long resumableCount =
        logs.stream().filter(log -> log.resolution().contains(Diagnosis.RESUME_ADVICE)).count();
    if (resumableCount > 1) {
      warnings.add(
          "%d logs wait for nodes; %s --all".formatted(resumableCount, Diagnosis.RESUME_ADVICE));
    }
    if (halt == null) {
      warnings.addAll(StatusWarnings.listDivergenceWarnings(views));
      warnings.addAll(StatusWarnings.listLostCheckpointWarnings(views));
    }

    return new ClusterStatus(
        settings.clusterId(),
        tableVersion,
        halt == null && logs.stream().allMatch(log -> log.state() == LogStatus.State.WHOLE),
        halt == null ? "" : halt.reason() + "; " + halt.resolution(),
        settings.copyLimitBytesPerSecond(),
        nodeStatuses,
        controllers,
        logs,
        reconfigurations,
        counters,
        warnings,
        archives,
        sites,
        clusterVersion,
        gateways.stream().map(GatewayStatus::createStatus).toList(),
        settings.quotas(),
        QuotaOperations.listHeaviestSenders(views));
  }

  private NodeStatus buildNode(NodeView node, int replicaCount, int headCount) {
    NodeDescriptor descriptor = node.node().descriptor();
    Poll poll = node.poll();
    return new NodeStatus(
        node.getId(),
        descriptor.clientAddress(),
        classifyNode(node),
        descriptor.httpAddress(),
        descriptor.host(),
        descriptor.rack(),
        poll == null ? -1 : node.getPollAgeMs(),
        replicaCount,
        headCount,
        poll == null ? 0 : poll.replicas().stream().mapToLong(ReplicaReport::storedBytes).sum(),
        node.getFreeDiskBytes(),
        node.isDiskFull(),
        node.getDelay(),
        clockSkewsMs.getOrDefault(node.getId(), 0L),
        descriptor.site(),
        poll == null ? 0 : poll.supportedVersions().latest(),
        node.getUtilization());
  }

  private NodeStatus.State classifyNode(NodeView node) {
    if (node.isLost()) {
      return NodeStatus.State.LOST;
    }
    if (!node.isPolling()) {
      return NodeStatus.State.DOWN;
    }
    if (node.isStopping()) {
      return NodeStatus.State.STOPPING;
    }
    if (node.isInMaintenance()) {
      return NodeStatus.State.MAINTENANCE;
    }
    if (node.node().draining()) {
      return views.stream().anyMatch(view -> NodeOperations.isNeeded(view, node))
          ? NodeStatus.State.DRAINING
          : NodeStatus.State.DRAINED;
    }
    if (node.isSlow() || node.health().headBackoffActive()) {
      return NodeStatus.State.SLOW;
    }
    return node.health().inBackoff() ? NodeStatus.State.BACKOFF : NodeStatus.State.UP;
  }

  /** Lists no members, because those of a stale table may have been replaced. */
  private LogStatus buildHaltedLog(ChainView view, Diagnosis halt) {
    return createLogStatus(view, halt, false, null, List.of(), List.of());
  }

  private LogStatus buildLog(ChainView view, Placement placement) {
    var health = new ChainHealth(view);
    var members = new ArrayList<LogStatus.Replica>();
    for (ChainMember member : view.getChain().members()) {
      ReplicaView replica = view.getReplica(member.identity());
      LogStatus.ReplicaState replicaState;
      if (!view.isMember(replica)
          || !replica.node().isLive()
          || health.getFailures().containsKey(replica.getId())) {
        replicaState = LogStatus.ReplicaState.DOWN;
      } else {
        replicaState =
            view.isServing(replica)
                ? LogStatus.ReplicaState.SERVING
                : LogStatus.ReplicaState.SYNCING;
      }
      members.add(buildReplica(view, replica, replicaState));
    }
    var others = new ArrayList<LogStatus.Replica>();
    for (ReplicaView replica : view.replicas().values()) {
      if (replica.isDiverged()) {
        others.add(buildReplica(view, replica, LogStatus.ReplicaState.DIVERGED));
      } else if (view.getChain().learners().contains(replica.getIdentity())) {
        others.add(buildReplica(view, replica, LogStatus.ReplicaState.LEARNER));
      }
    }
    ReplicaReport head =
        view.getRegisteredMembers().stream()
            .filter(member -> view.isHead(member) && member.node().isLive())
            .findFirst()
            .map(ReplicaView::report)
            .orElse(null);
    UnverifiedState unverified = settings.restore().unverified();
    if (unverified.containsLog(view.getChain().logId())) {
      Diagnosis wait = RollbackDiagnosis.diagnoseUnverifiedLog(view, unverified, nodes);
      return createLogStatus(view, wait, false, head, members, others);
    }
    return createLogStatus(
        view,
        Diagnosis.diagnoseLog(health, placement),
        view.log().isActive(),
        head,
        members,
        others);
  }

  private LogStatus createLogStatus(
      ChainView view,
      Diagnosis diagnosis,
      boolean isActive,
      @Nullable ReplicaReport head,
      List<LogStatus.Replica> members,
      List<LogStatus.Replica> others) {
    return new LogStatus(
        view.log().topic(),
        view.log().index(),
        view.getChain().logId(),
        view.getEpoch(),
        diagnosis.state(),
        isActive,
        view.topic().chainLength(),
        Math.max(
            view.topic().getFirstOffset(),
            head == null ? view.getChain().trimOffset() : head.startOffset()),
        Math.max(view.topic().getFirstOffset(), view.getCommitOffset()),
        view.getLogBytes(),
        head == null ? 0 : head.appendsPerSecond(),
        head == null ? 0 : head.appendBytesPerSecond(),
        members,
        others,
        diagnosis.reason(),
        diagnosis.formatResolution(view, clusterVersion));
  }

  private static LogStatus.Replica buildReplica(
      ChainView view, ReplicaView replica, LogStatus.ReplicaState state) {
    CopyProgress copy = replica.report() == null ? CopyProgress.NONE : replica.report().copy();
    if (copy.remainingBytes() > 0 && copy.copiedBytes() == 0) {
      // Until its first reply, a node that holds no entry cannot know their size.
      copy =
          new CopyProgress(
              Math.max(copy.remainingBytes(), view.estimateBytesToCopy(replica)),
              copy.copiedBytes(),
              copy.bytesPerSecond(),
              copy.blocker(),
              copy.missesDeadline());
    }
    long timeLeftMs = copy.remainingBytes() == 0 ? 0 : -1;
    if (copy.bytesPerSecond() > 0) {
      timeLeftMs = copy.remainingBytes() * 1000 / copy.bytesPerSecond();
    }
    return new LogStatus.Replica(
        replica.getId(), state, replica.getStoredBytes(), copy, timeLeftMs);
  }
}
