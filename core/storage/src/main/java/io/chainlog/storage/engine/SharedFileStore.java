package io.chainlog.storage.engine;

import io.chainlog.protocol.ReplaceableTimer;
import io.chainlog.protocol.Scheduler;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.NodeStore;
import io.chainlog.storage.StorageOptions;
import io.chainlog.storage.destruction.DestructionRecorder;
import io.chainlog.storage.engine.Checkpointer.Priority;
import io.chainlog.storage.format.RecordType;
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

  final StorageDirectory directory;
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
      StorageDirectory directory,
      StorageExecutor executor,
      Scheduler scheduler,
      StorageOptions options,
      RandomGenerator random)
      throws IOException {
    this.directory = directory;
    this.scheduler = scheduler;
    this.tickTimer = new ReplaceableTimer(scheduler, this::handleTick);
    this.options = options;
    this.state = new Recovery(directory).recoverState(random);
    this.freeDiskBytes = directory.getFreeBytes();
    this.tasks = new TaskRunner(executor, scheduler, cause -> getListener().handleFailure(cause));
    this.cache = new BatchCache(options.cacheBytes());
    this.stream = new StreamWriter(this, state);
    this.copyWriter = new CopyWriter(this);
    this.checkpointer = new Checkpointer(this, state);
    this.requestFinder = new RequestFinder(this);
    this.compactor = new Compactor(this);
    this.hintMerger = new HintMerger(this);
    this.clientFinder = new ClientFinder(state, directory, tasks);
    this.clientMerger = new ClientMerger(this, state, options.dataFileBytes());
    this.clientExporter = new ClientExporter(this);
    state.clients.setCacheBytes(options.clientCacheBytes());
    this.scrubber = new Scrubber(this, random.nextInt(Integer.MAX_VALUE));
    state.logs.forEach((logId, log) -> logs.put(logId, new SharedFileLog(this, log)));
  }

  /**
   * Recovers the store in {@code directory}, or creates one. It blocks, and may run on any thread.
   * The store starts with {@link #setListener}, which must precede every change.
   */
  public static NodeStore openStore(
      StorageDirectory directory,
      StorageExecutor executor,
      Scheduler scheduler,
      StorageOptions options,
      RandomGenerator random)
      throws IOException {
    return new SharedFileStore(directory, executor, scheduler, options, random);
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
    stream.appendRecord(RecordType.CLUSTER, 0, clusterId, 0);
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
      stream.appendRecord(RecordType.DELETE, logId, 0, 0);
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
          scheduleFileChecks();
        });
  }

  private Listener getListener() {
    return Objects.requireNonNull(listener, "setListener must precede every change");
  }
}
