package io.chainlog.controller.planning;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.TopicDescriptor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Function;

/**
 * Chooses the members of one new log. Heads and replicas spread evenly by count. Where nodes will
 * have many replicas, a chain follows the {@link NodeRing} as far as the counts allow.
 */
final class InitialPlacement {
  private final Placement placement;
  private final NodeLoads loads;
  private final int logId;
  private final TopicDescriptor topic;
  private final List<NodeView> candidates;
  private final List<NodeView> members = new ArrayList<>();

  /**
   * How many replicas more than the least loaded candidate a successor in the ring may have. At 0
   * the ring is not used.
   */
  private final int maxExcessCount;

  private final int minCount;

  InitialPlacement(Placement placement, int logId, TopicDescriptor topic) {
    this.placement = placement;
    this.logId = logId;
    this.topic = topic;
    loads = placement.getLoads();
    candidates =
        new ArrayList<>(placement.getNodes().stream().filter(NodeView::isAvailable).toList());
    int remainingLogCount = topic.logIds().size() - topic.findLogIndex(logId);
    IntSummaryStatistics counts =
        candidates.stream().mapToInt(this::countReplicas).summaryStatistics();
    minCount = counts.getMin();
    int finalReplicaCount = (int) counts.getSum() + remainingLogCount * topic.chainLength();
    int meanCount = finalReplicaCount / candidates.size();
    // Within one round of the ring, the counts differ by up to the length of a chain.
    maxExcessCount =
        RingAffinity.isWorthwhile(meanCount, candidates.size())
            ? Math.min(topic.chainLength() - 1, meanCount / RingAffinity.MIN_MEAN_REPLICA_COUNT)
            : 0;
  }

  List<NodeIdentity> placeChain() {
    while (members.size() < topic.chainLength()) {
      NodeView member = chooseMember();
      candidates.removeIf(candidate -> candidate.getId().equals(member.getId()));
      members.add(member);
      loads.addMember(member.getId(), logId, 1);
    }
    placement.getSiteLoads().addHead(members.getFirst());
    loads.addHead(members.getFirst().getId(), logId, 1);
    return members.stream().map(NodeView::getIdentity).toList();
  }

  private NodeView chooseMember() {
    if (maxExcessCount > 0 && !members.isEmpty()) {
      NodeView successor = placement.getRing().getSuccessor(members.getLast().getId(), 1);
      if (isIdealFollower(successor)) {
        return successor;
      }
    }
    List<NodeView> fittest = selectBest(candidates, this::rankFitness);
    if (maxExcessCount == 0) {
      return selectBest(fittest, this::rankLoad).getFirst();
    }
    if (members.isEmpty()) {
      return selectBest(selectBest(fittest, this::rankRingLoad), this::rankLoad).getFirst();
    }
    int maxCount =
        fittest.stream().mapToInt(this::countReplicas).min().orElseThrow() + maxExcessCount;
    return fittest.stream()
        .filter(node -> countReplicas(node) <= maxCount)
        .min(
            Comparator.comparingInt(
                node -> placement.getRing().measureDistance(members.getLast(), node)))
        .orElseThrow();
  }

  /** Returns whether no candidate can rank better, so that most choices need no ranking. */
  private boolean isIdealFollower(NodeView node) {
    return node.isAvailable()
        && members.stream().noneMatch(member -> member.getId().equals(node.getId()))
        && countReplicas(node) <= minCount + maxExcessCount
        && Arrays.stream(rankFitness(node)).allMatch(rank -> rank == 0);
  }

  private int[] rankFitness(NodeView node) {
    return new int[] {
      // Without peers, the cost does not show that a node lacks a label.
      node.getSite().isEmpty() && topic.minSites() > 1 ? 1 : 0,
      Placement.computeDomainCost(node, members),
      // Stolen time lasts for seconds and can affect half of the nodes, so it only breaks ties.
      node.health().slow() ? 1 : 0,
      members.isEmpty() ? loads.countHeads(node.getId()) : 0,
      members.isEmpty() ? placement.getSiteLoads().countHeads(node) : 0
    };
  }

  private int[] rankLoad(NodeView node) {
    return new int[] {
      countReplicas(node),
      node.health().starved() ? 1 : 0,
      // A node that is owed a head will get that replica too.
      -loads.countHeads(node.getId()),
      placement.rankWork(node, 0),
      -node.getCoreCount(),
      Placement.hashPair(logId, node)
    };
  }

  /** Ranks a head by the replicas of the nodes that its chain would have. */
  private int[] rankRingLoad(NodeView head) {
    int rank = 0;
    for (int distance = 0; distance < topic.chainLength(); distance++) {
      int count = countReplicas(placement.getRing().getSuccessor(head.getId(), distance));
      rank += count * count;
    }
    return new int[] {rank};
  }

  private int countReplicas(NodeView node) {
    return loads.countReplicas(node.getId());
  }

  /** Ranks each node once, because a new topic repeats this for every replica. */
  private static List<NodeView> selectBest(
      List<NodeView> nodes, Function<NodeView, int[]> rankNode) {
    var best = new ArrayList<NodeView>();
    int[] bestRank = {Integer.MAX_VALUE};
    for (NodeView node : nodes) {
      int[] rank = rankNode.apply(node);
      int order = Arrays.compare(rank, bestRank);
      if (order < 0) {
        best.clear();
        bestRank = rank;
      }
      if (order <= 0) {
        best.add(node);
      }
    }
    return best;
  }
}
