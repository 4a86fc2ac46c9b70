package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.TIMEOUT;
import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static io.chainlog.systemtest.support.Clusters.fetchLeader;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.VerifiedLoad;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whole sites fail under load, and no operator acts. Each has two nodes and one controller. */
final class SiteLossIT {
  private static final List<String> SITES = List.of("east", "west", "north");

  @TempDir Path directory;
  private LocalCluster cluster;
  private VerifiedLoad load;

  @BeforeEach
  void startLoad() {
    cluster = LocalCluster.startCluster(createOptions(directory, 6, 1).setSites(SITES).build());
    load = new VerifiedLoad(cluster);
    load.waitForProgress();
  }

  @AfterEach
  void killCluster() {
    load.close();
    cluster.close();
  }

  @Test
  void keepsEveryAcknowledgedEntryWhileSitesFailInTurn() {
    createWait("the controllers' sites")
        .until(
            () ->
                cluster.fetchStatus().controllers().stream()
                    .map(ControllerStatus::site)
                    .toList()
                    .containsAll(SITES));
    int firstIndex = SITES.indexOf(cluster.getSite(fetchLeader(cluster)));

    List<LocalProcess> destroyed = listProcesses(SITES.get(firstIndex));
    destroyed.forEach(LocalProcess::killProcess);
    destroyed.forEach(LocalProcess::deleteData);
    load.waitForProgress();
    destroyed.forEach(LocalProcess::startProcess);
    waitUntilChainSpansAllSites();

    List<LocalProcess> silent = listProcesses(SITES.get((firstIndex + 1) % 3));
    silent.forEach(LocalProcess::pauseProcess);
    load.waitForProgress();
    silent.forEach(LocalProcess::resumeProcess);
    waitUntilChainSpansAllSites();

    String lastSite = SITES.get((firstIndex + 2) % 3);
    List<LocalProcess> otherNodes =
        cluster.getNodes().stream()
            .filter(node -> !cluster.getSite(node).equals(lastSite))
            .toList();
    List<LocalProcess> lastNodes =
        cluster.getNodes().stream().filter(node -> !otherNodes.contains(node)).toList();
    otherNodes.forEach(LocalProcess::pauseProcess);
    createWait("a log that waits for a second site")
        .ignoreExceptions()
        .during(Duration.ofSeconds(2))
        .until(
            () -> cluster.fetchStatus().logs().getFirst().waitReason().contains("min_sites is 2"));
    lastNodes.forEach(LocalProcess::killProcess);
    lastNodes.forEach(LocalProcess::deleteData);
    otherNodes.forEach(LocalProcess::resumeProcess);
    load.waitForProgress();
    lastNodes.forEach(LocalProcess::startProcess);

    load.verifyHistory();
    assertThat(cluster.fetchStatus().changes())
        .filteredOn(change -> change.kind() != Reconfiguration.Kind.FENCE)
        .isNotEmpty()
        .allMatch(change -> countSites(change.members()) >= 2);
    assertThat(Cli.createCli(cluster).runCommand("cluster status").output()).contains(SITES);
  }

  private List<LocalProcess> listProcesses(String site) {
    return cluster.getProcesses().stream()
        .filter(process -> cluster.getSite(process).equals(site))
        .toList();
  }

  private long countSites(List<String> nodeIds) {
    return nodeIds.stream().map(cluster::getProcess).map(cluster::getSite).distinct().count();
  }

  private void waitUntilChainSpansAllSites() {
    createWait("a whole chain in three sites, and all controllers")
        .until(
            () -> {
              ClusterStatus status = cluster.waitUntilWhole(TIMEOUT);
              List<LogStatus.Replica> members = status.logs().getFirst().members();
              return countSites(members.stream().map(LogStatus.Replica::node).toList()) == 3
                  && status.controllers().stream().allMatch(ControllerStatus::up);
            });
  }
}
