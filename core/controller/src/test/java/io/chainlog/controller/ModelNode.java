package io.chainlog.controller;

import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.CatalogRecord;
import io.chainlog.cluster.ChainActivity;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.ClusterTime;
import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeDelay;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.PeerNoise;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.ReplicaReport.Status;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.Suspicion.Severity;
import io.chainlog.cluster.TableStamp;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.VersionRange;
import io.chainlog.controller.session.PollConnection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A node reduced to what the controller sees: it polls, follows the table, suspects members that it
 * cannot reach, and copies at a fixed rate. It moves no entries.
 */
final class ModelNode implements PollConnection {
  private static final long STEP_MS = 10;
  private static final long LATE_MS = 30;
  private static final long STALLED_MS = 100;
  private static final long FAILED_MS = 250;

  /** A replica on the disk. */
  static final class Replica {
    LogPosition position = LogPosition.ZERO;
    long storedBytes;
    long epoch;
    Status status = Status.IDLE;
    boolean complete = true;
    boolean diverged;
    boolean damagedSuffix;
    boolean rebuilt;
    long commitLag;
    long retentionOffset;
  }

  final String id;
  final NavigableMap<Integer, Replica> replicas = new TreeMap<>();
  final Map<Integer, ChainConfiguration> chains = new TreeMap<>();

  /** The nodes whose messages do not arrive here. */
  final Set<String> unreachableNodes = new HashSet<>();

  NodeIdentity identity;
  String host;
  String hostLabel = "";
  long directoryFingerprint = 1;
  String rack = "";
  String site = "";
  VersionRange supportedVersions = VersionRange.THIS_RELEASE;
  boolean running;
  boolean paused;
  boolean stopping;
  boolean warmingUp;
  boolean diskFull;
  boolean majorityContact = true;
  boolean diskStalled;
  boolean cutOffFromController;
  boolean failsCatalogWrites;
  boolean importsHighestIdsFirst;
  List<NodeIdentity> comparedHolders = List.of();
  CopyProgress.Blocker copyBlocker = CopyProgress.Blocker.NONE;
  long copyBytesPerSecond = 1L << 30;
  long capacityBytes = 1L << 50;
  NodeUtilization utilization = NodeUtilization.UNKNOWN;
  int extraDelayMs;
  int diskBacklogMs;
  boolean busy = true;
  boolean hasBacklog;

  /** Whether it reports, as a follower, that many clients of the head are late. */
  boolean reportsLateClients;

  boolean reportsUnreachableHead;

  /** Above 0, suspicions carry their delays, and so cause a poll in each step. */
  long appendsPerSecond;

  /** What its peers report about its probation. */
  Severity recentSeverity = Severity.NONE;

  /** What its peers report about it. */
  Suspicion.Slowness slowness = Suspicion.Slowness.NONE;

  long clusterId;
  long tableVersion;
  long sequence;
  long confirmedSequence;
  String rejection;
  String relayOnlyReason;
  long clockSkewMs;
  boolean clockSteady;
  boolean awaitsTime;

  /** What its search of the archive finds, for any log. */
  ArchiveEnd archiveEnd;

  List<Long> stoppedIncarnations = List.of();
  CatalogRecord.Stored catalog;
  ClusterTime clusterTime = ClusterTime.UNKNOWN;
  final Map<String, NodeDescriptor> knownNodes = new TreeMap<>();

  private final ModelCluster cluster;
  private final Map<NodeIdentity, Long> faultDurationsMs = new HashMap<>();
  private final Queue<TableUpdate> unstoredUpdates = new ArrayDeque<>();
  private List<Suspicion> suspicions = List.of();
  private long msSincePoll;
  private boolean isPollDue;
  List<String> haltedControllerAddresses = List.of();
  private boolean catalogRequested;

  ModelNode(ModelCluster cluster, String id) {
    this.cluster = cluster;
    this.id = id;
    host = id;
    identity = new NodeIdentity(id, cluster.generateRandomLong(), 0);
    msSincePoll = Math.floorMod(identity.storageId(), 100);
    cluster.scheduler.scheduleMs(STEP_MS, this::runStep);
  }

