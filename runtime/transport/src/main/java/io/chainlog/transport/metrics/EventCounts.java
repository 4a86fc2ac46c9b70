package io.chainlog.transport.metrics;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.ObjLongConsumer;

/** A counter for each constant of an enum. Thread-safe. */
public final class EventCounts<E extends Enum<E>> {
  private final List<E> kinds;
  private final AtomicLongArray counts;

  public EventCounts(Class<E> type) {
    kinds = List.of(type.getEnumConstants());
    counts = new AtomicLongArray(kinds.size());
  }

  public void recordEvent(E kind) {
    counts.incrementAndGet(kinds.indexOf(kind));
  }

  /** Includes the counts of 0. */
  public void visitCounts(ObjLongConsumer<E> visitor) {
    for (int index = 0; index < kinds.size(); index++) {
      visitor.accept(kinds.get(index), counts.get(index));
    }
  }
}
