package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createWait;
import static io.chainlog.systemtest.support.MixedCluster.Release.CURRENT;
import static io.chainlog.systemtest.support.MixedCluster.Release.PREVIOUS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.launcher.AdminRequestException;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.CommandResult;
import io.chainlog.systemtest.support.KafkaLoad;
import io.chainlog.systemtest.support.MixedCluster;
import io.chainlog.systemtest.support.MixedCluster.Release;
import io.chainlog.systemtest.support.VerifiedLoad;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Rolls a cluster of the previous release to this one and back, as the operations guide describes.
 * The Java client and Kafka's clients run throughout, and after each step both command lines and
 * every node's HTTP API append to another log.
 */
final class UpgradeIT {
  private static final String FINALIZE = "cluster finalize-upgrade --yes";
  private static final int KAFKA_PROGRESS_COUNT = 50;

  /** The payloads that the second log of the topic {@code default} has acknowledged, in order. */
  private final List<String> expectedPayloads = new ArrayList<>();

  private MixedCluster cluster;
  private LocalCluster layout;
  private VerifiedLoad load;
  private KafkaLoad kafkaLoad;

  @Test
  @Timeout(value = 30, unit = MINUTES)
  void upgradesRollsBackAndFinalizesUnderLoad(@TempDir Path directory) throws Exception {
    try (var started =
        new MixedCluster(directory, /* nodeCount= */ 6, /* logCount= */ 2, /* gatewayCount= */ 0)) {
      cluster = started;
      layout = cluster.getLayout();
      cluster.startServers(layout.getProcesses(), PREVIOUS);
      runUntilSuccess(CURRENT, "topic create orders --logs 2 --key-hash murmur2");
      try (var startedLoad = new VerifiedLoad(layout, /* roundIntervalMs= */ 40);
          var startedKafkaLoad =
              new KafkaLoad(
                  layout, "orders", cluster.createKafkaSecuritySettings(), Duration.ofMillis(20))) {
        load = startedLoad;
        kafkaLoad = startedKafkaLoad;
        runStages();
        load.verifyHistory();
        kafkaLoad.verifyHistory();
      }
      for (Release release : Release.values()) {
        assertThat(cluster.getCli(release).runCommand("read --log 1").getLines())
            .isEqualTo(expectedPayloads);
      }
      cluster.assertServersAlive();
    }
  }

  private void runStages() throws Exception {
    kafkaLoad.waitForProgress(KAFKA_PROGRESS_COUNT);

    rollNodes(CURRENT);
    rollControllers(CURRENT);
    changeTopics("upgraded");

    rollNodes(PREVIOUS);
    changeTopics("mixed");
    rollControllers(PREVIOUS);
    assertThat(cluster.getCli(PREVIOUS).runCommand("topic list").getLines())
        .anyMatch(line -> line.contains("upgraded"));

    rollControllers(CURRENT);
    rollNodes(CURRENT);
    finalizeUpgrade();
    changeTopics("finalized");
    assertPreviousReleaseIsRefused();
  }

  private void rollNodes(Release release) throws Exception {
    for (String rack : MixedCluster.RACKS) {
      sendUntilSuccess(
          new AdminRequest.BeginMaintenance("", rack, Duration.ofMinutes(30).toMillis()));
      cluster.stopServers(cluster.listNodes(rack));
      cluster.startServers(cluster.listNodes(rack), release);
      sendUntilSuccess(new AdminRequest.EndMaintenance("", rack));
      if (rack.equals(MixedCluster.RACKS.getFirst())) {
        crashHead();
        checkClients();
        assertFinalizationIsRefused();
      }
    }
    kafkaLoad.waitForProgress(KAFKA_PROGRESS_COUNT);
  }

  /**
   * The leader crashes while one controller, and so perhaps its successor, runs {@code release}.
   */
  private void rollControllers(Release release) throws Exception {
    for (LocalProcess controller : layout.getControllers()) {
      cluster.stopServers(List.of(controller));
      cluster.startServers(List.of(controller), release);
      if (controller.equals(layout.getControllers().getFirst())) {
        crashLeader();
      }
      load.waitForProgress();
    }
    checkClients();
  }

