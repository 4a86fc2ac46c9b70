package io.chainlog.controllerserver.filter;

/** The term and index of a Raft log entry, in the order in which Raft ranks logs. */
public record EntryId(long term, long index) implements Comparable<EntryId> {
  /** The last entry of an empty log. Terms start at 1. */
  public static final EntryId NONE = new EntryId(0, -1);

  @Override
  public int compareTo(EntryId other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public boolean isBefore(EntryId other) {
    return compareTo(other) < 0;
  }
}
