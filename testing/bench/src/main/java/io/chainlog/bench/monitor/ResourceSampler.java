package io.chainlog.bench.monitor;

import io.chainlog.bench.report.ResourceSample;
import io.chainlog.bench.report.ResourceSample.Usage;
import io.chainlog.bench.system.TargetCluster;
import io.chainlog.bench.system.TargetProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** Samples CPU time, memory, threads and descriptors of the local processes from {@code /proc}. */
public final class ResourceSampler {
  private static final long PAGE_BYTES = 4096;

  /** {@code USER_HZ}, which the Linux ABI fixes. */
  private static final double TICKS_PER_S = 100;

  /** Indexes in {@code /proc/PID/stat}, counted from the field after the command name. */
  private static final int USER_TICKS = 11;

  private static final int SYSTEM_TICKS = 12;
  private static final int THREAD_COUNT = 17;
  private static final int RSS_PAGES = 21;

  private final TargetCluster cluster;
  private final List<Long> generatorPids;
  private final ClusterMonitor monitor;
  private final Group nodes = new Group();
  private final Group controllers = new Group();
  private final Group gateways = new Group();
  private final Group generators = new Group();
  private final List<ResourceSample> samples = new ArrayList<>();

  public ResourceSampler(TargetCluster cluster, List<Long> generatorPids, ClusterMonitor monitor) {
    this.cluster = cluster;
    this.generatorPids = generatorPids;
    this.monitor = monitor;
  }

  public void takeSample() {
    double timeS = Math.round(monitor.getClock().getTimeNanos() / 1e6) / 1e3;
    Usage nodeUsage = nodes.sampleProcesses(listPids(TargetProcess::isNode));
    Usage controllerUsage = controllers.sampleProcesses(listPids(TargetProcess::isController));
    gateways.sampleProcesses(listPids(TargetProcess::isGateway));
    generators.sampleProcesses(generatorPids);
    samples.add(
        new ResourceSample(
            timeS,
            nodes.getCpuS(),
            controllers.getCpuS(),
            generators.getCpuS(),
            monitor.getRequestCount(),
            nodeUsage,
            controllerUsage,
            gateways.getCpuS() + cluster.fetchRemoteGatewayCpuS()));
  }

  public List<ResourceSample> getSamples() {
    return samples;
  }

  private List<Long> listPids(Predicate<TargetProcess> hasRole) {
    return cluster.getProcesses().stream()
        .filter(hasRole)
        .flatMap(process -> process.findPid().stream())
        .toList();
  }

  /** The processes of one role. One that has exited keeps its last CPU time. */
  private static final class Group {
    private final Map<Long, Long> ticksByPid = new HashMap<>();

    Usage sampleProcesses(List<Long> pids) {
      return pids.stream().map(this::sampleProcess).reduce(Usage.NONE, Usage::combineMaxima);
    }

    double getCpuS() {
      return ticksByPid.values().stream().mapToLong(Long::longValue).sum() / TICKS_PER_S;
    }

    private Usage sampleProcess(long pid) {
      Path directory = Path.of("/proc", Long.toString(pid));
      try {
        String stat = Files.readString(directory.resolve("stat"));
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        ticksByPid.put(
            pid, Long.parseLong(fields[USER_TICKS]) + Long.parseLong(fields[SYSTEM_TICKS]));
        return new Usage(
            (Long.parseLong(fields[RSS_PAGES]) * PAGE_BYTES) >> 20,
            Integer.parseInt(fields[THREAD_COUNT]),
            countDescriptors(directory.resolve("fd")));
      } catch (IOException exception) {
        return Usage.NONE; // The process has exited, or the system has no /proc.
      }
    }

    /** Since Linux 6.2 the directory's size is the count, which saves listing it. */
    private static int countDescriptors(Path directory) throws IOException {
      long size = Files.size(directory);
      return size > 0
          ? (int) size
          : Objects.requireNonNullElse(directory.toFile().list(), new String[0]).length;
    }
  }
}
