package io.chainlog.kafka.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.memory.MemoryPool;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.kafka.server.KafkaExchange;
import io.chainlog.kafka.server.KafkaListener;
import io.chainlog.kafka.server.Principal;
import io.chainlog.kafka.server.ProduceScheduler;
import io.chainlog.kafka.server.Results;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.EntryGroups;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.TopicNames;
import io.chainlog.transport.security.Permissions;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Produce and InitProducerId. A record is an entry of the client id {@code USER_NAME#PRODUCER_ID},
 * and a batch is an atomic group. Every value of {@code acks} waits for the whole chain's sync.
 */
public final class ProduceApi {
  private static final int MAX_STREAMS_PER_CONNECTION = 4096;

  private static final long APPEND_TIME_TIMEOUT_MS = 1000;

  /** A request's further batches are retried once its entries have this size. */
  private static final int MAX_REQUEST_ENTRY_BYTES = 16 << 20;

  /** What a partition holds until the response is written, even if it is refused. */
  private static final int PARTITION_OVERHEAD_BYTES = 512;

  /** Stays negative when a client adds a record's index to it, as librdkafka does even to -1. */
  private static final long UNKNOWN_BASE_OFFSET = Integer.MIN_VALUE;

  private static final AttributeKey<SequencedMap<StreamKey, ProducerStream>> STREAMS =
      AttributeKey.valueOf("producerStreams");

  private record StreamKey(String userName, long producerId, long topicId, int partition) {
    StreamKey withPartition(int otherPartition) {
      return new StreamKey(userName, producerId, topicId, otherPartition);
    }
  }

  private record StoredBatch(long offset, boolean needsAppendTime) {}

  private final ClusterAccess cluster;
  private final MemoryPool memory;
  private final ProducePolicy policy;
  private final PendingAppends pendingAppends;
  private final UnacknowledgedBatches unacknowledgedBatches;
  private final StoredRuns storedRuns = new StoredRuns();
  private final SecureRandom random = new SecureRandom();

  /** The bytes of the request that is being converted, which happens in one call. */
  private long requestBytes;

  /** Completes when all batches of that request so far have finished. */
  private CompletableFuture<Void> earlierBatches = CompletableFuture.allOf();

  /** The size of its batches that wait for {@code earlierBatches}. */
  private long deferredBytes;

  /** {@code maxRetryBytes} bounds the batches with {@code acks=0} that wait for a retry. */
  public ProduceApi(
      ClusterAccess cluster, MemoryPool memory, ProducePolicy policy, long maxRetryBytes) {
    unacknowledgedBatches = new UnacknowledgedBatches(cluster, policy, maxRetryBytes);
    this.cluster = cluster;
    this.memory = memory;
    this.policy = policy;
    pendingAppends = new PendingAppends(cluster, memory);
  }

  public KafkaListener.BatchProgress getUnacknowledgedProgress() {
    return new KafkaListener.BatchProgress(
        unacknowledgedBatches.getFinishedCount(), !unacknowledgedBatches.isEmpty());
  }

  public CompletableFuture<InitProducerIdResponseData> createProducerId(
      InitProducerIdRequestData request) {
    var response = new InitProducerIdResponseData();
    return CompletableFuture.completedFuture(
        request.transactionalId() == null
            ? response.setProducerId(chooseProducerId())
            : response.setErrorCode(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code()));
  }

  /**
   * Returns about the size of the request's entries, or of a part of them that exceeds {@link
   * ProduceScheduler#MAX_LIGHT_BYTES}. It decompresses no more than that.
   */
  public static long estimateEntryBytes(ProduceRequestData request) {
    long byteCount = 0;
    for (TopicProduceData topic : request.topicData()) {
      for (PartitionProduceData partition : topic.partitionData()) {
        byteCount += PARTITION_OVERHEAD_BYTES;
        if (byteCount < ProduceScheduler.MAX_LIGHT_BYTES
            && partition.records() instanceof MemoryRecords records) {
          byteCount +=
              ProducedBatch.estimateEntryBytes(
                  records, (int) (ProduceScheduler.MAX_LIGHT_BYTES - byteCount));
        }
      }
    }
    return byteCount;
  }

  public CompletableFuture<ProduceResponseData> produceRecords(
      KafkaExchange exchange, ProduceRequestData request) {
    requestBytes = 0;
    deferredBytes = 0;
    earlierBatches = CompletableFuture.allOf();
    var topics =
        Results.mapAll(
            request.topicData(), topic -> produceToTopic(exchange, topic, request.acks()));
    exchange.setEntryBytes(requestBytes);
    exchange.holdMemory(
        memory,
        deferredBytes
            + PARTITION_OVERHEAD_BYTES
                * request.topicData().stream()
                    .mapToLong(topic -> topic.partitionData().size())
                    .sum());
    return topics.thenApply(
        results -> {
          var response = new ProduceResponseData();
          // The connection delays the next request of every client.
          if (exchange.getProfile().resumesAfterThrottle(exchange.getVersion())) {
            response.setThrottleTimeMs(exchange.getSender().getThrottleMs());
          }
          response.responses().addAll(results);
          return response;
        });
  }

  private CompletableFuture<TopicProduceResponse> produceToTopic(
      KafkaExchange exchange, TopicProduceData topic, short acks) {
    // No callback may refer to the request, whose frame is not charged to the memory pool.
    var response = new TopicProduceResponse().setName(topic.name());
    return Results.mapAll(
            topic.partitionData(),
            partition -> produceToPartition(exchange, topic.name(), partition, acks))
        .thenApply(response::setPartitionResponses);
  }

  private CompletableFuture<PartitionProduceResponse> produceToPartition(
      KafkaExchange exchange, String topic, PartitionProduceData partition, short acks) {
    var response = new PartitionProduceResponse().setIndex(partition.index()).setBaseOffset(-1);
    requestBytes += PARTITION_OVERHEAD_BYTES;
    if (acks < -1 || acks > 1) {
      return CompletableFuture.completedFuture(
          response.setErrorCode(Errors.INVALID_REQUIRED_ACKS.code()));
    }
    MemoryRecords records =
        partition.records() instanceof MemoryRecords present ? present : MemoryRecords.EMPTY;
    var log = new LogName(topic, partition.index());
    CompletableFuture<StoredBatch> result =
        requestBytes > MAX_REQUEST_ENTRY_BYTES
                && (acks == 0 || exchange.getProfile().repeatsWholeRequest())
            ? deferBatch(exchange, log, records, acks)
            : Results.callAsync(() -> appendBatch(exchange, log, records, acks));
    earlierBatches = CompletableFuture.allOf(earlierBatches, result);
    return result
        .thenCompose(
            stored ->
                fetchAppendTime(exchange.getView(), log, stored)
                    .thenApply(response.setBaseOffset(stored.offset())::setLogAppendTimeMs))
        .exceptionally(
            failure -> {
              Errors error = ProduceErrors.convertFailure(failure);
              if (acks == 0) {
                policy.logUnreportedFailure(log, failure);
                // The closed connection makes the producer refresh its metadata.
                throw error.exception();
              }
              ErrorCode code = ChainlogException.findErrorCode(failure);
              if (code == ErrorCode.PERMISSION_DENIED) {
                policy.logCertificateRefusal(log);
              }
              if (code == ErrorCode.QUOTA_EXCEEDED
                  && exchange.getProfile().countsProduceRetries()) {
                error = Errors.NOT_LEADER_OR_FOLLOWER;
              }
              if (error == Errors.DUPLICATE_SEQUENCE_NUMBER
                  && !exchange.getProfile().acceptsDuplicateSequenceError(exchange.getVersion())) {
                // The batch fails too, but the producer takes a new id.
                error = Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
              }
              if (error == Errors.DUPLICATE_SEQUENCE_NUMBER
                  && !exchange.getProfile().recognizesUnknownOffset()) {
                response.setBaseOffset(UNKNOWN_BASE_OFFSET);
              }
              return response
                  .setErrorCode(error.code())
                  .setErrorMessage(Results.unwrapFailure(failure).getMessage());
            });
  }

  /** After a refusal, the client would send nothing again, or all and reach the limit each time. */
  private CompletableFuture<StoredBatch> deferBatch(
      KafkaExchange exchange, LogName log, MemoryRecords records, short acks) {
    MemoryRecords copy =
        MemoryRecords.readableRecords(
            ByteBuffer.allocate(records.sizeInBytes()).put(records.buffer()).flip());
    deferredBytes += copy.sizeInBytes();
    return earlierBatches
        .handle((_, _) -> copy)
        .thenComposeAsync(
            batch -> {
              requestBytes = 0;
              // A batch of a later request may have passed this one.
              forgetLastBatches(exchange.getChannel());
              return appendBatch(exchange, log, batch, acks);
            },
            cluster.loop());
  }

  private static void forgetLastBatches(Channel channel) {
    getStreams(channel).values().forEach(stream -> stream.getOrder().forgetLastBatch());
  }

  private CompletableFuture<StoredBatch> appendBatch(
      KafkaExchange exchange, LogName log, MemoryRecords records, short acks) {
    Principal principal = exchange.getPrincipal();
    principal.checkAction(Permissions.Action.APPEND, log.topic());
    if (!principal.getPermissions().coversClientId(principal.userName())) {
      throw Errors.TOPIC_AUTHORIZATION_FAILED.exception(
          "the SASL user name must be a client id of the credential");
    }
    if (log.topic().equals(TopicNames.CHECKPOINTS)) {
      throw Errors.INVALID_TOPIC_EXCEPTION.exception("the topic is internal");
    }
    TopicDescriptor topic = exchange.getView().checkPartition(log);
    exchange.checkFirstMention(log);
    exchange.checkQuotas(log.topic());
    ProducedBatch batch = parseBatch(exchange, records);
    var key =
        new StreamKey(
            principal.userName(), batch.getHeader().producerId(), topic.topicId(), log.index());
    // Clients would report an append time as their records' timestamp.
    boolean needsAppendTime = acks != 0 && !batch.hasCreateTime();
    return submitBatch(exchange, topic, key, batch, acks)
        .thenApply(offset -> new StoredBatch(offset, needsAppendTime));
  }

  private CompletableFuture<Long> submitBatch(
      KafkaExchange exchange,
      TopicDescriptor topic,
      StreamKey key,
      ProducedBatch batch,
      short acks) {
    DefaultRecordBatch header = batch.getHeader();
    var log = new LogName(topic.name(), key.partition());
    if (acks == 0 && !header.hasProducerId()) {
      return appendUnacknowledgedBatch(exchange, topic, key, batch);
    }
    ProducePolicy.KeyChecker keyChecker =
        policy.checkProducer(exchange, header, topic, log.index());
    ProducerStream stream = getStream(exchange, topic, key);
    // Retryable refusals belong in here, because BatchOrder must see every batch that is retried.
    Supplier<byte[]> converter =
        () -> {
          exchange.checkLeadership(log);
          checkAvailability(exchange, log, acks);
          checkRequestBytes();
          return convertBatch(batch, stream, keyChecker);
        };
    if (!header.hasProducerId()) {
      return appendWithoutSequence(exchange, key, stream, converter.get());
    }
    var fields =
        new ProducerStream.BatchHeader(
            header.producerEpoch(),
            header.baseSequence(),
            header.baseTimestamp(),
            header.maxTimestamp(),
            exchange.getSender());
    return stream
        .getOrder()
        .submitBatch(
            header,
            exchange.getProfile().rebuildsRetries(exchange.getVersion(), header),
            isOldest -> stream.convertAndAppend(fields, converter, isOldest));
  }

  /**
   * With {@code acks=0} a refusal would be a silent loss, so the gateway refuses only what it
   * cannot store. Such a producer repeats no request that it has sent, any node relays its records,
   * and each goes to its key's partition.
   */
  private CompletableFuture<Long> appendUnacknowledgedBatch(
      KafkaExchange exchange, TopicDescriptor topic, StreamKey key, ProducedBatch batch) {
    byte[] entries = convertBatch(batch, getStream(exchange, topic, key), _ -> {});
    Map<Integer, List<Integer>> indexesByPartition =
        EntryGroups.streamEntryIndexes(entries)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    index ->
                        policy.selectPartition(
                            topic,
                            key.partition(),
                            EntryFormat.decodeExtension(entries, index).key())));
    return Results.mapAll(
            indexesByPartition.keySet(),
            partition ->
                Results.callAsync(
                    () -> {
                      ProducerStream stream =
                          getStream(exchange, topic, key.withPartition(partition));
                      return stream
                          .getQueue(unacknowledgedBatches, topic.logIds().get(partition))
                          .appendBatch(
                              stream.copyEntries(
                                  entries, requireNonNull(indexesByPartition.get(partition))),
                              exchange.getSender());
                    }))
        .thenApply(List::getFirst);
  }

  private byte[] convertBatch(
      ProducedBatch batch, ProducerStream stream, ProducePolicy.KeyChecker keyChecker) {
    byte[] entries =
        batch.convertRecords(
            stream.getClientId().getBytes(UTF_8), keyChecker, EntryGroups.MAX_BYTES);
    requestBytes += batch.getHeader().sizeInBytes() + entries.length;
    return entries;
  }

  /** A failure leaves a gap in the sequences that the gateway chose, so it starts a new stream. */
  private CompletableFuture<Long> appendWithoutSequence(
      KafkaExchange exchange, StreamKey key, ProducerStream stream, byte[] entries) {
    return stream
        .appendWithNextSequence(entries, exchange.getSender())
        .exceptionallyComposeAsync(
            failure -> {
              getStreams(exchange.getChannel()).remove(key, stream);
              return CompletableFuture.failedFuture(failure);
            },
            cluster.loop());
  }

  /** A native acknowledgement has no time. A slow disk must not withhold the response. */
  private CompletableFuture<Long> fetchAppendTime(
      ClusterView view, LogName log, StoredBatch batch) {
    if (!batch.needsAppendTime()) {
      return CompletableFuture.completedFuture(DefaultRecordBatch.NO_TIMESTAMP);
    }
    int logId = view.checkPartition(log).logIds().get(log.index());
    CompletableFuture<Long> timestampMs =
        view.getLocalReplicas().fetchAppendTime(logId, batch.offset());
    CompletableFuture<Boolean> timeout = cluster.startTimer(APPEND_TIME_TIMEOUT_MS);
    var _ = timestampMs.thenRun(() -> timeout.complete(false));
    return timeout.thenApply(_ -> timestampMs.getNow(-1L));
  }

  private void checkAvailability(KafkaExchange exchange, LogName log, short acks) {
    ClusterView view = exchange.getView();
    // A gateway needs only the nodes, and leaves its own view once another one has replaced it.
    if (!view.isCurrent() && !(view.isOnGateway() && view.findLocalBroker() != null)) {
      // Only this code makes every client ask another broker for the leader.
      throw Errors.NOT_LEADER_OR_FOLLOWER.exception("the node has no contact with the controllers");
    }
    if (!pendingAppends.admitsBatch(log, acks)) {
      throw (exchange.getProfile().countsProduceRetries()
              ? Errors.NOT_LEADER_OR_FOLLOWER
              : Errors.NOT_ENOUGH_REPLICAS)
          .exception("log " + log + " has not committed earlier batches");
    }
  }

  private void checkRequestBytes() {
    if (requestBytes > MAX_REQUEST_ENTRY_BYTES) {
      throw Errors.NOT_ENOUGH_REPLICAS.exception(
          "the request's earlier batches have entryBytes=" + requestBytes);
    }
  }

  /** A corrupt batch is retried and has no known sequence, so it invalidates each BatchOrder. */
  private static ProducedBatch parseBatch(KafkaExchange exchange, MemoryRecords records) {
    try {
      return ProducedBatch.parseBatch(records, exchange.getView().storesProducerTimestamps());
    } catch (CorruptRecordException e) {
      forgetLastBatches(exchange.getChannel());
      throw e;
    }
  }

  private ProducerStream getStream(KafkaExchange exchange, TopicDescriptor topic, StreamKey key) {
    return getStreams(exchange.getChannel())
        .computeIfAbsent(key, _ -> createStream(key, new LogName(topic.name(), key.partition())));
  }

  private ProducerStream createStream(StreamKey key, LogName log) {
    String clientId =
        key.userName() + "#" + (key.producerId() < 0 ? chooseProducerId() : key.producerId());
    return new ProducerStream(
        cluster,
        pendingAppends,
        log,
        clientId,
        new RenumberingGuard(cluster, storedRuns, key.topicId(), log, clientId));
  }

  private long chooseProducerId() {
    return random.nextLong() >>> 1;
  }

  /** Returns the connection's streams, after evicting the least recently used one if necessary. */
  private static Map<StreamKey, ProducerStream> getStreams(Channel channel) {
    if (!channel.hasAttr(STREAMS)) {
      channel.attr(STREAMS).set(new LinkedHashMap<>(4, 0.75f, /* accessOrder= */ true));
    }
    SequencedMap<StreamKey, ProducerStream> streams = channel.attr(STREAMS).get();
    if (streams.size() > MAX_STREAMS_PER_CONNECTION) {
      streams.pollFirstEntry();
    }
    return streams;
  }
}
