package io.chainlog.bench.run;

import io.chainlog.bench.fault.ProcessFaultInjector;
import io.chainlog.bench.generator.GeneratorGroup;
import io.chainlog.bench.generator.GeneratorResult;
import io.chainlog.bench.generator.RunClock;
import io.chainlog.bench.monitor.ClusterMonitor;
import io.chainlog.bench.monitor.FiredFault;
import io.chainlog.bench.monitor.ResourceSampler;
import io.chainlog.bench.report.AppendStatistics;
import io.chainlog.bench.report.FaultOutcome;
import io.chainlog.bench.report.Measurements;
import io.chainlog.bench.report.ShardResult;
import io.chainlog.bench.system.Failures;
import io.chainlog.bench.system.TargetCluster;
import io.chainlog.bench.system.TargetProcess;
import io.chainlog.bench.traffic.TrafficPlan;
import io.chainlog.bench.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One shard's run: starts the cluster and the generators, runs the phases, verifies, cleans up. */
public final class BenchRun {
  /** Time for the start command to reach the generators. */
  private static final Duration START_DELAY = Duration.ofMillis(500);

  private static final long SAMPLE_INTERVAL_NANOS = 1_000_000_000;

  /** The read-back waits for repairs, unless no chain has changed for this long. */
  private static final Duration REPAIR_IDLE_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(5);

  private final RunOptions options;
  private final Workload workload;
  private final TrafficPlan plan;

  private final Measurements measurements = new Measurements();
  private final List<String> errors = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  /** By process id. A server that stops at a failed invariant must fail the run. */
  private final Map<String, String> unexpectedExits = new TreeMap<>();

  private BenchRun(RunOptions options) {
    this.options = options;
    this.workload = options.workload();
    this.plan = new TrafficPlan(workload, options.shard());
  }

  /** Throws if the run cannot start. Later failures are the result's errors where possible. */
  public static ShardResult runShard(RunOptions options) throws IOException, InterruptedException {
    var run = new BenchRun(options);
    try (var directory = new WorkDirectory(options.parentDirectory());
        TargetCluster cluster =
            options.system().startCluster(run.workload, options.shard(), directory.getPath());
        var generators = new GeneratorGroup()) {
      try {
        generators.startProcesses(
            new GeneratorGroup.Options(
                options.workloadJson(),
                run.plan,
                options.system(),
                cluster.getEndpoint(),
                options.generatorJvmOptions()),
            directory.getPath());
        options.progress().accept("the cluster is ready; preloading and connecting the clients");
        generators.prepareRun();
        return run.runLoad(cluster, generators);
      } finally {
        run.keepLogs(cluster, generators);
      }
    }
  }

  private ShardResult runLoad(TargetCluster cluster, GeneratorGroup generators)
      throws InterruptedException {
    RunClock clock = chooseStart();
    Consumer<String> progress =
        message ->
            options
                .progress()
                .accept(
                    String.format(Locale.ROOT, "%7.2f s  %s", clock.getTimeNanos() / 1e9, message));
    generators.startRun(clock);
    try (var monitor = new ClusterMonitor(cluster, clock, progress);
        var injector =
            new ProcessFaultInjector(
                workload,
                cluster.getProcesses(),
                monitor,
                generators::reconnectClients,
                progress)) {
      // One observer is enough, and more would load the controller.
      boolean observer = options.shard().index() == 0;
      if (observer) {
        monitor.startPolls();
      }
      injector.startSchedule();
      var sampler = new ResourceSampler(cluster, generators.getPids(), monitor);
      watchPhases(
          clock,
          progress,
          () -> {
            sampler.takeSample();
            generators.checkRunning();
            findUnexpectedExits(cluster, injector);
          });
      errors.addAll(injector.waitForEnd());
      List<FiredFault> faults = injector.listFiredFaults();
      if (errors.isEmpty() && faults.size() < workload.faults().size()) {
        warnings.add(
            "%d faults did not fire, because waiting for whole chains delayed them past the end"
                .formatted(workload.faults().size() - faults.size()));
      }
      Consumer<List<GeneratorResult>> saveMeasurements =
          results -> {
            addMeasurements(results, createOutcomes(monitor, faults));
            saveUncheckedResult(
                createResult(cluster, monitor, sampler, faults, Verification.UNCHECKED));
          };
      List<GeneratorResult> appendResults = generators.finishAppenders();
      appendResults.forEach(result -> warnings.addAll(result.failures()));
      saveMeasurements.accept(appendResults);
      if (observer && !monitor.waitUntilWhole(REPAIR_IDLE_TIMEOUT, REPAIR_TIMEOUT)) {
        warnings.add("not every chain is whole at the end of the run");
      }
      progress.accept("reading the logs back and checking the history");
      Verification verification =
          Verification.verifyRun(
              plan,
              appendResults.stream().flatMap(result -> result.workers().stream()).toList(),
              generators,
              options.system(),
              cluster.getEndpoint(),
              saveMeasurements);
      findUnexpectedExits(cluster, injector);
      return createResult(cluster, monitor, sampler, faults, verification);
    }
  }

