package io.chainlog.client.snapshot;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.TopicNames;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The payload of an entry of a snapshot log. A snapshot is a stream of {@link SnapshotRecord}s that
 * is cut into consecutive pages, so a record may be larger than a payload. An empty page with the
 * new manifest completes it.
 *
 * <p>A page's request id is its offset. Deduplication therefore admits one writer at each offset,
 * and an entry with another request id is no page.
 *
 * @param manifest of the last complete snapshot
 * @param bounds of the records that start in this page or earlier ones
 * @param firstRecordIndex where the first record starts in {@code data}, or {@link #NO_RECORD}
 */
public record SnapshotPage(
    SnapshotManifest manifest, Bounds bounds, int firstRecordIndex, ByteBuffer data) {
  public static final String CLIENT_ID = TopicNames.SNAPSHOT_CLIENT_ID;
  public static final int NO_RECORD = -1;
  public static final int HEADER_BYTES =
      1 + SnapshotManifest.ENCODED_BYTES + 3 * Long.BYTES + Integer.BYTES;
  private static final byte FORMAT_VERSION = 1;

  /**
   * The highest values of some records. They never fall within a snapshot, so pages are searched by
   * them.
   *
   * @param eventTimeMs the highest append time or producer timestamp
   */
  public record Bounds(long offset, long timestampMs, long eventTimeMs) {
    public static final Bounds NONE = new Bounds(-1, Long.MIN_VALUE, Long.MIN_VALUE);

    public Bounds addBounds(Bounds later) {
      return new Bounds(
          later.offset,
          Math.max(timestampMs, later.timestampMs),
          Math.max(eventTimeMs, later.eventTimeMs));
    }
  }

  /** Returns null for an entry that is no page. */
  public static @Nullable SnapshotPage decodePage(LogEntry entry) {
    if (entry.getRequestId() != entry.getOffset() || !entry.getClientId().equals(CLIENT_ID)) {
      return null;
    }
    ByteBuffer input = entry.getPayloadBuffer();
    if (input.remaining() < HEADER_BYTES || input.get() != FORMAT_VERSION) {
      throw new ChainlogException(
          ErrorCode.UNSUPPORTED_VERSION,
          "the snapshot page at offset=%d does not have formatVersion=%d"
              .formatted(entry.getOffset(), FORMAT_VERSION));
    }
    return new SnapshotPage(
        SnapshotManifest.decodeManifest(input),
        new Bounds(input.getLong(), input.getLong(), input.getLong()),
        input.getInt(),
        input.slice());
  }

  /**
   * Returns the entry that is this page if it is stored at {@code offset}.
   *
   * @param writerId random, so that no page passes as a retry of another writer's
   */
  public byte[] encodeEntry(long offset, long writerId) {
    return EntryFormat.encodeEntry(
        CLIENT_ID.getBytes(StandardCharsets.UTF_8),
        offset,
        encodePage(),
        EntryExtension.EMPTY.withProducerId(writerId | 1));
  }

  private byte[] encodePage() {
    ByteBuffer output = ByteBuffer.allocate(HEADER_BYTES + data.remaining()).put(FORMAT_VERSION);
    manifest.encodeManifest(output);
    output.putLong(bounds.offset()).putLong(bounds.timestampMs()).putLong(bounds.eventTimeMs());
    return output.putInt(firstRecordIndex).put(data.duplicate()).array();
  }
}
