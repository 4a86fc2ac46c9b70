package io.chainlog.bench.generator;

import io.chainlog.bench.history.LongList;
import io.chainlog.bench.history.WorkerHistory;
import io.chainlog.bench.report.Measurements;
import io.chainlog.bench.system.Driver;
import io.chainlog.bench.traffic.TrafficPlan;
import io.chainlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** A process whose threads each run one {@link AppendWorker}. */
final class AppendGenerator implements Generator {
  private static final long RESEND_SAMPLE_INTERVAL_MS = 10;

  private final Workload workload;
  private final Driver driver;
  private final List<AppendWorker> workers = new ArrayList<>();
  private final LongList resendSamples = new LongList();
  private final ScheduledExecutorService resendSampler =
      Executors.newSingleThreadScheduledExecutor();
  private long sampledResendCount;
  private RunClock clock = new RunClock(0);

  AppendGenerator(TrafficPlan plan, Driver driver, GeneratorSettings settings) {
    this.workload = plan.getWorkload();
    this.driver = driver;
    var knownEndOffsets = new KnownEndOffsets(workload.cluster().logs(), settings.threadCount());
    for (int threadIndex = 0; threadIndex < settings.threadCount(); threadIndex++) {
      workers.add(
          new AppendWorker(
              new WorkerContext(
                  plan,
                  driver,
                  knownEndOffsets,
                  threadIndex,
                  threadIndex * settings.processCount() + settings.processIndex(),
                  settings.threadCount() * settings.processCount())));
    }
  }

  @Override
  public void prepareRun() {
    callWorkers(AppendWorker::preloadLogs).forEach(CompletableFuture::join);
    callWorkers(AppendWorker::connectClients).forEach(CompletableFuture::join);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void startRun(RunClock runClock) {
    clock = runClock;
    sampledResendCount = driver.getResendCount();
    runWorkers(worker -> worker.startPhases(runClock));
    resendSampler.scheduleAtFixedRate(
        this::sampleResends, 0, RESEND_SAMPLE_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void dropConnections() {
    runWorkers(AppendWorker::dropConnections);
  }

  @Override
  public GeneratorResult finishRun(long[] endOffsets) throws InterruptedException {
    clock.sleepUntil(workload.getDurationNanos());
    long deadlineNanos = clock.getTimeNanos() + Workload.convertToNanos(workload.drainTimeoutS());
    while (callWorkers(AppendWorker::isDrained).contains(false)
        && clock.getTimeNanos() < deadlineNanos) {
      Thread.sleep(20);
    }
    List<WorkerHistory> histories = callWorkers(AppendWorker::closeHistory);
    resendSampler.close();
    var measurements = new Measurements();
    workers.forEach(worker -> measurements.addMeasurements(worker.getMeasurements()));
    return new GeneratorResult(
        histories,
        List.of(),
        measurements,
        resendSamples,
        driver.findFirstFailure().map(reason -> "an append failed: " + reason).stream().toList());
  }

  private void sampleResends() {
    long resendCount = driver.getResendCount();
    if (resendCount > sampledResendCount) {
      resendSamples.add(clock.getTimeNanos());
      resendSamples.add(resendCount - sampledResendCount);
      sampledResendCount = resendCount;
    }
  }

  private void runWorkers(Consumer<AppendWorker> action) {
    workers.forEach(worker -> worker.getThread().execute(() -> action.accept(worker)));
  }

  private <T> List<T> callWorkers(Function<AppendWorker, T> action) {
    List<CompletableFuture<T>> results =
        workers.stream()
            .map(
                worker ->
                    CompletableFuture.supplyAsync(() -> action.apply(worker), worker.getThread()))
            .toList();
    return results.stream().map(CompletableFuture::join).toList();
  }
}
