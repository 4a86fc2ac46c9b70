package io.chainlog.controllerserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.controllerserver.config.ControllerConfig;
import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.platform.EventLoops;
import io.chainlog.transport.HostPort;
import io.chainlog.transport.Sockets;
import io.chainlog.transport.security.SecurityConfig;
import io.chainlog.transport.security.SecurityContext;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures 5 controller processes under 1,000 simulated nodes and 1,024 logs. It is not part of the
 * test suite; docs/controllers.md has the command.
 */
class ControllerScaleBenchmark {
  private static final int POLLER_COUNT = Integer.getInteger("nodes", 1000);
  private static final int LOG_COUNT = Integer.getInteger("logs", 1024);
  private static final int LOST_POLLER_COUNT = POLLER_COUNT * 3 / 100;
  private static final int FAILOVER_COUNT = Integer.getInteger("failovers", 2);
  private static final int WARM_UP_PHASE_COUNT = Integer.getInteger("warmups", 1);
  private static final Duration PHASE_DURATION =
      Duration.ofSeconds(Integer.getInteger("seconds", 8));

  @TempDir Path root;
  private final List<ControllerPeer> peers = FreePorts.createPeers(5);
  private final Map<String, Process> processes = new TreeMap<>();
  private final EventLoopGroup loops = EventLoops.createGroup("poller", 8);
  private final List<PollingNode> nodes = new ArrayList<>();
  private final Set<String> deadIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong lastAnswerNanos = new AtomicLong();
  private final AtomicLong longestGapNanos = new AtomicLong();
  private final Histogram decisionTimesMicros = new SynchronizedHistogram(3);

  /** The part of each latency that passed before the poller sent the poll. */
  private final Histogram sendDelaysMicros = new SynchronizedHistogram(3);

  private volatile Histogram latenciesMicros = new ConcurrentHistogram(3);

  private interface Fault {
    void injectFault() throws Exception;
  }

  /** Runs one controller. The arguments are its id, its directory and all controllers. */
  public static void main(String[] arguments) throws Exception {
    List<ControllerPeer> members =
        Arrays.stream(arguments).skip(2).map(ControllerPeer::parsePeer).toList();
    ControllerServer.startServer(
            new ControllerConfig(
                arguments[0], Path.of(arguments[1]), members, "", "", SecurityConfig.LOOPBACK_ONLY))
        .awaitTermination();
  }

