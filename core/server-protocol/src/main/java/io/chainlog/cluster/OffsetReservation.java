package io.chainlog.cluster;

/**
 * The offsets that the logs of a topic may assign. The controllers commit the upper bound before a
 * head passes it, so they can resume a log, or start a later topic of that name, above every offset
 * that was ever assigned, whatever disks are lost.
 *
 * @param firstOffset the lowest offset. Deleted topics of the same name may have used lower ones.
 * @param endOffset exclusive; it never decreases
 */
public record OffsetReservation(long firstOffset, long endOffset) {
  /** The usual distance between two values of {@code endOffset}. */
  public static final long DEFAULT_STEP = 1_000_000_000;

  /**
   * What is skipped where the last reservation is unknown: after release 1.1.0, which made none,
   * and in an adoption. One log takes six months to assign this many at 6,000 appends per second.
   */
  public static final long UNKNOWN_OFFSET_COUNT = 100 * DEFAULT_STEP;

  /**
   * Returns the reservation up to a multiple of {@code step}, over half a step above {@code
   * offset}.
   */
  public OffsetReservation raiseEndOffset(long offset, long step) {
    return new OffsetReservation(
        firstOffset, Math.max(endOffset, ((offset + step / 2) / step + 1) * step));
  }

  /** Returns an end offset for a log that has reached {@code offset} under unknown reservations. */
  public static long skipUnknownOffsets(long offset) {
    return Math.ceilDiv(offset, DEFAULT_STEP) * DEFAULT_STEP + UNKNOWN_OFFSET_COUNT;
  }
}
