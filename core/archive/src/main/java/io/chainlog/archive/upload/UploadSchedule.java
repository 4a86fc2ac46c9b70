package io.chainlog.archive.upload;

import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.ArchiveStatus;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Selects the logs that are due. Entries wait in the log and not in the archiver, so its memory
 * does not depend on the number of logs.
 */
public final class UploadSchedule {
  private final long intervalMs;
  private final long seed;

  /** By topic name, the settings that a job has stored. */
  private final Map<String, TopicDescriptor> storedTopics = new ConcurrentHashMap<>();

  /** {@code seed} must differ between archivers. */
  public UploadSchedule(long intervalMs, long seed) {
    this.intervalMs = intervalMs;
    this.seed = seed;
  }

  /** Returns the due logs, those with the most lag first. */
  public List<UploadJob> listDueJobs(List<ArchiveStatus> archives) {
    return archives.stream()
        .filter(archive -> archive.topic().archive().isWritable())
        .flatMap(
            archive ->
                archive.logs().stream()
                    .map(log -> new UploadJob(archive.topic(), archive.timeMs(), log)))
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

  /**
   * Each archiver has its own threshold for each log, within 25% of the interval. The one with the
   * lowest does the work, and the others see no lag above theirs unless it stops.
   */
  private boolean isDue(UploadJob job) {
    ArchivedLogStatus log = job.log();
    double factor =
        new SplittableRandom(seed ^ job.getLocation().hashCode()).nextDouble(0.75, 1.25);
    return !log.confirmed()
        || !log.failure().isEmpty()
        || (log.log() == 0 && !job.topic().equals(storedTopics.get(job.topic().name())))
        || (log.commitOffset() > log.archivedOffset() && log.lagMs() >= factor * intervalMs);
  }
}
