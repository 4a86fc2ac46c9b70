package io.chainlog.bench.generator;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * For each log, the highest end that an acknowledgement or an answer has shown to this process. A
 * query that starts later must reflect it (P4). The order comes from the memory model, not a clock.
 */
final class KnownEndOffsets {
  /** One array per thread, so that recording an acknowledgement contends with nothing. */
  private final AtomicLongArray[] offsetsByThread;

  KnownEndOffsets(int logCount, int threadCount) {
    offsetsByThread = new AtomicLongArray[threadCount];
    Arrays.setAll(offsetsByThread, _ -> new AtomicLongArray(logCount));
  }

  void raiseEndOffset(int threadIndex, int log, long endOffset) {
    if (endOffset > offsetsByThread[threadIndex].getPlain(log)) {
      offsetsByThread[threadIndex].setRelease(log, endOffset);
    }
  }

  long getEndOffset(int log) {
    long endOffset = 0;
    for (AtomicLongArray offsets : offsetsByThread) {
      endOffset = Math.max(endOffset, offsets.get(log));
    }
    return endOffset;
  }
}
