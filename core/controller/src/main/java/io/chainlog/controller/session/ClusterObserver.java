package io.chainlog.controller.session;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.NodeHealth;
import io.chainlog.controller.planning.NodeLoads;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.Placement;
import io.chainlog.controller.planning.ReplicaView;
import io.chainlog.controller.planning.Timeouts;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.NodeRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;

/** Combines the replicated state, the polls and the leader's timers into views for decisions. */
public final class ClusterObserver {
  private static final int MIN_CORRELATED_TIMEOUT_COUNT = 3;

  /** An epoch that removed {@code members}, or took the head's role from one. */
  private record Demotion(ReconfigurationBudget budget, List<NodeIdentity> members, long timeMs) {}

  private final ClusterState state;
  private final ArchiveLagTracker archiveLags = new ArchiveLagTracker();
  private final NodeRegistry registry;
  private final PublishedState published;

  /** Whether the {@code SuccessionRule} admits a node id to a log. */
  private final BiPredicate<LogRecord, String> admitsNode;

  /** By log id. */
  private final Map<Integer, LogTimers> logTimers = new HashMap<>();

  /** The recent changes that are not charged yet. */
  private final List<Demotion> demotions = new ArrayList<>();

  private final NodeLoads loads;
  private final LoadTracker loadTracker;
  private final SiteOutages siteOutages;
  private final DiskOverload diskOverload;
  private NodeHealthIndex healthIndex = new NodeHealthIndex(List.of(), List.of(), Map.of(), 0);

  private Set<String> unreachedNodeIds = Set.of();
  private boolean correlatedPollTimeout;

  public ClusterObserver(
      ClusterState state,
      NodeRegistry registry,
      PublishedState published,
      BiPredicate<LogRecord, String> admitsNode,
      long nowMs) {
    this.admitsNode = admitsNode;
    this.state = state;
    this.published = published;
    this.registry = registry;
    loads = new NodeLoads(state.getLogs());
    loadTracker = new LoadTracker(loads);
    siteOutages = new SiteOutages(state, registry);
    diskOverload = new DiskOverload(registry);
    siteOutages.updateSites(nowMs);

    state.getLogs().forEach(log -> logTimers.put(log.chain().logId(), new LogTimers(log, nowMs)));
  }

  public void handleLogChange(Change.PutLog change, long nowMs) {
    loads.addLog(change.log(), 1);
    int logId = change.log().chain().logId();
    if (!logTimers.containsKey(logId)) {
      logTimers.put(logId, new LogTimers(change.log(), nowMs));
      return;
    }
    LogRecord previous = getTimers(logId).getLog();
    loads.addLog(previous, -1);
    List<NodeIdentity> demoted = listDemotedMembers(previous, change.log());
    if (!demoted.isEmpty() && !getTimers(logId).isBalancing(change)) {
      demotions.add(new Demotion(getTimers(logId).getBudget(), demoted, nowMs));
    }
    if (change.cause() != null && change.cause().kind() == Reconfiguration.Kind.PLANNED) {
      String headId = previous.getMemberIds().getFirst();
      if (!headId.equals(change.log().getMemberIds().getFirst())) {
        loadTracker.recordHandover(
            logId, viewNode(Objects.requireNonNull(state.findNode(headId)), nowMs), nowMs);
      }
    }
    getTimers(logId)
        .recordChange(
            change,
            state.getTopicOfLog(change.log()).value().chainLength(),
            learner -> hasStalled(viewChain(logId, nowMs), learner),
            nodeId ->
                viewNode(Objects.requireNonNull(state.findNode(nodeId)), nowMs).hasHighSteal(),
            member -> hasFailedCopy(viewChain(logId, nowMs).withLog(previous), member),
            nowMs);
  }

  /** Exempts the epoch of {@code step}, if it starts one, from its log's backoff. */
  public void recordBalancingStep(Change.PutLog step) {
    if (step.cause() != null) {
      getTimers(step.log().chain().logId()).recordBalancingEpoch(step.log().chain().epoch());
    }
  }

  /** A standby that is released or suspended while it keeps up has not. */
  private static boolean hasStalled(ChainView view, NodeIdentity learner) {
    ReplicaView replica = view.replicas().get(learner.nodeId());
    return replica == null || view.isStalledLearner(replica) || replica.isCopyStalled();
  }

