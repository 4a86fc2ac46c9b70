package io.chainlog.simulator.invariant;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.protocol.RecordBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The true state of one log: every entry that any node has ever treated as committed, and every
 * configuration that a controller has published. No fault changes it.
 */
public final class ReferenceLog {
  private final int logId;
  private final List<CommittedEntry> entries = new ArrayList<>();
  private final Map<RequestKey, CommittedEntry> entriesByKey = new HashMap<>();
  private final Map<LogPosition, RecordBatch> replicatedBatches = new HashMap<>();
  private final TreeMap<Long, ChainConfiguration> configurations = new TreeMap<>();
  private long trimOffset;
  private List<OffsetRange> destroyedRanges = List.of();
  private List<OffsetRange> lostRanges = List.of();
  private boolean deletionRequested;
  private boolean deleted;

  ReferenceLog(int logId) {
    this.logId = logId;
  }

  public int getLogId() {
    return logId;
  }

  public long getCommitOffset() {
    return entries.size();
  }

  /** Returns the highest trim offset that a controller has published. */
  public long getTrimOffset() {
    return trimOffset;
  }

  /** Records that a fault may have destroyed every copy of {@code ranges}. */
  public void recordDestruction(List<OffsetRange> ranges) {
    destroyedRanges = OffsetRanges.mergeRanges(destroyedRanges, ranges);
  }

  /** Returns the parts of {@code ranges} of which no fault has destroyed every copy. */
  public List<OffsetRange> selectIntactRanges(List<OffsetRange> ranges) {
    return OffsetRanges.subtractRanges(
        ranges,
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
    return OffsetRanges.findRange(lostRanges, offset);
  }

  /** Returns whether the entry was trimmed or given up. */
  public boolean isRemoved(CommittedEntry entry) {
    return entry.offset() < trimOffset || findLostRange(entry.offset()) != null;
  }

  public CommittedEntry getEntry(long offset) {
    return entries.get(Math.toIntExact(offset));
  }

  public @Nullable CommittedEntry findEntry(RequestKey key) {
    return entriesByKey.get(key);
  }

  /** Returns the highest request id of {@code clientId} below {@code endOffset}, or -1. */
  public long findHighestRequestId(String clientId, long endOffset) {
    long highest = -1;
    for (CommittedEntry entry : entries.subList(0, (int) Math.min(endOffset, entries.size()))) {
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
    return batch.getFirstOffset() < getCommitOffset()
        && getEntry(batch.getFirstOffset()).batch().equals(batch);
  }

  /**
   * Returns whether {@code history} attributes the offset of {@code entry} to the entry's epoch, or
   * to an earlier one since which the controllers have published no other head process. The
   * published epochs decide that, not the terms that the replica has recorded.
   */
  boolean isInHistory(CommittedEntry entry, EpochHistory history) {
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

  void addConfiguration(ChainConfiguration configuration) {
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
