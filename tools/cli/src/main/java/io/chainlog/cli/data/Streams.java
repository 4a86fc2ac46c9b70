package io.chainlog.cli.data;

import io.chainlog.cli.support.StandardOutput;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The main thread's part in a command whose output comes from the client's event loop. */
final class Streams {
  private static final long FLUSH_INTERVAL_MS = 5;

  private Streams() {}

  /**
   * Flushes {@code output} periodically until {@code completion} completes, and throws its error.
   */
  static void flushUntilComplete(StandardOutput output, CompletableFuture<?> completion)
      throws InterruptedException, ExecutionException {
    while (true) {
      try {
        completion.get(FLUSH_INTERVAL_MS, TimeUnit.MILLISECONDS);
        output.flushOutput();
        return;
      } catch (TimeoutException _) {
        output.flushOutput();
      } catch (ExecutionException e) {
        output.flushOutput();
        if (e.getCause() instanceof RuntimeException cause) {
          throw cause;
        }
        throw e;
      }
    }
  }
}
