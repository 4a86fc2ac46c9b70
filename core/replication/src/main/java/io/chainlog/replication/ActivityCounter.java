package io.chainlog.replication;

import java.util.concurrent.TimeUnit;

/** Counts the distinct users of something in consecutive windows, without a set of them. */
public final class ActivityCounter {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** One user of one counter. */
  public static final class User {
    private long windowNumber;
  }

  private long windowNumber = 1;
  private long windowStartNanos;
  private int userCount;
  private int previousUserCount;

  public ActivityCounter(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  public void recordUse(User user) {
    if (user.windowNumber != windowNumber) {
      user.windowNumber = windowNumber;
      userCount++;
    }
  }

  /** Returns the users in the last complete window. Only this call ends a window. */
  public int countUsers(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      previousUserCount = elapsedNanos < 2 * WINDOW_NANOS ? userCount : 0;
      userCount = 0;
      windowNumber++;
      windowStartNanos = nowNanos;
    }
    return previousUserCount;
  }
}
