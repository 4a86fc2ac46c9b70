package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.TIMEOUT;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static io.chainlog.systemtest.support.MixedCluster.Release.CURRENT;
import static io.chainlog.systemtest.support.MixedCluster.Release.PREVIOUS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.KafkaLoad;
import io.chainlog.systemtest.support.MixedCluster;
import io.chainlog.systemtest.support.MixedCluster.Release;
import io.chainlog.systemtest.support.VerifiedLoad;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rolls a secured cluster with gateways and an archiver forward, back and forward, under load. */
final class GatewayUpgradeIT {
  private static final String FINALIZE = "cluster finalize-upgrade --yes";

  @TempDir Path directory;
  private MixedCluster cluster;
  private LocalCluster layout;
  private VerifiedLoad load;
  private KafkaLoad kafkaLoad;
  private Process archiver;

  @AfterEach
  void killArchiver() {
    if (archiver != null) {
      archiver.destroyForcibly().onExit().join();
    }
  }

  @Test
  @Timeout(value = 30, unit = MINUTES)
  void keepsItsClientsAndItsArchive() throws Exception {
    String url = directory.resolve("archive").toUri().toString();
    try (var started =
        new MixedCluster(directory, /* nodeCount= */ 3, /* logCount= */ 1, /* gatewayCount= */ 2)) {
      cluster = started;
      layout = cluster.getLayout();
      cluster.startServers(layout.getProcesses(), PREVIOUS);
      runUntilSuccess(PREVIOUS, "topic create orders --logs 2");
      runUntilSuccess(PREVIOUS, "topic set-archive default %s --yes".formatted(url));
      try (var startedLoad = new VerifiedLoad(layout, /* roundIntervalMs= */ 100);
          var startedKafkaLoad =
              new KafkaLoad(
                  layout, "orders", cluster.createKafkaSecuritySettings(), Duration.ofMillis(50))) {
        load = startedLoad;
        kafkaLoad = startedKafkaLoad;
        runStages();
        load.verifyHistory();
        kafkaLoad.verifyHistory();
      }

      waitUntilArchived();
      Cli cli = cluster.getCli(CURRENT);
      cli.runCommand("archive verify").assertSuccess();
      assertThat(cli.runCommand("read --log 0 --archive " + url).getLines())
          .isNotEmpty()
          .isEqualTo(cli.runCommand("read --log 0").getLines());
      cluster.assertServersAlive();
    }
  }

  /** Each kind of server runs each release beside the other kinds' other release. */
  private void runStages() throws Exception {
    replaceArchiver(PREVIOUS);

    rollServers(layout.getGateways(), CURRENT);
    replaceArchiver(CURRENT);
    rollServers(layout.getNodes(), CURRENT);
    rollServers(layout.getControllers(), CURRENT);

    rollServers(layout.getGateways(), PREVIOUS);
    replaceArchiver(PREVIOUS);
    createWait("the refusal of the finalization")
        .untilAsserted(
            () ->
                cluster
                    .getCli(CURRENT)
                    .runCommand("cluster finalize-upgrade")
                    .assertFailure(
                        "version %d: gateway-0, gateway-1".formatted(ClusterVersion.LATEST)));
    rollServers(layout.getControllers(), PREVIOUS);
    rollServers(layout.getNodes(), PREVIOUS);

    rollServers(layout.getProcesses(), CURRENT);
    runUntilSuccess(CURRENT, FINALIZE);
    replaceArchiver(CURRENT);
    cluster.crashServer(Clusters.fetchWholeChain(layout).getFirst(), load::waitForProgress);
    assertThat(layout.waitUntilWhole(TIMEOUT).clusterVersion()).isEqualTo(ClusterVersion.LATEST);
  }

  private void rollServers(List<LocalProcess> servers, Release release) throws Exception {
    for (LocalProcess server : servers) {
      cluster.stopServers(List.of(server));
      cluster.startServers(List.of(server), release);
      layout.waitUntilWhole(TIMEOUT);
    }
    load.waitForProgress();
    kafkaLoad.waitForProgress(20);
  }

  private void replaceArchiver(Release release) throws IOException {
    killArchiver();
    archiver =
        cluster
            .getCli(release)
            .createProcessBuilder("archive run --interval 1s")
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(directory.resolve("archiver.log").toFile()))
            .start();
    load.waitForProgress();
    waitUntilArchived();
  }

  private void waitUntilArchived() {
    long endOffset =
        cluster
            .getCli(CURRENT)
            .runCommand("latest --log 0 --json")
            .parseJson()
            .get("offset")
            .asLong();
    createWait("an archive up to offset " + endOffset)
        .until(
            () ->
                layout.fetchStatus().archives().stream()
                    .filter(archive -> archive.topic().name().equals(LocalCluster.DEFAULT_TOPIC))
                    .anyMatch(archive -> archive.logs().getFirst().archivedOffset() >= endOffset));
  }

  private void runUntilSuccess(Release release, String command) {
    createWait(command)
        .failFast(cluster::assertServersAlive)
        .untilAsserted(() -> cluster.getCli(release).runCommand(command).assertSuccess());
  }
}
