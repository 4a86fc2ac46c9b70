package io.chainlog.simulator.fault;

import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedController;
import io.chainlog.simulator.cluster.SimulatedGateway;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.SimulatedProcess;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The delays of virtual machines on oversubscribed hosts. They start at random times on every
 * server, and have a Pareto distribution that reaches seconds. Unlike {@link MachineNoise}, they
 * never end an injected fault, so a test can combine both.
 */
public final class HeavyTailedNoise {
  /** A share of {@code (minDurationMs / d) ^ tailShape} of the delays lasts longer than d. */
  private record Distribution(double meanIntervalMs, double minDurationMs) {}

  private static final Distribution PROCESS_PREEMPTION = new Distribution(1_000, 4);

  /** The host has descheduled the one virtual processor that runs the core thread. */
  private static final Distribution CORE_THREAD_PREEMPTION = new Distribution(1_000, 4);

  private static final Distribution DISK_STALL = new Distribution(4_000, 10);
  private static final double DEFAULT_TAIL_SHAPE = 1.8;
  private static final double MAX_DURATION_MS = 2_000;

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final double tailShape;
  private boolean isStopped;

  public HeavyTailedNoise(SimulatedCluster cluster) {
    this(cluster, DEFAULT_TAIL_SHAPE);
  }

  /** A lower {@code tailShape} makes long delays more frequent. */
  public HeavyTailedNoise(SimulatedCluster cluster, double tailShape) {
    this.tailShape = tailShape;
    this.cluster = cluster;
    loop = cluster.getLoop();
  }

  /**
   * Starts the delays on the present machines.
   *
   * @param intensity multiplies their frequency; see journal/learned-tolerance.md
   */
  public void startNoise(double intensity) {
    for (SimulatedNode node : cluster.getNodes()) {
      double nodeIntensity = drawMachineIntensity(intensity);
      schedulePreemption(
          PROCESS_PREEMPTION, nodeIntensity, node::findRuntime, SimulatedProcess::preemptProcess);
      schedulePreemption(
          CORE_THREAD_PREEMPTION,
          nodeIntensity,
          node::findRuntime,
          SimulatedProcess::preemptCoreThread);
      scheduleDelay(DISK_STALL, nodeIntensity, node::stallDiskFor);
    }
    for (SimulatedGateway gateway : cluster.getGateways()) {
      startProcessPreemptions(intensity, gateway::findRuntime);
    }
    for (SimulatedController controller : cluster.getConsensus().getControllers()) {
      startProcessPreemptions(intensity, controller::findRuntime);
    }
  }

  /** The delays that have begun still run to their end. */
  public void stopNoise() {
    isStopped = true;
  }

  private double drawMachineIntensity(double intensity) {
    return intensity * loop.getRandom().nextDouble(0.25, 1.75);
  }

  private void startProcessPreemptions(
      double intensity, Supplier<@Nullable SimulatedProcess> findRuntime) {
    schedulePreemption(
        PROCESS_PREEMPTION,
        drawMachineIntensity(intensity),
        findRuntime,
        SimulatedProcess::preemptProcess);
  }

  private void schedulePreemption(
      Distribution distribution,
      double intensity,
      Supplier<@Nullable SimulatedProcess> findRuntime,
      ObjLongConsumer<SimulatedProcess> preemption) {
    scheduleDelay(
        distribution,
        intensity,
        durationNanos -> {
          SimulatedProcess runtime = findRuntime.get();
          if (runtime != null) {
            preemption.accept(runtime, durationNanos);
          }
        });
  }

  private void scheduleDelay(Distribution distribution, double intensity, LongConsumer startDelay) {
    var random = loop.getRandom();
    double intervalMs = random.nextExponential() * distribution.meanIntervalMs() / intensity;
    double durationMs =
        Math.min(
            MAX_DURATION_MS,
            distribution.minDurationMs() / StrictMath.pow(1 - random.nextDouble(), 1 / tailShape));
    loop.schedule(
        (long) (intervalMs * 1e6),
        () -> {
          if (!isStopped) {
            startDelay.accept((long) (durationMs * 1e6));
            scheduleDelay(distribution, intensity, startDelay);
          }
        });
  }
}
