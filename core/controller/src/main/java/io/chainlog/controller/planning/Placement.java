package io.chainlog.controller.planning;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.controller.state.LogRecord;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses nodes for replicas during one round of decisions, and counts its own choices so that they
 * spread. It reads the nodes and their loads only once a choice needs them.
 */
public final class Placement {
  /** Copies for a drain or a rebalance wait while their target has this many. Repairs do not. */
  private static final int MAX_PLANNED_COPIES_PER_NODE = 2;

  /** Bounds the time for which one round keeps polls waiting to a few milliseconds. */
  private static final int MAX_RANKED_NODES_PER_ROUND = 6000;

  /** Heads that gather on one node would make it slower than the node that hands them over. */
  private static final double MAX_HEADS_TO_MEAN_RATIO = 1.5;

  /** Above any result of {@link #countSharedDomains}. */
  private static final int SHARED_SITE_COST = 10_000;

  private static final ReplicaView.Durations NO_DURATIONS =
      new ReplicaView.Durations(0, 0, 0, 0, 0);

  private final Supplier<List<NodeView>> nodeSupplier;
  private final Supplier<NodeLoads> loadSupplier;
  private final IntToLongFunction retentionBytesOfLog;

  private @Nullable List<NodeView> nodes;
  private @Nullable List<NodeView> idleNodes;
  private @Nullable NodeLoads loads;
  private @Nullable SpaceLedger space;
  private @Nullable Double meanHeadCount;
  private @Nullable Boolean isClusterOffPeak;
  private @Nullable SiteLoads siteLoads;
  private @Nullable Imbalance imbalance;
  private @Nullable NodeRing ring;
  private @Nullable RingAffinity ringAffinity;
  private int rankedNodeCount;
  private Predicate<String> recruitmentPermits = _ -> true;

  public Placement(
      Supplier<List<NodeView>> nodeSupplier,
      Supplier<NodeLoads> loadSupplier,
      IntToLongFunction retentionBytesOfLog) {
    this.retentionBytesOfLog = retentionBytesOfLog;
    this.nodeSupplier = nodeSupplier;
    this.loadSupplier = loadSupplier;
  }

  public List<NodeView> getNodes() {
    if (nodes == null) {
      nodes = nodeSupplier.get();
    }
    return nodes;
  }

  public NodeLoads getLoads() {
    if (loads == null) {
      loads = loadSupplier.get();
    }
    return loads;
  }

  SiteLoads getSiteLoads() {
    if (siteLoads == null) {
      siteLoads = new SiteLoads(getNodes(), getLoads());
    }
    return siteLoads;
  }

  Imbalance getImbalance() {
    if (imbalance == null) {
      imbalance = new Imbalance(this);
    }
    return imbalance;
  }

  NodeRing getRing() {
    if (ring == null) {
      ring = new NodeRing(getNodes());
    }
    return ring;
  }

  RingAffinity getRingAffinity() {
    if (ringAffinity == null) {
      ringAffinity = new RingAffinity(this);
    }
    return ringAffinity;
  }

  public SpaceLedger getSpace() {
    if (space == null) {
      space = new SpaceLedger(getLoads(), retentionBytesOfLog);
    }
    return space;
  }

  /** Returns the work per core with {@code addedWork}, in steps so that idle nodes are equal. */
  int rankWork(NodeView node, long addedWork) {
    return (int) (getLoads().computeWorkPerCore(node, addedWork) / LogLoad.MIN_SIGNIFICANT_WORK);
  }

  /**
   * Returns the members of a new log. At least {@code chainLength} nodes in {@code minSites} sites
   * must be available.
   */
  public List<NodeIdentity> placeChain(int logId, TopicDescriptor topic) {
    return new InitialPlacement(this, logId, topic).placeChain();
  }

  /** Returns every live node's part in the log, which is empty unless it is a holder. */
  public Stream<ReplicaView> listCandidates(ChainView view) {
    return getNodes().stream().filter(NodeView::isLive).map(node -> viewCandidate(view, node));
  }

  /** Returns the live nodes that had no role at the start of the round, and are no holders. */
  Stream<ReplicaView> listIdleCandidates(ChainView view) {
    if (idleNodes == null) {
      idleNodes =
          getNodes().stream()
              .filter(node -> node.isLive() && getLoads().countReplicas(node.getId()) == 0)
              .toList();
    }
    return idleNodes.stream()
        .filter(node -> !view.replicas().containsKey(node.getId()))
        .map(node -> viewCandidate(view, node));
  }

  private static ReplicaView viewCandidate(ChainView view, NodeView node) {
    ReplicaView holder = view.replicas().get(node.getId());
    return holder != null ? holder : new ReplicaView(node, null, NO_DURATIONS, false, false, true);
  }

