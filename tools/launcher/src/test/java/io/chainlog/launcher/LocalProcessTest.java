package io.chainlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LocalProcessTest {
  @TempDir Path directory;

  /** A process that does nothing until it is signalled. */
  public static final class IdleMain {
    private IdleMain() {}

    public static void main(String[] arguments) throws InterruptedException {
      Thread.sleep(Duration.ofMinutes(1));
    }
  }

  /** A process that cannot start. */
  public static final class FailingMain {
    private FailingMain() {}

    public static void main(String[] arguments) {
      System.err.println("the cause");
    }
  }

  @Test
  void stopsPausedProcessThatAnotherLauncherStarted() throws IOException {
    LocalProcess original = createProcess();
    original.startProcess();
    original.pauseProcess();

    LocalProcess attached = createProcess();
    assertThat(attached.findPid()).isPresent().isEqualTo(original.findPid());
    attached.stopProcess();

    assertThat(original.isRunning()).isFalse();
  }

  @Test
  void neverSignalsRecycledPid() throws IOException {
    Process unrelated = new ProcessBuilder("sleep", "60").start();
    try {
      new ProcessRecord(unrelated.pid(), "token-of-an-exited-process")
          .writeRecord(directory.resolve("node-0/process.properties"));

      LocalProcess process = createProcess();
      process.killProcess();

      assertThat(process.isRunning()).isFalse();
      assertThat(unrelated.isAlive()).isTrue();
    } finally {
      unrelated.destroyForcibly();
    }
  }

  @Test
  void reportsProcessThatExitsAndKillsTheOthers() {
    LocalClusterOptions options =
        LocalClusterOptions.createBuilder(directory)
            .setNodeCount(1)
            .setControllerCount(1)
            .setNodeMainClass(FailingMain.class.getName())
            .setControllerMainClass(IdleMain.class.getName())
            .build();

    assertThatThrownBy(() -> LocalCluster.startCluster(options))
        .hasMessageContaining("node-0 exited: the cause");
    assertThat(LocalCluster.openCluster(directory).getProcesses())
        .noneMatch(LocalProcess::isRunning);
  }

  @Test
  void refusesPortInUseBeforeStoringCluster() throws IOException {
    int port = Ports.reserveRange(1);
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      LocalClusterOptions options =
          LocalClusterOptions.createBuilder(directory).setBasePort(port).build();

      assertThatThrownBy(() -> LocalCluster.startCluster(options))
          .hasMessageContaining("port " + port);
      assertThat(LocalCluster.holdsCluster(directory)).isFalse();
    }
  }

  private LocalProcess createProcess() throws IOException {
    Files.createDirectories(directory.resolve("node-0"));
    var command =
        new JavaCommand(
            false, List.of(), System.getProperty("java.class.path"), IdleMain.class.getName());
    return new LocalProcess("node-0", directory, 1, command);
  }
}
