package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createInput;
import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fourth node gets its share of the only topic with entries, not only of the empty ones. */
final class RebalanceIT {
  private static final String NEW_NODE = "node-3";
  private static final int LOG_COUNT = 4;

  @TempDir Path directory;

  @Test
  void givesNewNodeItsShareOfTopicWithEntries() {
    try (var cluster =
        LocalCluster.startCluster(createOptions(directory, 4, 1).setControllerCount(1).build())) {
      Cli cli = Cli.createCli(cluster);
      cli.runCommand("node drain " + NEW_NODE + " --yes").assertSuccess();
      cli.runCommand("topic create returns --logs 7").assertSuccess();
      cli.runCommand("topic create parcels --logs " + LOG_COUNT).assertSuccess();
      for (int log = 0; log < LOG_COUNT; log++) {
        cli.runCommand("append --topic parcels --log " + log, createInput(2000)).assertSuccess();
      }
      createWait("the nodes' reports of their processors")
          .until(
              () ->
                  cluster.fetchStatus().nodes().stream()
                      .allMatch(node -> node.utilization().coreCount() > 0));
      cli.runCommand("node undrain " + NEW_NODE).assertSuccess();

      createWait("a share of the parcels on the new node")
          .pollInterval(Duration.ofSeconds(1))
          .until(
              () -> {
                cli.runCommand("cluster rebalance --yes").assertSuccess();
                return countParcelReplicas(cluster.waitUntilWhole(Clusters.TIMEOUT))
                    >= LOG_COUNT - 2;
              });
      assertThat(cli.runCommand("cluster status").output()).containsPattern("\\d+% of \\d+");
    }
  }

  private static long countParcelReplicas(ClusterStatus status) {
    return status.logs().stream()
        .filter(log -> log.topic().equals("parcels"))
        .filter(log -> log.members().stream().anyMatch(member -> member.node().equals(NEW_NODE)))
        .count();
  }
}
