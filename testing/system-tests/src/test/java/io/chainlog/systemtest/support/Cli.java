package io.chainlog.systemtest.support;

import io.chainlog.launcher.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Runs an installed {@code bin/chainlog} in a working directory, isolated from the user's state.
 */
public record Cli(Path installation, Path workingDirectory, Map<String, String> environment) {
  private static final int TIMEOUT_SECONDS = 240;

  public static Cli createCli(Path workingDirectory) {
    return new Cli(
        Path.of(System.getProperty("chainlog.installation")), workingDirectory, Map.of());
  }

  /** Returns a runner that finds {@code cluster} through the environment. */
  public static Cli createCli(LocalCluster cluster) {
    return createCli(cluster.getDirectory())
        .withVariable("CHAINLOG_BOOTSTRAP", String.join(",", cluster.getBootstrap()));
  }

  public Cli withVariable(String name, String value) {
    Map<String, String> variables = new HashMap<>(environment);
    variables.put(name, value);
    return new Cli(installation, workingDirectory, variables);
  }

  /** Runs the command line, which is split at spaces, with empty input. */
  public CommandResult runCommand(String commandLine) {
    return runCommand(commandLine, "");
  }

  public CommandResult runCommand(String commandLine, String input) {
    try {
      Path directory = Files.createTempDirectory(workingDirectory, "command");
      Path inputFile = Files.writeString(directory.resolve("input"), input);
      Path outputFile = directory.resolve("output");
      Path errorFile = directory.resolve("error");
      ProcessBuilder builder =
          createProcessBuilder(commandLine)
              .redirectInput(inputFile.toFile())
              .redirectOutput(outputFile.toFile())
              .redirectError(errorFile.toFile());
      int status = waitForExit(builder.start());
      return new CommandResult(
          builder.command(), status, Files.readString(outputFile), Files.readString(errorFile));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public ProcessBuilder createProcessBuilder(String commandLine) {
    List<String> arguments =
        new ArrayList<>(List.of(installation.resolve("bin/chainlog").toString()));
    arguments.addAll(List.of(commandLine.split(" ", -1)));
    var builder = new ProcessBuilder(arguments).directory(workingDirectory.toFile());
    Map<String, String> variables = builder.environment();
    // The JVM announces these two on standard error.
    variables.keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"));
    variables.keySet().removeIf(name -> name.startsWith("CHAINLOG_"));
    variables.put("JAVA_HOME", System.getProperty("java.home"));
    variables.put("XDG_STATE_HOME", workingDirectory.resolve("state").toString());
    // Otherwise each node touches 2 GiB at its start, and a cluster exceeds a small machine.
    variables.put("CHAINLOG_JAVA_OPTS", "-XX:-AlwaysPreTouch");
    variables.putAll(environment);
    return builder;
  }

  public static int waitForExit(Process process) {
    try {
      return process.onExit().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join().exitValue();
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.toHandle().destroyForcibly();
    }
  }
}
