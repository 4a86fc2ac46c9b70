package io.chainlog.controller.session;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.Suspicion;
import io.chainlog.controller.planning.Timeouts;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.EpochRecord;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.NodeRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's sessions with node processes, and the rules by which a process gets its node id.
 *
 * <p>Incarnations are random, so a poll does not tell whether it comes from a newer process or was
 * delayed. An unregistered process therefore takes over an id only when the registered one has
 * stopped polling, and a retired one only after it has kept polling for a while.
 */
public final class NodeRegistry {
  /** How long a retired incarnation must poll to show that it is not a delayed message. */
  private static final long RETIRED_POLLING_MS = 2000;

  /** How long two processes must both poll before the unregistered one is rejected. */
  private static final long DUPLICATE_POLLING_MS = 3000;

  private static final int MAX_NODE_ID_LENGTH = 255;

  private final ClusterState state;
  private final PublishedState published;
  private final IntConsumer changedLogs;

  /** The sessions of registered processes, by node id. */
  private final Map<String, NodeSession> sessions = new LinkedHashMap<>();

  private final Map<NodeIdentity, NodeSession> unregisteredSessions = new LinkedHashMap<>();

  /** Unregistered processes that may register now, by that id. */
  private final Map<String, NodeDescriptor> dueRegistrations = new LinkedHashMap<>();

  /** The poll timeout of a node that has not polled this leader counts from here. */
  private long observationStartMs;

  private boolean revoked;
  private boolean coldStartExpected;

  /** Whether a node has kept its address and directory, so that the cold start is no restore. */
  private boolean hasUnmovedNode;

  /** {@code changedLogs} gets the id of each log whose reports may call for a decision. */
  public NodeRegistry(
      ClusterState state, PublishedState published, long nowMs, IntConsumer changedLogs) {
    this.state = state;
    this.published = published;
    this.changedLogs = changedLogs;
    observationStartMs = nowMs;
  }

  /** Returns the reply to a process that must never register, or null. */
  public PollReply.@Nullable Rejection findRejection(Poll poll, long nowMs) {
    NodeIdentity identity = poll.node().identity();
    String exitReason = findExitReason(poll, nowMs);
    if (exitReason != null) {
      return new PollReply.Rejected(identity.incarnation(), exitReason);
    }
    NodeRecord node = state.findNode(identity.nodeId());
    NodeSession unregistered = unregisteredSessions.get(identity);
    LogRecord soleLog =
        unregistered != null
                && nowMs - unregistered.getFirstPollTimeMs() >= DUPLICATE_POLLING_MS
                && !hasOtherLiveOwner(identity, nowMs)
            ? findLogOfPossibleOriginal(poll.node())
            : null;
    if (soleLog == null || node == null) {
      return null;
    }
    String reason =
        "this data directory may be a copy: node %1$s is the only member of log %2$s, and its process at %3$s may have acknowledged later entries; start it at that address on the original directory, or if that process has ended and this directory has all its writes, restart it after this command: chainlog node declare-lost %1$s"
            .formatted(identity.nodeId(), soleLog.formatName(), node.descriptor().clientAddress());
    return sessions.values().stream().anyMatch(session -> isLive(session, nowMs))
        ? new PollReply.Rejected(identity.incarnation(), reason)
        : new PollReply.RelayOnly(
            identity.incarnation(),
            reason + "; if that is refused, restart all controllers together instead");
  }

  private static boolean isLive(NodeSession session, long nowMs) {
    return !session.isDisconnected()
        && session.measureTimeSinceLastPollMs(nowMs) < Timeouts.LIVE_MS;
  }

