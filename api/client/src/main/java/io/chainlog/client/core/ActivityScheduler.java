package io.chainlog.client.core;

import io.chainlog.protocol.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * Advances all unfinished activities of a thread from one timer. An append that is acknowledged in
 * time therefore costs a list element and no timer of its own, and an idle thread has no timer.
 */
final class ActivityScheduler {
  private static final long MIN_SWEEP_DELAY_NANOS = 4_000_000;

  /** A sweep visits every activity, so a large backlog would leave no time to work it off. */
  private static final long SWEEP_DELAY_NANOS_PER_ACTIVITY = 5000;

  private static final long MAX_SWEEP_DELAY_NANOS = 1_000_000_000;

  private final Scheduler scheduler;
  private List<Activity> activities = new ArrayList<>();
  private long minDelayNanos = MIN_SWEEP_DELAY_NANOS;
  private boolean isTimerSet;
  private long timerDeadlineNanos;
  private long timerGeneration;

  ActivityScheduler(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void runActivity(Activity activity) {
    runActivity(activity, scheduler.getMonotonicNanos());
  }

  void runActivity(Activity activity, long nowNanos) {
    long delayNanos = activity.advanceState(nowNanos);
    if (delayNanos != Activity.IDLE) {
      listActivity(activity, nowNanos, delayNanos);
    }
  }

  /** Runs {@code activity} after the current call stack has returned. */
  void runActivityLater(Activity activity) {
    scheduler.schedule(0, () -> runActivity(activity));
  }

  /** Ensures that {@code activity} runs within about {@code delayNanos}. */
  void listActivity(Activity activity, long nowNanos, long delayNanos) {
    if (!activity.isListed) {
      activity.isListed = true;
      activities.add(activity);
    }
    long sweepDelayNanos = Math.min(Math.max(delayNanos, minDelayNanos), MAX_SWEEP_DELAY_NANOS);
    // The slack keeps a series of slightly earlier deadlines from setting one timer each.
    if (!isTimerSet || timerDeadlineNanos - nowNanos > sweepDelayNanos + sweepDelayNanos / 4) {
      setTimer(nowNanos, sweepDelayNanos);
    }
  }

  /** Runs every unfinished activity soon, because a route or a client's state has changed. */
  void requestSweep() {
    long nowNanos = scheduler.getMonotonicNanos();
    if (!activities.isEmpty() && (!isTimerSet || timerDeadlineNanos - nowNanos > 0)) {
      setTimer(nowNanos, 0);
    }
  }

  void sweepActivities() {
    isTimerSet = false;
    timerGeneration++;
    List<Activity> dueActivities = activities;
    activities = new ArrayList<>(dueActivities.size());
    minDelayNanos =
        Math.max(MIN_SWEEP_DELAY_NANOS, dueActivities.size() * SWEEP_DELAY_NANOS_PER_ACTIVITY);
    long nowNanos = scheduler.getMonotonicNanos();
    for (Activity activity : dueActivities) {
      activity.isListed = false;
      runActivity(activity, nowNanos);
    }
    if (activities.isEmpty()) {
      minDelayNanos = MIN_SWEEP_DELAY_NANOS;
    }
  }

  private void setTimer(long nowNanos, long delayNanos) {
    isTimerSet = true;
    timerDeadlineNanos = nowNanos + delayNanos;
    long generation = ++timerGeneration;
    scheduler.schedule(
        delayNanos,
        () -> {
          if (generation == timerGeneration) {
            sweepActivities();
          }
        });
  }
}
