package io.chainlog.controller.state;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.wire.SinceVersion;
import java.util.List;

/**
 * An entry of the consensus log. Without changes and commit offsets, it is a no-op that confirms
 * the leader's majority.
 *
 * @param leadershipId random for each period of leadership, so a leader recognizes its commands
 * @param sequence increases with each command of a leadership
 * @param baseRevision the revision of the state from which {@code changes} were planned
 * @param timeMs the cluster time, or the leader's wall clock if that is unknown
 * @param commitOffsets each applies only if its log is still in its epoch
 * @param recordsTime whether {@code timeMs} becomes {@link ClusterState#getRecordedTimeMs}
 * @param mayFollowRollback whether the leader cannot rule out that the log has lost committed
 *     commands. It applies unconditionally, because later leaders trust a log with any such
 *     command.
 * @param timeUndecided whether the logs may run although the hosts' clocks give no time to record
 */
public record Command(
    long leadershipId,
    long sequence,
    long baseRevision,
    long timeMs,
    List<Change> changes,
    List<CommitOffset> commitOffsets,
    @JsonProperty(defaultValue = "\"CLUSTER\"") Scope scope,
    @JsonProperty(defaultValue = "true") boolean recordsTime,
    @JsonProperty(defaultValue = "false") boolean mayFollowRollback,
    @SinceVersion(ClusterVersion.RELEASE_1_3) boolean timeUndecided) {

  /** What the changes depend on. All but {@code LOGS} need the state at {@code baseRevision}. */
  public enum Scope {
    CLUSTER,
    /** They replace logs, and apply unless more than other logs has changed since. */
    LOGS,
    /** The parts of a decision that is too large for one command apply together, with the last. */
    FIRST_PART,
    MIDDLE_PART,
    LAST_PART
  }

  /** An offset that a member of the active {@code epoch} has seen commit. */
  public record CommitOffset(int logId, long epoch, long offset) {}

  public List<Integer> listChangedLogIds() {
    return changes.stream()
        .filter(Change.PutLog.class::isInstance)
        .map(change -> ((Change.PutLog) change).log().chain().logId())
        .toList();
  }
}
