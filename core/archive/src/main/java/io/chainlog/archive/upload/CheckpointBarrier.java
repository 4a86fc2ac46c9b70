package io.chainlog.archive.upload;

import io.chainlog.archive.format.LogLocation;
import io.chainlog.client.LogName;
import io.chainlog.protocol.TopicNames;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The latest offsets of the checkpoint logs, and then those of all other archived logs. A job saves
 * its position after its output is acknowledged. So once the other logs are archived up to their
 * offsets, no restore has one of these checkpoints without that output.
 */
final class CheckpointBarrier {
  private static final int MAX_CONCURRENT_QUERIES = 64;

  private final Function<LogName, CompletableFuture<Long>> offsetQuery;
  private final Map<LogLocation, UploadJob> initialJobs;
  private final Map<LogLocation, Long> endOffsets = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> queries;

  /** Starts the queries. {@code jobs} has every log with a writable archive. */
  CheckpointBarrier(List<UploadJob> jobs, Function<LogName, CompletableFuture<Long>> offsetQuery) {
    this.offsetQuery = offsetQuery;
    initialJobs = jobs.stream().collect(Collectors.toMap(UploadJob::getLocation, job -> job));
    queries =
        queryOffsets(jobs.stream().filter(job -> job.isOfCheckpoints() && job.active()).toList())
            .thenCompose(
                _ -> queryOffsets(jobs.stream().filter(CheckpointBarrier::mayHaveOutput).toList()));
  }

  /** Offsets compare only within one history. */
  boolean isValid(List<UploadJob> jobs) {
    return !queries.isCompletedExceptionally()
        && jobs.size() == initialJobs.size()
        && jobs.stream()
            .allMatch(
                job -> {
                  UploadJob initial = initialJobs.get(job.getLocation());
                  return initial != null && initial.log().historyId() == job.log().historyId();
                });
  }

  boolean isReached(List<UploadJob> jobs) {
    return queries.state() == Future.State.SUCCESS
        && jobs.stream()
            .filter(CheckpointBarrier::mayHaveOutput)
            .allMatch(
                job ->
                    job.log().confirmed()
                        && job.log().archivedOffset()
                            >= endOffsets.getOrDefault(job.getLocation(), Long.MAX_VALUE));
  }

  UploadJob.Limit getLimit(LogLocation checkpointLog) {
    UploadJob initial = initialJobs.get(checkpointLog);
    Long endOffset = endOffsets.get(checkpointLog);
    return initial == null || endOffset == null
        ? UploadJob.Limit.NO_ENTRIES
        : new UploadJob.Limit(initial.log().trimOffset(), endOffset);
  }

  private static boolean mayHaveOutput(UploadJob job) {
    return !job.isOfCheckpoints() && !TopicNames.isSnapshotTopic(job.topic().name());
  }

  /** The commit offsets of a status are too old, so the nodes supply these. */
  private CompletableFuture<Void> queryOffsets(List<UploadJob> jobs) {
    CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
    for (int index = 0; index < jobs.size(); index += MAX_CONCURRENT_QUERIES) {
      List<UploadJob> part =
          jobs.subList(index, Math.min(jobs.size(), index + MAX_CONCURRENT_QUERIES));
      result =
          result.thenCompose(
              _ ->
                  CompletableFuture.allOf(
                      part.stream().map(this::queryOffset).toArray(CompletableFuture<?>[]::new)));
    }
    return result;
  }

  private CompletableFuture<Void> queryOffset(UploadJob job) {
    return offsetQuery
        .apply(new LogName(job.topic().name(), job.log().log()))
        .thenAccept(offset -> endOffsets.put(job.getLocation(), offset));
  }
}
