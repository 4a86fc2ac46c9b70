package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.testkit.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void reportsFileWithoutIndexThatIsCutAtARecord() throws IOException {
    String name = copyStore(createFixture()).getLast();
    assertThat(DataFileDump.dumpRecords(path, (_, _) -> {})).isEmpty();

    removeLastRecord(name, /* keepsLength= */ false);

    assertThat(DataFileDump.dumpRecords(path, (_, _) -> {})).containsExactly(name);
  }

  @Test
  @ExpectedFailure(bug = "dump-of-cut-file", message = "incomplete files")
  void reportsNewestFileThatIsZeroedFromARecord() throws IOException {
    String name = copyStore(createFixture()).getLast();

    removeLastRecord(name, /* keepsLength= */ true);

    assertThat(DataFileDump.dumpRecords(path, (_, _) -> {}))
        .as("incomplete files")
        .containsExactly(name);
  }

  @Test
  void reportsEarlierFileWithoutIndexThatIsZeroedFromARecord() throws IOException {
    StoreFixture fixture = createFixture();
    LogStore log = fixture.store.openLog(3);
    log.trimTo(1);
    fixture.runUntil(() -> fixture.listFiles(".stream.index").size() == 1);
    fixture.appendUpTo(log, 4);
    String name = copyStore(fixture).getFirst();
    Files.delete(path.resolve(fixture.listFiles(".stream.index").getFirst()));
    assertThat(DataFileDump.dumpRecords(path, (_, _) -> {})).isEmpty();

    removeLastRecord(name, /* keepsLength= */ true);

    assertThat(DataFileDump.dumpRecords(path, (_, _) -> {})).containsExactly(name);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsCopyFileWithoutIndexThatHasLostARecord(boolean keepsLength) throws IOException {
    StoreFixture fixture = createFixture();
    LogStore log = fixture.store.openLog(4);
    log.appendBatch(RecordBatch.createMarker(1, 0));
    log.skipTo(log.getEpochHistory(), 2);
    fixture.fillBatches(log, List.of(TestBatches.createBatch(1, 0), TestBatches.createBatch(1, 1)));
    fixture.runFor(10_000);
    copyStore(fixture);
    String name = fixture.listFiles(".copy.data").getFirst();
    Files.delete(path.resolve(fixture.listFiles(".copy.index").getFirst()));
    assertThat(DataFileDump.dumpRecords(path, (_, _) -> {})).isEmpty();

    removeLastRecord(name, keepsLength);
    Files.delete(path.resolve(fixture.listFiles(".checkpoint").getFirst()));

    assertThat(DataFileDump.dumpRecords(path, (_, _) -> {})).containsExactly(name);
    assertThat(DataFileDump.dumpRecords(path.resolve(name), (_, _) -> {})).containsExactly(name);
    Files.write(path.resolve(fixture.listFiles(".checkpoint.mirror").getFirst()), new byte[100]);
    assertThat(DataFileDump.dumpRecords(path, (_, _) -> {})).as("without a checkpoint").isEmpty();
  }

  @Test
  void acceptsFilesThatRestartsHaveEnded() throws IOException {
    StoreFixture fixture = createFixture();
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      fixture.losePowerAndRestart();
      fixture.runFor(10_000);
      copyStore(fixture);
      assertThat(DataFileDump.dumpRecords(path, (_, _) -> {})).isEmpty();
      fixture.appendUpTo(fixture.store.openLog(3), 3 + restartCount);
    }
  }

  private static StoreFixture createFixture() {
    var fixture = new StoreFixture(1, StorageOptions.DEFAULT);
    fixture.appendUpTo(fixture.store.openLog(3), 2);
    return fixture;
  }

  /** Returns the names of the data files, in order. */
  private List<String> copyStore(StoreFixture fixture) throws IOException {
    for (String name : fixture.disk.listFiles()) {
      if (StoreFile.parseName(name) != null) {
        var bytes = new byte[(int) fixture.disk.getFileSize(name)];
        fixture.disk.readFile(name, 0, bytes);
        Files.write(path.resolve(name), bytes);
      }
    }
    return fixture.listFiles(".data").stream().sorted().toList();
  }

  private void removeLastRecord(String name, boolean keepsLength) throws IOException {
    Path file = path.resolve(name);
    var endPositions = new ArrayList<Integer>();
    DataFileDump.dumpRecords(file, (_, record) -> endPositions.add(record.getEndPosition()));
    byte[] bytes = Files.readAllBytes(file);
    byte[] prefix = Arrays.copyOf(bytes, endPositions.get(endPositions.size() - 2));
    Files.write(file, keepsLength ? Arrays.copyOf(prefix, bytes.length) : prefix);
  }

  @Test
  void refusesDirectoryWithoutDataFile() {
    assertThatThrownBy(() -> DataFileDump.dumpRecords(path, (_, _) -> {}))
        .hasMessageContaining(path.toString());
  }
}
