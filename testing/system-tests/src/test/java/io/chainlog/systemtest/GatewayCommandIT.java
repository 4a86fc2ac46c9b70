package io.chainlog.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator's commands say about gateways. */
final class GatewayCommandIT {
  @TempDir Path directory;

  @Test
  void refusesToCompareThroughGatewaysAndNamesOnlyAKilledOne() throws Exception {
    try (var cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 1, 1)
                .setControllerCount(1)
                .setGatewayCount(2)
                .build())) {
      Clusters.createWait("both gateways")
          .until(() -> cluster.fetchStatus().gateways().size() == 2);
      var comparison =
          Cli.createCli(cluster)
              .runCommand(
                  "log compare --log 0 --bootstrap "
                      + String.join(",", cluster.getGatewayBootstrap()));
      comparison.assertFailure("the nodes' addresses");

      LocalProcess stopped = cluster.getGateways().getFirst();
      LocalProcess killed = cluster.getGateways().getLast();
      stopped.stopProcess();
      killed.killProcess();

      String warnings =
          Clusters.createWait("the warning")
              .until(
                  () -> cluster.fetchStatus().warnings().toString(),
                  text -> text.contains(killed.getId()));
      assertThat(warnings).doesNotContain(stopped.getId());
    }
  }
}
