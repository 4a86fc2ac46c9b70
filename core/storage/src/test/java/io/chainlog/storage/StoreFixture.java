package io.chainlog.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ClientPage;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.engine.SharedFileStore;
import io.chainlog.storage.io.FileRange;
import io.chainlog.storage.io.StorageDirectory;
import io.chainlog.storage.io.StorageExecutor;
import io.chainlog.storage.memory.MemoryDirectory;
import io.chainlog.testkit.ManualScheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A store on a disk in memory, with simulated time and seeded delays for its blocking tasks. */
final class StoreFixture implements StorageExecutor, NodeStore.Listener {
  private static final long NANOS_PER_MS = 1_000_000;
  private static final long TIMEOUT_MS = 120_000;

  final ManualScheduler scheduler = new ManualScheduler();
  final Random random;
  final MemoryDirectory disk = new MemoryDirectory();
  final List<Throwable> failures = new ArrayList<>();
  String nodeId = "test-node";
  StorageOptions options;
  NodeStore store;
  long readByteCount;
  long writeCount;
  int maxReadTaskCount;
  long checkpointDurationMs;
  Runnable roundStartHandler = () -> {};
  Runnable syncHandler = () -> {};
  BiConsumer<String, byte[]> readInterceptor = (_, _) -> {};

  /** The name of a method of {@link StorageDirectory} that fails with an I/O error. */
  String failingMethodName = "";

  private final Map<TaskQueue, Long> queueIdleNanos = new EnumMap<>(TaskQueue.class);
  private int readTaskCount;
  private long remainingOperationCount = Long.MAX_VALUE;

  StoreFixture(long seed, StorageOptions options) {
    this.random = new Random(seed);
    this.options = options;
    restartProcess();
  }

