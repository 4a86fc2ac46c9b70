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
  String FILE_NAME = "catalog";

  MessageCodec<CatalogRecord> CODEC = new MessageCodec<>(CatalogRecord.class);

  /**
   * The catalog of the data directory {@code storageId}, as of table {@code version}.
   *
   * @param registrationLeadershipId the first leader that the directory's last process followed. In
   *     a restored copy of a cluster, this is always a leader that the original does not know.
   */
  @Tag(1)
  record Stored(
      long storageId, long version, Lineage lineage, long registrationLeadershipId, Catalog catalog)
      implements CatalogRecord {

    public TableStamp getStamp() {
      return new TableStamp(version, lineage.getLeadershipId());
    }
  }

  /** Returns the record after the table has applied {@code update}, or null without a catalog. */
  static @Nullable Stored applyUpdate(
      long storageId, @Nullable Stored previous, TableUpdate update) {
    Catalog catalog = update.catalog();
    if (previous != null && update.baseVersion() > 0) {
      return new Stored(
          storageId,
          update.version(),
          previous.lineage().addLeaderships(update.leaderships()),
          previous.registrationLeadershipId(),
          catalog != null ? catalog : previous.catalog());
    }
    var lineage = new Lineage(update.leaderships());
    return catalog == null
        ? null
        : new Stored(storageId, update.version(), lineage, lineage.getLeadershipId(), catalog);
  }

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
