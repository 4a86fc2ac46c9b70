package io.chainlog.storage.io;

/** Runs the store's blocking work off the core thread. */
public interface StorageExecutor {
  /**
   * A queue of tasks. In every lane but {@link #READER}, tasks run one at a time in submission
   * order, and so do their completions. Lanes are not ordered with respect to each other.
   */
  enum Lane {
    /** Writes and syncs the ordered stream. */
    WRITER,
    /** Writes batches that were copied from a peer or moved by compaction. */
    COPY,
    /** Writes checkpoints and deletes files. */
    CHECKPOINT,
    /** Merges, scrubs and compacts. */
    BACKGROUND,
    /** Serves reads and lookups, concurrently and in any order. */
    READER
  }

  /**
   * Runs {@code task}, which throws nothing, and afterwards {@code completion} on the core thread.
   * Neither runs inside this call. The completion sees the memory writes of the task.
   */
  void submitTask(Lane lane, Runnable task, Runnable completion);
}
