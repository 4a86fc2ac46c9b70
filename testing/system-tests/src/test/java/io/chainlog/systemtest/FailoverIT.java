package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.TIMEOUT;
import static io.chainlog.systemtest.support.Clusters.copyDirectory;
import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static io.chainlog.systemtest.support.Clusters.fetchFirstLog;
import static io.chainlog.systemtest.support.Clusters.fetchLeader;
import static io.chainlog.systemtest.support.Clusters.fetchWholeChain;
import static io.chainlog.systemtest.support.Clusters.waitForRepair;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.CommandResult;
import io.chainlog.systemtest.support.VerifiedLoad;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Process and disk failures under load. Each test ends with a check of the whole history. */
final class FailoverIT {
  @TempDir Path directory;
  private LocalCluster cluster;
  private VerifiedLoad load;

  @BeforeEach
  void startLoad() {
    cluster = LocalCluster.startCluster(createOptions(directory, 4, 1).build());
    load = new VerifiedLoad(cluster);
    load.waitForProgress();
  }

  @AfterEach
  void killCluster() {
    load.close();
    cluster.close();
  }

  @Test
  void replacesKilledHeadMiddleAndTailAndSurvivesLeaderCrash() {
    for (int memberIndex = 0; memberIndex < 3; memberIndex++) {
      LocalProcess member = fetchWholeChain(cluster).get(memberIndex);
      long epoch = fetchFirstLog(cluster).epoch();
      member.killProcess();
      load.waitForProgress();
      waitForRepair(cluster, epoch);
      assertThat(fetchWholeChain(cluster)).hasSize(3).doesNotContain(member);
      member.startProcess();
    }

    LocalProcess leader = fetchLeader(cluster);
    leader.killProcess();
    load.waitForProgress();
    assertThat(fetchLeader(cluster)).isNotSameAs(leader);

    load.verifyHistory();
  }

  @Test
  void keepsEveryAcknowledgedEntryWhenAllProcessesAreKilled() {
    for (int round = 0; round < 2; round++) {
      cluster.killCluster();
      cluster.getProcesses().forEach(LocalProcess::startProcess);
      load.waitForProgress();
    }

    load.verifyHistory();
  }

  @Test
  void leavesPausedHeadThatKeepsItsConnectionsOpen() {
    LocalProcess head = fetchWholeChain(cluster).getFirst();
    head.pauseProcess();
    load.waitForProgress();
    head.resumeProcess();

    load.verifyHistory();
  }

  @Test
  void catchesUpWipedAndRolledBackNodes() throws IOException {
    LocalProcess spare = findSpare();
    spare.killProcess();
    LocalProcess wiped = fetchWholeChain(cluster).getFirst();
    long epoch = fetchFirstLog(cluster).epoch();
    wiped.killProcess();
    wiped.deleteData();
    wiped.startProcess();
    waitForRepair(cluster, epoch);

    LocalProcess rolledBack = fetchWholeChain(cluster).getFirst();
    Path oldDisk = directory.resolve("old-disk");
    epoch = fetchFirstLog(cluster).epoch();
    rolledBack.killProcess();
    copyDirectory(rolledBack.getDataDirectory(), oldDisk);
    rolledBack.startProcess();
    waitForRepair(cluster, epoch);
    load.waitForProgress();

    // With the whole chain down, only recovery can tell that one disk is old.
    List<LocalProcess> chain = fetchWholeChain(cluster);
    assertThat(chain).contains(wiped, rolledBack);
    chain.forEach(LocalProcess::killProcess);
    rolledBack.deleteData();
    copyDirectory(oldDisk, rolledBack.getDataDirectory());
    rolledBack.startProcess();
    createWait("a waiting log")
        .ignoreExceptions()
        .until(() -> fetchFirstLog(cluster).state() == LogStatus.State.WAITING);
    chain.forEach(LocalProcess::startProcess);

    load.verifyHistory();
  }

  @Test
  void losesNothingInRollingRestart() {
    Cli cli = Cli.createCli(cluster);
    for (LocalProcess node : cluster.getNodes()) {
      createWait("a safe stop of " + node.getId()).until(() -> checkSafeToStop(cli, node));
      node.stopProcess();
      load.waitForProgress();
      node.startProcess();
    }
    for (LocalProcess controller : cluster.getControllers()) {
      controller.stopProcess();
      controller.startProcess();
      cluster.waitUntilWhole(TIMEOUT);
    }

    load.verifyHistory();
  }

  /** Accepts a refusal only if the whole chain was reconfigured meanwhile, as on a busy machine. */
  private boolean checkSafeToStop(Cli cli, LocalProcess node) {
    long wholeEpoch = cluster.waitUntilWhole(TIMEOUT).logs().getFirst().epoch();
    CommandResult result = cli.runCommand("node safe-to-stop " + node.getId());
    if (result.status() != 0 && fetchFirstLog(cluster).epoch() != wholeEpoch) {
      return false;
    }
    result.assertSuccess();
    return true;
  }

  @Test
  void restoresLogFromLastMemberAfterOthersAreDeclaredLost() {
    Cli cli = Cli.createCli(cluster);
    List<LocalProcess> chain = fetchWholeChain(cluster);
    // An epoch can start between two kills. In this order each has the tail and none has the spare.
    findSpare().killProcess();
    chain.forEach(LocalProcess::beginKill);
    chain.forEach(LocalProcess::waitForExit);
    cluster.getNodes().stream()
        .filter(node -> !chain.subList(0, 2).contains(node))
        .forEach(LocalProcess::startProcess);
    createWait("status names the command")
        .untilAsserted(
            () ->
                cli.runCommand("cluster status")
                    .assertFailure("WAITING", "chainlog node declare-lost"));

    for (LocalProcess lost : chain.subList(0, 2)) {
      cli.runCommand("node declare-lost " + lost.getId() + " --yes").assertSuccess();
    }
    // The one restarted disk could be an old image, so the operator must state that it is current.
    createWait("status names the choice")
        .untilAsserted(
            () ->
                cli.runCommand("cluster status")
                    .assertFailure("only the restarted disk", "chainlog log resume"));
    cli.runCommand("log resume --all --yes").assertSuccess();
    load.waitForProgress();
    chain.getFirst().deleteData();
    chain.getFirst().startProcess();

    load.verifyHistory();
  }

  private LocalProcess findSpare() {
    List<LocalProcess> chain = fetchWholeChain(cluster);
    return cluster.getNodes().stream()
        .filter(node -> !chain.contains(node))
        .findAny()
        .orElseThrow();
  }
}
