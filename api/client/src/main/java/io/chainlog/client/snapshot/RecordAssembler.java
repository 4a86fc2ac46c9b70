package io.chainlog.client.snapshot;

import io.chainlog.client.LogEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the entries of a snapshot log into records, without those of which it lacks a part. */
public final class RecordAssembler {
  private @Nullable ByteBuffer partialRecord;
  private long nextPageOffset;

  /** Returns the records that end in {@code entry}. */
  public List<SnapshotRecord> addPage(LogEntry entry) {
    SnapshotPage page = SnapshotPage.decodePage(entry);
    var records = new ArrayList<SnapshotRecord>();
    if (page == null) {
      return records;
    }
    ByteBuffer data = page.data();
    boolean hasStart = page.firstRecordIndex() != SnapshotPage.NO_RECORD;
    int continuedBytes = hasStart ? page.firstRecordIndex() : data.remaining();
    if (partialRecord != null
        && entry.getOffset() == nextPageOffset
        && continuedBytes > 0
        && continuedBytes <= partialRecord.remaining()) {
      fillRecord(partialRecord, data.slice(0, continuedBytes), records);
    } else {
      partialRecord = null;
    }
    nextPageOffset = entry.getOffset() + 1;
    data.position(continuedBytes);
    while (data.hasRemaining()) {
      fillRecord(ByteBuffer.allocate(SnapshotRecord.peekLength(data)), data, records);
    }
    return records;
  }

  private void fillRecord(ByteBuffer record, ByteBuffer data, List<SnapshotRecord> records) {
    int byteCount = Math.min(record.remaining(), data.remaining());
    record.put(data.slice(data.position(), byteCount));
    data.position(data.position() + byteCount);
    partialRecord = record.hasRemaining() ? record : null;
    if (partialRecord == null) {
      records.add(SnapshotRecord.decodeRecord(record.flip()));
    }
  }
}