  /** Returns the best candidate to follow {@code peers}. A busy log needs headroom. */
  @Nullable ReplicaView chooseReplica(
      ChainView view, List<NodeView> peers, Stream<ReplicaView> candidates) {
    int logId = view.getChain().logId();
    LogLoad load = getLoads().getLogLoad(logId);
    return candidates
        .min(
            Comparator.comparing(ReplicaView::avoided)
                .thenComparing(replica -> replica.node().isSlow())
                .thenComparingInt(replica -> computeDomainCost(replica.node(), peers))
                .thenComparingLong(replica -> -replica.getStoredBytes())
                .thenComparing(replica -> replica.report() == null)
                .thenComparing(replica -> load.isSignificant() && replica.node().isSaturated())
                .thenComparingInt(replica -> load.isSignificant() ? replica.node().rankSteal() : 0)
                .thenComparingInt(
                    replica ->
                        peers.isEmpty()
                            ? 0
                            : getRingAffinity()
                                .rankSuccessor(peers.getLast(), replica.node(), load))
                .thenComparingInt(
                    replica -> load.isSignificant() ? rankWork(replica.node(), load.work()) : 0)
                .thenComparingInt(replica -> getLoads().countReplicas(replica.getId()))
                .thenComparingInt(replica -> rankWork(replica.node(), 0))
                .thenComparingInt(replica -> -replica.node().getCoreCount())
                .thenComparingInt(replica -> hashPair(logId, replica.node())))
        .orElse(null);
  }

  /** {@code permits} takes a node id, as {@link RecruitmentPacer#tryRecruit} does. */
  public void paceRecruitment(Predicate<String> permits) {
    recruitmentPermits = permits;
  }

  /** Returns whether {@code node} may start a replica that can wait, and if so counts it. */
  boolean tryRecruit(NodeView node) {
    return recruitmentPermits.test(node.getId());
  }

  /** Counts a new replica, so that the next choices of this round spread. */
  void recordReplica(ChainView view, NodeView node) {
    getLoads().addMember(node.getId(), view.getChain().logId(), 1);
    getLoads().addCopies(node.getId(), 1);

    rankedNodeCount += getNodes().size();
  }

  /** Returns whether further choices of learners must wait for the next round. */
  public boolean isExhausted() {
    return rankedNodeCount >= MAX_RANKED_NODES_PER_ROUND;
  }

  /**
   * Returns whether {@code head} and most nodes are off peak. One head may just have light logs.
   */
  boolean isOffPeak(NodeView head) {
    if (isClusterOffPeak == null) {
      List<NodeView> usedNodes =
          getNodes().stream()
              .filter(node -> node.isLive() && getLoads().countMembers(node.getId()) > 0)
              .toList();
      isClusterOffPeak =
          2 * usedNodes.stream().filter(Headroom::isOffPeak).count() >= usedNodes.size();
    }
    return isClusterOffPeak && Headroom.isOffPeak(head);
  }

  boolean hasCopyCapacity(String nodeId) {
    return getLoads().countCopies(nodeId) < MAX_PLANNED_COPIES_PER_NODE;
  }

  boolean hasHeadCapacity(String nodeId) {
    if (meanHeadCount == null) {
      meanHeadCount =
          getNodes().stream()
              .filter(NodeView::isLive)
              .collect(Collectors.averagingInt(node -> getLoads().countHeads(node.getId())));
    }
    return getLoads().countHeads(nodeId) < MAX_HEADS_TO_MEAN_RATIO * meanHeadCount;
  }

  /** Counts the head of a planned epoch, so that the next choices of this round spread. */
  public void recordEpoch(LogRecord previous, LogRecord next) {
    getLoads().addHead(previous, -1);
    getLoads().addHead(next, 1);
    if (!previous.chain().members().equals(next.chain().members())) {
      siteLoads = null;
    }
  }

  /**
   * Returns a cost in which one shared site outweighs all shared hosts and racks. A node without a
   * label may be in any site, and costs more than each labelled one.
   */
  static int computeDomainCost(NodeView node, List<NodeView> peers) {
    String site = node.getSite();
    int sharedCount = 0;
    for (NodeView peer : peers) {
      sharedCount +=
          !peer.getSite().isEmpty() && (site.isEmpty() || site.equals(peer.getSite())) ? 1 : 0;
    }
    return SHARED_SITE_COST * (site.isEmpty() ? 2 * sharedCount : sharedCount)
        + countSharedDomains(node, peers);
  }

  /** Returns a cost in which one shared host outweighs any number of shared racks. */
  static int countSharedDomains(NodeView node, List<NodeView> peers) {
    NodeDescriptor own = node.node().descriptor();
    int cost = 0;
    for (NodeView peer : peers) {
      NodeDescriptor other = peer.node().descriptor();
      cost += !own.host().isEmpty() && own.host().equals(other.host()) ? 100 : 0;
      cost += own.sharesRack(other) ? 1 : 0;
    }
    return cost;
  }

  /** Breaks ties differently for each log, so that the chains of one node have varied peers. */
  static int hashPair(int logId, NodeView node) {
    int hash = (node.getId().hashCode() + logId * 0x9E3779B9) * 0x85EBCA6B;
    return (hash ^ (hash >>> 15)) * 0xC2B2AE35;
  }
}
