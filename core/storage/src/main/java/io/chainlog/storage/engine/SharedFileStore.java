package io.chainlog.storage.engine;

import io.chainlog.protocol.ReplaceableTimer;
import io.chainlog.protocol.Scheduler;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.NodeStore;
import io.chainlog.storage.StorageOptions;
import io.chainlog.storage.destruction.DestructionRecorder;
import io.chainlog.storage.engine.CheckpointRequests.Priority;
import io.chainlog.storage.format.RecordType;
import io.chainlog.storage.io.ReadRetryDirectory;
import io.chainlog.storage.io.ReservedSpaceDirectory;
import io.chainlog.storage.io.SpaceEstimatingDirectory;
import io.chainlog.storage.io.StorageDirectory;
import io.chainlog.storage.io.StorageExecutor;
import io.chainlog.storage.memory.WriteBackDirectory;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The store whose logs share their data files. It connects the parts of this package and drives
 * their periodic work. {@code docs/storage-format.md} describes the files and their recovery.
 */
public final class SharedFileStore implements NodeStore {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The tick interval once no sync has completed for as long. Each tick wakes two threads. */
  private static final long IDLE_TICK_NANOS = 4 * TICK_NANOS;

  /** The interval of file checks, in multiples of {@code checkpointDelayMs}. */
  private static final int FILE_CHECK_DELAY_FACTOR = 5;

  private static final int RESERVE_STEP_COUNT = 64;

  private final String nodeId;
  private final ReadRetryDirectory directory;
  private final StoreRuntime runtime;
  private final StoreState state;
  private final CheckpointRequests checkpoints;
  private final DiskSpace space;
  private final BatchCache cache;
  private final StreamWriter stream;
  private final Checkpointer checkpointer;
  private final Compactor compactor;
  private final HintMerger hintMerger;
  private final LogServices services;
  private final Scrubber scrubber;
  private final DestructionRecorder destructionRecorder = new DestructionRecorder();
  private final ReplaceableTimer tickTimer;
  private final TreeMap<Integer, SharedFileLog> logs = new TreeMap<>();
  private @Nullable Listener listener;
  private long ticksSinceSync;

  private SharedFileStore(
      String nodeId,
      StorageDirectory directory,
      StorageExecutor executor,
      Scheduler scheduler,
      StorageOptions options,
      RandomGenerator random)
      throws IOException {
    this.nodeId = nodeId;
    var reservedSpace =
        new ReservedSpaceDirectory(
            new SpaceEstimatingDirectory(directory),
            Math.max(1, options.reservedDiskBytes() / RESERVE_STEP_COUNT));
    var writeBack = new WriteBackDirectory(reservedSpace, options.clientCacheBytes());
    this.directory = new ReadRetryDirectory(writeBack, scheduler::getMonotonicNanos);
    var tasks = new TaskRunner(executor, scheduler, cause -> getListener().handleFailure(cause));
    this.runtime = new StoreRuntime(this.directory, tasks, scheduler, options);
    this.state = new Recovery(this.directory, writeBack.getBuffer()).recoverState(nodeId, random);
    this.directory.setTimeoutNanos(runtime.getCheckpointDelayNanos());
    state.clients.setCacheBytes(options.clientCacheBytes());
    this.tickTimer = new ReplaceableTimer(scheduler, this::handleTick);
    this.checkpoints = new CheckpointRequests(runtime, state);
    this.space = new DiskSpace(reservedSpace, tasks, options.reservedDiskBytes());
    this.cache = new BatchCache(options.cacheBytes());
    this.stream = new StreamWriter(runtime, state, this::handleSync);
    var copyWriter = new CopyWriter(runtime, state, checkpoints, space);
    var fileDeleter = new FileDeleter(runtime, state, space, destructionRecorder);
    this.checkpointer =
        new Checkpointer(
            runtime, state, checkpoints, stream, copyWriter, fileDeleter, this::handleCheckpoint);
    copyWriter.setListener(checkpointer);
    this.compactor = new Compactor(runtime, state, checkpoints, space, copyWriter, logs::get);
    this.hintMerger = new HintMerger(runtime, state, checkpoints, space);
    var clientFinder = new ClientFinder(state, runtime);
    var clientMerger =
        new ClientMerger(runtime, state, checkpoints, space, options.dataFileBytes());
    this.scrubber =
        new Scrubber(
            runtime,
            state,
            checkpoints,
            compactor,
            hintMerger,
            clientMerger,
            checkpointer::listMirroredFiles,
            random.nextInt(Integer.MAX_VALUE));
    this.services =
        new LogServices(
            runtime,
            state,
            checkpoints,
            space,
            cache,
            stream,
            copyWriter,
            compactor,
            new RequestFinder(runtime, state, clientFinder),
            clientFinder,
            clientMerger,
            new ClientExporter(runtime, state, checkpoints));
    state.logs.forEach((logId, log) -> logs.put(logId, new SharedFileLog(services, log)));
  }

  /**
   * Recovers the store of {@code nodeId} in {@code directory}, or creates one. It blocks, and may
   * run on any thread. The store starts with {@link #setListener}, which must precede every change.
   */
  public static NodeStore openStore(
      String nodeId,
      StorageDirectory directory,
      StorageExecutor executor,
      Scheduler scheduler,
      StorageOptions options,
      RandomGenerator random)
      throws IOException {
    return new SharedFileStore(nodeId, directory, executor, scheduler, options, random);
  }

