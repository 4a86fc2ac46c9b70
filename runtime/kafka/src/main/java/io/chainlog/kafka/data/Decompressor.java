package io.chainlog.kafka.data;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyCodec;

/** Decompresses the records of a batch in bounded memory. */
final class Decompressor {
  private Decompressor() {}

  /** Throws {@link ApiException} if the result exceeds {@code maxBytes}. */
  static ByteBuffer decompressRecords(CompressionType type, ByteBuffer records, int maxBytes)
      throws IOException {
    if (type == CompressionType.NONE) {
      return records;
    }
    if (type == CompressionType.SNAPPY) {
      return decompressSnappy(records, maxBytes);
    }
    try (InputStream input =
        Compression.of(type)
            .build()
            .wrapForInput(records, DefaultRecordBatch.MAGIC_VALUE_V2, BufferSupplier.NO_CACHING)) {
      byte[] bytes = input.readNBytes(maxBytes + 1);
      checkSize(bytes.length, maxBytes);
      return ByteBuffer.wrap(bytes);
    }
  }

  /**
   * The library's stream allocates whatever size a block declares. The input is one raw block, or a
   * header followed by blocks with a length prefix.
   */
  private static ByteBuffer decompressSnappy(ByteBuffer records, int maxBytes) throws IOException {
    var bytes = new byte[records.remaining()];
    records.get(bytes);
    boolean isFramed =
        bytes.length >= SnappyCodec.headerSize() && SnappyCodec.hasMagicHeaderPrefix(bytes);
    ByteBuffer input = ByteBuffer.wrap(bytes).position(isFramed ? SnappyCodec.headerSize() : 0);
    var output = new ByteArrayOutputStream();
    while (input.hasRemaining()) {
      int blockBytes = isFramed ? input.getInt() : input.remaining();
      if (blockBytes <= 0 || blockBytes > input.remaining()) {
        throw new IOException("Snappy block has blockBytes=" + blockBytes);
      }
      var block = new byte[blockBytes];
      input.get(block);
      checkSize(output.size() + Integer.toUnsignedLong(Snappy.uncompressedLength(block)), maxBytes);
      output.writeBytes(Snappy.uncompress(block));
    }
    return ByteBuffer.wrap(output.toByteArray());
  }

  private static void checkSize(long byteCount, int maxBytes) {
    if (byteCount > maxBytes) {
      throw Errors.MESSAGE_TOO_LARGE.exception(
          "the batch decompresses to more than maxBytes=" + maxBytes);
    }
  }
}
