package io.chainlog.controller.session;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.Timeouts;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.LogRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** The leader's memory of when a log's epoch and learners began, and which processes stalled. */
final class LogTimers {
  private final Map<NodeIdentity, Long> learnerStartTimesMs = new HashMap<>();
  private final Map<NodeIdentity, Long> avoidanceEndTimesMs = new HashMap<>();

  /**
   * When each holder last became listed, or stopped being a member or a listed copy target, by node
   * id.
   */
  private final Map<String, Long> listingTimesMs = new HashMap<>();

  private final ReconfigurationBudget budget = new ReconfigurationBudget();
  private LogRecord log;
  private long epochStartMs;
  private long balancingEpoch;
  private long fullLengthTimeMs;
  private OptionalLong headChangeMs = OptionalLong.empty();

  LogTimers(LogRecord log, long nowMs) {
    this.log = log;
    fullLengthTimeMs = nowMs;
    epochStartMs = nowMs;
    log.chain().learners().forEach(learner -> learnerStartTimesMs.put(learner, nowMs));
    log.chain().holders().forEach(nodeId -> listingTimesMs.put(nodeId, nowMs));
  }

  void recordChange(
      Change.PutLog change,
      int chainLength,
      Predicate<NodeIdentity> hasStalled,
      Predicate<String> isStarved,
      Predicate<NodeIdentity> hasFailedCopy,
      long nowMs) {
    if (log.chain().members().size() >= chainLength) {
      fullLengthTimeMs = nowMs;
    }
    ChainConfiguration next = change.log().chain();
    avoidanceEndTimesMs.values().removeIf(endMs -> endMs <= nowMs);
    for (NodeIdentity learner : log.chain().learners()) {
      if (next.epoch() == log.chain().epoch()
          && !next.learners().contains(learner)
          && measureLearnerMs(learner, nowMs) >= Timeouts.LEARNER_MS
          && hasStalled.test(learner)) {
        avoidanceEndTimesMs.put(learner, nowMs + Timeouts.AVOIDANCE_MS);
      }
    }
    Change.Cause cause = change.cause();
    if (cause != null) {
      for (ChainMember member : log.chain().members()) {
        if (next.findMemberIndex(member.identity()) < 0
            && isToBeAvoided(member, cause, isStarved, hasFailedCopy)) {
          avoidanceEndTimesMs.put(member.identity(), nowMs + Timeouts.AVOIDANCE_MS);
        }
      }
      if (!next.members().isEmpty()
          && log.chain().findMemberIndex(next.members().getFirst().identity()) != 0) {
        headChangeMs = OptionalLong.of(nowMs);
      }
      epochStartMs = nowMs;
      learnerStartTimesMs.clear();
    }
    learnerStartTimesMs.keySet().retainAll(next.learners());
    next.learners().forEach(learner -> learnerStartTimesMs.putIfAbsent(learner, nowMs));
    listingTimesMs.keySet().retainAll(next.holders());
    for (String nodeId : next.holders()) {
      if (!listingTimesMs.containsKey(nodeId) || restartsListingTimer(change.log(), nodeId)) {
        listingTimesMs.put(nodeId, nowMs);
      }
    }
    log = change.log();
  }

  /** A released standby is not awaited, so that another log can have its space at once. */
  private boolean restartsListingTimer(LogRecord next, String nodeId) {
    if (log.getMemberIds().contains(nodeId)) {
      return !next.getMemberIds().contains(nodeId);
    }
    return log.isListed(nodeId)
        ? !next.isListed(nodeId)
            && log.copyTargets().stream().anyMatch(target -> target.nodeId().equals(nodeId))
        : next.isListed(nodeId);
  }

  long measureShortMs(int chainLength, long nowMs) {
    return log.chain().members().size() >= chainLength ? 0 : nowMs - fullLengthTimeMs;
  }

  long measureListingMs(String nodeId, long nowMs) {
    return nowMs - listingTimesMs.getOrDefault(nodeId, nowMs);
  }

  /** It caused a fence, or it left while starved, or because it could not copy the log. */
  private static boolean isToBeAvoided(
      ChainMember member,
      Change.Cause cause,
      Predicate<String> isStarved,
      Predicate<NodeIdentity> hasFailedCopy) {
    return switch (cause.kind()) {
      case FENCE -> cause.failedNodes().contains(member.identity().nodeId());
      case JOIN, PLANNED ->
          (member.state() == ChainMember.State.SYNCING && hasFailedCopy.test(member.identity()))
              || isStarved.test(member.identity().nodeId());
      case FAILURE -> isStarved.test(member.identity().nodeId());
      case RECOVERY -> false;
    };
  }

  void recordBalancingEpoch(long epoch) {
    balancingEpoch = epoch;
  }

  /** Returns whether {@code change} was made for balance, and so says nothing about a fault. */
  boolean isBalancing(Change.PutLog change) {
    Change.Cause cause = change.cause();
    return cause != null
        && cause.failedNodes().isEmpty()
        && (change.log().chain().epoch() == balancingEpoch
            || (log.move() != null
                && !change.log().getMemberIds().contains(log.move().sourceNode())));
  }

  ReconfigurationBudget getBudget() {
    return budget;
  }

  LogRecord getLog() {
    return log;
  }

  long measureEpochAgeMs(long nowMs) {
    return nowMs - epochStartMs;
  }

  long measureLearnerMs(NodeIdentity identity, long nowMs) {
    return nowMs - learnerStartTimesMs.getOrDefault(identity, nowMs);
  }

  /**
   * An outage of the node since the stall explains it, so the node's return ends its avoidance. The
   * late polls of a starved node are no outage.
   */
  boolean isAvoided(NodeView node, long nowMs) {
    long remainingMs = avoidanceEndTimesMs.getOrDefault(node.getIdentity(), nowMs) - nowMs;
    return remainingMs > 0
        && (node.hasHighSteal() || node.uptimeMs() >= Timeouts.AVOIDANCE_MS - remainingMs);
  }

  long measureHeadAgeMs(long nowMs) {
    return headChangeMs.isPresent() ? nowMs - headChangeMs.getAsLong() : Long.MAX_VALUE;
  }
}
