package io.chainlog.node.runtime;

import io.chainlog.platform.EventLoops;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node or gateway has opened. It closes in the opposite order when the loops stop. */
public final class ServerResources {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerResources.class);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  /** Longer than any drainer's own timeout. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  /** Stores input whose senders will not repeat it. It bounds its own duration. */
  public interface InputDrainer {
    /** {@code isFinal} is false while the server still has its roles. */
    CompletableFuture<?> drainInput(boolean isFinal);
  }

  private final List<InputDrainer> inputDrainers = new ArrayList<>();
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();

  /** Completes when all resources are closed: exceptionally after a failure. */
  private CompletableFuture<Boolean> termination = stopRequest;

  /** See {@link NodeLoop}. */
  public CompletableFuture<Boolean> getStopRequest() {
    return stopRequest;
  }

  public <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  public void addInputDrainer(InputDrainer drainer) {
    inputDrainers.add(drainer);
  }

  /** Blocks until each {@link InputDrainer} has finished. */
  public void drainInput(boolean isFinal) {
    for (InputDrainer drainer : inputDrainers) {
      if (!stopRequest.isDone()) {
        awaitEvent(drainer.drainInput(isFinal), DRAIN_TIMEOUT);
      }
    }
  }

  public EventLoopGroup createGroup(String name, int threadCount) {
    EventLoopGroup group = EventLoops.createGroup(name, threadCount);
    resources.push(() -> group.shutdownGracefully(0, 1, TimeUnit.SECONDS).await());
    return group;
  }

  /** Follows the last {@link #addResource} of a successful start. */
  public void closeAfterStopRequest() {
    termination =
        stopRequest.whenCompleteAsync(
            (_, _) -> closeResources(),
            task -> Thread.ofPlatform().name("server-stop").daemon().start(task));
  }

  public void closeResources() {
    for (AutoCloseable resource : resources) {
      try {
        resource.close();
      } catch (Exception exception) {
        LOGGER.warn("Cannot close {}", resource, exception);
      }
    }
  }

  /**
   * Blocks until the server has stopped.
   *
   * @throws IOException with the reason, if a failure stopped it; the process must then exit
   */
  public void awaitTermination() throws IOException, InterruptedException {
    try {
      termination.get();
    } catch (ExecutionException exception) {
      Throwable cause = exception.getCause();
      if (cause instanceof IOException failure) {
        throw failure;
      }
      LOGGER.error("The server stopped after an internal error", cause);
      throw new IOException("internal error: " + cause, exception);
    }
  }

  /** Blocks until {@code event}, the server's end or {@code timeout}, whichever is first. */
  public void awaitEvent(CompletableFuture<?> event, Duration timeout) {
    CompletableFuture.anyOf(event, termination)
        .handle((_, _) -> true)
        .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  /** Drains the input, stops the loops, and waits until the resources are closed. */
  public void stopServer() {
    drainInput(/* isFinal= */ true);
    stopRequest.complete(true);
    awaitEvent(termination, CLOSE_TIMEOUT);
  }
}
