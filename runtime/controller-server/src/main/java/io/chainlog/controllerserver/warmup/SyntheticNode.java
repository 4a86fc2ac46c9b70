package io.chainlog.controllerserver.warmup;

import io.chainlog.cluster.ChainActivity;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeDelay;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.PeerNoise;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.TableStamp;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.VersionRange;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The polls of a node that stores nothing and carries out every configuration at once. */
public final class SyntheticNode {
  private final NodeDescriptor descriptor;
  private final Set<String> deadIds;
  private final Map<Integer, ChainConfiguration> chains = new TreeMap<>();
  private long clusterId;
  private long tableVersion;
  private long sequence;

  /** The node suspects each fellow member that is in {@code deadIds}. */
  public SyntheticNode(int index, Set<String> deadIds) {
    String id = "synthetic-" + index;
    var identity = new NodeIdentity(id, index + 1, index + 1);
    // The addresses are labels: nothing connects to them.
    descriptor = new NodeDescriptor(identity, id + ":1", id + ":2", "", id, "rack-" + index % 50);
    this.deadIds = deadIds;
  }

  public String getId() {
    return descriptor.identity().nodeId();
  }

  /** Returns the next poll, in which every replica ends at {@code endOffset}. */
  public Poll createPoll(long endOffset) {
    return createPoll(endOffset, System.currentTimeMillis());
  }

  public Poll createPoll(long endOffset, long wallClockMs) {
    List<ReplicaReport> reports =
        chains.values().stream().map(chain -> createReport(chain, endOffset)).toList();
    return new Poll(
        clusterId,
        descriptor,
        ++sequence,
        tableVersion,
        false,
        false,
        true,
        true,
        1L << 42,
        0,
        new NodeDelay(/* syncMicros= */ 500, /* roundTripMicros= */ 200, /* clientMicros= */ 0),
        listSuspicions(),
        reports,
        wallClockMs,
        TableStamp.NONE,
        null,
        false,
        tableVersion,
        false,
        "",
        VersionRange.THIS_RELEASE,
        List.of(),
        new NodeUtilization(8, 800, 6400, 20, 0),
        PeerNoise.NONE,
        /* diskBacklogMs= */ 0,
        /* awaitsTime= */ false);
  }

  /** Returns whether one of the node's chains changed, after which a node polls at once. */
  public boolean applyReply(PollReply.Accepted reply) {
    clusterId = reply.clusterId();
    TableUpdate update = reply.update();
    if (update == null || update.baseVersion() > tableVersion || update.version() <= tableVersion) {
      return false;
    }
    tableVersion = update.version();
    boolean changed = false;
    for (ChainConfiguration chain : update.chains()) {
      if (chains.containsKey(chain.logId()) || getStatus(chain) != ReplicaReport.Status.IDLE) {
        chains.put(chain.logId(), chain);
        changed = true;
      }
    }
    return changed;
  }

  private ReplicaReport.Status getStatus(ChainConfiguration chain) {
    if (chain.mode() == ChainConfiguration.Mode.RUNNING
        && chain.findMemberIndex(descriptor.identity()) >= 0) {
      return ReplicaReport.Status.ACTIVE;
    }
    return chain.learners().contains(descriptor.identity())
        ? ReplicaReport.Status.READY_TO_JOIN
        : ReplicaReport.Status.IDLE;
  }

  private ReplicaReport createReport(ChainConfiguration chain, long endOffset) {
    ReplicaReport.Status status = getStatus(chain);

    var position = new LogPosition(chain.epoch(), endOffset);
    return new ReplicaReport(
        chain.logId(),
        chain.epoch(),
        status,
        position,
        0,
        endOffset,
        List.of(),
        true,
        true,
        false,
        false,
        1L << 30,
        0,
        1_000_000,
        1000,
        CopyProgress.NONE,
        ChainActivity.BUSY,
        List.of(),
        false,
        position,
        false,
        List.of(),
        List.of(),
        null,
        List.of(),
        List.of(),
        0,
        0);
  }

  private List<Suspicion> listSuspicions() {
    return chains.values().stream()
        .filter(chain -> getStatus(chain) == ReplicaReport.Status.ACTIVE)
        .flatMap(chain -> chain.members().stream())
        .map(ChainMember::identity)
        .filter(member -> deadIds.contains(member.nodeId()))
        .distinct()
        .map(SyntheticNode::createSuspicion)
        .toList();
  }

  /** Every second node freezes, because the controller decides on a silence with other code. */
  private static Suspicion createSuspicion(NodeIdentity member) {
    return member.storageId() % 2 == 0
        ? Suspicion.createSuspicion(
            member, Suspicion.Severity.STALLED, Suspicion.Reason.DISCONNECTED)
        : Suspicion.createSuspicion(member, Suspicion.Severity.FAILED, Suspicion.Reason.SILENT);
  }
}
