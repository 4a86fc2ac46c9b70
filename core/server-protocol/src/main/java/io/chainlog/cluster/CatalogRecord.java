package io.chainlog.cluster;

import io.chainlog.cluster.wire.MessageCodec;
import io.chainlog.cluster.wire.Tag;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The content of a node's catalog file.
 *
 * <pre>file := crc32c:u32 message</pre>
 */
public sealed interface CatalogRecord {
  MessageCodec<CatalogRecord> CODEC = new MessageCodec<>(CatalogRecord.class);

  /** The catalog of the data directory {@code storageId}, as of {@code stamp}. */
  @Tag(1)
  record Stored(long storageId, TableStamp stamp, Catalog catalog) implements CatalogRecord {}

  static byte[] encodeRecord(Stored stored) {
    ByteBuf output = Unpooled.buffer().writeInt(0);
    CODEC.writeMessage(output, stored);
    return ByteBufUtil.getBytes(output.setInt(0, computeChecksum(output)));
  }

  /** Returns null if {@code bytes} are empty or damaged. */
  static @Nullable Stored decodeRecord(byte[] bytes) {
    ByteBuf input = Unpooled.wrappedBuffer(bytes);
    return bytes.length > Integer.BYTES && input.readInt() == computeChecksum(input)
        ? (Stored) CODEC.readMessage(input)
        : null;
  }

  private static int computeChecksum(ByteBuf file) {
    var checksum = new CRC32C();
    checksum.update(file.nioBuffer(Integer.BYTES, file.writerIndex() - Integer.BYTES));
    return (int) checksum.getValue();
  }
}
