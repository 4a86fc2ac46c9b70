package io.chainlog.archive.upload;

import io.chainlog.client.LogName;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.ArchiveStatus;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.LogStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Selects the logs that are due. Entries wait in the log and not in the archiver, so its memory
 * does not depend on the number of logs.
 */
public final class UploadSchedule {
  private final long intervalMs;
  private final long seed;

  /** By topic name, the settings that a job has stored. */
  private final Map<String, TopicDescriptor> storedTopics = new ConcurrentHashMap<>();

  /** The last barrier that the other logs have reached, and the one that they have not. */
  private @Nullable CheckpointBarrier reachedBarrier;

  private @Nullable CheckpointBarrier pendingBarrier;

  private int highestLogId;

  /** {@code seed} must differ between archivers. */
  public UploadSchedule(long intervalMs, long seed) {
    this.intervalMs = intervalMs;
    this.seed = seed;
  }

  /**
   * Returns the due logs, those with the most lag first.
   *
   * @param offsetQuery returns a log's latest offset
   */
  public List<UploadJob> listDueJobs(
      ClusterStatus status, Function<LogName, CompletableFuture<Long>> offsetQuery) {
    Set<Integer> activeLogIds =
        status.logs().stream()
            .filter(LogStatus::active)
            .map(LogStatus::logId)
            .collect(Collectors.toSet());
    highestLogId =
        status.logs().stream().mapToInt(LogStatus::logId).reduce(highestLogId, Math::max);
    var jobs = new ArrayList<UploadJob>();
    for (ArchiveStatus archive : status.archives()) {
      TopicDescriptor topic = archive.topic();
      if (topic.archive().isWritable()) {
        for (ArchivedLogStatus log : archive.logs()) {
          boolean isActive = activeLogIds.contains(topic.logIds().get(log.log()));
          jobs.add(
              new UploadJob(
                  status.clusterId(), highestLogId, topic, archive.timeMs(), log, isActive, null));
        }
      }
    }
    return selectDueJobs(jobs, offsetQuery);
  }

  /** {@code jobs} has every log with a writable archive. */
  public List<UploadJob> selectDueJobs(
      List<UploadJob> jobs, Function<LogName, CompletableFuture<Long>> offsetQuery) {
    updateBarriers(jobs, offsetQuery);
    return jobs.stream()
        .map(job -> job.isOfCheckpoints() ? job.withLimit(getCheckpointLimit(job)) : job)
        .filter(this::isDue)
        .sorted(Comparator.comparingLong(job -> -job.log().lagMs()))
        .toList();
  }

  /** Thread-safe. */
  public void recordSuccess(UploadJob job) {
    if (job.log().log() == 0) {
      storedTopics.put(job.topic().name(), job.topic());
    }
  }

  private void updateBarriers(
      List<UploadJob> jobs, Function<LogName, CompletableFuture<Long>> offsetQuery) {
    if (reachedBarrier != null && !reachedBarrier.isValid(jobs)) {
      reachedBarrier = null;
    }
    if (pendingBarrier != null && !pendingBarrier.isValid(jobs)) {
      pendingBarrier = null;
    } else if (pendingBarrier != null && pendingBarrier.isReached(jobs)) {
      reachedBarrier = pendingBarrier;
      pendingBarrier = null;
    } else if (pendingBarrier == null && jobs.stream().anyMatch(this::needsBarrier)) {
      pendingBarrier = new CheckpointBarrier(jobs, offsetQuery);
    }
  }

  private boolean needsBarrier(UploadJob job) {
    return job.isOfCheckpoints()
        && job.active()
        && hasDueEntries(job)
        && getCheckpointLimit(job).endOffset() <= job.log().archivedOffset();
  }

  private UploadJob.Limit getCheckpointLimit(UploadJob job) {
    return reachedBarrier == null
        ? UploadJob.Limit.NO_ENTRIES
        : reachedBarrier.getLimit(job.getLocation());
  }

  private boolean isDue(UploadJob job) {
    ArchivedLogStatus log = job.log();
    return !log.confirmed()
        || !log.failure().isEmpty()
        || (log.log() == 0 && !job.topic().equals(storedTopics.get(job.topic().name())))
        || (job.limit() == null
            ? hasDueEntries(job)
            : job.limit().endOffset() > log.archivedOffset());
  }

  /**
   * Each archiver has its own threshold for each log, within 25% of the interval. The one with the
   * lowest does the work, and the others see no lag above theirs unless it stops.
   */
  private boolean hasDueEntries(UploadJob job) {
    ArchivedLogStatus log = job.log();
    double factor =
        new SplittableRandom(seed ^ job.getLocation().hashCode()).nextDouble(0.75, 1.25);
    return log.commitOffset() > log.archivedOffset() && log.lagMs() >= factor * intervalMs;
  }
}
