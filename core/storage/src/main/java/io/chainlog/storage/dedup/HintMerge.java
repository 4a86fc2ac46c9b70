package io.chainlog.storage.dedup;

import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.format.RowFileWriter;
import io.chainlog.storage.format.RowTable;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges runs into one in bounded steps, without duplicates and without stale hints. */
public final class HintMerge {
  private static final int ROWS_PER_STEP = 1 << 16;

  private final StorageDirectory directory;
  private final List<HintRun> inputs;
  private final StoreFile outputFile;
  private final LiveHints liveHints;

  /** The inputs that have rows left, by their next row. */
  private final PriorityQueue<Cursor> cursors = new PriorityQueue<>(HintMerge::compareCursors);

  private @Nullable RowFileWriter writer;
  private @Nullable HintRun damagedInput;
  private long rowCount;
  private long lastKey = -1;
  private long lastOffset;

  private final class Cursor {
    final HintRun run;
    final RowTable rows;
    long row = -1;
    long key;
    long offset;

    Cursor(HintRun run) {
      this.run = run;
      this.rows = run.openRows(directory);
    }

    void advanceRow() throws IOException {
      try {
        if (++row < run.rowCount()) {
          key = rows.getValue(row, HintRun.KEY_COLUMN);
          offset = rows.getValue(row, HintRun.OFFSET_COLUMN);
          cursors.add(this);
        }
      } catch (MalformedDataException e) {
        damagedInput = run;
        throw e;
      }
    }
  }

  public HintMerge(
      StorageDirectory directory, List<HintRun> inputs, StoreFile outputFile, LiveHints liveHints) {
    this.directory = directory;
    this.inputs = inputs;
    this.outputFile = outputFile;
    this.liveHints = liveHints;
  }

  public List<HintRun> getInputs() {
    return inputs;
  }

  public HintRun getOutput() {
    return new HintRun(outputFile, rowCount);
  }

  /** Returns the input for which {@link #mergeRows} threw {@link MalformedDataException}. */
  public @Nullable HintRun getDamagedInput() {
    return damagedInput;
  }

  /** Runs one step, and returns whether the output is synced. An exception restarts the merge. */
  public boolean mergeRows() throws IOException {
    RowFileWriter output = writer != null ? writer : startMerge();
    writer = null;
    for (int step = 0; step < ROWS_PER_STEP; step++) {
      Cursor next = cursors.poll();
      if (next == null) {
        output.finishFile();
        return true;
      }
      if ((next.key != lastKey || next.offset != lastOffset)
          && liveHints.containsHint(next.key, next.offset)) {
        lastKey = next.key;
        lastOffset = next.offset;
        output.addValue(lastKey);
        output.addValue(lastOffset);
        rowCount++;
      }
      next.advanceRow();
    }
    writer = output;
    return false;
  }

  private RowFileWriter startMerge() throws IOException {
    rowCount = 0;
    lastKey = -1;
    cursors.clear();
    for (HintRun input : inputs) {
      new Cursor(input).advanceRow();
    }
    return new RowFileWriter(directory, outputFile, HintRun.COLUMN_COUNT);
  }

  private static int compareCursors(Cursor left, Cursor right) {
    return HintRun.compareHints(left.key, left.offset, right.key, right.offset);
  }
}
