package io.chainlog.server.warmup;

import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a process's warm-up in the background. A failure costs only the warm-up's benefit. */
public final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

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

  static Thread startTask(Callable<?> warmUp) {
    var task = new FutureTask<>(warmUp);
    Runnable supervisor =
        () -> {
          Thread.ofPlatform()
              .group(WarmUpLogFilter.THREAD_GROUP)
              .name("warm-up")
              .daemon()
              .start(task);
          try {
            task.get();
            LOGGER.info("The warm-up has finished");
          } catch (ExecutionException | InterruptedException exception) {
            LOGGER.warn(
                "The warm-up failed, so a first failover is slower: {}", exception.toString());
          }
        };
    return Thread.ofPlatform().name("warm-up-result").daemon().start(supervisor);
  }
}
