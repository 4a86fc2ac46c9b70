package io.chainlog.kafka.admin;

import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.server.KafkaExchange;
import io.chainlog.kafka.server.Results;
import io.chainlog.protocol.TopicNames;
import io.chainlog.transport.security.Permissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;

/** DeleteRecords, as a trim. The response follows once the log's start has reached the offset. */
public final class DeleteRecordsApi {
  /** A node relays only a few admin requests at once. */
  private static final int MAX_CONCURRENT_TRIMS = 16;

  private static final long POLL_INTERVAL_MS = 100;
  private static final long MIN_TIMEOUT_MS = 5000;
  private static final long MAX_TIMEOUT_MS = 30_000;

  private record Deletion(LogName log, long offset, DeleteRecordsPartitionResult result) {}

  private final ClusterAccess cluster;
  private final TopicAdmin admin;

  public DeleteRecordsApi(ClusterAccess cluster, TopicAdmin admin) {
    this.cluster = cluster;
    this.admin = admin;
  }

  public CompletableFuture<DeleteRecordsResponseData> deleteRecords(
      KafkaExchange exchange, DeleteRecordsRequestData request) {
    long deadlineNanos =
        System.nanoTime()
            + TimeUnit.MILLISECONDS.toNanos(
                Math.clamp(request.timeoutMs(), MIN_TIMEOUT_MS, MAX_TIMEOUT_MS));
    var response = new DeleteRecordsResponseData();
    CompletableFuture<?> previous = CompletableFuture.allOf();
    for (List<Deletion> window :
        listDeletions(request, response).stream()
            .gather(Gatherers.windowFixed(MAX_CONCURRENT_TRIMS))
            .toList()) {
      previous =
          previous.thenComposeAsync(
              _ -> Results.mapAll(window, each -> runDeletion(exchange, each, deadlineNanos)),
              cluster.loop());
    }
    return previous.thenApply(_ -> response);
  }

  /** Adds the result of each deletion to {@code response}. */
  private static List<Deletion> listDeletions(
      DeleteRecordsRequestData request, DeleteRecordsResponseData response) {
    var deletions = new ArrayList<Deletion>();
    for (var topic : request.topics()) {
      var topicResult = new DeleteRecordsTopicResult().setName(topic.name());
      response.topics().add(topicResult);
      for (var partition : topic.partitions()) {
        var result =
            new DeleteRecordsPartitionResult().setPartitionIndex(partition.partitionIndex());
        topicResult.partitions().add(result);
        deletions.add(
            new Deletion(
                new LogName(topic.name(), partition.partitionIndex()), partition.offset(), result));
      }
    }
    return deletions;
  }

  private CompletableFuture<DeleteRecordsPartitionResult> runDeletion(
      KafkaExchange exchange, Deletion deletion, long deadlineNanos) {
    LogName log = deletion.log();
    return Results.callAsync(
            () -> {
              checkDeletable(exchange, log);
              checkDeadline(deadlineNanos);
              return cluster.getClient().getOffsetRange(log);
            })
        .thenCompose(
            range -> {
              var trim =
                  new AdminRequest.DeleteRecords(
                      log.topic(), log.index(), resolveOffset(deletion.offset(), range));
              long startOffset =
                  Math.max(range.startOffset(), exchange.getView().findDeletedEndOffset(log));
              return trim.offset() <= startOffset
                  ? CompletableFuture.completedFuture(startOffset)
                  : requestTrim(exchange.getPrincipal().token(), trim, deadlineNanos)
                      .thenCompose(_ -> waitForStart(log, trim.offset(), deadlineNanos));
            })
        .thenApply(deletion.result()::setLowWatermark)
        .exceptionally(
            failure ->
                deletion
                    .result()
                    .setLowWatermark(-1)
                    .setErrorCode(
                        Results.convertFailure(failure, _ -> Errors.REQUEST_TIMED_OUT).code()));
  }

  private static void checkDeletable(KafkaExchange exchange, LogName log) {
    exchange.getPrincipal().checkAction(Permissions.Action.ADMIN, log.topic());
    TopicDescriptor topic = exchange.getView().checkPartition(log);
    exchange.checkFirstMention(log);
    if (exchange.getView().getClusterVersion() < ClusterVersion.RELEASE_1_2) {
      throw Errors.UNSUPPORTED_VERSION.exception();
    }
    // An archive or a snapshot would continue to serve the records.
    if (topic.archive().isEnabled()
        || topic.config().isCompacted()
        || log.topic().equals(TopicNames.CHECKPOINTS)) {
      throw Errors.POLICY_VIOLATION.exception();
    }
  }

  private static long resolveOffset(long offset, LogRange range) {
    if (offset == DeleteRecordsRequest.HIGH_WATERMARK) {
      return range.latestOffset();
    }
    if (offset < 0 || offset > range.latestOffset()) {
      throw Errors.OFFSET_OUT_OF_RANGE.exception();
    }
    return offset;
  }

  /** The controllers refuse an offset until a poll has reported its commit. */
  private CompletableFuture<Boolean> requestTrim(
      String token, AdminRequest.DeleteRecords trim, long deadlineNanos) {
    return admin
        .deleteRecords(token, trim)
        .thenApply(_ -> true)
        .exceptionallyCompose(
            _ ->
                waitForNextPoll(deadlineNanos)
                    .thenCompose(_ -> requestTrim(token, trim, deadlineNanos)));
  }

  private CompletableFuture<Long> waitForStart(LogName log, long offset, long deadlineNanos) {
    return cluster
        .getView()
        .thenApply(view -> view.findDeletedEndOffset(log))
        .thenCompose(
            startOffset ->
                startOffset >= offset
                    ? CompletableFuture.completedFuture(startOffset)
                    : waitForNextPoll(deadlineNanos)
                        .thenCompose(_ -> waitForStart(log, offset, deadlineNanos)));
  }

  private CompletableFuture<Boolean> waitForNextPoll(long deadlineNanos) {
    checkDeadline(deadlineNanos);
    return cluster.startTimer(POLL_INTERVAL_MS);
  }

  private static void checkDeadline(long deadlineNanos) {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw Errors.REQUEST_TIMED_OUT.exception();
    }
  }
}
