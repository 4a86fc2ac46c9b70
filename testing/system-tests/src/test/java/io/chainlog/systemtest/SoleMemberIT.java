package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createOptions;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Topics whose appends can commit on one disk. */
final class SoleMemberIT {
  @TempDir Path directory;

  @Test
  void selectsMinimumOfOneOnlyOnExplicitRequest() throws Exception {
    var options = createOptions(directory, 3, 1).setControllerCount(1).setServesKafka(true);
    try (var cluster = LocalCluster.startCluster(options.build());
        Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getKafkaBootstrap()))) {
      Cli cli = Cli.createCli(cluster);

      admin
          .createTopics(
              List.of(
                  new NewTopic("factor", 1, (short) 1),
                  new NewTopic("insync", 1, (short) 3).configs(Map.of("min.insync.replicas", "1"))))
          .all()
          .get();
      cli.runCommand("topic create single --logs 1 --chain-length 1")
          .assertFailure("--min-chain-length 1");
      cli.runCommand("topic set-chain-length default 1 --yes")
          .assertFailure("--min-chain-length 1");
      cli.runCommand("topic create single --logs 1 --chain-length 1 --min-chain-length 1")
          .assertSuccess();

      assertThat(cli.runCommand("topic list --json").parseJsonLines())
          .extracting(
              topic ->
                  "%s %s %s"
                      .formatted(
                          topic.get("name").asString(),
                          topic.get("chain_length"),
                          topic.get("min_chain_length")))
          .containsExactlyInAnyOrder("default 3 2", "factor 2 2", "insync 3 2", "single 1 1");
    }
  }

  @Test
  void resumesMovedFilesAfterShutdownAndWaitsForOperatorAfterCrash() throws IOException {
    Path clusterDirectory = directory.resolve("cluster");
    Path image = directory.resolve("image");
    var options = createOptions(clusterDirectory, 1, 1).setControllerCount(1);
    try (var cluster = LocalCluster.startCluster(options.build())) {
      Cli cli = Cli.createCli(cluster);
      LocalProcess node = cluster.getNodes().getFirst();
      assertThat(appendEntry(cli)).isZero();
      node.stopProcess();
      Clusters.copyDirectory(node.getDataDirectory(), image);
      node.deleteData();
      Clusters.copyDirectory(image, node.getDataDirectory());
      node.startProcess();
      assertThat(appendEntry(cli)).isOne();

      cluster.getControllers().getFirst().killProcess();
      node.killProcess();
      assertThat(cli.runCommand("cluster start --dir " + clusterDirectory).assertSuccess().error())
          .contains("chainlog log resume --all --yes");
      cli.runCommand("log resume --all --yes").assertSuccess();
      assertThat(appendEntry(cli)).isEqualTo(2);
      cli.runCommand("cluster stop --dir " + clusterDirectory).assertSuccess();
    }
  }

  private static long appendEntry(Cli cli) {
    return cli.runCommand("append --log 0 --json --timeout 60s", "entry\n")
        .parseJson()
        .get("offset")
        .asLong();
  }
}
