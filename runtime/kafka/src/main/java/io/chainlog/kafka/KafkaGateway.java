package io.chainlog.kafka;

import io.chainlog.client.ChainlogClient;
import io.chainlog.cluster.memory.MemoryBudget;
import io.chainlog.cluster.memory.MemoryPool;
import io.chainlog.kafka.admin.ConfigApis;
import io.chainlog.kafka.admin.DeleteRecordsApi;
import io.chainlog.kafka.admin.MetadataApi;
import io.chainlog.kafka.admin.TopicAdmin;
import io.chainlog.kafka.admin.TopicApis;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.kafka.data.Fetch;
import io.chainlog.kafka.data.LeaderEpochApi;
import io.chainlog.kafka.data.ListOffsetsApi;
import io.chainlog.kafka.data.ProduceApi;
import io.chainlog.kafka.data.ProducePolicy;
import io.chainlog.kafka.data.RetainedReads;
import io.chainlog.kafka.group.DeletionApis;
import io.chainlog.kafka.group.GroupCoordinator;
import io.chainlog.kafka.group.MembershipApis;
import io.chainlog.kafka.group.OffsetApis;
import io.chainlog.kafka.server.ApiTable;
import io.chainlog.kafka.server.KafkaListener;
import io.chainlog.kafka.server.KafkaMetrics;
import io.chainlog.kafka.server.ProduceScheduler;
import io.chainlog.platform.EventLoops;
import io.chainlog.transport.security.SecurityContext;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A node's or gateway's port for Kafka clients. It serves them through the native client. */
public final class KafkaGateway implements AutoCloseable {
  /**
   * Converted batches count twice, so this is what a head admits to one log. More would only queue
   * in front of light requests, or be refused by the head.
   */
  private static final long MAX_PRODUCE_MEMORY_BYTES = 16 << 20;

  private final EventLoopGroup group = EventLoops.createGroup("kafka", 1);
  private final KafkaMetrics metrics = new KafkaMetrics();
  private final KafkaConfig config;
  private final ClusterAccess cluster;
  private final TopicAdmin.CallerRelay adminRelay;
  private final MemoryPool produceMemory;
  private final MemoryPool fetchMemory;
  private final RetainedReads retainedReads;
  private final ProduceApi produce;
  private @Nullable KafkaListener listener;

  public KafkaGateway(
      KafkaConfig config,
      Supplier<ChainlogClient> clientSupplier,
      TopicAdmin.CallerRelay adminRelay,
      Supplier<CompletableFuture<ClusterView>> viewSupplier) {
    this.adminRelay = adminRelay;
    this.config = config;
    this.cluster = new ClusterAccess(group.next(), clientSupplier, viewSupplier);
    long heapBytes = MemoryBudget.getProcessBudget().getBytes(MemoryBudget.Part.KAFKA);
    produceMemory = new MemoryPool(Math.min(heapBytes / 2, MAX_PRODUCE_MEMORY_BYTES));
    fetchMemory = new MemoryPool(heapBytes / 2);
    retainedReads = new RetainedReads(cluster, heapBytes / 2);
    produce =
        new ProduceApi(
            cluster,
            produceMemory,
            new ProducePolicy(config.allowsNonIdempotent(), config.allowsAnyPartition()),
            heapBytes / 2);
  }

  public void startListening(SecurityContext security, int maxConnectionCount) throws IOException {
    var apis = new ApiTable();
    var topicAdmin = new TopicAdmin(cluster, adminRelay);
    addDataApis(apis);
    addTopicApis(apis, topicAdmin);
    addGroupApis(apis, new GroupCoordinator(cluster, topicAdmin, metrics));
    var scheduler =
        new ProduceScheduler(cluster.loop(), produceMemory, ProduceApi::estimateEntryBytes);
    listener =
        new KafkaListener(
            apis,
            cluster,
            security,
            scheduler,
            metrics,
            maxConnectionCount,
            config.address(),
            produce::getUnacknowledgedProgress);
    listener.startListening();
  }

  /**
   * Stores what producers with {@code acks=0} have sent, before a stop. See {@link
   * KafkaListener#drainConnections}.
   */
  public CompletableFuture<Boolean> drainInput(boolean isFinal) {
    KafkaListener started = Objects.requireNonNull(listener);
    return CompletableFuture.allOf()
        .thenComposeAsync(_ -> started.drainConnections(isFinal), cluster.loop());
  }

  public KafkaMetrics getMetrics() {
    return metrics;
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
  }

  private void addDataApis(ApiTable apis) {
    // Versions below 3 are not accepted, but librdkafka compresses only if they are advertised.
    apis.addApi(ApiKeys.PRODUCE, 0, 8, ProduceRequestData.class, produce::produceRecords);
    apis.addApi(
        ApiKeys.INIT_PRODUCER_ID,
        0,
        1,
        InitProducerIdRequestData.class,
        (_, request) -> produce.createProducerId(request));
    apis.addApi(
        ApiKeys.FETCH,
        4,
        11,
        FetchRequestData.class,
        (exchange, request) ->
            new Fetch(cluster, fetchMemory, retainedReads, exchange, request).runFetch());
    apis.addApi(
        ApiKeys.LIST_OFFSETS,
        1,
        5,
        ListOffsetsRequestData.class,
        new ListOffsetsApi(cluster)::listOffsets);
    apis.addApi(
        ApiKeys.OFFSET_FOR_LEADER_EPOCH,
        2,
        4,
        OffsetForLeaderEpochRequestData.class,
        new LeaderEpochApi(cluster)::findEndOffsets);
  }

