package io.chainlog.simulator.workload;

import io.chainlog.client.ClientOptions;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** The clients of a random run: devices and readers on the client library, and random requests. */
public final class SimulatedWorkload {
  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final List<ClientMachine> machines = new ArrayList<>();
  private final List<Device> devices = new ArrayList<>();
  private final List<Device> finalDevices = new ArrayList<>();
  private final List<TailingReader> readers = new ArrayList<>();
  private final RandomRequestSource randomRequests;
  private final long meanGapNanos;
  private boolean active;
  private boolean devicesPaused;

  public SimulatedWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.loop = cluster.getLoop();
    this.randomRequests = new RandomRequestSource(cluster);
    this.meanGapNanos = EventLoop.convertMillis(loop.drawLogUniform(8, 100));
    var random = loop.getRandom();
    int logCount = cluster.getShape().logCount();
    for (int index = random.nextInt(1, 3); index > 0; index--) {
      Duration appendTimeout =
          loop.drawChance(0.3)
              ? Duration.ofMillis(loop.drawLogUniform(50, 2_000))
              : ClientOptions.UNLIMITED_TIMEOUT;
      // Beside the gateways' devices, a second machine may use the nodes directly.
      boolean isDirect = index > 1 && !cluster.getGateways().isEmpty() && loop.drawChance(0.6);
      machines.add(new ClientMachine(cluster, "client" + index, appendTimeout, !isDirect));
      if (loop.drawChance(0.5)) {
        cluster.getNetwork().enableRetransmissionBackoff(machines.getLast().getName());
      }
    }
    for (int index = logCount + random.nextInt(2); index > 0; index--) {
      devices.add(
          new Device(
              cluster,
              loop.drawElement(machines),
              "device" + index,
              index % logCount,
              drawRequestIdScheme()));
    }
    if (loop.drawChance(0.6)) {
      readers.add(new TailingReader(cluster, loop.drawElement(machines), random.nextInt(logCount)));
    }
    readers.forEach(TailingReader::startReading);
  }

  public List<String> getMachines() {
    var names = new ArrayList<>(machines.stream().map(ClientMachine::getName).toList());
    names.add(RandomRequestSource.MACHINE);
    cluster.getGateways().forEach(gateway -> names.add(gateway.getName()));
    return names;
  }

  public void startLoad() {
    active = true;

    runLoadTimer();
  }

  public void stopLoad() {
    active = false;
  }

  /** Leaves only the requests that name a log id, while a topic name changes its logs. */
  public void pauseDevices() {
    devicesPaused = true;
  }

  /** Resumes the devices on the re-created topic, and adds a reader of it. */
  public void followTopic() {
    devicesPaused = false;
    devices.forEach(Device::followTopic);
    int logIndex = loop.getRandom().nextInt(cluster.getShape().logCount());
    readers.add(new TailingReader(cluster, loop.drawElement(machines), logIndex));
    readers.getLast().expectDeletedTopic();
    readers.getLast().startReading();
  }

  /** Submits one append to each log, which a recovered cluster must acknowledge. */
  public void submitFinalAppends() {
    var machine = new ClientMachine(cluster, "final-client", ClientOptions.UNLIMITED_TIMEOUT);
    for (int logIndex = 0; logIndex < cluster.getShape().logCount(); logIndex++) {
      var device =
          new Device(
              cluster, machine, "final-device" + finalDevices.size(), logIndex, number -> number);
      finalDevices.add(device);
      device.submitUnexpiredAppend();
    }
  }

  public boolean isFinished() {
    return devices.stream().allMatch(device -> device.getPendingCount() == 0)
        && finalDevices.stream().allMatch(device -> device.getAcknowledgedCount() == 1)
        && readers.stream().allMatch(TailingReader::hasReadAll);
  }

  public void checkRefusedAppends() {
    devices.forEach(Device::checkRefusedAppends);
  }

  /** Draws consecutive, shuffled, sparse or random ids, or consecutive ids in random blocks. */
  private LongUnaryOperator drawRequestIdScheme() {
    long shuffleMask = loop.getRandom().nextLong(64);
    // Multiplication by an odd number is a permutation modulo any power of two.
    long multiplier = loop.getRandom().nextLong() | 1;
    return switch (loop.getRandom().nextInt(8)) {
      case 0, 1 -> number -> number ^ shuffleMask;
      case 2 -> number -> number * (2 + shuffleMask);
      case 3 -> number -> (number * multiplier) & Long.MAX_VALUE;
      case 4 -> number -> ((((1 + number / 16) * multiplier) << 4) & Long.MAX_VALUE) + number % 16;
      default -> number -> number;
    };
  }

  private void runLoadTimer() {
    if (!active) {
      return;
    }
    loop.schedule((long) (loop.getRandom().nextExponential() * meanGapNanos), this::runLoadTimer);
    Device device = loop.drawElement(devices);
    int choice = loop.getRandom().nextInt(100);
    if (choice < 55 || devicesPaused) {
      randomRequests.sendRandomRequest();
    } else if (choice < 57) {
      device.submitBehindRefusal();
    } else if (choice < 90) {
      device.submitAppend();
    } else if (choice < 94) {
      for (int count = loop.getRandom().nextInt(2, 12); count > 0; count--) {
        device.submitAppend();
      }
    } else if (choice < 99) {
      device.resubmitAppend();
    } else if (loop.drawChance(0.2)) {
      loop.drawElement(machines).pauseProcess(loop.drawLogUniform(1_000_000, 1_000_000_000));
    } else {
      loop.drawElement(machines).resetRandomConnection();
    }
  }

  @Override
  public String toString() {
    return devices + " " + finalDevices + " " + readers;
  }
}