  /** Ends the process as a shutdown does, with a record of that in its directory. */
  void shutDownProcess() {
    stoppedIncarnations = List.of(identity.incarnation());
    killProcess();
  }

  void startProcess() {
    identity = new NodeIdentity(id, identity.storageId(), cluster.generateRandomLong());
    running = true;
    stopping = false;
    tableVersion = 0;
    sequence = 0;
    confirmedSequence = 0;
    chains.clear();
    unstoredUpdates.clear();

    faultDurationsMs.clear();
    suspicions = List.of();
    for (Replica replica : replicas.values()) {
      replica.epoch = 0;
      replica.status = Status.IDLE;
    }
  }

  long getFreeBytes() {
    return Math.max(
        0,
        capacityBytes - replicas.values().stream().mapToLong(replica -> replica.storedBytes).sum());
  }

  void killProcess() {
    running = false;
    cluster.core.handleConnectionClose(this);
  }

  void wipeDisk() {
    identity = new NodeIdentity(id, cluster.generateRandomLong(), 0);
    replicas.clear();
    clusterId = 0;
    catalog = null;
  }

  @Override
  public void sendReply(PollReply reply) {
    if (!running || paused || cutOffFromController) {
      return;
    }
    if (reply instanceof PollReply.Halted halted) {
      haltedControllerAddresses = halted.controllerAddresses();
    }
    catalogRequested = reply instanceof PollReply.Halted halted && halted.needsCatalog();
    if (reply instanceof PollReply.Rejected rejected
        && rejected.incarnation() == identity.incarnation()) {
      rejection = rejected.reason();
      running = false;
    } else if (reply instanceof PollReply.RelayOnly rejected
        && rejected.incarnation() == identity.incarnation()) {
      relayOnlyReason = rejected.reason();
      running = false;
    } else if (reply instanceof PollReply.Accepted accepted
        && accepted.incarnation() == identity.incarnation()) {
      clusterId = accepted.clusterId();
      clusterTime = accepted.time();
      confirmedSequence = Math.max(confirmedSequence, accepted.confirmedSequence());
      TableUpdate update = accepted.update();
      if (update != null
          && update.baseVersion() <= tableVersion
          && tableVersion < update.version()) {
        tableVersion = update.version();
        unstoredUpdates.add(update);
        while (!failsCatalogWrites && !unstoredUpdates.isEmpty()) {
          catalog =
              CatalogRecord.applyUpdate(identity.storageId(), catalog, unstoredUpdates.remove());
        }
        update.nodes().forEach(node -> knownNodes.put(node.identity().nodeId(), node));
        if (update.catalog() != null) {
          update
              .catalog()
              .deletedTopics()
              .forEach(topic -> topic.logIds().forEach(replicas::remove));
        }
        update.chains().forEach(this::applyChain);
      }
    }
  }

  private void applyChain(ChainConfiguration chain) {
    if (chain.repairs().findDeletion(identity) != null) {
      replicas.remove(chain.logId());
    } else if (chain.findMemberIndex(identity) >= 0 || chain.learners().contains(identity)) {
      replicas.computeIfAbsent(chain.logId(), _ -> new Replica());
    }
    Replica replica = replicas.get(chain.logId());
    if (replica != null) {
      chains.put(chain.logId(), chain);
      if (replica.epoch != chain.epoch()) {
        replica.epoch = chain.epoch();
        replica.status = Status.IDLE;

        isPollDue = true;
      }
    }
  }

  private void runStep() {
    cluster.scheduler.scheduleMs(STEP_MS, this::runStep);
    if (!running || paused) {
      return;
    }
    updateSuspicions();
    replicas.forEach(
        (logId, replica) -> {
          ChainConfiguration chain = chains.get(logId);
          if (chain != null) {
            var before = List.of(replica.status, replica.complete);
            updateReplica(chain, replica);
            isPollDue |= !before.equals(List.of(replica.status, replica.complete));
          }
        });

    msSincePoll += STEP_MS;
    if (isPollDue || msSincePoll >= 100 + extraDelayMs) {
      sendPoll();
    }
  }

  void sendPoll() {
    isPollDue = false;
    msSincePoll = 0;
    if (!cutOffFromController) {
      cluster.core.handlePoll(this, createPoll());
    }
  }

