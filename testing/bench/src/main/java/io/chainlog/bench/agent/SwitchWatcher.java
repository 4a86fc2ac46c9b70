package io.chainlog.bench.agent;

import io.chainlog.bench.report.ReportFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** Follows the {@link FaultSwitches} file of this process. */
final class SwitchWatcher {
  /** Polling, because a machine allows fewer inotify instances than a large run has processes. */
  private static final long POLL_INTERVAL_NANOS = 5_000_000;

  private final Path file;
  private final Set<Runnable> listeners = ConcurrentHashMap.newKeySet();
  private volatile FaultSwitches switches;
  private byte[] content;

  private SwitchWatcher(Path file) throws IOException {
    this.file = file;
    this.content = readContent();
    this.switches = parseSwitches();
  }

  static SwitchWatcher startWatcher(Path processDirectory) throws IOException {
    var watcher = new SwitchWatcher(FaultSwitches.getFile(processDirectory));
    Thread.ofPlatform().daemon().name("fault-switches").start(watcher::pollFile);
    return watcher;
  }

  FaultSwitches getSwitches() {
    return switches;
  }

  /** {@code listener} runs on the watcher's thread after each change. */
  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  private void pollFile() {
    while (true) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      try {
        byte[] newContent = readContent();
        if (!Arrays.equals(newContent, content)) {
          content = newContent;
          switches = parseSwitches();
          listeners.forEach(Runnable::run);
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  private byte[] readContent() throws IOException {
    return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
  }

  private FaultSwitches parseSwitches() {
    return content.length == 0
        ? FaultSwitches.NONE
        : ReportFiles.readJson(file, FaultSwitches.class);
  }
}
