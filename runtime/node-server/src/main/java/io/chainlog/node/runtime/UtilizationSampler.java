package io.chainlog.node.runtime;

import com.sun.management.OperatingSystemMXBean;
import io.chainlog.cluster.NodeUtilization;
import io.chainlog.replication.metrics.UtilizationMeter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the kernel's processor times, on a thread other than the core thread. */
public final class UtilizationSampler {
  private static final Logger LOGGER = LoggerFactory.getLogger(UtilizationSampler.class);
  private static final String AFFINITY_KEY = "Cpus_allowed_list:";

  /** The unit of /proc/stat, USER_HZ, is 100 on x86-64 and AArch64. */
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int IDLE_FIELD_INDEX = 4;
  private static final int IO_WAIT_FIELD_INDEX = 5;
  private static final int STEAL_FIELD_INDEX = 8;

  private final UtilizationMeter meter =
      new UtilizationMeter(Runtime.getRuntime().availableProcessors());
  private final ScheduledExecutorService executor;
  private volatile NodeUtilization utilization = NodeUtilization.UNKNOWN;

  public UtilizationSampler(ScheduledExecutorService executor) {
    this.executor = executor;
  }

  public NodeUtilization getUtilization() {
    return utilization;
  }

  /** Samples until the executor stops. The caller is the core thread. */
  public void startSampling() {
    scheduleSample(Thread.currentThread().threadId());
  }

  private void scheduleSample(long coreThreadId) {
    var _ =
        executor.schedule(
            () -> recordSample(coreThreadId),
            UtilizationMeter.SAMPLE_INTERVAL_NANOS,
            TimeUnit.NANOSECONDS);
  }

  private void recordSample(long coreThreadId) {
    try {
      BitSet processors = parseAffinity(Files.readAllLines(Path.of("/proc/self/status")));
      List<String> statLines = Files.readAllLines(Path.of("/proc/stat"));
      utilization =
          meter.recordSample(
              new UtilizationMeter.Sample(
                  System.nanoTime(),
                  ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                      .getProcessCpuTime(),
                  sumIdleNanos(statLines, processors),
                  sumStealNanos(statLines, processors),
                  ManagementFactory.getThreadMXBean().getThreadCpuTime(coreThreadId)));
    } catch (IOException exception) {
      // A node at its limit of descriptors keeps its last report.
      LOGGER.debug("Cannot read the processor times", exception);
    }
    scheduleSample(coreThreadId);
  }

  /** Returns the processors of a list such as {@code 0-3,8}, from the lines of a status file. */
  static BitSet parseAffinity(List<String> statusLines) {
    var processors = new BitSet();
    for (String line : statusLines) {
      if (line.startsWith(AFFINITY_KEY)) {
        for (String range : line.substring(AFFINITY_KEY.length()).strip().split(",", -1)) {
          String[] bounds = range.split("-", -1);
          processors.set(
              Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
        }
      }
    }
    return processors;
  }

  /** Time that a virtual machine's host has stolen is not idle; time in I/O wait is. */
  static long sumIdleNanos(List<String> statLines, BitSet processors) {
    return sumNanos(statLines, processors, IDLE_FIELD_INDEX)
        + sumNanos(statLines, processors, IO_WAIT_FIELD_INDEX);
  }

  static long sumStealNanos(List<String> statLines, BitSet processors) {
    return sumNanos(statLines, processors, STEAL_FIELD_INDEX);
  }

  private static long sumNanos(List<String> statLines, BitSet processors, int fieldIndex) {
    return statLines.stream()
            .filter(line -> line.startsWith("cpu") && !line.startsWith("cpu "))
            .map(line -> line.substring("cpu".length()).split(" ", -1))
            .filter(fields -> processors.get(Integer.parseInt(fields[0])))
            .mapToLong(fields -> Long.parseLong(fields[fieldIndex]))
            .sum()
        * TICK_NANOS;
  }
}
