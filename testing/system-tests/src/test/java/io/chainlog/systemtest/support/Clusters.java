package io.chainlog.systemtest.support;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.awaitility.Awaitility.await;

import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalClusterOptions;
import io.chainlog.launcher.LocalProcess;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;

/** Shared steps of the system tests. */
public final class Clusters {
  /** Bounds every wait. It detects a hang, and says nothing about speed. */
  public static final Duration TIMEOUT = Duration.ofSeconds(90);

  private Clusters() {}

  public static LocalClusterOptions.Builder createOptions(
      Path directory, int nodeCount, int logCount) {
    return LocalClusterOptions.createBuilder(directory)
        .setNodeCount(nodeCount)
        .setLogCount(logCount);
  }

  public static ConditionFactory createWait(String description) {
    return await(description)
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(50))
        .pollInSameThread();
  }

  public static LogStatus fetchFirstLog(LocalCluster cluster) {
    return cluster.fetchStatus().logs().getFirst();
  }

  /** Returns the members of the first log, from head to tail, once all chains are whole. */
  public static List<LocalProcess> fetchWholeChain(LocalCluster cluster) {
    return cluster.waitUntilWhole(TIMEOUT).logs().getFirst().members().stream()
        .map(member -> cluster.getProcess(member.node()))
        .toList();
  }

  /** Waits until the first log is whole in an epoch after {@code epoch}. */
  public static void waitForRepair(LocalCluster cluster, long epoch) {
    createWait("a whole chain after epoch " + epoch)
        .until(() -> cluster.waitUntilWhole(TIMEOUT).logs().getFirst().epoch() > epoch);
  }

  /** Resumes the logs whose only member has crashed and started again. All nodes must run. */
  public static void resumeSoleMembers(LocalCluster cluster) {
    Cli cli = Cli.createCli(cluster);
    createWait("the first resumption")
        .until(() -> cli.runCommand("log resume --all --yes").status() == 0);
    createWait("the end of all waits")
        .until(
            () -> {
              List<LogStatus> logs = cluster.fetchStatus().logs();
              if (logs.stream().anyMatch(LocalCluster::awaitsOperator)) {
                var _ = cli.runCommand("log resume --all --yes");
              }
              return logs.stream().noneMatch(log -> log.state() == LogStatus.State.WAITING);
            });
  }

  public static LocalProcess fetchLeader(LocalCluster cluster) {
    return cluster.fetchStatus().controllers().stream()
        .filter(ControllerStatus::leader)
        .map(leader -> cluster.getProcess(leader.id()))
        .findAny()
        .orElseThrow();
  }

  /** Returns the first node's metrics. */
  public static String readMetrics(LocalCluster cluster) throws IOException {
    URI uri = URI.create("http://" + cluster.getNodes().getFirst().getHttpAddress() + "/metrics");
    try (InputStream input = uri.toURL().openStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  /** Returns the lines {@code event-0} to {@code event-(lineCount - 1)}. */
  public static String createInput(int lineCount) {
    return IntStream.range(0, lineCount)
        .mapToObj(index -> "event-" + index + "\n")
        .collect(Collectors.joining());
  }

  /** Overwrites the first byte of {@code value} in each data file of a stopped node. */
  public static void corruptValue(Path dataDirectory, String value) throws IOException {
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      for (Path path : paths.filter(each -> each.toString().endsWith(".data")).toList()) {
        int index = Files.readString(path, ISO_8859_1).indexOf(value);
        if (index >= 0) {
          try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(index);
            file.write(0);
          }
        }
      }
    }
  }

  /** Restores {@code backup} as a disk snapshot does, which keeps the inode of the lock file. */
  public static void rollBackDisk(LocalProcess process, Path backup) throws IOException {
    Path lockFile = process.getDataDirectory().resolve("lock");
    Path savedLockFile = Files.move(lockFile, backup.resolveSibling("saved-lock"));
    process.deleteData();
    copyDirectory(backup, process.getDataDirectory());
    Files.move(savedLockFile, lockFile, StandardCopyOption.REPLACE_EXISTING);
  }

  public static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