  @AfterEach
  void stopProcesses() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void measurePollLatency() throws Exception {
    for (ControllerPeer peer : peers) {
      startController(peer.id());
    }
    waitForStatus(_ -> true);
    startNodes();
    waitForStatus(
        status ->
            status.nodes().stream().filter(node -> node.state() == NodeStatus.State.UP).count()
                == POLLER_COUNT);
    assertThat(askLeader(new AdminRequest.CreateTopic("parcels", LOG_COUNT, 3, 2, 0, 0)))
        .isInstanceOf(AdminResponse.Result.class);
    waitForStatus(ClusterStatus::whole);

    for (int count = 0; count < WARM_UP_PHASE_COUNT; count++) {
      runPhase("warm-up", () -> {});
    }
    runPhase("steady", () -> {});
    var shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled, new Random(1));
    for (int round = 0; round < FAILOVER_COUNT; round++) {
      String leaderId = findLeaderId();
      runPhase("leader killed", () -> processes.get(leaderId).destroyForcibly().waitFor());
      startController(leaderId);
      runPhase("its restart", () -> {});
      List<PollingNode> lost =
          shuffled.subList(round * LOST_POLLER_COUNT, (round + 1) * LOST_POLLER_COUNT);
      long lossTimeMs = System.currentTimeMillis();
      runPhase(lost.size() + " nodes lost", () -> lost.forEach(PollingNode::stopPolling));
      printRepair(lossTimeMs);
    }
  }

  private void runPhase(String name, Fault fault) throws Exception {
    Map<String, Duration> startCpu = readCpuTimes();
    Histogram histogram = new ConcurrentHistogram(3);
    latenciesMicros = histogram;
    longestGapNanos.set(0);
    sendDelaysMicros.reset();
    fault.injectFault();
    Thread.sleep(PHASE_DURATION);
    latenciesMicros = new ConcurrentHistogram(3);
    Duration cpu = Duration.ZERO;
    for (var end : readCpuTimes().entrySet()) {
      cpu = cpu.plus(end.getValue().minus(startCpu.get(end.getKey())));
    }
    System.out.printf(
        "%-14s polls=%d p50=%.2f p99=%.2f p99.9=%.1f max=%.0f send_delay_p99=%.2f"
            + " longest_gap=%d ms, cores=%.2f%n",
        name,
        histogram.getTotalCount(),
        histogram.getValueAtPercentile(50) / 1e3,
        histogram.getValueAtPercentile(99) / 1e3,
        histogram.getValueAtPercentile(99.9) / 1e3,
        histogram.getMaxValue() / 1e3,
        sendDelaysMicros.getValueAtPercentile(99) / 1e3,
        longestGapNanos.get() / 1_000_000,
        (double) cpu.toMillis() / PHASE_DURATION.toMillis());
  }

  private void printRepair(long lossTimeMs) {
    ClusterStatus status = waitForStatus(ClusterStatus::whole);
    assertThat(status.logs().stream().flatMap(log -> log.members().stream()))
        .noneMatch(member -> deadIds.contains(member.node()));
    var lastTimesMs = new TreeMap<Reconfiguration.Kind, Long>();
    var joinCounts = new TreeMap<String, Integer>();
    for (Reconfiguration change : status.changes()) {
      if (change.timeMs() >= lossTimeMs) {
        lastTimesMs.put(change.kind(), change.timeMs() - lossTimeMs);
        change.added().forEach(node -> joinCounts.merge(node, 1, Integer::sum));
        if (change.kind() == Reconfiguration.Kind.FAILURE) {
          assertThat(deadIds).containsAll(change.removed());
        }
      }
    }
    System.out.printf(
        "  last change in ms=%s, receiving nodes=%d, most joins on one=%d%n",
        lastTimesMs, joinCounts.size(), Collections.max(joinCounts.values()));
    System.out.printf(
        "  failure report to new epoch in ms: p50=%.1f max=%.1f%n",
        decisionTimesMicros.getValueAtPercentile(50) / 1e3,
        decisionTimesMicros.getMaxValue() / 1e3);
    decisionTimesMicros.reset();
  }

  private void startNodes() throws IOException {
    var shared =
        new PollingNode.SharedState(
            peers.stream().map(ControllerPeer::pollAddress).toList(),
            new Sockets(SecurityContext.loadContext(SecurityConfig.LOOPBACK_ONLY)),
            deadIds,
            this::recordPoll,
            nanos -> sendDelaysMicros.recordValue(Math.max(0, nanos / 1000)),
            nanos -> decisionTimesMicros.recordValue(Math.max(0, nanos / 1000)));
    for (int index = 0; index < POLLER_COUNT; index++) {
      nodes.add(new PollingNode(index, shared, loops.next()));
      nodes.getLast().startPolling();
    }
  }

  private void recordPoll(long latencyNanos) {
    latenciesMicros.recordValue(Math.max(0, latencyNanos / 1000));
    long nowNanos = System.nanoTime();
    longestGapNanos.accumulateAndGet(nowNanos - lastAnswerNanos.getAndSet(nowNanos), Math::max);
  }

  private void startController(String id) throws IOException {
    var command = new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
    command.addAll(List.of(System.getProperty("jvmOptions", "-Xmx512m").split(" ", -1)));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), getClass().getName()));
    command.addAll(List.of(id, root.resolve(id).toString()));
    for (ControllerPeer peer : peers) {
      int raftPort = HostPort.parseAddress(peer.raftAddress()).port();
      command.add(peer.id() + "=" + peer.pollAddress() + ":" + raftPort);
    }
    var output = ProcessBuilder.Redirect.appendTo(Path.of("target", id + ".log").toFile());
    processes.put(
        id, new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output).start());
  }

  private Map<String, Duration> readCpuTimes() {
    var times = new TreeMap<String, Duration>();
    processes.forEach(
        (id, process) -> process.info().totalCpuDuration().ifPresent(time -> times.put(id, time)));
    return times;
  }

  private String findLeaderId() {
    return waitForStatus(_ -> true).controllers().stream()
        .filter(ControllerStatus::leader)
        .findAny()
        .orElseThrow()
        .id();
  }

  private ClusterStatus waitForStatus(Predicate<ClusterStatus> condition) {
    return await()
        .atMost(Duration.ofSeconds(30))
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(500))
        .until(
            () -> ((AdminResponse.Status) askLeader(new AdminRequest.GetStatus(0))).status(),
            condition);
  }

  private AdminResponse askLeader(AdminRequest request) {
    return await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> ControlClient.askLeader(peers, request), Optional::isPresent)
        .orElseThrow();
  }
}
