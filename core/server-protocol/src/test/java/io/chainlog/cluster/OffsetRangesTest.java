package io.chainlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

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

  @Test
  void rejectsUnsortedOverlappingAndEmptyRanges() {
    List<OffsetRange> valid = OffsetRanges.createRanges(0, 9);
    for (List<OffsetRange> invalid :
        List.of(
            List.of(new OffsetRange(5, 6), new OffsetRange(1, 2)),
            List.of(new OffsetRange(1, 4), new OffsetRange(3, 6)),
            List.of(new OffsetRange(3, 3)))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> OffsetRanges.subtractRanges(valid, invalid));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> OffsetRanges.intersectRanges(invalid, valid));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> OffsetRanges.mergeRanges(valid, invalid));
      assertThatIllegalArgumentException().isThrownBy(() -> OffsetRanges.findRange(invalid, 1));
      assertThatIllegalArgumentException().isThrownBy(() -> OffsetRanges.countEntries(invalid));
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
