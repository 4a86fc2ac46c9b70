package io.chainlog.kafka.data;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.Subscription;
import io.chainlog.cluster.memory.MemoryPool;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.kafka.server.KafkaExchange;
import io.chainlog.kafka.server.Results;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;

/**
 * One Fetch request. It queries each partition's range and reads those that have entries. If that
 * yields too little, it waits for a new entry and starts again. There are no fetch sessions.
 */
public final class Fetch {
  private static final int MAX_RESPONSE_BYTES = 8 << 20;
  private static final int MAX_WAIT_MS = 30_000;

  /** Bounds the memory of reads whose entries no longer fit into the response. */
  private static final int MAX_CONCURRENT_READ_COUNT = 8;

  /** The size at which a node ends a read. */
  static final int READ_BYTES = 1 << 20;

  /** A read that takes longer, as of a snapshot whose log is down, delays no other partition. */
  private static final int READ_TIMEOUT_MS = 1000;

  /** A request with a large minimum size reads its entries again at most this often. */
  private static final int REREAD_INTERVAL_MS = 50;

  /**
   * A consumer with this in its client id gets each record's request id as a header. Others get
   * exactly the produced headers (journal/kafka-request-ids.md).
   */
  private static final String REQUEST_IDS_MARKER = "with-request-ids";

  private final ClusterAccess cluster;
  private final ChainlogClient client;
  private final MemoryPool memory;
  private final KafkaExchange exchange;
  private final int minBytes;
  private int maxBytes;
  private final long deadlineNanos;
  private final List<PartitionFetch> partitions = new ArrayList<>();

  public Fetch(
      ClusterAccess cluster,
      MemoryPool memory,
      RetainedReads retainedReads,
      KafkaExchange exchange,
      FetchRequestData request) {
    this.cluster = cluster;
    this.memory = memory;
    this.exchange = exchange;
    minBytes = request.minBytes();
    maxBytes = Math.clamp(request.maxBytes(), 1, MAX_RESPONSE_BYTES);
    deadlineNanos =
        System.nanoTime()
            + TimeUnit.MILLISECONDS.toNanos(Math.min(request.maxWaitMs(), MAX_WAIT_MS));
    client = cluster.getClient();
    AwaitedReads awaitedReads = AwaitedReads.getInstance(exchange.getChannel());
    for (FetchRequestData.FetchTopic topic : request.topics()) {
      for (FetchRequestData.FetchPartition partition : topic.partitions()) {
        exchange.checkFirstMention(new LogName(topic.topic(), partition.partition()));
        partitions.add(
            new PartitionFetch(
                client, retainedReads, awaitedReads, topic.topic(), partition, request.rackId()));
      }
    }
  }

  public CompletableFuture<FetchResponseData> runFetch() {
    CompletableFuture<Boolean> timer = cluster.startTimer(ClusterAccess.RANGE_TIMEOUT_MS);
    return Results.mapAll(partitions, partition -> partition.queryRange(exchange, timer))
        .whenComplete((_, _) -> timer.complete(false))
        .thenComposeAsync(_ -> readAndRespond(), cluster.loop());
  }

  private CompletableFuture<FetchResponseData> readAndRespond() {
    partitions.forEach(PartitionFetch::startBackgroundRead);
    return readPartitions(partitions.stream().filter(PartitionFetch::hasUnreadEntries).toList(), 0)
        .thenCompose(this::respondOrWait);
  }

  /**
   * Adds entries of {@code unread} to a response of {@code recordBytes}, and returns its new size.
   */
  private CompletableFuture<Integer> readPartitions(List<PartitionFetch> unread, int recordBytes) {
    if (unread.isEmpty() || recordBytes >= maxBytes) {
      exchange.holdMemory(memory, recordBytes);
      return CompletableFuture.completedFuture(recordBytes);
    }
    List<PartitionFetch> group = selectGroup(unread, maxBytes - recordBytes);
    var admission = new CompletableFuture<Boolean>();
    Runnable admitGroup =
        () -> {
          exchange.holdMemory(memory, recordBytes + (long) group.size() * READ_BYTES);
          maxBytes = Math.clamp(exchange.getResponseLimitBytes(), 1, maxBytes);
          admission.complete(true);
        };
    if (recordBytes == 0) {
      // A request never waits while it holds memory, or all could wait for each other.
      exchange.holdMemory(memory, 0);
      memory.runWhenAvailable(admitGroup);
    } else {
      admitGroup.run();
    }
    return admission
        .thenCompose(_ -> readGroup(group))
        .thenComposeAsync(
            results ->
                readPartitions(
                    unread.subList(group.size(), unread.size()),
                    addEntries(group, results, recordBytes)),
            cluster.loop());
  }

