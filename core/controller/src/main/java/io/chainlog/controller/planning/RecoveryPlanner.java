package io.chainlog.controller.planning;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.DataLoss;
import io.chainlog.controller.state.EpochRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Leads a fenced log back to a running epoch. Once the reports satisfy the {@link CoverageRule}, a
 * replica at the highest position becomes head, whatever ranges it lacks, if it has every client's
 * highest request id. If there is none, or too few members, the highest replica becomes the
 * reference, and learners align with it until there are.
 */
public final class RecoveryPlanner {
  private final ChainView view;

  /** The live holders that have learned the fenced epoch, in order of preference as head. */
  private final List<ReplicaView> reporters;

  public RecoveryPlanner(ChainView view) {
    this.view = view;
    List<String> lastOrder =
        view.log().epochs().getLast().members().stream().map(NodeIdentity::nodeId).toList();
    reporters =
        view.replicas().values().stream()
            .filter(this::hasReported)
            .sorted(
                Comparator.comparingInt(this::rankAvoidance)
                    .thenComparing(replica -> replica.node().isStopping())
                    .thenComparing(replica -> !lastOrder.contains(replica.getId()))
                    .thenComparingInt(replica -> lastOrder.indexOf(replica.getId())))
            .toList();
  }

  /** Returns the next state of the log, or null if it waits. */
  Change.@Nullable PutLog planRecovery() {
    LogPosition referencePosition = view.log().referencePosition();
    if (referencePosition != null) {
      Change.PutLog epoch = planEpoch(referencePosition);
      return epoch != null ? epoch : replaceReference();
    }
    if (view.epochAgeMs() < Timeouts.REPORT_WAIT_MS && isReportExpected()) {
      return null;
    }
    // A rebuilt replica may prove a later commit.
    if (view.replicas().values().stream()
        .anyMatch(holder -> holder.node().isJoining() && isUnproven(holder))) {
      return null;
    }
    // The node that caused the fence may have the longest log and yet reach no other node.
    CoverageRule.Result result = evaluateReports(replica -> rankAvoidance(replica) == 0);
    if (!(result instanceof CoverageRule.Covered)) {
      // After repeated fences, every holder may be avoided.
      result = evaluateReports(replica -> !isFailedHead(replica));
    }
    if (!(result instanceof CoverageRule.Covered)) {
      result = evaluateAllReports();
    }
    if (!(result instanceof CoverageRule.Covered(LogPosition highest))) {
      return null;
    }
    LogPosition position = omitMarkersOfAvoidedReplicas(highest);
    Change.PutLog epoch = planEpoch(position);
    if (epoch != null) {
      return epoch;
    }
    ReplicaView reference =
        reporters.stream()
            .filter(replica -> !isUnproven(replica) && getPosition(replica).equals(position))
            .min(
                Comparator.comparingInt(this::rankAvoidance)
                    .thenComparingInt(this::rankCompleteness))
            .orElseThrow();
    return new Change.PutLog(
        view.log().editLog().setReference(createMember(reference), position).buildLog(), null);
  }

  /**
   * An unreachable head still writes its marker. A restarted member that has committed up to the
   * end of the highest position has every committed entry too, so it is preferred if it is not
   * avoided.
   */
  private LogPosition omitMarkersOfAvoidedReplicas(LogPosition highest) {
    return reporters.stream()
        .filter(replica -> !replica.avoided() && !isUnproven(replica))
        .map(this::createReport)
        .filter(report -> report.position().offset() == highest.offset())
        .filter(
            report ->
                report.position().equals(highest)
                    || (report.position().isBefore(highest)
                        && report.commitOffset() == highest.offset()
                        && report.position().epoch() == view.log().activeEpoch()
                        && isRestartedMember(report.identity())
                        && view.log().dataLosses().stream().allMatch(DataLoss::disownsOnlyEpochs)))
        .map(CoverageRule.Report::position)
        .max(Comparator.naturalOrder())
        .orElse(highest);
  }

  /** A standby may have replaced it in later epochs, which never became active. */
  private boolean isRestartedMember(NodeIdentity identity) {
    return view.log().epochs().stream()
        .anyMatch(epoch -> epoch.containsStorage(identity) && !epoch.members().contains(identity));
  }

  private int rankAvoidance(ReplicaView replica) {
    return isFailedHead(replica) ? 2 : replica.avoided() ? 1 : 0;
  }

  /**
   * A rebuilt replica has an inexact epoch history, so as head or reference it makes intact members
   * diverge. Its storage id is new, and enters an epoch only after it has aligned with a head or an
   * operator has accepted a loss.
   */
  private boolean isUnproven(ReplicaView replica) {
    return replica.report() != null
        && replica.report().rebuilt()
        && !view.log().dependsOnStorage(replica.getIdentity());
  }

  private boolean isFailedHead(ReplicaView replica) {
    return replica.avoided()
        && view.log().epochs().getLast().members().indexOf(replica.getIdentity()) == 0;
  }

