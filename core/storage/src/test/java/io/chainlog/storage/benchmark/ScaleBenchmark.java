package io.chainlog.storage.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.LookupResult;
import io.chainlog.storage.StorageOptions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Builds large logs, and measures a restart and the reads after it. Entry {@code n} of each log has
 * client {@code n % clientCount} and request id {@code 2 * (n / clientCount)}.
 *
 * <pre>
 * build   directory clientCount logCount entriesPerLog entriesPerBatch payloadBytes dataFileBytes
 * measure directory clientCount
 * </pre>
 */
final class ScaleBenchmark {
  private static final int ID_BYTES = 8;
  private static final int MAX_ROUND_BYTES = 1 << 20;
  private static final long SAMPLE_NANOS = 2_000_000_000L;

  private final BenchmarkNode node;
  private final int clientCount;
  private final Random random = new Random();

  private ScaleBenchmark(BenchmarkNode node, int clientCount) {
    this.node = node;
    this.clientCount = clientCount;
  }

  public static void main(String[] arguments) throws IOException {
    long[] values = Stream.of(arguments).skip(2).mapToLong(Long::parseLong).toArray();
    boolean builds = arguments[0].equals("build");
    StorageOptions defaults = StorageOptions.DEFAULT;
    var options =
        new StorageOptions(
            builds ? values[5] : defaults.dataFileBytes(),
            defaults.checkpointDelayMs(),
            defaults.cacheBytes(),
            defaults.hintTableEntries(),
            defaults.clientCacheBytes(),
            defaults.reservedDiskBytes(),
            defaults.scrubBytesPerSecond());
    long startNanos = System.nanoTime();
    try (var node = new BenchmarkNode(Path.of(arguments[1]), options)) {
      System.out.printf(
          "writable after %.0f ms, %d ms after the start of the JVM%n",
          1e3 * getSecondsSince(startNanos), ManagementFactory.getRuntimeMXBean().getUptime());
      var benchmark = new ScaleBenchmark(node, (int) values[0]);
      if (builds) {
        benchmark.buildLogs((int) values[1], values[2], (int) values[3], (int) values[4]);
      } else {
        printResources();
        benchmark.measureLog(node.store.openLog(0));
        benchmark.measureCopy(node.store.openLog(0));
      }
      printResources();
    }
  }

  private void buildLogs(int logCount, long entryCount, int batchEntries, int payloadBytes) {
    for (int logId = 0; logId < logCount; logId++) {
      LogStore log = node.store.openLog(logId);
      log.appendBatch(
          RecordBatch.createMarker(log.getEndPosition().epoch() + 1, log.getEndOffset()));
    }
    List<LogStore> logs = node.store.getLogs();
    byte[] template = EntryFormat.encodeEntry(new byte[ID_BYTES], 0, new byte[payloadBytes]);
    var rounds = new LatencySamples();
    long startNanos = System.nanoTime();
    long startBytes = logs.getLast().getStoredBytes();
    while (logs.getLast().getEndOffset() < entryCount) {
      long roundNanos = System.nanoTime();
      // The store also withholds a round while its hint tables are full.
      node.runUntil(
          () -> !node.store.isWriterBusy() && node.store.getUnsyncedBytes() <= 2 * MAX_ROUND_BYTES);
      node.store.flushWrites();
      long queuedLimit = node.store.getUnsyncedBytes() + MAX_ROUND_BYTES;
      while (node.store.getUnsyncedBytes() < queuedLimit) {
        for (LogStore log : logs) {
          log.commitTo(log.getDurablePosition().offset());
          log.appendBatch(createBatch(log, template, batchEntries));
        }
      }
      rounds.addSample(System.nanoTime() - roundNanos);
    }
    node.runUntil(() -> node.store.getUnsyncedBytes() == 0);
    System.out.printf(
        "appended %.0f MB/s in rounds of 1 MiB: %s%n",
        (double) (logs.getLast().getStoredBytes() - startBytes)
            * logCount
            / 1e6
            / getSecondsSince(startNanos),
        rounds.formatPercentiles());
  }

  private RecordBatch createBatch(LogStore log, byte[] template, int entryCount) {
    var buffer = ByteBuffer.allocate(RecordBatch.HEADER_BYTES + entryCount * template.length);
    long firstOffset = log.getEndOffset();
    for (int count = 0; count < entryCount; count++) {
      int index = RecordBatch.HEADER_BYTES + count * template.length;
      buffer.put(index, template).putLong(index + 8, getRequestId(firstOffset + count));
      buffer.put(index + EntryFormat.HEADER_BYTES, getClientId(firstOffset + count));
    }
    long epoch = log.getEpochHistory().getLastEpoch();
    return RecordBatch.sealBatch(buffer.array(), entryCount, epoch, firstOffset, firstOffset);
  }

