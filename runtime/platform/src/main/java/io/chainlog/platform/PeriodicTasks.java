package io.chainlog.platform;

/** An executor cancels a periodic task at its first exception, and reports that to no one. */
public final class PeriodicTasks {
  private PeriodicTasks() {}

  /** Passes the failures of {@code task} to the uncaught-exception handler, which ends a server. */
  public static Runnable guardTask(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error failure) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
      }
    };
  }
}
