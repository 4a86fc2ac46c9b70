package io.chainlog.simulator.runtime;

import java.util.ArrayDeque;

/** A machine's cores, which its runnable threads share in turn. */
public final class Processor {
  /** Linux's default time slice. A thread finishes its present task before it is preempted. */
  private static final long TIME_SLICE_NANOS = 3_000_000;

  private record Task(long costNanos, Runnable effect) {}

  private final EventLoop loop;
  private final ArrayDeque<SimulatedThread> runQueue = new ArrayDeque<>();
  private int idleCoreCount;
  private long busyNanos;
  private StolenTime stolenTime = StolenTime.NONE;
  private long stealNanos;

  /** The processor time, on any core, until the host next takes a core away. */
  private long nanosUntilSteal = Long.MAX_VALUE;

  public Processor(EventLoop loop, int coreCount) {
    this.loop = loop;
    this.idleCoreCount = coreCount;
  }

  /** Returns the processor time of all finished tasks. */
  public long getBusyNanos() {
    return busyNanos;
  }

  /** Returns the time for which the host has withheld cores from finished tasks. */
  public long getStealNanos() {
    return stealNanos;
  }

  public void setStolenTime(StolenTime next) {
    stolenTime = next;
    nanosUntilSteal = next.drawRunNanos(loop.getRandom());
  }

  public SimulatedThread createThread() {
    return new SimulatedThread();
  }

  /** Returns for how long the host interrupts a task of {@code costNanos}. */
  private long drawStealNanos(long costNanos) {
    long delayNanos = 0;
    nanosUntilSteal -= costNanos;
    while (nanosUntilSteal < 0) {
      delayNanos += stolenTime.drawSliceNanos(loop.getRandom());
      nanosUntilSteal += stolenTime.drawRunNanos(loop.getRandom());
    }
    return delayNanos;
  }

  private void assignCores() {
    while (idleCoreCount > 0 && !runQueue.isEmpty()) {
      idleCoreCount--;
      runQueue.remove().startTask(0);
    }
  }

  /** Runs its tasks in order, each when it has had the task's processor time. */
  public final class SimulatedThread {
    /** Not empty exactly while the thread has a core or is in the run queue. */
    private final ArrayDeque<Task> tasks = new ArrayDeque<>();

    private long threadBusyNanos;

    private SimulatedThread() {}

    public long getBusyNanos() {
      return threadBusyNanos;
    }

    public void submitTask(long costNanos, Runnable effect) {
      tasks.add(new Task(costNanos, effect));
      if (tasks.size() == 1) {
        runQueue.add(this);
        assignCores();
      }
    }

    private void startTask(long usedSliceNanos) {
      long costNanos = tasks.element().costNanos();
      long delayNanos = drawStealNanos(costNanos);
      loop.schedule(
          costNanos + delayNanos,
          () -> {
            stealNanos += delayNanos;
            finishTask(usedSliceNanos + costNanos + delayNanos);
          });
    }

    private void finishTask(long usedSliceNanos) {
      busyNanos += tasks.element().costNanos();
      threadBusyNanos += tasks.element().costNanos();
      tasks.element().effect().run();
      tasks.remove();
      if (!tasks.isEmpty() && usedSliceNanos < TIME_SLICE_NANOS) {
        startTask(usedSliceNanos);
        return;
      }
      if (!tasks.isEmpty()) {
        runQueue.add(this);
      }
      idleCoreCount++;
      assignCores();
    }
  }
}
