package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.systemtest.support.Cli;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a finalized upgrade allows in a checkpoint topic of release 1.0.0. */
final class CheckpointUpgradeIT {
  private static final String FIXTURE = "src/test/fixtures/plain-checkpoint-entry/1.0.0.tar.gz";
  private static final LogName LOG = new LogName("checkpoints", 0);

  @Test
  void deletesACheckpointAndKeepsAPlainEntryAtItsOffset(@TempDir Path directory)
      throws IOException {
    var unpack = new ProcessBuilder("tar", "-xzf", FIXTURE, "-C", directory.toString());
    assertThat(Cli.waitForExit(unpack.start())).isZero();
    try (var cluster =
            LocalCluster.startCluster(
                createOptions(directory, 1, 1).setControllerCount(1).build());
        var client = ChainlogClient.connect(cluster.createClientOptions().build(), "reader")) {
      Cli cli = Cli.createCli(cluster);
      cli.runCommand("checkpoint delete billing --yes").assertFailure("finalize-upgrade");

      createWait("the finalization")
          .until(() -> cli.runCommand("cluster finalize-upgrade --yes").status() == 0);
      createWait("the deletion")
          .until(() -> cli.runCommand("checkpoint delete billing --yes").status() == 0);
      cli.runCommand(
              "append --topic checkpoints --log 0 --client-id busy:default:0:0",
              "2\n".repeat(10_100))
          .assertSuccess();
      Path logFile = cluster.getNodes().getFirst().getLogFile();
      createWait("the refused compaction")
          .until(() -> Files.readString(logFile).contains("an entry that is not a checkpoint"));

      LogEntry entry = client.read(LOG, 0, 1).join().entries().getFirst();
      assertThat(entry.getClientId()).isEqualTo("truck");
      assertThat(entry.getPayload()).asString().isEqualTo("plain");
    }
  }
}