  public CoverageRule.Result evaluateAllReports() {
    return evaluateReports(replica -> true);
  }

  /** Returns the reporter with the highest position. */
  public @Nullable ReplicaView findLongestReplica() {
    return reporters.stream()
        .min(
            Comparator.comparing(
                    ReplicaView::report, Comparator.nullsFirst(ReplicaReport.LENGTH_ORDER))
                .reversed()
                .thenComparingInt(this::rankCompleteness))
        .orElse(null);
  }

  public LogPosition getPosition(ReplicaView reporter) {
    return reporter.report() == null ? LogPosition.ZERO : reporter.report().durablePosition();
  }

  /** Returns the preferred head at or past {@code position}. */
  public @Nullable ReplicaView findHead(LogPosition position) {
    return reporters.stream()
        .filter(replica -> canBeHead(replica) && !isUnproven(replica))
        .filter(replica -> !getPosition(replica).isBefore(position))
        .min(
            Comparator.comparingInt(this::rankAvoidance)
                .thenComparing(replica -> replica.node().isStopping())
                .thenComparingInt(this::rankCompleteness))
        .orElse(null);
  }

  private CoverageRule.Result evaluateReports(Predicate<ReplicaView> isIncluded) {
    // A rebuilt replica cannot lead, but it still proves that its entries have committed.
    long commitOffset =
        reporters.stream()
            .filter(this::isUnproven)
            .mapToLong(replica -> createReport(replica).commitOffset())
            .reduce(view.recordedCommitOffset(), Math::max);
    List<EpochRecord> epochs =
        view.log().epochs().stream()
            .map(this::nameSuccessors)
            .map(this::addHoldersOfAdoptedEnd)
            .toList();
    List<CoverageRule.Report> reports =
        reporters.stream()
            .filter(isIncluded)
            .filter(replica -> !isUnproven(replica))
            .map(this::createReport)
            .toList();
    CoverageRule.Result result =
        CoverageRule.evaluateReports(epochs, reports, this::isDiskLost, commitOffset);
    EpochRecord doubtfulEpoch =
        epochs.stream()
            .filter(epoch -> CoverageRule.reliesOnOneRestartedDisk(epoch, reports))
            .findFirst()
            .orElse(null);
    if (doubtfulEpoch == null || !(result instanceof CoverageRule.Covered)) {
      return result;
    }
    // An empty directory may be an unmounted disk, which knows more than the one that is left.
    result = CoverageRule.evaluateReports(epochs, reports, this::isDeclaredLost, commitOffset);
    // Both commands that end this wait need the cluster version that reserves offsets.
    if (!(result instanceof CoverageRule.Covered) || view.topic().reservation() == null) {
      return result;
    }
    return reports.stream()
        .filter(
            report -> doubtfulEpoch.containsStorage(report.identity()) && !report.damagedSuffix())
        .map(
            report ->
                new CoverageRule.OneRestartedDisk(
                    doubtfulEpoch.epoch(), report.identity().nodeId()))
        .findFirst()
        .orElseThrow();
  }

  /** A process with the verified record of a member's shutdown counts as that member. */
  private EpochRecord nameSuccessors(EpochRecord epoch) {
    return new EpochRecord(
        epoch.epoch(),
        epoch.members().stream()
            .map(
                member -> {
                  Poll poll = view.getReplica(member).node().poll();
                  return poll != null && poll.succeedsProcess(member)
                      ? poll.node().identity()
                      : member;
                })
            .toList());
  }

  /**
   * Returns the reporters at or past the position that an adoption chose in {@code epoch}. Such a
   * log has all that the adoption's witnesses had committed, whatever happened to their disks.
   */
  public List<NodeIdentity> listHoldersOfAdoptedEnd(EpochRecord epoch) {
    return view.log().dataLosses().stream()
        .filter(loss -> loss.epoch() == epoch.epoch() && !loss.witnessIncarnations().isEmpty())
        .flatMap(
            loss ->
                reporters.stream()
                    .filter(replica -> !isUnproven(replica))
                    .filter(replica -> !getPosition(replica).isBefore(loss.resumePosition())))
        .map(ReplicaView::getIdentity)
        .toList();
  }

  private EpochRecord addHoldersOfAdoptedEnd(EpochRecord epoch) {
    return new EpochRecord(
        epoch.epoch(),
        Stream.concat(epoch.members().stream(), listHoldersOfAdoptedEnd(epoch).stream()).toList());
  }

