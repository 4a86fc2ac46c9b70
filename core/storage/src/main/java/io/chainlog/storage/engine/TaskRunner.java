package io.chainlog.storage.engine;

import io.chainlog.protocol.MalformedDataException;
import io.chainlog.protocol.Scheduler;
import io.chainlog.storage.io.IoErrors;
import io.chainlog.storage.io.StorageExecutor;
import io.chainlog.storage.io.StorageExecutor.TaskQueue;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs blocking tasks and applies the store's error policy. A transient error repeats the task, so
 * every task can run again. Any other error is final: afterwards only reads run.
 */
final class TaskRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskRunner.class);
  private static final int RETRIES_PER_WARNING = 1200;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  interface Task<T> {
    T run() throws IOException;
  }

  interface Action {
    void run() throws IOException;
  }

  private final StorageExecutor executor;
  private final Scheduler scheduler;
  private final Consumer<Throwable> failureHandler;
  private boolean failed;

  TaskRunner(StorageExecutor executor, Scheduler scheduler, Consumer<Throwable> failureHandler) {
    this.executor = executor;
    this.scheduler = scheduler;
    this.failureHandler = failureHandler;
  }

  void runAction(TaskQueue taskQueue, Action task, Runnable callback) {
    runTask(
        taskQueue,
        () -> {
          task.run();
          return task;
        },
        _ -> callback.run());
  }

  <T> void runTask(TaskQueue taskQueue, Task<T> task, Consumer<T> callback) {
    new Execution<>(taskQueue, task, callback, null).submitTask();
  }

  /** Runs a task that reports a damaged file by throwing {@link MalformedDataException}. */
  <T> void runRead(
      TaskQueue taskQueue, Task<T> task, Consumer<T> callback, Runnable damageHandler) {
    new Execution<>(taskQueue, task, callback, damageHandler).submitTask();
  }

  /** See {@link StorageExecutor#reserveResultBytes}. It runs on the thread of the task. */
  void reserveResultBytes(long byteCount) {
    executor.reserveResultBytes(byteCount);
  }

  private final class Execution<T> {
    private final TaskQueue taskQueue;
    private final Task<T> task;
    private final Consumer<T> callback;
    private final @Nullable Runnable damageHandler;
    private @Nullable T result;
    private @Nullable Throwable error;
    private long retryCount;

    Execution(
        TaskQueue taskQueue, Task<T> task, Consumer<T> callback, @Nullable Runnable damageHandler) {
      this.taskQueue = taskQueue;
      this.task = task;
      this.callback = callback;
      this.damageHandler = damageHandler;
    }

    void submitTask() {
      if (isAllowed()) {
        error = null;
        executor.submitTask(taskQueue, this::executeTask, this::completeTask);
      }
    }

    private boolean isAllowed() {
      return !failed || taskQueue.isConcurrent();
    }

    private void executeTask() {
      try {
        result = task.run();
      } catch (IOException | RuntimeException | Error e) {
        error = e;
      }
    }

    private void completeTask() {
      if (!isAllowed()) {
        return;
      }
      if (error == null) {
        callback.accept(Objects.requireNonNull(result));
      } else if (IoErrors.isTransient(error)) {
        // The first warning follows after 5 s, and later ones once a minute.
        if (++retryCount % RETRIES_PER_WARNING == RETRIES_PER_WARNING / 12) {
          LOGGER.warn(
              "a disk task of queue={} has failed retryCount={} times: {}",
              taskQueue,
              retryCount,
              error.toString());
        }
        scheduler.schedule(RETRY_DELAY_NANOS, this::submitTask);
      } else if (error instanceof MalformedDataException && damageHandler != null) {
        damageHandler.run();
      } else if (!failed) {
        failed = true;
        failureHandler.accept(error);
      }
    }
  }
}
