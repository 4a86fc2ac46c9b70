package io.chainlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PortsTest {
  private static final int PORT_COUNT = 64;

  /** Without reservations, 40 random ranges overlap in all but 1 of 10,000 runs. */
  @Test
  void reservesDisjointRangesAndLeavesTheirTcpPortsFree() {
    var ports =
        IntStream.range(0, 40)
            .map(_ -> Ports.reserveRange(PORT_COUNT))
            .flatMap(basePort -> IntStream.range(basePort, basePort + PORT_COUNT))
            .boxed()
            .toList();

    assertThat(ports).doesNotHaveDuplicates().allMatch(Ports::isFree);
  }
}
