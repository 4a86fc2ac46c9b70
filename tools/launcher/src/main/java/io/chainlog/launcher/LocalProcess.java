package io.chainlog.launcher;

import io.chainlog.platform.FileTrees;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node or controller of a {@link LocalCluster}, across its restarts. Thread-safe. */
public final class LocalProcess {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(2);

  private final String id;
  private final Path directory;
  private final int firstPort;
  private final JavaCommand command;
  private @Nullable ProcessHandle handle;

  LocalProcess(String id, Path clusterDirectory, int firstPort, JavaCommand command) {
    this.id = id;
    this.directory = clusterDirectory.resolve(id);
    this.firstPort = firstPort;
    this.command = command;
    this.handle =
        ProcessRecord.readRecord(getRecordFile()).flatMap(ProcessRecord::findProcess).orElse(null);
  }

  public String getId() {
    return id;
  }

  /** Returns the directory that holds the configuration, the log file and the data directory. */
  public Path getDirectory() {
    return directory;
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  public Path getConfigurationFile() {
    return directory.resolve("chainlog.properties");
  }

  /** Returns the file that receives standard output and standard error. */
  public Path getLogFile() {
    return directory.resolve("output.log");
  }

  /** Returns a node's address for clients, or a controller's address for nodes. */
  public String getAddress() {
    return Ports.formatAddress(firstPort);
  }

  /** Returns the address for other processes of the same role. */
  public String getPeerAddress() {
    return Ports.formatAddress(firstPort + 1);
  }

  public String getHttpAddress() {
    return Ports.formatAddress(firstPort + 2);
  }

  /** Returns the process id while the process runs or is paused. */
  public OptionalLong findPid() {
    return findHandle().stream().mapToLong(ProcessHandle::pid).findAny();
  }

  public boolean isRunning() {
    return findHandle().isPresent();
  }

  /** Starts the process unless it runs. Returns before it accepts connections. */
  public synchronized void startProcess() {
    if (isRunning()) {
      return;
    }
    String launchToken = UUID.randomUUID().toString();
    var builder =
        new ProcessBuilder(command.createArguments(launchToken, getConfigurationFile()))
            .directory(directory.toFile())
            .redirectInput(Path.of("/dev/null").toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()));
    try {
      handle = builder.start().toHandle();
    } catch (IOException e) {
      throw new LauncherException("cannot start " + id, e);
    }
    new ProcessRecord(handle.pid(), launchToken).writeRecord(getRecordFile());
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killProcess() {
    beginKill();
    waitForExit();
  }

  /** Sends SIGTERM and waits for the exit. Sends SIGKILL after 30 s. */
  public void stopProcess() {
    beginStop();
    waitForExit();
  }

  /** Sends SIGKILL without waiting, so that several processes can fail together. */
  public void beginKill() {
    findHandle().ifPresent(ProcessHandle::destroyForcibly);
  }

  /** Sends SIGTERM without waiting. */
  public void beginStop() {
    findHandle().ifPresent(ProcessHandle::destroy);
    // A paused process handles SIGTERM only after SIGCONT.
    resumeProcess();
  }

  /** Waits for a signalled process to exit. Sends SIGKILL after 30 s. */
  public void waitForExit() {
    Optional<ProcessHandle> process = findHandle();
    if (process.isPresent() && !pollForExit(process.get())) {
      process.get().destroyForcibly();
      if (!pollForExit(process.get())) {
        throw new LauncherException(
            "%s (pid %d) did not exit after SIGKILL".formatted(id, process.get().pid()));
      }
    }
  }

  /** Sends SIGSTOP. */
  public void pauseProcess() {
    sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resumeProcess() {
    sendSignal("CONT");
  }

  /** Deletes the data directory of a process that does not run. */
  public synchronized void deleteData() {
    if (isRunning()) {
      throw new LauncherException("cannot delete the data of " + id + " while it runs");
    }
    FileTrees.deleteTree(getDataDirectory());
  }

  IntStream getPorts() {
    return IntStream.range(firstPort, firstPort + ClusterLayout.PORTS_PER_PROCESS);
  }

  /** Returns the last line of the log file, where a process that fails to start names the cause. */
  String readLastLogLine() {
    try (Stream<String> lines = Files.lines(getLogFile())) {
      return lines
          .filter(line -> !line.isBlank() && !Character.isWhitespace(line.charAt(0)))
          .reduce("no output", (_, line) -> line);
    } catch (IOException e) {
      return "cannot read its output: " + e;
    }
  }

  private Path getRecordFile() {
    return directory.resolve("process.properties");
  }

  private synchronized Optional<ProcessHandle> findHandle() {
    return Optional.ofNullable(handle).filter(process -> !ProcessRecord.hasExited(process));
  }

  private static boolean pollForExit(ProcessHandle process) {
    long deadlineNs = System.nanoTime() + EXIT_TIMEOUT.toNanos();
    while (!ProcessRecord.hasExited(process)) {
      if (System.nanoTime() - deadlineNs > 0) {
        return false;
      }
      LockSupport.parkNanos(EXIT_POLL_INTERVAL.toNanos());
    }
    return true;
  }

  /** The JDK sends only SIGTERM and SIGKILL. */
  private void sendSignal(String name) {
    OptionalLong pid = findPid();
    if (pid.isEmpty()) {
      return;
    }
    List<String> arguments = List.of("sh", "-c", "kill -s " + name + " " + pid.getAsLong());
    try {
      Process sender = new ProcessBuilder(arguments).redirectError(Redirect.DISCARD).start();
      if (sender.onExit().join().exitValue() != 0 && isRunning()) {
        throw new LauncherException("cannot send SIG%s to %s".formatted(name, id));
      }
    } catch (IOException e) {
      throw new LauncherException("cannot send SIG%s to %s".formatted(name, id), e);
    }
  }

  @Override
  public String toString() {
    return id;
  }
}
