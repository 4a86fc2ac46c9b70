package io.chainlog.storage.dedup;

import io.chainlog.storage.format.RowTable;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;

/** The first rows of a hint run. A run is sorted by hash, so they are a uniform sample of it. */
public final class HintSample {
  /** Two pages, for a standard error of about 2%. */
  private static final int MAX_ROW_COUNT = 510;

  private final long runRowCount;
  private final long[] keys;
  private final long[] offsets;

  private HintSample(long runRowCount) {
    this.runRowCount = runRowCount;
    this.keys = new long[(int) Math.min(runRowCount, MAX_ROW_COUNT)];
    this.offsets = new long[keys.length];
  }

  public static HintSample readSample(StorageDirectory directory, HintRun run) throws IOException {
    var sample = new HintSample(run.rowCount());
    RowTable rows = run.openRows(directory);
    for (int row = 0; row < sample.keys.length; row++) {
      sample.keys[row] = rows.getValue(row, HintRun.KEY_COLUMN);
      sample.offsets[row] = rows.getValue(row, HintRun.OFFSET_COLUMN);
    }
    return sample;
  }

  public long estimateLiveRowCount(LiveHints liveHints) {
    int liveCount = 0;
    for (int row = 0; row < keys.length; row++) {
      liveCount += liveHints.containsHint(keys[row], offsets[row]) ? 1 : 0;
    }
    return runRowCount * liveCount / Math.max(1, keys.length);
  }
}
