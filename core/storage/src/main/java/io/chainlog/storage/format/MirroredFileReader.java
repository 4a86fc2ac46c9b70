package io.chainlog.storage.format;

import static io.chainlog.storage.format.MirroredFileWriter.HEADER_BYTES;

import io.chainlog.protocol.BigEndian;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a file of {@link MirroredFileWriter}, each chunk from the first copy that is intact. */
public final class MirroredFileReader {
  private final StorageDirectory directory;
  private final List<StoreFile> copies;
  private ByteBuffer content = ByteBuffer.allocate(0);
  private long position;

  /** Creates a reader of {@code copies}: a file and its mirror, or one of them to verify it. */
  MirroredFileReader(StorageDirectory directory, List<StoreFile> copies) {
    this.directory = directory;
    this.copies = copies;
  }

  public static MirroredFileReader openFile(StorageDirectory directory, StoreFile file) {
    return new MirroredFileReader(directory, List.of(file, file.getCompanion()));
  }

  /** Returns the buffer that is positioned at the next item, and is empty at the file's end. */
  public ByteBuffer readItem() throws IOException {
    return content.hasRemaining() ? content : readChunk();
  }

  /**
   * Returns the content of the next chunk, which is empty at the file's end.
   *
   * @throws MalformedDataException if the chunk is damaged in all copies
   */
  ByteBuffer readChunk() throws IOException {
    for (StoreFile copy : copies) {
      byte[] chunk = tryReadChunk(copy);
      if (chunk != null) {
        position += chunk.length;
        content = ByteBuffer.wrap(chunk).position(HEADER_BYTES);
        return content;
      }
    }
    throw new MalformedDataException(
        "checksum mismatch in file=%s at position=%d".formatted(copies.get(0).name(), position));
  }

  /** Returns whether the chunk that ends the file has been read. */
  boolean isAtEnd() {
    return content.limit() == HEADER_BYTES;
  }

  private byte @Nullable [] tryReadChunk(StoreFile copy) throws IOException {
    var header = new byte[HEADER_BYTES];
    copy.readBytes(directory, position, header);
    int length = BigEndian.getInt(header, 4);
    if (length < 0 || length > MirroredFileWriter.MAX_CONTENT_BYTES) {
      return null;
    }
    var chunk = new byte[HEADER_BYTES + length];
    copy.readBytes(directory, position, chunk);
    int checksum = copy.computeChecksum(position, chunk, 4, chunk.length - 4);
    return BigEndian.getInt(chunk, 0) == checksum ? chunk : null;
  }
}
