package io.chainlog.bench.generator;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import io.chainlog.bench.traffic.Shard;
import io.chainlog.bench.workload.Workload;
import java.lang.management.ManagementFactory;
import java.util.List;

/**
 * How many generator processes and threads one shard needs, and how much memory each gets.
 *
 * @param threadCount per appending process
 * @param heapMib touched before the run, because the first touch of a page can take milliseconds
 */
record GeneratorSizing(int processCount, int threadCount, int readerThreadCount, long heapMib) {
  private static final int MAX_DESCRIPTORS = 20_000;
  private static final double APPENDS_PER_THREAD_PER_S = 25_000;
  private static final double CLOSED_LOOP_APPENDS_PER_S = 400_000;

  static GeneratorSizing computeSizing(Workload workload, Shard shard) {
    int processorCount = Runtime.getRuntime().availableProcessors();
    int clientCount = Math.ceilDiv(workload.clients().count(), shard.count());
    // One more than the heads, for the member that a client asks during a failover.
    long connectionCount =
        clientCount
            * (Math.min(workload.clients().logsPerClient(), workload.cluster().nodes()) + 1L);
    int processCount = (int) Math.ceilDiv(connectionCount, findDescriptorLimit() * 4 / 5);
    double ratePerS =
        workload.phases().stream()
                .mapToDouble(
                    phase ->
                        phase.closedLoopWindow() > 0
                            ? CLOSED_LOOP_APPENDS_PER_S
                            : phase.appendsPerS()
                                * Math.max(1, workload.payloadBytes().getMean() / 4096))
                .max()
                .orElseThrow()
            / shard.count();
    int preloadThreadCount =
        workload.preload().hottestBytes() + workload.preload().eachBytes() > 100_000_000 ? 4 : 1;
    int totalThreadCount =
        Math.clamp(
            Math.max(preloadThreadCount, (long) Math.ceil(ratePerS / APPENDS_PER_THREAD_PER_S)),
            1,
            Math.max(1, processorCount * 3 / 8));
    Workload.Readers readers = workload.readers();
    double historyMib = workload.estimateEntryCount() * 48 / shard.count() / (1 << 20);
    long heapMib =
        (long) (256 + (ratePerS / 150 + historyMib + connectionCount / 100.0) / processCount);
    return new GeneratorSizing(
        processCount,
        Math.ceilDiv(totalThreadCount, processCount),
        Math.clamp(
            readers.tailingPerLog() + readers.replaying(), 1, Math.max(1, processorCount / 2)),
        Math.min(heapMib, findMemoryMib() / 3 / (processCount + 1)));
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
        "-Dio.netty.leakDetection.level=disabled");
  }

  private static long findDescriptorLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? Math.min(MAX_DESCRIPTORS, unix.getMaxFileDescriptorCount())
        : MAX_DESCRIPTORS;
  }

  private static long findMemoryMib() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >> 20;
  }
}
