package io.chainlog.storage.dedup;

import io.chainlog.cluster.OffsetRange;
import java.util.List;

/**
 * One replica's part of the {@link ClientIndex}.
 *
 * <p>Invariants: {@code highestIds} covers all that {@code exactIds} covers. An entry that only
 * {@code highestIds} covers has an id of at most its client's highest imported id.
 */
public final class LogClients {
  /** What a checkpoint stores. */
  public record Snapshot(
      int indexId,
      long indexedEndOffset,
      List<OffsetRange> rangesWithoutHighestIds,
      List<OffsetRange> rangesWithoutExactIds) {}

  /** Unique in the store, so that a new replica never sees the rows of a deleted one. */
  public final int indexId;

  public final IndexCoverage highestIds = new IndexCoverage();
  public final IndexCoverage exactIds = new IndexCoverage();

  /**
   * A cache row is valid only with this version. None has it while {@code highestIds} has a gap.
   */
  int cacheVersion = ClientCache.NOT_LOADED + 1;

  /** Whether the {@link ClientFilter} has every client, as it has for a log that began empty. */
  boolean isFilterComplete;

  private long indexedEndOffset;

  LogClients(int indexId, boolean isFilterComplete) {
    this.indexId = indexId;
    this.isFilterComplete = isFilterComplete;
  }

  public static LogClients restoreSnapshot(Snapshot snapshot, long commitOffset) {
    var clients = new LogClients(snapshot.indexId, /* isFilterComplete= */ false);
    clients.raiseIndexedEndOffset(snapshot.indexedEndOffset);
    snapshot.rangesWithoutHighestIds.forEach(clients.highestIds::uncoverRange);
    snapshot.rangesWithoutExactIds.forEach(clients.exactIds::uncoverRange);
    clients.startCheckpoint(commitOffset);
    clients.completeCheckpoint();
    return clients;
  }

  public Snapshot takeSnapshot() {
    return new Snapshot(
        indexId,
        indexedEndOffset,
        highestIds.listUncoveredRanges(),
        exactIds.listUncoveredRanges());
  }

  public IndexCoverage getCoverage(boolean exact) {
    return exact ? exactIds : highestIds;
  }

  /**
   * Returns an offset below which the entries of all ids in the runs lie. After an import it may
   * exceed the commit offset that this replica knows.
   */
  public long getIndexedEndOffset() {
    return indexedEndOffset;
  }

  public void raiseIndexedEndOffset(long offset) {
    indexedEndOffset = Math.max(indexedEndOffset, offset);
  }

  /** Records committed entries whose ids are unknown. */
  public void uncoverRange(long fromOffset, long toOffset) {
    if (fromOffset < toOffset) {
      highestIds.uncoverRange(new OffsetRange(fromOffset, toOffset));
      exactIds.uncoverRange(new OffsetRange(fromOffset, toOffset));
      cacheVersion++;
      isFilterComplete = false;
    }
  }

  /** Records that the id of every entry between the offsets was added to the index. */
  public void coverRange(long fromOffset, long toOffset) {
    highestIds.coverRange(fromOffset, toOffset);
    exactIds.coverRange(fromOffset, toOffset);
  }

  public void startCheckpoint(long commitOffset) {
    raiseIndexedEndOffset(commitOffset);
    highestIds.startCheckpoint(commitOffset);
    exactIds.startCheckpoint(commitOffset);
  }

  public void completeCheckpoint() {
    highestIds.completeCheckpoint();
    exactIds.completeCheckpoint();
  }
}
