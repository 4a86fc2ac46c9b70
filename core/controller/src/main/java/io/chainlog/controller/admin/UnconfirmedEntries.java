package io.chainlog.controller.admin;

import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.ReplicaView;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.DataLoss;
import io.chainlog.controller.state.EpochRecord;
import io.chainlog.controller.state.LogRecord;
import java.util.Collection;
import java.util.List;

/**
 * Finds the offset from which a lost history may have committed other entries than the replica from
 * which a log resumes. The replica keeps that suffix on its disk, and no node serves it.
 */
final class UnconfirmedEntries {
  /** The result if no lost history can differ from the replica. */
  static final long NO_OFFSET = Long.MAX_VALUE;

  private UnconfirmedEntries() {}

  /**
   * Returns the first unconfirmed offset of a survivor, given a table that has every decision.
   *
   * @param areDisksCurrent whether an operator has stated that no disk has lost synced writes
   */
  static long findFirstOffset(
      ClusterState state,
      ChainView view,
      NodeIdentity survivor,
      ReplicaReport report,
      boolean areDisksCurrent) {
    long offset =
        Math.max(
            findOffsetInRecord(view, report, areDisksCurrent),
            new HeadHistory(state, view.log()).findSharedOffset(survivor.nodeId(), report));
    // An earlier loss has replaced the epochs for which it hid a suffix of this replica.
    List<DataLoss> losses = view.log().dataLosses();
    return losses.stream()
        .filter(loss -> loss.epoch() > report.endPosition().epoch() && loss.hidesSuffix(losses))
        .mapToLong(loss -> loss.resumePosition().offset())
        .reduce(offset, Math::min);
  }

  /** Returns the end of the survivor's entries that a table of any age proves to have committed. */
  static long findCommittedOffset(ClusterState state, NodeIdentity survivor, ReplicaReport report) {
    LogRecord log = state.getLog(report.logId());
    long sharedOffset =
        hasCommittedLastTerm(log, report) && log.isActive()
            ? NO_OFFSET
            : new HeadHistory(state, log).findSharedOffset(survivor.nodeId(), report);
    // An adoption clears the active epoch, and keeps an offset that may be of another history.
    long commitOffset = log.activeEpoch() > 0 ? state.getCommitOffset(report.logId()) : 0;
    return Math.max(
        findCommonOffset(log.committedTermStarts(), report), Math.min(sharedOffset, commitOffset));
  }

  private static long findOffsetInRecord(
      ChainView view, ReplicaReport report, boolean areDisksCurrent) {
    LogRecord log = view.log();
    long lastEpoch = report.endPosition().epoch();
    if (lastEpoch < log.activeEpoch() && !hasCommittedLastTerm(log, report)) {
      return Math.max(report.commitOffset(), findCommonOffset(log.committedTermStarts(), report));
    }
    // The replica is a prefix of that head's log. As a learner, it may have passed other members.
    long previousEpoch = Math.max(lastEpoch, log.activeEpoch());
    List<NodeIdentity> upstream = listRecordedHead(log, previousEpoch);
    // An adoption clears the active epoch, and keeps an offset that may be of another history.
    long commitOffset =
        Math.max(report.commitOffset(), log.activeEpoch() > 0 ? view.recordedCommitOffset() : 0);
    long sharedOffset = NO_OFFSET;
    long firstOffset = NO_OFFSET;
    for (EpochRecord epoch : log.epochs()) {
      if (epoch.epoch() <= Math.max(lastEpoch, log.activeEpoch())) {
        continue;
      }
      List<NodeIdentity> head = epoch.members().stream().limit(1).toList();
      if (head.isEmpty()) {
        sharedOffset = 0;
      } else if (epoch.epoch() != previousEpoch + 1 || !upstream.containsAll(head)) {
        sharedOffset = Math.min(sharedOffset, findHeldOffset(view, head.getFirst(), lastEpoch));
      }
      upstream = head;
      previousEpoch = epoch.epoch();
      if (mayHaveCommitted(view, epoch) && !(areDisksCurrent && hasRestartedMember(view, epoch))) {
        firstOffset = Math.max(commitOffset, sharedOffset);
      }
    }
    return firstOffset;
  }

