package io.chainlog.cli.support;

import static java.util.Objects.requireNonNullElse;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Where commands find the local cluster when they are given no directory. */
public final class LocalDirectories {
  private LocalDirectories() {}

  public static Path getDefaultClusterDirectory() {
    return getStateDirectory().resolve("cluster");
  }

  /** Makes {@code directory} the local cluster while none runs in the default directory. */
  public static void recordLastStart(Path directory) {
    try {
      Files.createDirectories(getStateDirectory());
      Files.deleteIfExists(getLastStartLink());
      Files.createSymbolicLink(getLastStartLink(), directory);
    } catch (IOException e) {
      System.err.println(
          "Other commands need --dir or --bootstrap: cannot write " + e.getMessage());
    }
  }

  public static Optional<LocalCluster> findRunningCluster() {
    return Stream.of(getDefaultClusterDirectory(), getLastStartLink())
        .filter(LocalCluster::holdsCluster)
        .map(LocalCluster::openCluster)
        .filter(cluster -> cluster.getProcesses().stream().anyMatch(LocalProcess::isRunning))
        .findFirst();
  }

  private static Path getLastStartLink() {
    return getStateDirectory().resolve("last-started");
  }

  private static Path getStateDirectory() {
    String stateHome = requireNonNullElse(System.getenv("XDG_STATE_HOME"), "");
    String home = requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home"));
    return (stateHome.isEmpty() ? Path.of(home, ".local", "state") : Path.of(stateHome))
        .resolve("chainlog");
  }
}
