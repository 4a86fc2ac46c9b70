package io.chainlog.kafka.cluster;

import static io.chainlog.cluster.ChainConfiguration.LARGE_EPOCH;
import static io.chainlog.cluster.ChainConfiguration.MIN_HISTORY_EPOCH_GAP;
import static io.chainlog.kafka.cluster.LeaderEpochs.toChainEpoch;
import static io.chainlog.kafka.cluster.LeaderEpochs.toLeaderEpoch;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderEpochsTest {
  @ParameterizedTest
  @ValueSource(longs = {2, 3_000_000_000L})
  void raisesTheEpochInMetadataWhenAFencedLogGetsALeader(long fencedEpoch) {
    assertThat(
            LeaderEpochs.toMetadataEpoch(toLeaderEpoch(0, fencedEpoch + 1), /* hasLeader= */ true))
        .isGreaterThan(
            LeaderEpochs.toMetadataEpoch(toLeaderEpoch(0, fencedEpoch), /* hasLeader= */ false));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 16_383})
  void separatesHistoriesAfterFourYearsWithoutControllers(int logId) {
    for (long epoch = 1; epoch < Duration.ofDays(4 * 366).toMillis(); epoch += 9_999_991) {
      int leaderEpoch = toLeaderEpoch(logId, epoch);
      long lastEpoch = toChainEpoch(logId, leaderEpoch);

      assertThat(lastEpoch).isBetween(epoch, epoch + MIN_HISTORY_EPOCH_GAP - 1);
      assertThat(toLeaderEpoch(logId, lastEpoch)).isEqualTo(leaderEpoch);
      assertThat(toLeaderEpoch(logId, lastEpoch + 1)).isEqualTo(leaderEpoch + 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 16_383})
  void sharesNoLeaderEpochWhereALossSkipsNoEpochs(int logId) {
    assertThat((long) toLeaderEpoch(logId, LARGE_EPOCH + 1) - toLeaderEpoch(logId, 1))
        .isEqualTo(LARGE_EPOCH);
  }
}
