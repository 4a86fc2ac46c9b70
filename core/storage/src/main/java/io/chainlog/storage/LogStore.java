package io.chainlog.storage;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.TrimBoundary;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.destruction.Destructive;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's log, under the threading rules of {@link NodeStore}. Changes are visible at once
 * and durable later, in order.
 *
 * <p>Invariants: {@code startOffset <= commitOffset <= endOffset}, and all three and the bounds of
 * missing ranges are batch boundaries. Missing ranges lie below the commit offset. All batches from
 * the commit offset on are in memory, also after a restart. Deduplication state covers committed
 * entries only, so a truncation has none to roll back.
 */
public interface LogStore extends RequestIndex {
  int getLogId();

  /** Returns the offset below which entries were trimmed. */
  long getStartOffset();

  /**
   * Returns the highest committed offset that {@link #trimTo} has had since cluster version 5. It
   * is durable with the next sync, and can be inside a batch.
   */
  long getTrimOffset();

  /** Returns the commit offset. After a restart it may be lower than it was. */
  long getCommitOffset();

  long getEndOffset();

  EpochHistory getEpochHistory();

  /** Returns the last marker and the end offset. */
  default LogPosition getEndPosition() {
    return new LogPosition(getEpochHistory().getLastEpoch(), getEndOffset());
  }

  /** Returns {@code offset} with the epoch of the entry before it, which identifies that prefix. */
  default LogPosition getPositionAt(long offset) {
    return new LogPosition(getEpochHistory().getEpochAt(offset - 1), offset);
  }

  /**
   * Returns whether this log starts with the prefix that another one's {@link #getPositionAt}
   * names.
   */
  default boolean containsPosition(LogPosition position) {
    return findCommonOffset(position) == position.offset();
  }

  /**
   * Returns the end of the prefix shared with a log that contains {@code position}, or 0 if
   * unknown.
   */
  default long findCommonOffset(LogPosition position) {
    return getEpochHistory().findCommonOffset(position, getEndOffset());
  }

  /** Returns the end of the prefix of the present log that would survive a power loss. */
  LogPosition getDurablePosition();

  /** Returns the bytes of all batches held. */
  long getStoredBytes();

  /** Returns the mean size of the held entries in {@code ranges}, or 0 if there is none. */
  long estimateMeanEntryBytes(List<OffsetRange> ranges);

  /** Returns the bytes of the batches from the commit offset on. */
  long getUncommittedBytes();

  /** Appends the first marker of a term, or a batch of the last epoch, at the end offset. */
  void appendBatch(RecordBatch batch);

  /** Appends the marker of the higher {@code epoch}, which has the same head as the last one. */
  void continueTerm(long epoch);

  /**
   * Removes all markers and entries after {@code position}, which is not below the commit offset.
   * The durable position falls to it at once, and syncs in flight do not raise it again.
   */
  @Destructive
  void truncateAfter(LogPosition position);

  /**
   * Extends the log to the committed offset {@code joinOffset} without entries. All present entries
   * become committed, and the range after them becomes missing.
   *
   * @param history the present markers, followed by the markers below {@code joinOffset}
   */
  void skipTo(EpochHistory history, long joinOffset);

  /**
   * Raises the commit offset, possibly above the durable position, and adds the entries to the
   * deduplication state. It is stored with a later write, within about a second on an idle log.
   */
  void commitTo(long commitOffset);

  /** Returns the batch that contains {@code offset} if it is uncommitted or still cached. */
  @Nullable RecordBatch findCachedBatch(long offset);

  /**
   * Asks the cache to keep the batches from {@code offset} on, for which it grows up to a limit.
   * {@link Long#MAX_VALUE} ends the request.
   */
  void retainCachedBatches(long offset);

  /**
   * Reads verified consecutive batches, committed or not, from the one that contains {@code
   * fromOffset} until one reaches {@code toOffset} or they total {@code maxBytes}. The result stops
   * before a batch that is not held, so it may be empty. A damaged batch becomes a missing range.
   */
  void readBatches(
      long fromOffset, long toOffset, int maxBytes, Consumer<List<RecordBatch>> callback);

  /**
   * Like {@link #readBatches}, but may omit a first batch that starts before {@code fromOffset}. A
   * concurrent read that ends at {@code fromOffset} already takes that batch from the disk.
   */
  void readFollowingBatches(
      long fromOffset, long toOffset, int maxBytes, Consumer<List<RecordBatch>> callback);

  /**
   * Returns the end of the gap-free prefix that is committed, not known to be damaged, and would
   * survive a power loss. It is at least the start offset.
   */
  long getContiguousOffset();

