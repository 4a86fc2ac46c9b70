package io.chainlog.bench.traffic;

import java.util.stream.IntStream;

/** The part of a workload that one load machine runs. */
public record Shard(int index, int count) {
  public static final Shard WHOLE = new Shard(0, 1);
  public static final int MAX_COUNT = 1000;

  public Shard {
    if (count < 1 || count > MAX_COUNT || index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "shard index is %d and shard count is %d; expected 0 <= index < count <= %d"
              .formatted(index, count, MAX_COUNT));
    }
  }

  /** The owner of a log preloads it, runs its readers and reads it back. */
  public int findOwnerIndex(int log) {
    // Alternate directions, so that the logs with the highest rates even out.
    return (log / count) % 2 == 0 ? log % count : count - 1 - log % count;
  }

  public boolean ownsLog(int log) {
    return findOwnerIndex(log) == index;
  }

  /** Returns the owned logs, hottest first. */
  public int[] listOwnedLogs(int logCount) {
    return IntStream.range(0, logCount).filter(this::ownsLog).toArray();
  }
}
