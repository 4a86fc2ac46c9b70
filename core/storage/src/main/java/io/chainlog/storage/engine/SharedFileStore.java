package io.chainlog.storage.engine;

import io.chainlog.protocol.ReplaceableTimer;
import io.chainlog.protocol.Scheduler;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.NodeStore;
import io.chainlog.storage.StorageOptions;
import io.chainlog.storage.destruction.DestructionRecorder;
import io.chainlog.storage.engine.Checkpointer.Priority;
import io.chainlog.storage.format.RecordType;
import io.chainlog.storage.io.ReadRetryDirectory;
import io.chainlog.storage.io.ReservedSpaceDirectory;
import io.chainlog.storage.io.StorageDirectory;
import io.chainlog.storage.io.StorageExecutor;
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

  /** Bounds the index rows that a file of tiny batches keeps in memory. */
  private static final int MAX_FILE_RECORD_COUNT = 1 << 18;

  /** The interval of file checks, in multiples of {@code checkpointDelayMs}. */
  private static final int FILE_CHECK_DELAY_FACTOR = 5;

  private static final int RESERVE_STEP_COUNT = 64;

  final ReadRetryDirectory directory;
  final Scheduler scheduler;
  final StorageOptions options;
  final StoreState state;
  final TaskRunner tasks;
  final BatchCache cache;
  final StreamWriter stream;
  final CopyWriter copyWriter;
  final Checkpointer checkpointer;
  final RequestFinder requestFinder;
  final Compactor compactor;
  final HintMerger hintMerger;
  final ClientFinder clientFinder;
  final ClientMerger clientMerger;
  final ClientExporter clientExporter;
  final FileDeleter fileDeleter;
  private final ReservedSpaceDirectory reservedSpace;
  private final Scrubber scrubber;
  private final DestructionRecorder destructionRecorder = new DestructionRecorder();
  private final ReplaceableTimer tickTimer;
  private final TreeMap<Integer, SharedFileLog> logs = new TreeMap<>();
  private @Nullable Listener listener;

  /** The last measurement, less the batches that were appended since. */
  private long freeDiskBytes;

  private boolean measuringFreeBytes;
  private long ticksSinceSync;

  private SharedFileStore(
      String nodeId,
      StorageDirectory directory,
      StorageExecutor executor,
      Scheduler scheduler,
      StorageOptions options,
      RandomGenerator random)
      throws IOException {
    this.reservedSpace =
        new ReservedSpaceDirectory(
            directory, Math.max(1, options.reservedDiskBytes() / RESERVE_STEP_COUNT));
    this.directory = new ReadRetryDirectory(reservedSpace, scheduler::getMonotonicNanos);
    this.scheduler = scheduler;
    this.tickTimer = new ReplaceableTimer(scheduler, this::handleTick);
    this.options = options;
    this.state = new Recovery(this.directory).recoverState(nodeId, random);
    this.directory.setTimeoutNanos(TimeUnit.MILLISECONDS.toNanos(options.checkpointDelayMs()));
    this.freeDiskBytes = this.directory.getFreeBytes();
    this.tasks = new TaskRunner(executor, scheduler, cause -> getListener().handleFailure(cause));
    this.fileDeleter = new FileDeleter(state, this.directory, tasks, destructionRecorder);
    this.cache = new BatchCache(options.cacheBytes());
    this.stream = new StreamWriter(this, state);
    this.copyWriter = new CopyWriter(this);
    this.checkpointer = new Checkpointer(this, state);
    this.requestFinder = new RequestFinder(this);
    this.compactor = new Compactor(this);
    this.hintMerger = new HintMerger(this);
    this.clientFinder = new ClientFinder(state, this.directory, tasks);
    this.clientMerger = new ClientMerger(this, state, options.dataFileBytes());
    this.clientExporter = new ClientExporter(this);
    state.clients.setCacheBytes(options.clientCacheBytes());
    this.scrubber = new Scrubber(this, random.nextInt(Integer.MAX_VALUE));
    state.logs.forEach((logId, log) -> logs.put(logId, new SharedFileLog(this, log)));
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

  /** Opens a store that is bound to no node. */
  public static NodeStore openStore(
      StorageDirectory directory,
      StorageExecutor executor,
      Scheduler scheduler,
      StorageOptions options,
      RandomGenerator random)
      throws IOException {
    return openStore("", directory, executor, scheduler, options, random);
  }

  @Override
  public void setListener(Listener listener) {
    boolean isFirst = this.listener == null;
    this.listener = listener;
    if (isFirst) {
      checkpointer.requestCheckpoint(Priority.NOW);
      checkpointer.startIfDue();
      tickTimer.setDelay(TICK_NANOS);
      scheduleFileChecks();
    }
  }

  @Override
  public long getStorageId() {
    return state.storageId;
  }

  @Override
  public long getClusterId() {
    return state.clusterId;
  }

  @Override
  public void setClusterId(long clusterId) {
    stream.appendRepeatedRecord(RecordType.CLUSTER, 0, clusterId, 0);
    state.clusterId = clusterId;
    checkpointer.requestCheckpoint(Priority.SOON);
  }

  @Override
  public List<LogStore> getLogs() {
    return List.copyOf(logs.values());
  }

  @Override
  public LogStore openLog(int logId) {
    SharedFileLog log = logs.get(logId);
    if (log == null) {
      log = new SharedFileLog(this, state.openLog(logId));
      logs.put(logId, log);
      // If the stream file is lost, only a checkpoint can tell that the log existed.
      checkpointer.requestCheckpoint(Priority.SOON);
    }
    return log;
  }

  @Override
  public void deleteLog(int logId) {
    SharedFileLog log = logs.remove(logId);
    if (log != null) {
      stream.appendRepeatedRecord(RecordType.DELETE, logId, 0, 0);
      log.markDeleted();
      state.deleteLog(logId);
      checkpointer.requestCheckpoint(Priority.SOON);
    }
  }

  @Override
  public DestructionRecorder getDestructionRecorder() {
    return destructionRecorder;
  }

  @Override
  public void flushWrites() {
    checkpointer.startIfDue();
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
    return !hasSpaceFor(0);
  }

  @Override
  public long getFreeDiskBytes() {
    return freeDiskBytes;
  }

  @Override
  public long getReadErrorCount() {
    return directory.getErrorCount();
  }

  @Override
  public List<String> listSuspectFiles() {
    return state.resolveSuspectFiles().stream().map(dataFile -> dataFile.file.name()).toList();
  }

  @Nullable SharedFileLog findLog(int logId) {
    return logs.get(logId);
  }

  boolean hasSpaceFor(long byteCount) {
    return freeDiskBytes - byteCount >= options.reservedDiskBytes();
  }

  boolean isFileFull(int length, int recordCount) {
    return length >= options.dataFileBytes() || recordCount >= MAX_FILE_RECORD_COUNT;
  }

  void handleSync(long batchBytes) {
    freeDiskBytes = Math.max(0, freeDiskBytes - batchBytes);
    if (isIdle()) {
      tickTimer.setDelay(TICK_NANOS);
    }
    ticksSinceSync = 0;
    cache.evictBatches();
    clientFinder.startTask();
    getListener().handleSync();
  }

  void handleCheckpoint() {
    if (!stream.isStarted()) {
      stream.startWriting();
      getListener().handleSync();
    }
    hintMerger.startMerges();
    clientMerger.startMerges();
    clientExporter.handleCheckpoint();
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
    if (compactor.isSpaceLow()) {
      compactor.searchFiles();
    }
    resumeBackgroundWork();
    stream.startRound();
    if (!measuringFreeBytes) {
      measuringFreeBytes = true;
      tasks.runTask(StorageExecutor.Lane.READER, directory::getFreeBytes, this::setFreeDiskBytes);
    }
  }

  private void setFreeDiskBytes(long byteCount) {
    measuringFreeBytes = false;
    freeDiskBytes = byteCount;
  }

  private void resumeBackgroundWork() {
    checkpointer.startIfDue();
    copyWriter.startWrite();
    compactor.startNextFile();
    logs.values().forEach(SharedFileLog::continueRebuild);
  }

  private void scheduleFileChecks() {
    long delayMs = (long) FILE_CHECK_DELAY_FACTOR * options.checkpointDelayMs();
    scheduler.schedule(
        TimeUnit.MILLISECONDS.toNanos(delayMs),
        () -> {
          compactor.searchFiles();
          scrubber.startChecks();
          adjustReserve();
          scheduleFileChecks();
        });
  }

  /** Allocates what compaction needs to free a disk that another program has filled. */
  private void adjustReserve() {
    long storedBytes = logs.values().stream().mapToLong(SharedFileLog::getStoredBytes).sum();
    long targetBytes = Math.min(options.reservedDiskBytes(), storedBytes) / 2;
    if (!isDiskFull()) {
      tasks.runAction(
          StorageExecutor.Lane.BACKGROUND,
          () -> reservedSpace.adjustReserve(targetBytes),
          () -> {});
    }
  }

  private Listener getListener() {
    return Objects.requireNonNull(listener, "setListener must precede every change");
  }
}
