package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.TIMEOUT;
import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.fetchFirstLog;
import static io.chainlog.systemtest.support.Clusters.fetchLeader;
import static io.chainlog.systemtest.support.Clusters.fetchWholeChain;
import static io.chainlog.systemtest.support.Clusters.waitForRepair;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.VerifiedLoad;
import io.chainlog.transport.HostPort;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's procedures for lost controllers, under load. */
final class ControllerRepairIT {
  @TempDir Path directory;
  private LocalCluster cluster;
  private VerifiedLoad load;
  private Cli cli;

  @BeforeEach
  void startLoad() {
    cluster = LocalCluster.startCluster(createOptions(directory, 4, 1).build());
    cli = Cli.createCli(cluster);
    load = new VerifiedLoad(cluster);
    load.waitForProgress();
  }

  @AfterEach
  void killCluster() {
    load.close();
    cluster.close();
  }

  @Test
  void replacesLostController() throws IOException {
    LocalProcess lost = cluster.getControllers().getLast();
    lost.killProcess();
    // The new controller takes the lost one's ports, which are known to be free.
    String newPeer = formatPeer("new", lost);
    String peers =
        cluster.getControllers().stream()
            .map(
                controller ->
                    controller.equals(lost) ? newPeer : formatPeer(controller.getId(), controller))
            .collect(Collectors.joining(","));
    Process replacement =
        cli.createProcessBuilder("controller run --id new --data-dir new --peers " + peers)
            .redirectError(directory.resolve("new.log").toFile())
            .start();
    try {
      cli.runCommand(
              "controller replace %s --with %s --yes --timeout 90s"
                  .formatted(lost.getId(), newPeer))
          .assertSuccess();
      assertThat(cluster.fetchStatus().controllers())
          .extracting(ControllerStatus::id)
          .containsExactlyInAnyOrder("controller-0", "controller-1", "new");

      cluster.getControllers().getFirst().killProcess();
      verifyControllersDecide();
    } finally {
      replacement.destroyForcibly().onExit().join();
    }
  }

  @Test
  void restoresMajorityFromOneController() {
    LocalProcess survivor = fetchLeader(cluster);
    cluster.getControllers().forEach(LocalProcess::beginKill);
    cluster.getControllers().forEach(LocalProcess::waitForExit);
    cluster.getControllers().stream()
        .filter(controller -> !controller.equals(survivor))
        .forEach(LocalProcess::deleteData);

    cli.runCommand("controller restore --yes --data-dir " + survivor.getDataDirectory())
        .assertSuccess();
    cluster.getControllers().forEach(LocalProcess::startProcess);

    cluster.waitUntilWhole(TIMEOUT);
    verifyControllersDecide();
  }

  private void verifyControllersDecide() {
    LocalProcess head = fetchWholeChain(cluster).getFirst();
    long epoch = fetchFirstLog(cluster).epoch();
    head.killProcess();
    waitForRepair(cluster, epoch);
    load.verifyHistory();
  }

  private static String formatPeer(String id, LocalProcess controller) {
    return "%s=%s:%d"
        .formatted(
            id, controller.getAddress(), HostPort.parseAddress(controller.getPeerAddress()).port());
  }
}
