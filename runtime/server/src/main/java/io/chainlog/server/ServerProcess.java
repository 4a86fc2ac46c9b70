package io.chainlog.server;

import java.nio.file.Path;
import java.util.concurrent.Callable;

/** The lifecycle of a process that runs one server in the foreground. */
public final class ServerProcess {
  private ServerProcess() {}

  /** Blocks until a server has stopped, and throws if it failed. */
  @FunctionalInterface
  public interface Termination {
    void awaitTermination() throws Exception;
  }

  /**
   * Blocks until the server fails, and then halts with status 1. SIGTERM or SIGINT closes the
   * server and halts with status 0.
   */
  public static void runUntilSignal(AutoCloseable server, Termination termination) {
    Runtime runtime = Runtime.getRuntime();
    // Halting replaces the status 143 that the JVM would report for an orderly stop.
    runtime.addShutdownHook(
        new Thread(
            () ->
                runtime.halt(
                    runReportingFailure(
                        () -> {
                          server.close();
                          LoggingConfigurator.flushLog();
                          return 0;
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
      LoggingConfigurator.flushLog();
      System.err.println(ErrorMessages.formatErrorLine(e));
      return 1;
    }
  }
}
