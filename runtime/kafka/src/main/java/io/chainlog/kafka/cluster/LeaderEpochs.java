package io.chainlog.kafka.cluster;

/**
 * Maps a log's epochs to Kafka's leader epochs. They start at a base that depends on the log id, so
 * that a consumer's epoch also shows whether its position belongs to a deleted topic.
 */
public final class LeaderEpochs {
  public static final int NO_EPOCH = -1;

  private static final int EPOCHS_PER_LOG = 1 << 16;

  /** Leaves half of the range for the epochs of the log with the highest base. */
  private static final int BASE_COUNT = 1 << 14;

  private LeaderEpochs() {}

  /** Returns {@link #NO_EPOCH} if the result exceeds 31 bits. */
  public static int toLeaderEpoch(int logId, long chainEpoch) {
    long leaderEpoch = computeBase(logId) + chainEpoch;
    return leaderEpoch <= Integer.MAX_VALUE ? (int) leaderEpoch : NO_EPOCH;
  }

  /** Some clients send 0 for an absent epoch. No log has it. */
  public static int normalizeEpoch(int clientEpoch) {
    return clientEpoch > 0 ? clientEpoch : NO_EPOCH;
  }

  /** The result is below 1 for the epoch of an earlier log. */
  public static long toChainEpoch(int logId, int leaderEpoch) {
    return leaderEpoch - computeBase(logId);
  }

  private static long computeBase(int logId) {
    return (long) (logId % BASE_COUNT) * EPOCHS_PER_LOG;
  }
}
