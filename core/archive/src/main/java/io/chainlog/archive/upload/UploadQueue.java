package io.chainlog.archive.upload;

import io.chainlog.archive.format.LogLocation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Assigns due jobs to an archiver's workers. A job of a waiting log or an unresponsive store holds
 * its worker until a timeout, and its lag only grows, so the order of lag would starve all others.
 *
 * <ul>
 *   <li>Jobs of inactive logs, and those whose last attempt failed, come last and take turns. They
 *       get at most half of the workers, and one at a URL without any.
 *   <li>Each URL has reserved workers, because a first attempt can take minutes too.
 * </ul>
 *
 * <p>Not thread-safe.
 */
public final class UploadQueue {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Assignment(String url, boolean isSuspect) {}

  private final int workerCount;

  /** The due jobs of the last status that no worker has taken. */
  private final List<UploadJob> queuedJobs = new ArrayList<>();

  private final Map<LogLocation, Assignment> assignments = new HashMap<>();

  /** A status that was requested before this time starts no job. */
  private final Map<LogLocation, Long> nextStartNanos = new HashMap<>();

  /** For each due log whose last attempt failed, the value of {@code failureCount} after that. */
  private final Map<LogLocation, Long> failureNumbers = new HashMap<>();

  private long failureCount;
  private Set<String> urls = Set.of();

  public UploadQueue(int workerCount) {
    this.workerCount = workerCount;
  }

  /**
   * Takes the jobs of a status that was requested at {@code requestNanos}.
   *
   * @param archiveUrls also those without a due job
   */
  public void replaceJobs(List<UploadJob> dueJobs, Set<String> archiveUrls, long requestNanos) {
    urls = archiveUrls;
    nextStartNanos.values().removeIf(startNanos -> requestNanos - startNanos > 0);
    failureNumbers
        .keySet()
        .retainAll(dueJobs.stream().map(UploadJob::getLocation).collect(Collectors.toSet()));
    queuedJobs.clear();
    for (UploadJob job : dueJobs) {
      if (!assignments.containsKey(job.getLocation())
          && !nextStartNanos.containsKey(job.getLocation())) {
        queuedJobs.add(job);
      }
    }
    queuedJobs.sort(
        Comparator.comparing(this::isSuspect)
            .thenComparing(job -> failureNumbers.getOrDefault(job.getLocation(), 0L)));
  }

  /** Returns a job for an idle worker, or null if it must wait. */
  public @Nullable UploadJob takeJob() {
    Map<String, Long> jobCounts =
        assignments.values().stream()
            .collect(Collectors.groupingBy(Assignment::url, Collectors.counting()));
    long suspectCount = assignments.values().stream().filter(Assignment::isSuspect).count();
    int reservedCount = Math.max(1, workerCount / (4 * Math.max(1, urls.size())));
    long unusedReservedCount =
        urls.stream()
            .mapToLong(url -> Math.max(0, reservedCount - jobCounts.getOrDefault(url, 0L)))
            .sum();
    boolean hasUnreservedWorker = workerCount - assignments.size() > unusedReservedCount;
    for (Iterator<UploadJob> jobs = queuedJobs.iterator(); jobs.hasNext(); ) {
      UploadJob job = jobs.next();
      String url = job.topic().archive().url();
      if ((hasUnreservedWorker || jobCounts.getOrDefault(url, 0L) < reservedCount)
          && (!isSuspect(job)
              || suspectCount < Math.max(1, workerCount / 2)
              || !jobCounts.containsKey(url))) {
        jobs.remove();
        assignments.put(job.getLocation(), new Assignment(url, isSuspect(job)));
        return job;
      }
    }
    return null;
  }

  public void finishJob(UploadJob job, boolean hasSucceeded, long nowNanos) {
    assignments.remove(job.getLocation());
    nextStartNanos.put(job.getLocation(), nowNanos + (hasSucceeded ? 0 : RETRY_DELAY_NANOS));
    if (hasSucceeded) {
      failureNumbers.remove(job.getLocation());
    } else {
      failureNumbers.put(job.getLocation(), ++failureCount);
    }
  }

  private boolean isSuspect(UploadJob job) {
    return !job.active() || failureNumbers.containsKey(job.getLocation());
  }
}
