package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.testkit.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DataFileDumpTest {
  @TempDir Path path;

  @Test
  void readsBatchesOfDataFilesAlone() throws IOException {
    var fixture = new StoreFixture(1, StorageOptions.DEFAULT);
    fixture.appendUpTo(fixture.store.openLog(3), 2);
    for (String name : fixture.listFiles(".data")) {
      var bytes = new byte[(int) fixture.disk.getFileSize(name)];
      fixture.disk.readFile(name, 0, bytes);
      Files.write(path.resolve(name), bytes);
    }
    var batches = new ArrayList<RecordBatch>();
    DataFileDump.dumpRecords(path, (_, record) -> batches.add(record.batch()));

    assertThat(batches)
        .containsExactly(null, null, TestBatches.createBatch(1, 0), TestBatches.createBatch(1, 1));
  }

  @Test
  @ExpectedFailure(bug = "dump-of-cut-file", message = "incomplete files")
  void reportsFileWithoutIndexThatIsCutAtARecord() throws IOException {
    var fixture = new StoreFixture(1, StorageOptions.DEFAULT);
    fixture.appendUpTo(fixture.store.openLog(3), 2);
    String name = fixture.listFiles(".data").getLast();
    var bytes = new byte[(int) fixture.disk.getFileSize(name)];
    fixture.disk.readFile(name, 0, bytes);
    Files.write(path.resolve(name), bytes);
    var endPositions = new ArrayList<Integer>();
    DataFileDump.dumpRecords(path, (_, record) -> endPositions.add(record.getEndPosition()));

    Files.write(
        path.resolve(name), Arrays.copyOf(bytes, endPositions.get(endPositions.size() - 2)));

    assertThat(DataFileDump.dumpRecords(path, (_, _) -> {}))
        .as("incomplete files")
        .containsExactly(name);
  }

  @Test
  void refusesDirectoryWithoutDataFile() {
    assertThatThrownBy(() -> DataFileDump.dumpRecords(path, (_, _) -> {}))
        .hasMessageContaining(path.toString());
  }
}
