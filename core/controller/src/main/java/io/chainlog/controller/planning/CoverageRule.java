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
 * <p>A restarted disk may be older than it looks, so it is never trusted alone. Each epoch from the
 * last one known to be active to the current one needs either one member that still has the
 * incarnation named in it, or two members that still have the storage id named in it. One restarted
 * member is enough only when no other node of those epochs can contribute anything more.
 */
public final class CoverageRule {
  private CoverageRule() {}

  /** What a process holds after it has stopped acting in every epoch before the fenced one. */
  public record Report(
      NodeIdentity identity,
      LogPosition position,
      long commitOffset,
      boolean damagedSuffix,
      boolean tornSuffix) {
    /**
     * A torn suffix may be a synced entry whose sectors were zeroed. A replica without a marker may
     * have lost every record of a log that no checkpoint listed, which leaves no log to flag.
     */
    private boolean mayHideDamage() {
      return tornSuffix || position.epoch() == 0;
    }
  }

  /** The result of {@link #evaluateReports}. */
  public sealed interface Result {}

  /** A log at or past {@code position}, the highest reported one, has every committed entry. */
  public record Covered(LogPosition position) implements Result {}

  /** The reports do not cover {@code epoch}. More may come from {@code missingNodes}. */
  public record Uncovered(long epoch, List<String> missingNodes) implements Result {}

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

  private static boolean isCovered(
      EpochRecord epoch, List<Report> memberReports, boolean isNoNodeMissing) {
    // A suffix is discarded at startup, so a process named in the epoch lost nothing of it.
    if (memberReports.stream().anyMatch(report -> epoch.members().contains(report.identity()))) {
      return true;
    }
    boolean haveAllReported = memberReports.size() == epoch.members().size();
    List<Report> undamagedReports =
        memberReports.stream().filter(report -> !report.damagedSuffix()).toList();
    if (haveAllReported || isNoNodeMissing) {
      return !undamagedReports.isEmpty();
    }
    return undamagedReports.size() >= 2
        && !undamagedReports.stream().allMatch(Report::mayHideDamage);
  }

  private static boolean hasReported(NodeIdentity member, List<Report> reports) {
    return reports.stream()
        .anyMatch(report -> EpochRecord.isSameStorage(report.identity(), member));
  }
}
