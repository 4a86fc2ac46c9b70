package io.chainlog.kafka.admin;

import io.chainlog.client.LogName;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.kafka.cluster.Broker;
import io.chainlog.kafka.cluster.ChainConfirmation;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.kafka.cluster.LeaderEpochs;
import io.chainlog.kafka.server.KafkaExchange;
import io.chainlog.protocol.TopicNames;
import io.chainlog.transport.security.Permissions;
import io.netty.util.AttributeKey;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.EndpointType;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Describes brokers and topics from the node's chain table. It never creates a topic. */
public final class MetadataApi {
  /** Without topic ids, a client would ignore a re-created topic whose epochs are lower. */
  private static final int FIRST_VERSION_WITH_TOPIC_IDS = 10;

  private static final AttributeKey<Boolean> HAS_REQUESTED_METADATA =
      AttributeKey.valueOf("hasRequestedMetadata");

  private static final long BROKER_POLL_INTERVAL_MS = 1000;

  private final ClusterAccess cluster;
  private final DepartedBrokers departedBrokers = new DepartedBrokers();
  private final SingleLeaderSelector leaderSelector;

  public MetadataApi(ClusterAccess cluster) {
    this.cluster = cluster;
    leaderSelector = new SingleLeaderSelector(cluster);
  }

  /** Records the brokers periodically, because none may be requested before one leaves. */
  public void watchBrokers() {
    var _ =
        cluster
            .startTimer(BROKER_POLL_INTERVAL_MS)
            .thenCompose(_ -> cluster.getView())
            .thenAccept(view -> departedBrokers.recordBrokers(view.getBrokers(), System.nanoTime()))
            .whenComplete((_, _) -> watchBrokers());
  }

  /**
   * The response has no error code. A failure closes the connection, so the client asks another
   * broker.
   */
  public CompletableFuture<MetadataResponseData> describeCluster(
      KafkaExchange exchange, MetadataRequestData request) {
    ClusterView view = exchange.getView();
    // kafkajs sends ApiVersions only on its first connection.
    boolean isBootstrap =
        exchange.getChannel().attr(HAS_REQUESTED_METADATA).getAndSet(true) == null
            && exchange.getProfile().hasNegotiatedVersions();
    // A later request for all topics resolves a pattern once, so it needs a current table.
    if (!view.isCurrent()
        && !isBootstrap
        && needsSingleLeader(exchange)
        && request.topics() == null) {
      return CompletableFuture.failedFuture(Errors.BROKER_NOT_AVAILABLE.exception());
    }
    if (!view.isCurrent()) {
      // The connection would otherwise be closed just as the confirmation times out.
      exchange.allowWaitWithoutControllers();
    }
    return (view.isCurrent()
            ? CompletableFuture.completedFuture(true)
            : ChainConfirmation.confirmChains(cluster, view))
        .thenCompose(
            isConfirmed -> {
              if (!isConfirmed) {
                return CompletableFuture.completedFuture(redirectClient(exchange, request));
              }
              return needsSingleLeader(exchange)
                  ? leaderSelector
                      .selectLeader(exchange.getClientId())
                      .thenApply(
                          selection ->
                              createResponse(
                                  exchange, request, selection.view(), selection.leader()))
                  : CompletableFuture.completedFuture(
                      addDepartedBrokers(
                          exchange,
                          request,
                          createResponse(exchange, request, view, /* singleLeader= */ null)));
            });
  }

  /**
   * By default only librdkafka's consumers forbid topic creation. Its producers leave a failed
   * leader sooner if that is not listed, and tools contact each broker of a request for no topic.
   */
  private MetadataResponseData addDepartedBrokers(
      KafkaExchange exchange, MetadataRequestData request, MetadataResponseData response) {
    if (exchange.getProfile().needsDepartedBrokers()
        && !request.allowAutoTopicCreation()
        && (request.topics() == null || !request.topics().isEmpty())) {
      departedBrokers
          .listDepartedBrokers(exchange.getView().getBrokers(), System.nanoTime())
          .forEach(broker -> response.brokers().add(describeBroker(broker)));
    }
    return response;
  }

