package io.chainlog.bench.chainlog;

import io.chainlog.bench.system.Endpoint;
import io.chainlog.bench.system.ObservedTopic;
import io.chainlog.bench.system.TargetCluster;
import io.chainlog.bench.system.TargetProcess;
import io.chainlog.bench.traffic.Shard;
import io.chainlog.bench.workload.Workload;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.cluster.admin.GatewayStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.launcher.AdminClient;
import io.chainlog.launcher.LocalCluster;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A local or remote cluster, observed through admin requests. */
final class ChainlogCluster implements TargetCluster {
  private static final Duration SETUP_TIMEOUT = Duration.ofSeconds(60);

  /** Short, so that a status request to a paused node or controller soon tries another. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(300);

  private Endpoint endpoint;
  private final @Nullable LocalCluster localCluster;
  private final List<TargetProcess> processes;
  private final ChainlogClient setupClient;
  private final ChainlogClient statusClient;
  private final AdminClient admin;

  private long lastChangeSequence;
  private long statusRequestCount;
  private int failureCount;
  private @Nullable Long previousCopyLimit;
  private @Nullable RemoteGatewayCpu remoteGatewayCpu;

  ChainlogCluster(Endpoint endpoint, @Nullable LocalCluster localCluster) {
    this.endpoint = endpoint;
    this.localCluster = localCluster;
    this.processes =
        localCluster == null
            ? List.of()
            : localCluster.getProcesses().stream()
                .<TargetProcess>map(
                    process ->
                        new ChainlogProcess(
                            process,
                            localCluster.getControllers().contains(process),
                            localCluster.getGateways().contains(process),
                            localCluster.getSite(process),
                            endpoint.settings().get(ChainlogDriver.CA_FILE)))
                .toList();
    this.setupClient =
        ChainlogClient.connect(
            ChainlogDriver.createOptions(endpoint).setRequestTimeout(Duration.ofSeconds(5)).build(),
            "bench-admin");
    this.statusClient =
        ChainlogClient.connect(
            ChainlogDriver.createOptions(endpoint).setRequestTimeout(REQUEST_TIMEOUT).build(),
            "bench-admin");
    this.admin = new AdminClient(setupClient, SETUP_TIMEOUT);
  }

  /** Creates the topic unless it exists, and applies the workload's copy limit. */
  void prepareTopic(Workload workload, Shard shard) throws InterruptedException {
    if (workload.allowsExistingEntries() && shard.count() > 1) {
      throw new IllegalArgumentException("allow_existing_entries requires --shard-count 1");
    }
    Workload.ClusterSize size = workload.cluster();
    admin.sendRequest(
        new AdminRequest.CreateTopic(
            endpoint.topic(),
            size.logs(),
            size.chainLength(),
            Math.min(2, size.chainLength()),
            0,
            0),
        AdminResponse.Result.class);
    if (workload.retentionBytes() > 0) {
      admin.sendRequest(
          new AdminRequest.SetRetention(endpoint.topic(), workload.retentionBytes(), 0, false),
          AdminResponse.Result.class);
    }
    long deadlineNanos = System.nanoTime() + SETUP_TIMEOUT.toNanos();
    ClusterStatus status = admin.fetchStatus();
    while (!convertStatus(status).isFullyReplicated()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(
            "topic %s is not whole after %d s"
                .formatted(endpoint.topic(), SETUP_TIMEOUT.toSeconds()));
      }
      // All shards poll the same controller.
      Thread.sleep(Math.max(200, 30L * shard.count()));
      status = admin.fetchStatus();
    }
    if (size.gateways() > 0) {
      selectGateways(status, size.gateways(), shard);
    }
    // Another shard may already be preloading.
    if (shard.count() == 1 && listLogs(status).stream().anyMatch(log -> log.commitOffset() > 0)) {
      if (!workload.allowsExistingEntries()) {
        throw new IllegalArgumentException(
            "topic " + endpoint.topic() + " holds entries; a run needs an empty topic");
      }
      endpoint =
          ChainlogDriver.addBaseOffsets(
              endpoint,
              IntStream.range(0, size.logs())
                  .mapToLong(
                      log ->
                          setupClient.getLatestOffset(new LogName(endpoint.topic(), log)).join()));
    }
    if (workload.copyLimitMbPerS() != null && shard.index() == 0) {
      previousCopyLimit = status.copyLimitBytesPerSecond();
      setCopyLimit(Math.round(workload.copyLimitMbPerS() * 1e6));
    }
  }

  @Override
  public String describeSystem() {
    return "chainlog, synced on every member";
  }

  @Override
  public Endpoint getEndpoint() {
    return endpoint;
  }

  @Override
  public List<TargetProcess> getProcesses() {
    return processes;
  }

  @Override
  public double fetchRemoteGatewayCpuS() {
    return remoteGatewayCpu == null ? 0 : remoteGatewayCpu.fetchCpuS();
  }

  @Override
  public ObservedTopic fetchState() {
    // The first request and every third after a failure get the long timeout, for a busy machine.
    ChainlogClient client =
        statusRequestCount++ == 0 || failureCount % 3 == 2 ? setupClient : statusClient;
    failureCount++;
    ClusterStatus status =
        new AdminClient(client, Duration.ZERO)
            .sendRequest(new AdminRequest.GetStatus(lastChangeSequence), AdminResponse.Status.class)
            .status();
    failureCount = 0;
    return convertStatus(status);
  }

  @Override
  public void close() {
    try (setupClient;
        statusClient) {
      if (localCluster != null) {
        localCluster.close();
      } else if (previousCopyLimit != null) {
        setCopyLimit(previousCopyLimit);
      }
    }
  }

  /** Only the appenders use them. Readers and the checks go to the nodes. */
  private void selectGateways(ClusterStatus status, int expectedCount, Shard shard) {
    if (status.gateways().size() != expectedCount) {
      throw new IllegalArgumentException(
          "the workload has cluster.gateways=%d, but the cluster has %d"
              .formatted(expectedCount, status.gateways().size()));
    }
    endpoint =
        endpoint.withSetting(
            ChainlogDriver.GATEWAY_BOOTSTRAP,
            status.gateways().stream()
                .map(GatewayStatus::address)
                .collect(Collectors.joining(",")));
    if (localCluster == null && shard.index() == 0) {
      remoteGatewayCpu =
          new RemoteGatewayCpu(status.gateways(), ChainlogDriver.createOptions(endpoint).build());
    }
  }

  private void setCopyLimit(long bytesPerSecond) {
    admin.sendRequest(new AdminRequest.SetCopyLimit(bytesPerSecond), AdminResponse.Result.class);
  }

  private List<LogStatus> listLogs(ClusterStatus status) {
    return status.logs().stream()
        .filter(log -> log.topic().equals(endpoint.topic()))
        .sorted(Comparator.comparingInt(LogStatus::log))
        .toList();
  }

  private ObservedTopic convertStatus(ClusterStatus status) {
    List<ObservedTopic.Change> changes =
        status.changes().stream()
            .filter(
                change ->
                    change.sequence() > lastChangeSequence
                        && change.topic().equals(endpoint.topic()))
            .map(ChainlogCluster::convertChange)
            .toList();
    status
        .changes()
        .forEach(change -> lastChangeSequence = Math.max(lastChangeSequence, change.sequence()));
    return new ObservedTopic(
        listLogs(status).stream().map(ChainlogCluster::convertLog).toList(),
        status.controllers().stream()
            .filter(ControllerStatus::leader)
            .map(ControllerStatus::id)
            .findFirst()
            .orElse(""),
        status.counters().polls() + status.counters().adminRequests() - statusRequestCount,
        changes);
  }

  private static ObservedTopic.Chain convertLog(LogStatus log) {
    return new ObservedTopic.Chain(
        log.epoch(),
        listMembers(log, state -> state != LogStatus.ReplicaState.DOWN),
        listMembers(log, state -> state == LogStatus.ReplicaState.SYNCING),
        log.state() == LogStatus.State.WHOLE || log.state() == LogStatus.State.COPYING,
        log.state() == LogStatus.State.WHOLE,
        Stream.concat(log.members().stream(), log.otherReplicas().stream())
            .collect(
                Collectors.toMap(
                    LogStatus.Replica::node, replica -> replica.copy().copiedBytes(), Math::max)));
  }

  private static List<String> listMembers(LogStatus log, Predicate<LogStatus.ReplicaState> filter) {
    return log.members().stream()
        .filter(member -> filter.test(member.state()))
        .map(LogStatus.Replica::node)
        .toList();
  }

  private static ObservedTopic.Change convertChange(Reconfiguration change) {
    return new ObservedTopic.Change(
        change.timeMs(),
        change.log(),
        change.members().size(),
        change.kind() == Reconfiguration.Kind.FAILURE ? change.removed() : List.of(),
        "log %d epoch %d is %s: %s"
            .formatted(change.log(), change.epoch(), change.members(), change.reason()));
  }
}
