package io.chainlog.replication.destruction;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.DeletionOrder;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.NodeStore;
import io.chainlog.storage.destruction.DestructionReason;
import io.chainlog.storage.destruction.DestructionRecorder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The only class of a node that truncates, trims or deletes a replica. It has one method for each
 * {@link DestructionReason}. A method checks its reason against the configuration and the log as
 * they are during the call, so evidence that a caller obtained earlier destroys nothing once it is
 * stale.
 */
public final class DataDestroyer {
  /** The result of {@link #truncateConflictingSuffix}. */
  public enum Alignment {
    /** The log is now a prefix of the source's. */
    ALIGNED,
    /** The histories differ below the commit offset. Nothing was removed. */
    DIVERGED,
    /** The current configuration does not let the source define this log. Nothing was removed. */
    STALE_SOURCE
  }

  /** What this process has established about one log. */
  private static final class LogEvidence {
    /** The last epoch in which the log was compared with the head's or the reference's. */
    long alignedEpoch;

    /** The end of the offsets that were recorded as trimmed. */
    long recordedTrimOffset;
  }

  private final NodeIdentity identity;
  private final NodeStore store;
  private final IntFunction<@Nullable ChainConfiguration> configurations;
  private final DestructionRecorder recorder;
  private final Map<Integer, LogEvidence> evidenceByLogId = new HashMap<>();

  /**
   * Creates the destroyer. {@code configurations} returns the current configuration of a log id.
   */
  public DataDestroyer(
      NodeIdentity identity,
      NodeStore store,
      IntFunction<@Nullable ChainConfiguration> configurations) {
    this.identity = identity;
    this.store = store;
    this.configurations = configurations;
    this.recorder = store.getDestructionRecorder();
  }

  /**
   * Truncates the uncommitted suffix after {@code common}, the end of the prefix that the log
   * shares with {@code source} in {@code epoch}. That epoch must be current, with this process
   * following the source.
   */
  public Alignment truncateConflictingSuffix(
      LogStore log, long epoch, NodeIdentity source, LogPosition common) {
    ChainConfiguration chain = configurations.apply(log.getLogId());
    if (chain == null || chain.epoch() != epoch || !isFollowerOf(chain, source)) {
      return Alignment.STALE_SOURCE;
    }

    if (common.offset() < findKeptOffset(chain, log)) {
      return Alignment.DIVERGED;
    }
    if (common.isBefore(log.getEndPosition())) {
      recordEntries(
          DestructionReason.CONFLICTING_HISTORY, chain, common.offset(), log.getEndOffset());
      log.truncateAfter(common);
    }
    getEvidence(log).alignedEpoch = epoch;
    return Alignment.ALIGNED;
  }

  /**
   * Truncates the reference's uncommitted suffix after {@code common}, where the archive has the
   * committed entries up to {@code target}. Returns false if that is no longer the current order.
   */
  public boolean truncateBeforeArchive(LogStore log, LogPosition common, LogPosition target) {
    ChainConfiguration chain = configurations.apply(log.getLogId());
    if (chain == null
        || chain.findMemberIndex(identity) != 0
        || !target.equals(chain.repairs().archivePosition())) {
      return false;
    }
    if (common.isBefore(log.getEndPosition())) {
      recordEntries(
          DestructionReason.CONFLICTING_HISTORY, chain, common.offset(), log.getEndOffset());
      log.truncateAfter(common);
    }
    return true;
  }

  /** Trims to the current trim offset, once the log is known to have the current history. */
  public void trimLog(LogStore log) {
    ChainConfiguration chain = configurations.apply(log.getLogId());
    if (chain == null) {
      return;
    }
    long trimOffset = Math.min(chain.trimOffset(), log.getCommitOffset());
    if (trimOffset > log.getStartOffset() && hasCurrentHistory(chain, log)) {
      recordTrim(DestructionReason.TRIM, chain, log, trimOffset);
      log.trimTo(trimOffset);
    }
  }