  private static MetadataResponseBroker describeBroker(Broker broker) {
    return new MetadataResponseBroker()
        .setNodeId(broker.id())
        .setHost(broker.address().host())
        .setPort(broker.address().port())
        .setRack(broker.rack().isEmpty() ? null : broker.rack());
  }

  /** DescribeCluster. Permissions are not Kafka's operations, so it reports none. */
  public CompletableFuture<DescribeClusterResponseData> describeBrokers(
      KafkaExchange exchange, DescribeClusterRequestData request) {
    var response = new DescribeClusterResponseData();
    if (request.endpointType() != EndpointType.BROKER.id()) {
      return CompletableFuture.completedFuture(
          response
              .setErrorCode(Errors.MISMATCHED_ENDPOINT_TYPE.code())
              .setErrorMessage("the controllers do not speak Kafka's protocol"));
    }
    return describeCluster(exchange, new MetadataRequestData())
        .thenApply(
            metadata -> {
              for (MetadataResponseBroker broker : metadata.brokers()) {
                response
                    .brokers()
                    .add(
                        new DescribeClusterBroker()
                            .setBrokerId(broker.nodeId())
                            .setHost(broker.host())
                            .setPort(broker.port())
                            .setRack(broker.rack()));
              }
              return response
                  .setClusterId(metadata.clusterId())
                  .setControllerId(metadata.controllerId());
            });
  }

  private static boolean needsSingleLeader(KafkaExchange exchange) {
    return exchange.getProfile().needsSingleLeader(exchange.getVersion());
  }

  /**
   * kafkajs asks no other broker while this one accepts connections, so it gets a response that
   * omits this one. Other clients are disconnected. So is its admin client, which never allows
   * topic creation and would show the outdated table.
   */
  private static MetadataResponseData redirectClient(
      KafkaExchange exchange, MetadataRequestData request) {
    ClusterView view = exchange.getView();
    List<Broker> otherBrokers =
        view.getBrokers().stream()
            .filter(broker -> !broker.equals(view.findLocalBroker()))
            .toList();
    if (!needsSingleLeader(exchange)
        || !request.allowAutoTopicCreation()
        || otherBrokers.isEmpty()
        || (request.topics() != null
            && request.topics().stream().anyMatch(topic -> view.findTopic(topic.name()) == null))) {
      throw Errors.BROKER_NOT_AVAILABLE.exception();
    }
    // This node cannot tell which of them runs.
    Broker leader = otherBrokers.get(ThreadLocalRandom.current().nextInt(otherBrokers.size()));
    MetadataResponseData response = createResponse(exchange, request, view, leader);
    response.brokers().removeIf(broker -> broker.nodeId() == response.controllerId());
    return response.setControllerId(leader.id());
  }

  private static MetadataResponseData createResponse(
      KafkaExchange exchange,
      MetadataRequestData request,
      ClusterView view,
      @Nullable Broker singleLeader) {
    Broker localBroker = view.findContactBroker();
    if (localBroker == null) {
      throw Errors.BROKER_NOT_AVAILABLE.exception();
    }
    // Any node relays an administrative request to the controllers.
    var response =
        new MetadataResponseData()
            .setClusterId(Long.toUnsignedString(view.getClusterId()))
            .setControllerId(localBroker.id());
    view.getBrokers().forEach(broker -> response.brokers().add(describeBroker(broker)));
    Permissions permissions = exchange.getPrincipal().getPermissions();
    boolean listsAll =
        request.topics() == null || (exchange.getVersion() == 0 && request.topics().isEmpty());
    Stream<MetadataResponseTopic> topics =
        listsAll
            ? streamVisibleTopics(view, permissions)
                .map(topic -> describeTopic(view, permissions, topic.name()))
            : request.topics().stream()
                .distinct()
                .map(
                    topic ->
                        topic.topicId().equals(Uuid.ZERO_UUID)
                            ? describeTopic(
                                view, permissions, Objects.requireNonNullElse(topic.name(), ""))
                            : describeTopicById(view, permissions, topic.topicId()));
    topics.forEach(response.topics()::add);
    if (exchange.getVersion() >= FIRST_VERSION_WITH_TOPIC_IDS) {
      response.topics().forEach(topic -> addLeaderEpochs(view, topic));
    }
    if (singleLeader != null) {
      assignSingleLeader(response, singleLeader);
    }
    return response;
  }