  private void addTopicApis(ApiTable apis, TopicAdmin admin) {
    var topics = new TopicApis(admin);
    var metadata = new MetadataApi(cluster);
    metadata.watchBrokers();
    // librdkafka accepts fewer partitions of a re-created topic only with the ids of version 10.
    apis.addApi(ApiKeys.METADATA, 0, 12, MetadataRequestData.class, metadata::describeCluster);
    apis.addApi(
        ApiKeys.DESCRIBE_CLUSTER,
        0,
        2,
        DescribeClusterRequestData.class,
        metadata::describeBrokers);
    apis.addApi(ApiKeys.CREATE_TOPICS, 2, 4, CreateTopicsRequestData.class, topics::createTopics);
    apis.addApi(ApiKeys.DELETE_TOPICS, 1, 5, DeleteTopicsRequestData.class, topics::deleteTopics);
    apis.addApi(
        ApiKeys.DESCRIBE_CONFIGS,
        1,
        2,
        DescribeConfigsRequestData.class,
        ConfigApis::describeConfigs);
    apis.addApi(
        ApiKeys.INCREMENTAL_ALTER_CONFIGS,
        0,
        1,
        IncrementalAlterConfigsRequestData.class,
        new ConfigApis(admin)::alterConfigs);
    apis.addApi(
        ApiKeys.DELETE_RECORDS,
        0,
        2,
        DeleteRecordsRequestData.class,
        new DeleteRecordsApi(cluster, admin)::deleteRecords);
    apis.addApi(
        ApiKeys.CREATE_PARTITIONS,
        0,
        3,
        CreatePartitionsRequestData.class,
        (_, request) -> TopicApis.refusePartitions(request));
    // With this answer, MirrorMaker and consoles continue without ACLs.
    apis.addApi(
        ApiKeys.DESCRIBE_ACLS,
        1,
        3,
        DescribeAclsRequestData.class,
        (_, _) ->
            CompletableFuture.completedFuture(
                new DescribeAclsResponseData()
                    .setErrorCode(Errors.SECURITY_DISABLED.code())
                    .setErrorMessage(
                        "chainlog has no ACLs; each credential states its permissions")));
  }

  private void addGroupApis(ApiTable apis, GroupCoordinator coordinator) {
    var members = new MembershipApis(coordinator);
    var offsets = new OffsetApis(cluster, coordinator);
    coordinator.watchLeadership();
    apis.addApi(
        ApiKeys.FIND_COORDINATOR,
        0,
        2,
        FindCoordinatorRequestData.class,
        coordinator::findCoordinator);
    apis.addApi(ApiKeys.JOIN_GROUP, 0, 5, JoinGroupRequestData.class, members::joinGroup);
    apis.addApi(ApiKeys.SYNC_GROUP, 0, 3, SyncGroupRequestData.class, members::syncGroup);
    apis.addApi(ApiKeys.HEARTBEAT, 0, 3, HeartbeatRequestData.class, members::handleHeartbeat);
    apis.addApi(ApiKeys.LEAVE_GROUP, 0, 3, LeaveGroupRequestData.class, members::leaveGroup);
    apis.addApi(
        ApiKeys.DESCRIBE_GROUPS, 0, 4, DescribeGroupsRequestData.class, members::describeGroups);
    // Unless this request is advertised, librdkafka waits for it without reporting an error.
    apis.addApi(
        ApiKeys.CONSUMER_GROUP_HEARTBEAT,
        0,
        1,
        ConsumerGroupHeartbeatRequestData.class,
        (_, _) ->
            CompletableFuture.completedFuture(
                new ConsumerGroupHeartbeatResponseData()
                    .setErrorCode(Errors.UNSUPPORTED_VERSION.code())
                    .setErrorMessage("chainlog needs group.protocol=classic")));
    apis.addApi(ApiKeys.LIST_GROUPS, 0, 4, ListGroupsRequestData.class, coordinator::listGroups);
    apis.addApi(ApiKeys.OFFSET_COMMIT, 2, 7, OffsetCommitRequestData.class, offsets::commitOffsets);
    // Without transactions every offset is stable, as version 7 may require.
    apis.addApi(ApiKeys.OFFSET_FETCH, 1, 7, OffsetFetchRequestData.class, offsets::fetchOffsets);
    var deletions = new DeletionApis(coordinator);
    apis.addApi(
        ApiKeys.DELETE_GROUPS, 0, 2, DeleteGroupsRequestData.class, deletions::deleteGroups);
    apis.addApi(
        ApiKeys.OFFSET_DELETE, 0, 0, OffsetDeleteRequestData.class, deletions::deleteOffsets);
  }
}
