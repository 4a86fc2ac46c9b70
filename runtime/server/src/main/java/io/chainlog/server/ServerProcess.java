package io.chainlog.server;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;

/** The lifecycle of a process that runs one server in the foreground. */
public final class ServerProcess {
  private static final Duration ERROR_OUTPUT_TIMEOUT = Duration.ofSeconds(1);

  /** Keeps a signal that follows a failure from giving status 0. */
  private static volatile boolean failed;

  private ServerProcess() {}

  /** Blocks until a server has stopped, and throws if it failed. */
  @FunctionalInterface
  public interface Termination {
    void awaitTermination() throws Exception;
  }

  /** Starts a server. */
  @FunctionalInterface
  public interface ServerFactory<T> {
    T startServer() throws IOException;
  }

  /**
   * Runs {@code factory}. A signal meanwhile halts with status 0, as no start needs to complete.
   */
  public static <T> T startUnlessSignalled(ServerFactory<T> factory) throws IOException {
    Runtime runtime = Runtime.getRuntime();
    var hook = new Thread(() -> runtime.halt(0), "shutdown");
    runtime.addShutdownHook(hook);
    try {
      return factory.startServer();
    } finally {
      try {
        runtime.removeShutdownHook(hook);
      } catch (IllegalStateException _) {
        // The hook is running, and halts the process.
      }
    }
  }

  /**
   * Blocks until the server fails or an exception ends any thread, and then halts with status 1.
   * SIGTERM or SIGINT closes the server and halts with status 0.
   */
  public static void runUntilSignal(AutoCloseable server, Termination termination) {
    Runtime runtime = Runtime.getRuntime();
    Thread.setDefaultUncaughtExceptionHandler(ServerProcess::haltAfterThreadFailure);
    // Halting replaces the status 143 that the JVM would report for an orderly stop.
    runtime.addShutdownHook(
        new Thread(
            () ->
                runtime.halt(
                    runReportingFailure(
                        () -> {
                          // A thread may fail on a resource that the stop has closed.
                          Thread.setDefaultUncaughtExceptionHandler(null);
                          server.close();
                          LoggingConfigurator.flushLog();
                          return failed ? 1 : 0;
                        })),
            "shutdown"));
    int status =
        runReportingFailure(
            () -> {
              termination.awaitTermination();
              return 0;
            });
    if (status != 0) {
      // A failed server must not take part in a planned handover.
      runtime.halt(status);
    }
  }

  /** Starts a server from a configuration file. */
  @FunctionalInterface
  public interface Starter {
    void runServer(Path configurationFile) throws Exception;
  }

  /** Runs {@code starter} on the only argument, and halts with one line if it fails. */
  public static void runMain(String[] arguments, Starter starter) {
    DnsCache.configureCache();
    int status =
        runReportingFailure(
            () -> {
              if (arguments.length != 1) {
                throw new ConfigurationException("expected one argument, the configuration file");
              }
              starter.runServer(Path.of(arguments[0]));
              return 0;
            });
    if (status != 0) {
      Runtime.getRuntime().halt(status);
    }
  }

  private static int runReportingFailure(Callable<Integer> action) {
    try {
      return action.call();
    } catch (Exception | Error e) {
      reportFailure(e);
      return 1;
    }
  }

  private static void haltAfterThreadFailure(Thread thread, Throwable failure) {
    try {
      LoggerFactory.getLogger(ServerProcess.class)
          .error("Thread {} failed", thread.getName(), failure);
      reportFailure(
          new IllegalStateException(
              "internal error in thread=" + thread.getName() + ": " + failure, failure));
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  /** Returns although standard error is blocked. */
  private static void reportFailure(Throwable failure) {
    failed = true;
    LoggingConfigurator.flushLog();
    try {
      Thread.ofPlatform()
          .name("error-output")
          .daemon()
          .start(() -> System.err.println(ErrorMessages.formatErrorLine(failure)))
          .join(ERROR_OUTPUT_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