  /** A member that was drained or surplus during its copy has not. */
  private static boolean hasFailedCopy(ChainView view, NodeIdentity member) {
    ReplicaView replica = view.replicas().get(member.nodeId());
    return replica == null
        || replica.isCopyStalled()
        || replica.node().isDiskFull()
        || view.lacksSpace(replica);
  }

  private static List<NodeIdentity> listDemotedMembers(LogRecord previous, LogRecord next) {
    List<NodeIdentity> members = previous.getMemberIdentities();
    return members.stream()
        .filter(
            member -> {
              int nextIndex = next.chain().findMemberIndex(member);
              return nextIndex < 0 || (nextIndex > 0 && member.equals(members.getFirst()));
            })
        .toList();
  }

  /**
   * Charges a change once one of its members has polled after it. If none does, they have stopped,
   * so the change has helped. Stops and drains are free too. Returns whether the outcome is known.
   */
  private boolean settleDemotion(Demotion demotion, long nowMs) {
    long ageMs = nowMs - demotion.timeMs();
    for (NodeIdentity member : demotion.members()) {
      NodeRecord record = state.findNode(member.nodeId());
      if (record != null && record.getIdentity().equals(member) && !record.draining()) {
        NodeView node = viewNode(record, nowMs);
        if (node.isUsable() && node.getPollAgeMs() < ageMs) {
          demotion.budget().recordChange(nowMs);
          return true;
        }
      }
    }
    return ageMs >= Timeouts.UNREACHABLE_MS;
  }

  /**
   * Updates the cluster-wide conditions, and lists the logs of nodes whose polls have timed out.
   */
  public void handleTick(long nowMs, IntConsumer affectedLogs) {
    healthIndex =
        new NodeHealthIndex(
            listPolls(Timeouts.LIVE_MS, nowMs),
            listPolls(Timeouts.MEMBER_POLL_TIMEOUT_MS, nowMs),
            healthIndex.getSlowStartTimesMs(),
            nowMs);
    detectSilence(nowMs, affectedLogs);
    demotions.removeIf(demotion -> settleDemotion(demotion, nowMs));
    siteOutages.updateSites(nowMs);
  }

  private List<Poll> listPolls(long maxAgeMs, long nowMs) {
    return registry.getSessions().stream()
        .filter(
            session ->
                !session.isDisconnected() && session.measureTimeSinceLastPollMs(nowMs) < maxAgeMs)
        .map(NodeSession::getPoll)
        .toList();
  }

  /** Updates the log's load from its present reports. */
  public void recordLoad(ChainView view, long nowMs) {
    loadTracker.recordView(view, nowMs);
  }

  public void recordUtilizations(long nowMs) {
    loadTracker.recordNodes(viewNodes(nowMs), nowMs);
  }

  public SiteOutages getSiteOutages() {
    return siteOutages;
  }

  /** Checks whether a third of the nodes have recently stopped polling. */
  private void detectSilence(long nowMs, IntConsumer affectedLogs) {
    int timedOutCount = 0;
    int pollingCount = 0;
    for (NodeRecord node : state.getNodes()) {
      NodeSession session = registry.findSession(node.getIdentity().nodeId());
      long timeSinceLastPollMs = registry.measureTimeSinceLastPollMs(session, nowMs);
      if (timeSinceLastPollMs < Timeouts.LIVE_MS) {
        pollingCount++;
      } else if (timeSinceLastPollMs < Timeouts.CORRELATED_POLL_TIMEOUT_MS
          && node.presence() == NodeRecord.Presence.EXPECTED) {
        timedOutCount++;
        if (session != null) {
          session.listLogs(affectedLogs);
        }
      }
    }
    correlatedPollTimeout =
        timedOutCount >= MIN_CORRELATED_TIMEOUT_COUNT && 2 * timedOutCount >= pollingCount;
  }

