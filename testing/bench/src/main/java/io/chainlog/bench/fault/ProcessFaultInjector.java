package io.chainlog.bench.fault;

import io.chainlog.bench.generator.RunClock;
import io.chainlog.bench.monitor.ClusterMonitor;
import io.chainlog.bench.monitor.FiredFault;
import io.chainlog.bench.system.Failures;
import io.chainlog.bench.system.TargetProcess;
import io.chainlog.bench.traffic.EntryIds;
import io.chainlog.bench.workload.Fault;
import io.chainlog.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Fires the faults of a workload on schedule, each on its own thread. */
public final class ProcessFaultInjector implements AutoCloseable {
  private static final Duration RESOLVE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration READY_POLL_INTERVAL = Duration.ofMillis(100);
  private static final long POLL_INTERVAL_MS = 10;

  private final Workload workload;
  private final List<TargetProcess> processes;
  private final ClusterMonitor monitor;
  private final RunClock clock;
  private final Runnable reconnectClients;
  private final Consumer<String> progress;
  private final ProcessFaults processFaults = new ProcessFaults();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Queue<CountDownLatch> runningFaults = new ConcurrentLinkedQueue<>();
  private final Queue<String> errors = new ConcurrentLinkedQueue<>();
  private final Map<Integer, FiredFault> firedFaults = new ConcurrentHashMap<>();
  private CountDownLatch scheduleEnded = new CountDownLatch(0);

  /** The start of a fault, or the snapshot that precedes a rollback. */
  private record Step(long timeNanos, int faultIndex, boolean snapshot) {}

  private interface Task {
    void runTask() throws IOException, InterruptedException, ExecutionException;
  }

  private interface ProcessAction {
    void runAction(TargetProcess process) throws IOException, InterruptedException;
  }

  public ProcessFaultInjector(
      Workload workload,
      List<TargetProcess> processes,
      ClusterMonitor monitor,
      Runnable reconnectClients,
      Consumer<String> progress) {
    this.workload = workload;
    this.processes = processes;
    this.monitor = monitor;
    this.clock = monitor.getClock();
    this.reconnectClients = reconnectClients;
    this.progress = progress;
  }

  public void startSchedule() {
    scheduleEnded = startTask(this::runSchedule);
  }

  /**
   * Waits until every fault that has an end has ended, and returns why any could not be injected.
   */
  public List<String> waitForEnd() throws InterruptedException {
    scheduleEnded.await();
    waitForFaults();
    return List.copyOf(errors);
  }

  public boolean hasActiveFault(TargetProcess process) {
    return firedFaults.values().stream()
        .anyMatch(
            fault ->
                fault.endNanos() == FiredFault.NEVER
                    && fault.processIds().contains(process.getId()));
  }

