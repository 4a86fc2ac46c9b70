package io.chainlog.storage.dedup;

import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.format.TreeFileReader;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** A cursor in the ranges of several runs together. It blocks, and belongs to one task. */
public final class ClientRunReader {
  private final List<Cursor> cursors;

  /** The cursors that have ranges left, by their next range. */
  private final PriorityQueue<Cursor> queue =
      new PriorityQueue<>(Comparator.comparing(cursor -> Objects.requireNonNull(cursor.range)));

  private @Nullable Cursor lastCursor;

  private static final class Cursor {
    final ClientRun run;
    final TreeFileReader rows;
    IdRowDecoder ranges;
    @Nullable IdRange range;

    Cursor(StorageDirectory directory, ClientRun run) {
      this.run = run;
      this.rows = TreeFileReader.openFile(directory, run.file());
      this.ranges = new IdRowDecoder(rows::readRow);
    }
  }

  public ClientRunReader(StorageDirectory directory, List<ClientRun> runs) {
    this.cursors = runs.stream().map(run -> new Cursor(directory, run)).toList();
  }

  /** Returns the run for which a read has just thrown {@link MalformedDataException}. */
  public ClientRun getUnreadableRun() {
    return Objects.requireNonNull(lastCursor).run;
  }

  /**
   * Returns whether {@link #getUnreadableRun} may be intact. It must then be kept, because no other
   * file has the ids of trimmed entries.
   */
  public boolean hasReadError() {
    return Objects.requireNonNull(lastCursor).rows.hasReadError();
  }

  /** Moves each run to its first range that ends at or after {@code requestId} in {@code key}. */
  void seekRange(ClientKey key, long requestId) throws IOException {
    byte[] rowKey = key.encodeRowKey(requestId);
    queue.clear();
    for (Cursor cursor : cursors) {
      lastCursor = cursor;
      cursor.rows.seekKey(rowKey);
      cursor.ranges = new IdRowDecoder(cursor.rows::readRow);
      IdRange range;
      do {
        range = cursor.ranges.readRange();
      } while (range != null && range.lastId() < requestId && range.key().equals(key));
      enqueueCursor(cursor, range);
    }
  }

  @Nullable IdRange readRange() throws IOException {
    Cursor cursor = queue.poll();
    if (cursor == null) {
      return null;
    }
    IdRange range = cursor.range;
    lastCursor = cursor;
    enqueueCursor(cursor, cursor.ranges.readRange());
    return range;
  }

  /** Returns the next range if it is in the section of {@code key}. */
  @Nullable IdRange readRangeInSection(ClientKey key) throws IOException {
    IdRange range = readRange();
    return range != null && range.key().isInSectionOf(key) ? range : null;
  }

  private void enqueueCursor(Cursor cursor, @Nullable IdRange range) {
    cursor.range = range;
    if (range != null) {
      queue.add(cursor);
    }
  }
}
