package io.chainlog.cli.data;

import io.chainlog.cli.support.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Splits a stream into lines without decoding them, because payloads may be in any encoding.
 *
 * <p>Unless the reader is raw, a carriage return alone also ends a line in an input that has no
 * line feed within the length of a line. In any other input, one inside a line is ambiguous, and is
 * refused.
 */
final class LineReader {
  private static final byte[] UTF8_BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final int INITIAL_BUFFER_BYTES = 256 << 10;

  private final InputStream input;
  private final int maxLineBytes;
  private final boolean isRaw;
  private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
  private int startIndex;
  private int endIndex;
  private long lineCount;
  private boolean splitsAtCarriageReturn;
  private boolean followsCarriageReturn;

  /**
   * Unless {@code isRaw} is set, a line loses its carriage return, and the BOM of a concatenated
   * file.
   */
  LineReader(InputStream input, int maxLineBytes, boolean isRaw) {
    this.input = input;
    this.maxLineBytes = maxLineBytes;
    this.isRaw = isRaw;
  }

  /** Returns the next line without its terminator, or null at the end of the input. */
  byte @Nullable [] readLine() throws IOException {
    int scannedBytes = 0;
    do {
      for (int index = startIndex + scannedBytes; index < endIndex; index++) {
        if (followsCarriageReturn) {
          followsCarriageReturn = false;
          if (buffer[index] == '\n') {
            startIndex++;
            continue;
          }
        }
        if (buffer[index] == '\n' || (splitsAtCarriageReturn && buffer[index] == '\r')) {
          followsCarriageReturn = buffer[index] == '\r';
          return takeLine(index, index + 1);
        }
      }
      scannedBytes = endIndex - startIndex;
      int minLineBytes = scannedBytes - UTF8_BYTE_ORDER_MARK.length - 1;
      if (minLineBytes > maxLineBytes && detectCarriageReturnEndings()) {
        return readLine();
      }
      checkLength(minLineBytes);
    } while (fillBuffer());
    if (detectCarriageReturnEndings()) {
      return readLine();
    }
    return startIndex + (isRaw ? 0 : measureByteOrderMark(endIndex)) == endIndex
        ? null
        : takeLine(endIndex, endIndex);
  }

  private boolean detectCarriageReturnEndings() {
    boolean isDetected = !isRaw && lineCount == 0 && containsCarriageReturn(startIndex, endIndex);
    splitsAtCarriageReturn |= isDetected;
    return isDetected;
  }

  private boolean containsCarriageReturn(int fromIndex, int toIndex) {
    return IntStream.range(fromIndex, toIndex).anyMatch(index -> buffer[index] == '\r');
  }

  private byte[] takeLine(int lineEndIndex, int nextStartIndex) {
    int fromIndex = startIndex;
    int toIndex = lineEndIndex;
    if (!isRaw) {
      fromIndex += measureByteOrderMark(toIndex);
    }
    while (!isRaw && toIndex > fromIndex && buffer[toIndex - 1] == '\r') {
      toIndex--;
    }
    if (!isRaw && containsCarriageReturn(fromIndex, toIndex)) {
      throw new CommandException(
          "line %d contains a carriage return, so the line endings are ambiguous; convert them with tr '\\r' '\\n', or use --raw"
              .formatted(lineCount + 1));
    }
    checkLength(toIndex - fromIndex);
    startIndex = nextStartIndex;
    lineCount++;
    return Arrays.copyOfRange(buffer, fromIndex, toIndex);
  }

  private int measureByteOrderMark(int lineEndIndex) {
    if (lineCount == 0
        && (startsWith(lineEndIndex, (byte) 0xFF, (byte) 0xFE)
            || startsWith(lineEndIndex, (byte) 0xFE, (byte) 0xFF))) {
      throw new CommandException(
          "the input starts with a UTF-16 byte order mark; convert it to UTF-8, or use --raw");
    }
    return startsWith(lineEndIndex, UTF8_BYTE_ORDER_MARK) ? UTF8_BYTE_ORDER_MARK.length : 0;
  }

  private boolean startsWith(int lineEndIndex, byte... prefix) {
    int toIndex = Math.min(lineEndIndex, startIndex + prefix.length);
    return Arrays.equals(buffer, startIndex, toIndex, prefix, 0, prefix.length);
  }

  private void checkLength(int lineBytes) {
    if (lineBytes > maxLineBytes) {
      throw new CommandException(
          "line %d is too large for a payload: it exceeds %d bytes"
              .formatted(lineCount + 1, maxLineBytes));
    }
  }

  private boolean fillBuffer() throws IOException {
    if (endIndex == buffer.length) {
      int pendingBytes = endIndex - startIndex;
      byte[] target = pendingBytes > buffer.length / 2 ? new byte[2 * buffer.length] : buffer;
      System.arraycopy(buffer, startIndex, target, 0, pendingBytes);
      buffer = target;
      startIndex = 0;
      endIndex = pendingBytes;
    }
    int byteCount = input.read(buffer, endIndex, buffer.length - endIndex);
    endIndex += Math.max(byteCount, 0);
    return byteCount >= 0;
  }
}
