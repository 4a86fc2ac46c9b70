package io.chainlog.kafka.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.LogName;
import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.GatewayDescriptor;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.QuotaTable;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.archive.ArchiveReference;
import io.chainlog.protocol.KeyHash;
import io.chainlog.protocol.TopicNames;
import io.chainlog.transport.HostPort;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of a node's chain table in Kafka's terms. A partition is a log, and its leader
 * is the first member of its chain that listens for Kafka clients, normally the head. While any
 * gateway listens for them, only gateways are brokers, on every server, so each group has one
 * coordinator.
 */
public final class ClusterView {
  private static final String GATEWAY_PREFIX = "gateway:";

  private final long clusterId;
  private final String localNodeId;
  private final boolean isCurrent;
  private final int clusterVersion;
  private final QuotaTable quotas;
  private final boolean hasHadLog;
  private final Map<String, TopicDescriptor> topics = new TreeMap<>();
  private final Map<Integer, ChainConfiguration> chains = new HashMap<>();
  private final Map<Integer, List<Catalog.AcceptedLoss>> lossesByLogId = new HashMap<>();
  private final Map<String, String> clientAddresses = new HashMap<>();

  private final Map<String, Broker> brokersByNodeId = new LinkedHashMap<>();
  private final List<Broker> brokers;
  private final boolean usesGateways;
  private final LocalReplicas localReplicas;
  private final Map<Integer, List<Broker>> gatewayRankings = new ConcurrentHashMap<>();

  /** Queries of the local node's replicas, which may start on any thread. */
  public interface LocalReplicas {
    /** Those of a gateway, which is a member of no chain. */
    LocalReplicas NONE =
        new LocalReplicas() {
          @Override
          public CompletableFuture<EpochHistory> fetchHistory(int logId) {
            return CompletableFuture.failedFuture(Errors.NOT_LEADER_OR_FOLLOWER.exception());
          }

          @Override
          public CompletableFuture<Long> fetchAppendTime(int logId, long offset) {
            return CompletableFuture.completedFuture(-1L);
          }
        };

    CompletableFuture<EpochHistory> fetchHistory(int logId);

    /** Returns the append time of a committed entry, or -1 if the node does not hold it. */
    CompletableFuture<Long> fetchAppendTime(int logId, long offset);
  }

  /** What a view reads of the chain table. It keeps only {@code localReplicas}. */
  public record Table(
      List<TopicDescriptor> topics,
      IntFunction<@Nullable ChainConfiguration> chainFinder,
      IntFunction<List<Catalog.AcceptedLoss>> lossFinder,
      Function<String, @Nullable NodeDescriptor> nodeFinder,
      List<GatewayDescriptor> gateways,
      LocalReplicas localReplicas,
      boolean hasHadLog,
      int clusterVersion,
      QuotaTable quotas) {
    /** Returns the table as the other servers have it once that gateway has left the list. */
    public Table removeGateway(String gatewayId) {
      return new Table(
          topics,
          chainFinder,
          lossFinder,
          nodeFinder,
          gateways.stream().filter(gateway -> !gateway.gatewayId().equals(gatewayId)).toList(),
          localReplicas,
          hasHadLog,
          clusterVersion,
          quotas);
    }
  }

  /** {@code isCurrent} says whether the local node has contact with the controllers. */
  public ClusterView(long clusterId, String localNodeId, boolean isCurrent, Table table) {
    this.clusterId = clusterId;
    this.localNodeId = localNodeId;
    this.isCurrent = isCurrent;
    localReplicas = table.localReplicas();
    hasHadLog = table.hasHadLog();
    clusterVersion = table.clusterVersion();
    quotas = table.quotas();
    // Tools contact every listed broker, so a failed node must disappear with its memberships.
    var nodeIds = new TreeSet<>(Set.of(localNodeId));
    for (TopicDescriptor topic : table.topics()) {
      if (TopicNames.isSnapshotTopic(topic.name())) {
        continue;
      }
      topics.put(topic.name(), topic);
      for (int logId : topic.logIds()) {
        ChainConfiguration chain = table.chainFinder().apply(logId);
        if (chain != null) {
          chains.put(logId, chain);
          lossesByLogId.put(logId, table.lossFinder().apply(logId));
          chain.members().forEach(member -> nodeIds.add(member.identity().nodeId()));
        }
      }
    }
    var usedIds = new HashSet<Integer>();
    for (GatewayDescriptor gateway : table.gateways()) {
      String id = formatGatewayId(gateway.gatewayId());
      clientAddresses.put(id, gateway.peerAddress());
      if (!gateway.kafkaAddress().isEmpty()) {
        brokersByNodeId.put(
            id,
            new Broker(
                allocateBrokerId(id, usedIds),
                id,
                HostPort.parseAddress(gateway.kafkaAddress()),
                ""));
      }
    }
    usesGateways = !brokersByNodeId.isEmpty();
    for (String nodeId : nodeIds) {
      NodeDescriptor node = table.nodeFinder().apply(nodeId);
      if (node == null) {
        continue;
      }
      clientAddresses.put(nodeId, node.clientAddress());
      if (!usesGateways && !node.kafkaAddress().isEmpty()) {
        brokersByNodeId.put(
            nodeId,
            new Broker(
                allocateBrokerId(nodeId, usedIds),
                nodeId,
                HostPort.parseAddress(node.kafkaAddress()),
                node.site().isEmpty() ? node.rack() : node.site()));
      }
    }
    brokers = List.copyOf(brokersByNodeId.values());
  }

