package io.chainlog.controller.session;

import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.state.ArchiveProgress;
import java.util.HashMap;
import java.util.Map;

/** Remembers when the leader last saw each log archived to its end. */
public final class ArchiveLagTracker {
  /** By log id, in the leader's monotonic time. */
  private final Map<Integer, Long> completeTimesMs = new HashMap<>();

  public void recordView(ChainView view, long nowMs) {
    if (view.topic().archive().isEnabled() && isComplete(view)) {
      completeTimesMs.put(view.getChain().logId(), nowMs);
    }
  }

  /** The oldest unarchived entry is younger than the last archived one and than that moment. */
  public long computeLagMs(ChainView view, long clusterTimeMs, long nowMs) {
    if (isComplete(view)) {
      return 0;
    }
    long timestampMs = ArchiveProgress.findProgress(view.topic(), view.log()).timestampMs();
    long lagMs = clusterTimeMs - (timestampMs > 0 ? timestampMs : view.topic().archive().timeMs());
    Long completeTimeMs = completeTimesMs.get(view.getChain().logId());
    return Math.max(0, completeTimeMs == null ? lagMs : Math.min(lagMs, nowMs - completeTimeMs));
  }

  void removeLog(int logId) {
    completeTimesMs.remove(logId);
  }

  private static boolean isComplete(ChainView view) {
    return view.getCommitOffset()
        <= ArchiveProgress.findProgress(view.topic(), view.log()).archivedOffset();
  }
}