  /**
   * A failure must not end the check: a full disk has space again once the run's data is deleted.
   */
  private void saveUncheckedResult(ShardResult result) {
    try {
      options.onUncheckedResult().accept(result);
    } catch (UncheckedIOException e) {
      options.progress().accept("cannot save the unchecked result: " + e.getMessage());
    }
  }

  private ShardResult createResult(
      TargetCluster cluster,
      ClusterMonitor monitor,
      ResourceSampler sampler,
      List<FiredFault> faults,
      Verification verification) {
    return new ShardResult(
        options.workloadJson(),
        cluster.describeSystem(),
        cluster.getEndpoint().topic(),
        describeEnvironment(cluster),
        options.shard(),
        verification.violations(),
        Stream.of(errors, verification.errors(), unexpectedExits.values())
            .flatMap(Collection::stream)
            .toList(),
        List.copyOf(warnings),
        verification.digests(),
        verification.checked(),
        measurements,
        createOutcomes(monitor, faults),
        monitor.listEvents(faults),
        sampler.getSamples());
  }

  private List<FaultOutcome> createOutcomes(ClusterMonitor monitor, List<FiredFault> faults) {
    return faults.stream()
        .map(fault -> monitor.createOutcome(fault, findIntervalEnd(fault, faults)))
        .toList();
  }

  /** Runs {@code observation} once a second and at each boundary of a phase. */
  private void watchPhases(RunClock clock, Consumer<String> progress, Runnable observation)
      throws InterruptedException {
    for (Workload.Phase phase : workload.phases()) {
      clock.sleepUntil(phase.startNanos());
      progress.accept(describePhase(phase));
      for (long timeNanos = phase.startNanos();
          timeNanos < phase.endNanos();
          timeNanos += SAMPLE_INTERVAL_NANOS) {
        clock.sleepUntil(timeNanos);
        observation.run();
      }
    }
    clock.sleepUntil(workload.getDurationNanos());
    observation.run();
  }

  /** The wall clock only aligns the phases of the shards. No check depends on it. */
  private RunClock chooseStart() {
    long delayMs = START_DELAY.toMillis();
    if (options.startTimeMs() != null) {
      long untilStartMs = options.startTimeMs() - System.currentTimeMillis();
      if (untilStartMs < delayMs) {
        warnings.add("started %d ms after the start time".formatted(delayMs - untilStartMs));
      }
      delayMs = Math.max(delayMs, untilStartMs);
    }
    return new RunClock(System.nanoTime() + delayMs * 1_000_000);
  }

  private long findIntervalEnd(FiredFault fault, List<FiredFault> faults) {
    double atS = workload.faults().get(fault.faultIndex()).atS();
    return faults.stream()
        .filter(
            later ->
                later.firedNanos() > fault.firedNanos()
                    && workload.faults().get(later.faultIndex()).atS() > atS)
        .mapToLong(FiredFault::firedNanos)
        .min()
        .orElse(workload.getDurationNanos());
  }

  private void addMeasurements(List<GeneratorResult> results, List<FaultOutcome> outcomes) {
    var statistics = new AppendStatistics(workload, outcomes);
    for (GeneratorResult result : results) {
      measurements.addMeasurements(result.measurements());
      measurements.addMeasurements(statistics.measureResends(result.resendSamples()));
      result.workers().parallelStream()
          .map(worker -> statistics.measureAppends(worker.getAppends()))
          .forEachOrdered(measurements::addMeasurements);
    }
    measurements.limitSize(workload.cluster().logs(), options.shard().count());
  }

  private void findUnexpectedExits(TargetCluster cluster, ProcessFaultInjector injector) {
    for (TargetProcess process : cluster.getProcesses()) {
      // The process is looked up on both sides, because a fault may start or end in between.
      if (process.findPid().isEmpty()
          && !injector.hasActiveFault(process)
          && process.findPid().isEmpty()
          && !unexpectedExits.containsKey(process.getId())) {
        String message =
            process.getId() + " exited by itself: " + Failures.readLastLine(process.getLogFile());
        unexpectedExits.put(process.getId(), message);
        options.progress().accept(message);
      }
    }
  }

  private void keepLogs(TargetCluster cluster, GeneratorGroup generators) throws IOException {
    Path directory = options.logDirectory();
    if (directory == null) {
      return;
    }
    Files.createDirectories(directory);
    for (TargetProcess process : cluster.getProcesses()) {
      Files.copy(
          process.getLogFile(),
          directory.resolve(process.getId() + ".log"),
          StandardCopyOption.REPLACE_EXISTING);
    }
    for (Path file : generators.getLogFiles()) {
      Files.copy(file, directory.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private String describeEnvironment(TargetCluster cluster) {
    int processorCount = Runtime.getRuntime().availableProcessors();
    if (cluster.getProcesses().isEmpty()) {
      return "a running cluster, with %d cores per load machine".formatted(processorCount);
    }
    try {
      return "%d cores and one %s file system for all processes"
          .formatted(processorCount, Files.getFileStore(options.parentDirectory()).type());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static String describePhase(Workload.Phase phase) {
    return "phase %s: %s"
        .formatted(
            phase.name(),
            phase.closedLoopWindow() > 0
                ? "closed loop"
                : Math.round(phase.appendsPerS()) + " appends/s");
  }
}
