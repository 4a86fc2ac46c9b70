package io.chainlog.bench.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.bench.system.ObservedTopic;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ChainTimelineTest {
  private static final long SECOND = 1_000_000_000;

  private final ChainTimeline timeline = new ChainTimeline();

  @BeforeEach
  void addWholeChain() {
    addSample(0, 1, true, true, Map.of(), "a", "b", "c");
  }

  @Test
  void ignoresStatesFromBeforeTheControllerNoticedTheFault() {
    var fault = new FiredFault(0, SECOND, FiredFault.NEVER, List.of("b"), true);
    addSample(2, 1, true, true, Map.of("a", 0L), "a", "b", "c");
    addSample(3, 2, false, false, Map.of("d", 10L), "a", "c");
    addSample(4, 3, true, false, Map.of("d", 50L), "a", "c", "d");
    addSample(5, 3, true, false, Map.of("d", 20L), "a", "c", "d");
    addSample(6, 3, true, true, Map.of("d", 30L), "a", "c", "d");

    assertThat(timeline.findRecoveryNanos(fault, ObservedTopic.Chain::fullLength))
        .isEqualTo(4 * SECOND);
    assertThat(timeline.findRecoveryNanos(fault, ObservedTopic.Chain::whole)).isEqualTo(6 * SECOND);
    assertThat(timeline.getCopiedBytes(SECOND, 6 * SECOND)).isEqualTo(80);
  }

  @Test
  void faultWithoutReconfigurationLastsUntilItsEnd() {
    var pause = new FiredFault(0, SECOND, 2 * SECOND, List.of("b"), false);
    var kill = new FiredFault(0, SECOND, 2 * SECOND, List.of("b"), true);

    assertThat(timeline.findRecoveryNanos(pause, ObservedTopic.Chain::whole)).isEqualTo(2 * SECOND);
    assertThat(timeline.findRecoveryNanos(kill, ObservedTopic.Chain::whole))
        .isEqualTo(FiredFault.NEVER);
  }

  private void addSample(
      int second,
      long epoch,
      boolean fullLength,
      boolean whole,
      Map<String, Long> copiedBytes,
      String... members) {
    timeline.addSample(
        second * SECOND,
        new ObservedTopic.Chain(
            epoch, List.of(members), List.of(), fullLength, whole, copiedBytes));
  }
}
