package io.chainlog.controller.planning;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.controller.state.ReplicaMove;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the learners of a log: former members first, then spares. */
final class LearnerPlanner {
  /** A stalled learner stays while others are recruited, because it may only be slow. */
  private static final int MAX_STALLED_LEARNERS = 2;

  private final ChainView view;
  private final ChainHealth health;
  private final Placement placement;
  private final boolean isUrgent;
  private final long logBytes;

  private LearnerPlanner(ChainHealth health, Placement placement) {
    this.view = health.getView();
    this.health = health;
    this.placement = placement;
    logBytes = view.getLogBytes();
    isUrgent = view.log().isFenced() || health.isBelowMinimum();
  }

  static List<NodeIdentity> planLearners(ChainHealth health, Placement placement) {
    return new LearnerPlanner(health, placement).chooseLearners();
  }

  private List<NodeIdentity> chooseLearners() {
    if (view.getChain().members().isEmpty()) {
      return List.of();
    }
    List<ReplicaView> learners =
        view.getRegisteredLearners().stream().filter(this::canRemainLearner).toList();
    if (view.log().isFenced()) {
      return recruitLearners(learners, view.topic().chainLength() - 1);
    }
    if (health.countMissingMembers() > 0) {
      return recruitLearners(learners, health.countMissingMembers());
    }
    // Until the epoch is active, the members may still report a failed one again.
    if (!view.log().isActive()) {
      return learners.stream().map(ReplicaView::getIdentity).toList();
    }
    List<NodeIdentity> cheaperReplica = chooseCheaperReplica();
    return cheaperReplica.isEmpty()
        ? StandbyPlanner.retainStandby(view, learners, placement)
        : cheaperReplica;
  }

  private List<NodeIdentity> recruitLearners(List<ReplicaView> learners, int missingMemberCount) {
    long stalledCount = learners.stream().filter(view::isStalledLearner).count();
    long missingCount = missingMemberCount - (learners.size() - stalledCount);
    var chosen = new ArrayList<NodeView>();
    for (ReplicaView learner : learners) {
      if (view.isStalledLearner(learner) && stalledCount > MAX_STALLED_LEARNERS) {
        stalledCount--;
      } else {
        chosen.add(learner.node());
      }
    }
    for (; missingCount > 0 && !placement.isExhausted(); missingCount--) {
      NodeView candidate = findCandidate(chosen);
      if (candidate == null) {
        break;
      }
      chosen.add(candidate);
    }
    return chosen.stream().map(NodeView::getIdentity).toList();
  }

  private @Nullable NodeView findCandidate(List<NodeView> learners) {
    var peers = new ArrayList<>(learners);
    health.getStayingMembers().forEach(member -> peers.add(member.node()));
    // A fenced log needs a complete head first, and a spare would have to copy everything.
    boolean allowsSpare =
        view.log().isFenced()
            ? learners.size() + 1 < view.topic().minChainLength()
                || view.getRegisteredLearners().stream().allMatch(view::isStalledLearner)
            : isUrgent || view.epochAgeMs() >= Timeouts.SPARE_DELAY_MS;
    boolean isPlanned = !isUrgent && health.countLastingMembers() >= view.topic().chainLength();
    Stream<ReplicaView> candidates =
        allowsSpare ? placement.listCandidates(view) : view.replicas().values().stream();
    return placement.assignReplica(
        view,
        peers,
        candidates
            .filter(candidate -> isCandidate(candidate, learners))
            .filter(candidate -> allowsSpare || isFormerMember(candidate))
            .filter(candidate -> !isPlanned || acceptsPlannedCopy(candidate.node())));
  }

  private boolean acceptsPlannedCopy(NodeView node) {
    ReplicaMove move = view.log().move();
    return node.acceptsPlannedRole()
        && placement.hasCopyCapacity(node.getId())
        && (move == null
            || move.targetNode().equals(node.getId())
            // The target has joined, so the missing member is one that failed during the move.
            || view.log().getMemberIds().contains(move.targetNode()));
  }

  /** Returns a replica that should replace a member which has much more to copy, if one exists. */
  private List<NodeIdentity> chooseCheaperReplica() {
    if (view.log().move() != null) {
      // Displacing the target would cancel the move, and the balancer would plan it again.
      return List.of();
    }
    return view.replicas().values().stream()
        .filter(replica -> isCandidate(replica, List.of()) && !replica.avoided())
        .filter(replica -> !replica.node().isSlow())
        .filter(health::savesCopying)
        .min(Comparator.comparingLong(view::estimateBytesToCopy))
        .map(replica -> List.of(replica.getIdentity()))
        .orElse(List.of());
  }

  /** A spare that was displaced early in its copy is a holder too, and is no better than others. */
  private boolean isFormerMember(ReplicaView holder) {
    return holder.report() != null
        && (view.log().isFenced()
            || holder.isComplete()
            || holder.getStoredBytes() >= logBytes / 2);
  }

  private boolean isCandidate(ReplicaView replica, List<NodeView> learners) {
    NodeView node = replica.node();
    return node.isLive()
        && canRemainLearner(replica)
        && (isUrgent || node.isAvailable())
        && !view.isMember(replica)
        && learners.stream().noneMatch(learner -> learner.getId().equals(replica.getId()))
        && !view.getChain().deletions().contains(node.getIdentity().storageId())
        && (isUrgent || node.getFreeDiskBytes() > logBytes - replica.getStoredBytes());
  }

  /** A full or draining node is used only for a replica that it has and that the log needs. */
  private boolean canRemainLearner(ReplicaView replica) {
    NodeView node = replica.node();
    boolean isLeaving = node.isDiskFull() || node.node().draining();
    return !node.isLost()
        && !node.isStopping()
        && !node.disconnected()
        && node.silenceMs() < Timeouts.LIVE_MS
        && !replica.isDiverged()
        && (!isLeaving || (isUrgent && replica.report() != null));
  }
}