  /**
   * Trims a replica outside the chain, once an active member has confirmed its committed history. A
   * full disk keeps a replica outside, and only the trim frees it.
   */
  public void trimUnlistedLog(LogStore log, CopyConfirmations confirmations) {
    ChainConfiguration chain = configurations.apply(log.getLogId());
    if (chain != null && log.getStartOffset() > 0 && log.hasSuspectSuffix()) {
      // A complete, active member has every entry of that suffix that has committed.
      if (!confirmations.listCopyHolders(chain, /* belowOffset= */ Long.MAX_VALUE).isEmpty()) {
        log.releaseSuspectSuffix();
      } else {
        confirmations.requestConfirmations(chain);
      }
    }
    if (chain == null
        || Math.min(chain.trimOffset(), log.getCommitOffset()) <= log.getStartOffset()) {
      return;
    }
    if (confirmations.confirmsHistory(chain)) {
      getEvidence(log).alignedEpoch = chain.epoch();
    }
    if (hasCurrentHistory(chain, log)) {
      trimLog(log);
    } else {
      confirmations.requestConfirmations(chain);
    }
  }

  /**
   * Releases the files that a learner keeps for a damaged or torn suffix, once it has synced the
   * marker of a running epoch and committed up to it. That head has every earlier committed entry.
   *
   * @param resumeOffset the end of the gap that follows the marker, if there is one
   */
  public void releaseSuffixOfLearner(LogStore log, long resumeOffset) {
    ChainConfiguration chain = configurations.apply(log.getLogId());
    long firstOffset =
        Math.max(resumeOffset, log.getEpochHistory().getLastMarkerPosition().offset());
    if (chain != null
        && chain.mode() == ChainConfiguration.Mode.RUNNING
        && log.getDurablePosition().epoch() == chain.epoch()
        && Math.min(log.getCommitOffset(), log.getDurablePosition().offset()) >= firstOffset
        && log.hasSuspectSuffix()) {
      log.releaseSuspectSuffix();
    }
  }

  /**
   * Trims to the start offset of a copy's source. The trim offset must cover {@code startOffset},
   * unless the source itself defines the current history, which can be trimmed further than a
   * restored controller knows.
   *
   * @return false if nothing was imported
   */
  public boolean importSourceTrim(LogStore log, NodeIdentity source, long startOffset) {
    ChainConfiguration chain = configurations.apply(log.getLogId());
    if (chain == null
        || !hasCurrentHistory(chain, log)
        || startOffset > log.getCommitOffset()
        || (startOffset > chain.trimOffset() && !definesHistory(chain, source))) {
      return false;
    }
    recordTrim(DestructionReason.SOURCE_TRIM, chain, log, startOffset);
    log.importStartOffset(startOffset);
    return true;
  }

  /**
   * Executes the current configuration's order to this process, if the members have just confirmed
   * the copies that its kind requires.
   *
   * @param isWholeChain whether holders are as many, and in as many sites, as the topic requires
   * @param beforeDeletion stops the users of {@code log}; runs only if the log is then deleted
   * @return whether the log was deleted
   */
  public boolean executeDeletionOrder(
      LogStore log,
      CopyConfirmations confirmations,
      Predicate<List<NodeIdentity>> isWholeChain,
      Runnable beforeDeletion) {
    ChainConfiguration chain = configurations.apply(log.getLogId());
    DeletionOrder order = chain == null ? null : chain.repairs().findDeletion(identity);
    if (chain == null || order == null || isListed(chain)) {
      return false;
    }
    List<NodeIdentity> holders = confirmations.listCopyHolders(chain, order.belowOffset());
    boolean isConfirmed =
        switch (order.kind()) {
          case SURPLUS_REPLICA -> isWholeChain.test(holders);
          case PARTIAL_COPY -> !holders.isEmpty();
          case DIVERGED_REPLICA -> true;
        };
    if (!isConfirmed) {
      return false;
    }
    if (order.kind() == DeletionOrder.Kind.PARTIAL_COPY) {
      discardPartialCopy(chain, log, Math.min(order.belowOffset(), log.getCommitOffset()));
      return false;
    }
    if (log.getEndOffset() > order.belowOffset()) {
      return false;
    }
    beforeDeletion.run();
    deleteLog(DestructionReason.DELETION_ORDER, chain.epoch(), log);
    return true;
  }

