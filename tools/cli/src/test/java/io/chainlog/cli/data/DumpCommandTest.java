package io.chainlog.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.format.Frame;
import io.chainlog.storage.format.RowFileWriter;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.index.BatchRun;
import io.chainlog.storage.io.DiskDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DumpCommandTest {
  private static final StoreFile FILE = StoreFile.createIdentity(1, StoreFile.Kind.COPY, 1);

  @TempDir Path directory;

  @Test
  void printsNoEntryForGapBatch() throws IOException {
    RecordBatch gap = RecordBatch.createGap(3, 1, 0, 0);
    Path file = directory.resolve(FILE.name());
    Files.write(file, Frame.createBatchFrame(1, 0, gap, 0).encodeFrame(FILE, 0));
    Files.write(file, gap.getBytes(), StandardOpenOption.APPEND);

    assertThat(dumpEntries()).isZero();
  }

  @Test
  void reportsDamageAtEndOfFile() throws IOException {
    Files.writeString(directory.resolve(FILE.name()), "x".repeat(200));

    assertThatThrownBy(this::dumpEntries).hasMessageContaining("has damage at 1 positions");
  }

  @Test
  void reportsFileThatEndsBeforeLastIndexedBatch() throws IOException {
    try (var disk = DiskDirectory.openDirectory(directory)) {
      disk.createFile(FILE.name());
      var index = new RowFileWriter(disk, FILE.getCompanion(), BatchRun.COLUMN_COUNT);
      index.addValue(1);
      index.addValue(0);
      index.addValue(100L << Integer.SIZE | Frame.BYTES);
      index.finishFile();
    }

    assertThatThrownBy(this::dumpEntries).hasMessageContaining("has damage at 1 positions");
  }

  private int dumpEntries() throws IOException {
    var command = new DumpCommand();
    command.path = directory;
    command.printsEntries = true;
    return command.call();
  }
}
