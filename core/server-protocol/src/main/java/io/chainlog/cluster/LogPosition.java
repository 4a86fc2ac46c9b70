package io.chainlog.cluster;

/**
 * A point in a log: after the marker of {@code epoch} and after all entries below {@code offset}.
 * The order of positions is the order in which the coverage rule ranks logs.
 */
public record LogPosition(long epoch, long offset) implements Comparable<LogPosition> {
  /** The position of an empty log. Epochs start at 1. */
  public static final LogPosition ZERO = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return epoch != other.epoch
        ? Long.compare(epoch, other.epoch)
        : Long.compare(offset, other.offset);
  }

  public boolean isBefore(LogPosition other) {
    return compareTo(other) < 0;
  }
}
