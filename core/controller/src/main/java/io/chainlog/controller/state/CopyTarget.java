package io.chainlog.controller.state;

/**
 * A data directory that was chosen for a replica and lacks a part of the log. It stays the target
 * through restarts and removals, until it is complete, lost or replaced.
 *
 * @param reservedBytes the disk space for this log, including what it has stored
 * @param firstMemberOffset it has committed no entry below this offset as a member
 * @param copyStartOffset the lowest offset that it may copy: 0, the end of an absent holder that
 *     may return, or {@link #NO_SPACE_OFFSET}
 */
public record CopyTarget(
    String nodeId,
    long storageId,
    long reservedBytes,
    long firstMemberOffset,
    long copyStartOffset) {
  /** The log does not fit on the node, which therefore stores only new entries. */
  public static final long NO_SPACE_OFFSET = Long.MAX_VALUE;

  public boolean hasSpace() {
    return copyStartOffset != NO_SPACE_OFFSET;
  }

  public CopyTarget withReservation(long byteCount, long startOffset) {
    return new CopyTarget(nodeId, storageId, byteCount, firstMemberOffset, startOffset);
  }
}
