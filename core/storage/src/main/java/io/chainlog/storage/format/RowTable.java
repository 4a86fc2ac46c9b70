package io.chainlog.storage.format;

import java.io.IOException;

/** Rows of 64-bit values, in memory or in a file. */
public interface RowTable {
  /** After this many probes the values are not uniform, and the search bisects. */
  int MAX_INTERPOLATED_PROBES = 8;

  /**
   * Returns one value.
   *
   * @throws io.chainlog.protocol.MalformedDataException if its page is damaged
   */
  long getValue(long row, int column) throws IOException;

  /**
   * Returns the first of {@code rowCount} rows whose value in an ascending column is at least
   * {@code target}, or {@code rowCount}. The estimated extremes affect only the number of probes.
   */
  default long findFirstRow(int column, long target, long rowCount, double lowest, double highest)
      throws IOException {
    long low = 0;
    long high = rowCount;
    for (int probeCount = 0; low < high; probeCount++) {
      double fraction =
          probeCount < MAX_INTERPOLATED_PROBES && highest > lowest
              ? Math.clamp(((double) target - lowest) / (highest - lowest), 0, 1)
              : 0.5;
      long row = Math.min(high - 1, low + (long) (fraction * (double) (high - low)));
      long value = getValue(row, column);
      if (value < target) {
        low = row + 1;
        lowest = (double) value;
      } else {
        high = row;
        highest = (double) value;
      }
    }
    return low;
  }
}
