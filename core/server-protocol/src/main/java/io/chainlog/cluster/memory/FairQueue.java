package io.chainlog.cluster.memory;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Orders streams so that principals get equal bytes, and so do the streams of one principal. A
 * stream is queued once, with the size of its next message, and again after each turn.
 *
 * <p>This is self-clocked fair queueing: a turn is due at the virtual time at which it would end if
 * all streams were served at once. A small message therefore passes large ones, and none starves.
 */
public final class FairQueue<T> {
  private record Turn<T>(T stream, String principal, long dueBytes, long sequence) {}

  private final PriorityQueue<Turn<T>> turns =
      new PriorityQueue<>(
          Comparator.<Turn<T>>comparingLong(Turn::dueBytes).thenComparingLong(Turn::sequence));
  private final Map<String, Integer> streamCounts = new HashMap<>();
  private long virtualBytes;
  private long nextSequence;

  public boolean isEmpty() {
    return turns.isEmpty();
  }

  public void addStream(T stream, String principal, long byteCount) {
    int streamCount = streamCounts.merge(principal, 1, Integer::sum);
    turns.add(
        new Turn<>(stream, principal, virtualBytes + byteCount * streamCount, nextSequence++));
  }

  public @Nullable T peekStream() {
    Turn<T> turn = turns.peek();
    return turn == null ? null : turn.stream();
  }

  /** Removes the stream whose turn is next. The queue must not be empty. */
  public T removeStream() {
    Turn<T> turn = turns.remove();
    virtualBytes = turns.isEmpty() ? 0 : turn.dueBytes();
    releaseTurn(turn);
    return turn.stream();
  }

  /** Removes and returns the streams that match {@code filter}, in the order of their turns. */
  public List<T> removeStreams(Predicate<T> filter) {
    var removed = new ArrayList<Turn<T>>();
    turns.removeIf(turn -> filter.test(turn.stream()) && removed.add(turn));
    removed.sort(turns.comparator());
    removed.forEach(this::releaseTurn);
    return removed.stream().map(Turn::stream).toList();
  }

  private void releaseTurn(Turn<T> turn) {
    streamCounts.compute(
        turn.principal(), (_, count) -> count == null || count == 1 ? null : count - 1);
  }
}
