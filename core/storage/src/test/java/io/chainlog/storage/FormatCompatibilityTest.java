package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.LogPosition;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.testkit.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every later release must open the directories of earlier formats whole. Never regenerate them.
 */
final class FormatCompatibilityTest {
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/resources/format-1");

  private final StoreFixture fixture = new StoreFixture(1, StorageOptions.DEFAULT);

  @BeforeEach
  void copyDirectory() throws IOException {
    loadDirectory(FIXTURE_DIRECTORY);
  }

  private void loadDirectory(Path directory) throws IOException {
    fixture.disk.listFiles().forEach(fixture.disk::deleteFile);
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.toList()) {
        String name = path.getFileName().toString();
        fixture.disk.createFile(name);
        fixture.disk.writeFile(name, 0, List.of(Files.readAllBytes(path)));
        fixture.disk.syncFile(name);
      }
    }
    fixture.disk.syncDirectory();
  }

  @Test
  void opensDirectoryOfFormatVersion1() {
    fixture.restartProcess();

    LogStore log = fixture.store.openLog(1);
    assertThat(fixture.store.getClusterId()).isEqualTo(42);
    assertThat(log.hasDeduplicationState()).isTrue();
    assertThat(log.hasDamagedSuffix()).isFalse();
    assertThat(log.getEndPosition()).isEqualTo(new LogPosition(2, 32));
    assertThat(log.getCommitOffset()).isEqualTo(31);
    assertThat(fixture.readFrom(log, 3))
        .isEqualTo(
            LongStream.range(3, 32)
                .mapToObj(offset -> TestBatches.createBatch(offset < 30 ? 1 : 2, offset))
                .toList());
    assertThat(fixture.findRequest(log, "c", 4)).isEqualTo(new LookupResult.Expired());
    for (long offset = 3; offset < 31; offset++) {
      assertThat(fixture.findRequest(log, "c", 2 * offset)).isInstanceOf(LookupResult.Found.class);
    }
  }

  @Test
  void recordsExactIdsOfVersion1EntriesBeforeItTrimsThem() {
    fixture.restartProcess();
    LogStore log = fixture.store.openLog(1);

    log.trimTo(20);
    fixture.runUntil(() -> log.getStartOffset() == 20);

    assertThat(log.hasDeduplicationState()).isTrue();
    assertThat(fixture.findRequest(log, "c", 30)).isEqualTo(new LookupResult.Expired());
    assertThat(fixture.findRequest(log, "c", 31)).isEqualTo(new LookupResult.Absent());
  }

  @Test
  void reportsIdBelowHighestTrimmedIdOfVersion1AsUndecidable() {
    fixture.restartProcess();

    assertThat(fixture.findRequest(fixture.store.openLog(1), "c", 3)).hasToString("Undecidable[]");
  }

  @Test
  void bindsVersion1DirectoryOnlyToConfirmedNodeId() {
    fixture.nodeId = "wrong-node";
    fixture.restartProcess();
    fixture.runFor(5000);
    fixture.nodeId = "test-node";
    fixture.restartProcess();
    fixture.store.confirmNodeId();
    fixture.runFor(5000);
    fixture.nodeId = "wrong-node";

    assertThatThrownBy(fixture::restartProcess).hasMessageContaining("belongs to nodeId=test-node");
  }

  @Test
  void opensDirectoryOfFormatVersion2AndCorrectsItsEstimatedSize() throws IOException {
    loadDirectory(Path.of("src/test/resources/format-2"));
    for (int startCount = 0; startCount < 2; startCount++) {
      fixture.restartProcess();
      fixture.runFor(5000);
      LogStore log = fixture.store.getLogs().getFirst();
      List<RecordBatch> batches = fixture.readFrom(log, log.getStartOffset());

      assertThat(batches.getLast().getEndOffset()).isEqualTo(log.getEndOffset());
      assertThat(log.getStoredBytes()).isEqualTo(RecordBatch.countBytes(batches));
      assertThat(log.getTrimmedTimestampMs()).isEqualTo(10 * (log.getStartOffset() - 1));
      assertThat(log.hasDamagedSuffix()).isFalse();
    }
  }

  @Test
  void opensVersion1DirectoryWithoutFreeSpace() {
    fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes());
    fixture.restartProcess();
    fixture.runFor(60_000);

    assertThat(fixture.store.isDiskFull()).isTrue();
    assertVersion1Content();

    fixture.disk.setCapacityBytes(1L << 40);
    fixture.runUntil(() -> fixture.listFiles(".clients").isEmpty());
    assertVersion1Content();
  }

  /** The free bytes suffice for no copy of the converted ids, or for one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4096})
  void survivesPowerLossAtEachOperationOfADeferredMigration(int freeBytes) throws IOException {
    boolean isMigrated = false;
    for (int operationCount = 0; !isMigrated; operationCount++) {
      assertThat(operationCount).isLessThan(300);
      loadDirectory(FIXTURE_DIRECTORY);
      fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + freeBytes);
      fixture.restartProcess();
      fixture.runFor(200);
      fixture.disk.setCapacityBytes(1L << 40);

      fixture.runOperations(operationCount);
      isMigrated = fixture.listFiles(".clients").isEmpty();
      fixture.losePowerAndRestart();

      assertVersion1Content();
    }
  }

  @Test
  @ExpectedFailure(bug = "upgrade-on-full-disk", message = "the durable epoch")
  void startsNewEpochOfVersion1DirectoryWithoutFreeSpace() {
    fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes());
    fixture.restartProcess();
    LogStore log = fixture.store.openLog(1);

    log.appendBatch(RecordBatch.createMarker(3, log.getEndOffset()));
    fixture.runFor(5000);

    assertThat(log.getDurablePosition().epoch()).as("the durable epoch").isEqualTo(3);
  }

  private void assertVersion1Content() {
    LogStore log = fixture.store.openLog(1);
    assertThat(log.hasDeduplicationState()).isTrue();
    assertThat(log.hasDamagedSuffix()).isFalse();
    assertThat(fixture.readFrom(log, 3)).hasSize(29);
    assertThat(fixture.findRequest(log, "c", 4)).isEqualTo(new LookupResult.Expired());
    assertThat(fixture.findHighestRequestId(log, "c")).hasValue(60);
    assertThat(fixture.failures).isEmpty();
  }

  @Test
  void repeatsClientFileMigrationAfterPowerLoss() {
    for (int operationCount = 0; !fixture.listFiles(".clients").isEmpty(); operationCount++) {
      assertThat(operationCount).isLessThan(200);
      fixture.losePowerAndRestart();
      fixture.runOperations(operationCount);
    }
    fixture.losePowerAndRestart();

    LogStore log = fixture.store.openLog(1);
    assertThat(fixture.findRequest(log, "c", 4)).isEqualTo(new LookupResult.Expired());
    assertThat(fixture.findHighestRequestId(log, "c")).hasValue(60);
  }
}
