package io.chainlog.replication.append;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BulkWindowTest {
  private static final int ENTRY_BYTES = 1000;

  /**
   * An unlimited sender on a chain with a fixed latency and a fixed bandwidth, in steps of 1 ms.
   */
  @ParameterizedTest
  @CsvSource({"1, 30, 35", "1, 200, 35", "40, 100, 160"})
  void usesTheBandwidthWithAShortQueue(int latencyMs, int entriesPerMs, int maxDelayMs) {
    checkSaturatedChain(latencyMs, entriesPerMs, maxDelayMs, /* hasNewEpochs= */ false);
  }

  @ParameterizedTest
  @CsvSource({"1, 30, 100", "1, 200, 50", "40, 100, 180"})
  void keepsTheQueueShortAcrossNewEpochs(int latencyMs, int entriesPerMs, int maxDelayMs) {
    checkSaturatedChain(latencyMs, entriesPerMs, maxDelayMs, /* hasNewEpochs= */ true);
  }

  @Test
  void admitsOneLargeBatchAtATimeIfItsCommitExceedsTheTarget() {
    int batchBytes = 7_000_000;
    var window = new BulkWindow(0);
    for (int index = 1; index <= 10; index++) {
      assertThat(window.hasCapacity(batchBytes)).isTrue();
      window.addBytes(batchBytes);
      window.recordSeal(index, batchBytes, (index - 1) * 100_000_000L);
      window.endBurst();
      assertThat(window.hasCapacity(batchBytes)).isFalse();
      window.recordCommit(index, batchBytes, index * 100_000_000L);
    }
  }

  private static void checkSaturatedChain(
      int latencyMs, int entriesPerMs, int maxDelayMs, boolean hasNewEpochs) {
    var window = new BulkWindow(0);
    var sealTimesMs = new ArrayDeque<Integer>();
    long commitOffset = 0;
    for (int nowMs = 0; nowMs < 3000; nowMs++) {
      if (nowMs % 7 == 0) {
        window.endBurst();
      }
      if (hasNewEpochs && nowMs % 300 == 0 && nowMs < 1000) {
        window.resetBaseLatency();
      }
      int committedCount = 0;
      while (committedCount < entriesPerMs
          && !sealTimesMs.isEmpty()
          && nowMs - sealTimesMs.element() >= latencyMs) {
        int delayMs = nowMs - sealTimesMs.remove();
        assertThat(delayMs).isLessThanOrEqualTo(maxDelayMs);
        committedCount++;
      }
      commitOffset += committedCount;
      window.recordCommit(commitOffset, (long) committedCount * ENTRY_BYTES, nowMs * 1_000_000L);
      assertThat(nowMs < 2000 || committedCount == entriesPerMs).isTrue();
      while (window.hasCapacity(ENTRY_BYTES)) {
        window.addBytes(ENTRY_BYTES);
        sealTimesMs.add(nowMs);
        window.recordSeal(commitOffset + sealTimesMs.size(), ENTRY_BYTES, nowMs * 1_000_000L);
      }
    }
  }

  @Test
  void admitsAsMuchAsTheSparseTrafficHasUncommitted() {
    var window = new BulkWindow(0);
    window.addBytes(2 << 20);
    assertThat(window.hasCapacity(ENTRY_BYTES)).isFalse();

    window.recordTotal(5 << 20);

    assertThat(window.hasCapacity(ENTRY_BYTES)).isTrue();
  }
}