  /** Returns the sorted, disjoint ranges that were skipped or found damaged. */
  List<OffsetRange> getMissingRanges();

  /** Returns the sorted, disjoint ranges that hold gaps for an accepted loss. */
  List<OffsetRange> getGapRanges();

  /** Returns the offsets below {@code toOffset} that are neither trimmed, missing nor gaps. */
  default List<OffsetRange> listEntryRanges(long toOffset) {
    return OffsetRanges.subtractRanges(
        OffsetRanges.createRanges(getStartOffset(), toOffset),
        OffsetRanges.mergeRanges(getMissingRanges(), getGapRanges()));
  }

  /**
   * Stores consecutive committed batches, outside the ordered stream. Those that are not missing
   * are ignored, except that trimmed ones add their request ids. The callback runs once the rest
   * are readable and no longer missing; after a crash the last few seconds of them may be missing
   * again.
   */
  void fillBatches(List<RecordBatch> batches, Runnable callback);

  /** Returns whether recovery discarded a damaged suffix that may have been synced. */
  boolean hasDamagedSuffix();

  /**
   * Returns whether recovery discarded a partial write. A power loss leaves one before the sync,
   * but a sector that the disk zeroed after the sync looks the same.
   */
  boolean hasTornSuffix();

  /**
   * Returns whether {@code node rebuild} has derived the epoch history, which may be inexact, and
   * {@link #clearDamagedSuffix} has not been called since.
   */
  boolean isRebuilt();

  /**
   * Replaces the history with another description of the same entries. {@code history} must have
   * the same last epoch, and contain every held batch that is neither trimmed nor given up.
   */
  void replaceEpochHistory(EpochHistory history);

  /** Returns whether a checkpoint has stored the last {@link #replaceEpochHistory}. */
  boolean isEpochHistoryDurable();

  /** Returns whether a missing range may be in a file that is unreadable or damaged. */
  boolean hasSuspectFiles();

  /** Returns whether files are kept because they may hold a damaged or torn suffix. */
  boolean hasSuspectSuffix();

  /** Stops keeping those files. The log still reports its suffix as damaged or torn. */
  @Destructive
  void releaseSuspectSuffix();

  /** Records that the log again holds all committed entries that a damaged or torn suffix held. */
  void clearDamagedSuffix();

  /**
   * Finds the first committed batch with {@code timestampMs} or a later time. The callback gets its
   * first offset, the commit offset if there is none, or -1 if missing data prevents an answer.
   */
  void findTimestamp(long timestampMs, LongConsumer callback);

  /**
   * Like {@link #findTimestamp}, but no entry below the result has a producer timestamp of {@code
   * timestampMs} or later either. Any missing range below it prevents an answer.
   */
  void findProducerTimestamp(long timestampMs, LongConsumer callback);

  /** Returns the timestamp of the last batch, or 0. The head never assigns a lower one. */
  long getLastTimestampMs();

  /**
   * Returns an upper bound of the trimmed entries' timestamps, {@link Long#MAX_VALUE} if unknown.
   */
  default long getTrimmedTimestampMs() {
    return getTrimBoundary().timestampMs();
  }

  TrimBoundary getTrimBoundary();

  /**
   * Returns whether a trim has passed a missing entry so recently that {@link #importTrimBoundary}
   * will probably follow.
   */
  boolean isTrimBoundaryPending();

  /** Adds what a replica with the same history and start offset knows. */
  void importTrimBoundary(TrimBoundary boundary);

  /** Records an upper bound of the timestamps that {@link #skipTo} is about to skip. */
  void raiseLastTimestamp(long timestampMs);

  /**
   * Finds the highest batch boundary after which at least {@code byteCount} committed bytes are
   * held.
   */
  void findSizeBoundary(long byteCount, LongConsumer callback);

  /**
   * Trims, in the background, the committed batches that end at or below {@code trimOffset}. It
   * reads only the batches at that offset, and passes missing ranges. Repeated calls with the same
   * offset are cheap and continue the work.
   */
  @Destructive
  void trimTo(long trimOffset);

  /**
   * Like {@link #trimTo}, with the start offset of another replica of the same history. That is a
   * batch boundary even inside a missing range.
   */
  @Destructive
  void importStartOffset(long startOffset);

  /**
   * Frees the committed batches between two batch boundaries, which become a missing range. The
   * log's position is kept. It is durable with the next checkpoint.
   */
  @Destructive
  void discardRange(OffsetRange range);
}