  private void measureLog(LogStore log) {
    long entryCount = log.getCommitOffset();
    System.out.printf("%d entries, %d MB%n", entryCount, log.getStoredBytes() / 1_000_000);
    measureLatency("retry of the first request", 1, () -> checkLookup(log, 0, true));
    measureLatency("point read", 500, () -> readBatches(log, random.nextLong(entryCount), 1));
    measureLatency("retry", 300, () -> checkLookup(log, random.nextLong(entryCount), true));
    measureLatency("miss", 300, () -> checkLookup(log, random.nextLong(entryCount / 2), false));
    measureRate("misses", 256, done -> startMiss(log, () -> done.accept(1L)));
    var nextOffset = new long[1];
    measureRate(
        "replayed bytes",
        1,
        done ->
            log.readBatches(
                nextOffset[0],
                entryCount,
                1 << 20,
                batches -> {
                  nextOffset[0] = batches.getLast().getEndOffset() % entryCount;
                  done.accept(batches.stream().mapToLong(RecordBatch::getByteCount).sum());
                }));
  }

  /** Copies the log into a new one of the same store, as a replacement would, and deletes that. */
  private void measureCopy(LogStore source) {
    LogStore target = node.store.openLog(Integer.MAX_VALUE);
    target.skipTo(
        source
            .getEpochHistory()
            .truncateAfter(source.getEpochHistory().getEpochAt(source.getCommitOffset() - 1)),
        source.getCommitOffset());
    var finishedCount = new long[1];
    int laneCount = 4;
    long laneEntries = source.getCommitOffset() / laneCount;
    long startNanos = System.nanoTime();
    for (int lane = 0; lane < laneCount; lane++) {
      copyRange(
          source,
          target,
          lane * laneEntries,
          (lane + 1) * laneEntries,
          startNanos,
          () -> finishedCount[0]++);
    }
    node.runUntil(() -> finishedCount[0] == laneCount);
    System.out.printf(
        "copied bytes: %,.0f/s%n", (double) target.getStoredBytes() / getSecondsSince(startNanos));
    node.store.deleteLog(target.getLogId());
    node.runUntil(() -> node.store.getSyncDelayNanos() == 0);
  }

  private static void copyRange(
      LogStore source, LogStore target, long from, long to, long startNanos, Runnable callback) {
    if (from >= to || System.nanoTime() - startNanos > SAMPLE_NANOS) {
      callback.run();
      return;
    }
    source.readBatches(
        from,
        to,
        1 << 20,
        batches ->
            target.fillBatches(
                batches,
                () ->
                    copyRange(
                        source,
                        target,
                        batches.getLast().getEndOffset(),
                        to,
                        startNanos,
                        callback)));
  }

  private void startMiss(LogStore log, Runnable callback) {
    long offset = random.nextLong(log.getCommitOffset() / 2);
    log.findRequest(getClientId(offset), getRequestId(offset) + 1, _ -> callback.run());
  }

  private void readBatches(LogStore log, long offset, int maxBytes) {
    List<RecordBatch> batches =
        node.awaitResult(done -> log.readBatches(offset, offset + 1, maxBytes, done));
    if (batches.getFirst().getFirstOffset() > offset
        || batches.getFirst().getEndOffset() <= offset) {
      throw new AssertionError("wrong batch at offset=" + offset);
    }
  }

  private void checkLookup(LogStore log, long offset, boolean exists) {
    long requestId = getRequestId(offset) + (exists ? 0 : 1);
    LookupResult result =
        node.awaitResult(done -> log.findRequest(getClientId(offset), requestId, done));
    if (exists
        ? !(result instanceof LookupResult.Found found && found.entry().offset() == offset)
        : !(result instanceof LookupResult.Absent)) {
      throw new AssertionError("wrong result=" + result + " at offset=" + offset);
    }
  }

  private static void measureLatency(String name, int count, Runnable operation) {
    var latencies = new LatencySamples();
    for (int index = 0; index < count; index++) {
      long startNanos = System.nanoTime();
      operation.run();
      latencies.addSample(System.nanoTime() - startNanos);
    }
    System.out.println(name + ": " + latencies.formatPercentiles());
  }

  /** Keeps {@code concurrency} operations running, each of which reports an amount. */
  private void measureRate(String name, int concurrency, Consumer<Consumer<Long>> operation) {
    long startNanos = System.nanoTime();
    var totals =
        new Consumer<Long>() {
          long amount;
          int runningCount = concurrency;

          @Override
          public void accept(Long increment) {
            amount += increment;
            if (System.nanoTime() - startNanos < SAMPLE_NANOS) {
              operation.accept(this);
            } else {
              runningCount--;
            }
          }
        };
    for (int index = 0; index < concurrency; index++) {
      operation.accept(totals);
    }
    node.runUntil(() -> totals.runningCount == 0);
    System.out.printf("%s: %,.0f/s%n", name, (double) totals.amount / getSecondsSince(startNanos));
  }

  private byte[] getClientId(long offset) {
    return Long.toString(10_000_000 + offset % clientCount).getBytes(UTF_8);
  }

  private long getRequestId(long offset) {
    return 2 * (offset / clientCount);
  }

  private static void printResources() throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      System.out.printf(
          "%d descriptors, %s%n",
          descriptors.count(),
          Files.readAllLines(Path.of("/proc/self/status")).stream()
              .filter(line -> line.startsWith("VmRSS"))
              .findFirst()
              .orElseThrow()
              .replaceAll("\\s+", " "));
    }
  }

  private static double getSecondsSince(long startNanos) {
    return (double) (System.nanoTime() - startNanos) / 1e9;
  }
}
