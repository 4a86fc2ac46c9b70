package io.chainlog.archive.format;

import io.chainlog.archive.store.ObjectStore;
import java.util.List;

/**
 * Records the highest log id to which archived checkpoints can refer. That may be of a topic
 * without an archive, and a restored cluster must not give it to a new one.
 */
public final class LogIdMarkers {
  private static final String DIRECTORY = "log-ids/";

  private LogIdMarkers() {}

  public static void storeMarker(ObjectStore store, int logId) {
    int highestLogId = readHighestLogId(store);
    String key = OffsetKeys.formatKey(DIRECTORY, Math.max(highestLogId, logId));
    if (highestLogId < logId) {
      store.createObject(key, List.of(new byte[] {'\n'}));
    }
    store.syncObject(key);
  }

  /** Returns 0 without a marker. Only its key counts. */
  public static int readHighestLogId(ObjectStore store) {
    List<Long> logIds = OffsetKeys.listOffsets(store, DIRECTORY, Integer.MAX_VALUE, 1);
    return logIds.isEmpty() ? 0 : Math.toIntExact(logIds.getFirst());
  }
}
