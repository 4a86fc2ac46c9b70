package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every later release must open this directory of format version 1 whole. Never regenerate it. */
final class FormatCompatibilityTest {
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/resources/format-1");

  private final StoreFixture fixture = new StoreFixture(1, StorageOptions.DEFAULT);

  @BeforeEach
  void copyDirectory() throws IOException {
    fixture.disk.listFiles().forEach(fixture.disk::deleteFile);
    try (Stream<Path> paths = Files.list(FIXTURE_DIRECTORY)) {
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
