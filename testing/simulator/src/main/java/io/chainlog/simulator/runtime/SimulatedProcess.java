package io.chainlog.simulator.runtime;

import io.chainlog.protocol.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * One run of a single-threaded process, with its own clock. The clock has a random origin, a rate
 * error of up to 1%, and keeps running while the process is paused.
 */
public final class SimulatedProcess implements Scheduler {
  private static final double MAX_RATE_ERROR = 0.01;
  public static final long WALL_CLOCK_ORIGIN_MS = 1_800_000_000_000L;
  private static final double DEFERRED_FLUSH_PROBABILITY = 0.15;
  private static final long MAX_FLUSH_DELAY_NANOS = 300_000;

  private final EventLoop loop;
  private final double clockRate;
  private final long clockOriginNanos;
  private final long wallClockErrorMs;
  private final ArrayDeque<Runnable> pausedTimers = new ArrayDeque<>();
  private final ArrayDeque<Runnable> pausedInputs = new ArrayDeque<>();

  /** Inputs that wait for the processor. The first one occupies it. */
  private final ArrayDeque<Runnable> runnableInputs = new ArrayDeque<>();

  private final List<Runnable> exitListeners = new ArrayList<>();
  private Runnable flushHandler = () -> {};
  private Runnable stepListener = () -> {};
  private boolean alive = true;
  private boolean paused;

  /**
   * Preemptions are counted apart from {@code paused}, so that they never end an injected pause.
   */
  private int preemptionCount;

  private int coreThreadPreemptionCount;
  private long wallClockStepMs;
  private boolean flushScheduled;
  private long inputCostNanos;

  public SimulatedProcess(EventLoop loop) {
    this.loop = loop;
    var random = loop.getRandom();
    // Two thirds of the clocks are at a limit, where a lease has the least margin.
    this.clockRate = 1 + MAX_RATE_ERROR * Math.clamp(random.nextDouble(-3, 3), -1, 1);
    this.clockOriginNanos = random.nextLong(-(1L << 60), 1L << 60);
    this.wallClockErrorMs = random.nextLong(-2_000, 2_000);
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  /** Sets what runs after each group of inputs and timers. */
  public void setFlushHandler(Runnable flushHandler) {
    this.flushHandler = flushHandler;
  }

  /** Sets what runs after every input, timer and flush. It must not change the process's state. */
  public void setStepListener(Runnable stepListener) {
    this.stepListener = stepListener;
  }

  /** Adds what runs when the operating system closes the sockets of this process. */
  public void addExitListener(Runnable listener) {
    exitListeners.add(listener);
  }

  @Override
  public long getMonotonicNanos() {
    return clockOriginNanos + (long) (loop.getNowNanos() * clockRate);
  }

  @Override
  public long getWallClockMillis() {
    return WALL_CLOCK_ORIGIN_MS
        + wallClockErrorMs
        + wallClockStepMs
        + loop.getNowNanos() / 1_000_000;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    // The extra nanoseconds keep rounding from running a timer before its local deadline.
    loop.schedule((long) (delayNanos / clockRate) + 2, () -> runOrQueue(task, pausedTimers));
  }

  /** Runs {@code input} now, or after a pause in its order of arrival. Call it from an event. */
  public void deliverInput(Runnable input) {
    if (inputCostNanos == 0 && runnableInputs.isEmpty()) {
      runOrQueue(input, pausedInputs);
    } else if (runnableInputs.add(input) && runnableInputs.size() == 1) {
      loop.schedule(inputCostNanos, this::finishInput);
    }
  }

  /** Sets the processor time of each input, so that inputs queue when they arrive faster. */
  public void setInputCostNanos(long inputCostNanos) {
    this.inputCostNanos = inputCostNanos;
  }

  public void setWallClockStepMs(long stepMs) {
    wallClockStepMs = stepMs;
  }

  public void pauseProcess() {
    paused = true;
  }

  public void resumeProcess() {
    paused = false;
    runOverdueTasks();
  }

  /** Stops all threads for {@code durationNanos}. */
  public void preemptProcess(long durationNanos) {
    preemptionCount++;
    loop.schedule(
        durationNanos,
        () -> {
          preemptionCount--;
          runOverdueTasks();
        });
  }

  /** Stops all inputs and timers for {@code durationNanos}, while echoes are still returned. */
  public void preemptCoreThread(long durationNanos) {
    coreThreadPreemptionCount++;
    loop.schedule(
        durationNanos,
        () -> {
          coreThreadPreemptionCount--;
          runOverdueTasks();
        });
  }

  public boolean isOnlyCoreThreadPreempted() {
    return alive && !paused && preemptionCount == 0 && coreThreadPreemptionCount > 0;
  }

  private boolean isBlocked() {
    return paused || preemptionCount > 0 || coreThreadPreemptionCount > 0;
  }

  /** Runs the overdue timers before, after or between the inputs that arrived during the pause. */
  private void runOverdueTasks() {
    double timerProbability = loop.getRandom().nextInt(3) / 2.0;
    while (alive && !isBlocked() && !(pausedTimers.isEmpty() && pausedInputs.isEmpty())) {
      boolean timerFirst =
          pausedInputs.isEmpty() || (!pausedTimers.isEmpty() && loop.drawChance(timerProbability));
      runTask((timerFirst ? pausedTimers : pausedInputs).remove());
    }
  }

  /** Ends the process. Without {@code closesSockets}, as after a power loss, no peer is told. */
  public void killProcess(boolean closesSockets) {
    if (alive) {
      alive = false;
      if (closesSockets) {
        exitListeners.forEach(Runnable::run);
      }
    }
  }

  private void finishInput() {
    runOrQueue(runnableInputs.element(), pausedInputs);
    runnableInputs.remove();
    if (!runnableInputs.isEmpty()) {
      loop.schedule(inputCostNanos, this::finishInput);
    }
  }

  private void runOrQueue(Runnable task, ArrayDeque<Runnable> queue) {
    if (alive && isBlocked()) {
      queue.add(task);
    } else if (alive) {
      runTask(task);
    }
  }

  private void runTask(Runnable task) {
    task.run();
    if (!alive) {
      return;
    }
    stepListener.run();
    if (flushScheduled) {
      return;
    }
    if (loop.drawChance(DEFERRED_FLUSH_PROBABILITY)) {
      flushScheduled = true;
      schedule(loop.getRandom().nextLong(MAX_FLUSH_DELAY_NANOS), () -> flushScheduled = false);
    } else {
      flushHandler.run();
      stepListener.run();
    }
  }
}
