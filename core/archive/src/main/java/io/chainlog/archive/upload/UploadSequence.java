package io.chainlog.archive.upload;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Runs the uploads of one log one at a time, and none after one has failed or returned false. Only
 * the last object of a history can therefore be unverified, which a recovery relies on.
 */
final class UploadSequence implements AutoCloseable {
  private CompletableFuture<Boolean> last = CompletableFuture.completedFuture(true);

  /** Does not wait. Throws the failure of a completed upload. */
  boolean hasStopped() {
    return last.isDone() && !awaitLastUpload();
  }

  /** Waits for the previous upload, and throws its failure. */
  void startUpload(Supplier<Boolean> upload, Executor executor) {
    if (awaitLastUpload()) {
      last = CompletableFuture.supplyAsync(upload, executor);
    }
  }

  /** Waits for the last upload, and throws its failure unless another method has. */
  @Override
  public void close() {
    awaitLastUpload();
  }

  private boolean awaitLastUpload() {
    try {
      return last.join();
    } catch (CompletionException e) {
      last = CompletableFuture.completedFuture(false);
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
