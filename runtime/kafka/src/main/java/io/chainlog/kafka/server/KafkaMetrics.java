package io.chainlog.kafka.server;

import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** The gateway's counters. Its loop writes them, and any thread reads them. */
public final class KafkaMetrics {
  /** Receives the samples. {@code labels} alternate between a name and its value. */
  public interface Visitor {
    void visitSample(String name, String help, Number value, String... labels);
  }

  /** Why the node closed a connection. */
  enum CloseCause {
    MALFORMED,
    UNAUTHENTICATED,
    STALLED,
    NOT_LEADER,
    CONNECTION_LIMIT
  }

  private record Refusal(ApiKeys api, Errors error) {}

  final AtomicInteger connectionCount = new AtomicInteger();
  final LongAdder receivedBytes = new LongAdder();
  final LongAdder sentBytes = new LongAdder();
  private final AtomicInteger groupCount = new AtomicInteger();
  private final LongAdder assignmentCount = new LongAdder();
  private final Map<ApiKeys, LongAdder> requestCounts = new ConcurrentHashMap<>();
  private final Map<ApiKeys, LongAdder> requestNanos = new ConcurrentHashMap<>();
  private final Map<Refusal, LongAdder> refusalCounts = new ConcurrentHashMap<>();
  private final Map<CloseCause, LongAdder> closeCounts = new ConcurrentHashMap<>();

  public KafkaMetrics() {
    // An alert on an increase needs a sample before the first refusal.
    addCount(refusalCounts, new Refusal(ApiKeys.PRODUCE, Errors.POLICY_VIOLATION), 0);
  }

  public void setGroupCount(int count) {
    groupCount.set(count);
  }

  public void recordAssignment() {
    assignmentCount.increment();
  }

  public void visitGauges(Visitor visitor) {
    visitor.visitSample("kafka_connections", "Open Kafka connections.", connectionCount);
    visitor.visitSample("kafka_groups", "Groups that this node has loaded.", groupCount);
  }

  public void visitCounters(Visitor visitor) {
    visitor.visitSample("kafka_received_bytes", "Bytes of requests.", receivedBytes);
    visitor.visitSample("kafka_sent_bytes", "Bytes of responses.", sentBytes);
    visitor.visitSample(
        "kafka_rebalances", "Memberships that groups have stored.", assignmentCount);
    requestCounts.forEach(
        (api, count) ->
            visitor.visitSample(
                "kafka_requests", "Answered requests.", count, "api", formatLabel(api)));
    requestNanos.forEach(
        (api, nanos) ->
            visitor.visitSample(
                "kafka_request_seconds",
                "Time from the start of requests to their responses.",
                nanos.sum() / 1e9,
                "api",
                formatLabel(api)));
    refusalCounts.forEach(
        (refusal, count) ->
            visitor.visitSample(
                "kafka_errors",
                "Error codes in responses, for each partition.",
                count,
                "api",
                formatLabel(refusal.api()),
                "code",
                formatLabel(refusal.error())));
    closeCounts.forEach(
        (cause, count) ->
            visitor.visitSample(
                "kafka_closed_connections",
                "Connections that the node closed.",
                count,
                "cause",
                formatLabel(cause)));
  }

  void recordClose(CloseCause cause) {
    addCount(closeCounts, cause, 1);
  }

  void recordResponse(ApiMessage response, long durationNanos) {
    ApiKeys api = ApiKeys.forId(response.apiKey());
    addCount(requestCounts, api, 1);
    addCount(requestNanos, api, durationNanos);
    switch (response) {
      case ProduceResponseData produce ->
          produce
              .responses()
              .forEach(
                  topic ->
                      topic
                          .partitionResponses()
                          .forEach(partition -> recordCode(api, partition.errorCode())));
      case FetchResponseData fetch ->
          fetch
              .responses()
              .forEach(
                  topic ->
                      topic
                          .partitions()
                          .forEach(partition -> recordCode(api, partition.errorCode())));
      case ListOffsetsResponseData list ->
          list.topics()
              .forEach(
                  topic ->
                      topic
                          .partitions()
                          .forEach(partition -> recordCode(api, partition.errorCode())));
      case OffsetCommitResponseData commit ->
          commit
              .topics()
              .forEach(
                  topic ->
                      topic
                          .partitions()
                          .forEach(partition -> recordCode(api, partition.errorCode())));
      case OffsetFetchResponseData offsets -> recordCode(api, offsets.errorCode());
      case FindCoordinatorResponseData find -> recordCode(api, find.errorCode());
      case JoinGroupResponseData join -> recordCode(api, join.errorCode());
      case SyncGroupResponseData sync -> recordCode(api, sync.errorCode());
      case HeartbeatResponseData heartbeat -> recordCode(api, heartbeat.errorCode());
      default -> {}
    }
  }

  void recordCode(ApiKeys api, short errorCode) {
    if (errorCode != Errors.NONE.code()) {
      addCount(refusalCounts, new Refusal(api, Errors.forCode(errorCode)), 1);
    }
  }

  private static <K> void addCount(Map<K, LongAdder> counts, K key, long increment) {
    counts.computeIfAbsent(key, _ -> new LongAdder()).add(increment);
  }

  private static String formatLabel(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
