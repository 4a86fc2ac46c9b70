package io.chainlog.storage.io;

/** Runs the store's blocking work off the core thread. */
public interface StorageExecutor {
  /**
   * A queue of tasks. Unless it {@link #isConcurrent}, tasks run one at a time in submission order,
   * and so do their completions. Queues are not ordered with respect to each other.
   */
  enum TaskQueue {
    /** Writes and syncs the ordered stream. */
    WRITER,
    /** Writes batches that were copied from a peer or moved by compaction. */
    COPY,
    /** Writes checkpoints, and deletes the metadata files that they replace. */
    CHECKPOINT,
    /** Deletes data files. */
    DELETION,
    /** Merges, scrubs and compacts. */
    BACKGROUND,
    /** Serves reads, concurrently and in any order. */
    READER,
    /** Searches the deduplication files for appends, which must not wait behind replays. */
    LOOKUP;

    /** Returns whether the tasks only read, and run concurrently. */
    public boolean isConcurrent() {
      return this == READER || this == LOOKUP;
    }
  }

  /**
   * Runs {@code task}, which throws nothing, and afterwards {@code completion} on the core thread.
   * Neither runs inside this call. The completion sees the memory writes of the task.
   */
  void submitTask(TaskQueue taskQueue, Runnable task, Runnable completion);

  /**
   * Called once by a {@link TaskQueue#READER} task before it allocates its result. It may block
   * until the results of other reads leave room for {@code byteCount}.
   */
  default void reserveResultBytes(long byteCount) {}
}
