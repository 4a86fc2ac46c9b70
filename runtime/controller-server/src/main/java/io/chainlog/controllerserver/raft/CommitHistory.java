package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.filter.EntryId;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The index ranges of the commands that a controller has applied, by term. Committed entries never
 * change, so two histories that contradict each other prove a fork, as by a restored copy that has
 * run on its own. A history may have gaps. Thread-safe.
 *
 * <pre>history := (term:i64 leaderId:i64 firstIndex:i64 lastIndex:i64)*</pre>
 */
final class CommitHistory {
  private static final int MAX_TERM_COUNT = 512;
  private static final int RANGE_BYTES = 4 * Long.BYTES;

  /** Both sides of a fork reuse terms, so {@code leaderId} is random for each process. */
  private record Range(long leaderId, long firstIndex, long lastIndex) {}

  private final NavigableMap<Long, Range> rangesByTerm = new TreeMap<>();

  static CommitHistory decodeHistory(ByteBuffer input) {
    var history = new CommitHistory();
    while (input.remaining() >= RANGE_BYTES) {
      history.rangesByTerm.put(
          input.getLong(), new Range(input.getLong(), input.getLong(), input.getLong()));
    }
    return history;
  }

  synchronized byte[] encodeHistory() {
    var output = ByteBuffer.allocate(rangesByTerm.size() * RANGE_BYTES);
    rangesByTerm.forEach(
        (term, range) ->
            output
                .putLong(term)
                .putLong(range.leaderId())
                .putLong(range.firstIndex())
                .putLong(range.lastIndex()));
    return output.array();
  }

  synchronized void recordCommand(EntryId entry, long leaderId) {
    rangesByTerm.merge(
        entry.term(),
        new Range(leaderId, entry.index(), entry.index()),
        (range, _) ->
            new Range(
                leaderId,
                Math.min(range.firstIndex(), entry.index()),
                Math.max(range.lastIndex(), entry.index())));
    if (rangesByTerm.size() > MAX_TERM_COUNT) {
      rangesByTerm.pollFirstEntry();
    }
  }

  synchronized OptionalLong findLastIndex() {
    return rangesByTerm.values().stream().mapToLong(Range::lastIndex).max();
  }

  /** Removes the commands after {@code lastEntry}. */
  synchronized void truncateAfter(EntryId lastEntry) {
    rangesByTerm.tailMap(lastEntry.term(), false).clear();
    rangesByTerm.values().removeIf(range -> range.firstIndex() > lastEntry.index());
    rangesByTerm.replaceAll(
        (_, range) ->
            new Range(
                range.leaderId(),
                range.firstIndex(),
                Math.min(range.lastIndex(), lastEntry.index())));
  }

  /** Returns whether no single log can contain this history and {@code encodedHistory}. */
  synchronized boolean conflictsWith(ByteBuffer encodedHistory) {
    return decodeHistory(encodedHistory).rangesByTerm.entrySet().stream()
        .anyMatch(entry -> conflictsWithRange(entry.getKey(), entry.getValue()));
  }

  /** In one log, a term has one leader, and terms do not decrease with the index. */
  private boolean conflictsWithRange(long term, Range range) {
    Map.Entry<Long, Range> previous = rangesByTerm.lowerEntry(term);
    Map.Entry<Long, Range> next = rangesByTerm.higherEntry(term);
    return rangesByTerm.getOrDefault(term, range).leaderId() != range.leaderId()
        || (previous != null && previous.getValue().lastIndex() >= range.firstIndex())
        || (next != null && next.getValue().firstIndex() <= range.lastIndex());
  }
}
