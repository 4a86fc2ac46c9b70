package io.chainlog.replication;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.GatewayDescriptor;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.QuotaTable;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's copy of the controllers' committed table. Its version never decreases. */
public final class ChainTable {
  private final Map<String, NodeDescriptor> nodes = new HashMap<>();
  private final Map<String, TopicDescriptor> topics = new TreeMap<>();
  private final Map<Integer, TopicDescriptor> topicsByLogId = new HashMap<>();
  private final Map<Integer, ChainConfiguration> chains = new HashMap<>();

  /** By node id, the number of chains of which it is a member. No value is 0. */
  private final Map<String, Integer> membershipCounts = new TreeMap<>();

  private final List<IntConsumer> routeListeners = new ArrayList<>();
  private final List<ObjIntConsumer<TopicDescriptor>> deletionListeners = new ArrayList<>();
  private final Map<Integer, TopicDescriptor> deletedTopicsByLogId = new HashMap<>();

  /** Other threads may read only this field and {@link #clusterVersion}. */
  private volatile long version;

  private volatile int clusterVersion = ClusterVersion.OLDEST;

  private Map<Integer, List<Catalog.AcceptedLoss>> lossesByLogId = Map.of();
  private List<GatewayDescriptor> gateways = List.of();
  private long topicGeneration;
  private long copyLimitBytesPerSecond;
  private QuotaTable quotas = QuotaTable.EMPTY;

  /** Returns false, and changes nothing, if {@code update} does not continue this version. */
  public boolean applyUpdate(TableUpdate update) {
    if (update.baseVersion() > version || update.version() <= version) {
      return false;
    }
    version = update.version();
    topicGeneration = update.topicGeneration();
    copyLimitBytesPerSecond = update.copyLimitBytesPerSecond();
    if (update.gateways() != null) {
      gateways = update.gateways().gateways();
    }
    var readdressedNodeIds = new HashSet<String>();
    for (NodeDescriptor node : update.nodes()) {
      NodeDescriptor previous = nodes.put(node.identity().nodeId(), node);
      if (previous == null || !previous.clientAddress().equals(node.clientAddress())) {
        readdressedNodeIds.add(node.identity().nodeId());
      }
    }
    for (ChainConfiguration chain : update.chains()) {
      countMembers(chains.put(chain.logId(), chain), -1);
      countMembers(chain, 1);
    }
    if (update.catalog() != null) {
      raiseClusterVersion(update.catalog().getClusterVersion());
      quotas = new QuotaTable(update.catalog().quotas());
      update.catalog().deletedTopics().forEach(this::deleteTopic);
      lossesByLogId =
          update.catalog().losses().stream()
              .collect(Collectors.groupingBy(Catalog.AcceptedLoss::logId));
    }
    for (TopicDescriptor topic : update.topics()) {
      for (int logId : topic.logIds()) {
        // Adoption after a controller restore renames a topic, and its old name must not resolve.
        TopicDescriptor previous = topicsByLogId.put(logId, topic);
        if (previous != null) {
          topics.remove(previous.name(), previous);
        }
      }
      topics.put(topic.name(), topic);
    }
    notifyRouteListeners(update.chains(), readdressedNodeIds);
    return true;
  }

  private void countMembers(@Nullable ChainConfiguration chain, int weight) {
    for (ChainMember member : chain == null ? List.<ChainMember>of() : chain.members()) {
      membershipCounts.merge(
          member.identity().nodeId(),
          weight,
          (old, added) -> old + added == 0 ? null : old + added);
    }
  }

  /** A route consists of a chain and its members' addresses, and either can change alone. */
  private void notifyRouteListeners(
      List<ChainConfiguration> updatedChains, Set<String> readdressedNodeIds) {
    var logIds = new LinkedHashSet<Integer>();
    updatedChains.forEach(chain -> logIds.add(chain.logId()));
    if (!readdressedNodeIds.isEmpty()) {
      for (ChainConfiguration chain : chains.values()) {
        if (chain.members().stream()
            .anyMatch(member -> readdressedNodeIds.contains(member.identity().nodeId()))) {
          logIds.add(chain.logId());
        }
      }
    }
    logIds.forEach(logId -> routeListeners.forEach(listener -> listener.accept(logId)));
  }

  private void deleteTopic(TopicDescriptor topic) {
    for (int logId : topic.logIds()) {
      deletedTopicsByLogId.put(logId, topic);
      ChainConfiguration chain = chains.remove(logId);
      if (chain != null) {
        countMembers(chain, -1);
        deletionListeners.forEach(listener -> listener.accept(topic, logId));
      }
      TopicDescriptor listed = topicsByLogId.remove(logId);
      if (listed != null) {
        topics.remove(listed.name(), listed);
      }
    }
  }