  private void updateReplica(ChainConfiguration chain, Replica replica) {
    boolean isMember = chain.findMemberIndex(identity) >= 0;
    if (replica.diverged) {
      replica.status = Status.DIVERGED;
    } else if (isMember && chain.mode() == ChainConfiguration.Mode.RUNNING) {

      if (chain.members().stream().allMatch(member -> isInEpoch(member.identity(), chain))) {
        replica.status = Status.ACTIVE;
        replica.position = new LogPosition(chain.epoch(), cluster.endOffset);
        replica.damagedSuffix = false;
        replica.rebuilt = false;
      } else if (replica.status != Status.ACTIVE) {
        replica.status = Status.ACTIVATING;
      }
      copyData(chain, replica);
    } else if (chain.learners().contains(identity)) {
      NodeIdentity source = chain.members().getFirst().identity();
      replica.status =
          isInEpoch(source, chain) && !diskStalled ? Status.READY_TO_JOIN : Status.LEARNING;
      if (replica.status == Status.READY_TO_JOIN) {
        replica.position = cluster.getNode(source.nodeId()).replicas.get(chain.logId()).position;
        copyData(chain, replica);
      }
    } else {
      replica.status = Status.IDLE;
      if (isMember) {
        copyData(chain, replica);
      }
    }
  }

  private void copyData(ChainConfiguration chain, Replica replica) {
    long availableBytes =
        chain.holders().stream()
            .map(cluster::getNode)
            .filter(holder -> holder.running && holder.replicas.containsKey(chain.logId()))
            .mapToLong(holder -> holder.replicas.get(chain.logId()).storedBytes)
            .max()
            .orElse(0);
    long copiedBytes =
        Math.min(
            availableBytes - replica.storedBytes,
            chain.repairs().getCopyStartOffset(id) > 0 ? 0 : copyBytesPerSecond * STEP_MS / 1000);
    replica.storedBytes += copiedBytes;
    cluster.copiedBytes += copiedBytes;
    replica.complete = replica.storedBytes >= cluster.logBytes;
  }

  private boolean isInEpoch(NodeIdentity member, ChainConfiguration chain) {
    ModelNode peer = cluster.getNode(member.nodeId());
    Replica replica = peer.replicas.get(chain.logId());
    return findFault(member) == null && replica != null && replica.epoch == chain.epoch();
  }

  private Suspicion.Reason findFault(NodeIdentity member) {
    ModelNode peer = cluster.getNode(member.nodeId());
    if (!peer.running || !peer.identity.equals(member)) {
      return Suspicion.Reason.DISCONNECTED;
    }
    if (peer.paused || unreachableNodes.contains(peer.id)) {
      return Suspicion.Reason.SILENT;
    }
    return peer.diskStalled && !diskStalled ? Suspicion.Reason.DISK_STALLED : null;
  }

  private void updateSuspicions() {
    List<NodeIdentity> peers =
        chains.values().stream()
            .map(
                chain ->
                    Stream.concat(
                            chain.members().stream().map(ChainMember::identity),
                            chain.learners().stream())
                        .toList())
            .filter(processes -> processes.contains(identity))
            .flatMap(List::stream)
            .filter(peer -> !peer.nodeId().equals(id))
            .distinct()
            .toList();
    faultDurationsMs.keySet().retainAll(peers);
    List<Suspicion> next =
        peers.stream()
            .map(this::assessPeer)
            .filter(
                found ->
                    found.recentSeverity() != Severity.NONE
                        || found.slowness() != Suspicion.Slowness.NONE)
            .toList();
    isPollDue |= !next.equals(suspicions);
    suspicions = next;
  }

  private Suspicion assessPeer(NodeIdentity peer) {
    Suspicion.Reason reason = findFault(peer);
    long durationMs = reason == null ? 0 : faultDurationsMs.getOrDefault(peer, 0L) + STEP_MS;
    faultDurationsMs.put(peer, durationMs);
    Severity severity = durationMs > LATE_MS ? Severity.LATE : Severity.NONE;
    if (durationMs > STALLED_MS || reason == Suspicion.Reason.DISCONNECTED) {
      severity = Severity.STALLED;
    }
    return new Suspicion(
        peer,
        durationMs > FAILED_MS ? Severity.FAILED : severity,
        reason == null ? Suspicion.Reason.SILENT : reason,
        appendsPerSecond > 0 || durationMs > FAILED_MS ? (int) durationMs : 0,
        severity == Severity.NONE ? cluster.getNode(peer.nodeId()).recentSeverity : severity,
        cluster.getNode(peer.nodeId()).slowness,
        false,
        0,
        0);
  }

