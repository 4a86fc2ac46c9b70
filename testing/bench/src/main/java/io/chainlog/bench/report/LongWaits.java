package io.chainlog.bench.report;

import java.io.Serializable;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/** Locates long waits by log and by the tenth of a second in which their appends were due. */
public final class LongWaits implements Serializable {
  private static final long serialVersionUID = 1;
  private static final long THRESHOLD_NANOS = 100_000_000;
  private static final long INTERVAL_NANOS = 100_000_000;
  private static final int MAX_REPORTED_COUNT = 1000;

  /** The long waits of one log in one interval. {@code dueS} belongs to the worst of them. */
  public record Episode(int log, double dueS, double appendMaxMs, long appendCount)
      implements Serializable {
    private Episode mergeEpisode(Episode other) {
      Episode worst = other.appendMaxMs > appendMaxMs ? other : this;
      return new Episode(log, worst.dueS, worst.appendMaxMs, appendCount + other.appendCount);
    }
  }

  /** The key holds the interval's index above the log's, so the map is in order of time. */
  public TreeMap<Long, Episode> episodes = new TreeMap<>();

  void recordAppend(int log, long dueNanos, long latencyNanos) {
    if (latencyNanos >= THRESHOLD_NANOS) {
      episodes.merge(
          ((dueNanos / INTERVAL_NANOS) << Integer.SIZE) | log,
          new Episode(log, Math.rint(dueNanos / 1e6) / 1e3, Math.rint(latencyNanos / 1e6), 1),
          Episode::mergeEpisode);
    }
  }

  void addWaits(LongWaits other) {
    other.episodes.forEach((key, episode) -> episodes.merge(key, episode, Episode::mergeEpisode));
  }

  /** An episode among the worst of all shards is among the worst of the shard with its maximum. */
  void retainWorstEpisodes() {
    episodes.values().retainAll(Set.copyOf(selectWorstEpisodes()));
  }

  /** Returns the worst episodes in order of time. */
  List<Episode> selectWorstEpisodes() {
    return episodes.values().stream()
        .sorted(Comparator.comparingDouble(Episode::appendMaxMs).reversed())
        .limit(MAX_REPORTED_COUNT)
        .sorted(Comparator.comparingDouble(Episode::dueS))
        .toList();
  }
}