  /** Returns the ids of the nodes that report a replica but are not its holders, by log id. */
  public SortedMap<Integer, List<String>> findUnlistedHolders() {
    var unlisted = new TreeMap<Integer, List<String>>();
    for (NodeSession session : registry.getSessions()) {
      String nodeId = session.getIdentity().nodeId();
      NodeRecord node = state.findNode(nodeId);
      if (node == null || node.presence() != NodeRecord.Presence.EXPECTED) {
        continue;
      }
      session.listLogs(
          logId -> {
            if (state.hasLog(logId) && !state.getLog(logId).chain().holders().contains(nodeId)) {
              unlisted.computeIfAbsent(logId, _ -> new ArrayList<>()).add(nodeId);
            }
          });
    }
    return unlisted;
  }

  /** Sets the nodes that a gateway does not reach, whose backoff as head lasts until it does. */
  public void setUnreachedNodeIds(Set<String> nodeIds) {
    unreachedNodeIds = nodeIds;
  }

  public NodeView viewNode(NodeRecord node, long nowMs) {
    String nodeId = node.getIdentity().nodeId();
    NodeSession session = registry.findSession(nodeId);
    NodeHealth health = healthIndex.getHealth(nodeId, siteOutages.isAwaited(node, nowMs));
    return new NodeView(
        node,
        session == null ? null : diskOverload.filterPoll(session.getPoll(), nowMs),
        session != null && session.isDisconnected(),
        registry.measureTimeSinceLastPollMs(session, nowMs),
        session == null ? 0 : nowMs - session.getLiveSinceMs(),
        unreachedNodeIds.contains(nodeId) ? health.addHeadBackoff() : health,
        published.isTimePending());
  }

  /** Returns the nodes that were not removed, in order of id. */
  public List<NodeView> viewNodes(long nowMs) {
    return state.getNodes().stream()
        .filter(node -> node.presence() != NodeRecord.Presence.REMOVED)
        .map(node -> viewNode(node, nowMs))
        .toList();
  }

  public ChainView viewChain(int logId, long nowMs) {
    LogRecord log = state.getLog(logId);
    LogTimers timers = getTimers(logId);
    var replicas = new TreeMap<String, ReplicaView>();
    for (String nodeId : log.chain().holders()) {
      NodeView node = viewNode(Objects.requireNonNull(state.findNode(nodeId), nodeId), nowMs);
      NodeSession session = registry.findSession(nodeId);
      ReplicaTracker tracker = session == null ? null : session.findReplica(logId);
      long listingMs = timers.measureListingMs(nodeId, nowMs);
      long learnerMs = timers.measureLearnerMs(node.getIdentity(), nowMs);
      replicas.put(
          nodeId,
          new ReplicaView(
              node,
              tracker == null ? null : tracker.getReport(),
              tracker == null
                  ? new ReplicaView.Durations(0, 0, learnerMs, listingMs, 0)
                  : tracker.getDurations(learnerMs, listingMs),
              timers.isAvoided(node, nowMs),
              node.isLive()
                  && tracker != null
                  && log.hasDiscarded(node.getIdentity(), tracker.getReport()),
              !admitsNode.test(log, nodeId)));
    }
    return new ChainView(
        log,
        state.getTopicOfLog(log).value(),
        state.getLogVersion(logId),
        state.getSettings().restore().baseEpoch(),
        state.getCommitOffset(logId),
        timers.measureEpochAgeMs(nowMs),
        correlatedPollTimeout,
        timers.measureHeadAgeMs(nowMs),
        timers.measureShortMs(state.getTopicOfLog(log).value().chainLength(), nowMs),
        timers.getBudget().getBackoffMs(nowMs),
        replicas);
  }

  public List<ChainView> viewChains(long nowMs) {
    return state.getLogIds().stream().map(id -> viewChain(id, nowMs)).toList();
  }

  public Placement createPlacement(long nowMs) {
    return new Placement(
        () -> viewNodes(nowMs),
        loads::createOverlay,
        logId ->
            state.hasLog(logId)
                ? state.getTopicOfLog(state.getLog(logId)).value().retentionBytes()
                : 0);
  }

  public void handleLogDeletion(int logId) {
    loads.removeLog(getTimers(logId).getLog());
    loadTracker.removeLog(logId);
    logTimers.remove(logId);
    archiveLags.removeLog(logId);
  }

  public ArchiveLagTracker getArchiveLags() {
    return archiveLags;
  }

  private LogTimers getTimers(int logId) {
    return Objects.requireNonNull(logTimers.get(logId));
  }
}
