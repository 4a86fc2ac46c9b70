package io.chainlog.bench.generator;

import com.sun.management.OperatingSystemMXBean;
import io.chainlog.bench.traffic.Shard;
import io.chainlog.bench.traffic.TrafficPlan;
import io.chainlog.bench.workload.Fault;
import io.chainlog.bench.workload.Workload;
import io.chainlog.linux.DescriptorTable;
import java.lang.management.ManagementFactory;
import java.util.List;

/**
 * How many generator processes and threads one shard needs, and how much memory each gets.
 *
 * @param threadCount per appending process
 * @param heapMib touched before the run, because the first touch of a page can take milliseconds
 * @param expectsFaults whether the workload has faults or, with several shards, may get them from
 *     outside
 */
record GeneratorSizing(
    int processCount, int threadCount, int readerThreadCount, long heapMib, boolean expectsFaults) {
  private static final int MAX_DESCRIPTORS = 20_000;

  /**
   * An append costs a thread about 30 µs, mostly in the kernel, so this keeps it under half busy.
   */
  private static final double APPENDS_PER_THREAD_PER_S = 15_000;

  /** With TLS and without the optimizing compiler, an append costs about 90 µs. */
  private static final double UNOPTIMIZED_TLS_COST_FACTOR = 3;

  /** A payload of this size costs as much again as the append's system calls. */
  private static final double BYTES_PER_APPEND_COST = 16_384;

  private static final double CLOSED_LOOP_APPENDS_PER_S = 400_000;

  /**
   * All clients of a log reconnect when its head fails. Real devices do so in parallel, and a
   * thread spends 0.15 ms on each, which would count as the failover's wait.
   */
  private static final double RECONNECTS_PER_THREAD = 250;

  private static final int PRELOAD_BYTES_PER_THREAD = 100_000_000;
  private static final int MAX_PRELOAD_THREADS = 4;

  private static final int BASE_HEAP_BYTES = 256 << 20;
  private static final int HISTORY_BYTES_PER_APPEND = 48;
  private static final int BYTES_PER_CONNECTION = 10_000;
  private static final int BYTES_PER_TLS_CONNECTION = 40_000;

  /** A client's route to a log, and the stream of its first id. */
  private static final int BYTES_PER_CLIENT_LOG = 600;

  /** About two seconds of garbage, so that the collector runs rarely and never stalls a thread. */
  private static final int HEAP_BYTES_PER_APPEND_PER_S = 7000;

  static GeneratorSizing computeSizing(TrafficPlan plan) {
    Workload workload = plan.getWorkload();
    Shard shard = plan.getShard();
    int coreCount = Runtime.getRuntime().availableProcessors();
    // One of several shards has a machine of its own. Behind gateways few connections are replaced,
    // and more threads would only compete with the readers and the kernel.
    boolean needsAllCores = shard.count() > 1 && workload.cluster().gateways() == 0;
    int maxThreadCount = Math.max(1, needsAllCores ? coreCount - 1 : coreCount / 2);
    // A gateway and its spare, or a head and two followers for each log; and one for route queries.
    long connectionsPerClient =
        1L
            + (workload.cluster().gateways() > 0
                ? 2
                : Math.min(3 * workload.clients().logsPerClient(), workload.cluster().nodes()));
    int clientCount = Math.max(1, plan.listShardClients().length);
    long connectionCount = clientCount * connectionsPerClient;
    int processCount = (int) Math.ceilDiv(connectionCount, findDescriptorLimit() * 4 / 5);

    double ratePerS = findPeakRate(workload) / shard.count();
    long preloadBytes = workload.preload().hottestBytes() + workload.preload().eachBytes();
    double reconnectingCount = countReconnections(workload) / shard.count();
    boolean expectsFaults = !workload.faults().isEmpty() || shard.count() > 1;
    double costFactor = expectsFaults && workload.cluster().tls() ? UNOPTIMIZED_TLS_COST_FACTOR : 1;
    long neededThreadCount =
        Math.max(
            (long)
                Math.ceil(
                    Math.max(
                        ratePerS * costFactor / APPENDS_PER_THREAD_PER_S,
                        reconnectingCount / RECONNECTS_PER_THREAD)),
            Math.min(MAX_PRELOAD_THREADS, preloadBytes / PRELOAD_BYTES_PER_THREAD));
    double sharedHeapBytes =
        ratePerS * HEAP_BYTES_PER_APPEND_PER_S
            + workload.estimateEntryCount() / shard.count() * HISTORY_BYTES_PER_APPEND
            + (double) clientCount * workload.clients().logsPerClient() * BYTES_PER_CLIENT_LOG
            + (double) connectionCount
                * (workload.cluster().tls() ? BYTES_PER_TLS_CONNECTION : BYTES_PER_CONNECTION);
    long heapMib = (long) (BASE_HEAP_BYTES + sharedHeapBytes / processCount) >> 20;
    return new GeneratorSizing(
        processCount,
        Math.ceilDiv(Math.clamp(neededThreadCount, 1, maxThreadCount), processCount),
        Math.clamp(workload.readers().tailingPerLog(), 1, maxThreadCount)
            + countReplayThreads(workload),
        Math.min(heapMib, findMemoryMib() / 3 / (processCount + 1)),
        expectsFaults);
  }

  /** Replays are other services, so they share no thread or connection with tailing readers. */
  static int countReplayThreads(Workload workload) {
    return Math.min(
        workload.readers().replaying(),
        Math.max(1, Runtime.getRuntime().availableProcessors() / 2));
  }

  /** Returns the most connections that the workload can replace at once. */
  private static double countReconnections(Workload workload) {
    if (workload.faults().stream()
        .anyMatch(fault -> fault.action() == Fault.Action.RECONNECT_CLIENTS)) {
      return (double) workload.clients().count() * workload.clients().logsPerClient();
    }
    int logCount = workload.cluster().logs();
    // A client connects to each new member of its log, not only to a new head.
    int changedLogCount =
        workload.faults().isEmpty()
            ? 1
            : Math.ceilDiv(logCount * workload.cluster().chainLength(), workload.cluster().nodes());
    double share = (double) workload.clients().logsPerClient() * changedLogCount / logCount;
    return workload.clients().count() * Math.min(1, share);
  }

  /** Returns the highest rate of any phase, in appends of a small payload. */
  private static double findPeakRate(Workload workload) {
    double costFactor = Math.max(1, workload.payloadBytes().getMean() / BYTES_PER_APPEND_COST);
    return workload.phases().stream()
        .mapToDouble(
            phase ->
                phase.closedLoopWindow() > 0
                    ? CLOSED_LOOP_APPENDS_PER_S
                    : phase.appendsPerS() * costFactor)
        .max()
        .orElseThrow();
  }

  /** ZGC keeps its pauses far below a millisecond, so the generator adds nothing to the p99. */
  List<String> createJvmOptions() {
    return List.of(
        "-XX:+UseZGC",
        "-Xms" + heapMib + "m",
        "-XX:SoftMaxHeapSize=" + heapMib + "m",
        "-Xmx" + Math.max(heapMib, findMemoryMib() / 3) + "m",
        "-XX:+AlwaysPreTouch",
        "-XX:+ExitOnOutOfMemoryError",
        "-XX:+PerfDisableSharedMem",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-Dio.netty.jfr.enabled=false",
        "-Dio.netty.leakDetection.level=disabled");
  }

  private static long findDescriptorLimit() {
    return Math.min(MAX_DESCRIPTORS, DescriptorTable.getLimit());
  }

  private static long findMemoryMib() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >> 20;
  }
}
