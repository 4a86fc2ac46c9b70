package io.chainlog.storage.dedup;

import io.chainlog.storage.format.Hashing;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps a hash of a log, a client id and a request id to the offsets at which that request may be. A
 * wrong hint costs one read. An absent hint would duplicate an entry, so every covered entry has
 * its hint in the active table, in the frozen table or in a run.
 *
 * <p>A key is 47 bits of hash followed by a 16-bit log tag, with which a merge drops stale hints.
 */
public final class HintIndex {
  private static final int TAG_BITS = 16;
  private static final int MAX_BUFFERED_HINT_COUNT = 64;

  /** Keys and offsets that enter the active table together, which is faster than one by one. */
  private final long[] bufferedHints = new long[2 * MAX_BUFFERED_HINT_COUNT];

  private int bufferedHintCount;

  private HintTable activeTable = new HintTable(0);
  private @Nullable HintTable frozenTable;
  private List<HintRun> runs = List.of();

  public static long computeKey(int logId, long clientHash, long requestId) {
    long hash = Hashing.mixValue(Hashing.mixValue(clientHash, logId), requestId);
    return hash >>> (TAG_BITS + 1) << TAG_BITS | getLogTag(logId);
  }

  /** Returns the tag of a log id or of a key. Several logs may share one. */
  public static int getLogTag(long logIdOrKey) {
    return (int) logIdOrKey & ((1 << TAG_BITS) - 1);
  }

  public void addHint(long key, long offset) {
    bufferedHints[2 * bufferedHintCount] = key;
    bufferedHints[2 * bufferedHintCount + 1] = offset;
    if (++bufferedHintCount == MAX_BUFFERED_HINT_COUNT) {
      flushBufferedHints();
    }
  }

  public int getActiveHintCount() {
    return activeTable.getHintCount() + bufferedHintCount;
  }

  /** Adds the offsets of {@code key} that are not in {@link #getRuns} yet. */
  public void findRecentOffsets(long key, List<Long> offsets) {
    flushBufferedHints();
    activeTable.findOffsets(key, offsets);
    if (frozenTable != null) {
      frozenTable.findOffsets(key, offsets);
    }
  }

  /** Returns an immutable list. */
  public List<HintRun> getRuns() {
    return runs;
  }

  /** Starts a new active table. The old one stays searchable until {@link #replaceFrozenTable}. */
  public HintTable freezeTable(int maxExpectedHintCount) {
    flushBufferedHints();
    HintTable table = activeTable;
    frozenTable = table;
    activeTable = new HintTable(Math.min(table.getHintCount(), maxExpectedHintCount));
    return table;
  }

  public void replaceFrozenTable(HintRun run) {
    frozenTable = null;
    replaceRuns(List.of(), List.of(run));
  }

  public void replaceRuns(List<HintRun> removed, List<HintRun> added) {
    var updated = new ArrayList<>(runs);
    updated.removeAll(removed);
    updated.addAll(added);
    runs = List.copyOf(updated);
  }

  private void flushBufferedHints() {
    activeTable.addHints(bufferedHints, bufferedHintCount);
    bufferedHintCount = 0;
  }
}
