package io.chainlog.bench.generator;

import io.chainlog.bench.generator.GeneratorSettings.Role;
import io.chainlog.bench.system.Endpoint;
import io.chainlog.bench.system.TargetSystem;
import io.chainlog.bench.traffic.Shard;
import io.chainlog.bench.traffic.TrafficPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The generator processes of one shard: several that append and one that reads. */
public final class GeneratorGroup implements AutoCloseable {
  private final List<GeneratorProcess> appenders = new CopyOnWriteArrayList<>();
  private final List<GeneratorProcess> readers = new CopyOnWriteArrayList<>();

  /** What all processes of a run have in common. */
  public record Options(
      String workloadJson,
      TrafficPlan plan,
      TargetSystem system,
      Endpoint endpoint,
      List<String> jvmOptions) {}

  public void startProcesses(Options options, Path directory) throws IOException {
    Shard shard = options.plan().getShard();
    GeneratorSizing sizing = GeneratorSizing.computeSizing(options.plan());
    for (Role role : Role.values()) {
      var jvmOptions = new ArrayList<>(sizing.createJvmOptions());
      // A first fault invalidates the optimized code of a whole process, and thereby delays
      // thousands of clients at once. See journal/reconnect-storm.md.
      if (role == Role.APPEND && sizing.expectsFaults()) {
        jvmOptions.add("-XX:TieredStopAtLevel=1");
      }
      jvmOptions.addAll(options.jvmOptions());
      int processCount = role == Role.APPEND ? sizing.processCount() : 1;
      for (int index = 0; index < processCount; index++) {
        var settings =
            new GeneratorSettings(
                options.workloadJson(),
                options.system().getDriverClass().getName(),
                options.endpoint(),
                shard,
                role,
                index,
                processCount,
                role == Role.APPEND ? sizing.threadCount() : sizing.readerThreadCount());
        (role == Role.APPEND ? appenders : readers)
            .add(new GeneratorProcess(settings, jvmOptions, directory));
      }
    }
  }

  /** Preloads and connects, then subscribes the readers at the end of what was preloaded. */
  public void prepareRun() {
    for (List<GeneratorProcess> processes : List.of(appenders, readers)) {
      processes.forEach(process -> process.sendCommand(GeneratorMain.PREPARE));
      processes.forEach(GeneratorProcess::waitUntilReady);
    }
  }

  public void startRun(RunClock clock) {
    streamAll()
        .forEach(process -> process.sendCommand(GeneratorMain.START + " " + clock.startNanos()));
  }

  public void reconnectClients() {
    streamAll().forEach(process -> process.sendCommand(GeneratorMain.RECONNECT));
  }

  /** Throws if a process has exited. */
  public void checkRunning() {
    streamAll().forEach(GeneratorProcess::checkRunning);
  }

  /** Waits for the outstanding appends, at most for {@code drain_timeout_s}. */
  public List<GeneratorResult> finishAppenders() {
    return finishProcesses(appenders, GeneratorMain.FINISH);
  }

  /** Waits until the tailing readers have reached {@code endOffsets}. */
  public List<GeneratorResult> finishReaders(long[] endOffsets) {
    String offsets =
        Arrays.stream(endOffsets).mapToObj(offset -> " " + offset).collect(Collectors.joining());
    return finishProcesses(readers, GeneratorMain.FINISH + offsets);
  }

  public List<Long> getPids() {
    return streamAll().map(GeneratorProcess::getPid).toList();
  }

  public List<Path> getLogFiles() {
    return streamAll().map(GeneratorProcess::getLogFile).toList();
  }

  @Override
  public void close() {
    streamAll().forEach(GeneratorProcess::killProcess);
  }

  private Stream<GeneratorProcess> streamAll() {
    return Stream.concat(readers.stream(), appenders.stream());
  }

  private static List<GeneratorResult> finishProcesses(
      List<GeneratorProcess> processes, String command) {
    processes.forEach(process -> process.sendCommand(command));
    return processes.parallelStream().map(GeneratorProcess::waitForResult).toList();
  }
}