  /** Returns the faults in the order in which they fired. */
  public List<FiredFault> listFiredFaults() {
    return firedFaults.values().stream()
        .sorted(Comparator.comparingLong(FiredFault::firedNanos))
        .toList();
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private void runSchedule() throws IOException, InterruptedException {
    long delayNanos = 0;
    for (Step step : listSteps()) {
      long timeNanos = step.timeNanos() + delayNanos;
      Fault fault = workload.faults().get(step.faultIndex());
      if (timeNanos > workload.getDurationNanos()) {
        break;
      }
      clock.sleepUntil(timeNanos - ClusterMonitor.SLOW_INTERVAL_NANOS);
      monitor.pollOftenUntil(timeNanos + ClusterMonitor.SLOW_INTERVAL_NANOS);
      clock.sleepUntil(timeNanos);
      if (step.snapshot()) {
        for (TargetProcess process : listCandidates(fault)) {
          processFaults.takeSnapshot(process, Integer.toString(step.faultIndex()));
        }
        continue;
      }
      if (fault.whenWhole()) {
        if (!waitUntilWhole()) {
          break;
        }
        delayNanos += clock.getTimeNanos() - timeNanos;
      }
      runningFaults.add(startTask(() -> runFault(step.faultIndex())));
    }
  }

  private List<Step> listSteps() {
    var steps = new ArrayList<Step>();
    for (int index = 0; index < workload.faults().size(); index++) {
      Fault fault = workload.faults().get(index);
      if (fault.action() == Fault.Action.ROLLBACK) {
        steps.add(new Step(Workload.convertToNanos(fault.atS() - fault.ageS()), index, true));
      }
      steps.add(new Step(Workload.convertToNanos(fault.atS()), index, false));
    }
    steps.sort(Comparator.comparingLong(Step::timeNanos));
    return steps;
  }

  /** Returns false if the last phase ends first. */
  private boolean waitUntilWhole() throws InterruptedException {
    waitForFaults();
    // A restarted process needs a moment before its state shows.
    long earliestNanos =
        firedFaults.values().stream()
            .filter(fault -> fault.endNanos() != FiredFault.NEVER)
            .mapToLong(fault -> fault.endNanos() + ClusterMonitor.SLOW_INTERVAL_NANOS)
            .max()
            .orElse(Long.MIN_VALUE);
    while (!monitor.isFullyReplicatedSince(earliestNanos) || hasLaggingController()) {
      if (clock.getTimeNanos() > workload.getDurationNanos()) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
    return true;
  }

  private boolean hasLaggingController() {
    return processes.stream()
        .anyMatch(
            process ->
                process.isController() && process.findPid().isPresent() && !process.isReady());
  }

  /** Returns whether a fault has ended a process that it restarts, and that does not listen yet. */
  private boolean hasRestartingProcess() {
    List<String> ids =
        firedFaults.values().stream()
            .filter(
                fault ->
                    fault.exited() && workload.faults().get(fault.faultIndex()).durationS() != null)
            .flatMap(fault -> fault.processIds().stream())
            .toList();
    return processes.stream()
        .anyMatch(process -> ids.contains(process.getId()) && !process.isListening());
  }

  private void runFault(int faultIndex) throws InterruptedException, ExecutionException {
    Fault fault = workload.faults().get(faultIndex);
    var random = new SplittableRandom(EntryIds.mixBits(workload.seed()) + faultIndex);
    List<TargetProcess> targets = resolveTargets(fault, random);
    List<String> ids = targets.stream().map(TargetProcess::getId).toList();
    var fired =
        new FiredFault(
            faultIndex, clock.getTimeNanos(), FiredFault.NEVER, ids, fault.action().endsProcess());
    firedFaults.put(faultIndex, fired);
    progress.accept(
        "fault: "
            + fault.action().getKey()
            + (ids.isEmpty() ? "" : " " + fault.formatTargets() + " " + ids));
    if (fault.action() == Fault.Action.RECONNECT_CLIENTS) {
      reconnectClients.run();
    }
    String snapshotName = Integer.toString(faultIndex);
    long corruptionSeed = random.nextLong();
    runTogether(
        targets,
        target ->
            processFaults.runFault(
                fault,
                snapshotName,
                target,
                new SplittableRandom(corruptionSeed + targets.indexOf(target))));
    if (fault.durationS() != null || !fired.exited()) {
      firedFaults.put(faultIndex, fired.withEnd(clock.getTimeNanos()));
    }
    monitor.pollOftenUntil(clock.getTimeNanos() + ClusterMonitor.SLOW_INTERVAL_NANOS);
    if (fault.action() == Fault.Action.ROLLBACK) {
      runTogether(
          listCandidates(fault), process -> processFaults.discardSnapshot(process, snapshotName));
    }
  }

  private List<TargetProcess> resolveTargets(Fault fault, RandomGenerator random)
      throws InterruptedException {
    long deadlineNanos = clock.getTimeNanos() + RESOLVE_TIMEOUT.toNanos();
    long restartDeadlineNanos = clock.getTimeNanos() + RESTART_TIMEOUT.toNanos();
    while (true) {
      List<TargetProcess> targets =
          TargetResolver.resolveTargets(fault.targets(), processes, monitor.getState(), random);
      if (fault.action().endsProcess()) {
        targets = TargetResolver.replaceTargets(targets, workload.neverRestartedIds(), processes);
      }
      if (!targets.isEmpty() || fault.targets().isEmpty()) {
        return targets;
      }
      if (clock.getTimeNanos() < restartDeadlineNanos && hasRestartingProcess()) {
        // No chain can resume before its processes run, and their start depends on the machine.
        clock.sleepUntil(clock.getTimeNanos() + READY_POLL_INTERVAL.toNanos());
        deadlineNanos = clock.getTimeNanos() + RESOLVE_TIMEOUT.toNanos();
      } else if (clock.getTimeNanos() > deadlineNanos) {
        throw new IllegalStateException(
            "target %s of the fault with at_s %s did not resolve within %d s"
                .formatted(fault.formatTargets(), fault.atS(), RESOLVE_TIMEOUT.toSeconds()));
      }
      monitor.pollOftenUntil(clock.getTimeNanos() + ClusterMonitor.SLOW_INTERVAL_NANOS);
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  /**
   * A target is unknown until its fault fires, so every process that it may select needs a
   * snapshot.
   */
  private List<TargetProcess> listCandidates(Fault fault) {
    return processes.stream()
        .filter(process -> !process.isGateway() && fault.maySelect(process.isController()))
        .toList();
  }

  private void runTogether(List<TargetProcess> targets, ProcessAction action)
      throws InterruptedException, ExecutionException {
    var calls = new ArrayList<Callable<Boolean>>();
    for (TargetProcess process : targets) {
      calls.add(
          () -> {
            action.runAction(process);
            return true;
          });
    }
    for (Future<Boolean> result : executor.invokeAll(calls)) {
      result.get();
    }
  }

  private CountDownLatch startTask(Task task) {
    var ended = new CountDownLatch(1);
    executor.execute(
        () -> {
          try {
            task.runTask();
          } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
          } catch (IOException | ExecutionException | RuntimeException failure) {
            errors.add(Failures.describeFailure(failure));
            progress.accept("error: " + Failures.describeFailure(failure));
          } finally {
            ended.countDown();
          }
        });
    return ended;
  }

  private void waitForFaults() throws InterruptedException {
    for (CountDownLatch ended : runningFaults) {
      ended.await();
    }
  }
}