  /** Returns what stands for a gateway in place of a node id. No node id has a colon. */
  public static String formatGatewayId(String gatewayId) {
    return GATEWAY_PREFIX + gatewayId;
  }

  public boolean isOnGateway() {
    return localNodeId.startsWith(GATEWAY_PREFIX);
  }

  public long getClusterId() {
    return clusterId;
  }

  public boolean isCurrent() {
    return isCurrent;
  }

  /** Returns whether the cluster has a topic or has deleted one. */
  public boolean hasHadLog() {
    return hasHadLog;
  }

  public int getClusterVersion() {
    return clusterVersion;
  }

  /**
   * A gateway of cluster version 3 drops producer timestamps. Records would alternate between both
   * kinds of time as leaders change, and a stream processor would discard many as late.
   */
  public boolean storesProducerTimestamps() {
    return clusterVersion >= ClusterVersion.RELEASE_1_2;
  }

  public List<Broker> getBrokers() {
    return brokers;
  }

  public Collection<TopicDescriptor> getTopics() {
    return topics.values();
  }

  public @Nullable TopicDescriptor findTopic(String name) {
    return topics.get(name);
  }

  public @Nullable Broker findLocalBroker() {
    return brokersByNodeId.get(localNodeId);
  }

  /** Returns the broker to which a client of this server sends its administrative requests. */
  public @Nullable Broker findContactBroker() {
    return usesGateways && findLocalBroker() == null ? brokers.getFirst() : findLocalBroker();
  }

  /** Returns the brokers of a partition with its leader first, or none while the log recovers. */
  public List<Broker> listReplicas(TopicDescriptor topic, int partition) {
    int logId = topic.logIds().get(partition);
    ChainConfiguration chain = chains.get(logId);
    if (chain == null || chain.mode() == ChainConfiguration.Mode.FENCED || brokers.isEmpty()) {
      return List.of();
    }
    if (usesGateways) {
      return gatewayRankings.computeIfAbsent(logId, _ -> rankGateways(chain));
    }
    List<Broker> replicas =
        chain.members().stream()
            .flatMap(member -> Stream.ofNullable(brokersByNodeId.get(member.identity().nodeId())))
            .toList();
    return replicas.isEmpty() ? List.of(brokers.get(logId % brokers.size())) : replicas;
  }

  public boolean isLocalLeader(TopicDescriptor topic, int partition) {
    List<Broker> replicas = listReplicas(topic, partition);
    return !replicas.isEmpty() && replicas.getFirst().nodeId().equals(localNodeId);
  }

  public boolean isLocalLeader(LogName log) {
    TopicDescriptor topic = topics.get(log.topic());
    return topic != null
        && log.index() < topic.logIds().size()
        && isLocalLeader(topic, log.index());
  }

  /**
   * Returns the broker that should serve a consumer with {@code client.rack}, or null if that is
   * the leader. Below cluster version 4, a follower may refuse every fetch.
   */
  public @Nullable Broker findReadReplica(TopicDescriptor topic, int partition, String rack) {
    ChainConfiguration chain = chains.get(topic.logIds().get(partition));
    if (rack.isEmpty() || chain == null || clusterVersion < ClusterVersion.RELEASE_1_2) {
      return null;
    }
    List<Broker> replicas = listReplicas(topic, partition);
    return replicas.stream()
        .filter(broker -> broker.rack().equals(rack) && isServingMember(chain, broker.nodeId()))
        .findFirst()
        .filter(broker -> !broker.equals(replicas.getFirst()))
        .orElse(null);
  }

  private static boolean isServingMember(ChainConfiguration chain, String nodeId) {
    return chain.members().stream()
        .anyMatch(
            member ->
                member.state() == ChainMember.State.SERVING
                    && member.identity().nodeId().equals(nodeId));
  }

  /** Returns this node's address for native clients if it holds the whole log, or null. */
  public @Nullable String findLocalSource(TopicDescriptor topic, int partition) {
    ChainConfiguration chain = chains.get(topic.logIds().get(partition));
    return chain != null && isServingMember(chain, localNodeId)
        ? getClientAddress(localNodeId)
        : null;
  }

  /** Returns a node's address for native clients, which is empty if the table has none. */
  public String getClientAddress(String nodeId) {
    return clientAddresses.getOrDefault(nodeId, "");
  }

