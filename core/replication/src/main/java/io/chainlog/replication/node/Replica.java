package io.chainlog.replication.node;

import io.chainlog.cluster.ChainActivity;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.SiteLabels;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DroppedAppends.Stage;
import io.chainlog.replication.Ticks;
import io.chainlog.replication.append.AppendPipeline;
import io.chainlog.replication.chain.EpochRole;
import io.chainlog.replication.chain.HistoryImporter;
import io.chainlog.replication.chain.LearnerRole;
import io.chainlog.replication.chain.LeaseGrants;
import io.chainlog.replication.chain.MemberRole;
import io.chainlog.replication.chain.ReferenceRole;
import io.chainlog.replication.copy.CopySource;
import io.chainlog.replication.copy.RangeCopier;
import io.chainlog.replication.copy.TrimBoundaryCopier;
import io.chainlog.replication.destruction.CopyConfirmations;
import io.chainlog.replication.health.ChainMonitor;
import io.chainlog.replication.read.ReadService;
import io.chainlog.storage.LogStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One log on one node. It gives each configuration a role, and routes inputs to the parts that
 * outlast an epoch: appends, reads, copies and lease grants.
 *
 * <p>Only {@link #applyConfiguration} starts a role, and a higher epoch always replaces it:
 *
 * <ul>
 *   <li>{@link MemberRole}: listed in a running epoch. It starts only with a new epoch.
 *   <li>{@link ReferenceRole}: named as the reference of a fenced epoch, at its start or later.
 *   <li>{@link LearnerRole}: listed as a learner. It may start and end within an epoch.
 *   <li>None: not listed, as after every start of the process.
 * </ul>
 *
 * <p>Any role ends for good when the replica diverges or is deleted. The {@link AppendPipeline}
 * lasts through successive epochs with this head, and its end releases the lease.
 */
final class Replica {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
  private static final int MAX_EARLY_MESSAGE_COUNT = 16;

  /** A message from a peer that has learned of an epoch before this replica. */
  private record EarlyMessage(NodeIdentity sender, PeerMessage message) {}

  private final ReplicaParts parts;
  private final NodeComponents node;
  private final LogStore log;
  private final LeaseGrants leaseGrants = new LeaseGrants();
  private final ChainMonitor monitor;
  private final ReadService reads;
  private final RangeCopier copier;
  private final CopySource copySource;
  private final TrimBoundaryCopier boundaryCopier;
  private final CopyConfirmations confirmations;
  private final RetentionTracker retention;
  private final RepairSchedule repairs = new RepairSchedule();
  private final ArrayDeque<EarlyMessage> earlyMessages = new ArrayDeque<>();
  private @Nullable ChainConfiguration configuration;
  private @Nullable EpochRole role;

  /** Present exactly while {@code role} is the head's. */
  private @Nullable AppendPipeline appends;

  private boolean diverged;

  /** Belongs to the {@link FlushQueue}. */
  boolean isFlushQueued;

  /** The report of an idle replica, until its next input or tick. */
  private @Nullable ReplicaReport idleReport;

  Replica(NodeComponents node, LogStore log, FlushQueue flushQueue) {
    this.node = node;
    this.log = log;
    this.parts = new ReplicaParts(node, log, () -> flushQueue.requestFlush(this));
    this.monitor = new ChainMonitor(node.getHealth(), node.getScheduler(), node::requestUrgentPoll);
    this.copier = parts.createRangeCopier();
    this.reads = parts.createReadService(copier);
    this.copySource = parts.createCopySource();
    this.boundaryCopier = parts.createTrimBoundaryCopier();
    this.confirmations = new CopyConfirmations(log, node::getNowNanos, this::sendToOtherNode);
    this.retention = parts.createRetentionTracker();
  }

  boolean isIdle() {
    return role == null || monitor.isIdle();
  }

  /** Records that a client uses the log, so that all members watch each other at the full rate. */
  void recordActivity() {
    parts.requestFlush();
    if (monitor.recordRequest() && role instanceof MemberRole member && !member.isHead()) {
      member.getHeartbeats().announceActivity();
    }
  }

  void handleLateAppend(
      ClientConnection connection, Request.ReportLateAppend report, int watcherCount) {
    recordActivity();
    if (parts.getRefuser().createRoute().addresses().indexOf(report.headAddress()) == 0) {
      monitor.recordLateClient(connection, report, watcherCount);
    }
  }

  /** A client asks for the route when the head does not answer it. */
  void handleRouteQuery(ClientConnection connection) {
    recordActivity();
    monitor.recordRouteQuery(connection);
  }

  boolean isMember() {
    return role instanceof MemberRole;
  }

  LogStore getLog() {
    return log;
  }

  boolean isActingHead() {
    return role instanceof MemberRole member && member.isActingHead();
  }

  boolean isIdleHead() {
    return appends != null && !monitor.isBusy();
  }

  void applyConfiguration(ChainConfiguration next) {
    boolean newEpoch = next.epoch() != getEpoch();
    if (newEpoch && configuration != null && role instanceof MemberRole member) {
      monitor.handleEpochEnd(configuration, next, member.getUnexplainedStallNanos());
    }
    configuration = next;
    repairs.recordWork();
    monitor.recordWork();
    int memberIndex = diverged ? -1 : next.findMemberIndex(node.getIdentity());
    boolean learner =
        !diverged && !next.members().isEmpty() && next.learners().contains(node.getIdentity());
    if (memberIndex >= 0 && next.mode() == ChainConfiguration.Mode.RUNNING) {
      if (newEpoch) {
        changeRole(parts.createMemberRole(next, leaseGrants));
      }
    } else if (memberIndex >= 0) {
      if (newEpoch || !(role instanceof ReferenceRole)) {
        changeRole(parts.createReferenceRole(next));
      }
    } else if (!learner) {
      changeRole(null);
    } else if (newEpoch || !(role instanceof LearnerRole)) {
      changeRole(parts.createLearnerRole(next));
    }
    monitor.setPeers(role == null ? List.of() : listPeers(next));
    if (role != null) {
      role.updateLearners(next.learners());
    }
    reads.setRole(
        role instanceof MemberRole member
                && (member.isHead()
                    || next.members().get(memberIndex).state() == ChainMember.State.SERVING)
            ? member
            : null);
    copier.setConfiguration(role == null ? null : next);
    if (appends != null) {
      appends.setOutOfSpace(next.repairs().outOfSpace());
    }
    if (newEpoch) {
      replayEarlyMessages();
      if (next.mode() == ChainConfiguration.Mode.FENCED) {
        node.requestUrgentPoll();
      }
    }
    parts.requestFlush();
  }

  /** Returns whether a deletion order has removed this replica from the store. */
  boolean executeDeletionOrder() {
    TopicDescriptor topic = node.getTable().findTopicOfLog(log.getLogId());
    return topic != null
        && node.getDestroyer()
            .executeDeletionOrder(
                log, confirmations, holders -> isWholeChain(topic, holders), this::stopReplica);
  }

  private boolean isWholeChain(TopicDescriptor topic, List<NodeIdentity> holders) {
    return holders.size() >= topic.chainLength()
        && SiteLabels.countMissingSites(
                topic.minSites(),
                holders.stream().map(holder -> node.getTable().getSite(holder.nodeId())))
            == 0;
  }

  /** Ends all activity, before the replica is deleted or after it has diverged. */
  void stopReplica() {
    changeRole(null);
    reads.setRole(null);
    monitor.setPeers(List.of());
    copier.setConfiguration(null);
  }

  void handleAppend(ClientConnection connection, AppendView append) {
    if (appends == null) {
      parts
          .getRefuser()
          .refuseAppend(
              connection,
              append,
              Stage.ARRIVAL,
              ErrorCode.NOT_HEAD,
              "node "
                  + node.getIdentity().nodeId()
                  + " is not the head of logId="
                  + log.getLogId());
      return;
    }
    recordActivity();
    monitor.recordAppend();
    appends.handleAppend(connection, append);
  }

  void handleReadRequest(ClientConnection connection, Request.LogRequest request) {
    recordActivity();
    reads.handleRequest(connection, request);
  }

  void handleClientClose(ClientConnection connection) {
    reads.handleClientClose(connection);
  }

  void handlePeerMessage(NodeIdentity sender, PeerMessage message) {
    if (message instanceof PeerMessage.Replicate replicate && !replicate.batch().isMarker()) {
      monitor.recordEntries();
    } else if (message instanceof PeerMessage.Heartbeat heartbeat && heartbeat.busy()) {
      monitor.recordRequest();
    } else if (message instanceof PeerMessage.CopyMessage) {
      monitor.recordWork();
      repairs.recordWork();
    }
    switch (message) {
      case PeerMessage.RangeQuery query ->
          copySource.handleRangeQuery(sender, query, getEpoch(), role);
      case PeerMessage.RangeReport report -> handleRangeReport(sender, report);
      case PeerMessage.Fetch fetch -> copySource.handleFetch(sender, fetch);
      case PeerMessage.FetchReply reply -> copier.handleFetchReply(sender, reply);
      case PeerMessage.RequestIdMessage idMessage ->
          parts.getRequestIds().handleMessage(sender, idMessage);
      case PeerMessage.HistoryQuery query -> handleHistoryQuery(sender, query);
      case PeerMessage.LeaseRelease release -> leaseGrants.releaseLease(sender, release.epoch());
      default -> handleEpochMessage(sender, message);
    }
    parts.requestFlush();
  }

  void handleTick(long nowNanos) {
    if (configuration != null && hasDeletionOrder(configuration)) {
      confirmations.requestConfirmations(configuration);
    }
    if (role == null && !diverged) {
      node.getDestroyer().trimUnlistedLog(log, confirmations);
    }
    if (configuration != null && tracksRetentionAsHolder(configuration)) {
      retention.handleTick();
      if (retention.getRetentionOffset() > configuration.trimOffset()) {
        confirmations.requestConfirmations(configuration);
      }
    }
    if (role == null || configuration == null || !monitor.isTickDue(nowNanos)) {
      return;
    }
    if (appends != null
        && (appends.hasWaitingAppends() || log.getCommitOffset() < log.getEndOffset())) {
      monitor.recordRequest();
    } else if (hasPendingWork(configuration)) {
      monitor.recordWork();
    }
    idleReport = null;
    monitor.handleTick(
        new ChainMonitor.Sample(
            appends != null,
            isChainDelayed(),
            appends != null && appends.hasHeldAppends(),
            appends == null ? 0 : appends.getSlowRetryCount(),
            log.getCommitOffset(),
            log.getEndOffset()),
        nowNanos);
    reads.handleTick();
    role.handleTick();
    if (appends != null) {
      appends.handleTick();
      retention.handleTick();
    }
    if (needsRepair(configuration)) {
      repairs.recordWork();
    }
    if (repairs.claimTick(nowNanos)) {
      // With imported ids, the reference could lead before its history is corrected.
      if (!copier.getHistoryCorrector().isPending()) {
        parts.getRequestIds().handleTick();
      }
      copier.handleTick();
      boundaryCopier.handleTick(configuration, nowNanos);
      node.getDestroyer().trimLog(log);
      if (role instanceof LearnerRole && log.hasSuspectSuffix()) {
        node.getDestroyer().releaseSuffixOfLearner(log, parts.getBounds().getResumeOffset());
      }
    }
    parts.requestFlush();
  }

  /** Acknowledges, seals, forwards and delivers whatever the last inputs have made ready. */
  void flushReplica() {
    idleReport = null;
    if (role == null) {
      return;
    }
    if (appends != null) {
      long minLeaseAgeNanos = appends.flushAppends();
      if (monitor.isBusy() && role instanceof MemberRole member) {
        member.getHeartbeats().renewLease(minLeaseAgeNanos);
      }
    }
    long commitOffset = log.getCommitOffset();
    ReplicaReport.Status status = role.getStatus();
    role.flushMessages();
    // A head that is its own tail has just committed.
    if (appends != null && (log.getCommitOffset() != commitOffset || role.getStatus() != status)) {
      parts.requestFlush();
    }
    reads.flushReads();
  }

  boolean isWaitingForSync() {
    return role != null
        && ((appends != null && appends.hasOpenBatch())
            || log.getDurablePosition().isBefore(log.getEndPosition()));
  }

  boolean isWaitingForConnection() {
    return role != null && role.isBlocked();
  }

  ReplicaReport getReport() {
    if (role == null || !monitor.isIdle()) {
      return createReport();
    }
    // A change of the topic is no input of the replica, but withdraws its proposal.
    if (idleReport == null || idleReport.retentionOffset() != getProposedTrimOffset()) {
      idleReport = createReport();
    }
    return idleReport;
  }

  private ReplicaReport createReport() {
    List<OffsetRange> missingRanges = log.getMissingRanges();
    ReplicaReport.Status idleStatus =
        diverged ? ReplicaReport.Status.DIVERGED : ReplicaReport.Status.IDLE;
    return new ReplicaReport(
        log.getLogId(),
        getEpoch(),
        role == null ? idleStatus : role.getStatus(),
        log.getDurablePosition(),
        log.getStartOffset(),
        log.getCommitOffset(),
        List.copyOf(
            missingRanges.subList(
                0, Math.min(missingRanges.size(), ReplicaReport.MAX_RANGE_COUNT))),
        log.hasDeduplicationState(),
        log.hasHighestRequestIds() && log.isEpochHistoryDurable(),
        log.hasDamagedSuffix(),
        log.hasTornSuffix(),
        log.getStoredBytes(),
        getProposedTrimOffset(),
        parts.getAppender().computeAppendBytesPerSecond(),
        parts.getAppender().computeAppendsPerSecond(),
        copier.createProgress(),
        createActivity(),
        log.getGapRanges(),
        log.isRebuilt(),
        log.getEndPosition(),
        log.hasSuspectFiles(),
        copier.listComparedHolders(),
        appends == null || node.getTable().getClusterVersion() < ClusterVersion.RELEASE_1_2
            ? List.of()
            : appends.getHeaviestSenders(),
        copier.getArchiveEnd(),
        copier.listUnreadableIdRanges(),
        log.isRebuilt() || node.getTable().getClusterVersion() < ClusterVersion.RELEASE_1_3
            ? List.of()
            : log.getEpochHistory().listLastTermStarts(ReplicaReport.MAX_TERM_COUNT),
        log.getTrimOffset(),
        configuration == null || node.getTable().getClusterVersion() < ClusterVersion.RELEASE_1_3
            ? 0
            : configuration.members().size());
  }

  /** The head's retention counts only its own entries, and it may have no space for older ones. */
  private boolean tracksRetentionAsHolder(ChainConfiguration chain) {
    return appends == null
        && !diverged
        && !chain.members().isEmpty()
        && chain.members().getFirst().state() == ChainMember.State.SYNCING;
  }

  private long getProposedTrimOffset() {
    boolean hasCurrentHistory =
        appends != null
            || (configuration != null
                && tracksRetentionAsHolder(configuration)
                && confirmations.confirmsHistory(configuration));
    return hasCurrentHistory ? retention.getRetentionOffset() : 0;
  }

  private ChainActivity createActivity() {
    if (!(role instanceof MemberRole member)) {
      return ChainActivity.IDLE;
    }
    boolean isSynced = !log.getDurablePosition().isBefore(log.getEndPosition());
    ChainActivity activity =
        monitor.createActivity(
            member.isHead() ? member.getUnexplainedStallNanos() : 0,
            isSynced ? 0 : node.getStore().getSyncDelayNanos());
    return appends == null
            || !activity.busy()
            || node.getTable().getClusterVersion() < ClusterVersion.RELEASE_1_3
        ? activity
        : activity.withWaitMs(
            Math.clamp(appends.measureWaitNanos() / 1_000_000, 0, Integer.MAX_VALUE));
  }

  /** Returns the registered processes of the other members and learners. */
  private List<NodeIdentity> listPeers(ChainConfiguration chain) {
    return Stream.concat(
            chain.members().stream().map(ChainMember::identity), chain.learners().stream())
        .filter(peer -> !peer.nodeId().equals(node.getIdentity().nodeId()))
        .map(peer -> node.getTable().findNode(peer.nodeId()))
        .filter(Objects::nonNull)
        .map(NodeDescriptor::identity)
        .toList();
  }

  private boolean isChainDelayed() {
    return !(role instanceof MemberRole member && member.isActive())
        || member.getStallNanos() > Ticks.TICK_NANOS;
  }

  private boolean hasPendingWork(ChainConfiguration chain) {
    boolean isSettled =
        role instanceof MemberRole member
            ? member.isSettled()
            : role != null && role.getStatus() == ReplicaReport.Status.READY_TO_JOIN;
    return !isSettled
        || reads.hasSubscriptions()
        || (appends != null && appends.hasWaitingAppends())
        || log.getCommitOffset() < log.getEndOffset()
        || needsRepair(chain);
  }

  private boolean needsRepair(ChainConfiguration chain) {
    return chain.mode() == ChainConfiguration.Mode.FENCED
        || !log.hasDeduplicationState()
        || !log.getMissingRanges().isEmpty();
  }

  private void sendToOtherNode(NodeIdentity target, PeerMessage message) {
    if (!target.equals(node.getIdentity())) {
      node.sendMessage(target, message);
    }
  }

  private long getEpoch() {
    return configuration == null ? 0 : configuration.epoch();
  }

  private void changeRole(@Nullable EpochRole nextRole) {
    EpochRole previousRole = role;
    role = nextRole;
    leaseGrants.leaveSharedGrant();
    if (nextRole instanceof MemberRole member && member.isHead()) {
      if (appends == null) {
        LOGGER.info("logId={} epoch={}: this node is the head", log.getLogId(), getEpoch());
        appends = parts.createAppendPipeline(member);
      }
      appends.setRole(member);
    } else if (appends != null && previousRole instanceof MemberRole formerHead) {
      formerHead.releaseLease();
      appends.closePipeline();
      appends = null;
    }
  }

  private boolean hasDeletionOrder(ChainConfiguration chain) {
    return chain.repairs().findDeletion(node.getIdentity()) != null;
  }

  private void handleRangeReport(NodeIdentity sender, PeerMessage.RangeReport report) {
    copier.handleRangeReport(sender, report);
    boundaryCopier.handleRangeReport(report);
    confirmations.recordReport(sender, report);
    if (configuration != null && hasDeletionOrder(configuration)) {
      if (!diverged && confirmations.provesDivergence(configuration)) {
        LOGGER.error(
            "logId={}: the history of node={} differs below commitOffset={}; the replica is kept",
            log.getLogId(),
            sender.nodeId(),
            log.getCommitOffset());
        diverged = true;
      }
    }
  }

  private void handleHistoryQuery(NodeIdentity sender, PeerMessage.HistoryQuery query) {
    if (configuration != null
        && query.epoch() == getEpoch()
        && ((role instanceof ReferenceRole && !isHistoryPending())
            || log.getEndPosition().epoch() == getEpoch())) {
      HistoryImporter.answerQuery(
          log,
          configuration.repairs().lostRanges(),
          query,
          reply -> node.sendMessage(sender, reply));
    }
  }

  /** Learners must not align with a reference whose history can still change. */
  private boolean isHistoryPending() {
    return role instanceof ReferenceRole
        && (copier.getArchiveExtender().isPending() || copier.getHistoryCorrector().isPending());
  }

  private void handleEpochMessage(NodeIdentity sender, PeerMessage message) {
    if (message.epoch() > getEpoch()) {
      if (earlyMessages.isEmpty()) {
        node.requestUrgentPoll();
      } else if (earlyMessages.size() == MAX_EARLY_MESSAGE_COUNT) {
        earlyMessages.remove();
      }
      earlyMessages.add(new EarlyMessage(sender, message));
    } else if (message.epoch() == getEpoch() && role != null && !isHistoryPending()) {
      role.handleMessage(sender, message);
      if (role.getStatus() == ReplicaReport.Status.DIVERGED) {
        diverged = true;
        stopReplica();
        node.requestUrgentPoll();
      }
    }
  }

  private void replayEarlyMessages() {
    List<EarlyMessage> messages = List.copyOf(earlyMessages);
    earlyMessages.clear();
    messages.forEach(early -> handleEpochMessage(early.sender(), early.message()));
  }
}
