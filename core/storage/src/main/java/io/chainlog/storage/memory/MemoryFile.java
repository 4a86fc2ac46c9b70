package io.chainlog.storage.memory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The bytes of one file, with an undo record for each write since the last sync. */
final class MemoryFile {
  /** Smaller than a disk's sector, so that the small writes of a simulation are torn too. */
  private static final int SECTOR_BYTES = 64;

  @SuppressWarnings("ArrayRecordComponent")
  private record UndoRecord(int position, byte[] oldBytes) {}

  private final List<UndoRecord> undoRecords = new ArrayList<>();

  /** The file's bytes after this array are zeros. */
  private byte[] bytes = new byte[0];

  private int writtenBytes;
  private long size;
  private long syncedSize;

  /** Sets the size. A reduction is durable at once. */
  void setSize(long newSize) {
    if (newSize < size) {
      Arrays.fill(bytes, (int) Math.min(newSize, bytes.length), bytes.length, (byte) 0);
    }
    size = newSize;
    syncedSize = Math.min(syncedSize, newSize);
  }

  long getSize() {
    return size;
  }

  /** Returns the position after the last byte that was written. */
  int getWrittenBytes() {
    return (int) Math.min(writtenBytes, size);
  }

  int readBytes(long position, byte[] buffer) {
    int count = Math.clamp(size - position, 0, buffer.length);
    int copiedCount = Math.clamp(bytes.length - position, 0, count);
    if (copiedCount > 0) {
      System.arraycopy(bytes, (int) position, buffer, 0, copiedCount);
    }
    Arrays.fill(buffer, copiedCount, count, (byte) 0);
    return count;
  }

  void writeBytes(int position, List<byte[]> parts) {
    int end = position;
    for (byte[] part : parts) {
      end += part.length;
    }
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
    }
    undoRecords.add(new UndoRecord(position, Arrays.copyOfRange(bytes, position, end)));
    int index = position;
    for (byte[] part : parts) {
      System.arraycopy(part, 0, bytes, index, part.length);
      index += part.length;
    }
    writtenBytes = Math.max(writtenBytes, end);
    size = Math.max(size, end);
  }

  void syncBytes() {
    undoRecords.clear();
    syncedSize = size;
  }

  void overwriteBytes(int position, byte[] content) {
    System.arraycopy(
        content, 0, bytes, position, Math.min(content.length, getWrittenBytes() - position));
  }

  void invertBit(int position, int bitIndex) {
    bytes[position] ^= (byte) (1 << bitIndex);
  }

  void losePower(RandomGenerator random) {
    if (undoRecords.isEmpty() && size == syncedSize) {
      return;
    }
    int lossQuarters = random.nextInt(5);
    for (UndoRecord undo : undoRecords.reversed()) {
      for (int index = 0; index < undo.oldBytes.length; index += SECTOR_BYTES) {
        if (random.nextInt(4) < lossQuarters) {
          int length = Math.min(SECTOR_BYTES, undo.oldBytes.length - index);
          System.arraycopy(undo.oldBytes, index, bytes, undo.position + index, length);
        }
      }
    }
    if (random.nextInt(4) == 0) {
      setSize(random.nextLong(syncedSize, size + 1));
    }
    syncBytes();
  }

  MemoryFile copySyncedState() {
    var copy = new MemoryFile();
    copy.size = syncedSize;
    byte[] syncedBytes = bytes.clone();
    for (UndoRecord undo : undoRecords.reversed()) {
      System.arraycopy(undo.oldBytes, 0, syncedBytes, undo.position, undo.oldBytes.length);
    }
    copy.bytes = syncedBytes;
    copy.writtenBytes = writtenBytes;
    copy.syncBytes();
    return copy;
  }
}
