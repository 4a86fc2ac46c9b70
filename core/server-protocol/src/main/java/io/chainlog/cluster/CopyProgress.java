package io.chainlog.cluster;

/**
 * The state of a replica's copy of its missing ranges.
 *
 * @param remainingBytes an estimate from the mean entry size
 * @param copiedBytes the bytes that this process has copied for the log
 * @param blocker what keeps the copy from going faster, or empty
 */
public record CopyProgress(
    long remainingBytes, long copiedBytes, long bytesPerSecond, String blocker) {
  public static final CopyProgress NONE = new CopyProgress(0, 0, 0, "");

  /** The blocker of a copy that waits for its turn, and so is not stalled. */
  public static final String QUEUED_BLOCKER = "other copies on this node";
}
