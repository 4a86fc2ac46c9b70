package io.chainlog.storage.index;

import io.chainlog.protocol.RecordBatch;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The batches of one log that are in memory, in ascending order of offset, possibly with gaps. */
public final class BatchQueue {
  private @Nullable RecordBatch[] ring = new RecordBatch[8];
  private int firstSlot;
  private int batchCount;

  public int getBatchCount() {
    return batchCount;
  }

  public RecordBatch getBatch(int index) {
    return Objects.requireNonNull(ring[getSlot(index)]);
  }

  /** Returns the index of the first batch that ends after {@code offset}, or the batch count. */
  public int findIndex(long offset) {
    // Nearly all searches are for recent offsets, so the range grows backwards from the end.
    int high = batchCount;
    int low = high;
    for (int step = 1; low > 0 && getBatch(low - 1).getEndOffset() > offset; step *= 2) {
      high = low - 1;
      low = Math.max(0, low - step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getBatch(middle).getEndOffset() <= offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the first batch that ends after {@code offset}. */
  public @Nullable RecordBatch findNextBatch(long offset) {
    int index = findIndex(offset);
    return index < batchCount ? getBatch(index) : null;
  }

  public void addLast(RecordBatch batch) {
    if (batchCount == ring.length) {
      @Nullable RecordBatch[] grown = new RecordBatch[2 * batchCount];
      for (int index = 0; index < batchCount; index++) {
        grown[index] = getBatch(index);
      }
      ring = grown;
      firstSlot = 0;
    }
    ring[getSlot(batchCount++)] = batch;
  }

  public RecordBatch removeFirst() {
    RecordBatch batch = getBatch(0);
    ring[firstSlot] = null;
    firstSlot = getSlot(1);
    batchCount--;
    return batch;
  }

  public RecordBatch removeLast() {
    RecordBatch batch = getBatch(--batchCount);
    ring[getSlot(batchCount)] = null;
    return batch;
  }

  private int getSlot(int index) {
    return (firstSlot + index) & (ring.length - 1);
  }
}
