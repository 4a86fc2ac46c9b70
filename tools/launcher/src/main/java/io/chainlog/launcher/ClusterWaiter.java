package io.chainlog.launcher;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.NodeStatus;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;

/** Waits for states of a cluster, all within one timeout. */
final class ClusterWaiter {
  /** Also the deadline after which the controllers refuse a change. */
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** How long a start waits for whole chains once they accept appends. A copy may take hours. */
  private static final Duration WHOLE_GRACE_PERIOD = Duration.ofSeconds(10);

  private final ChainlogClient client;
  private final AdminClient admin;
  private final List<LocalProcess> requiredProcesses;
  private final Duration timeout;
  private final long deadlineNs;

  /** Each wait fails as soon as one of {@code requiredProcesses} exits. */
  ClusterWaiter(ChainlogClient client, List<LocalProcess> requiredProcesses, Duration timeout) {
    this.client = client;
    this.admin = new AdminClient(client, ADMIN_TIMEOUT);
    this.requiredProcesses = requiredProcesses;
    this.timeout = timeout;
    this.deadlineNs = System.nanoTime() + timeout.toNanos();
  }

  /** Creates the topic once all nodes have registered, so that its replicas are spread evenly. */
  void createDefaultTopic(ClusterLayout layout) {
    waitForStatus(
        status -> {
          if (status.logs().stream()
              .anyMatch(
                  log ->
                      log.topic().equals(LocalCluster.DEFAULT_TOPIC)
                          || LocalCluster.awaitsOperator(log))) {
            return Optional.empty();
          }
          long upCount =
              status.nodes().stream().filter(n -> n.state() == NodeStatus.State.UP).count();
          if (upCount < layout.nodeCount()) {
            return Optional.of("%d of %d nodes are up".formatted(upCount, layout.nodeCount()));
          }
          if (layout.logCount() == 0) {
            return Optional.empty();
          }
          int chainLength = layout.chainLength();
          admin.sendRequest(
              new AdminRequest.CreateTopic(
                  LocalCluster.DEFAULT_TOPIC,
                  layout.logCount(),
                  chainLength,
                  Math.min(2, chainLength),
                  0,
                  0),
              AdminResponse.Result.class);
          return Optional.empty();
        });
  }

  /** A node without a replica delays no other wait. */
  void waitUntilListening(List<LocalProcess> nodes) {
    waitForStatus(
        _ ->
            nodes.stream()
                .filter(node -> !isListening(node))
                .findFirst()
                .map(node -> node.getId() + " does not listen yet"));
  }

  void waitUntilRegistered(List<LocalProcess> gateways) {
    waitForStatus(
        status ->
            gateways.stream()
                .filter(
                    gateway ->
                        !isListening(gateway)
                            || status.gateways().stream()
                                .noneMatch(listed -> listed.id().equals(gateway.getId())))
                .findFirst()
                .map(gateway -> gateway.getId() + " has not registered yet"));
  }

  /** Skips the logs that wait for a command, which needs the cluster to keep running. */
  void waitUntilWritable() {
    waitForStatus(
        status ->
            describeLog(
                status,
                log ->
                    log.state() == LogStatus.State.WAITING && !LocalCluster.awaitsOperator(log)));
    long graceEndNs = System.nanoTime() + WHOLE_GRACE_PERIOD.toNanos();
    waitForStatus(
        status ->
            System.nanoTime() - graceEndNs > 0 ? Optional.empty() : describeBrokenLog(status));
    // A latest-offset query passes a read barrier, which every member must answer.
    waitForStatus(
        status -> {
          status.logs().stream()
              .filter(log -> !LocalCluster.awaitsOperator(log))
              .map(log -> client.getLatestOffset(new LogName(log.topic(), log.log())))
              .toList()
              .forEach(ClientFutures::awaitResult);
          return Optional.empty();
        });
  }

  ClusterStatus waitUntilWhole() {
    return waitForStatus(ClusterWaiter::describeBrokenLog);
  }

  /** Polls until {@code findBlocker} returns no reason to wait. */
  private ClusterStatus waitForStatus(Function<ClusterStatus, Optional<String>> findBlocker) {
    while (true) {
      requiredProcesses.forEach(ClusterWaiter::checkRunning);
      Optional<String> blocker;
      long intervalMs = POLL_INTERVAL.toMillis();
      try {
        ClusterStatus status = admin.fetchStatus();
        intervalMs = status.computePollIntervalMs(intervalMs);
        blocker = findBlocker.apply(status);
        if (blocker.isEmpty()) {
          return status;
        }
      } catch (AdminRequestException e) {
        if (e.getCode() == AdminResponse.Code.INVALID_ARGUMENT) {
          throw e;
        }
        blocker = Optional.of(String.valueOf(e.getMessage()));
      } catch (ChainlogException e) {
        blocker = Optional.of(String.valueOf(e.getMessage()));
      }
      if (System.nanoTime() - deadlineNs > 0) {
        throw new LauncherException(
            "the cluster is not ready after %d s: %s"
                .formatted(timeout.toSeconds(), blocker.get()));
      }
      LockSupport.parkNanos(Duration.ofMillis(intervalMs).toNanos());
    }
  }

  private static Optional<String> describeBrokenLog(ClusterStatus status) {
    return describeLog(status, log -> log.state() != LogStatus.State.WHOLE);
  }

  private static Optional<String> describeLog(ClusterStatus status, Predicate<LogStatus> filter) {
    return status.logs().stream()
        .filter(filter)
        .findFirst()
        .map(
            log ->
                "log %s/%d is %s: %s"
                    .formatted(log.topic(), log.log(), log.state(), log.waitReason()));
  }

  private static boolean isListening(LocalProcess node) {
    URI address = URI.create("http://" + node.getHttpAddress());
    try (var _ = new Socket(address.getHost(), address.getPort())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static void checkRunning(LocalProcess process) {
    if (!process.isRunning()) {
      throw new LauncherException(
          "%s exited: %s (see %s)"
              .formatted(process.getId(), process.readLastLogLine(), process.getLogFile()));
    }
  }
}
