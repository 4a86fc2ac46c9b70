package io.chainlog.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class LauncherIT {
  /** A node recognizes an exceeded quota by the English text of its error. */
  @Test
  @Timeout(60)
  void disablesTranslatedSystemMessages(@TempDir Path directory)
      throws IOException, InterruptedException {
    Process process =
        Cli.createCli(directory)
            .withVariable("LANGUAGE", "de")
            .withVariable(
                "CHAINLOG_JAVA_OPTS", "-XX:+UnlockDiagnosticVMOptions -XX:+PauseAtStartup")
            .createProcessBuilder("--version")
            .start();
    try {
      while (!Files.exists(directory.resolve("vm.paused." + process.pid()))) {
        Thread.sleep(10);
      }
      byte[] environment = Files.readAllBytes(Path.of("/proc/" + process.pid() + "/environ"));

      assertThat(new String(environment, UTF_8).split("\0", -1))
          .filteredOn(variable -> variable.startsWith("LANGUAGE="))
          .containsExactly("LANGUAGE=C");
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void returnsOnlyOnceARestartedSpareNodeListens(@TempDir Path clusterDirectory)
      throws IOException {
    var options =
        Clusters.createOptions(clusterDirectory, 2, 1)
            .setChainLength(1)
            .setControllerCount(1)
            .build();
    try (var cluster = LocalCluster.startCluster(options)) {
      LocalProcess member = Clusters.fetchWholeChain(cluster).getFirst();
      LocalProcess spare =
          cluster.getNodes().stream()
              .filter(node -> !node.getId().equals(member.getId()))
              .findAny()
              .orElseThrow();
      spare.killProcess();
      URI address = URI.create("http://" + spare.getHttpAddress());

      try (var _ = LocalCluster.startCluster(options);
          var socket = new Socket(address.getHost(), address.getPort())) {
        assertThat(socket.isConnected()).isTrue();
      }
    }
  }
}
