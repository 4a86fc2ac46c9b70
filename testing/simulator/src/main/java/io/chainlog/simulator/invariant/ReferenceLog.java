package io.chainlog.simulator.invariant;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The true state of one log: every entry that any node has ever treated as committed, and every
 * configuration that a controller has published. No fault changes it.
 */
public final class ReferenceLog {
  private static final long MIN_ADOPTION_EPOCH_GAP = 1_000_000;

  private final int logId;
  private final List<CommittedEntry> entries = new ArrayList<>();
  private final Map<RequestKey, CommittedEntry> entriesByKey = new HashMap<>();
  private final Map<LogPosition, RecordBatch> replicatedBatches = new HashMap<>();
  private final TreeMap<Long, ChainConfiguration> configurations = new TreeMap<>();
  private final Set<RecordBatch> unrestoredBatches = new HashSet<>();
  private final Set<RequestKey> keysWithoutArchivedEntry = new HashSet<>();
  private long commitOffset;
  private long firstOffset;

  /** The highest offset up to which a controller has published a gap. */
  private long resumeOffset;

  private List<OffsetRange> skippedRanges = List.of();
  private long trimOffset;
  private long expiredOffset;
  private long earlierIdsEndOffset;
  private long confirmedArchiveId;

  /** No record proves the epochs of these trimmed offsets to a rebuild, or to its copies. */
  private long rebuiltTrimOffset;

  private boolean hasRebuiltHead;

  private List<OffsetRange> destroyedRanges = List.of();
  private List<OffsetRange> lostRanges = List.of();

  /** The lost ends in which replicas keep unconfirmed entries, which no client may get. */
  private List<OffsetRange> hiddenRanges = List.of();

  private List<Catalog.AcceptedLoss> acceptedLosses = List.of();
  private List<OffsetRange> archiveOnlyRanges = List.of();
  private boolean allowsUnconfirmedLoss;
  private boolean deletionRequested;
  private boolean deleted;
  private boolean isServedFromArchive;

  ReferenceLog(int logId) {
    this.logId = logId;
  }

  public int getLogId() {
    return logId;
  }

  public long getCommitOffset() {
    return commitOffset;
  }

  /** Returns the offset at which the log starts, above those of deleted topics. */
  public long getFirstOffset() {
    return firstOffset;
  }

  /** Returns the committed entries, in order. */
  public List<CommittedEntry> getEntries() {
    return Collections.unmodifiableList(entries);
  }

  /**
   * Records that a fault has destroyed the entries from {@code offset} on, with their request ids.
   */
  public void recordLostEnd(long offset) {
    List<CommittedEntry> lostEntries = entries.subList(findIndex(offset), entries.size());
    lostEntries.forEach(entry -> entriesByKey.remove(entry.key()));
    lostEntries.clear();
    commitOffset = offset;
    skippedRanges =
        OffsetRanges.intersectRanges(skippedRanges, OffsetRanges.createRanges(0, offset));
  }

  /** Permits a second entry for each request below {@code offset}. */
  public void recordLostRequestIds(long offset) {
    entries.subList(0, findIndex(offset)).forEach(entry -> entriesByKey.remove(entry.key()));
  }

  /** The earlier ids of an archive are stored before its first confirmation. */
  public void recordConfirmedArchive(long archiveId) {
    if (archiveId != confirmedArchiveId) {
      confirmedArchiveId = archiveId;
      earlierIdsEndOffset = commitOffset;
    }
  }

  /**
   * Returns whether a restore can know the request only from the ids with which its archive began.
   */
  boolean isKnownOnlyFromEarlierIds(RequestKey key) {
    return keysWithoutArchivedEntry.contains(key);
  }

  /**
   * Records that only an archive from {@code startOffset} is left, restored up to {@code
   * endOffset}.
   */
  public void recordRestore(long startOffset, long endOffset) {
    if (startOffset > firstOffset) {
      entries.stream()
          .filter(entry -> entry.offset() < earlierIdsEndOffset)
          .filter(entry -> entry.offset() < startOffset || entry.offset() >= endOffset)
          .forEach(entry -> keysWithoutArchivedEntry.add(entry.key()));
    }
    entries
        .subList(findIndex(endOffset), entries.size())
        .forEach(entry -> unrestoredBatches.add(entry.batch()));
    recordLostEnd(endOffset);
    trimOffset = Math.min(trimOffset, Math.max(0, endOffset - 1));
    rebuiltTrimOffset = Math.max(Math.min(startOffset, endOffset), endOffset - 1);
    archiveOnlyRanges = OffsetRanges.createRanges(0, endOffset);
  }

