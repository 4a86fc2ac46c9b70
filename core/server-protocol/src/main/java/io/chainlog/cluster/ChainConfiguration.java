package io.chainlog.cluster;

import java.util.List;

/**
 * What the controller has decided for one log. Within an epoch, {@code mode} and the identities in
 * {@code members} are fixed, except that a fenced epoch gains its reference.
 *
 * @param members head first; in {@link Mode#FENCED}, empty or the reference alone
 * @param learners processes outside the chain that follow the first member and delay nothing
 * @param holders ids of all nodes that may hold entries of the log: the sources of copies, and the
 *     nodes that report in a fenced epoch
 * @param requiresLeaseWait whether the head was chosen from recovery reports, so that its own
 *     grants do not cover all earlier heads and it must wait for the longest lease
 * @param trimOffset members may delete the committed entries below this offset
 */
public record ChainConfiguration(
    int logId,
    long epoch,
    Mode mode,
    List<ChainMember> members,
    List<NodeIdentity> learners,
    List<String> holders,
    boolean requiresLeaseWait,
    long trimOffset,
    RepairOrders repairs) {
  /** Only long outages of the controllers raise an epoch above this. */
  public static final long LARGE_EPOCH = 1 << 29;

  /**
   * A log above {@link #LARGE_EPOCH} skips at least this many epochs at an accepted loss, a cold
   * start or an adoption, so that as many consecutive ones can share a 31-bit epoch of Kafka.
   */
  public static final int MIN_HISTORY_EPOCH_GAP = 2048;

  /** Whether the epoch can commit. */
  public enum Mode {
    RUNNING,
    /** Has no marker and commits nothing. Holders stop acting in older epochs and report. */
    FENCED
  }

  /** Returns the index of {@code identity} in {@code members}, or -1. */
  public int findMemberIndex(NodeIdentity identity) {
    for (int index = 0; index < members.size(); index++) {
      if (members.get(index).identity().equals(identity)) {
        return index;
      }
    }
    return -1;
  }
}
