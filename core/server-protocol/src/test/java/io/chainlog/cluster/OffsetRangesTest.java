package io.chainlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class OffsetRangesTest {
  private static final int BIT_COUNT = 7;

  @Test
  void agreesWithBitOperationsOnAllSmallSets() {
    for (int first = 0; first < 1 << BIT_COUNT; first++) {
      for (int second = 0; second < 1 << BIT_COUNT; second++) {
        List<OffsetRange> left = convertToRanges(first);
        List<OffsetRange> right = convertToRanges(second);
        assertThat(OffsetRanges.subtractRanges(left, right))
            .isEqualTo(convertToRanges(first & ~second));
        assertThat(OffsetRanges.intersectRanges(left, right))
            .isEqualTo(convertToRanges(first & second));
        assertThat(OffsetRanges.mergeRanges(left, right))
            .isEqualTo(convertToRanges(first | second));
      }
    }
  }

  private static List<OffsetRange> convertToRanges(int mask) {
    var bits = BitSet.valueOf(new long[] {mask});
    var ranges = new ArrayList<OffsetRange>();
    for (int from = bits.nextSetBit(0);
        from >= 0;
        from = bits.nextSetBit(bits.nextClearBit(from))) {
      ranges.add(new OffsetRange(from, bits.nextClearBit(from)));
    }
    return ranges;
  }
}
