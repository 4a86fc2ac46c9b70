package io.chainlog.replication.chain;

/** Counts the ticks, and so not a local pause, for which a position has stayed below its target. */
final class StallCounter {
  private long lastPosition;
  private boolean wasWaiting;
  private int tickCount;

  void handleTick(long position, long targetPosition) {
    boolean isWaiting = position < targetPosition;
    tickCount = isWaiting && wasWaiting && position == lastPosition ? tickCount + 1 : 0;
    wasWaiting = isWaiting;
    lastPosition = position;
  }

  int getTickCount() {
    return tickCount;
  }

  /** Backs off to every fourth tick, because a node may have thousands of stalled logs. */
  boolean isRetryDue() {
    return tickCount > 0 && (tickCount <= 2 || tickCount % 4 == 0);
  }
}
