package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static io.chainlog.systemtest.support.Clusters.fetchWholeChain;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.VerifiedLoad;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every process is killed under load, and not every node starts again. */
final class DeadNodeRestartIT {
  @TempDir Path directory;
  private LocalCluster cluster;
  private VerifiedLoad load;

  @BeforeEach
  void startLoad() {
    cluster = LocalCluster.startCluster(createOptions(directory, 5, 1).build());
    load = new VerifiedLoad(cluster);
    load.waitForProgress();
  }

  @AfterEach
  void killCluster() {
    load.close();
    cluster.close();
  }

  @Test
  void resumesOnRequestWithoutDeclaringDeadNodesLost() {
    Cli cli = Cli.createCli(cluster);
    List<LocalProcess> chain = fetchWholeChain(cluster);
    LocalProcess spare =
        cluster.getNodes().stream().filter(node -> !chain.contains(node)).findAny().orElseThrow();
    LocalProcess member = chain.getFirst();
    restartWithout(List.of(spare, member));
    createWait("status names the member and the command")
        .untilAsserted(
            () ->
                cli.runCommand("cluster status")
                    .assertFailure(member.getId(), spare.getId(), "log resume --all"));
    cli.runCommand("log resume").assertFailure("--log", "--all");
    assertThat(cli.runCommand("log resume --all").assertSuccess().toString())
        .contains("resumes from", "Preview only");
    cli.runCommand("log resume --all --yes").assertSuccess();
    load.waitForProgress();

    assertThat(cluster.fetchStatus().nodes())
        .noneMatch(node -> node.state() == NodeStatus.State.LOST);
    List.of(spare, member).forEach(LocalProcess::startProcess);
    load.verifyHistory();
  }

  private void restartWithout(List<LocalProcess> deadNodes) {
    // Controllers that outlive a member would replace it.
    cluster.getControllers().forEach(LocalProcess::killProcess);
    cluster.killCluster();
    cluster.getProcesses().stream()
        .filter(process -> !deadNodes.contains(process))
        .forEach(LocalProcess::startProcess);
  }
}
