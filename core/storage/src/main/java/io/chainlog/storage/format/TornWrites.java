package io.chainlog.storage.format;

import io.chainlog.storage.io.FileSource;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;

/**
 * Tells corruption from a write that a power loss interrupted. A data file is appended to over
 * zeros, and a power loss leaves each sector with its old or its new content, so a torn record
 * overlaps a sector of zeros. Damage without those zeros happened to a complete write.
 */
public final class TornWrites {
  /** The least part of a lost sector that lies in one copy of a frame, or in a payload's start. */
  private static final int MIN_ZERO_BYTES = Frame.BYTES / 2;

  private TornWrites() {}

  /** Returns whether a torn write explains that there is no valid frame at {@code position}. */
  public static boolean explainsFrame(StorageDirectory directory, StoreFile file, int position)
      throws IOException {
    var bytes = new byte[Frame.BYTES];
    file.readBytes(directory, position, bytes);
    return hasZeroRun(bytes)
        || file.readSize(directory) < position + Frame.BYTES
        || file.repeatRead(
                directory, position, Frame.BYTES, other -> hasZeroRun(other) ? other : null)
            != null;
  }

  /** Returns whether a torn write explains the damaged batch of {@code record}. */
  public static boolean explainsBatch(FileSource directory, StoreFile file, ScannedRecord record)
      throws IOException {
    var bytes = new byte[record.frame().getPayloadLength()];
    file.readBytes(directory, record.getPayloadPosition(), bytes);
    // A lost sector may start at the batch's last byte.
    return hasZeroRun(bytes) || (bytes.length > 0 && bytes[bytes.length - 1] == 0);
  }

  private static boolean hasZeroRun(byte[] bytes) {
    int zeroCount = 0;
    for (int index = 0; index < bytes.length && zeroCount < MIN_ZERO_BYTES; index++) {
      zeroCount = bytes[index] == 0 ? zeroCount + 1 : 0;
    }
    return zeroCount == MIN_ZERO_BYTES;
  }
}
