package io.chainlog.server.warmup;

import io.chainlog.controllerserver.ControllerServer;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a process's warm-up in the background. A failure costs only the warm-up's benefit. */
public final class WarmUp {
  static final long TIMEOUT_SECONDS = 60;

  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
  private static final long ELECTION_DELAY_MS = 1000;

  private WarmUp() {}

  /** Calls {@code endListener} when the warm-up has finished or failed. */
  public static Thread startNodeWarmUp(
      boolean secure, boolean livenessConnections, Runnable endListener) {
    return startTask(
        () -> {
          try {
            return NodeWarmUp.runWarmUp(secure, livenessConnections);
          } finally {
            endListener.run();
          }
        });
  }

  public static Thread startControllerWarmUp() {
    return startTask(CoreWarmUp::runWarmUp);
  }

  /**
   * Starts once {@code server} is part of a working group, so that it delays no cold start. gRPC
   * and Ratis have thread pools for the whole process, whose threads serve {@code server} later.
   */
  public static Thread startElectionWarmUp(ControllerServer server, boolean secure) {
    var group = new WarmUpLogFilter.FilteredThreadGroup();
    return startTask(
        "election warm-up",
        group,
        () -> {
          try {
            while (!server.getRaftStatus().describeWait().isEmpty()) {
              Thread.sleep(ELECTION_DELAY_MS);
            }
            return ElectionWarmUp.runWarmUp(secure);
          } finally {
            group.endFiltering();
          }
        });
  }

  static void waitUntil(String description, BooleanSupplier condition)
      throws InterruptedException, TimeoutException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new TimeoutException("timed out waiting until " + description);
      }
      Thread.sleep(10);
    }
  }

  static Thread startTask(Callable<?> warmUp) {
    return startTask("warm-up", new WarmUpLogFilter.FilteredThreadGroup(), warmUp);
  }

  private static Thread startTask(String name, ThreadGroup group, Callable<?> warmUp) {
    var task = new FutureTask<>(warmUp);
    Runnable supervisor =
        () -> {
          Thread.ofPlatform().group(group).name("warm-up").daemon().start(task);
          try {
            task.get();
            LOGGER.info("The {} has finished", name);
          } catch (ExecutionException | InterruptedException exception) {
            LOGGER.warn(
                "The {} failed, so a first failover is slower: {}", name, exception.toString());
          }
        };
    return Thread.ofPlatform().name("warm-up-result").daemon().start(supervisor);
  }
}