  /** Reports {@code coreCount} cores, of which the process uses and others take these shares. */
  void setUtilization(int coreCount, int usedPercent, int foreignPercent) {
    utilization =
        new NodeUtilization(
            coreCount,
            10 * coreCount * usedPercent,
            10 * coreCount * (100 - usedPercent - foreignPercent),
            0,
            0);
  }

  void setStealPercent(int stealPercent) {
    utilization =
        new NodeUtilization(
            utilization.coreCount(),
            utilization.usedMillicores(),
            utilization.idleMillicores(),
            utilization.coreThreadPercent(),
            stealPercent);
  }

  private ChainActivity createActivity(int logId) {
    boolean isHead = chains.containsKey(logId) && chains.get(logId).findMemberIndex(identity) == 0;
    if (!isHead && reportsUnreachableHead) {
      return new ChainActivity(false, 0, false, ChainActivity.HeadFaultReport.UNREACHABLE);
    } else if (isHead ? hasBacklog : reportsLateClients) {
      return new ChainActivity(true, 0, false, ChainActivity.HeadFaultReport.OVERLOADED);
    }
    return busy ? ChainActivity.BUSY : ChainActivity.IDLE;
  }

  private CopyProgress.Blocker getCopyBlocker(int logId) {
    return chains.containsKey(logId) && chains.get(logId).repairs().getCopyStartOffset(id) > 0
        ? CopyProgress.Blocker.RESTRICTED
        : copyBlocker;
  }

  Poll createPoll() {
    var reports = new ArrayList<ReplicaReport>();
    replicas.forEach(
        (logId, replica) ->
            reports.add(
                new ReplicaReport(
                    logId,
                    replica.epoch,
                    replica.status,
                    replica.position,
                    0,
                    replica.position.offset() - replica.commitLag,
                    replica.complete ? List.of() : List.of(new OffsetRange(0, 1)),
                    replica.complete,
                    replica.complete || importsHighestIdsFirst,
                    replica.damagedSuffix,
                    /* tornSuffix= */ false,
                    replica.storedBytes,
                    replica.retentionOffset,
                    0,
                    cluster.appendRatesByLogId.getOrDefault(logId, appendsPerSecond),
                    new CopyProgress(
                        // A node knows the size of entries only once it has some.
                        (cluster.logBytes - replica.storedBytes)
                            / (replica.storedBytes == 0 ? 60 : 1),
                        replica.storedBytes,
                        0,
                        getCopyBlocker(logId),
                        false),
                    createActivity(logId),
                    List.of(),
                    replica.rebuilt,
                    replica.position,
                    false,
                    comparedHolders,
                    List.of(),
                    archiveEnd,
                    List.of(),
                    List.of(),
                    0,
                    chains.containsKey(logId) ? chains.get(logId).members().size() : 0)));
    var descriptor =
        new NodeDescriptor(
            identity, host + ":1", host + ":2", "", hostLabel, rack, "", directoryFingerprint, "");
    return new Poll(
        clusterId,
        descriptor,
        ++sequence,
        tableVersion,
        stopping,
        diskFull,
        majorityContact,
        /* leaderContact= */ cluster.followerIds.isEmpty(),
        getFreeBytes(),
        extraDelayMs,
        NodeDelay.UNKNOWN,
        suspicions,
        reports,
        cluster.scheduler.getWallClockMillis() + clockSkewMs,
        catalog == null ? TableStamp.NONE : catalog.getStamp(),
        catalogRequested ? catalog : null,
        warmingUp,
        failsCatalogWrites ? 0 : tableVersion,
        clockSteady,
        site,
        supportedVersions,
        stoppedIncarnations,
        utilization,
        PeerNoise.NONE,
        diskBacklogMs,
        awaitsTime);
  }
}
