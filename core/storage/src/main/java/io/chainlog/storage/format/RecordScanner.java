package io.chainlog.storage.format;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.io.FileSource;
import java.io.IOException;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the records of a data file in order, and finds the next frame after damaged bytes. */
public final class RecordScanner {
  private static final int WINDOW_BYTES = 496 << 10;

  private final FileSource directory;
  private final StoreFile file;
  private final int endPosition;
  private byte[] window = new byte[0];
  private int windowPosition;
  private int position;
  private boolean skippedContent;
  private boolean hasReadError;

  /** Creates a scanner of the records that start below {@code endPosition}. */
  public RecordScanner(FileSource directory, StoreFile file, long endPosition) {
    this.directory = directory;
    this.file = file;
    this.endPosition = (int) Math.min(endPosition, Integer.MAX_VALUE - 2L * RecordBatch.MAX_BYTES);
  }

  /** Returns the end of the last record that was read. */
  public int getPosition() {
    return position;
  }

  /** Returns the next record, or null at the end. After an exception it may be called again. */
  public @Nullable ScannedRecord readRecord() throws IOException {
    skippedContent = false;
    for (int start = position; start + Frame.BYTES <= endPosition; start++) {
      int index = loadWindow(start, Frame.BYTES);
      Frame frame = Frame.decodeFrame(file, start, window, index);
      if (frame == null && start == position) {
        frame =
            repeatRead(start, Frame.BYTES, bytes -> Frame.decodeFrame(file, position, bytes, 0));
      }
      if (frame != null) {
        RecordBatch batch =
            frame.type() == RecordType.BATCH ? readBatch(start + Frame.BYTES, frame) : null;
        var record = new ScannedRecord(start, start - position, frame, batch);
        position = record.getEndPosition();
        return record;
      }
      skippedContent |= window[index] != 0;
    }
    return null;
  }

  /** Returns whether the last {@link #readRecord} skipped bytes that are not zero. */
  public boolean hasSkippedContent() {
    return skippedContent;
  }

  /** Returns whether unreadable bytes were scanned as zeros. */
  public boolean hasReadError() {
    return hasReadError;
  }

  /** Reads the remaining records, and returns the frames that they repeat, by original position. */
  public NavigableMap<Integer, Frame> readRepeatedFrames() throws IOException {
    var frames = new TreeMap<Integer, Frame>();
    for (ScannedRecord record; (record = readRecord()) != null; ) {
      if (record.frame().type() == RecordType.REPEAT) {
        int originalPosition = (int) record.frame().argument();
        int index = loadWindow(record.getPayloadPosition(), Frame.BYTES);
        Frame frame = Frame.decodeFrame(file, originalPosition, window, index);
        if (frame != null) {
          frames.put(originalPosition, frame);
        }
      }
    }
    return frames;
  }

  private @Nullable RecordBatch readBatch(int start, Frame frame) throws IOException {
    int length = frame.getPayloadLength();
    int index = loadWindow(start, length);
    RecordBatch batch = frame.parseBatch(Arrays.copyOfRange(window, index, index + length));
    return batch != null ? batch : repeatRead(start, length, frame::parseBatch);
  }

  /** Discards the window if a further read proves it wrong. */
  private <T> @Nullable T repeatRead(int start, int length, Function<byte[], @Nullable T> parser)
      throws IOException {
    T result = file.repeatRead(directory, start, length, parser);
    if (result != null) {
      window = new byte[0];
    }
    return result;
  }

  /** Returns the index of {@code start} in a window that holds the next {@code length} bytes. */
  private int loadWindow(int start, int length) throws IOException {
    if (start < windowPosition || start + length > windowPosition + window.length) {
      int windowLength = Math.max(length, Math.min(WINDOW_BYTES, endPosition - start));
      byte[] buffer = windowLength == window.length ? window : new byte[windowLength];
      window = new byte[0];
      hasReadError |= !file.readBytes(directory, start, buffer);
      window = buffer;
      windowPosition = start;
    }
    return start - windowPosition;
  }
}
