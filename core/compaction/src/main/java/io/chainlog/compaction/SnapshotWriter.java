package io.chainlog.compaction;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.snapshot.SnapshotLog;
import io.chainlog.client.snapshot.SnapshotManifest;
import io.chainlog.client.snapshot.SnapshotPage;
import io.chainlog.client.snapshot.SnapshotRecord;
import io.chainlog.protocol.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/**
 * Appends one snapshot directly after the state of the snapshot log from which it is derived. It
 * fails if anything else has been appended since, so any number of writers may run at any time.
 */
final class SnapshotWriter {
  private static final int MAX_PAGE_BYTES = 64 << 10;
  private static final int PAGES_PER_GROUP = 4;

  private final CompactionClient client;
  private final SnapshotLog base;
  private final long timeMs;
  private final long writerId;
  private final ByteBuffer pageData;
  private final ByteArrayOutputStream group = new ByteArrayOutputStream();
  private long groupOffset;
  private long pageOffset;
  private int firstRecordIndex = SnapshotPage.NO_RECORD;
  private SnapshotPage.Bounds bounds = SnapshotPage.Bounds.NONE;
  private long byteCount;
  private long minTimestampMs = Long.MAX_VALUE;
  private long minTombstoneTimeMs = Long.MAX_VALUE;

  SnapshotWriter(
      CompactionClient client, CompactionResources resources, SnapshotLog base, long timeMs) {
    this.client = client;
    this.base = base;
    this.timeMs = timeMs;
    writerId = resources.random().getAsLong();
    pageData =
        ByteBuffer.allocate(
            Math.clamp(
                resources.maxPayloadBytes() - SnapshotPage.HEADER_BYTES,
                SnapshotRecord.LENGTH_BYTES,
                MAX_PAGE_BYTES - SnapshotPage.HEADER_BYTES));
    groupOffset = base.range().latestOffset();
    pageOffset = groupOffset;
  }

  /** Adds a value or a loss, to which the age limit applies. */
  void addAgingRecord(SnapshotRecord record) {
    minTimestampMs = Math.min(minTimestampMs, record.getBounds().timestampMs());
    addRecord(record);
  }

  void addTombstone(SnapshotRecord.Kept record) {
    minTombstoneTimeMs =
        Math.min(
            minTombstoneTimeMs, record.tombstoneTimeMs() == 0 ? timeMs : record.tombstoneTimeMs());
    addRecord(record);
  }

  /** Appends the remaining records. Readers still get the previous snapshot. */
  void flushRecords() {
    if (pageData.position() > 0) {
      finishPage(base.manifest());
    }
    appendGroup();
  }

  /** Follows {@link #flushRecords}, and makes the records the newest snapshot. */
  SnapshotManifest commitSnapshot(long endOffset) {
    var manifest =
        new SnapshotManifest(
            base.range().latestOffset(),
            pageOffset,
            endOffset,
            byteCount,
            timeMs,
            minTimestampMs,
            minTombstoneTimeMs,
            /* lossesCleared= */ false);
    finishPage(manifest);
    appendGroup();
    return manifest;
  }

  private void addRecord(SnapshotRecord record) {
    if (pageData.remaining() < SnapshotRecord.LENGTH_BYTES) {
      finishPage(base.manifest());
    }
    if (firstRecordIndex == SnapshotPage.NO_RECORD) {
      firstRecordIndex = pageData.position();
    }
    bounds = bounds.addBounds(record.getBounds());
    ByteBuffer bytes = record.encodeRecord();
    byteCount += bytes.remaining();
    while (bytes.remaining() > pageData.remaining()) {
      int partBytes = pageData.remaining();
      pageData.put(bytes.slice(bytes.position(), partBytes));
      bytes.position(bytes.position() + partBytes);
      finishPage(base.manifest());
    }
    pageData.put(bytes);
  }

  private void finishPage(SnapshotManifest manifest) {
    var page = new SnapshotPage(manifest, bounds, firstRecordIndex, pageData.flip());
    group.writeBytes(page.encodeEntry(pageOffset++, writerId));
    pageData.clear();
    firstRecordIndex = SnapshotPage.NO_RECORD;
    if (pageOffset - groupOffset == PAGES_PER_GROUP) {
      appendGroup();
    }
  }

  private void appendGroup() {
    if (group.size() == 0) {
      return;
    }
    long offset = client.awaitResult(client.appendGroup(base.name(), group.toByteArray()));
    if (offset != groupOffset) {
      throw new ChainlogException(
          ErrorCode.UNAVAILABLE,
          "log %s stored pages at offset=%d, expected %d"
              .formatted(base.name(), offset, groupOffset));
    }
    group.reset();
    groupOffset = pageOffset;
  }
}