  /** Returns whether {@code batch} was committed, and a restore has ended before it. */
  public boolean isUnrestored(RecordBatch batch) {
    return unrestoredBatches.contains(batch);
  }

  /** Returns the gap around {@code offset} that a head has appended in place of no entry. */
  public @Nullable OffsetRange findSkippedRange(long offset) {
    return skippedRanges.isEmpty() ? null : OffsetRanges.findRange(skippedRanges, offset);
  }

  /** Returns the highest trim offset that a controller has published. */
  public long getTrimOffset() {
    return trimOffset;
  }

  /** Returns the highest offset below which a node may refuse reads as trimmed. */
  public long getStartOffset() {
    return Math.max(firstOffset, isServedFromArchive ? expiredOffset : trimOffset);
  }

  public long getExpiredOffset() {
    return expiredOffset;
  }

  /** Records that an operator has asked to expire the entries below {@code offset}. */
  public void recordExpiry(long offset) {
    expiredOffset = Math.max(expiredOffset, offset);
  }

  /**
   * Sets whether the log has had an archive since before its first trim, and every node knows it.
   */
  public void setServedFromArchive(boolean value) {
    isServedFromArchive = value;
  }

  /** Records that the log resumes from a replica that was rebuilt after the last trim. */
  public void recordRebuiltHead() {
    rebuiltTrimOffset = trimOffset;
    hasRebuiltHead = true;
  }

  /** Records that a fault may have destroyed every copy of {@code ranges}. */
  public void recordDestruction(List<OffsetRange> ranges) {
    destroyedRanges = OffsetRanges.mergeRanges(destroyedRanges, ranges);
  }

  /** Records that a fault has left only the archive's copy of {@code range}. */
  public void recordLossOfReplicas(OffsetRange range) {
    archiveOnlyRanges = OffsetRanges.mergeRanges(archiveOnlyRanges, List.of(range));
  }

  /** Returns whether a replica must keep the committed {@code batch}. */
  public boolean needsReplica(RecordBatch batch) {
    return batch.getEndOffset() > trimOffset
        && OffsetRanges.findRange(archiveOnlyRanges, batch.getFirstOffset()) == null;
  }

  /** Returns the parts of {@code ranges} of which no fault has destroyed every copy. */
  public List<OffsetRange> selectIntactRanges(List<OffsetRange> ranges) {
    return OffsetRanges.subtractRanges(
        OffsetRanges.subtractRanges(ranges, skippedRanges),
        OffsetRanges.mergeRanges(destroyedRanges, OffsetRanges.createRanges(0, trimOffset)));
  }

  public boolean hasDestroyedRanges() {
    return !destroyedRanges.isEmpty();
  }

  /** Returns the offsets that an operator has given up. */
  public List<OffsetRange> getLostRanges() {
    return lostRanges;
  }

  public @Nullable OffsetRange findLostRange(long offset) {
    return OffsetRanges.findRange(OffsetRanges.mergeRanges(lostRanges, skippedRanges), offset);
  }

  /** Returns whether clients can no longer get the entry. */
  public boolean isRemoved(CommittedEntry entry) {
    return entry.offset() < getStartOffset() || findLostRange(entry.offset()) != null;
  }

  /** Returns whether the entry was trimmed or given up. */
  public boolean isRemovedFromReplicas(CommittedEntry entry) {
    return entry.offset() < trimOffset || findLostRange(entry.offset()) != null;
  }

  public CommittedEntry getEntry(long offset) {
    CommittedEntry entry = findEntryAtOrAfter(offset);
    if (entry == null || entry.offset() != offset) {
      throw new PromiseViolationError(
          "P3", "logId=%d has no entry at offset=%d".formatted(logId, offset));
    }
    return entry;
  }

  public @Nullable CommittedEntry findEntryAtOrAfter(long offset) {
    int index = findIndex(offset);
    return index < entries.size() ? entries.get(index) : null;
  }

  public @Nullable CommittedEntry findEntryBefore(long offset) {
    int index = findIndex(offset);
    return index > 0 ? entries.get(index - 1) : null;
  }

