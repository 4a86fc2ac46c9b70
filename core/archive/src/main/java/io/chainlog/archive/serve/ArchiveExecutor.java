package io.chainlog.archive.serve;

import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.store.ObjectStoreException;
import io.chainlog.cluster.archive.ArchiveResult;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs the blocking requests of an {@link ArchiveReader} outside its thread. */
public interface ArchiveExecutor {
  /**
   * Runs {@code task} with the store of {@code url}, and then {@code callback} on the reader's
   * thread.
   */
  <T> void submitTask(
      String url, Function<ObjectStore, T> task, Consumer<ArchiveResult<T>> callback);

  /**
   * Repeats {@code task} once before it reports an object, because a transfer can be damaged too.
   */
  static <T> ArchiveResult<T> runTask(Supplier<T> task) {
    for (int attempt = 1; ; attempt++) {
      try {
        return new ArchiveResult.Success<>(task.get());
      } catch (ArchiveIntegrityException e) {
        if (attempt == 2) {
          return new ArchiveResult.Failure<>(e.getMessage(), true);
        }
      } catch (ObjectStoreException e) {
        return new ArchiveResult.Failure<>(String.valueOf(e.getMessage()), false);
      }
    }
  }
}