  private CompletableFuture<List<Optional<RetainedReads.Read>>> readGroup(
      List<PartitionFetch> group) {
    CompletableFuture<Boolean> timeout = cluster.startTimer(READ_TIMEOUT_MS);
    return Results.mapAll(group, partition -> partition.readEntries(timeout))
        .whenComplete((_, _) -> timeout.complete(false));
  }

  private static List<PartitionFetch> selectGroup(List<PartitionFetch> unread, int freeBytes) {
    int count = 0;
    for (long byteCount = 0;
        byteCount < freeBytes && count < Math.min(unread.size(), MAX_CONCURRENT_READ_COUNT);
        count++) {
      byteCount += unread.get(count).estimateReadBytes();
    }
    return unread.subList(0, count);
  }

  private int addEntries(
      List<PartitionFetch> group, List<Optional<RetainedReads.Read>> results, int previousBytes) {
    int recordBytes = previousBytes;
    for (int index = 0; index < group.size(); index++) {
      PartitionFetch partition = group.get(index);
      RetainedReads.Read read = results.get(index).orElse(null);
      if (read == null) {
        continue;
      }
      List<LogEntry> entries = read.entries();
      // Only the first record of a response may exceed its limit.
      if (recordBytes >= maxBytes
          || (recordBytes > 0
              && !entries.isEmpty()
              && entries.getFirst().getPayloadLength() > maxBytes - recordBytes)) {
        recordBytes = Math.max(recordBytes, maxBytes);
      } else {
        partition.addEntries(
            read, maxBytes - recordBytes, exchange.getClientId().contains(REQUEST_IDS_MARKER));
        recordBytes += partition.getRecordBytes();
      }
      partition.readAhead(entries);
    }
    return recordBytes;
  }

  private CompletableFuture<FetchResponseData> respondOrWait(int recordBytes) {
    long remainingMs = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
    if (recordBytes >= minBytes
        || remainingMs <= 0
        || !exchange.getChannel().isActive()
        || (recordBytes > 0 && !memory.hasCapacity())
        || partitions.stream()
            .anyMatch(
                partition ->
                    partition.hasFailed()
                        || partition.isRedirected()
                        || partition.hasSlowResult()
                        || partition.hasUnreadEntries())) {
      return createResponse();
    }
    if (recordBytes > 0) {
      return cluster
          .startTimer(Math.min(remainingMs, REREAD_INTERVAL_MS))
          .thenCompose(_ -> runFetch());
    }
    CompletableFuture<Boolean> timeout = cluster.startTimer(remainingMs);
    List<Subscription> subscriptions =
        partitions.stream().flatMap(partition -> partition.watchLog(timeout).stream()).toList();
    return timeout
        // This runs once the client has delivered the rest of the first entry's batch.
        .whenCompleteAsync(
            (_, _) -> subscriptions.forEach(Subscription::close), client.getEventLoop())
        .thenComposeAsync(
            hasTimedOut -> {
              partitions.forEach(PartitionFetch::applyDeliveries);
              if (partitions.stream().anyMatch(PartitionFetch::hasUnreadEntries)) {
                return readAndRespond();
              }
              return hasTimedOut ? createResponse() : runFetch();
            },
            cluster.loop());
  }

  private CompletableFuture<FetchResponseData> createResponse() {
    return cluster.getView().thenApply(this::createResponse);
  }

  private FetchResponseData createResponse(ClusterView latestView) {
    var topics = new LinkedHashMap<String, FetchableTopicResponse>();
    for (PartitionFetch partition : partitions) {
      topics
          .computeIfAbsent(
              partition.getTopic(), name -> new FetchableTopicResponse().setTopic(name))
          .partitions()
          .add(partition.getResponse(latestView, exchange.getVersion()));
    }
    return new FetchResponseData().setResponses(List.copyOf(topics.values()));
  }
}
