package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createInput;
import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Response;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.VerifiedLoad;
import io.chainlog.systemtest.support.WireConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node at the kernel's real limits of descriptors and of disk space. */
final class ResourceLimitsIT {
  @TempDir Path directory;
  private LocalCluster cluster;
  private Process limitedNode;

  @AfterEach
  void stopProcesses() {
    if (limitedNode != null) {
      limitedNode.destroyForcibly().onExit().join();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void refusesClientsAtTheDescriptorLimitAndKeepsReplicating() throws IOException {
    LocalProcess node = startCluster(3, "", "prlimit", "--nofile=1024");
    var connections = new ArrayList<WireConnection>();
    try (var load = new VerifiedLoad(cluster)) {
      load.waitForProgress();
      Response response;
      do {
        connections.add(new WireConnection(node));
        response = connections.getLast().exchangeHello();
      } while (response instanceof Response.Welcome);

      assertThat(((Response.Refused) response).code()).isEqualTo(ErrorCode.TOO_MANY_CONNECTIONS);
      assertThat(connections.size()).isBetween(350, 385);
      // A restarted peer needs new descriptors on the node.
      long epoch = Clusters.fetchFirstLog(cluster).epoch();
      cluster.getNodes().get(1).stopProcess();
      cluster.getNodes().get(1).startProcess();
      load.waitForProgress();
      Clusters.waitForRepair(cluster, epoch);
      for (WireConnection connection : connections) {
        connection.close();
      }
      load.verifyHistory();
    }
  }

  @Test
  void refusesAppendsAndServesReadsOnAFullFileSystemUntilSpaceReturns() throws IOException {
    String mount = "mkdir -p disk && mount -t tmpfs -o size=2g none disk";
    assumeTrue(
        runShell("unshare -rm sh -c '" + mount + "'") == 0, "user namespaces are unavailable");
    String script = mount + " && cp -r cluster/node-0/data disk && exec \"$@\"";
    startCluster(
        1, " --data-dir " + directory + "/disk/data", "unshare", "-rm", "sh", "-c", script, "sh");
    Cli cli = Cli.createCli(cluster);
    String append = "append --log 0 --client-id truck --request-id 0";
    cli.runCommand(append, createInput(100)).assertSuccess();

    resizeFileSystem("32m");
    Path filler = Path.of("/proc/%d/root%s/disk/filler".formatted(limitedNode.pid(), directory));
    assertThatIOException().isThrownBy(() -> Files.write(filler, new byte[32 << 20]));
    createWait("a full disk").until(() -> cluster.fetchStatus().nodes().getFirst().diskFull());

    cli.runCommand(append + " --timeout 3s", createInput(101)).assertFailure("DISK_FULL");
    assertThat(cli.runCommand("read --log 0").output()).isEqualTo(createInput(100));

    resizeFileSystem("2g");

    cli.runCommand(append, createInput(200)).assertSuccess();
    assertThat(cli.runCommand("read --log 0").output()).isEqualTo(createInput(200));
  }

  /** Starts a cluster, and runs its first node again behind the command {@code wrapper}. */
  private LocalProcess startCluster(int nodeCount, String flags, String... wrapper)
      throws IOException {
    cluster =
        LocalCluster.startCluster(
            createOptions(directory.resolve("cluster"), nodeCount, 1)
                .setControllerCount(1)
                .build());
    long epoch = Clusters.fetchFirstLog(cluster).epoch();
    LocalProcess node = cluster.getNodes().getFirst();
    node.stopProcess();
    ProcessBuilder builder =
        Cli.createCli(directory)
            .createProcessBuilder("node run --config " + node.getConfigurationFile() + flags);
    builder.command().addAll(0, List.of(wrapper));
    limitedNode =
        builder
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("limited-node.log").toFile())
            .start();
    Clusters.waitForRepair(cluster, epoch);
    return node;
  }

  private void resizeFileSystem(String size) throws IOException {
    String command =
        "nsenter -t %d -U -m --preserve-credentials mount -t tmpfs -o remount,size=%s none %s/disk"
            .formatted(limitedNode.pid(), size, directory);
    assertThat(runShell(command)).isZero();
  }

  private int runShell(String command) throws IOException {
    return Cli.waitForExit(
        new ProcessBuilder("sh", "-c", command).directory(directory.toFile()).start());
  }
}
