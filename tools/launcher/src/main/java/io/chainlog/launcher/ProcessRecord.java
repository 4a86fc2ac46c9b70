package io.chainlog.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;

/**
 * Identifies a process across runs of the launcher. The operating system recycles process ids, so
 * the process must also have the random {@code launchToken} on its command line.
 */
record ProcessRecord(long pid, String launchToken) {
  static Optional<ProcessRecord> readRecord(Path file) {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    Properties properties = PropertiesFiles.readProperties(file);
    int pid = PropertiesFiles.getInt(properties, "pid", file);
    return Optional.ofNullable(properties.getProperty("launch-token"))
        .filter(token -> !token.isBlank())
        .map(token -> new ProcessRecord(pid, token));
  }

  void writeRecord(Path file) {
    PropertiesFiles.writeProperties(
        file, Map.of("pid", Long.toString(pid), "launch-token", launchToken));
  }

  /** Returns the process if it still runs. The handle stays bound to its start time. */
  Optional<ProcessHandle> findProcess() {
    return ProcessHandle.of(pid)
        .filter(handle -> handle.info().commandLine().orElse("").contains(launchToken));
  }

  /**
   * Returns whether the process has released its ports and file locks. {@link
   * ProcessHandle#isAlive} also counts a zombie, which lasts forever in a container whose first
   * process does not reap orphans.
   */
  static boolean hasExited(ProcessHandle handle) {
    if (!handle.isAlive()) {
      return true;
    }
    try {
      List<String> lines = Files.readAllLines(Path.of("/proc/" + handle.pid() + "/status"));
      return lines.contains("State:\tZ (zombie)") && lines.contains("Threads:\t1");
    } catch (IOException e) {
      return !handle.isAlive();
    }
  }
}
