package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.TIMEOUT;
import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static io.chainlog.systemtest.support.Clusters.fetchFirstLog;
import static io.chainlog.systemtest.support.Clusters.fetchLeader;
import static io.chainlog.systemtest.support.Clusters.fetchWholeChain;
import static io.chainlog.systemtest.support.Clusters.waitForRepair;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.CommandResult;
import io.chainlog.systemtest.support.VerifiedLoad;
import io.chainlog.transport.HostPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The runbook's procedures for lost controllers, under load. */
final class ControllerRepairIT {
  private static final String ADOPT_COMMAND = "controller adopt-node-state --current-disks --yes";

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesLostController(boolean startsLate) throws IOException {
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
    Supplier<CommandResult> runReplacement =
        () ->
            cli.runCommand(
                "controller replace %s --with %s --yes --timeout 90s"
                    .formatted(lost.getId(), newPeer));
    if (startsLate) {
      var result = CompletableFuture.supplyAsync(runReplacement, Thread::startVirtualThread);
      // A node limits the deadline of other admin requests to 5 s.
      assertThatThrownBy(() -> result.get(7, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
      runReplacement = result::join;
    }
    Process replacement =
        cli.createProcessBuilder("controller run --id new --data-dir new --peers " + peers)
            .redirectError(directory.resolve("new.log").toFile())
            .start();
    try {
      runReplacement.get().assertSuccess();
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
    restoreControllers(fetchLeader(cluster));

    cluster.waitUntilWhole(TIMEOUT);
    verifyControllersDecide();
  }

  @Test
  void keepsTopicAndAdvisesNoLossAfterRestoreFromStaleController() {
    try (var client = connectClient()) {
      restoreControllers(createTopicWithoutOneController(client));
      waitForPolls();
      assertThat(cli.runCommand("cluster status").assertFailure("adopt-node-state").toString())
          .doesNotContain("declare-lost");
      LocalProcess node = cluster.getNodes().getFirst();
      cli.runCommand("node declare-lost --yes " + node.getId()).assertFailure("running");
      node.killProcess();
      waitUntilDown(node);
      cli.runCommand(ADOPT_COMMAND).assertFailure("start " + node.getId());
      node.startProcess();
      adoptNodeState();

      assertThat(appendText(client, 1, "after").getOffsetOrThrow()).isEqualTo(1);
    }
    assertThat(cli.runCommand("read --topic late --log 0").getLines())
        .containsExactly("before", "after");
    verifyControllersDecide();
  }

  @Test
  void keepsRunningClientOffLogsThatLostTheirName() throws IOException {
    try (var client = connectClient()) {
      LocalProcess stale = createTopicWithoutOneController(client);
      for (LocalProcess node : cluster.getNodes()) {
        node.killProcess();
        Files.delete(node.getDataDirectory().resolve("catalog"));
      }
      restoreControllers(stale);
      cluster.getNodes().forEach(LocalProcess::startProcess);
      waitForPolls();
      adoptNodeState();

      assertThat(appendText(client, 1, "misrouted").errorCode()).isEqualTo(ErrorCode.UNKNOWN_TOPIC);
      cli.runCommand("topic create late --logs 1").assertSuccess();
      assertThat(appendText(client, 2, "after").getOffsetOrThrow()).isZero();
    }
    assertThat(cli.runCommand("read --topic adopted-1 --log 0").getLines())
        .containsExactly("before");
    assertThat(cli.runCommand("read --topic late --log 0").getLines()).containsExactly("after");
    verifyControllersDecide();
  }

  @Test
  void refusesToGiveUpNodeThatOnlyLacksControllers() throws IOException {
    LocalProcess node = cluster.getNodes().getLast();
    try (var silentController = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      node.killProcess();
      Path file = node.getConfigurationFile();
      Files.writeString(
          file,
          Files.readString(file)
              .replaceAll(
                  "(?m)^controllers.*",
                  "controllers = 127.0.0.1:" + silentController.getLocalPort()));
      node.startProcess();
      try (var client = connectClient()) {
        client.pingNode(node.getAddress()).join();
      }
      waitUntilDown(node);

      cli.runCommand("node declare-lost --yes " + node.getId()).assertFailure("is running at");
      cli.runCommand("log accept-data-loss --log 0").assertFailure("is running at");
      cli.runCommand("log accept-data-loss --log 0 --resume-offset 0 --yes")
          .assertFailure("requires the --revision");
      cli.runCommand("node remove --yes " + node.getId()).assertFailure("is running at");
      node.killProcess();
      cli.runCommand("node declare-lost --yes " + node.getId()).assertSuccess();
    }
  }

  @Test
  void previewsUnknownAmountIfNewLeaderHasNoReportOfLogSize() {
    List<LocalProcess> members = fetchWholeChain(cluster);
    LocalProcess leader = fetchLeader(cluster);
    members.forEach(LocalProcess::beginKill);
    members.forEach(LocalProcess::waitForExit);
    leader.killProcess();
    members.forEach(this::waitUntilDown);

    assertThat(cli.runCommand("topic set-retention default --retention-size 1MB").getLines())
        .anyMatch(line -> line.contains("is unknown: log default/0 has no serving member"));
  }

  private ChainlogClient connectClient() {
    return ChainlogClient.connect(
        cluster.createClientOptions().setRequestTimeout(TIMEOUT).build(), "truck");
  }

  private static AppendResult appendText(ChainlogClient client, long requestId, String payload) {
    return client.append(new LogName("late", 0), requestId, payload.getBytes(UTF_8)).join();
  }

  /** Returns the controller that does not know the topic. */
  private LocalProcess createTopicWithoutOneController(ChainlogClient client) {
    LocalProcess stale = listOtherControllers(fetchLeader(cluster)).getFirst();
    stale.killProcess();
    cli.runCommand("topic create late --logs 1").assertSuccess();
    appendText(client, 0, "before").getOffsetOrThrow();
    return stale;
  }

  private void adoptNodeState() {
    createWait("the adoption").until(() -> cli.runCommand(ADOPT_COMMAND).status() == 0);
    cluster.waitUntilWhole(TIMEOUT);
  }

  private void waitForPolls() {
    createWait("polls of all nodes")
        .ignoreExceptions()
        .until(
            () ->
                cluster.fetchStatus().nodes().stream()
                    .allMatch(node -> node.state() == NodeStatus.State.UP));
  }

  private void waitUntilDown(LocalProcess node) {
    createWait("the state DOWN of " + node.getId())
        .ignoreExceptions()
        .until(
            () ->
                cluster.fetchStatus().nodes().stream()
                    .anyMatch(
                        status ->
                            status.id().equals(node.getId())
                                && status.state() == NodeStatus.State.DOWN));
  }

  private List<LocalProcess> listOtherControllers(LocalProcess excluded) {
    return cluster.getControllers().stream().filter(other -> !other.equals(excluded)).toList();
  }

  /** The survivor is killed last, or the others could commit decisions without it. */
  private void restoreControllers(LocalProcess survivor) {
    List<LocalProcess> others = listOtherControllers(survivor);
    others.forEach(LocalProcess::beginKill);
    others.forEach(LocalProcess::waitForExit);
    survivor.killProcess();
    others.forEach(LocalProcess::deleteData);
    cli.runCommand("controller restore --yes --data-dir " + survivor.getDataDirectory())
        .assertSuccess();
    cluster.getControllers().forEach(LocalProcess::startProcess);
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
