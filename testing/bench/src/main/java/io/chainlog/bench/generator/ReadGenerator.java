package io.chainlog.bench.generator;

import io.chainlog.bench.history.LogImage;
import io.chainlog.bench.history.LongList;
import io.chainlog.bench.report.Measurements;
import io.chainlog.bench.system.Driver;
import io.chainlog.bench.traffic.Shard;
import io.chainlog.bench.traffic.TrafficPlan;
import io.chainlog.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The process that runs a shard's tailing, replaying and stalled readers, on the logs it owns. */
final class ReadGenerator implements Generator {
  /**
   * A tailing reader that is behind at the end of the run fails after this long without progress.
   */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  private final TrafficPlan plan;
  private final Driver driver;
  private final int[] logs;
  private final List<BenchmarkReader> tailingReaders = new ArrayList<>();
  private final List<BenchmarkReader> replayingReaders = new ArrayList<>();
  private final List<BenchmarkReader> allReaders = new ArrayList<>();
  private final int threadCount;

  ReadGenerator(TrafficPlan plan, Driver driver, int threadCount) {
    this.plan = plan;
    this.driver = driver;
    this.threadCount = threadCount;
    this.logs = plan.getShard().listOwnedLogs(plan.getWorkload().cluster().logs());
  }

  @Override
  public void prepareRun() {
    Workload.Readers readers = plan.getWorkload().readers();
    int replayThreadCount =
        Math.min(threadCount, GeneratorSizing.countReplayThreads(plan.getWorkload()));
    int tailingThreadCount = Math.max(1, threadCount - replayThreadCount);
    for (int index = 0; index < readers.tailingPerLog(); index++) {
      tailingReaders.add(createReader("tailing reader " + index, index % tailingThreadCount));
    }
    callReaders(tailingReaders, reader -> reader.followLogs(logs));
    for (int index = 0; index < countShardReaders(readers.replaying()); index++) {
      int threadIndex = threadCount - 1 - index % replayThreadCount;
      replayingReaders.add(createReader("replaying reader " + index, threadIndex));
    }
    for (int index = 0; index < countShardReaders(readers.stalled()); index++) {
      int log = logs[index % logs.length];
      BenchmarkReader stalledReader =
          createReader("stalled reader " + index, index % tailingThreadCount);
      callReaders(List.of(stalledReader), reader -> reader.stallLog(log));
    }
  }

  @Override
  public void startRun(RunClock clock) {
    callReaders(allReaders, reader -> reader.setClock(clock));
    for (int index = 0; index < replayingReaders.size(); index++) {
      int firstIndex = index;
      callReaders(
          List.of(replayingReaders.get(index)), reader -> reader.replayLogs(logs, firstIndex));
    }
  }

  @Override
  public void dropConnections() {
    callReaders(allReaders, BenchmarkReader::dropConnections);
  }

  @Override
  public GeneratorResult finishRun(long[] endOffsets) throws InterruptedException {
    long missingCount = countMissingEntries(endOffsets);
    long progressNanos = System.nanoTime();
    while (missingCount > 0 && System.nanoTime() - progressNanos < PROGRESS_TIMEOUT.toNanos()) {
      Thread.sleep(20);
      long previousCount = missingCount;
      missingCount = countMissingEntries(endOffsets);
      progressNanos = missingCount < previousCount ? System.nanoTime() : progressNanos;
    }
    callReaders(allReaders, BenchmarkReader::closeReader);
    var images = new ArrayList<LogImage>();
    var measurements = new Measurements();
    var errors = new ArrayList<String>();
    for (BenchmarkReader reader : allReaders) {
      images.addAll(reader.getImages());
      measurements.addMeasurements(reader.getMeasurements());
      errors.addAll(reader.getErrors());
    }
    tailingReaders.stream()
        .flatMap(reader -> reader.getImages().stream())
        .filter(image -> image.getNextOffset() < endOffsets[image.getLog()])
        .map(
            image ->
                "%s stopped at offset %d of log %d, which ends at %d"
                    .formatted(
                        image.getReaderName(),
                        image.getNextOffset(),
                        image.getLog(),
                        endOffsets[image.getLog()]))
        .forEach(errors::add);
    return new GeneratorResult(List.of(), images, measurements, new LongList(), errors);
  }

  private long countMissingEntries(long[] endOffsets) {
    var count = new AtomicLong();
    callReaders(
        tailingReaders,
        reader ->
            reader
                .getImages()
                .forEach(
                    image ->
                        count.addAndGet(
                            Math.max(0, endOffsets[image.getLog()] - image.getNextOffset()))));
    return count.get();
  }

  /** Readers of which the workload has a total are dealt out to the shards that own a log. */
  private int countShardReaders(int totalCount) {
    Shard shard = plan.getShard();
    int ownerCount = Math.min(shard.count(), plan.getWorkload().cluster().logs());
    return logs.length == 0 ? 0 : Math.ceilDiv(totalCount - shard.index(), ownerCount);
  }

  private BenchmarkReader createReader(String name, int threadIndex) {
    var reader = new BenchmarkReader(name, plan, driver, threadIndex);
    allReaders.add(reader);
    return reader;
  }

  private static void callReaders(List<BenchmarkReader> readers, Consumer<BenchmarkReader> action) {
    CompletableFuture.allOf(
            readers.stream()
                .map(
                    reader ->
                        CompletableFuture.runAsync(() -> action.accept(reader), reader.getThread()))
                .toArray(CompletableFuture[]::new))
        .join();
  }
}
