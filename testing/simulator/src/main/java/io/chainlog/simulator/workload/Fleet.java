package io.chainlog.simulator.workload;

import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Many devices, each on its own machine, that append in an open loop with uneven rates. */
public final class Fleet {
  private static final String MACHINE_PREFIX = "device";

  /**
   * What happened in one period.
   *
   * @param maxWaitMs of the appends that were acknowledged in it
   * @param backlogCount the appends without a result at its end
   * @param controlRequestCount the lateness reports and pings
   * @param busyNanos the processor time of all nodes
   */
  public record Period(
      long acknowledgedCount,
      long maxWaitMs,
      long backlogCount,
      long resendCount,
      long connectionCount,
      long controlRequestCount,
      long epochCount,
      long busyNanos) {}

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final List<ClientMachine> machines = new ArrayList<>();
  private final List<Device> devices = new ArrayList<>();
  private long acknowledgedCount;
  private long maxWaitNanos;
  private long epochCount;

  /** Each device appends to one log of the running {@code cluster}. */
  public Fleet(SimulatedCluster cluster, int deviceCount) {
    this(cluster, deviceCount, index -> index % cluster.getShape().logCount());
  }

  /** {@code logIndexOfDevice} maps the index of each device to that of its log. */
  public Fleet(SimulatedCluster cluster, int deviceCount, IntUnaryOperator logIndexOfDevice) {
    this.cluster = cluster;
    this.loop = cluster.getLoop();
    for (int index = 0; index < deviceCount; index++) {
      var machine = new ClientMachine(cluster, MACHINE_PREFIX + index, Duration.ofMinutes(2));
      machines.add(machine);
      int logIndex = logIndexOfDevice.applyAsInt(index);
      devices.add(new Device(cluster, machine, machine.getName(), logIndex, number -> number));
    }
    cluster.addEpochListener(_ -> epochCount++);
  }

  /** Gives all later appends a payload of {@code byteCount}. */
  public void setPayloadBytes(int byteCount) {
    devices.forEach(device -> device.setPayloadBytes(byteCount));
  }

  /** Submits appends at random instants, whatever the backlog. */
  public Period runLoad(int appendsPerSecond, long durationMs) {
    acknowledgedCount = 0;
    maxWaitNanos = 0;
    epochCount = 0;
    long resendCount = countResends();
    long connectionCount = countConnections();
    long controlRequestCount = countControlRequests();
    long busyNanos = sumBusyNanos();
    long durationNanos = EventLoop.convertMillis(durationMs);
    scheduleAppend(appendsPerSecond, loop.getNowNanos() + durationNanos);
    loop.runFor(durationNanos);
    return new Period(
        acknowledgedCount,
        maxWaitNanos / 1_000_000,
        devices.stream().mapToLong(Device::getPendingCount).sum(),
        countResends() - resendCount,
        countConnections() - connectionCount,
        countControlRequests() - controlRequestCount,
        epochCount,
        sumBusyNanos() - busyNanos);
  }

  /** Cuts off all devices while they go on submitting, and then breaks their connections. */
  public Period runOutage(int appendsPerSecond, long durationMs) {
    Network network = cluster.getNetwork();
    Network.Rule outage =
        network.blockMessages(
            (from, to, _) -> from.startsWith(MACHINE_PREFIX) || to.startsWith(MACHINE_PREFIX));
    Period period = runLoad(appendsPerSecond, durationMs);
    machines.forEach(ClientMachine::resetAllConnections);
    network.removeRule(outage);
    return period;
  }

  /** Breaks the connections of one device, which then submits an append. */
  public void reconnectDevice(int index) {
    machines.get(index).resetAllConnections();
    submitAppend(devices.get(index));
  }

  public void submitAppend(int deviceIndex) {
    submitAppend(devices.get(deviceIndex));
  }

  /** From now on, breaks the connections of one random device at each interval. */
  public void startReconnects(long intervalMs) {
    loop.drawElement(machines).resetAllConnections();
    loop.schedule(EventLoop.convertMillis(intervalMs), () -> startReconnects(intervalMs));
  }

  private void scheduleAppend(int appendsPerSecond, long endNanos) {
    long gapNanos = (long) (loop.getRandom().nextExponential() * 1e9 / appendsPerSecond);
    if (loop.getNowNanos() + gapNanos < endNanos) {
      loop.schedule(
          gapNanos,
          () -> {
            submitAppend();
            scheduleAppend(appendsPerSecond, endNanos);
          });
    }
  }

  /** The square gives the busiest hundredth of the devices a tenth of the appends. */
  private void submitAppend() {
    double quantile = loop.getRandom().nextDouble();
    submitAppend(devices.get((int) (quantile * quantile * devices.size())));
  }

  private void submitAppend(Device device) {
    long submitNanos = loop.getNowNanos();
    device.submitAppend(
        result -> {
          if (result.isAcknowledged()) {
            acknowledgedCount++;
            maxWaitNanos = Math.max(maxWaitNanos, loop.getNowNanos() - submitNanos);
          }
        });
  }

  private long countResends() {
    return machines.stream().mapToLong(ClientMachine::getResendCount).sum();
  }

  private long countConnections() {
    return machines.stream().mapToLong(ClientMachine::getConnectionCount).sum();
  }

  private long countControlRequests() {
    return machines.stream().mapToLong(ClientMachine::getControlRequestCount).sum();
  }

  private long sumBusyNanos() {
    return cluster.getNodes().stream()
        .mapToLong(node -> node.isRunning() ? node.getProcess().getBusyNanos() : 0)
        .sum();
  }
}
