package io.chainlog.controller.planning;

import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.admin.Reconfiguration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads the clauses of a running epoch's {@link Reconfiguration#reason} that show what
 * its head holds. It is text, because that is all that every cluster version can store.
 */
public final class HeadClause {
  private static final String SAME_HEAD = " stays head";
  private static final Pattern POSITION = Pattern.compile("\\S+ is at epoch (\\d+), offset (\\d+)");

  private HeadClause() {}

  /** States that the log of {@code head} reaches {@code position}. */
  static String formatPosition(ReplicaView head, LogPosition position) {
    return "%s is at epoch %d, offset %d"
        .formatted(head.getId(), position.epoch(), position.offset());
  }

  /** Describes the member of the running chain that leads its next epoch. */
  public static String formatSuccession(ChainView view, ReplicaView head) {
    return view.isHead(head)
        ? head.getId() + SAME_HEAD
        : formatPosition(head, findReachedPosition(view, head)) + ", and becomes head";
  }

  /** The member that has reported the failure may have a later report than {@code head}. */
  private static LogPosition findReachedPosition(ChainView view, ReplicaView head) {
    LogPosition position = head.getEndPosition();
    boolean isDownstream = false;
    for (ReplicaView member : view.getRegisteredMembers()) {
      isDownstream |= member.isSameNode(head);
      ReplicaReport report = member.findReport(view.getEpoch());
      if (report != null && report.status() == ReplicaReport.Status.ACTIVE) {
        var reached =
            new LogPosition(
                view.getEpoch(),
                isDownstream ? report.endPosition().offset() : report.commitOffset());
        position = position.isBefore(reached) ? reached : position;
      }
    }
    return position;
  }

  static String formatFailure(String nodeId, String evidence) {
    return nodeId + " failed: " + evidence;
  }

  /** Returns whether another process of that member had registered before {@code event}. */
  public static boolean reportsRestart(Reconfiguration event, String nodeId) {
    return (" " + event.reason())
        .contains(" " + formatFailure(nodeId, FailureDetector.RESTART_EVIDENCE));
  }

  /** Returns whether {@code event} states that the previous epoch had the same head process. */
  public static boolean keepsHead(Reconfiguration event) {
    return event.reason().startsWith(event.members().getFirst() + SAME_HEAD);
  }

  /**
   * Returns the position that a new head had reached. Release 1.2.0 states it only in recoveries.
   */
  public static @Nullable LogPosition parsePosition(Reconfiguration event) {
    Matcher matcher = POSITION.matcher(event.reason());
    return matcher.lookingAt()
        ? new LogPosition(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)))
        : null;
  }
}
