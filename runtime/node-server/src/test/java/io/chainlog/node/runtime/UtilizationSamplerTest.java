package io.chainlog.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class UtilizationSamplerTest {
  @Test
  void sumsIdleAndIoWaitTimeOfAllowedProcessors() {
    BitSet processors =
        UtilizationSampler.parseAffinity(
            List.of("Cpus_allowed:\t403", "Cpus_allowed_list:\t0-1,10"));

    long idleNanos =
        UtilizationSampler.sumIdleNanos(
            List.of(
                "cpu  9 9 9 9000 9000 9 9 9 0 0",
                "cpu0 9 9 9 100 1 9 9 9 0 0",
                "cpu1 9 9 9 200 2 9 9 9 0 0",
                "cpu2 9 9 9 400 4 9 9 9 0 0",
                "cpu10 9 9 9 800 8 9 9 9 0 0",
                "intr 9 9 9 9 9 9"),
            processors);

    assertThat(idleNanos).isEqualTo(11_110_000_000L);
  }

  @Test
  void sumsStealTimeOfAllowedProcessors() {
    BitSet processors = UtilizationSampler.parseAffinity(List.of("Cpus_allowed_list:\t1"));
    List<String> statLines = List.of("cpu0 9 9 9 9 9 9 9 30 9 9", "cpu1 9 9 9 9 9 9 9 50 9 9");

    assertThat(UtilizationSampler.sumStealNanos(statLines, processors)).isEqualTo(500_000_000L);
  }
}
