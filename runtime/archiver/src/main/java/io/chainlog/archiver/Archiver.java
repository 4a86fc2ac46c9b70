package io.chainlog.archiver;

import static java.util.Objects.requireNonNullElse;

import com.github.luben.zstd.util.Native;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.upload.ClusterConnection;
import io.chainlog.archive.upload.LogUploader;
import io.chainlog.archive.upload.UploadJob;
import io.chainlog.archive.upload.UploadQueue;
import io.chainlog.archive.upload.UploadSchedule;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.ClientRuntime;
import io.chainlog.cluster.ArchiveSettings;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.protocol.ErrorCode;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Archives every topic of a cluster that has an archive. The calling thread polls the status, and
 * each worker runs one {@link LogUploader} at a time.
 */
public final class Archiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(Archiver.class);
  private static final long MAX_POLL_INTERVAL_MS = 1000;
  private static final int MAX_OBJECT_COUNT = 16;

  /** An object, the subscription's buffers and a range that is read back. */
  private static final long HEAP_BYTES_PER_OBJECT = LogUploader.DEFAULT_OBJECT_BYTES + (16 << 20);

  private final ClientOptions options;
  private final UploadSchedule schedule;
  private final long minPollIntervalMs;
  private long pollIntervalMs;
  private final Map<String, ObjectStore> stores = new ConcurrentHashMap<>();

  private final int objectCount =
      Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_OBJECT, 1, MAX_OBJECT_COUNT);
  private final int overlapCount = objectCount / 4;
  private final int workerCount = objectCount - overlapCount;

  /** Guarded by this. */
  private final UploadQueue queue = new UploadQueue(workerCount);

  /** The last failure of each log and of the status, so that a lasting one is logged once. */
  private final Map<String, String> loggedFailures = new ConcurrentHashMap<>();

  /** {@code interval} is the age at which a log's oldest unarchived entry starts an upload. */
  public Archiver(ClientOptions options, Duration interval) {
    this.options = options;
    schedule = new UploadSchedule(interval.toMillis(), new SecureRandom().nextLong());
    minPollIntervalMs = Math.clamp(interval.toMillis() / 4, 1, MAX_POLL_INTERVAL_MS);
    pollIntervalMs = minPollIntervalMs;
  }

  /**
   * Runs until the process ends. {@code startListener} runs once the start can no longer fail.
   *
   * @throws ChainlogException if the cluster refuses the credential
   */
  public void runArchiver(Runnable startListener) throws InterruptedException {
    ClientRuntime runtime = ClientRuntime.start(options);
    var cluster = new ClientClusterConnection(runtime.createClient("archiver"));
    Executor uploadExecutor =
        overlapCount == 0 ? Runnable::run : createUploadExecutor(overlapCount);
    for (int index = 0; index < workerCount; index++) {
      var connection = new ClientClusterConnection(runtime.createClient("archiver"));
      Thread.ofPlatform()
          .name("upload-" + index)
          .daemon()
          .start(() -> runWorker(connection, uploadExecutor));
    }
    loadCompression();
    pollStatus(cluster);
    LOGGER.info("Archiving with workerCount={}", workerCount);
    startListener.run();
    while (true) {
      Thread.sleep(pollIntervalMs);
      pollStatus(cluster);
    }
  }

  /** Each of its threads holds a further object. While all are busy, a worker uploads itself. */
  private static Executor createUploadExecutor(int threadCount) {
    return new ThreadPoolExecutor(
        threadCount,
        threadCount,
        0,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        Thread.ofPlatform().name("upload-overlap-", 0).daemon().factory(),
        new ThreadPoolExecutor.CallerRunsPolicy());
  }

  /** Otherwise only the first upload would show the failure. */
  private static void loadCompression() {
    try {
      Native.load();
    } catch (LinkageError e) {
      throw new ChainlogException(
          ErrorCode.UNAVAILABLE, "cannot load the native library of zstd: " + e.getMessage());
    }
  }

  private void pollStatus(ClusterConnection cluster) {
    long requestNanos = System.nanoTime();
    try {
      switch (cluster.awaitResult(
          cluster.sendAdminRequest(new AdminRequest.GetStatus(Long.MAX_VALUE)), "the status")) {
        case AdminResponse.Status(ClusterStatus status) -> {
          pollIntervalMs = status.computePollIntervalMs(minPollIntervalMs);
          replaceJobs(schedule.listDueJobs(status, cluster::getLatestOffset), status, requestNanos);
          logRecovery("the status");
        }
        case AdminResponse other -> logFailure("the status", other.toString());
      }
    } catch (ChainlogException e) {
      if (e.getErrorCode() == ErrorCode.UNAUTHENTICATED
          || e.getErrorCode() == ErrorCode.PERMISSION_DENIED) {
        throw e;
      }
      logFailure("the status", e.getMessage());
    }
  }

  private synchronized void replaceJobs(
      List<UploadJob> dueJobs, ClusterStatus status, long requestNanos) {
    Set<String> urls =
        status.archives().stream()
            .map(archive -> archive.topic().archive())
            .filter(ArchiveSettings::isWritable)
            .map(ArchiveSettings::url)
            .collect(Collectors.toSet());
    queue.replaceJobs(dueJobs, urls, requestNanos);
    notifyAll();
  }

  private synchronized UploadJob takeJob() throws InterruptedException {
    UploadJob job = queue.takeJob();
    while (job == null) {
      wait();
      job = queue.takeJob();
    }
    return job;
  }

  private synchronized void finishJob(UploadJob job, boolean hasSucceeded) {
    queue.finishJob(job, hasSucceeded, System.nanoTime());
  }

  /** A job has no state that outlives it, so the worker can continue after any exception. */
  private void runWorker(ClusterConnection cluster, Executor uploadExecutor) {
    try {
      while (true) {
        UploadJob job = takeJob();
        String subject = "log " + job.getLocation();
        try {
          ObjectStore store =
              stores.computeIfAbsent(job.topic().archive().url(), ObjectStores::openStore);
          new LogUploader(cluster, store, job, LogUploader.DEFAULT_OBJECT_BYTES, uploadExecutor)
              .uploadLog();
          schedule.recordSuccess(job);
          logRecovery(subject);
          finishJob(job, /* hasSucceeded= */ true);
        } catch (RuntimeException e) {
          logFailure(subject, requireNonNullElse(e.getMessage(), e.toString()));
          finishJob(job, /* hasSucceeded= */ false);
        }
      }
    } catch (InterruptedException | LinkageError e) {
      // For example, zstd's native library did not load. No other worker would do better.
      LOGGER.error("An upload thread has failed", e);
      System.exit(1);
    }
  }

  private void logFailure(String subject, String message) {
    if (!message.equals(loggedFailures.put(subject, message))) {
      LOGGER.warn("Retrying {}: {}", subject, message);
    }
  }

  private void logRecovery(String subject) {
    if (loggedFailures.remove(subject) != null) {
      LOGGER.info("The retry of {} has succeeded", subject);
    }
  }
}