  /**
   * Draws an offset up to the commit offset. Gaps are long, so they count as much as all entries.
   */
  public long drawOffset(RandomGenerator random) {
    return skippedRanges.isEmpty() || entries.isEmpty() || random.nextBoolean()
        ? random.nextLong(commitOffset + 1)
        : entries.get(random.nextInt(entries.size())).offset();
  }

  /** Returns the number of entries below {@code offset}. */
  private int findIndex(long offset) {
    long index = Math.min(offset, commitOffset);
    for (OffsetRange range : skippedRanges) {
      index -= Math.clamp(offset - range.fromOffset(), 0, range.countEntries());
    }
    return Math.toIntExact(index);
  }

  public @Nullable CommittedEntry findEntry(RequestKey key) {
    return entriesByKey.get(key);
  }

  /** Returns the highest request id of {@code clientId} below {@code endOffset}, or -1. */
  public long findHighestRequestId(String clientId, long endOffset) {
    long highest = -1;
    for (CommittedEntry entry : entries.subList(0, findIndex(endOffset))) {
      if (entry.key().clientId().equals(clientId)) {
        highest = Math.max(highest, entry.key().requestId());
      }
    }
    return highest;
  }

  /** Returns whether the committed entries include exactly {@code batch}. */
  public boolean containsBatch(RecordBatch batch) {
    if (batch.isGap()) {
      OffsetRange lost = findLostRange(batch.getFirstOffset());
      return lost != null && batch.getEndOffset() <= lost.toOffset();
    }
    CommittedEntry entry = findEntryAtOrAfter(batch.getFirstOffset());
    return entry != null && entry.batch().equals(batch);
  }

  /**
   * Returns whether {@code history} attributes the offset of {@code entry} to the entry's epoch, or
   * to an earlier one since which the controllers have published no other head process. The
   * published epochs decide that, not the terms that the replica has recorded.
   */
  boolean isInHistory(CommittedEntry entry, EpochHistory history) {
    if (entry.offset() < rebuiltTrimOffset
        || (hasRebuiltHead && findLostRange(entry.offset()) != null)) {
      return true;
    }
    long markerEpoch = history.getEpochAt(entry.offset());
    long entryEpoch = entry.batch().getEpoch();
    if (markerEpoch >= entryEpoch) {
      return markerEpoch == entryEpoch;
    }
    ChainConfiguration first = configurations.get(markerEpoch);
    return first != null
        && entryEpoch <= history.getLastEpoch()
        && configurations.subMap(markerEpoch, true, entryEpoch, true).values().stream()
            .allMatch(
                chain ->
                    chain.mode() == ChainConfiguration.Mode.RUNNING
                        && chain.findMemberIndex(first.members().getFirst().identity()) == 0);
  }

  public @Nullable ChainConfiguration findConfiguration(long epoch) {
    return configurations.get(epoch);
  }

  /** Returns the last published configuration of each epoch, by ascending epoch. */
  public Collection<ChainConfiguration> getConfigurations() {
    return configurations.values();
  }

  /** Returns the lost end around {@code offset} in which replicas may keep unconfirmed entries. */
  public @Nullable OffsetRange findHiddenRange(long offset) {
    return OffsetRanges.findRange(hiddenRanges, offset);
  }

  /** Returns whether a replica may have a hidden entry of the request. */
  boolean isInHiddenRange(RequestKey key) {
    return !hiddenRanges.isEmpty()
        && replicatedBatches.values().stream()
            .filter(batch -> !batch.isGap() && findHiddenRange(batch.getFirstOffset()) != null)
            .anyMatch(batch -> listKeys(batch).contains(key));
  }

  private static List<RequestKey> listKeys(RecordBatch batch) {
    var keys = new ArrayList<RequestKey>();
    int entryIndex = RecordBatch.HEADER_BYTES;
    for (long offset = batch.getFirstOffset(); offset < batch.getEndOffset(); offset++) {
      keys.add(RequestKey.parseKey(batch.getBytes(), entryIndex));
      entryIndex += EntryFormat.getEntryLength(batch.getBytes(), entryIndex);
    }
    return keys;
  }

  List<OffsetRange> getHiddenRanges() {
    return hiddenRanges;
  }

  void setAcceptedLosses(List<Catalog.AcceptedLoss> losses) {
    acceptedLosses = losses;
    losses.forEach(loss -> recordResumeOffset(loss.gapEndOffset()));
  }

