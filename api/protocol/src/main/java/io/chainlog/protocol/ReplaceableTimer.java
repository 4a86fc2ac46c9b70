package io.chainlog.protocol;

/** A timer with at most one deadline. It is confined to the thread of its {@link Scheduler}. */
public final class ReplaceableTimer {
  private final Scheduler scheduler;
  private final Runnable task;
  private long generation;

  public ReplaceableTimer(Scheduler scheduler, Runnable task) {
    this.scheduler = scheduler;
    this.task = task;
  }

  /** Runs the task once after {@code delayNanos}, and cancels the previous deadline. */
  public void setDelay(long delayNanos) {
    long scheduledGeneration = ++generation;
    scheduler.schedule(
        delayNanos,
        () -> {
          if (scheduledGeneration == generation) {
            task.run();
          }
        });
  }
}
