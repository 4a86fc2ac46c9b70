package io.chainlog.controller.state;

import io.chainlog.cluster.ArchiveSearch;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.DeletionOrder;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.RepairOrders;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds a changed {@link LogRecord}, in which every member and every learner is a holder. */
public final class LogEditor {
  private static final int MAX_COMMITTED_TERM_COUNT = 8;

  private final LogRecord original;
  private final SortedSet<String> holders;
  private final SortedSet<String> admittedNodeIds;
  private final List<DeletionOrder> deletions;
  private final SortedMap<String, CopyTarget> copyTargets = new TreeMap<>();
  private final List<EpochRecord> epochs;
  private final List<DataLoss> dataLosses;
  private long epoch;
  private long activeEpoch;
  private ChainConfiguration.Mode mode;
  private List<ChainMember> members;
  private List<NodeIdentity> learners;
  private boolean requiresLeaseWait;
  private long trimOffset;
  private long lossPreviewEpoch;
  private @Nullable LogPosition lossPreviewPosition;
  private List<OffsetRange> lostRanges;
  private List<OffsetRange> acceptedLosses;
  private List<LogPosition> committedTermStarts;
  private boolean outOfSpace;
  private boolean needsLearners;
  private @Nullable LogPosition referencePosition;
  private @Nullable ReplicaMove move;
  private @Nullable ArchiveProgress archive;
  private long archiveHistoryId;
  private @Nullable LogPosition archivePosition;
  private @Nullable ArchiveSearch archiveSearch;
  private List<String> awaitedIdHolders;
  private final List<RepairOrders.TimeLimit> timeLimits;

  LogEditor(LogRecord log) {
    var chain = log.chain();
    original = log;
    holders = new TreeSet<>(chain.holders());
    deletions = new ArrayList<>(chain.repairs().deletions());
    lostRanges = chain.repairs().lostRanges();
    acceptedLosses = chain.repairs().acceptedLosses();
    outOfSpace = chain.repairs().outOfSpace();
    needsLearners = chain.repairs().needsLearners();
    log.copyTargets().forEach(target -> copyTargets.put(target.nodeId(), target));
    epochs = new ArrayList<>(log.epochs());
    dataLosses = new ArrayList<>(log.dataLosses());
    epoch = chain.epoch();
    activeEpoch = log.activeEpoch();
    mode = chain.mode();
    members = chain.members();
    learners = chain.learners();
    requiresLeaseWait = chain.requiresLeaseWait();
    trimOffset = chain.trimOffset();
    referencePosition = log.referencePosition();
    move = log.move();
    archive = log.archive();
    admittedNodeIds = new TreeSet<>(log.admittedNodeIds());
    committedTermStarts = log.committedTermStarts();
    archiveHistoryId = chain.repairs().archiveHistoryId();
    archivePosition = chain.repairs().archivePosition();
    archiveSearch = chain.repairs().archiveSearch();
    awaitedIdHolders = chain.repairs().awaitedIdHolders();
    timeLimits = new ArrayList<>(chain.repairs().timeLimits());
    lossPreviewEpoch = log.lossPreviewEpoch();
    lossPreviewPosition = log.lossPreviewPosition();
  }

  /**
   * Starts a running epoch above {@link RestoreRecord#baseEpoch}. A lease wait stays required until
   * an epoch has become active.
   */
  public LogEditor startEpoch(List<ChainMember> nextMembers, long baseEpoch) {
    requiresLeaseWait = original.isFenced() || (requiresLeaseWait && activeEpoch != epoch);
    epoch = Math.max(epoch, baseEpoch) + 1;
    mode = ChainConfiguration.Mode.RUNNING;
    members = List.copyOf(nextMembers);
    referencePosition = null;
    var identities = members.stream().map(ChainMember::identity).toList();
    learners = learners.stream().filter(learner -> !identities.contains(learner)).toList();
    epochs.removeIf(earlier -> Set.copyOf(earlier.members()).equals(Set.copyOf(identities)));
    epochs.add(new EpochRecord(epoch, identities));
    // Only now, because a search of the archive may have confirmed or replaced these entries.
    dataLosses.stream()
        .filter(loss -> loss.hidesSuffix(dataLosses))
        .map(loss -> OffsetRanges.createRanges(loss.resumePosition().offset(), loss.gapEndOffset()))
        .forEach(this::addAcceptedLosses);
    return this;
  }

