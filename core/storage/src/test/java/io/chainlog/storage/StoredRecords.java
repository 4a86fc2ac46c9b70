package io.chainlog.storage;

import io.chainlog.storage.format.Frame;
import io.chainlog.storage.format.RecordScanner;
import io.chainlog.storage.format.ScannedRecord;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/** Locates and overwrites the records in the data files of a test's disk. */
final class StoredRecords {
  record Location(String name, ScannedRecord record) {}

  private final MemoryDirectory disk;

  StoredRecords(MemoryDirectory disk) {
    this.disk = disk;
  }

  Location findBatch(int logId, long offset) throws IOException {
    return findRecord(
        logId, record -> record.batch() != null && record.batch().getFirstOffset() == offset);
  }

  Location findRecord(int logId, Predicate<ScannedRecord> condition) throws IOException {
    for (String name : disk.listFiles()) {
      if (name.endsWith(".data")) {
        var scanner = new RecordScanner(disk, StoreFile.parseName(name), disk.getFileSize(name));
        for (ScannedRecord record; (record = scanner.readRecord()) != null; ) {
          if (record.frame().logId() == logId && condition.test(record)) {
            return new Location(name, record);
          }
        }
      }
    }
    throw new AssertionError("no record of logId=" + logId + " matches");
  }

  /** Writes {@code bytes} at {@code index} of the record. */
  void overwriteRecord(Location location, int index, byte[] bytes) throws IOException {
    disk.writeFile(location.name, location.record.position() + index, List.of(bytes));
    disk.syncFile(location.name);
  }

  void flipPayloadBit(Location location) throws IOException {
    byte[] bytes = location.record.batch().getBytes().clone();
    bytes[70] ^= 0x40;
    overwriteRecord(location, Frame.BYTES, bytes);
  }
}
