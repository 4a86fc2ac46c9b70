package io.chainlog.bench.kafka;

import io.chainlog.bench.system.TargetProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** A broker or a KRaft controller. */
final class KafkaProcess implements TargetProcess {
  private final String id;
  private final boolean controller;
  private final Path directory;
  private final String clusterId;
  private volatile @Nullable Process process;

  KafkaProcess(String id, boolean controller, Path directory, String clusterId) {
    this.id = id;
    this.controller = controller;
    this.directory = directory;
    this.clusterId = clusterId;
  }

  void writeConfiguration(Map<String, String> settings) throws IOException {
    var properties = new Properties();
    properties.putAll(settings);
    properties.put("log.dirs", getDataDirectory().toString());
    Files.createDirectories(directory);
    try (var writer = Files.newBufferedWriter(getConfigurationFile())) {
      properties.store(writer, null);
    }
  }

  @Override
  public String getId() {
    return id;
  }

  @Override
  public boolean isController() {
    return controller;
  }

  @Override
  public Optional<Long> findPid() {
    return Optional.ofNullable(process).filter(Process::isAlive).map(Process::pid);
  }

  /** Kafka has no such probe. */
  @Override
  public boolean isReady() {
    return findPid().isPresent();
  }

  @Override
  public Path getDirectory() {
    return directory;
  }

  @Override
  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  @Override
  public Path getLogFile() {
    return directory.resolve("output.log");
  }

  @Override
  public void startProcess() {
    String configuration = getConfigurationFile().toString();
    if (!Files.exists(getDataDirectory())) {
      startJava(
              "-XX:TieredStopAtLevel=1",
              "kafka.tools.StorageTool",
              "format",
              "--cluster-id=" + clusterId,
              "-c",
              configuration)
          .onExit()
          .join();
    }
    String heap = controller ? "1g" : "4g";
    process =
        startJava(
            "-XX:+UseZGC",
            "-Xms" + heap,
            "-Xmx" + heap,
            "-XX:+AlwaysPreTouch",
            "-XX:+UseTransparentHugePages",
            "kafka.Kafka",
            configuration);
  }

  @Override
  public void killProcess() {
    Optional.ofNullable(process).ifPresent(running -> running.destroyForcibly().onExit().join());
  }

  @Override
  public void stopProcess() {
    sendSignal("TERM");
    Optional.ofNullable(process).ifPresent(running -> running.onExit().join());
  }

  @Override
  public void pauseProcess() {
    sendSignal("STOP");
  }

  @Override
  public void resumeProcess() {
    sendSignal("CONT");
  }

  private Path getConfigurationFile() {
    return directory.resolve("server.properties");
  }

  private void sendSignal(String name) {
    findPid()
        .ifPresent(
            pid ->
                startCommand(List.of("sh", "-c", "kill -s " + name + " " + pid)).onExit().join());
  }

  private Process startJava(String... arguments) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(arguments));
    return startCommand(command);
  }

  private Process startCommand(List<String> command) {
    try {
      return new ProcessBuilder(command)
          .redirectErrorStream(true)
          .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
          .start();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
