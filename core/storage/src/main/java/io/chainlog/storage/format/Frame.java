package io.chainlog.storage.format;

import io.chainlog.protocol.BigEndian;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.protocol.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * The header of a record in a data file. It is stored twice in a row, so that a damaged byte costs
 * at most one batch and never a control record.
 *
 * <pre>
 *  0  u32 salted CRC32C of the next 28 bytes
 *  4  u8[3] 'C', 'L' and the format version
 *  7  u8  type
 *  8  i32 log id
 * 12  i32 synced position
 * 16  i64 argument
 * 24  i64 offset
 * </pre>
 *
 * @param syncedPosition the file was synced below this position before the record was written
 */
public record Frame(RecordType type, int logId, int syncedPosition, long argument, long offset) {
  private static final int COPY_BYTES = 32;
  private static final int MAGIC = 'C' << 16 | 'L' << 8 | 1;

  /** The size of both copies. */
  public static final int BYTES = 2 * COPY_BYTES;

  /** Returns the frame of a batch. It includes the batch's checksum, which has no salt. */
  public static Frame createBatchFrame(
      int logId, int syncedPosition, RecordBatch batch, long commitOffset) {
    long argument = (long) getChecksum(batch) << Integer.SIZE | batch.getByteCount();
    return new Frame(RecordType.BATCH, logId, syncedPosition, argument, commitOffset);
  }

  /** Returns the bytes of this frame for a record at {@code position} of {@code file}. */
  public byte[] encodeFrame(StoreFile file, int position) {
    var bytes = new byte[BYTES];
    BigEndian.putInt(bytes, 4, MAGIC << 8 | type.code);
    BigEndian.putInt(bytes, 8, logId);
    BigEndian.putInt(bytes, 12, syncedPosition);
    BigEndian.putLong(bytes, 16, argument);
    BigEndian.putLong(bytes, 24, offset);
    BigEndian.putInt(bytes, 0, file.computeChecksum(position, bytes, 4, COPY_BYTES - 4));
    System.arraycopy(bytes, 0, bytes, COPY_BYTES, COPY_BYTES);
    return bytes;
  }

  /** Returns the frame at {@code index} of {@code buffer} if either copy is valid. */
  static @Nullable Frame decodeFrame(StoreFile file, int position, byte[] buffer, int index) {
    Frame frame = decodeCopy(file, position, buffer, index);
    return frame != null ? frame : decodeCopy(file, position, buffer, index + COPY_BYTES);
  }

  public int getPayloadLength() {
    return switch (type) {
      case BATCH -> (int) argument;
      case REPEAT -> BYTES;
      default -> 0;
    };
  }

  /** Returns the batch in {@code payload}, or null unless it is the one written with this frame. */
  @Nullable RecordBatch parseBatch(byte[] payload) {
    if (type != RecordType.BATCH || payload.length != getPayloadLength()) {
      return null;
    }
    try {
      RecordBatch batch = RecordBatch.parseBatch(payload);
      // Format version 1 stores no checksum in the frame.
      int checksum = (int) (argument >>> Integer.SIZE);
      return !batch.isMarker() && (checksum == 0 || checksum == getChecksum(batch)) ? batch : null;
    } catch (MalformedDataException _) {
      return null;
    }
  }

  private static int getChecksum(RecordBatch batch) {
    return BigEndian.getInt(batch.getBytes(), Integer.BYTES);
  }

  private static @Nullable Frame decodeCopy(
      StoreFile file, int position, byte[] buffer, int index) {
    if (BigEndian.getInt(buffer, index + 4) >>> 8 != MAGIC
        || BigEndian.getInt(buffer, index)
            != file.computeChecksum(position, buffer, index + 4, COPY_BYTES - 4)) {
      return null;
    }
    RecordType type = RecordType.findType(buffer[index + 7]);
    long argument = BigEndian.getLong(buffer, index + 16);
    if (type == null
        || (type == RecordType.BATCH
            && ((int) argument < 0 || (int) argument > RecordBatch.MAX_BYTES))) {
      return null;
    }
    return new Frame(
        type,
        BigEndian.getInt(buffer, index + 8),
        BigEndian.getInt(buffer, index + 12),
        argument,
        BigEndian.getLong(buffer, index + 24));
  }
}
