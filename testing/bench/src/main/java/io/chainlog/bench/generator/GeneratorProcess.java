package io.chainlog.bench.generator;

import io.chainlog.bench.report.ReportFiles;
import io.chainlog.bench.system.Failures;
import java.io.BufferedWriter;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The run's handle of one {@link GeneratorMain}. */
final class GeneratorProcess {
  private final String name;
  private final Path resultFile;
  private final Path logFile;
  private final Process process;

  GeneratorProcess(GeneratorSettings settings, List<String> jvmOptions, Path directory)
      throws IOException {
    name =
        settings.role().name().toLowerCase(Locale.ROOT) + "-generator-" + settings.processIndex();
    resultFile = directory.resolve(name + ".result");
    logFile = directory.resolve(name + ".log");
    Path settingsFile = directory.resolve(name + ".json");
    ReportFiles.writeJson(settingsFile, settings);
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(
        List.of(GeneratorMain.class.getName(), settingsFile.toString(), resultFile.toString()));
    process = new ProcessBuilder(command).redirectError(Redirect.to(logFile.toFile())).start();
  }

  long getPid() {
    return process.pid();
  }

  Path getLogFile() {
    return logFile;
  }

  synchronized void sendCommand(String command) {
    try {
      BufferedWriter writer = process.outputWriter();
      writer.write(command + "\n");
      writer.flush();
    } catch (IOException exception) {
      throw createFailure();
    }
  }

  /** The JVM may print warnings of its own before the reply. */
  void waitUntilReady() {
    if (process.inputReader().lines().noneMatch(GeneratorMain.READY::equals)) {
      throw createFailure();
    }
  }

  void checkRunning() {
    if (!process.isAlive()) {
      throw createFailure();
    }
  }

  GeneratorResult waitForResult() {
    if (process.onExit().join().exitValue() != 0) {
      throw createFailure();
    }
    return GeneratorResult.readResult(resultFile);
  }

  void killProcess() {
    process.destroyForcibly().onExit().join();
  }

  private IllegalStateException createFailure() {
    int exitCode = process.onExit().join().exitValue();
    return new IllegalStateException(
        "%s exited with code %d: %s".formatted(name, exitCode, Failures.readLastLine(logFile)));
  }
}
