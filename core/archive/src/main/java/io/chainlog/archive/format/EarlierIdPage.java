package io.chainlog.archive.format;

import io.chainlog.archive.store.ObjectStore;
import java.nio.ByteBuffer;

/**
 * One page of a log's client index. Together the pages have the request ids of the entries that
 * were trimmed before the archive began. They may also have ids of later entries.
 *
 * @param resumeKey names the next page, and is empty in the last one
 */
@SuppressWarnings("ArrayRecordComponent")
public record EarlierIdPage(byte[] rows, byte[] resumeKey) {
  /** {@code resumeKey} is that of the previous page, or empty for the first. */
  public static String formatKey(LogLocation log, long historyId, boolean exact, byte[] resumeKey) {
    return log.formatDirectory(historyId)
        + (exact ? "earlier-ids/exact/" : "earlier-ids/highest/")
        + Digests.computeDigest(resumeKey, 0, resumeKey.length);
  }

  /** Does nothing if {@code key} exists. */
  public void storePage(ObjectStore store, String key) {
    var output = new FieldWriter();
    output.putInt(rows.length);
    output.putBytes(rows);
    output.putBytes(resumeKey);
    SealedObjects.storeContent(store, key, output.takeBytes());
  }

  public static EarlierIdPage readPage(ObjectStore store, String key) {
    ByteBuffer input = SealedObjects.readContent(store, key);
    var rows = new byte[input.getInt()];
    var resumeKey = new byte[input.remaining() - rows.length];
    input.get(rows).get(resumeKey);
    return new EarlierIdPage(rows, resumeKey);
  }
}
