package io.chainlog.storage.engine;

/**
 * The deadline of the next checkpoint, and the sequence numbers of the started and durable ones.
 */
final class CheckpointRequests {
  /** How long a change may wait for its checkpoint. */
  enum Priority {
    NOW,
    /** Within {@code checkpointDelayMs}. */
    SOON,
    /** For a change that a restart can repeat, such as a trim or a part of a copy. */
    LATER
  }

  private static final int MIN_LATER_DELAY_FACTOR = 15;

  /**
   * Every checkpoint ends the open data files. A delay that grows with their number lets the files
   * of a large store reach their full size: with the defaults, 8,000 files give 400 s.
   */
  private static final int FILES_PER_LATER_DELAY_FACTOR = 40;

  private final StoreRuntime runtime;
  private final StoreState storeState;
  private boolean requested;
  private long deadlineNanos;
  private long startedCount;
  private long completedCount;

  CheckpointRequests(StoreRuntime runtime, StoreState storeState) {
    this.runtime = runtime;
    this.storeState = storeState;
  }

  void requestCheckpoint(Priority priority) {
    int delayFactor =
        switch (priority) {
          case NOW -> 0;
          case SOON -> 1;
          case LATER ->
              Math.max(
                  MIN_LATER_DELAY_FACTOR,
                  storeState.dataFiles.size() / FILES_PER_LATER_DELAY_FACTOR);
        };
    long deadline =
        runtime.scheduler().getMonotonicNanos() + delayFactor * runtime.getCheckpointDelayNanos();
    if (!requested || deadline - deadlineNanos < 0) {
      deadlineNanos = deadline;
    }
    requested = true;
  }

  /** Returns the sequence number of the checkpoint that will cover a change made now. */
  long getNextSequence() {
    return startedCount + 1;
  }

  boolean isDurable(long sequence) {
    return sequence <= completedCount;
  }

  /**
   * Returns whether the deduplication state in memory is at its limit until a checkpoint starts.
   */
  boolean isMemoryFull() {
    return storeState.clients.needsCheckpoint()
        || storeState.hints.getActiveHintCount() >= runtime.options().hintTableEntries();
  }

  boolean isDue() {
    return isMemoryFull()
        || (requested && runtime.scheduler().getMonotonicNanos() - deadlineNanos >= 0);
  }

  void recordStart() {
    requested = false;
    startedCount++;
  }

  void recordCompletion() {
    completedCount++;
  }
}