  /** The first two nodes run different releases, and the leader runs either. */
  private void assertFinalizationIsRefused() {
    for (LocalProcess node : layout.getNodes().subList(0, 2)) {
      CommandResult result =
          cluster.getCli(CURRENT).runCommand(FINALIZE + " --bootstrap " + node.getAddress());
      assertThat(result.assertFailure("upgrade").error())
          .containsAnyOf("a server of an earlier release", "without support for version 5");
    }
  }

  private void finalizeUpgrade() throws Exception {
    assertThat(layout.waitUntilWhole(Clusters.TIMEOUT).clusterVersion())
        .isEqualTo(ClusterVersion.RELEASE_1_2);
    runUntilSuccess(CURRENT, FINALIZE);
    crashLeader();
    crashHead();
    checkClients();

    ClusterStatus status = layout.waitUntilWhole(Clusters.TIMEOUT);
    assertThat(status.clusterVersion()).isEqualTo(ClusterVersion.LATEST);
    assertThat(status.nodes())
        .extracting(NodeStatus::latestVersion)
        .containsOnly(ClusterVersion.LATEST);
    assertThat(status.controllers())
        .extracting(ControllerStatus::latestVersion)
        .containsOnly(ClusterVersion.LATEST);
  }

  /** Each directory must stay usable for this release. */
  private void assertPreviousReleaseIsRefused() {
    LocalProcess node = layout.getNodes().getLast();
    cluster.stopServers(List.of(node));
    cluster.runUntilExit(node, PREVIOUS).assertExit("formatVersion=5");
    cluster.startServers(List.of(node), CURRENT);

    LocalProcess controller = layout.getControllers().getLast();
    cluster.stopServers(List.of(controller));
    cluster.runUntilExit(controller, PREVIOUS).assertExit("format version 5");
    cluster.startServers(List.of(controller), CURRENT);
  }

  /** Leaves the records of each kind of topic change in the controllers' log and the catalogs. */
  private void changeTopics(String name) {
    for (String command :
        List.of(
            "create %s-deleted --logs 1",
            "delete %s-deleted --yes", "create %s --logs 1 --retention-size 1GB")) {
      runUntilSuccess(CURRENT, "topic " + command.formatted(name));
    }
  }

  private void crashHead() {
    cluster.crashServer(Clusters.fetchWholeChain(layout).getFirst(), load::waitForProgress);
  }

  private void crashLeader() {
    cluster.crashServer(
        Clusters.fetchLeader(layout), () -> layout.waitUntilWhole(Clusters.TIMEOUT));
  }

  private void checkClients() throws Exception {
    for (Release release : Release.values()) {
      String payload = "cli-" + expectedPayloads.size();
      cluster
          .getCli(release)
          .runCommand("append --log 1 --client-id " + release, payload + "\n")
          .assertSuccess();
      expectedPayloads.add(payload);
      runUntilSuccess(release, "cluster status");
    }
    for (LocalProcess node : layout.getNodes()) {
      String payload = "http-" + expectedPayloads.size();
      var response =
          cluster.sendHttpRequest(
              node,
              "/v1/topics/default/append?log=1&client_id=web&request_id=" + expectedPayloads.size(),
              payload);
      assertThat(response.statusCode()).as("%s answers %s", node, response.body()).isEqualTo(200);
      expectedPayloads.add(payload);
    }
    kafkaLoad.waitForProgress(KAFKA_PROGRESS_COUNT);
  }

  private void sendUntilSuccess(AdminRequest request) {
    createWait(request.toString())
        .failFast(cluster::assertServersAlive)
        .ignoreException(AdminRequestException.class)
        .until(
            () ->
                layout.getAdminClient().sendRequest(request, AdminResponse.Result.class).applied());
  }

  private void runUntilSuccess(Release release, String command) {
    createWait(command)
        .failFast(cluster::assertServersAlive)
        .untilAsserted(() -> cluster.getCli(release).runCommand(command).assertSuccess());
  }
}
