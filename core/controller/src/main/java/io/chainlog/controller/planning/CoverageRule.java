package io.chainlog.controller.planning;

import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.controller.state.EpochRecord;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Decides which replica is certain to hold every committed entry.
 *
 * <p>Any number of restarted disks may be older than they look. Each epoch from the last one known
 * to be active to the current one therefore needs one member that still has the incarnation named
 * in it, or else the reports of all its members. Fewer are enough only when no other node of those
 * epochs can contribute anything more.
 */
public final class CoverageRule {
  private CoverageRule() {}

  /** What a process holds after it has stopped acting in every epoch before the fenced one. */
  public record Report(
      NodeIdentity identity, LogPosition position, long commitOffset, boolean damagedSuffix) {}

  /** The result of {@link #evaluateReports}. */
  public sealed interface Result {}

  /** A log at or past {@code position}, the highest reported one, has every committed entry. */
  public record Covered(LogPosition position) implements Result {}

  /** The reports do not cover {@code epoch}. More may come from {@code missingNodes}. */
  public record Uncovered(long epoch, List<String> missingNodes) implements Result {}

  /**
   * One restarted disk is all that is left of {@code epoch}, and nothing shows whether it is old.
   */
  public record OneRestartedDisk(long epoch, String nodeId) implements Result {}

  /** The highest reported log ends below an offset that is known to have committed. */
  public record BelowCommitOffset(long endOffset, long commitOffset, List<String> missingNodes)
      implements Result {}

  /** Returns whether {@code identity} has been a member of all {@code epochs} without a restart. */
  public static boolean isMemberOfAllEpochs(List<EpochRecord> epochs, NodeIdentity identity) {
    return epochs.stream().allMatch(epoch -> epoch.members().contains(identity));
  }

  /**
   * Returns whether {@code identity} has been a member, without a restart, of all {@code epochs}
   * from that of its last synced marker on. Its log then has every committed entry, because the
   * marker follows all that earlier epochs committed.
   */
  public static boolean hasAllCommits(
      List<EpochRecord> epochs, NodeIdentity identity, long markerEpoch) {
    int firstIndex = 0;
    for (int index = 0; index < epochs.size(); index++) {
      if (epochs.get(index).epoch() <= markerEpoch) {
        firstIndex = index;
      }
    }
    return isMemberOfAllEpochs(epochs.subList(firstIndex, epochs.size()), identity);
  }

  /**
   * Evaluates the reports of a fenced epoch, at most one for each node.
   *
   * @param isDiskLost whether a member came back with another disk or was declared lost
   */
  public static Result evaluateReports(
      List<EpochRecord> epochs,
      List<Report> reports,
      Predicate<NodeIdentity> isDiskLost,
      long recordedCommitOffset) {
    List<String> missingNodes =
        epochs.stream()
            .flatMap(epoch -> epoch.members().stream())
            .filter(member -> !isDiskLost.test(member) && !hasReported(member, reports))
            .map(NodeIdentity::nodeId)
            .distinct()
            .sorted()
            .toList();
    long commitOffset = recordedCommitOffset;
    for (EpochRecord epoch : epochs) {
      var memberReports =
          reports.stream().filter(report -> epoch.containsStorage(report.identity())).toList();
      if (!isCovered(epoch, memberReports, missingNodes.isEmpty())) {
        return new Uncovered(epoch.epoch(), missingNodes);
      }
      for (Report report : memberReports) {
        commitOffset = Math.max(commitOffset, report.commitOffset());
      }
    }
    LogPosition highest =
        reports.stream().map(Report::position).max(Comparator.naturalOrder()).orElseThrow();
    return highest.offset() >= commitOffset
        ? new Covered(highest)
        : new BelowCommitOffset(highest.offset(), commitOffset, missingNodes);
  }

  /** Returns whether one restarted disk is all that {@code reports} have of the epoch. */
  static boolean reliesOnOneRestartedDisk(EpochRecord epoch, List<Report> reports) {
    var memberReports =
        reports.stream().filter(report -> epoch.containsStorage(report.identity())).toList();
    return (memberReports.size() < epoch.members().size() || epoch.members().size() == 1)
        && memberReports.stream().noneMatch(report -> epoch.members().contains(report.identity()))
        && memberReports.stream().filter(report -> !report.damagedSuffix()).count() == 1;
  }

  private static boolean isCovered(
      EpochRecord epoch, List<Report> memberReports, boolean isNoNodeMissing) {
    // A suffix is discarded at startup, so a process named in the epoch lost nothing of it.
    if (memberReports.stream().anyMatch(report -> epoch.members().contains(report.identity()))) {
      return true;
    }
    boolean haveAllReported = memberReports.size() == epoch.members().size();
    return (haveAllReported || isNoNodeMissing)
        && memberReports.stream().anyMatch(report -> !report.damagedSuffix());
  }

  private static boolean hasReported(NodeIdentity member, List<Report> reports) {
    return reports.stream()
        .anyMatch(report -> EpochRecord.isSameStorage(report.identity(), member));
  }
}
