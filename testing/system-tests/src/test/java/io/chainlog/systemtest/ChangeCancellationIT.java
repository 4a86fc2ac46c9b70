package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createOptions;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.ChangeId;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The command that a timed-out change advises. */
final class ChangeCancellationIT {
  @Test
  void givesFinalAnswerAfterUnknownOutcome(@TempDir Path directory) {
    var options = createOptions(directory, 3, 1).setControllerCount(1);
    try (var cluster = LocalCluster.startCluster(options.build())) {
      Cli cli = Cli.createCli(cluster);
      // A raised limit is confirmed only once half of the nodes have stored it.
      cluster.getNodes().subList(1, 3).forEach(LocalProcess::killProcess);
      String error =
          cli.runCommand("topic set-retention default --retention-size 0 --yes --timeout 5s")
              .assertFailure("the outcome is unknown", "chainlog cluster cancel-change ")
              .error();

      String advisedCommand = error.substring(error.lastIndexOf("cluster cancel-change")).strip();
      assertThat(cli.runCommand(advisedCommand).getLines().getFirst()).contains("was applied");
      String unsentId = new ChangeId(1, 42).formatId();
      assertThat(cli.runCommand("cluster cancel-change --json " + unsentId).output())
          .contains("\"applied\":false", "never will be");
      cli.runCommand(advisedCommand.replace("change ", "change 1")).assertFailure("checksum");
    }
  }
}
