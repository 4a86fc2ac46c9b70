package io.chainlog.kafka.cluster;

import static io.chainlog.cluster.ChainConfiguration.MIN_HISTORY_EPOCH_GAP;

/**
 * Maps a log's epochs to Kafka's leader epochs. They start at a base that depends on the log id, so
 * that a consumer's epoch also shows whether its position belongs to a deleted topic.
 */
public final class LeaderEpochs {
  public static final int NO_EPOCH = -1;

  private static final int EPOCHS_PER_LOG = 1 << 16;

  /** Leaves half of the range for the epochs of the log with the highest base. */
  private static final int BASE_COUNT = 1 << 14;

  /**
   * Chain epochs rise by one for each millisecond without a controller leader, and clients ignore a
   * leader epoch that wraps. Each value above this one therefore stands for {@code
   * MIN_HISTORY_EPOCH_GAP} chain epochs, which belong to one history.
   */
  private static final long MAX_EXACT_EPOCH = Integer.MAX_VALUE - (1 << 26);

  private LeaderEpochs() {}

  /** Returns {@link #NO_EPOCH} if the result exceeds 31 bits. */
  public static int toLeaderEpoch(int logId, long chainEpoch) {
    long leaderEpoch = computeBase(logId) + chainEpoch;
    if (leaderEpoch > MAX_EXACT_EPOCH) {
      leaderEpoch =
          MAX_EXACT_EPOCH + Math.ceilDiv(leaderEpoch - MAX_EXACT_EPOCH, MIN_HISTORY_EPOCH_GAP);
    }
    return leaderEpoch <= Integer.MAX_VALUE ? (int) leaderEpoch : NO_EPOCH;
  }

  /**
   * librdkafka validates its position only if the epoch rises while there is a leader. It must not
   * learn a shared epoch from the fence that precedes that leader.
   */
  public static int toMetadataEpoch(int leaderEpoch, boolean hasLeader) {
    return hasLeader || leaderEpoch <= MAX_EXACT_EPOCH ? leaderEpoch : NO_EPOCH;
  }

  /** Some clients send 0 for an absent epoch. No log has it. */
  public static int normalizeEpoch(int clientEpoch) {
    return clientEpoch > 0 ? clientEpoch : NO_EPOCH;
  }

  /**
   * Returns the last chain epoch of {@code leaderEpoch}. It is below 1 for that of an earlier log.
   */
  public static long toChainEpoch(int logId, int leaderEpoch) {
    long sharedEpochCount = Math.max(0, leaderEpoch - MAX_EXACT_EPOCH);
    return leaderEpoch + sharedEpochCount * (MIN_HISTORY_EPOCH_GAP - 1) - computeBase(logId);
  }

  private static long computeBase(int logId) {
    return (long) (logId % BASE_COUNT) * EPOCHS_PER_LOG;
  }
}
