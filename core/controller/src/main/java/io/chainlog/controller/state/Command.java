package io.chainlog.controller.state;

import java.util.List;

/**
 * An entry of the consensus log. Without changes and commit offsets, it is a no-op that confirms
 * the leader's majority.
 *
 * @param leadershipId random for each period of leadership, so a leader recognizes its commands
 * @param sequence increases with each command of a leadership
 * @param baseRevision {@code changes} apply only to the state with this revision
 * @param timeMs the leader's wall clock, for display only
 * @param commitOffsets each applies only if its log is still in its epoch
 */
public record Command(
    long leadershipId,
    long sequence,
    long baseRevision,
    long timeMs,
    List<Change> changes,
    List<CommitOffset> commitOffsets) {

  /** An offset that a member of the active {@code epoch} has seen commit. */
  public record CommitOffset(int logId, long epoch, long offset) {}
}