  private @Nullable String findExitReason(Poll poll, long nowMs) {
    NodeIdentity identity = poll.node().identity();
    String nodeId = identity.nodeId();
    NodeRecord node = state.findNode(nodeId);
    if (node == null
        && (nodeId.isEmpty()
            || nodeId.length() > MAX_NODE_ID_LENGTH
            || nodeId.chars().anyMatch(Character::isISOControl))) {
      return "node id must have 1 to %d characters and no control character"
          .formatted(MAX_NODE_ID_LENGTH);
    }
    if (!poll.supportedVersions().containsVersion(state.getClusterVersion())) {
      return "node %s supports %s, but the cluster is at version %d; start it with a release that supports this version"
          .formatted(nodeId, poll.supportedVersions(), state.getClusterVersion());
    }
    String namesake = findNodeWithSameStorage(identity);
    if (namesake != null) {
      return "the data directory of node %s is a copy of that of node %s (storage id %016x); start it with an empty data directory"
          .formatted(nodeId, namesake, identity.storageId());
    }
    if (node != null && node.hasRemoved(identity.storageId())) {
      return "node %s was removed from the cluster; it can return with an empty data directory"
          .formatted(nodeId);
    }
    // With a later stamp, the node has returned in a decision that the controllers have lost.
    boolean isTableCurrent =
        state.getLineage().containsStamp(poll.stamp())
            && poll.stamp().version() <= state.getTableVersion();
    if (node != null && node.hasAbandonedEpoch(poll) && isTableCurrent) {
      return "an adoption has given up node %s, and has issued its epochs again; save its entries with chainlog node dump, and start it with an empty data directory"
          .formatted(nodeId);
    }
    if (node != null && node.changesSiteOfReplicas(poll) && isTableCurrent) {
      return "node %1$s has replicas in site '%2$s', but its site setting is '%3$s'; set site = %2$s, or if it has moved, restart it after this command: chainlog node declare-lost %1$s"
          .formatted(nodeId, node.descriptor().site(), poll.site());
    }
    NodeSession unregistered = unregisteredSessions.get(identity);
    NodeSession owner = sessions.get(nodeId);
    if (unregistered != null
        && owner != null
        && owner.measureTimeSinceLastPollMs(nowMs) < Timeouts.LIVE_MS
        && owner.getPollArrivalMs()
                - Math.max(unregistered.getFirstPollTimeMs(), owner.getLiveSinceMs())
            >= DUPLICATE_POLLING_MS) {
      return "node id %s is in use by the running process at %s"
          .formatted(nodeId, owner.getPoll().node().clientAddress());
    }
    return null;
  }

  /**
   * Returns a log that the registered process commits alone, if that process may run beside {@code
   * next} on the original of its directory. No other member would fence it or report its entries.
   * It has ended if {@code next} has its address and directory, or the record of its shutdown. If
   * all nodes have moved in a cold start, the whole cluster is a copy.
   */
  private @Nullable LogRecord findLogOfPossibleOriginal(NodeDescriptor next) {
    NodeRecord node = state.findNode(next.identity().nodeId());
    NodeSession successor = unregisteredSessions.get(next.identity());
    if (node == null
        || node.getIdentity().equals(next.identity())
        || node.descriptor().sharesAddressAndDirectory(next)
        || node.presence() != NodeRecord.Presence.EXPECTED
        || (successor != null && successor.getPoll().succeedsProcess(node.getIdentity()))
        || (!hasUnmovedNode && (node.addressUnverified() || isColdStart()))
        || !EpochRecord.isSameStorage(node.getIdentity(), next.identity())) {
      return null;
    }
    return state.getLogs().stream()
        .filter(
            log ->
                log.epochs().stream()
                    .anyMatch(
                        epoch ->
                            epoch.members().size() == 1
                                && epoch.containsStorage(node.getIdentity())))
        .findFirst()
        .orElse(null);
  }

  private boolean isColdStart() {
    return coldStartExpected && sessions.isEmpty();
  }