  /** Drops all state in memory and recovers. Unsynced writes survive, as in a page cache. */
  void restartProcess() {
    scheduler.cancelTimers();
    queueIdleNanos.clear();
    readTaskCount = 0;
    failures.clear();
    remainingOperationCount = Long.MAX_VALUE;
    try {
      store = SharedFileStore.openStore(nodeId, wrapDisk(), this, scheduler, options, random);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    store.setListener(this);
  }

  void losePowerAndRestart() {
    disk.losePower(random);
    restartProcess();
  }

  /** Runs until the disk has done {@code count} more operations, so possibly into a task. */
  void runOperations(int count) {
    remainingOperationCount = count;
    runUntil(() -> remainingOperationCount < 0);
  }

  void runFor(long durationMs) {
    var elapsed = new boolean[1];
    scheduler.schedule(durationMs * NANOS_PER_MS, () -> elapsed[0] = true);
    runUntil(() -> elapsed[0]);
  }

  void runUntil(BooleanSupplier condition) {
    long deadlineNanos = scheduler.getMonotonicNanos() + TIMEOUT_MS * NANOS_PER_MS;
    while (!condition.getAsBoolean()) {
      if (scheduler.getMonotonicNanos() > deadlineNanos) {
        throw new AssertionError("timeout, failures=" + failures);
      }
      store.flushWrites();
      scheduler.runNextTimer();
    }
  }

  /** Starts an asynchronous operation and returns its result. */
  <T> T awaitResult(Consumer<Consumer<T>> operation) {
    var results = new ArrayList<T>();
    operation.accept(results::add);
    assertThat(results).as("results inside the call").isEmpty();
    runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  void syncLog(LogStore log) {
    runUntil(() -> log.getDurablePosition().equals(log.getEndPosition()));
  }

  /** Appends and syncs, one by one, the batches of {@link TestBatches} up to {@code endOffset}. */
  void appendUpTo(LogStore log, long endOffset) {
    if (log.getEpochHistory().getLastEpoch() == 0) {
      log.appendBatch(RecordBatch.createMarker(1, 0));
    }
    while (log.getEndOffset() < endOffset) {
      log.appendBatch(TestBatches.createBatch(log.getEndPosition().epoch(), log.getEndOffset()));
      syncLog(log);
    }
  }

  /** Fills the missing ranges with the batches of {@link TestBatches}, as a peer would. */
  void fillMissingRanges(LogStore log) {
    for (OffsetRange range : log.getMissingRanges()) {
      var batches = new ArrayList<RecordBatch>();
      for (long offset = range.fromOffset(); offset < range.toOffset(); offset++) {
        batches.add(TestBatches.createBatch(log.getEpochHistory().getEpochAt(offset), offset));
      }
      fillBatches(log, batches);
    }
  }

  void fillBatches(LogStore log, List<RecordBatch> batches) {
    this.<Boolean>awaitResult(done -> log.fillBatches(batches, () -> done.accept(true)));
  }

  List<RecordBatch> readFrom(LogStore log, long offset) {
    return awaitResult(done -> log.readBatches(offset, Long.MAX_VALUE, Integer.MAX_VALUE, done));
  }

  LookupResult findRequest(LogStore log, String clientId, long requestId) {
    return awaitResult(done -> log.findRequest(clientId.getBytes(UTF_8), requestId, done));
  }

  OptionalLong findHighestRequestId(LogStore log, String clientId) {
    return awaitResult(done -> log.findHighestRequestId(clientId.getBytes(UTF_8), done));
  }

  /** Imports the highest or the exact ids that {@code log} lacks from a log of another store. */
  void importRequestIds(LogStore log, boolean exact, StoreFixture source, LogStore sourceLog) {
    RequestIndex.ClientImport clientImport = log.startClientImport(exact);
    for (int failureCount = 0; clientImport != null && clientImport.getNextRequest() != null; ) {
      ClientPage page =
          source.awaitResult(
              done -> sourceLog.exportClientPage(clientImport.getNextRequest(), done));
      if (!this.<Boolean>awaitResult(done -> clientImport.importPage(page, done))) {
        assertThat(++failureCount).as("rejected pages").isLessThan(100);
        runFor(100);
      }
    }
  }

  /** Creates or overwrites a file with its content in {@code source}. */
  void copyFile(MemoryDirectory source, String name) throws IOException {
    var bytes = new byte[(int) source.getFileSize(name)];
    source.readFile(name, 0, bytes);
    disk.createFile(name);
    disk.writeFile(name, 0, List.of(bytes));
    disk.syncFile(name);
  }

  List<String> listFiles(String suffix) {
    return disk.listFiles().stream().filter(name -> name.endsWith(suffix)).toList();
  }

  @Override
  public void submitTask(TaskQueue taskQueue, Runnable task, Runnable completion) {
    if (taskQueue == TaskQueue.WRITER) {
      roundStartHandler.run();
    }
    long nowNanos = scheduler.getMonotonicNanos();
    long idleNanos =
        taskQueue.isConcurrent() ? nowNanos : queueIdleNanos.getOrDefault(taskQueue, 0L);
    long startNanos = Math.max(nowNanos, idleNanos) + drawDelayNanos();
    long endNanos = startNanos + drawDelayNanos();
    if (taskQueue == TaskQueue.CHECKPOINT) {
      endNanos += checkpointDurationMs * NANOS_PER_MS;
    }
    queueIdleNanos.put(taskQueue, endNanos);
    scheduler.schedule(startNanos - nowNanos, task);
    int readCount = taskQueue == TaskQueue.READER ? 1 : 0;
    readTaskCount += readCount;
    maxReadTaskCount = Math.max(maxReadTaskCount, readTaskCount);
    scheduler.schedule(
        endNanos - nowNanos,
        () -> {
          readTaskCount -= readCount;
          completion.run();
        });
  }

  @Override
  public void handleSync() {
    syncHandler.run();
  }

  @Override
  public void handleFailure(Throwable cause) {
    failures.add(cause);
  }

  private long drawDelayNanos() {
    return random.nextLong((random.nextInt(20) == 0 ? 30 : 1) * NANOS_PER_MS);
  }

  private StorageDirectory wrapDisk() {
    return (StorageDirectory)
        Proxy.newProxyInstance(
            StorageDirectory.class.getClassLoader(),
            new Class<?>[] {StorageDirectory.class},
            (_, method, arguments) -> {
              if (--remainingOperationCount < 0) {
                throw new IllegalStateException("the process has crashed");
              }
              if (method.getName().equals(failingMethodName)) {
                throw new IOException("Input/output error");
              }
              try {
                Object result = method.invoke(disk, arguments);
                if (method.getName().equals("readFile")) {
                  readByteCount += (int) result;
                  readInterceptor.accept((String) arguments[0], (byte[]) arguments[2]);
                } else if (method.getName().equals("writeFile")) {
                  writeCount++;
                } else if (method.getName().equals("readRanges")) {
                  for (Object range : (List<?>) arguments[1]) {
                    readInterceptor.accept((String) arguments[0], ((FileRange) range).bytes);
                  }
                }
                return result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