  String getLocalAddress() {
    return getClientAddress(localNodeId);
  }

  public boolean isLocalMember(ChainConfiguration chain) {
    return chain.members().stream()
        .anyMatch(member -> member.identity().nodeId().equals(localNodeId));
  }

  public @Nullable ChainConfiguration findChain(LogName log) {
    TopicDescriptor topic = topics.get(log.topic());
    return topic == null || log.index() < 0 || log.index() >= topic.logIds().size()
        ? null
        : chains.get(topic.logIds().get(log.index()));
  }

  /**
   * Returns the offset below which Kafka's clients get no record. The nodes keep the whole batch at
   * a trim offset, but DeleteRecords is exact.
   */
  public long findDeletedEndOffset(LogName log) {
    TopicDescriptor topic = topics.get(log.topic());
    ChainConfiguration chain = findChain(log);
    return topic == null
            || chain == null
            || topic.config().isCompacted()
            || ArchiveReference.isServed(topic)
        ? 0
        : chain.trimOffset();
  }

  /** Returns the offset below which the nodes may serve entries from the archive. */
  public long findArchivedEndOffset(LogName log) {
    TopicDescriptor topic = topics.get(log.topic());
    ChainConfiguration chain = findChain(log);
    return topic != null && chain != null && ArchiveReference.isServed(topic)
        ? chain.trimOffset()
        : 0;
  }

  /**
   * Returns the lowest offset at which the log has resumed after {@code chainEpoch} without its
   * end, or {@link Long#MAX_VALUE}.
   */
  public long findLostEndOffset(int logId, long chainEpoch) {
    return lossesByLogId.getOrDefault(logId, List.of()).stream()
        .filter(loss -> loss.epoch() > chainEpoch && loss.ranges().isEmpty())
        .filter(loss -> loss.gapEndOffset() > loss.resumePosition().offset())
        .mapToLong(loss -> loss.resumePosition().offset())
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Returns {@link LeaderEpochs#NO_EPOCH} for an unknown log. */
  public int findLeaderEpoch(LogName log) {
    ChainConfiguration chain = findChain(log);
    return chain == null
        ? LeaderEpochs.NO_EPOCH
        : LeaderEpochs.toLeaderEpoch(chain.logId(), chain.epoch());
  }

  /**
   * Throws {@link ApiException} if a client names another leader epoch than the current one. Java's
   * client would not refresh its metadata after UNKNOWN_LEADER_EPOCH.
   */
  public void checkLeaderEpoch(LogName log, int clientEpoch) {
    int leaderEpoch = findLeaderEpoch(log);
    if (LeaderEpochs.normalizeEpoch(clientEpoch) != LeaderEpochs.NO_EPOCH
        && clientEpoch != leaderEpoch) {
      throw (clientEpoch < leaderEpoch ? Errors.FENCED_LEADER_EPOCH : Errors.NOT_LEADER_OR_FOLLOWER)
          .exception();
    }
  }

  /** They answer with their current state, not with that of this view. */
  public LocalReplicas getLocalReplicas() {
    return localReplicas;
  }

  /** Returns the id of a topic, which changes when it is created again, or -1 if there is none. */
  public long findTopicId(String name) {
    TopicDescriptor topic = topics.get(name);
    return topic == null ? -1 : topic.topicId();
  }

  /** Returns the topic of an existing partition, or throws {@link ApiException}. */
  public TopicDescriptor checkPartition(LogName log) {
    TopicDescriptor topic = topics.get(log.topic());
    if (topic == null || log.index() < 0 || log.index() >= topic.logIds().size()) {
      throw (isCurrent ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.NOT_LEADER_OR_FOLLOWER)
          .exception();
    }
    return topic;
  }

  /** Returns the topic of a partition that this node leads, or throws {@link ApiException}. */
  public TopicDescriptor checkLeadership(LogName log) {
    TopicDescriptor topic = checkPartition(log);
    if (!isLocalLeader(topic, log.index())) {
      throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
    }
    return topic;
  }

  /** With rendezvous hashing, a gateway that joins or leaves moves only its own partitions. */
  private List<Broker> rankGateways(ChainConfiguration chain) {
    return brokers.stream()
        .sorted(
            Comparator.comparingLong(
                broker ->
                    new SplittableRandom((long) broker.id() << 32 | chain.logId()).nextLong()))
        .limit(chain.members().size())
        .toList();
  }

  /** A hash of the node id is the same on every node and across restarts, without stored state. */
  private static int allocateBrokerId(String nodeId, Set<Integer> usedIds) {
    int id = (int) (KeyHash.computeHash(nodeId.getBytes(UTF_8)) % 1_000_000_000);
    while (!usedIds.add(id)) {
      id++;
    }
    return id;
  }

  public QuotaTable getQuotas() {
    return quotas;
  }
}