  /** A storage id that the node has registered before passes: release 1.0.0 admitted copies. */
  private @Nullable String findNodeWithSameStorage(NodeIdentity identity) {
    NodeRecord node = state.findNode(identity.nodeId());
    if (node != null && EpochRecord.isSameStorage(node.getIdentity(), identity)) {
      return null;
    }
    return Stream.concat(
            state.getNodes().stream().map(NodeRecord::getIdentity),
            unregisteredSessions.keySet().stream())
        .filter(other -> other.storageId() == identity.storageId())
        .map(NodeIdentity::nodeId)
        .filter(nodeId -> !nodeId.equals(identity.nodeId()))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether another process is registered under the node id, and polls. */
  public boolean hasOtherLiveOwner(NodeIdentity identity, long nowMs) {
    NodeSession owner = sessions.get(identity.nodeId());
    return owner != null && !owner.getIdentity().equals(identity) && isLive(owner, nowMs);
  }

  /**
   * Makes the first registration withdraw all other addresses, unless a registered process has
   * polled.
   */
  public void expectColdStart() {
    coldStartExpected = true;
  }

  public boolean isRevoked() {
    return revoked;
  }

  /** Records a poll that was not rejected, and answers it unless its connection has. */
  public void handlePoll(PollConnection connection, Poll poll, long nowMs) {
    NodeIdentity identity = poll.node().identity();
    NodeRecord node = state.findNode(identity.nodeId());
    boolean isRegistered = node != null && node.getIdentity().equals(identity);
    hasUnmovedNode |=
        isColdStart() && node != null && node.descriptor().sharesAddressAndDirectory(poll.node());
    // A new leader would otherwise plan every log once for each member, in its first 100 ms.
    boolean needsNoDecision =
        isRegistered && !sessions.containsKey(identity.nodeId()) && isSteady(poll);
    NodeSession session =
        isRegistered
            ? sessions.computeIfAbsent(
                identity.nodeId(), _ -> new NodeSession(published, poll, nowMs))
            : unregisteredSessions.computeIfAbsent(
                identity, _ -> new NodeSession(published, poll, nowMs));
    if (session.isOutdated(connection, poll)) {
      return;
    }
    session.recordPoll(connection, poll, state, nowMs, needsNoDecision ? _ -> {} : changedLogs);
    // A process that registered before the cluster version had sites registers again.
    String site = state.getClusterVersion() >= ClusterVersion.RELEASE_1_2 ? poll.site() : "";
    if (node == null
        || (isRegistered
            ? (node.presence() == NodeRecord.Presence.LOST
                || node.addressUnverified()
                || !node.descriptor().site().equals(site))
            : canTakeOver(session, node, nowMs))) {
      dueRegistrations.put(identity.nodeId(), poll.node().withSite(site));
    }
    // With a table, it would report the adoption's own epochs, which count as abandoned ones.
    session.setAuthorized(isRegistered && node != null && node.abandonedEpoch() == 0);
    session.answerPoll(nowMs);
  }

  /** Returns whether the poll shows only members that work in active epochs of full chains. */
  private boolean isSteady(Poll poll) {
    for (ReplicaReport report : poll.replicas()) {
      LogRecord log = state.getLog(report.logId());
      if (!log.isActive()
          || log.chain().members().size() < state.getTopicOfLog(log).value().chainLength()
          || report.epoch() != log.chain().epoch()
          || report.status() != ReplicaReport.Status.ACTIVE
          || report.activity().needsDecision()) {
        return false;
      }
    }
    return !poll.stopping() && poll.suspicions().isEmpty() && !poll.diskFull();
  }

  private boolean canTakeOver(NodeSession unregistered, NodeRecord node, long nowMs) {
    NodeSession owner = sessions.get(node.getIdentity().nodeId());
    long pollingMs = unregistered.getPollTimeMs() - unregistered.getLiveSinceMs();
    boolean isOwnerSilent = measureTimeSinceLastPollMs(owner, nowMs) >= Timeouts.LIVE_MS;
    if (node.retiredIncarnations().contains(unregistered.getIdentity().incarnation())) {
      return isOwnerSilent && pollingMs >= RETIRED_POLLING_MS;
    }
    return (owner != null && owner.isDisconnected()) || (isOwnerSilent && pollingMs > 0);
  }

  /** Returns the registrations that are due, and forgets them. The next poll renews a lost one. */
  public List<Change> takeRegistrations() {
    var changes = new ArrayList<Change>();
    coldStartExpected &= sessions.isEmpty();
    dueRegistrations.values().removeIf(this::lacksClusterVersion);
    dueRegistrations.values().removeIf(next -> findLogOfPossibleOriginal(next) != null);
    if (coldStartExpected && !dueRegistrations.isEmpty()) {
      state.getNodes().stream()
          .filter(node -> !dueRegistrations.containsKey(node.getIdentity().nodeId()))
          .forEach(node -> changes.add(new Change.PutNode(node.withUnverifiedAddress())));
    }
    dueRegistrations.forEach(
        (nodeId, descriptor) -> {
          NodeRecord node = state.findNode(nodeId);
          NodeRecord next =
              node == null ? NodeRecord.createNode(descriptor) : node.registerProcess(descriptor);
          boolean isKnown =
              node != null
                  && !node.joining()
                  && node.presence() == NodeRecord.Presence.EXPECTED
                  && EpochRecord.isSameStorage(node.getIdentity(), descriptor.identity());
          changes.add(new Change.PutNode(next.withJoining(!isKnown && state.getNextLogId() > 0)));
        });
    dueRegistrations.clear();
    return changes;
  }

  /** An upgrade may have been finalized since the poll that made a registration due. */
  private boolean lacksClusterVersion(NodeDescriptor process) {
    NodeSession session =
        unregisteredSessions.getOrDefault(
            process.identity(), sessions.get(process.identity().nodeId()));
    return session != null
        && !session.getPoll().supportedVersions().containsVersion(state.getClusterVersion());
  }

  /** Gives the node id to the process that {@code node} names. */
  public void handleNodeChange(NodeRecord node) {
    String nodeId = node.getIdentity().nodeId();
    // A registration was decided against the previous owner.
    dueRegistrations.remove(nodeId);
    NodeSession previous = sessions.get(nodeId);
    if (previous != null) {
      previous.listLogs(changedLogs);
      boolean isReplaced = !previous.getIdentity().equals(node.getIdentity());
      if (isReplaced || node.presence() == NodeRecord.Presence.REMOVED) {
        previous.setAuthorized(false);
      }
      if (isReplaced) {
        sessions.remove(nodeId);
      }
    }
    NodeSession unregistered = unregisteredSessions.remove(node.getIdentity());
    if (unregistered != null) {
      sessions.put(nodeId, unregistered);
      unregistered.setAuthorized(!revoked);
      unregistered.listLogs(changedLogs);
    }
  }

  public void handleConnectionClose(PollConnection connection) {
    for (NodeSession session : sessions.values()) {
      if (session.usesConnection(connection)) {
        session.recordDisconnect(changedLogs);
      }
    }
    unregisteredSessions.values().removeIf(unregistered -> unregistered.usesConnection(connection));
  }

  /**
   * Sends the table's changes to the processes that must act on them. The others get them with
   * their next poll, so that a failover in a large cluster does not wait for a message to every
   * node.
   */
  public void pushUpdates(List<Change> changes) {
    var nodeIds = new LinkedHashSet<String>();
    for (Change change : changes) {
      switch (change) {
        case Change.PutLog put -> {
          ChainConfiguration chain = put.log().chain();
          nodeIds.addAll(put.log().getMemberIds());
          nodeIds.addAll(chain.holders());
          chain.learners().forEach(learner -> nodeIds.add(learner.nodeId()));
        }
        case Change.PutNode put when !put.node().joining() ->
            nodeIds.add(put.node().getIdentity().nodeId());
        case Change.RecordAdminChange _, Change.ReleaseTopicNames _ -> {}
        default -> nodeIds.addAll(sessions.keySet());
      }
    }
    for (String nodeId : nodeIds) {
      NodeSession session = sessions.get(nodeId);
      if (session != null) {
        session.pushUpdate();
      }
    }
  }

  /** Ends all confirmations and updates for good, because the leader has stopped deciding. */
  public void revokeResponders() {
    revoked = true;
    sessions.values().forEach(session -> session.setAuthorized(false));
  }

  /** Excludes from the poll timeout the time during which the leader itself did not run. */
  public void discountPause(long pauseMs) {
    observationStartMs += pauseMs;
    sessions.values().forEach(session -> session.discountPause(pauseMs));
  }

  public void expireUnregisteredSessions(long nowMs) {
    unregisteredSessions
        .values()
        .removeIf(session -> nowMs - session.getPollTimeMs() > DUPLICATE_POLLING_MS);
  }

  /** Returns the nodes that any other reports as late, stalled or failed at present. */
  public Set<String> listSuspectedNodeIds() {
    return sessions.values().stream()
        .flatMap(session -> session.getPoll().suspicions().stream())
        .filter(Suspicion::isCurrent)
        .map(suspicion -> suspicion.suspect().nodeId())
        .collect(Collectors.toSet());
  }

  long measureTimeSinceLastPollMs(@Nullable NodeSession session, long nowMs) {
    return session == null ? nowMs - observationStartMs : session.measureTimeSinceLastPollMs(nowMs);
  }

  @Nullable NodeSession findSession(String nodeId) {
    return sessions.get(nodeId);
  }

  Collection<NodeSession> getSessions() {
    return sessions.values();
  }
}