  /**
   * Returns the end of the entries up to {@code epoch} that a later head's own disk still shows.
   */
  private static long findHeldOffset(ChainView view, NodeIdentity head, long epoch) {
    ReplicaView holder = view.replicas().get(head.nodeId());
    ReplicaReport report = holder == null ? null : holder.report();
    return holder != null
            && report != null
            && EpochRecord.isSameStorage(holder.getIdentity(), head)
            && report.endPosition().epoch() == epoch
        ? report.endPosition().offset()
        : 0;
  }

  /**
   * Returns the first unconfirmed offset of an adoption, which knows no chain. A learner can hold
   * an entry that a member lacks, so only the entries of all possible members are on every later
   * head.
   *
   * @param hasAllMembers whether every disk that may have been a member's is among the witnesses
   */
  static long findFirstOffset(
      Collection<ReplicaReport> witnesses, int chainLength, boolean hasAllMembers) {
    List<LogPosition> positions =
        witnesses.stream().map(ReplicaReport::durablePosition).sorted().toList();
    long replicatedOffset =
        hasAllMembers
                && positions.size() >= chainLength
                && positions.getFirst().epoch() == positions.getLast().epoch()
            ? positions.getFirst().offset()
            : 0;
    return witnesses.stream()
        .mapToLong(ReplicaReport::commitOffset)
        .reduce(replicatedOffset, Math::max);
  }

  static String describeRange(String logName, String nodeId, long fromOffset, long toOffset) {
    return "Log %s gives up offsets %d to %d of node %s, because a lost chain may have acknowledged other entries there. They stay on its disk for chainlog node dump, and a retry of one gets REQUEST_UNDECIDABLE."
        .formatted(logName, fromOffset, toOffset - 1, nodeId);
  }

  private static boolean hasCommittedLastTerm(LogRecord log, ReplicaReport report) {
    return !report.termStarts().isEmpty()
        && !log.committedTermStarts().isEmpty()
        && report.termStarts().getLast().equals(log.committedTermStarts().getLast());
  }

  /** Returns where the replica leaves the committed history, or 0 if they show no common term. */
  private static long findCommonOffset(List<LogPosition> committedStarts, ReplicaReport report) {
    long termEndOffset = report.endPosition().offset();
    for (LogPosition start : report.termStarts().reversed()) {
      int index = committedStarts.indexOf(start);
      if (index >= 0 && index + 1 < committedStarts.size()) {
        return Math.min(termEndOffset, committedStarts.get(index + 1).offset());
      }
      termEndOffset = start.offset();
    }
    return 0;
  }

  /** Returns the head of {@code epoch}, or an empty list if it is not recorded. */
  private static List<NodeIdentity> listRecordedHead(LogRecord log, long epoch) {
    return log.epochs().stream()
        .filter(record -> record.epoch() == epoch)
        .flatMap(record -> record.members().stream())
        .limit(1)
        .toList();
  }

  /** No reporter has a later marker than the survivor, but only a running member proves that. */
  private static boolean mayHaveCommitted(ChainView view, EpochRecord epoch) {
    return view.replicas().values().stream()
        .filter(holder -> holder.node().isLive() && !holder.isDiverged())
        .filter(holder -> holder.findReport(view.getEpoch()) != null)
        .map(ReplicaView::getIdentity)
        .noneMatch(epoch.members()::contains);
  }

  /**
   * Returns whether an intact disk of {@code epoch} runs in a later process, without its marker.
   */
  private static boolean hasRestartedMember(ChainView view, EpochRecord epoch) {
    for (ReplicaView holder : view.replicas().values()) {
      ReplicaReport report = holder.report();
      if (report != null
          && epoch.containsStorage(holder.getIdentity())
          && !epoch.members().contains(holder.getIdentity())
          && !report.damagedSuffix()
          && report.durablePosition().epoch() > 0
          && report.durablePosition().epoch() < epoch.epoch()) {
        return true;
      }
    }
    return false;
  }
}
