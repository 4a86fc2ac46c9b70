package io.chainlog.bench.fault;

import io.chainlog.bench.agent.DiskSnapshot;
import io.chainlog.bench.agent.FaultSwitches;
import io.chainlog.bench.system.TargetProcess;
import io.chainlog.bench.workload.Fault;
import io.chainlog.bench.workload.Workload;
import io.chainlog.platform.FileTrees;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Carries out one fault on one process. */
final class ProcessFaults {
  private final Map<TargetProcess, List<FaultSwitches>> activeSwitches = new HashMap<>();

  /** Blocks until the fault has ended. */
  void runFault(Fault fault, String snapshotName, TargetProcess process, RandomGenerator random)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    switch (fault.action()) {
      case KILL, WIPE, ROLLBACK -> process.killProcess();
      case STOP -> process.stopProcess();
      case PAUSE -> process.pauseProcess();
      case STUTTER -> pausePeriodically(fault, process, startNanos);
      case CORRUPT -> DataCorruption.corruptData(process.getDataDirectory(), random);
      case SLOW_DISK, FULL_DISK, SLOW_NETWORK, ISOLATE ->
          setSwitches(process, createSwitches(fault), true);
      case RECONNECT_CLIENTS -> throw new IllegalArgumentException("it has no target: " + fault);
    }
    if (fault.action() == Fault.Action.WIPE) {
      FileTrees.deleteTree(process.getDataDirectory());
    } else if (fault.action() == Fault.Action.ROLLBACK) {
      // Without a snapshot the process has not run since, so its directory is already that old.
      new DiskSnapshot(process.getDataDirectory(), snapshotName).restoreFiles();
      discardSnapshot(process, snapshotName);
    }
    if (fault.durationS() == null) {
      return;
    }
    TimeUnit.NANOSECONDS.sleep(
        startNanos + Workload.convertToNanos(fault.durationS()) - System.nanoTime());
    switch (fault.action()) {
      case PAUSE -> process.resumeProcess();
      case STUTTER -> {}
      case SLOW_DISK, FULL_DISK, SLOW_NETWORK, ISOLATE ->
          setSwitches(process, createSwitches(fault), false);
      default -> process.startProcess();
    }
  }

  void takeSnapshot(TargetProcess process, String name) throws IOException {
    if (process.isController()) {
      new DiskSnapshot(process.getDataDirectory(), name).copyFiles();
    } else {
      setSwitches(process, createSnapshotSwitches(name), true);
    }
  }

  void discardSnapshot(TargetProcess process, String name)
      throws IOException, InterruptedException {
    if (setSwitches(process, createSnapshotSwitches(name), false)
        && process.findPid().isPresent()) {
      Thread.sleep(500); // The node writes to the journal until it has seen the switch.
    }
    new DiskSnapshot(process.getDataDirectory(), name).deleteFiles();
  }

  private static void pausePeriodically(Fault fault, TargetProcess process, long startNanos)
      throws InterruptedException {
    double durationMs = Objects.requireNonNull(fault.durationS()) * 1000;
    for (long elapsedMs = 0; elapsedMs < Math.round(durationMs); elapsedMs += fault.periodMs()) {
      TimeUnit.NANOSECONDS.sleep(startNanos + elapsedMs * 1_000_000 - System.nanoTime());
      // Both signals take equally long to send, so the pause counts from before the first.
      long resumeNanos = System.nanoTime() + fault.pauseMs() * 1_000_000L;
      process.pauseProcess();
      TimeUnit.NANOSECONDS.sleep(resumeNanos - System.nanoTime());
      process.resumeProcess();
    }
  }

  /** Returns whether the switches changed. */
  private synchronized boolean setSwitches(
      TargetProcess process, FaultSwitches switches, boolean on) throws IOException {
    List<FaultSwitches> active = activeSwitches.computeIfAbsent(process, _ -> new ArrayList<>());
    boolean changed = on ? active.add(switches) : active.remove(switches);
    active.stream()
        .reduce(FaultSwitches.NONE, FaultSwitches::combineSwitches)
        .writeSwitches(process.getDirectory());
    return changed;
  }

  private static FaultSwitches createSwitches(Fault fault) {
    return new FaultSwitches(
        fault.action() == Fault.Action.SLOW_DISK ? fault.delayMs() : 0,
        fault.action() == Fault.Action.FULL_DISK,
        fault.action() == Fault.Action.ISOLATE ? Set.of(fault.from()) : Set.of(),
        Set.of(),
        fault.action() == Fault.Action.SLOW_NETWORK
            ? List.of(new FaultSwitches.LinkLimit(fault.from(), fault.delayMs(), fault.mbitPerS()))
            : List.of());
  }

  private static FaultSwitches createSnapshotSwitches(String name) {
    return new FaultSwitches(0, false, Set.of(), Set.of(name), List.of());
  }
}
