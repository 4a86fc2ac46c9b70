package io.chainlog.bench.kafka;

import io.chainlog.bench.system.FreeSpaceCheck;
import io.chainlog.bench.system.Driver;
import io.chainlog.bench.system.Endpoint;
import io.chainlog.bench.system.TargetCluster;
import io.chainlog.bench.system.TargetProcess;
import io.chainlog.bench.system.TargetSystem;
import io.chainlog.bench.traffic.Shard;
import io.chainlog.bench.workload.Fault;
import io.chainlog.bench.workload.Fault.Action;
import io.chainlog.bench.workload.Workload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.internals.AppInfoParser;

/**
 * Kafka as the system under test, with {@code acks=all} and {@code min.insync.replicas=2}. {@code
 * docs/benchmark.md} gives the reasons for the settings.
 *
 * @param flush whether every replica syncs each batch, as chainlog does
 * @param brokerSettings override the tuned ones
 */
record KafkaSystem(
    boolean flush, boolean shortTimeouts, int basePort, Map<String, String> brokerSettings)
    implements TargetSystem {
  private static final Set<Action> SUPPORTED_ACTIONS =
      EnumSet.of(Action.KILL, Action.STOP, Action.PAUSE, Action.WIPE, Action.RECONNECT_CLIENTS);

  private static final Map<String, String> COMMON_SETTINGS =
      Map.of(
          "controller.listener.names", "CONTROLLER",
          "num.network.threads", "3",
          "socket.listen.backlog.size", "4096",
          "socket.send.buffer.bytes", "-1",
          "socket.receive.buffer.bytes", "-1",
          "replica.socket.receive.buffer.bytes", "-1",
          "replica.fetch.max.bytes", "8388608",
          "message.max.bytes", "2097152",
          "auto.create.topics.enable", "false",
          "auto.leader.rebalance.enable", "false");

  private static final Map<String, String> SHORT_TIMEOUTS =
      Map.of(
          "broker.session.timeout.ms", "1000",
          "broker.heartbeat.interval.ms", "200",
          "replica.lag.time.max.ms", "1000",
          "replica.fetch.wait.max.ms", "250",
          "replica.fetch.backoff.ms", "50");

  @Override
  public Class<? extends Driver> getDriverClass() {
    return KafkaDriver.class;
  }

  @Override
  public TargetCluster startCluster(Workload workload, Shard shard, Path directory)
      throws IOException, InterruptedException {
    checkFaults(workload);
    FreeSpaceCheck.checkFreeSpace(directory, workload);
    Workload.ClusterSize size = workload.cluster();
    int processCount = size.controllers() + size.nodes();
    String clusterId = Uuid.randomUuid().toString();
    var processes = new ArrayList<TargetProcess>();
    for (int nodeId = 0; nodeId < processCount; nodeId++) {
      boolean controller = nodeId < size.controllers();
      String id = (controller ? "controller-" : "broker-") + nodeId;
      var process = new KafkaProcess(id, controller, directory.resolve(id), clusterId);
      process.writeConfiguration(createSettings(nodeId, size.controllers()));
      processes.add(process);
    }
    String bootstrap =
        IntStream.range(size.controllers(), processCount)
            .mapToObj(this::formatAddress)
            .collect(Collectors.joining(","));
    var cluster =
        new KafkaCluster(describeSystem(), new Endpoint(bootstrap, "bench", Map.of()), processes);
    var topicSettings =
        new HashMap<>(
            Map.of("min.insync.replicas", Integer.toString(Math.min(2, size.chainLength()))));
    if (flush) {
      topicSettings.put("flush.messages", "1");
    }
    try {
      cluster.startCluster(size, topicSettings);
      return cluster;
    } catch (RuntimeException | InterruptedException failure) {
      cluster.close();
      throw failure;
    }
  }

  private String describeSystem() {
    return "Kafka %s, %s%s"
        .formatted(
            AppInfoParser.getVersion(),
            flush ? "flush.messages=1" : "no sync",
            shortTimeouts ? ", short timeouts" : "");
  }

  private Map<String, String> createSettings(int nodeId, int controllerCount) throws IOException {
    // The admin client must never reach another program that happens to own the port.
    try (var probe = new ServerSocket(basePort + nodeId, 1, InetAddress.getLoopbackAddress())) {
      probe.getLocalPort();
    } catch (IOException exception) {
      throw new IOException(
          "port %d is in use; choose another --base-port".formatted(basePort + nodeId), exception);
    }
    boolean controller = nodeId < controllerCount;
    var settings = new HashMap<>(COMMON_SETTINGS);
    settings.put("node.id", Integer.toString(nodeId));
    settings.put("process.roles", controller ? "controller" : "broker");
    settings.put(
        "listeners", (controller ? "CONTROLLER://" : "PLAINTEXT://") + formatAddress(nodeId));
    settings.put(
        "controller.quorum.voters",
        IntStream.range(0, controllerCount)
            .mapToObj(id -> id + "@" + formatAddress(id))
            .collect(Collectors.joining(",")));
    // A sync blocks an I/O thread or a fetcher, so flushing needs more of both.
    settings.put("num.io.threads", flush ? "16" : "3");
    settings.put("num.replica.fetchers", flush ? "4" : "1");
    if (shortTimeouts) {
      settings.putAll(SHORT_TIMEOUTS);
    }
    settings.putAll(brokerSettings);
    return settings;
  }

  private String formatAddress(int nodeId) {
    return "127.0.0.1:" + (basePort + nodeId);
  }

  private static void checkFaults(Workload workload) {
    for (Fault fault : workload.faults()) {
      if (!SUPPORTED_ACTIONS.contains(fault.action())) {
        throw new IllegalArgumentException(
            "faults has the action %s, which cannot be injected into Kafka"
                .formatted(fault.action().getKey()));
      }
    }
  }
}
