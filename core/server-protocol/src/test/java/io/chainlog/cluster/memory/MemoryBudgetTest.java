package io.chainlog.cluster.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MemoryBudgetTest {
  @ParameterizedTest
  @ValueSource(longs = {96L << 20, 2L << 30, Long.MAX_VALUE})
  void partsLeaveOneQuarterOfTheHeapFree(long maxHeapBytes) {
    var budget = new MemoryBudget(maxHeapBytes);

    assertThat(Arrays.stream(MemoryBudget.Part.values()).mapToLong(budget::getBytes).sum())
        .isBetween(maxHeapBytes / 2, maxHeapBytes / 4 * 3);
  }
}
