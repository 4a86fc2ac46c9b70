package io.chainlog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.bench.workload.Workload;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShortChainTimeTest {
  @Test
  void countsOnlyTheShortEpochsOfOneLogWithinThePhase() {
    var phase = new Workload.Phase("peak", 10_000_000_000L, 20_000_000_000L, 1000, 0, true);
    List<ClusterEvent> events =
        List.of(
            new ClusterEvent(5, 0, 2, 0, ""),
            new ClusterEvent(13, 0, 3, 0, ""),
            new ClusterEvent(14, 1, 3, 0, ""),
            new ClusterEvent(18, 0, 2, 0, ""),
            new ClusterEvent(25, 0, 3, 0, ""));

    assertThat(ShortChainTime.computeFraction(events, 0, 3, phase)).isEqualTo(0.5);
    assertThat(ShortChainTime.computeFraction(events, 1, 3, phase)).isZero();
  }
}
