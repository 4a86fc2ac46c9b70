package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.CatalogRecord;
import io.chainlog.cluster.Lineage;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.engine.CheckpointRebuilder;
import io.chainlog.storage.engine.DirectoryRebuilder;
import io.chainlog.storage.format.RecordType;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.index.RangeSet;
import io.chainlog.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that has only its data files serves their entries again, and no truncated one. */
final class CheckpointRebuildTest {
  private final StoreFixture fixture =
      new StoreFixture(1, TestOptions.createOptions(4 << 10, 200, 1));

  static IntStream listSeeds() {
    return IntStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void servesEveryEntryAfterTruncationsCompactionsAndRestarts(int seed) throws IOException {
    fixture.random.setSeed(seed);
    var expectedEpochs = new ArrayList<Long>();
    for (long epoch = 1; epoch <= 12; epoch++) {
      long keptOffset =
          fixture.random.nextLong(getLog().getCommitOffset(), getLog().getEndOffset() + 1);
      getLog().truncateAfter(getLog().getPositionAt(keptOffset));
      expectedEpochs.subList((int) keptOffset, expectedEpochs.size()).clear();
      getLog().appendBatch(RecordBatch.createMarker(epoch, keptOffset));
      fixture.appendUpTo(getLog(), keptOffset + fixture.random.nextInt(30));
      while (expectedEpochs.size() < getLog().getEndOffset()) {
        expectedEpochs.add(epoch);
      }
      getLog().commitTo(fixture.random.nextLong(keptOffset, getLog().getEndOffset() + 1));
      fixture.runFor(fixture.random.nextInt(1500, 4000));
      if (fixture.random.nextBoolean()) {
        fixture.losePowerAndRestart();
      }
    }
    MemoryDirectory source = fixture.disk.copySyncedState();

    rebuildAndRestart(/* assumesComplete= */ false);
    assertHeldBatches(expectedEpochs);
    fixture.disk.listFiles().forEach(fixture.disk::deleteFile);
    for (String name : source.listFiles()) {
      fixture.copyFile(source, name);
    }
    rebuildAndRestart(/* assumesComplete= */ true);

    assertThat(getLog().hasDamagedSuffix()).isTrue();
    assertThat(getLog().getMissingRanges()).isEmpty();
    assertThat(getLog().getEndOffset()).isEqualTo(expectedEpochs.size());
    assertHeldBatches(expectedEpochs);
    assertThat(fixture.findRequest(getLog(), "c", 0)).isInstanceOf(LookupResult.Found.class);
  }

  @Test
  void omitsTruncatedBatchesWhoseTruncationAndReplacementAreLost() throws IOException {
    fixture.appendUpTo(getLog(), 5);
    getLog().commitTo(3);
    endStreamFile();
    getLog().truncateAfter(new LogPosition(1, 3));
    getLog().appendBatch(RecordBatch.createMarker(2, 3));
    fixture.appendUpTo(getLog(), 5);
    getLog().commitTo(5);
    endStreamFile();
    fixture.appendUpTo(getLog(), 8);
    fixture.disk.deleteFile(
        new StoredRecords(fixture.disk)
            .findRecord(1, record -> record.frame().type() == RecordType.TRUNCATE)
            .name());

    rebuildAndRestart(/* assumesComplete= */ false);

    assertThat(getLog().getMissingRanges()).containsExactly(new OffsetRange(3, 5));
    assertThat(getLog().getEndPosition()).isEqualTo(new LogPosition(2, 8));
  }

  @Test
  void omitsBatchesThatEpochWithoutEntriesHasTruncated() throws IOException {
    fixture.appendUpTo(getLog(), 5);
    endStreamFile();
    getLog().truncateAfter(new LogPosition(1, 4));
    getLog().appendBatch(RecordBatch.createMarker(2, 4));
    endStreamFile();
    endStreamFile();
    fixture.runFor(1000);

    rebuildAndRestart(/* assumesComplete= */ false);

    assertThat(getLog().getEndPosition()).isEqualTo(new LogPosition(2, 4));
    assertThat(getLog().getMissingRanges()).isEmpty();
  }

  @Test
  void keepsIdsOfTrimmedEntries(@TempDir Path directory) throws IOException {
    fixture.appendUpTo(getLog(), 5);
    endStreamFile();
    fixture.appendUpTo(getLog(), 10);
    getLog().commitTo(10);
    getLog().trimTo(5);
    LogStore otherLog = fixture.store.openLog(0);
    fixture.appendUpTo(otherLog, 30);
    otherLog.commitTo(30);
    fixture.runFor(10_000);
    for (String name : fixture.disk.listFiles()) {
      Files.write(directory.resolve(name), fixture.disk.copyWrittenBytes(name));
      fixture.disk.deleteFile(name);
    }
    Path output = directory.resolve("output");
    DirectoryRebuilder.rebuildDirectory(directory, null, Set.of(1), false, output);
    loadDirectoryAndRestart(output);
    getLog().abandonRequestIds(0, 5);
    getLog().trimTo(5);
    fixture.runFor(10_000);

    assertThat(fixture.findRequest(getLog(), "c", 2))
        .as("the id of a trimmed entry")
        .isEqualTo(new LookupResult.Undecidable());
    assertThat(fixture.findRequest(getLog(), "c", 20))
        .as("an id that only another log has")
        .isEqualTo(new LookupResult.Absent());
  }

  @Test
  void keepsNewStorageIdAndRebuiltFlagAcrossRestarts() throws IOException {
    fixture.appendUpTo(getLog(), 5);
    long sourceStorageId = fixture.store.getStorageId();
    rebuildAndRestart(/* assumesComplete= */ false);
    long storageId = fixture.store.getStorageId();
    endStreamFile();
    assertThat(fixture.store.getStorageId()).isEqualTo(storageId).isNotEqualTo(sourceStorageId);
    assertThat(getLog().isRebuilt()).isTrue();

    getLog().clearDamagedSuffix();
    fixture.runFor(5000);
    endStreamFile();
    assertThat(getLog().isRebuilt()).isFalse();
  }

  @Test
  void losesOnlyTheDamagedBatch() throws IOException {
    fixture.appendUpTo(getLog(), 60);
    getLog().commitTo(60);
    fixture.appendUpTo(getLog(), 61);
    var records = new StoredRecords(fixture.disk);
    records.flipPayloadBit(records.findBatch(1, 30));

    rebuildAndRestart(/* assumesComplete= */ false);

    assertThat(getLog().getMissingRanges()).containsExactly(new OffsetRange(30, 31));
    assertThat(getLog().getEndOffset()).isEqualTo(61);
  }

  @Test
  void refusesAmbiguousStorageIdExistingOutputAndUnknownLog(@TempDir Path directory)
      throws IOException {
    for (long storageId = 1; storageId <= 2; storageId++) {
      Files.createFile(
          directory.resolve(StoreFile.createIdentity(storageId, StoreFile.Kind.STREAM, 0).name()));
    }
    Path output = directory.resolve("output");
    String storageId = "0000000000000001";

    assertThatThrownBy(
            () -> DirectoryRebuilder.rebuildDirectory(directory, null, Set.of(1), false, output))
        .hasMessageContainingAll(storageId, "0000000000000002");
    assertThatThrownBy(
            () ->
                DirectoryRebuilder.rebuildDirectory(
                    directory, storageId, Set.of(1), false, directory))
        .hasMessageContaining("already exists");
    assertThatThrownBy(
            () ->
                DirectoryRebuilder.rebuildDirectory(directory, storageId, Set.of(1), false, output))
        .hasMessageContaining("no record of logId=1");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void writesNoCheckpointIfReadsFailInOnePass(int failingPass) throws IOException {
    getLog().appendBatch(RecordBatch.createMarker(1, 0));
    fixture.appendUpTo(getLog(), 10);
    endStreamFile();
    // Each pass begins with a query of the file's size.
    var passesByName = new HashMap<String, Integer>();
    fixture.disk.setReadFault(
        (name, _, byteCount) -> {
          if (passesByName.merge(name, byteCount == 0 ? 1 : 0, Integer::sum) == failingPass
              && byteCount > 0) {
            throw new IOException("Input/output error");
          }
        });

    assertThatThrownBy(() -> rebuildAndRestart(/* assumesComplete= */ true))
        .hasMessageContainingAll("cannot read file=", "Input/output error");
    assertThat(fixture.listFiles(".checkpoint")).isEmpty();

    fixture.disk.setReadFault(MemoryDirectory.ReadFault.NONE);
    rebuildAndRestart(/* assumesComplete= */ true);
    assertThat(getLog().getEndOffset()).isEqualTo(10);
    assertThat(getLog().getMissingRanges()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsCatalogOnlyIfItListsRebuiltLog(int listedLogId, @TempDir Path directory)
      throws IOException {
    getLog().appendBatch(RecordBatch.createMarker(1, 0));
    fixture.appendUpTo(getLog(), 10);
    endStreamFile();
    for (String name : fixture.listFiles(".data")) {
      var content = new byte[(int) fixture.disk.getFileSize(name)];
      fixture.disk.readFile(name, 0, content);
      Files.write(directory.resolve(name), content);
    }
    var topic = new TopicDescriptor("events", 7, List.of(listedLogId), 3, 2, 0, 0);
    var catalog =
        new Catalog(
            0,
            3,
            List.of(topic),
            List.of(),
            List.of(),
            List.of(),
            /* clusterId= */ 9,
            0,
            0,
            List.of(),
            0,
            List.of(),
            null,
            List.of());
    Files.write(
        directory.resolve(CatalogRecord.FILE_NAME),
        CatalogRecord.encodeRecord(
            new CatalogRecord.Stored(fixture.store.getStorageId(), 5, Lineage.EMPTY, 6, catalog)));
    Path output = directory.resolve("output");

    DirectoryRebuilder.rebuildDirectory(directory, null, Set.of(1), false, output);

    Path catalogFile = output.resolve(CatalogRecord.FILE_NAME);
    if (listedLogId != 1) {
      assertThat(catalogFile).doesNotExist();
      return;
    }
    loadDirectoryAndRestart(output);
    assertThat(getLog().getEndOffset()).isEqualTo(10);
    assertThat(fixture.store.getClusterId()).isEqualTo(9);
    assertThat(CatalogRecord.decodeRecord(Files.readAllBytes(catalogFile)))
        .isEqualTo(
            new CatalogRecord.Stored(fixture.store.getStorageId(), 5, Lineage.EMPTY, 6, catalog));
  }

  private void loadDirectoryAndRestart(Path directory) throws IOException {
    fixture.disk.listFiles().forEach(fixture.disk::deleteFile);
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        String name = file.getFileName().toString();
        fixture.disk.createFile(name);
        fixture.disk.writeFile(name, 0, List.of(Files.readAllBytes(file)));
        fixture.disk.syncFile(name);
      }
    }
    fixture.disk.syncDirectory();
    fixture.losePowerAndRestart();
  }

  private void assertHeldBatches(List<Long> expectedEpochs) {
    RangeSet missingOffsets = RangeSet.copyRanges(getLog().getMissingRanges());
    for (int offset = 0; offset < getLog().getEndOffset(); offset++) {
      if (!missingOffsets.overlapsRange(offset, offset + 1L)) {
        assertThat(fixture.readFrom(getLog(), offset).getFirst().getBytes())
            .isEqualTo(TestBatches.createBatch(expectedEpochs.get(offset), offset).getBytes());
      }
    }
  }

  private LogStore getLog() {
    return fixture.store.openLog(1);
  }

  private void endStreamFile() {
    fixture.runFor(1500);
    fixture.restartProcess();
  }

  private void rebuildAndRestart(boolean assumesComplete) throws IOException {
    List<String> names = fixture.listFiles(".data");
    fixture.disk.listFiles().stream()
        .filter(name -> !names.contains(name))
        .forEach(fixture.disk::deleteFile);
    CheckpointRebuilder.rebuildCheckpoint(
        fixture.disk,
        names.stream().map(StoreFile::parseName).toList(),
        Set.of(1),
        assumesComplete,
        new CheckpointRebuilder.Identity(
            /* clusterId= */ 0, fixture.random.nextLong(1, Long.MAX_VALUE)),
        fixture.random);
    fixture.losePowerAndRestart();
    fixture.runFor(5000);
  }
}