  @Override
  public void setListener(Listener listener) {
    boolean isFirst = this.listener == null;
    this.listener = listener;
    if (isFirst) {
      checkpoints.requestCheckpoint(Priority.NOW);
      checkpointer.startCheckpointIfDue();
      tickTimer.setDelay(TICK_NANOS);
      adjustReserve();
      scheduleFileChecks();
    }
  }

  @Override
  public long getStorageId() {
    return state.registeredStorageId;
  }

  @Override
  public long getClusterId() {
    return state.clusterId;
  }

  @Override
  public void setClusterId(long clusterId) {
    stream.appendRepeatedRecord(RecordType.CLUSTER, 0, clusterId, 0);
    state.clusterId = clusterId;
    checkpoints.requestCheckpoint(Priority.SOON);
  }

  @Override
  public int getClusterVersion() {
    return state.clusterVersion;
  }

  @Override
  public void raiseClusterVersion(int version) {
    if (version > state.clusterVersion) {
      state.clusterVersion = version;
      checkpoints.requestCheckpoint(Priority.NOW);
    }
  }

  @Override
  public void confirmNodeId() {
    if (state.nodeId.isEmpty()) {
      state.nodeId = nodeId;
      checkpoints.requestCheckpoint(Priority.NOW);
    }
  }

  @Override
  public List<LogStore> getLogs() {
    return List.copyOf(logs.values());
  }

  @Override
  public LogStore openLog(int logId) {
    SharedFileLog log = logs.get(logId);
    if (log == null) {
      log = new SharedFileLog(services, state.openLog(logId));
      logs.put(logId, log);
      // If the stream file is lost, only a checkpoint can tell that the log existed.
      checkpoints.requestCheckpoint(Priority.SOON);
    }
    return log;
  }

  @Override
  public void deleteLog(int logId) {
    SharedFileLog log = logs.remove(logId);
    if (log != null) {
      stream.appendRepeatedRecord(RecordType.DELETE, logId, 0, 0);
      log.markDeleted();
      cache.recordLogDeletion();
      compactor.recordLogDeletion();
      state.deleteLog(logId);
      checkpoints.requestCheckpoint(Priority.SOON);
    }
  }

  @Override
  public DestructionRecorder getDestructionRecorder() {
    return destructionRecorder;
  }

  @Override
  public void flushWrites() {
    checkpointer.startCheckpointIfDue();
    stream.startRound();
  }

  @Override
  public boolean isWriterBusy() {
    return stream.isBusy();
  }

  @Override
  public long getUnsyncedBytes() {
    return stream.getUnsyncedBytes();
  }

  @Override
  public long getSyncDelayNanos() {
    return stream.getSyncDelayNanos();
  }

  @Override
  public boolean isDiskFull() {
    return space.isDiskFull();
  }

  @Override
  public long getFreeDiskBytes() {
    return space.getFreeBytes();
  }

  @Override
  public long getDataFileBytes() {
    return runtime.options().dataFileBytes();
  }

  @Override
  public long getReadErrorCount() {
    return directory.getErrorCount();
  }

  @Override
  public List<String> listSuspectFiles() {
    return state.resolveSuspectFiles().stream().map(dataFile -> dataFile.file.name()).toList();
  }

  private void handleSync(long batchBytes) {
    space.recordWrite(batchBytes);
    if (isIdle()) {
      tickTimer.setDelay(TICK_NANOS);
    }
    ticksSinceSync = 0;
    cache.evictBatches();
    services.clientFinder().startTask();
    getListener().handleSync();
  }

  private void handleCheckpoint() {
    if (!stream.isStarted()) {
      stream.startWriting();
      getListener().handleSync();
    }
    logs.values().forEach(SharedFileLog::repeatLastMarker);
    hintMerger.startMerges();
    services.clientMerger().startMerges();
    services.clientExporter().handleCheckpoint();
    resumeBackgroundWork();
  }

  private boolean isIdle() {
    return ticksSinceSync * TICK_NANOS > IDLE_TICK_NANOS;
  }

  private void handleTick() {
    ticksSinceSync++;
    tickTimer.setDelay(isIdle() && !isDiskFull() ? IDLE_TICK_NANOS : TICK_NANOS);
    logs.values().forEach(SharedFileLog::recordCommitOffset);
    stream.appendSyncProof();
    cache.evictDeletedLogs();
    if (space.isSpaceLow()) {
      compactor.searchFiles();
    }
    resumeBackgroundWork();
    stream.startRound();
    space.startMeasurement();
  }

  private void resumeBackgroundWork() {
    checkpointer.startDueWrites();
    compactor.startNextFile();
    logs.values().forEach(SharedFileLog::continueRebuild);
    logs.values().forEach(SharedFileLog::startMeasurement);
  }

  private void scheduleFileChecks() {
    runtime
        .scheduler()
        .schedule(
            FILE_CHECK_DELAY_FACTOR * runtime.getCheckpointDelayNanos(),
            () -> {
              compactor.searchFiles();
              scrubber.startChecks();
              adjustReserve();
              scheduleFileChecks();
            });
  }

  private void adjustReserve() {
    space.adjustReserve(logs.values().stream().mapToLong(SharedFileLog::getStoredBytes).sum());
  }

  private Listener getListener() {
    return Objects.requireNonNull(listener, "setListener must precede every change");
  }
}
