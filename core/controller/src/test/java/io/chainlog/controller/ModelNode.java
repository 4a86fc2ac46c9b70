package io.chainlog.controller;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeDelay;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.ReplicaReport.Status;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.TopicDescriptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A node reduced to what the controller sees: it polls, follows the table, suspects members that it
 * cannot reach, and copies at a fixed rate. It moves no entries.
 */
final class ModelNode implements PollConnection {
  private static final long STEP_MS = 10;
  private static final long SUSPICION_TIMEOUT_MS = 100;

  /** A replica on the disk. */
  static final class Replica {
    LogPosition position = LogPosition.ZERO;
    long storedBytes;
    long epoch;
    Status status = Status.IDLE;
    boolean complete = true;
    boolean diverged;
    boolean damagedSuffix;
    long retentionOffset;
    List<Suspicion> suspicions = List.of();
  }

  final String id;
  final SortedMap<Integer, Replica> replicas = new TreeMap<>();
  final Map<Integer, ChainConfiguration> chains = new TreeMap<>();

  /** The nodes whose messages do not arrive here. */
  final Set<String> unreachableNodes = new HashSet<>();

  NodeIdentity identity;
  String rack = "";
  boolean running;
  boolean paused;
  boolean stopping;
  boolean diskFull;
  boolean majorityContact = true;
  boolean diskStalled;
  boolean cutOffFromController;
  CopyProgress.Blocker copyBlocker = CopyProgress.Blocker.NONE;
  long copyBytesPerSecond = 1L << 30;
  int extraDelayMs;
  int syncMicros = 1000;

  /** The delay of its client threads while it heads a chain. */
  int headMicros;

  long clusterId;
  long tableVersion;
  long sequence;
  long confirmedSequence;
  String rejection;

  private final ModelCluster cluster;
  private final Map<String, Long> faultDurationsMs = new HashMap<>();
  private long msSincePoll;
  private boolean isPollDue;
  private boolean leaderHalted;
  private final Map<String, TopicDescriptor> topics = new TreeMap<>();

  ModelNode(ModelCluster cluster, String id) {
    this.cluster = cluster;
    this.id = id;
    identity = new NodeIdentity(id, cluster.generateRandomLong(), 0);
    msSincePoll = Math.floorMod(identity.storageId(), 100);
    cluster.scheduler.scheduleMs(STEP_MS, this::runStep);
  }

  void startProcess() {
    identity = new NodeIdentity(id, identity.storageId(), cluster.generateRandomLong());
    running = true;
    stopping = false;
    tableVersion = 0;
    sequence = 0;
    confirmedSequence = 0;
    chains.clear();
    topics.clear();
    faultDurationsMs.clear();
    for (Replica replica : replicas.values()) {
      replica.epoch = 0;
      replica.status = Status.IDLE;
      replica.suspicions = List.of();
    }
  }

  void killProcess() {
    running = false;
    cluster.core.handleConnectionClose(this);
  }

  void wipeDisk() {
    identity = new NodeIdentity(id, cluster.generateRandomLong(), 0);
    replicas.clear();
    clusterId = 0;
  }

  @Override
  public void sendReply(PollReply reply) {
    if (!running || paused || cutOffFromController) {
      return;
    }
    leaderHalted = reply instanceof PollReply.Halted;
    if (reply instanceof PollReply.Rejected rejected
        && rejected.incarnation() == identity.incarnation()) {
      rejection = rejected.reason();
      running = false;
    } else if (reply instanceof PollReply.Accepted accepted
        && accepted.incarnation() == identity.incarnation()) {
      clusterId = accepted.clusterId();
      confirmedSequence = Math.max(confirmedSequence, accepted.confirmedSequence());
      TableUpdate update = accepted.update();
      if (update != null
          && update.baseVersion() <= tableVersion
          && tableVersion < update.version()) {
        tableVersion = update.version();
        update.topics().forEach(topic -> topics.put(topic.name(), topic));
        update.chains().forEach(this::applyChain);
      }
    }
  }

  private void applyChain(ChainConfiguration chain) {
    if (chain.deletions().contains(identity.storageId())) {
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
        replica.suspicions = List.of();
        isPollDue = true;
      }
    }
  }

  private void runStep() {
    cluster.scheduler.scheduleMs(STEP_MS, this::runStep);
    if (!running || paused) {
      return;
    }
    var faultyPeers = new HashSet<String>();
    replicas.forEach(
        (logId, replica) -> {
          ChainConfiguration chain = chains.get(logId);
          if (chain != null) {
            var before = List.of(replica.status, replica.suspicions, replica.complete);
            updateReplica(chain, replica, faultyPeers);
            isPollDue |=
                !before.equals(List.of(replica.status, replica.suspicions, replica.complete));
          }
        });
    faultDurationsMs.keySet().retainAll(faultyPeers);
    faultyPeers.forEach(peerId -> faultDurationsMs.merge(peerId, STEP_MS, Long::sum));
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

  private void updateReplica(ChainConfiguration chain, Replica replica, Set<String> faultyPeers) {
    boolean isMember = chain.findMemberIndex(identity) >= 0;
    if (replica.diverged) {
      replica.status = Status.DIVERGED;
    } else if (isMember && chain.mode() == ChainConfiguration.Mode.RUNNING) {
      replica.suspicions = collectSuspicions(chain, faultyPeers);
      if (chain.members().stream().allMatch(member -> isInEpoch(member.identity(), chain))) {
        replica.status = Status.ACTIVE;
        replica.position = new LogPosition(chain.epoch(), cluster.endOffset);
        replica.damagedSuffix = false;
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
        Math.min(availableBytes - replica.storedBytes, copyBytesPerSecond * STEP_MS / 1000);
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

  private List<Suspicion> collectSuspicions(ChainConfiguration chain, Set<String> faultyPeers) {
    var suspicions = new ArrayList<Suspicion>();
    for (ChainMember member : chain.members()) {
      String peerId = member.identity().nodeId();
      Suspicion.Reason reason = findFault(member.identity());
      if (reason != null) {
        faultyPeers.add(peerId);
        if (reason == Suspicion.Reason.DISCONNECTED
            || faultDurationsMs.getOrDefault(peerId, 0L) >= SUSPICION_TIMEOUT_MS) {
          suspicions.add(new Suspicion(peerId, reason));
        }
      }
    }
    return suspicions;
  }

  private NodeDelay measureDelay() {
    var indexes = chains.values().stream().map(chain -> chain.findMemberIndex(identity)).toList();
    return indexes.stream().anyMatch(index -> index >= 0)
        ? new NodeDelay(syncMicros, 200, indexes.contains(0) ? headMicros : 0)
        : NodeDelay.UNKNOWN;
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
                    replica.position.offset(),
                    replica.complete ? List.of() : List.of(new OffsetRange(0, 1)),
                    replica.complete,
                    replica.damagedSuffix,
                    replica.storedBytes,
                    replica.retentionOffset,
                    0,
                    0,
                    new CopyProgress(
                        cluster.logBytes - replica.storedBytes,
                        replica.storedBytes,
                        0,
                        copyBlocker),
                    replica.suspicions)));
    var descriptor = new NodeDescriptor(identity, id + ":1", id + ":2", "", "", rack);
    return new Poll(
        clusterId,
        descriptor,
        ++sequence,
        tableVersion,
        stopping,
        diskFull,
        majorityContact,
        1L << 50,
        extraDelayMs,
        measureDelay(),
        reports,
        leaderHalted ? List.copyOf(topics.values()) : List.of());
  }
}
