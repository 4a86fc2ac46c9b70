package io.chainlog.simulator.cluster;

import io.chainlog.storage.format.RecordScanner;
import io.chainlog.storage.format.ScannedRecord;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.FileSource;
import io.chainlog.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Lists the records that a disk physically holds, whatever a store knows about them. */
public final class DataFileScanner {
  private DataFileScanner() {}

  /** Returns the records of a data file, and none for another file. Read faults do not apply. */
  public static List<ScannedRecord> listRecords(MemoryDirectory directory, String name) {
    StoreFile file = name.endsWith(".data") ? StoreFile.parseName(name) : null;
    if (file == null) {
      return List.of();
    }
    byte[] content = directory.copyWrittenBytes(name);
    FileSource source =
        (_, position, buffer) -> {
          int count = Math.clamp(content.length - position, 0, buffer.length);
          System.arraycopy(content, (int) position, buffer, 0, count);
          return count;
        };
    var scanner = new RecordScanner(source, file, content.length);
    var records = new ArrayList<ScannedRecord>();
    try {
      for (ScannedRecord record; (record = scanner.readRecord()) != null; ) {
        records.add(record);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return records;
  }
}
