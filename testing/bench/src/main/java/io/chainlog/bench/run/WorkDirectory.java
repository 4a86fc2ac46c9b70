package io.chainlog.bench.run;

import io.chainlog.platform.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;

/**
 * The temporary directory of a run, and the guarantee that the run leaves nothing behind: if the
 * JVM is signalled before {@link #close}, a shutdown hook kills the child processes and deletes it.
 */
final class WorkDirectory implements AutoCloseable {
  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(5);

  private final Path path;
  private final Thread runThread = Thread.currentThread();
  private final Thread shutdownHook = new Thread(this::abortRun);
  private final CountDownLatch closed = new CountDownLatch(1);

  WorkDirectory(Path parentDirectory) throws IOException {
    path =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "chainlog-bench-")
            .toAbsolutePath();
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  Path getPath() {
    return path;
  }

  @Override
  public void close() {
    FileTrees.deleteTree(path);
    closed.countDown();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException shutdownInProgress) {
      // The hook is running, and returns now.
    }
  }

  /** Kills repeatedly, because the run may start a process until it notices the interrupt. */
  private void abortRun() {
    runThread.interrupt();
    long deadlineNanos = System.nanoTime() + CLEANUP_TIMEOUT.toNanos();
    boolean done = false;
    while (!done) {
      done = closed.getCount() == 0 || System.nanoTime() - deadlineNanos > 0;
      ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
      LockSupport.parkNanos(50_000_000);
    }
    FileTrees.deleteTree(path);
  }
}
