package io.chainlog.simulator.invariant;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.simulator.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/** A log's configuration does not cycle: planners without new input stop changing it. */
final class PlannersReachFixedPoint {
  /** Shorter than the timeouts after which a planner tries an earlier choice again. */
  private static final long WINDOW_NANOS = EventLoop.convertMillis(1000);

  private static final int MAX_REPEAT_COUNT = 16;

  private record Publication(long timeNanos, ChainConfiguration chain) {}

  private final EventLoop loop;
  private final Map<Integer, ArrayDeque<Publication>> publications = new HashMap<>();
  private long tableVersion;

  PlannersReachFixedPoint(EventLoop loop) {
    this.loop = loop;
  }

  void checkUpdate(TableUpdate update) {
    if (update.version() > tableVersion) {
      tableVersion = update.version();
      update.chains().forEach(this::checkConfiguration);
    }
  }

  private void checkConfiguration(ChainConfiguration chain) {
    ArrayDeque<Publication> recent =
        publications.computeIfAbsent(chain.logId(), _ -> new ArrayDeque<>());
    if (!recent.isEmpty() && recent.getLast().chain().equals(chain)) {
      return;
    }
    recent.removeIf(publication -> loop.getNowNanos() - publication.timeNanos() > WINDOW_NANOS);
    recent.add(new Publication(loop.getNowNanos(), chain));
    long repeatCount = recent.size() - recent.stream().map(Publication::chain).distinct().count();
    if (repeatCount > MAX_REPEAT_COUNT) {
      throw new PromiseViolationError(
          "fixed point",
          "%d configurations were repeated within a second, last %s".formatted(repeatCount, chain));
    }
  }
}
