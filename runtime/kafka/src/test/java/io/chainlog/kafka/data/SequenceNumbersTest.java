package io.chainlog.kafka.data;

import static io.chainlog.kafka.data.SequenceNumbers.computeRequestId;
import static io.chainlog.kafka.data.SequenceNumbers.findPreviousId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.junit.jupiter.api.Test;

class SequenceNumbersTest {
  private static final long WRAP = 1L << 31;

  @Test
  void continuesAcrossAWrapAndRecognizesARetryFromBeforeIt() {
    assertThat(computeRequestId((short) 0, 0, WRAP - 1)).isEqualTo(WRAP);
    assertThat(findPreviousId(WRAP)).isEqualTo(WRAP - 1);
    assertThat(computeRequestId((short) 0, Integer.MAX_VALUE - 5, WRAP + 100)).isEqualTo(WRAP - 6);
    assertThat(computeRequestId((short) 0, Integer.MAX_VALUE, -1)).isEqualTo(WRAP - 1);
  }

  @Test
  void startsEachEpochWithoutAPredecessorAndRefusesALowerOne() {
    long firstId = computeRequestId((short) 1, 0, 3 * WRAP);

    assertThat(firstId).isEqualTo(1L << 48);
    assertThat(findPreviousId(firstId)).isEqualTo(-1);
    assertThatThrownBy(() -> computeRequestId((short) 0, 7, firstId))
        .isInstanceOf(OutOfOrderSequenceException.class);
  }
}
