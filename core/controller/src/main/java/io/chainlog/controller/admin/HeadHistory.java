package io.chainlog.controller.admin;

import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.controller.planning.HeadClause;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.DataLoss;
import io.chainlog.controller.state.LogRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;

/**
 * Derives from the retained reconfigurations of one log which entries of a replica every later head
 * has had. No other entry can have committed at their offsets, however old the replica's disk is.
 */
final class HeadHistory {
  private final LogRecord log;

  /** By ascending epoch, and without a gap up to the present one. */
  private final List<Reconfiguration> events;

  private final boolean hasAllEvents;

  /** The first events may be those of a deleted topic, whose epochs this log can repeat. */
  private final boolean isRecreated;

  HeadHistory(ClusterState state, LogRecord log) {
    this.log = log;
    List<Reconfiguration> retained = state.getReconfigurations(0);
    var newestFirst = new ArrayList<Reconfiguration>();
    for (Reconfiguration event : retained.reversed()) {
      if (event.log() == log.index() && event.topic().equals(log.topic())) {
        if (newestFirst.isEmpty()
            ? event.epoch() > log.chain().epoch()
            : event.epoch() >= newestFirst.getLast().epoch()) {
          break;
        }
        newestFirst.add(event);
      }
    }
    events = newestFirst.reversed();
    hasAllEvents = retained.size() == state.getReconfigurationCount();
    isRecreated = state.hasDeletedTopic(log.topic());
  }

  /** Returns the end of the entries that every later head shares with the replica, or 0. */
  long findSharedOffset(String nodeId, ReplicaReport report) {
    long startEpoch = report.endPosition().epoch();
    if (report.rebuilt() || startEpoch > log.chain().epoch()) {
      return 0;
    }
    long sharedOffset = UnconfirmedEntries.NO_OFFSET;
    List<String> upstreamIds = listUpstreamIds(nodeId, startEpoch);
    // A lost end defines the log anew, and has its own record of what it hides.
    DataLoss lostEnd =
        log.dataLosses().stream()
            .filter(loss -> loss.resumePosition().epoch() != loss.epoch())
            .filter(loss -> !loss.disownsOnlyEpochs())
            .max(Comparator.comparingLong(DataLoss::epoch))
            .orElse(null);
    if (lostEnd != null && lostEnd.epoch() > startEpoch) {
      startEpoch = lostEnd.epoch();
      sharedOffset =
          lostEnd.resumesAtArchiveEnd() ? 0 : findCommonOffset(report, lostEnd.resumePosition());
      upstreamIds = List.of();
    }
    if (!hasAllEventsAfter(startEpoch)) {
      return 0;
    }
    var laterEpochs = new HashSet<Long>();
    for (Reconfiguration event : events) {
      if (event.epoch() <= startEpoch) {
        continue;
      }
      // During a fence, any replica can be truncated.
      if (event.kind() == Reconfiguration.Kind.FENCE) {
        upstreamIds = List.of();
        continue;
      }
      String headId = event.members().getFirst();
      // A restarted member may have been a learner, which follows the head past the other members.
      if (HeadClause.reportsRestart(event, nodeId)) {
        upstreamIds = upstreamIds.stream().limit(1).toList();
      }
      if (!upstreamIds.contains(headId) && !HeadClause.keepsHead(event)) {
        LogPosition position = HeadClause.parsePosition(event);
        if (position == null) {
          return 0;
        }
        // A marker follows all that its own head had.
        if (!laterEpochs.contains(position.epoch())) {
          sharedOffset = Math.min(sharedOffset, findCommonOffset(report, position));
        }
      }
      upstreamIds = List.of(headId);
      laterEpochs.add(event.epoch());
    }
    return sharedOffset;
  }

  private boolean hasAllEventsAfter(long epoch) {
    return hasAllEvents
        || (events.isEmpty()
            ? log.chain().epoch() == epoch
            : events.getFirst().epoch() <= epoch + 1);
  }

  /** Returns the members of {@code epoch} of whose logs that of {@code nodeId} is a prefix. */
  private List<String> listUpstreamIds(String nodeId, long epoch) {
    return events.stream()
        .filter(event -> event.epoch() == epoch && event.kind() != Reconfiguration.Kind.FENCE)
        .filter(_ -> !isRecreated)
        .flatMap(
            event -> event.members().stream().limit(Math.max(1, event.members().indexOf(nodeId))))
        .toList();
  }

  /** Two logs are identical up to the lower of their ends in one term. */
  private static long findCommonOffset(ReplicaReport report, LogPosition position) {
    long lastEpoch = report.endPosition().epoch();
    long termEpoch =
        report.termStarts().isEmpty() ? lastEpoch : report.termStarts().getLast().epoch();
    return position.epoch() >= termEpoch && position.epoch() <= lastEpoch ? position.offset() : 0;
  }
}
