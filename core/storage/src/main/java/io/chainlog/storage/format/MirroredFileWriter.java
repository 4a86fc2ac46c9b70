package io.chainlog.storage.format;

import io.chainlog.protocol.BigEndian;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Writes chunks to a file and to its mirror. A chunk is a salted CRC32C of its other bytes, a
 * 32-bit content length and the content. An empty chunk ends the file.
 */
public final class MirroredFileWriter {
  static final int HEADER_BYTES = 8;
  static final int MAX_CONTENT_BYTES = 256 << 10;

  private final StorageDirectory directory;
  private final List<StoreFile> copies;
  private ByteBuffer content = ByteBuffer.allocate(1 << 10);
  private long position;

  /** Creates both files, or empties them. */
  public MirroredFileWriter(StorageDirectory directory, StoreFile file) throws IOException {
    this.directory = directory;
    this.copies = List.of(file, file.getCompanion());
    for (StoreFile copy : copies) {
      directory.createFile(copy.name());
    }
  }

  /** Returns the buffer for the next item, which has at most {@code maxBytes} and is not split. */
  public ByteBuffer beginItem(int maxBytes) throws IOException {
    if (content.position() + maxBytes > MAX_CONTENT_BYTES) {
      writeChunk();
      syncCopies();
    } else if (content.remaining() < maxBytes) {
      int capacity = Math.min(MAX_CONTENT_BYTES, 4 * (content.capacity() + maxBytes));
      content = ByteBuffer.allocate(capacity).put(content.flip());
    }
    return content.remaining() < maxBytes ? beginItem(maxBytes) : content;
  }

  /** Writes and syncs the remaining items. */
  public void finishFile() throws IOException {
    if (content.position() > 0) {
      writeChunk();
    }
    writeChunk();
    syncCopies();
  }

  private void writeChunk() throws IOException {
    int length = content.position();
    for (StoreFile copy : copies) {
      var chunk = new byte[HEADER_BYTES + length];
      BigEndian.putInt(chunk, 4, length);
      content.get(0, chunk, HEADER_BYTES, length);
      BigEndian.putInt(chunk, 0, copy.computeChecksum(position, chunk, 4, chunk.length - 4));
      directory.writeFile(copy.name(), position, List.of(chunk));
    }
    position += HEADER_BYTES + length;
    content.clear();
  }

  private void syncCopies() throws IOException {
    for (StoreFile copy : copies) {
      directory.syncFile(copy.name());
    }
  }
}