  private static void assignSingleLeader(MetadataResponseData response, Broker leader) {
    response.topics().stream()
        .flatMap(topic -> topic.partitions().stream())
        .filter(partition -> !partition.replicaNodes().isEmpty())
        .forEach(partition -> partition.setLeaderId(leader.id()));
  }

  private static void addLeaderEpochs(ClusterView view, MetadataResponseTopic topic) {
    for (MetadataResponsePartition partition : topic.partitions()) {
      partition.setLeaderEpoch(
          LeaderEpochs.toMetadataEpoch(
              view.findLeaderEpoch(new LogName(topic.name(), partition.partitionIndex())),
              /* hasLeader= */ partition.leaderId() >= 0));
    }
  }

  private static Stream<TopicDescriptor> streamVisibleTopics(
      ClusterView view, Permissions permissions) {
    return view.getTopics().stream().filter(topic -> permissions.coversTopic(topic.name()));
  }

  private static Uuid createTopicId(ClusterView view, TopicDescriptor topic) {
    return new Uuid(view.getClusterId(), topic.topicId());
  }

  private static MetadataResponseTopic describeTopicById(
      ClusterView view, Permissions permissions, Uuid topicId) {
    return streamVisibleTopics(view, permissions)
        .filter(topic -> createTopicId(view, topic).equals(topicId))
        .findAny()
        .map(topic -> describeTopic(view, permissions, topic.name()))
        .orElseGet(
            () ->
                new MetadataResponseTopic()
                    .setTopicId(topicId)
                    .setErrorCode(
                        (view.isCurrent() ? Errors.UNKNOWN_TOPIC_ID : Errors.LEADER_NOT_AVAILABLE)
                            .code()));
  }

  private static MetadataResponseTopic describeTopic(
      ClusterView view, Permissions permissions, String name) {
    var description =
        new MetadataResponseTopic()
            .setName(name)
            .setIsInternal(name.equals(TopicNames.CHECKPOINTS));
    TopicDescriptor topic = view.findTopic(name);
    if (!permissions.coversTopic(name)) {
      return description.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
    }
    if (topic == null) {
      // Clients wait for an unknown topic, which is futile if its name is invalid.
      Errors absence =
          view.isCurrent() ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.LEADER_NOT_AVAILABLE;
      return description.setErrorCode(
          (TopicNames.PATTERN.matcher(name).matches() ? absence : Errors.INVALID_TOPIC_EXCEPTION)
              .code());
    }
    for (int partition = 0; partition < topic.logIds().size(); partition++) {
      List<Integer> replicaIds =
          view.listReplicas(topic, partition).stream().map(Broker::id).toList();
      description
          .partitions()
          .add(
              new MetadataResponsePartition()
                  .setPartitionIndex(partition)
                  .setErrorCode(
                      (replicaIds.isEmpty() ? Errors.LEADER_NOT_AVAILABLE : Errors.NONE).code())
                  .setLeaderId(replicaIds.isEmpty() ? -1 : replicaIds.getFirst())
                  .setReplicaNodes(replicaIds)
                  .setIsrNodes(replicaIds));
    }
    return description.setTopicId(createTopicId(view, topic));
  }
}