  /** Returns the topic of {@code logId} if an operator has deleted it. */
  public @Nullable TopicDescriptor findDeletedTopic(int logId) {
    return deletedTopicsByLogId.get(logId);
  }

  /**
   * Passes each log id whose route may have changed to {@code listener}, after the whole update.
   */
  public void addRouteListener(IntConsumer listener) {
    routeListeners.add(listener);
  }

  /** {@code listener} gets the topic and the id of each log whose chain leaves the table. */
  public void addDeletionListener(ObjIntConsumer<TopicDescriptor> listener) {
    deletionListeners.add(listener);
  }

  /** Returns the decisions that gave up entries of the log. */
  public List<Catalog.AcceptedLoss> listLosses(int logId) {
    return lossesByLogId.getOrDefault(logId, List.of());
  }

  /** Until then, the controllers may have lost the disks that listed the cluster's topics. */
  public boolean hasHadLog() {
    return !chains.isEmpty() || !deletedTopicsByLogId.isEmpty();
  }

  /** Returns the refusal of a request for {@code subject}, which this current table lacks. */
  public Response.Refused createAbsenceRefusal(int correlationId, ErrorCode code, String subject) {
    return !hasHadLog()
        ? new Response.Refused(
            correlationId,
            ErrorCode.UNAVAILABLE,
            subject + " is unknown, and the controllers know no topic yet",
            null)
        : new Response.Refused(correlationId, code, subject + " does not exist", null);
  }

  public static String formatDeletion(TopicDescriptor topic) {
    return "topic=%s with topicId=%d was deleted".formatted(topic.name(), topic.topicId());
  }

  public long getVersion() {
    return version;
  }

  /** Returns the highest {@link ClusterVersion} that this node knows to be committed. */
  public int getClusterVersion() {
    return clusterVersion;
  }

  public void raiseClusterVersion(int committedVersion) {
    clusterVersion = Math.max(clusterVersion, committedVersion);
  }

  /** Returns the registered gateways, sorted by id. */
  public List<GatewayDescriptor> getGateways() {
    return gateways;
  }

  public long getTopicGeneration() {
    return topicGeneration;
  }

  public long getCopyLimitBytesPerSecond() {
    return copyLimitBytesPerSecond;
  }

  public QuotaTable getQuotas() {
    return quotas;
  }

  public List<TopicDescriptor> getTopics() {
    return List.copyOf(topics.values());
  }

  public @Nullable TopicDescriptor findTopic(String name) {
    return topics.get(name);
  }

  public @Nullable TopicDescriptor findTopicOfLog(int logId) {
    return topicsByLogId.get(logId);
  }

  public @Nullable ChainConfiguration findChain(int logId) {
    return chains.get(logId);
  }

  /** Returns the node's site label, or an empty string. */
  public String getSite(String nodeId) {
    NodeDescriptor node = findNode(nodeId);
    return node == null ? "" : node.site();
  }

  public List<NodeDescriptor> listNodes() {
    return List.copyOf(nodes.values());
  }

  /** Returns the members of chains, or all nodes if there is none. Others may have stopped. */
  public List<NodeDescriptor> listContactNodes() {
    List<NodeDescriptor> members =
        membershipCounts.keySet().stream()
            .flatMap(nodeId -> Stream.ofNullable(nodes.get(nodeId)))
            .toList();
    return members.isEmpty() ? listNodes() : members;
  }

  public @Nullable NodeDescriptor findNode(String nodeId) {
    return nodes.get(nodeId);
  }

  public LogRoute createRoute(int logId) {
    ChainConfiguration chain = chains.get(logId);
    if (chain == null || chain.mode() == ChainConfiguration.Mode.FENCED) {
      return new LogRoute(logId, chain == null ? 0 : chain.epoch(), List.of());
    }
    var addresses = new ArrayList<String>();
    for (ChainMember member : chain.members()) {
      NodeDescriptor node = nodes.get(member.identity().nodeId());
      // The second member may succeed the head while it is still copying, so clients must know it.
      if (node != null && (addresses.size() < 2 || member.state() == ChainMember.State.SERVING)) {
        addresses.add(node.clientAddress());
      }
    }
    // The controllers withhold an address that they have not verified, and the head's comes first.
    return new LogRoute(
        logId,
        chain.epoch(),
        addresses.indexOf("") == 0
            ? List.of()
            : addresses.stream().filter(address -> !address.isEmpty()).toList());
  }
}
