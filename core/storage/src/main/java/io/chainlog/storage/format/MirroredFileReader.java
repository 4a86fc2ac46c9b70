package io.chainlog.storage.format;

import static io.chainlog.storage.format.MirroredFileWriter.HEADER_BYTES;

import io.chainlog.protocol.BigEndian;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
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

    var bytes =
        new byte
            [HEADER_BYTES
                + Math.clamp(BigEndian.getInt(header, 4), 0, MirroredFileWriter.MAX_CONTENT_BYTES)];
    copy.readBytes(directory, position, bytes);
    byte[] chunk = parseChunk(copy, bytes);
    if (chunk != null) {
      return chunk;
    }
    int maxLength =
        Math.clamp(
            copy.readSize(directory) - position,
            HEADER_BYTES,
            HEADER_BYTES + MirroredFileWriter.MAX_CONTENT_BYTES);
    return copy.repeatRead(directory, position, maxLength, other -> parseChunk(copy, other));
  }

  /** Returns the chunk at the start of {@code bytes}, or null if it is invalid. */
  private byte @Nullable [] parseChunk(StoreFile copy, byte[] bytes) {
    int length = BigEndian.getInt(bytes, 4);
    if (length < 0 || length > bytes.length - HEADER_BYTES) {
      return null;
    }
    int checksum = copy.computeChecksum(position, bytes, 4, HEADER_BYTES + length - 4);
    return BigEndian.getInt(bytes, 0) == checksum
        ? Arrays.copyOf(bytes, HEADER_BYTES + length)
        : null;
  }
}
