package io.chainlog.simulator.archive;

import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.store.ObjectStoreException;
import io.chainlog.archive.upload.ClusterConnection;
import io.chainlog.archive.upload.LogUploader;
import io.chainlog.archive.upload.UploadJob;
import io.chainlog.archive.upload.UploadSchedule;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.ReadResult;
import io.chainlog.client.StartPosition;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.client.core.ClientCore;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.workload.ClientMachine;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** An archiver process that runs the production schedule and uploader. */
final class SimulatedArchiver {
  private static final long TIMEOUT_NANOS = EventLoop.convertMillis(3000);

  private final EventLoop loop;
  private final Operator operator;
  private final SimulatedCluster cluster;
  private final String name;
  private final Function<ClusterConnection, ObjectStore> storeFactory;
  private final Map<LogLocation, Coroutine> jobs = new LinkedHashMap<>();
  private final UploadSchedule schedule;
  private final int objectBytes;
  private ClientCore client;
  private int machineCount;
  private long resumeNanos;

  SimulatedArchiver(
      SimulatedCluster cluster,
      Operator operator,
      String name,
      Function<ClusterConnection, ObjectStore> storeFactory) {
    this.cluster = cluster;
    this.name = name;
    this.loop = cluster.getLoop();
    this.operator = operator;
    this.storeFactory = storeFactory;
    client = new ClientMachine(cluster, name, ClientOptions.UNLIMITED_TIMEOUT).createClient(name);
    schedule = new UploadSchedule(loop.drawLogUniform(100, 1500), loop.getRandom().nextLong());
    objectBytes = (int) loop.drawLogUniform(1000, 100_000);
  }

  void handleStatus(ClusterStatus status) {
    jobs.values().removeIf(Coroutine::isFinished);
    for (UploadJob job : schedule.listDueJobs(status, this::queryLatestOffset)) {
      var coroutine = new Coroutine();
      if (loop.getNowNanos() >= resumeNanos
          && jobs.putIfAbsent(job.getLocation(), coroutine) == null) {
        coroutine.startBody(() -> runJob(job, new JobConnection(coroutine)));
      }
    }
  }

  void pauseProcess(long durationNanos) {
    resumeNanos = loop.getNowNanos() + durationNanos;
  }

  /** Requests in flight still take effect. The next status finds a restarted process. */
  void killProcess() {
    jobs.values().forEach(Coroutine::killBody);
  }

  /** A client keeps to the first cluster that it has reached. */
  void replaceClient() {
    client =
        new ClientMachine(cluster, name + "-" + ++machineCount, ClientOptions.UNLIMITED_TIMEOUT)
            .createClient(name);
  }

  private CompletableFuture<Long> queryLatestOffset(LogName log) {
    return client.getOffsetRange(log).thenApply(LogRange::latestOffset);
  }

  private void runJob(UploadJob job, ClusterConnection connection) {
    try {
      new LogUploader(connection, storeFactory.apply(connection), job, objectBytes, Runnable::run)
          .uploadLog();
      schedule.recordSuccess(job);
    } catch (ChainlogException | ObjectStoreException | ArchiveIntegrityException e) {
      loop.writeTrace(() -> "ARCHIVER %s: %s".formatted(job.getLocation(), e.getMessage()));
    }
  }

  private final class JobConnection implements ClusterConnection {
    private final Coroutine coroutine;

    JobConnection(Coroutine coroutine) {
      this.coroutine = coroutine;
    }

    @Override
    public CompletableFuture<ReadResult> readEntries(LogName log, long fromOffset, int maxEntries) {
      return client.read(log, fromOffset, maxEntries);
    }

    @Override
    public CompletableFuture<Long> getLatestOffset(LogName log) {
      return queryLatestOffset(log);
    }

    @Override
    public CompletableFuture<Response.RequestIdPage> listRequestIds(
        LogName log, long endOffset, boolean exact, byte[] resumeKey) {
      return client.listRequestIds(log, endOffset, exact, resumeKey);
    }

    @Override
    public Subscription subscribeToLog(
        LogName log, long fromOffset, SubscriptionListener listener) {
      return client.subscribe(log, StartPosition.atOffset(fromOffset), listener);
    }

    @Override
    public CompletableFuture<AdminResponse> sendAdminRequest(AdminRequest request) {
      var response = new CompletableFuture<AdminResponse>();
      loop.writeTrace(() -> "ARCHIVER " + request);
      loop.schedule(
          loop.drawLogUniform(100_000, 100_000_000),
          () -> operator.sendRequest(request, response::complete));
      return response;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
    public <T> T awaitResult(CompletableFuture<T> future, String operation) {
      CompletableFuture<T> result = future.copy();
      var timeout = new ChainlogException(ErrorCode.UNAVAILABLE, "timeout of " + operation);
      loop.schedule(TIMEOUT_NANOS, () -> result.completeExceptionally(timeout));
      result.whenComplete(
          (_, _) -> loop.schedule(resumeNanos - loop.getNowNanos(), coroutine::resumeBody));
      coroutine.suspendBody();
      try {
        return result.join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }
  }
}
