package io.chainlog.storage.engine;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.format.Frame;
import io.chainlog.storage.format.RecordScanner;
import io.chainlog.storage.format.ScannedRecord;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;

/**
 * Recovers the copied batches that no checkpoint covers yet, so that they are not fetched again.
 */
final class CopyReplay {
  private CopyReplay() {}

  /**
   * Fills missing ranges from {@code file}. The next checkpoint indexes it, or retires it if it
   * fills none.
   */
  static void replayFile(StorageDirectory directory, StoreState state, StoreFile file)
      throws IOException {
    DataFile dataFile = state.addDataFile(file);
    if (state.logs.values().stream().allMatch(log -> log.listMissingRanges().isEmpty())) {
      return;
    }
    var scanner = new RecordScanner(directory, file, file.readSize(directory));
    for (ScannedRecord record; (record = scanner.readRecord()) != null; ) {
      LogState log = state.logs.get(record.frame().logId());
      RecordBatch batch = record.batch();
      // The epoch of a gap does not prove that it belongs to this history.
      if (log != null && batch != null && !batch.isGap() && log.isMissingBatch(batch)) {
        log.addCopiedBatch(batch, dataFile, record.position() + Frame.BYTES);
        dataFile.length = record.getEndPosition();
      } else if (batch != null) {
        dataFile.batchBytes += batch.getByteCount();
      }
    }
    if (dataFile.liveBytes > 0) {
      directory.syncFile(file.name());
    }
  }
}
