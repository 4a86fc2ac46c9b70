package io.chainlog.storage.dedup;

import io.chainlog.storage.format.RowFileReader;
import io.chainlog.storage.format.RowFileWriter;
import io.chainlog.storage.format.RowTable;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.List;

/** An immutable file of hints, as rows of a key and an offset in ascending order. */
public record HintRun(StoreFile file, long rowCount) {
  public static final int COLUMN_COUNT = 2;
  static final int KEY_COLUMN = 0;
  static final int OFFSET_COLUMN = 1;

  /** Writes and syncs this run's file from a table of {@link #rowCount} hints. */
  public void writeTable(StorageDirectory directory, HintTable table) throws IOException {
    var writer = new RowFileWriter(directory, file, COLUMN_COUNT);
    table.writeSortedRows(writer);
    writer.finishFile();
  }

  public RowTable openRows(StorageDirectory directory) {
    return new RowFileReader(directory, file, COLUMN_COUNT);
  }

  /** Adds the offsets of {@code key}. Keys are uniform, so the search reads one to three pages. */
  public void findOffsets(RowTable rows, long key, List<Long> offsets) throws IOException {
    long row = rows.findFirstRow(KEY_COLUMN, key, rowCount, 0, (double) Long.MAX_VALUE);
    for (; row < rowCount && rows.getValue(row, KEY_COLUMN) == key; row++) {
      offsets.add(rows.getValue(row, OFFSET_COLUMN));
    }
  }

  static int compareHints(long key, long offset, long otherKey, long otherOffset) {
    return key != otherKey ? Long.compare(key, otherKey) : Long.compare(offset, otherOffset);
  }
}
