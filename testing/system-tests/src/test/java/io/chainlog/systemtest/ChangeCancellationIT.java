package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createOptions;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.ChangeId;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.CommandResult;
import io.chainlog.systemtest.support.InterceptingProxy;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes whose response does not arrive. */
final class ChangeCancellationIT {
  @Test
  void repeatsChangeWhoseResponseIsLostAndAppliesItOnce(@TempDir Path directory) throws Exception {
    var options = createOptions(directory, 3, 1).setControllerCount(1);
    var hasLostResponse = new AtomicBoolean();
    try (var cluster = LocalCluster.startCluster(options.build());
        var proxy =
            new InterceptingProxy(
                cluster.getBootstrap().getFirst(),
                _ -> {},
                response ->
                    response.contains("\"applied\":true") && !hasLostResponse.getAndSet(true))) {
      Cli cli = Cli.createCli(cluster);
      cli.runCommand("topic create parcels --logs 1").getLines();

      // A second execution would fail, because the topic no longer exists.
      CommandResult result =
          cli.withVariable("CHAINLOG_BOOTSTRAP", proxy.getAddress())
              .runCommand("topic delete parcels --yes --timeout 90s");

      assertThat(hasLostResponse).isTrue();
      assertThat(result.status()).as(result.error()).isZero();
      assertThat(cli.runCommand("topic list").output()).doesNotContain("parcels");
    }
  }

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