  /**
   * Starts a fenced epoch above {@link RestoreRecord#baseEpoch}, and withdraws deletions because
   * any replica may be needed.
   */
  public LogEditor fenceEpoch(long baseEpoch) {
    epoch = Math.max(epoch, baseEpoch) + 1;
    mode = ChainConfiguration.Mode.FENCED;
    members = List.of();
    learners = List.of();
    requiresLeaseWait = false;
    referencePosition = null;
    move = null;
    deletions.clear();
    return this;
  }

  public LogEditor setReference(ChainMember reference, LogPosition position) {
    members = List.of(reference);
    referencePosition = position;
    return this;
  }

  /**
   * Starts a fenced epoch in which {@code reference} defines the log, whatever was committed. It
   * has synced up to {@code position}, and also keeps its records up to {@code endPosition}. A gap
   * up to {@code gapEndOffset} follows them, unless that is 0.
   */
  public LogEditor resetToReplica(
      long baseEpoch,
      ChainMember reference,
      LogPosition position,
      LogPosition endPosition,
      long gapEndOffset) {
    if (epoch > ChainConfiguration.LARGE_EPOCH) {
      epoch += ChainConfiguration.MIN_HISTORY_EPOCH_GAP;
    }
    fenceEpoch(baseEpoch).setReference(reference, position);
    lossPreviewEpoch = 0;
    lossPreviewPosition = null;
    copyTargets.clear();
    epochs.clear();
    epochs.add(new EpochRecord(epoch, List.of(reference.identity())));
    dataLosses.add(new DataLoss(epoch, endPosition, List.of(), List.of(), gapEndOffset));
    List<OffsetRange> retainedOffsets = OffsetRanges.createRanges(0, position.offset());
    lostRanges = OffsetRanges.intersectRanges(lostRanges, retainedOffsets);
    acceptedLosses = OffsetRanges.intersectRanges(acceptedLosses, retainedOffsets);
    trimOffset = Math.min(trimOffset, position.offset());
    return this;
  }

  /**
   * Follows {@link #resetToReplica} with an offset that the reference must first reach from the
   * archive. It ends there with a marker of the loss's epoch, so a further epoch is the fenced one.
   */
  public LogEditor extendFromArchive(long offset) {
    ChainMember reference = members.getFirst();
    archivePosition = new LogPosition(epoch, offset);
    dataLosses.replaceAll(
        loss -> loss.epoch() == epoch && loss.ranges().isEmpty() ? loss.withArchiveEnd() : loss);
    return fenceEpoch(0).setReference(reference, archivePosition);
  }

  /**
   * Starts a fenced epoch above {@code knownEpoch}, when the epochs before it are not known. Any of
   * the {@code witnesses} may be the last member of one, so each counts as an epoch of its own.
   */
  public LogEditor fenceUnknownEpochs(long knownEpoch, List<NodeIdentity> witnesses) {
    // The unknown epochs may have assigned these offsets again.
    lostRanges = List.of();
    acceptedLosses = List.of();
    copyTargets.clear();
    fenceEpoch(knownEpoch);
    epochs.clear();
    if (witnesses.isEmpty()) {
      // No report covers an epoch without members, so the log waits for an operator.
      epochs.add(new EpochRecord(epoch, List.of()));
    }
    for (NodeIdentity witness : witnesses) {
      epochs.add(new EpochRecord(epoch, List.of(witness)));
      holders.add(witness.nodeId());
    }
    return this;
  }

  public LogEditor recordActivation(long activatedEpoch) {
    activeEpoch = Math.max(activeEpoch, activatedEpoch);
    epochs.removeIf(earlier -> earlier.epoch() < activeEpoch);
    if (archiveSearch != null && activeEpoch > archiveSearch.lossEpoch()) {
      archiveSearch = null;
    }
    return this;
  }

