package io.chainlog.bench.kafka;

import io.chainlog.bench.system.Driver;
import io.chainlog.bench.system.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/** Follows partitions with stock consumers, and sends single queries to their leaders. */
final class KafkaReader implements Driver.Reader {
  private static final int FETCH_VERSION = 12;
  private static final int LIST_OFFSETS_VERSION = 6;
  private static final int MAX_FETCH_BYTES = 4 << 20;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /** One consumer thread does not keep up with all partitions at the peak rate. */
  private static final int CONSUMER_COUNT = 2;

  private final Endpoint endpoint;
  private final ClientConnections connections;
  private final Map<Integer, ConsumerThread> consumers = new ConcurrentHashMap<>();

  KafkaReader(Endpoint endpoint, ClientConnections connections) {
    this.endpoint = endpoint;
    this.connections = connections;
  }

  @Override
  public CompletableFuture<Long> fetchLatestOffset(int log) {
    var partition =
        new ListOffsetsRequestData.ListOffsetsPartition()
            .setPartitionIndex(log)
            .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
    var request =
        new ListOffsetsRequestData()
            .setReplicaId(ListOffsetsRequest.CONSUMER_REPLICA_ID)
            .setTopics(
                List.of(
                    new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(endpoint.topic())
                        .setPartitions(List.of(partition))));
    return connections.callWithRetries(
        REQUEST_TIMEOUT,
        () ->
            connections
                .connectToLeader(log)
                .sendRequest(request, LIST_OFFSETS_VERSION, ListOffsetsResponseData.class)
                .thenApply(
                    response -> {
                      var answer = response.topics().getFirst().partitions().getFirst();
                      Errors.forCode(answer.errorCode()).maybeThrow();
                      return answer.offset();
                    }));
  }

  /** Only the leader serves reads in this configuration. */
  @Override
  public CompletableFuture<List<String>> listMembers(int log) {
    return CompletableFuture.completedFuture(List.of("leader"));
  }

  @Override
  public CompletableFuture<?> readEntries(
      @Nullable String member,
      int log,
      long fromOffset,
      int maxEntries,
      Driver.EntryVisitor visitor) {
    // A broker returns the first batch whatever the limit.
    var partition =
        new FetchRequestData.FetchPartition()
            .setPartition(log)
            .setFetchOffset(fromOffset)
            .setPartitionMaxBytes(maxEntries == 1 ? 1 : MAX_FETCH_BYTES);
    var request =
        new FetchRequestData()
            .setTopics(
                List.of(
                    new FetchRequestData.FetchTopic()
                        .setTopic(endpoint.topic())
                        .setPartitions(List.of(partition))));
    return connections
        .callWithRetries(
            REQUEST_TIMEOUT,
            () ->
                connections
                    .connectToLeader(log)
                    .sendRequest(request, FETCH_VERSION, FetchResponseData.class)
                    .thenApply(
                        response -> {
                          var answer = response.responses().getFirst().partitions().getFirst();
                          Errors.forCode(answer.errorCode()).maybeThrow();
                          return FetchResponse.recordsOrFail(answer);
                        }))
        .thenAccept(
            records -> {
              for (var record : records.records()) {
                if (record.offset() >= fromOffset && record.offset() < fromOffset + maxEntries) {
                  RecordKeys.visitRecord(record.offset(), record.key(), record.value(), visitor);
                }
              }
            });
  }

  @Override
  public CompletableFuture<Boolean> containsRequest(int log, int clientIndex, long requestId) {
    throw new UnsupportedOperationException(
        "Kafka cannot look up a request, so its runs have one shard");
  }

  @Override
  public Driver.Subscription subscribeLog(
      int log, long fromOffset, Driver.EntryVisitor visitor, Consumer<Throwable> onFailure) {
    return consumers
        .computeIfAbsent(
            log % CONSUMER_COUNT,
            _ -> new ConsumerThread(endpoint, connections.getLoop()).startThread())
        .subscribeLog(log, fromOffset, visitor, onFailure);
  }

  /** The stock consumers keep theirs, because they offer no way to drop them. */
  @Override
  public void dropConnections() {
    connections.dropConnections();
  }
}