  /** Deletes a replica of a topic of which the table has the tombstone and no configuration. */
  public void deleteLogOfTopic(LogStore log, TopicDescriptor tombstone) {
    if (tombstone.logIds().contains(log.getLogId())
        && configurations.apply(log.getLogId()) == null) {
      deleteLog(DestructionReason.TOPIC_DELETION, log.getEndPosition().epoch(), log);
    }
  }

  private void discardPartialCopy(ChainConfiguration chain, LogStore log, long belowOffset) {
    for (OffsetRange range :
        OffsetRanges.subtractRanges(
            OffsetRanges.createRanges(log.getStartOffset(), belowOffset), log.getMissingRanges())) {
      recordEntries(DestructionReason.DELETION_ORDER, chain, range.fromOffset(), range.toOffset());
      log.discardRange(range);
    }
  }

  private void deleteLog(DestructionReason reason, long epoch, LogStore log) {
    var range = new OffsetRange(log.getStartOffset(), log.getEndOffset());
    recorder.recordEntries(reason, log.getLogId(), range, epoch);
    evidenceByLogId.remove(log.getLogId());
    store.deleteLog(log.getLogId());
  }

  /**
   * Returns the end of the entries that no other history may replace. The stored commit offset
   * lags, so all entries count if they show that the log has resumed from restored disks.
   */
  static long findKeptOffset(ChainConfiguration chain, LogStore log) {
    return chain.repairs().exceedsTimeLimit(log.getEndPosition().epoch(), log.getLastTimestampMs())
        ? log.getEndOffset()
        : log.getCommitOffset();
  }

  private boolean isListed(ChainConfiguration chain) {
    return chain.findMemberIndex(identity) >= 0 || chain.learners().contains(identity);
  }

  private boolean isFollowerOf(ChainConfiguration chain, NodeIdentity source) {
    int sourceIndex = chain.findMemberIndex(source);
    return sourceIndex >= 0
        && (chain.findMemberIndex(identity) > sourceIndex || chain.learners().contains(identity));
  }

  /** An offset of the configuration says nothing about a log with an abandoned history. */
  private boolean hasCurrentHistory(ChainConfiguration chain, LogStore log) {
    return chain.findMemberIndex(identity) == 0
        || log.getEndPosition().epoch() == chain.epoch()
        || getEvidence(log).alignedEpoch == chain.epoch();
  }

  private static boolean definesHistory(ChainConfiguration chain, NodeIdentity source) {
    int index = chain.findMemberIndex(source);
    return index == 0
        || (index > 0 && chain.members().get(index).state() == ChainMember.State.SERVING);
  }

  private void recordTrim(
      DestructionReason reason, ChainConfiguration chain, LogStore log, long trimOffset) {
    LogEvidence evidence = getEvidence(log);
    long fromOffset = Math.max(evidence.recordedTrimOffset, log.getStartOffset());
    if (trimOffset > fromOffset) {
      recordEntries(reason, chain, fromOffset, trimOffset);
      evidence.recordedTrimOffset = trimOffset;
    }
  }

  private void recordEntries(
      DestructionReason reason, ChainConfiguration chain, long fromOffset, long toOffset) {
    recorder.recordEntries(
        reason, chain.logId(), new OffsetRange(fromOffset, toOffset), chain.epoch());
  }

  private LogEvidence getEvidence(LogStore log) {
    return evidenceByLogId.computeIfAbsent(log.getLogId(), _ -> new LogEvidence());
  }
}