  /** {@code termStarts} are the last ones of a member of the epoch that has just become active. */
  public LogEditor recordCommittedTerms(List<LogPosition> termStarts) {
    int index = termStarts.isEmpty() ? -1 : committedTermStarts.indexOf(termStarts.getFirst());
    // Without an overlap, a term between the two lists could be missing.
    var starts = new ArrayList<>(committedTermStarts.subList(0, Math.max(0, index)));
    starts.addAll(termStarts);
    committedTermStarts =
        List.copyOf(
            starts.subList(Math.max(0, starts.size() - MAX_COMMITTED_TERM_COUNT), starts.size()));
    return this;
  }

  /** Names {@code process} in every epoch that lists an earlier process of its data directory. */
  public LogEditor trustProcess(NodeIdentity process) {
    epochs.replaceAll(
        record ->
            new EpochRecord(
                record.epoch(),
                record.members().stream()
                    .map(member -> EpochRecord.isSameStorage(member, process) ? process : member)
                    .toList()));
    return this;
  }

  /**
   * Records an operator's statement that no epoch between the present one and {@code baseEpoch} has
   * run. A replica with the marker of one disproves it, and counts as diverged whatever its commit
   * offset is, so that only an operator deletes its entries.
   */
  public LogEditor disownLaterEpochs(long baseEpoch) {
    dataLosses.add(
        new DataLoss(baseEpoch, new LogPosition(epoch, Long.MAX_VALUE), List.of(), List.of(), 0));
    return this;
  }

  /** Records that no batch up to the present epoch is later than {@code timestampMs}. */
  public LogEditor addTimeLimit(long timestampMs) {
    timeLimits.add(new RepairOrders.TimeLimit(epoch, timestampMs));
    return this;
  }

  public LogEditor setMemberState(NodeIdentity identity, ChainMember.State state) {
    members =
        members.stream()
            .map(
                member ->
                    member.identity().equals(identity) ? new ChainMember(identity, state) : member)
            .toList();
    return this;
  }

  public LogEditor setLearners(List<NodeIdentity> value) {
    learners = List.copyOf(value);
    return this;
  }

  public LogEditor recordAdmission(String nodeId) {
    admittedNodeIds.add(nodeId);
    return this;
  }

  /** An admission ends with any interruption of the node's eligibility. */
  private boolean isEligibleOutsideEpochs(String nodeId) {
    return mode == ChainConfiguration.Mode.FENCED
        ? holders.contains(nodeId)
        : learners.stream().anyMatch(learner -> learner.nodeId().equals(nodeId));
  }

  public LogEditor addHolder(String nodeId) {
    holders.add(nodeId);
    return this;
  }

  public LogEditor removeHolder(String nodeId) {
    holders.remove(nodeId);
    return withdrawDeletion(nodeId).removeCopyTarget(nodeId);
  }

  /**
   * Gives up the committed offsets {@code ranges}, and the request ids of those and of the trimmed
   * {@code idRanges}.
   *
   * @param gapEndOffset see {@link DataLoss}
   */
  public LogEditor acceptLostRanges(
      List<OffsetRange> ranges, List<OffsetRange> idRanges, long gapEndOffset) {
    if (!ranges.isEmpty()) {
      dataLosses.add(
          new DataLoss(epoch, new LogPosition(epoch, 0), ranges, List.of(), gapEndOffset));
    }
    lostRanges = OffsetRanges.mergeRanges(lostRanges, OffsetRanges.mergeRanges(ranges, idRanges));
    return addAcceptedLosses(ranges);
  }

  /** Records that the requests of the removed offsets {@code range} can be appended again. */
  public void recordLostIds(OffsetRange range) {
    dataLosses.add(
        new DataLoss(
            epoch,
            new LogPosition(epoch, range.fromOffset()),
            List.of(),
            List.of(),
            range.toOffset()));
  }

  /** Follows {@link #resetToReplica}; see {@link DataLoss#createHiddenSuffix}. */
  public LogEditor hideSuffix(long fromOffset) {
    dataLosses.add(dataLosses.getLast().createHiddenSuffix(fromOffset));
    return this;
  }

  public LogEditor addAcceptedLosses(List<OffsetRange> ranges) {
    acceptedLosses = OffsetRanges.mergeRanges(acceptedLosses, ranges);
    return this;
  }

