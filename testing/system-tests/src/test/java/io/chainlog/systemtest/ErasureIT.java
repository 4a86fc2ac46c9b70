package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createInput;
import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a deleted topic leaves on the nodes' disks. */
final class ErasureIT {
  private static final String SECRET = "address-of-a-customer";
  private static final int KEPT_ENTRY_COUNT = 1000;

  @Test
  void erasesEntriesFromSharedFilesOfIdleAndReturningNodes(@TempDir Path directory)
      throws IOException {
    var options = createOptions(directory, 3, 1).setControllerCount(1);
    try (var cluster = LocalCluster.startCluster(options.build())) {
      Cli cli = Cli.createCli(cluster);
      cli.runCommand("topic create customers --logs 1").assertSuccess();
      cli.runCommand("append --topic customers --log 0", SECRET + "\n").assertSuccess();
      cli.runCommand("append --log 0", createInput(KEPT_ENTRY_COUNT)).assertSuccess();
      LocalProcess absentNode = cluster.getNodes().getLast();
      absentNode.killProcess();
      assertThat(containsSecret(absentNode)).isTrue();

      cli.runCommand("topic delete customers --yes").assertSuccess();
      absentNode.startProcess();

      for (LocalProcess node : cluster.getNodes()) {
        createWait("the erasure on " + node.getId())
            .ignoreException(NoSuchFileException.class)
            .until(() -> !containsSecret(node));
      }
      assertThat(cli.runCommand("read --log 0 --from 0").getLines())
          .isEqualTo(createInput(KEPT_ENTRY_COUNT).lines().toList());
    }
  }

  private static boolean containsSecret(LocalProcess node) throws IOException {
    try (Stream<Path> paths = Files.list(node.getDataDirectory())) {
      for (Path path : paths.filter(each -> !each.toString().endsWith("reserve")).toList()) {
        if (Files.readString(path, ISO_8859_1).contains(SECRET)) {
          return true;
        }
      }
    }
    return false;
  }
}
