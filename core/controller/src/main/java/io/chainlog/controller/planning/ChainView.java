package io.chainlog.controller.planning;

import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.ArchiveSearch;
import io.chainlog.cluster.ChainActivity.HeadFaultReport;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.SiteLabels;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.controller.state.CopyTarget;
import io.chainlog.controller.state.LogRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The whole input of the decisions about one log.
 *
 * @param version the table version at which the chain configuration last changed
 * @param baseEpoch the next running epoch must be higher
 * @param recordedCommitOffset the highest commit offset that the controllers have recorded
 * @param epochAgeMs the time for which this leader has known the present epoch
 * @param correlatedPollTimeout whether the polls of many nodes are overdue together, in which case
 *     a poll timeout alone removes no member, unless requests wait for the epoch to become active
 * @param headAgeMs the time since this leader saw the head change, or {@link Long#MAX_VALUE}
 * @param shortMs for how long the chain has had fewer than {@code chainLength} members, or 0
 * @param backoffMs the length of the present backoff after changes that gained nothing, or 0
 * @param replicas every holder, by node id
 */
public record ChainView(
    LogRecord log,
    TopicDescriptor topic,
    long version,
    long baseEpoch,
    long recordedCommitOffset,
    long epochAgeMs,
    boolean correlatedPollTimeout,
    long headAgeMs,
    long shortMs,
    long backoffMs,
    SortedMap<String, ReplicaView> replicas) {

  /** A smaller difference between two replicas does not pay for an epoch. */
  static final long MIN_SAVED_BYTES = 16L << 20;

  /** A copy of this size takes a few seconds. */
  static final long SHORT_COPY_BYTES = 256L << 20;

  private static final long COLD_START_SEARCH_TIMEOUT_MS = 10_000;

  public ChainView withLog(LogRecord next) {
    return new ChainView(
        next,
        topic,
        version,
        baseEpoch,
        recordedCommitOffset,
        epochAgeMs,
        correlatedPollTimeout,
        headAgeMs,
        shortMs,
        backoffMs,
        replicas);
  }

  public ChainConfiguration getChain() {
    return log.chain();
  }

  public long getEpoch() {
    return log.chain().epoch();
  }

  /** Returns the view of the node's registered process, which may not be {@code identity}. */
  public ReplicaView getReplica(NodeIdentity identity) {
    return Objects.requireNonNull(replicas.get(identity.nodeId()), identity.nodeId());
  }

  /** Returns whether {@code identity} is its node's registered process. */
  public boolean isRegistered(NodeIdentity identity) {
    return getReplica(identity).getIdentity().equals(identity);
  }

  /** Returns the members that have not restarted, from head to tail. */
  public List<ReplicaView> getRegisteredMembers() {
    return selectRegistered(log.getMemberIdentities());
  }

  /** Returns whether optional reconfigurations must wait. */
  public boolean inBackoff() {
    return backoffMs > 0;
  }

  /** A backoff delays the change for a slow member, but does not let commits stay late. */
  boolean defersSlownessChange() {
    return inBackoff()
        && getReplica(log.getMemberIdentities().getFirst()).durations().lateCommitMs()
            < Math.max(Timeouts.LIVE_MS, backoffMs / 16);
  }

  /** Returns whether the head reports that its own work explains late clients. */
  public boolean hasBacklog() {
    return !log.chain().members().isEmpty()
        && getReplica(log.getMemberIdentities().getFirst())
                .getActivity(getEpoch())
                .headFaultReport()
            == HeadFaultReport.OVERLOADED;
  }

  /** Returns whether the chain should rather stay short than take {@code candidate} back now. */
  boolean avoidsStarvedNode(ReplicaView candidate) {
    // Its figure falls with its load, so it must fall further than to the limit of starvation.
    return (candidate.node().hasHighSteal()
            || candidate.node().health().steal() != NodeHealth.Steal.USUAL)
        && candidate.avoided()
        && isBusy()
        && shortMs < Timeouts.STARVED_MEMBER_DELAY_MS
        && !candidate.node().isInMaintenance();
  }

  /**
   * Returns whether no replica should move to {@code candidate}. A missing site is worth a second
   * try with an avoided node, once it has followed the log for a while without any suspicion.
   */
  boolean avoidsMoveTo(ReplicaView candidate) {
    return candidate.avoided()
        && !(wouldAddSite(candidate)
            && candidate.hasAllEntries()
            && candidate.durations().learnerMs() >= Timeouts.BALANCE_MS
            && !candidate.node().hasHighSteal()
            && Admission.listLearners(this, getRegisteredMembers(), Suspicion.Severity.LATE)
                .stream()
                .anyMatch(candidate::isSameNode));
  }

  public long countLiveMembers() {
    return getRegisteredMembers().stream().filter(member -> member.node().isLive()).count();
  }

  public List<ReplicaView> getRegisteredLearners() {
    return selectRegistered(getChain().learners());
  }

  private List<ReplicaView> selectRegistered(List<NodeIdentity> identities) {
    var registered = new ArrayList<ReplicaView>(identities.size());
    for (NodeIdentity identity : identities) {
      ReplicaView replica = getReplica(identity);
      if (replica.getIdentity().equals(identity)) {
        registered.add(replica);
      }
    }
    return registered;
  }

  public boolean isMember(ReplicaView replica) {
    return getChain().findMemberIndex(replica.getIdentity()) >= 0;
  }

  public boolean isHead(ReplicaView replica) {
    return getChain().findMemberIndex(replica.getIdentity()) == 0;
  }

  public boolean isServing(ReplicaView replica) {
    int index = getChain().findMemberIndex(replica.getIdentity());
    return index >= 0 && getChain().members().get(index).state() == ChainMember.State.SERVING;
  }

  /** Returns whether the member's log is certain to reach every committed offset. */
  public boolean hasAllCommits(ReplicaView member) {
    return hasRecoveredEnd(member)
        && CoverageRule.hasAllCommits(
            log.epochs(),
            member.getIdentity(),
            member.report() == null ? 0 : member.report().durablePosition().epoch());
  }

  public boolean isReadyToJoin(ReplicaView learner) {
    return learner.node().isUsable()
        && learner.hasStatus(getEpoch(), ReplicaReport.Status.READY_TO_JOIN);
  }

  public boolean isStalledLearner(ReplicaView learner) {
    return learner.durations().learnerMs() >= Timeouts.LEARNER_MS
        && (!isReadyToJoin(learner)
            || Admission.assessLearner(learner, getRegisteredMembers())
                .isAtLeast(Suspicion.Severity.STALLED));
  }

  /**
   * Returns whether the epoch is active on a full chain of live members with the whole log, in at
   * least {@code minSites} sites.
   */
  public boolean isFullyReplicated() {
    List<ReplicaView> complete = listCompleteMembers();
    return log.isActive()
        && complete.size() >= topic.chainLength()
        && countMissingSites(complete) == 0;
  }

  /** Returns the live, serving members that hold the whole log. */
  public List<ReplicaView> listCompleteMembers() {
    return getRegisteredMembers().stream()
        .filter(member -> member.node().isLive() && isServing(member))
        .filter(member -> member.hasAllEntries() && !member.isDiverged())
        .toList();
  }

  /** Returns whether an epoch of {@code members} may commit. */
  public boolean isQuorum(Collection<ReplicaView> members) {
    return members.size() >= topic.minChainLength() && countMissingSites(members) == 0;
  }

  /** Returns how many more sites {@code holders} need to span {@code minSites}. */
  public int countMissingSites(Collection<ReplicaView> holders) {
    return SiteLabels.countMissingSites(
        topic.minSites(), holders.stream().map(ReplicaView::getSite));
  }

  boolean addsMissingSite(Collection<ReplicaView> holders, ReplicaView candidate) {
    return countMissingSites(Stream.concat(holders.stream(), Stream.of(candidate)).toList())
        < countMissingSites(holders);
  }

  /**
   * Returns whether a learner is ready that brings the first member closer to a quorum. One in its
   * own site shows nothing about its links to other sites.
   */
  boolean hasUsefulReadyLearner(ReplicaView firstMember) {
    List<ReplicaView> members = List.of(firstMember);
    return getRegisteredLearners().stream()
        .filter(this::isReadyToJoin)
        .anyMatch(learner -> countMissingSites(members) == 0 || addsMissingSite(members, learner));
  }

  /** Returns the holders without a live member process that are expected back with their site. */
  public List<ReplicaView> listAwaitedHolders() {
    return replicas.values().stream()
        .filter(
            holder -> holder.isAwaitedWithSite() && !(isMember(holder) && holder.node().isLive()))
        .filter(holder -> holder.node().poll() == null || isShortCopy(holder))
        .toList();
  }

  /** Returns whether {@code holder} is in a site without a member, and two members share one. */
  boolean wouldAddSite(ReplicaView holder) {
    return !holder.getSite().isEmpty()
        && !listMemberSites().contains(holder.getSite())
        && sharesSite();
  }

  /** Returns whether two members have the same site label. */
  boolean sharesSite() {
    List<String> sites = listMemberSites();
    return SiteLabels.countSites(sites.stream()) < sites.size();
  }

  private List<String> listMemberSites() {
    return getRegisteredMembers().stream()
        .map(ReplicaView::getSite)
        .filter(site -> !site.isEmpty())
        .toList();
  }

  /** Returns whether the head or the reference, which learners follow, is up. */
  public boolean hasLiveFirstMember() {
    return getRegisteredMembers().stream()
        .anyMatch(member -> isHead(member) && member.node().isLive());
  }

  /** Counts the live members that hold the whole log. */
  public long countLiveCopies() {
    return getRegisteredMembers().stream()
        .filter(member -> member.node().isLive() && member.hasAllEntries())
        .count();
  }

  /**
   * Returns the size of the largest member. While no member is complete, it is that of the largest
   * holder, or of all holders' distinct entries if that is more.
   */
  public long getLogBytes() {
    long memberBytes = 0;
    long holderBytes = 0;
    boolean hasCompleteMember = false;
    for (ReplicaView holder : replicas.values()) {
      if (isMember(holder)) {
        memberBytes = Math.max(memberBytes, holder.getStoredBytes());
        hasCompleteMember |= holder.hasAllEntries();
      } else if (!holder.isDiverged()) {
        holderBytes = Math.max(holderBytes, holder.getStoredBytes());
      }
    }
    return hasCompleteMember
        ? memberBytes
        : Math.max(Math.max(memberBytes, holderBytes), estimateUnionBytes());
  }

  /**
   * Counts each retained offset once, at the mean entry size of one of its holders, or returns 0 if
   * one replica holds them all. Members count first, so that the error shrinks as they copy. The
   * entries that remain may be far larger than a holder's mean, which only a copying member learns.
   */
  private long estimateUnionBytes() {
    List<ReplicaReport> reports =
        replicas.values().stream()
            .filter(holder -> !holder.isDiverged())
            .sorted(
                Comparator.comparing(this::isMember)
                    .thenComparingLong(ReplicaView::getStoredBytes)
                    .reversed())
            .map(ReplicaView::report)
            .filter(Objects::nonNull)
            .toList();
    List<OffsetRange> retainedRanges =
        OffsetRanges.subtractRanges(
            OffsetRanges.createRanges(getChain().trimOffset(), getCommitOffset()), listGapRanges());
    List<OffsetRange> uncountedRanges = retainedRanges;
    double byteCount = 0;
    for (ReplicaReport report : reports) {
      List<OffsetRange> heldRanges =
          OffsetRanges.subtractRanges(
              report.listHeldRanges(report.endPosition().offset()), listGapRanges());
      if (OffsetRanges.subtractRanges(retainedRanges, heldRanges).isEmpty()) {
        return 0;
      }
      long addedEntryCount =
          OffsetRanges.countEntries(OffsetRanges.intersectRanges(uncountedRanges, heldRanges));
      long heldEntryCount = Math.max(1, OffsetRanges.countEntries(heldRanges));
      byteCount +=
          (double) addedEntryCount / (double) heldEntryCount * (double) report.storedBytes();
      uncountedRanges = OffsetRanges.subtractRanges(uncountedRanges, heldRanges);
    }
    if (!uncountedRanges.isEmpty()) {
      return (long) byteCount;
    }
    return reports.stream()
        .filter(report -> report.copy().copiedBytes() > 0)
        .mapToLong(report -> report.storedBytes() + report.copy().remainingBytes())
        .reduce((long) byteCount, Math::max);
  }

  public boolean lacksSpace(ReplicaView replica) {
    CopyTarget target = log.findCopyTarget(replica.getIdentity());
    return target != null && !target.hasSpace();
  }

  public long getAppendBytesPerSecond() {
    return findHighestRate(ReplicaReport::appendBytesPerSecond);
  }

  long getAppendsPerSecond() {
    return findHighestRate(ReplicaReport::appendsPerSecond);
  }

  private long findHighestRate(ToLongFunction<ReplicaReport> getRate) {
    return getRegisteredMembers().stream()
        .map(ReplicaView::report)
        .filter(Objects::nonNull)
        .mapToLong(getRate)
        .max()
        .orElse(0);
  }

  /** Returns whether {@code candidate} saves a significant part of {@code other}'s copy. */
  public boolean hasLessToCopy(ReplicaView candidate, ReplicaView other) {
    long otherBytes = estimateBytesToCopy(other);
    return otherBytes - estimateBytesToCopy(candidate) > Math.max(MIN_SAVED_BYTES, otherBytes / 32);
  }

  /** Returns whether it lacks at most half of the log, or an amount that takes a few seconds. */
  boolean isShortCopy(ReplicaView replica) {
    return estimateBytesToCopy(replica) <= Math.max(getLogBytes() / 2, SHORT_COPY_BYTES);
  }

  public long estimateBytesToCopy(ReplicaView replica) {
    return Math.max(0, getLogBytes() - replica.getStoredBytes());
  }

  /** Returns the highest commit offset that is recorded or that an active member reports. */
  public long getCommitOffset() {
    long offset = recordedCommitOffset;
    for (ReplicaView member : getRegisteredMembers()) {
      ReplicaReport report = member.findReport(getEpoch());
      if (report != null && report.status() == ReplicaReport.Status.ACTIVE) {
        offset = Math.max(offset, report.commitOffset());
      }
    }
    return offset;
  }

  /** Counts the offsets between the bounds that are in no gap. */
  public long countEntries(long fromOffset, long toOffset) {
    return OffsetRanges.countEntries(
        OffsetRanges.subtractRanges(
            OffsetRanges.createRanges(fromOffset, toOffset), listGapRanges()));
  }

  /** Returns the offsets without entries: those given up, and those of deleted topics. */
  public List<OffsetRange> listGapRanges() {
    return OffsetRanges.mergeRanges(
        getChain().repairs().acceptedLosses(),
        OffsetRanges.createRanges(0, topic.getFirstOffset()));
  }

  /** Returns whether clients are using the log, so that a short delay of a member harms them. */
  public boolean isBusy() {
    return getRegisteredMembers().stream()
        .anyMatch(member -> member.report() != null && member.report().activity().busy());
  }

  /** Returns whether the log must not resume yet, because its archive may have later entries. */
  public boolean awaitsArchive() {
    return log.isFenced()
        && getChain().repairs().archiveSearch() != null
        && topic.archive().isEnabled()
        && !hasNoLaterArchivedEntry()
        && !hasColdStartSearchExpired();
  }

  /** Without a gap, as in the checkpoints, only its position shows what a restore has left out. */
  private boolean hasNoLaterArchivedEntry() {
    ArchiveEnd end = findArchiveEnd();
    ArchiveSearch search = Objects.requireNonNull(getChain().repairs().archiveSearch());
    return end != null
        && (!end.isLater()
            || (search.minOffset() == 0
                && log.dataLosses().stream()
                    .filter(loss -> loss.epoch() < search.lossEpoch() && loss.gapEndOffset() == 0)
                    .anyMatch(
                        loss ->
                            end.position().epoch() < loss.epoch()
                                && loss.resumePosition().isBefore(end.position())
                                && loss.resumePosition().offset() < end.position().offset())));
  }

  /** No loss has ordered such a search, and an outage of the store must not stop appends. */
  private boolean hasColdStartSearchExpired() {
    ArchiveSearch search = Objects.requireNonNull(getChain().repairs().archiveSearch());
    return epochAgeMs >= COLD_START_SEARCH_TIMEOUT_MS
        && search.minOffset() == 0
        && findArchiveEnd() == null
        && log.dataLosses().stream().noneMatch(loss -> loss.epoch() >= search.lossEpoch());
  }

  /** Returns what the reference has found in the archive in this epoch. */
  public @Nullable ArchiveEnd findArchiveEnd() {
    List<ReplicaView> members = getRegisteredMembers();
    ReplicaReport report = members.isEmpty() ? null : members.getFirst().findReport(getEpoch());
    return report == null ? null : report.archiveEnd();
  }

  /** No membership of an epoch implies the entries that only the archive had. */
  boolean hasRecoveredEnd(ReplicaView member) {
    ArchiveSearch search = getChain().repairs().archiveSearch();
    if (search == null || search.minOffset() == 0) {
      return true;
    }
    LogPosition position =
        member.report() == null ? LogPosition.ZERO : member.report().durablePosition();
    return position.epoch() >= search.lossEpoch() && position.offset() >= search.minOffset();
  }
}