  private Change.@Nullable PutLog planEpoch(LogPosition position) {
    ReplicaView head = findHead(position);
    if (head == null || awaitsAnotherHead(head) || view.awaitsArchive()) {
      return null;
    }
    var replicas = new ArrayList<>(List.of(head));
    Vacancies vacancies = Vacancies.createForRecovery(view, replicas);
    for (ReplicaView replica : reporters) {
      if (!replica.isSameNode(head) && canJoin(replica) && vacancies.tryFill(replica)) {
        replicas.add(replica);
      }
    }
    if (!view.isQuorum(replicas)) {
      return null;
    }
    var members = new ArrayList<ChainMember>();
    members.add(
        hasDeduplicationState(head)
            ? new ChainMember(head.getIdentity(), ChainMember.State.SERVING)
            : createMember(head));
    replicas.stream().skip(1).forEach(replica -> members.add(createMember(replica)));
    String reason =
        "%s, the highest position in the reports of %s"
            .formatted(
                HeadClause.formatPosition(head, position),
                reporters.stream().map(ReplicaView::getId).sorted().toList());
    return new Change.PutLog(
        view.log().editLog().startEpoch(members, view.baseEpoch()).buildLog(),
        new Change.Cause(Reconfiguration.Kind.RECOVERY, List.of(), reason));
  }

  /**
   * An unreachable head still writes its marker, so it has the highest position after each fence.
   * Two such heads would alternate forever, unless another replica first aligns with one of them.
   */
  private boolean awaitsAnotherHead(ReplicaView head) {
    return head.avoided()
        && view.log().activeEpoch() < view.log().epochs().getLast().epoch()
        && view.epochAgeMs() < Timeouts.HEAD_ALIGNMENT_MS
        && reporters.stream()
            .anyMatch(replica -> !replica.avoided() && canBeHead(replica) && canJoin(replica));
  }

  /** A former member joins directly, unless it caused the fence. Others first prove their link. */
  private boolean canJoin(ReplicaView replica) {
    return replica.node().isUsable()
        && !replica.awaitsCatalog()
        && (view.isMember(replica)
            || view.isReadyToJoin(replica)
            || (view.log().dependsOnStorage(replica.getIdentity()) && !replica.avoided()));
  }

  /** Fences again if the reference is gone, or if no learner reaches it and the others suffice. */
  private Change.@Nullable PutLog replaceReference() {
    NodeIdentity identity = view.getChain().members().getFirst().identity();
    ReplicaView reference = view.getReplica(identity);
    var learners = view.getRegisteredLearners();
    String fault;
    if (!view.isRegistered(identity)
        || reference.node().isLost()
        || reference.node().timeSinceLastPollMs() >= Timeouts.UNREACHABLE_MS) {
      fault = "restarted or stopped polling";
    } else if (learners.stream().anyMatch(view::isStalledLearner)
        && !view.hasUsefulReadyLearner(reference)
        && !reference.avoided()
        && evaluateReports(replica -> !view.isMember(replica)) instanceof CoverageRule.Covered) {
      fault = "is not reached by its learners";
    } else {
      return null;
    }
    return new Change.PutLog(
        view.log().editLog().fenceEpoch(view.baseEpoch()).buildLog(),
        new Change.Cause(
            Reconfiguration.Kind.FENCE,
            List.of(identity.nodeId()),
            "reference %s %s".formatted(identity.nodeId(), fault)));
  }

  private boolean isReportExpected() {
    return view.replicas().values().stream()
        .filter(replica -> view.log().dependsOnStorage(replica.getIdentity()))
        .anyMatch(replica -> replica.node().isLive() && !hasReported(replica));
  }

  /** A holder that knows the fenced epoch and has no replica reports an empty log. */
  private boolean hasReported(ReplicaView replica) {
    return replica.node().isLive()
        && !replica.isDiverged()
        && (replica.report() == null
            ? replica.node().hasTable(view.version())
            : replica.findReport(view.getEpoch()) != null);
  }

  private boolean isDiskLost(NodeIdentity member) {
    ReplicaView replica = view.getReplica(member);
    return replica.node().isLost() || !EpochRecord.isSameStorage(replica.getIdentity(), member);
  }

  private boolean isDeclaredLost(NodeIdentity member) {
    NodeView node = view.getReplica(member).node();
    return node.isLost() || node.node().lostStorageIds().contains(member.storageId());
  }

  /** Lower is better. */
  private int rankCompleteness(ReplicaView reporter) {
    return (hasDeduplicationState(reporter) ? 0 : 1) + (canBeHead(reporter) ? 0 : 1);
  }

  private boolean canBeHead(ReplicaView reporter) {
    return reporter.report() == null || reporter.canBeHead();
  }

  private boolean hasDeduplicationState(ReplicaView reporter) {
    return reporter.report() == null || reporter.hasDeduplicationState();
  }

  private CoverageRule.Report createReport(ReplicaView reporter) {
    ReplicaReport report = reporter.report();
    return new CoverageRule.Report(
        reporter.getIdentity(),
        getPosition(reporter),
        report == null ? 0 : report.commitOffset(),
        report != null && report.damagedSuffix());
  }

  /** Its log may lag or differ, so it answers no client before it is active in the new epoch. */
  private static ChainMember createMember(ReplicaView replica) {
    return new ChainMember(replica.getIdentity(), ChainMember.State.SYNCING);
  }
}
