package io.chainlog.bench.agent;

import io.chainlog.bench.report.ReportFiles;
import io.chainlog.bench.workload.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The faults that are on in one instrumented process. The injector writes them to a file in the
 * process's directory, so they outlast a restart and need no socket.
 *
 * @param snapshots the names of the disk snapshots that the process maintains
 */
public record FaultSwitches(
    int syncDelayMs,
    boolean diskFull,
    Set<Fault.Traffic> isolatedFrom,
    Set<String> snapshots,
    List<LinkLimit> linkLimits) {
  /** A delay and a rate in each direction. {@code mbitPerS} is 0 for no limit. */
  public record LinkLimit(Fault.Traffic from, int delayMs, double mbitPerS) {
    boolean appliesTo(Fault.Traffic traffic) {
      return from == traffic || from == Fault.Traffic.ALL;
    }
  }

  public static final FaultSwitches NONE =
      new FaultSwitches(0, false, Set.of(), Set.of(), List.of());

  private static final String FILE_NAME = "fault-switches.json";

  /** Returns the switches with both sets of faults on. */
  public FaultSwitches combineSwitches(FaultSwitches other) {
    return new FaultSwitches(
        syncDelayMs + other.syncDelayMs,
        diskFull || other.diskFull,
        Stream.concat(isolatedFrom.stream(), other.isolatedFrom.stream())
            .collect(Collectors.toSet()),
        Stream.concat(snapshots.stream(), other.snapshots.stream()).collect(Collectors.toSet()),
        Stream.concat(linkLimits.stream(), other.linkLimits.stream()).toList());
  }

  /** Does not sync, which on a busy disk would delay the fault. */
  public void writeSwitches(Path processDirectory) throws IOException {
    Path temporaryFile = processDirectory.resolve(FILE_NAME + ".tmp");
    ReportFiles.writeJson(temporaryFile, this);
    Files.move(temporaryFile, getFile(processDirectory), StandardCopyOption.ATOMIC_MOVE);
  }

  boolean isIsolatedFrom(Fault.Traffic traffic) {
    return isolatedFrom.contains(traffic) || isolatedFrom.contains(Fault.Traffic.ALL);
  }

  boolean limitsTraffic(Fault.Traffic traffic) {
    return !linkLimits.isEmpty() && linkLimits.stream().anyMatch(limit -> limit.appliesTo(traffic));
  }

  static Path getFile(Path processDirectory) {
    return processDirectory.resolve(FILE_NAME);
  }
}
