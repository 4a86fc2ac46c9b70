package io.chainlog.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Starts the archiver of a local cluster. It has no port, so its output shows that it works. */
final class ArchiverStarter {
  private static final String READY_TEXT = "The archiver has started.";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private ArchiverStarter() {}

  /**
   * Returns once the archiver runs, and throws {@link LauncherException} with its error otherwise.
   */
  static void startArchiver(LocalProcess archiver, Duration timeout) {
    if (archiver.isRunning()) {
      return;
    }
    long position = archiver.getLogFile().toFile().length();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    archiver.startProcess();
    while (!readOutput(archiver, position).contains(READY_TEXT)) {
      if (!archiver.isRunning() || System.nanoTime() - deadlineNanos > 0) {
        archiver.killProcess();
        throw new LauncherException(
            "the archiver has not started: %s; see %s"
                .formatted(archiver.readLastLogLine(), archiver.getLogFile()));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private static String readOutput(LocalProcess archiver, long position) {
    try (InputStream input = Files.newInputStream(archiver.getLogFile())) {
      input.skipNBytes(position);
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new LauncherException("cannot read " + archiver.getLogFile(), e);
    }
  }
}