  public LogEditor recordLossPreview(LogPosition position) {
    lossPreviewPosition = position;
    lossPreviewEpoch = epoch;
    return this;
  }

  public LogEditor copyLossPreview(LogRecord source) {
    lossPreviewPosition = source.lossPreviewPosition();
    lossPreviewEpoch = source.lossPreviewEpoch();
    return this;
  }

  public LogEditor setAwaitedIdHolders(List<String> nodeIds) {
    awaitedIdHolders = nodeIds;
    return this;
  }

  public LogEditor clearLostRanges() {
    lostRanges = List.of();
    return this;
  }

  /** Replaces any other order to the same node. */
  public LogEditor orderDeletion(DeletionOrder order) {
    if (!deletions.contains(order)) {
      withdrawDeletion(order.target().nodeId());
      deletions.add(order);
    }
    return this;
  }

  public LogEditor withdrawDeletion(String nodeId) {
    deletions.removeIf(order -> order.target().nodeId().equals(nodeId));
    return this;
  }

  public LogEditor putCopyTarget(CopyTarget target) {
    copyTargets.put(target.nodeId(), target);
    return this;
  }

  public LogEditor removeCopyTarget(String nodeId) {
    copyTargets.remove(nodeId);
    return this;
  }

  public LogEditor setOutOfSpace(boolean value) {
    outOfSpace = value;
    return this;
  }

  public LogEditor setNeedsLearners(boolean value) {
    needsLearners = value;
    return this;
  }

  public LogEditor raiseTrimOffset(long offset) {
    trimOffset = Math.max(trimOffset, offset);
    return this;
  }

  public LogEditor setDataLosses(Collection<DataLoss> value) {
    dataLosses.clear();
    dataLosses.addAll(value);
    return this;
  }

  /** Nodes keep reading the last verified history until another one is verified. */
  public LogEditor setArchive(ArchiveProgress value) {
    archive = value;
    archiveHistoryId = value.historyId() == 0 ? archiveHistoryId : value.historyId();
    return this;
  }

  public LogEditor setArchiveSearch(@Nullable ArchiveSearch value) {
    archiveSearch = value;
    return this;
  }

  public LogEditor setMove(@Nullable ReplicaMove value) {
    move = value;
    return this;
  }

  /**
   * An ended process can stay listed until its node has deleted a diverged replica and rejoined.
   */
  private void retainListedReplica(NodeIdentity listed) {
    addHolder(listed.nodeId());
    deletions.removeIf(
        order ->
            order.target().nodeId().equals(listed.nodeId())
                && (order.kind() != DeletionOrder.Kind.DIVERGED_REPLICA
                    || order.target().storageId() == listed.storageId()));
  }

  public LogRecord buildLog() {
    Stream.concat(members.stream().map(ChainMember::identity), learners.stream())
        .forEach(this::retainListedReplica);
    List<RepairOrders.CopyRestriction> restrictions =
        copyTargets.values().stream()
            .filter(target -> target.copyStartOffset() > 0)
            .map(
                target ->
                    new RepairOrders.CopyRestriction(target.nodeId(), target.copyStartOffset()))
            .toList();
    var chain =
        new ChainConfiguration(
            original.chain().logId(),
            epoch,
            mode,
            members,
            learners,
            List.copyOf(holders),
            requiresLeaseWait,
            trimOffset,
            new RepairOrders(
                List.copyOf(deletions),
                lostRanges,
                restrictions,
                outOfSpace,
                acceptedLosses,
                archiveHistoryId,
                referencePosition != null && referencePosition.equals(archivePosition)
                    ? archivePosition
                    : null,
                archiveSearch,
                needsLearners,
                lostRanges.isEmpty() ? List.of() : awaitedIdHolders,
                List.copyOf(timeLimits)));
    return new LogRecord(
        original.topic(),
        original.index(),
        chain,
        activeEpoch,
        List.copyOf(epochs),
        referencePosition,
        move,
        List.copyOf(dataLosses),
        List.copyOf(copyTargets.values()),
        lossPreviewEpoch,
        lossPreviewPosition,
        archive,
        committedTermStarts,
        admittedNodeIds.stream().filter(this::isEligibleOutsideEpochs).toList());
  }
}