  private void recordHiddenRanges(ChainConfiguration configuration) {
    for (Catalog.AcceptedLoss loss : acceptedLosses) {
      long fromOffset = loss.resumePosition().offset();
      if (loss.resumePosition().epoch() == loss.epoch()
          && loss.ranges().isEmpty()
          && loss.gapEndOffset() == resumeOffset
          && fromOffset < resumeOffset
          && findHiddenRange(resumeOffset - 1) == null
          && commitOffset < resumeOffset
          && OffsetRanges.findRange(configuration.repairs().acceptedLosses(), fromOffset) != null) {
        CommittedEntry entry = findEntryAtOrAfter(fromOffset);
        if (entry != null) {
          if (!allowsUnconfirmedLoss || !mayHaveBeenReplaced(entry, loss.epoch())) {
            throw new PromiseViolationError(
                "P1", "logId=%d hid the committed %s".formatted(logId, entry));
          }
          List<OffsetRange> ranges = OffsetRanges.createRanges(fromOffset, commitOffset);
          recordDestruction(ranges);
          lostRanges = OffsetRanges.mergeRanges(lostRanges, ranges);
        }
        hiddenRanges =
            OffsetRanges.mergeRanges(
                hiddenRanges, OffsetRanges.createRanges(fromOffset, resumeOffset));
      }
    }
  }

  /**
   * Permits the open bug last-entries-of-sole-survivor: a lost end takes committed entries that no
   * remaining disk confirms.
   */
  public void allowLossOfUnconfirmedEntries() {
    allowsUnconfirmedLoss = true;
  }

  /** Returns whether another head has followed the entry's, or an adoption cannot rule that out. */
  private boolean mayHaveBeenReplaced(CommittedEntry entry, long lossEpoch) {
    long entryEpoch = entry.batch().getEpoch();
    Long previousEpoch = configurations.lowerKey(lossEpoch);
    return (previousEpoch != null && lossEpoch - previousEpoch >= MIN_ADOPTION_EPOCH_GAP)
        || configurations.subMap(entryEpoch, lossEpoch).values().stream()
                .filter(chain -> chain.mode() == ChainConfiguration.Mode.RUNNING)
                .map(chain -> chain.members().getFirst().identity().storageId())
                .distinct()
                .count()
            > 1;
  }

  void addConfiguration(ChainConfiguration configuration) {
    recordHiddenRanges(configuration);
    configurations.put(configuration.epoch(), configuration);
    trimOffset = Math.max(trimOffset, configuration.trimOffset());
    lostRanges = OffsetRanges.mergeRanges(lostRanges, configuration.repairs().lostRanges());
    List<OffsetRange> intactRanges = selectIntactRanges(lostRanges);
    if (!intactRanges.isEmpty()) {
      throw new PromiseViolationError(
          "P1", "logId=%d gave up the intact %s".formatted(logId, intactRanges));
    }
  }

  /** Returns the batch that was replicated earlier at the same epoch and offset. */
  @Nullable RecordBatch addReplicatedBatch(RecordBatch batch) {
    return replicatedBatches.putIfAbsent(
        new LogPosition(batch.getEpoch(), batch.getFirstOffset()), batch);
  }

  @Nullable RecordBatch findReplicatedBatch(long epoch, long firstOffset) {
    return replicatedBatches.get(new LogPosition(epoch, firstOffset));
  }

  void addEntry(CommittedEntry entry) {
    entries.add(entry);
    entriesByKey.put(entry.key(), entry);
    commitOffset++;
  }

  void addGap(long endOffset) {
    if (endOffset > resumeOffset) {
      throw new PromiseViolationError(
          "P3",
          "no decision justifies the gap of logId=%d from %d to %d"
              .formatted(logId, commitOffset, endOffset));
    }
    skippedRanges =
        OffsetRanges.mergeRanges(skippedRanges, OffsetRanges.createRanges(commitOffset, endOffset));
    commitOffset = endOffset;
  }

  void recordFirstOffset(long offset) {
    firstOffset = offset;
    recordResumeOffset(offset);
  }

  void recordResumeOffset(long offset) {
    resumeOffset = Math.max(resumeOffset, offset);
  }

  void recordDeletionRequest() {
    deletionRequested = true;
  }

  void recordDeletion() {
    if (!deletionRequested) {
      throw new PromiseViolationError(
          "P1", "no request justifies the deletion of logId=" + getLogId());
    }
    deleted = true;
  }

  /** Returns whether a controller has published the deletion of its topic. */
  public boolean isDeleted() {
    return deleted;
  }
}
