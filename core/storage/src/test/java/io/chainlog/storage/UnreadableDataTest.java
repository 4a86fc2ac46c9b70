package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.TrimBoundary;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.format.Frame;
import io.chainlog.storage.format.RecordType;
import io.chainlog.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Read errors and damage cost the affected batches only, and only while they last. */
final class UnreadableDataTest {
  private static final int CHECKPOINT_DELAY_MS = 2000;

  private final StoreFixture fixture =
      new StoreFixture(1, TestOptions.createOptions(1 << 20, CHECKPOINT_DELAY_MS, 1));
  private final StoredRecords records = new StoredRecords(fixture.disk);

  /** Later records are in a stream file that no checkpoint covers. */
  @BeforeEach
  void createLogs() {
    fixture.appendUpTo(getLog(1), 0);
    fixture.appendUpTo(getLog(2), 0);
    fixture.runFor(2 * CHECKPOINT_DELAY_MS);
  }

  @Test
  void retriesShortReadErrorWithoutRepair() {
    appendAndRestart(10);
    List<String> names = fixture.listFiles(".data");
    failReads("");
    fixture.scheduler.schedule(TimeUnit.SECONDS.toNanos(1), this::endReadErrors);

    assertHoldsBatches(1, 10);
    assertThat(fixture.store.getReadErrorCount()).isPositive();
    assertThat(fixture.listFiles(".data")).isEqualTo(names);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsUnreadableFileAndRecoversItWithoutPeer(boolean restarts) {
    appendAndRestart(10);
    String name = fixture.listFiles(".data").getFirst();
    failReads(name);

    assertThat(fixture.readFrom(getLog(1), 0)).isEmpty();
    fixture.runFor(60_000);
    if (restarts) {
      fixture.losePowerAndRestart();
      fixture.runFor(20_000);
    }
    assertThat(getLog(1).getMissingRanges()).containsExactly(new OffsetRange(0, 10));
    assertThat(getLog(1).getContiguousOffset()).isZero();
    assertThat(fixture.store.listSuspectFiles()).containsExactly(name);

    endReadErrors();
    fixture.runUntil(() -> !fixture.disk.listFiles().contains(name));
    fixture.losePowerAndRestart();
    assertHoldsBatches(1, 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsUnreadableFileUnusedAfterItsRangeIsGivenUp(boolean restarts) {
    appendAndRestart(10);
    String name = fixture.listFiles(".data").getFirst();
    failReads(name);
    assertThat(fixture.readFrom(getLog(1), 0)).isEmpty();
    fixture.runFor(60_000);
    var gap = RecordBatch.createGap(10, getLog(1).getEpochHistory().getEpochAt(0), 0, 0);

    getLog(1).fillBatches(List.of(gap), () -> {});
    fixture.runFor(100);
    endReadErrors();
    if (restarts) {
      fixture.runFor(2 * CHECKPOINT_DELAY_MS);
      fixture.losePowerAndRestart();
    }
    fixture.runFor(60_000);

    assertThat(fixture.disk.listFiles()).contains(name);
    assertThat(fixture.store.listSuspectFiles()).isEmpty();
    assertThat(fixture.readFrom(getLog(1), 0)).containsExactly(gap);
    assertThat(getLog(1).hasDamagedSuffix()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversFingerprintOfEntryThatWasTrimmedWhileUnreadable(boolean restarts) {
    appendAndRestart(10);
    TrimBoundary expected = TrimBoundary.createAfter(fixture.readFrom(getLog(1), 9).getFirst());
    String name = fixture.listFiles(".data").getFirst();
    failReads(name);
    for (int count = 0; count < 60; count++) {
      getLog(1).trimTo(10);
      fixture.runFor(1000);
    }
    if (restarts) {
      fixture.losePowerAndRestart();
    }
    assertThat(getLog(1).getStartOffset()).isEqualTo(10);

    endReadErrors();
    fixture.runUntil(() -> !fixture.disk.listFiles().contains(name));
    fixture.losePowerAndRestart();

    assertThat(getLog(1).getTrimBoundary().fingerprint()).isEqualTo(expected.fingerprint());
  }

  @Test
  void keepsUncommittedBatchesOfUnreadableFileAcrossRestart() {
    appendAndCommit(1, 5);
    fixture.appendUpTo(getLog(1), 10);
    fixture.restartProcess();
    fixture.runFor(1000);
    failReads(fixture.listFiles(".data").getFirst());
    assertThat(fixture.readFrom(getLog(1), 0)).isEmpty();
    fixture.runFor(60_000);

    endReadErrors();
    fixture.runUntil(() -> getLog(1).getMissingRanges().isEmpty());
    fixture.runFor(20_000);
    fixture.losePowerAndRestart();

    assertHoldsBatches(1, 10);
  }

  @Test
  void rewritesUncommittedBatchThatReadFindsDamaged() throws IOException {
    appendAndCommit(1, 5);
    fixture.appendUpTo(getLog(1), 10);
    fixture.restartProcess();
    fixture.runFor(1000);
    records.overwriteRecord(records.findBatch(1, 7), 60, new byte[] {1, 2, 3, 4});

    assertThat(fixture.readFrom(getLog(1), 0)).hasSize(10);
    fixture.runFor(60_000);
    fixture.losePowerAndRestart();

    assertHoldsBatches(1, 10);
  }

  @Test
  void recoversFileThatWasAbsentDuringOneStart() throws IOException {
    appendAndRestart(10);
    MemoryDirectory backup = fixture.disk.copySyncedState();
    String name = fixture.listFiles(".data").getFirst();
    fixture.disk.deleteFile(name);
    fixture.restartProcess();
    fixture.runFor(20_000);

    fixture.copyFile(backup, name);
    fixture.runUntil(() -> getLog(1).getMissingRanges().isEmpty());
    assertHoldsBatches(1, 10);
  }

  @Test
  void losesOnlyBatchesInUnreadableSectorAndDeletesFileAfterRepair() {
    appendAndRestart(100);
    String name = fixture.listFiles(".data").getFirst();
    fixture.disk.setReadFault(
        (file, position, byteCount) -> {
          if (file.equals(name) && position < 12_288 && position + byteCount > 8192) {
            throw new IOException("Input/output error");
          }
        });
    fixture.runFor(60_000);

    // A page of 4,096 bytes overlaps up to 20 records of 222 bytes.
    assertThat(getLog(1).getMissingRanges()).hasSize(1);
    assertThat(getLog(1).getMissingRanges().getFirst().countEntries()).isBetween(18L, 20L);
    assertThat(fixture.disk.listFiles()).contains(name);

    fixture.fillMissingRanges(getLog(1));
    fixture.runUntil(() -> !fixture.disk.listFiles().contains(name));
    assertHoldsBatches(1, 100);
  }

  @ParameterizedTest
  @ValueSource(strings = {".data", ".checkpoint"})
  void refusesToStartWithoutChangeWhileReadErrorHidesEndOfLog(String namePart) {
    appendAndCommit(1, 10);
    List<String> names = fixture.disk.listFiles();
    failReads(namePart);

    assertThatThrownBy(fixture::restartProcess)
        .hasMessageContaining("Bad message")
        .hasMessageContaining(namePart);
    assertThat(fixture.disk.listFiles()).isEqualTo(names);

    endReadErrors();
    fixture.restartProcess();
    assertHoldsBatches(1, 10);
  }

  @Test
  void reportsNoDamageAfterReadErrorOnStreamFileOfInterruptedStart() throws IOException {
    appendAndCommit(1, 10);
    List<String> earlierNames = fixture.disk.listFiles();
    MemoryDirectory earlierState = fixture.disk.copySyncedState();
    fixture.restartProcess();
    fixture.runUntil(() -> !earlierNames.containsAll(fixture.listFiles(".stream.data")));
    String name = fixture.listFiles(".stream.data").getLast();
    fixture.disk.listFiles().forEach(fixture.disk::deleteFile);
    for (String earlierName : earlierNames) {
      fixture.copyFile(earlierState, earlierName);
    }
    fixture.disk.createFile(name);
    failReads(name);

    assertThatThrownBy(fixture::restartProcess).hasMessageContaining(name);

    endReadErrors();
    fixture.restartProcess();
    assertHoldsBatches(1, 10);
  }

  @ParameterizedTest
  @ValueSource(strings = {".index", ".checkpoint.mirror"})
  void servesAllBatchesWhenMetadataFileCannotBeOpened(String suffix) {
    appendAndRestart(10);
    failReads(fixture.listFiles(suffix).getLast());
    fixture.restartProcess();

    assertHoldsBatches(1, 10);
  }

  @Test
  void keepsHintsThroughReadErrorOfTenSeconds() {
    appendAndRestart(10);
    failReads(".hints");
    fixture.scheduler.schedule(TimeUnit.SECONDS.toNanos(10), this::endReadErrors);

    assertThat(fixture.findRequest(getLog(1), "c", 6)).isInstanceOf(LookupResult.Found.class);
  }

  @Test
  void rebuildsLostHintsOfLogWithGap() {
    appendAndRestart(10);
    getLog(1).discardRange(new OffsetRange(0, 4));
    var gap = RecordBatch.createGap(4, getLog(1).getEpochHistory().getEpochAt(0), 0, 0);
    getLog(1).fillBatches(List.of(gap), () -> {});
    fixture.runFor(2 * CHECKPOINT_DELAY_MS);
    fixture.listFiles(".hints").forEach(fixture.disk::deleteFile);
    assertThat(fixture.findRequest(getLog(1), "c", 12))
        .isInstanceOf(LookupResult.Undetermined.class);

    fixture.runFor(60_000);

    assertThat(getLog(1).hasDeduplicationState()).isTrue();
    assertThat(fixture.findRequest(getLog(1), "c", 12)).isInstanceOf(LookupResult.Found.class);
  }

  @Test
  void continuesAtMarkerAfterLostRecordsOfAnotherLog() throws IOException {
    fixture.appendUpTo(getLog(2), 10);
    getLog(1).appendBatch(RecordBatch.createMarker(2, 0));
    fixture.appendUpTo(getLog(1), 10);
    records.overwriteRecord(records.findBatch(2, 3), 0, new byte[512]);
    fixture.restartProcess();

    assertHoldsBatches(1, 10);
  }

  @Test
  void reportsNoDamageForIdleLogAfterLostRecordsOfAnotherLog() throws IOException {
    appendAndCommit(1, 10);
    appendAndCommit(2, 10);
    records.overwriteRecord(records.findBatch(2, 3), 0, new byte[512]);
    fixture.restartProcess();

    assertHoldsBatches(1, 10);
    assertThat(getLog(2).getMissingRanges()).containsExactly(new OffsetRange(3, 6));
  }

  @Test
  void restoresLostTruncationAndMarkerFromTheirRepetitions() throws IOException {
    fixture.appendUpTo(getLog(1), 10);
    getLog(1).truncateAfter(new LogPosition(1, 7));
    getLog(1).appendBatch(RecordBatch.createMarker(2, 7));
    appendAndCommit(1, 100);
    records.overwriteRecord(
        records.findRecord(1, record -> record.frame().type() == RecordType.TRUNCATE),
        0,
        new byte[3 * Frame.BYTES]);
    fixture.restartProcess();

    assertThat(getLog(1).getEndPosition()).isEqualTo(new LogPosition(2, 100));
    assertHoldsBatches(1, 100);
  }

  @Test
  void keepsDetachedSuffixAndFillsMissingRangeFromIt() throws IOException {
    fixture.appendUpTo(getLog(1), 10);
    StoredRecords.Location damaged = records.findBatch(1, 0);
    records.flipPayloadBit(damaged);
    fixture.restartProcess();
    fixture.runFor(60_000);
    fixture.losePowerAndRestart();
    assertThat(getLog(1).getEndOffset()).isZero();
    assertThat(fixture.store.listSuspectFiles()).contains(damaged.name());

    getLog(1).skipTo(getLog(1).getEpochHistory(), 10);
    fixture.runFor(20_000);
    assertThat(getLog(1).getMissingRanges()).containsExactly(new OffsetRange(0, 1));
  }

  @Test
  void reportsFlippedBitInLastRoundAsDamageOfItsLog() throws IOException {
    fixture.appendUpTo(getLog(1), 10);
    records.flipPayloadBit(records.findBatch(1, 9));
    fixture.restartProcess();

    assertThat(getLog(1).hasDamagedSuffix()).isTrue();
    assertThat(getLog(2).hasDamagedSuffix() || getLog(2).hasTornSuffix()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 150})
  void reportsZeroedSectorInLastRoundAsTornSuffixUntilRepaired(int index) throws IOException {
    fixture.appendUpTo(getLog(1), 10);
    records.overwriteRecord(records.findBatch(1, 9), index, new byte[Frame.BYTES]);
    fixture.restartProcess();
    fixture.runFor(1000);
    fixture.losePowerAndRestart();
    assertThat(getLog(1).getEndOffset()).isEqualTo(9);
    assertThat(getLog(1).hasTornSuffix()).isTrue();
    assertThat(getLog(1).hasDamagedSuffix()).isFalse();

    getLog(1).clearDamagedSuffix();
    fixture.runFor(1000);
    fixture.losePowerAndRestart();
    assertThat(getLog(1).hasTornSuffix()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Frame.BYTES})
  void rejectsMisdirectedBatchOfAnotherLog(int firstIndex) throws IOException {
    getLog(2)
        .appendBatch(TestBatches.createBatch(1, 0, List.of(new TestBatches.Entry("d", 0, 100))));
    appendAndRestart(1);
    StoredRecords.Location source = records.findBatch(2, 0);
    var bytes =
        new byte[source.record().getEndPosition() - source.record().position() - firstIndex];
    fixture.disk.readFile(source.name(), source.record().position() + firstIndex, bytes);
    records.overwriteRecord(records.findBatch(1, 0), firstIndex, bytes);

    assertThat(fixture.readFrom(getLog(1), 0)).isEmpty();
    fixture.runFor(30_000);
    assertThat(getLog(1).getMissingRanges()).containsExactly(new OffsetRange(0, 1));
  }

  @Test
  void treatsFileThatEndsInsideFrameAsTornWrite() throws IOException {
    fixture.appendUpTo(getLog(1), 10);
    StoredRecords.Location last = records.findBatch(1, 9);
    fixture.disk.resizeFile(last.name(), last.record().getPayloadPosition() - 10);
    fixture.restartProcess();

    assertThat(getLog(1).getEndOffset()).isEqualTo(9);
    assertThat(getLog(1).hasDamagedSuffix()).isFalse();
  }

  @Test
  void keepsIdsOfTrimmedEntriesThroughLongReadOutage() {
    appendAndCommit(1, 10);
    getLog(1).trimTo(10);
    fixture.runFor(60_000);
    fixture.restartProcess();
    failReads("");
    assertThat(fixture.findRequest(getLog(1), "c", 6))
        .isInstanceOf(LookupResult.Undetermined.class);
    fixture.runFor(100_000);
    endReadErrors();

    assertThat(fixture.findRequest(getLog(1), "c", 6)).isEqualTo(new LookupResult.Expired());
    fixture.runFor(60_000);
    fixture.losePowerAndRestart();
    assertThat(fixture.findRequest(getLog(1), "c", 6)).isEqualTo(new LookupResult.Expired());
  }

  @Test
  void mergesOtherClientRunsWhileOneIsUnreadable() {
    appendAndCommit(1, 10);
    getLog(1).trimTo(10);
    fixture.runFor(60_000);
    String name = fixture.listFiles(".ids").getFirst();
    failReads(name);
    for (int endOffset = 11; endOffset <= 30; endOffset++) {
      appendAndCommit(1, endOffset);
      getLog(1).trimTo(endOffset);
      fixture.runFor(60_000);
    }
    assertThat(fixture.listFiles(".ids")).contains(name).hasSizeLessThanOrEqualTo(6);

    endReadErrors();
    for (int minute = 0; minute < 5; minute++) {
      fixture.runFor(60_000);
    }
    assertThat(fixture.listFiles(".ids")).doesNotContain(name);
    fixture.losePowerAndRestart();
    assertThat(fixture.findRequest(getLog(1), "c", 6)).isEqualTo(new LookupResult.Expired());
  }

  @ParameterizedTest
  @CsvSource({".data,0,1", ".data,0,10", ".data,85,2", ".checkpoint,0,10"})
  void recoversAllEntriesDespiteWrongReads(String namePart, byte value, int readCount) {
    fixture.appendUpTo(getLog(1), 5);
    fixture.restartProcess();
    fixture.appendUpTo(getLog(1), 10);
    corruptReads(namePart, value, readCount);
    fixture.restartProcess();

    assertHoldsBatches(1, 10);
  }

  @Test
  void replaysStreamWhoseFirstReadsReturnZeros() {
    fixture.appendUpTo(getLog(1), 10);
    corruptReads(".data", (byte) 0, 10);
    fixture.restartProcess();

    assertHoldsBatches(1, 10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"listFiles", "getFreeBytes"})
  void continuesAfterReadErrorOfDirectory(String methodName) {
    fixture.failingMethodName = methodName;
    fixture.runFor(30_000);

    assertThat(fixture.failures).isEmpty();
  }

  @Test
  void stopsAfterFailedDirectorySyncOfDeletion() {
    appendAndRestart(10);
    fixture.runFor(10_000);
    List<String> checkpoints = fixture.listFiles(".checkpoint");
    getLog(1).trimTo(10);
    fixture.runUntil(() -> !fixture.listFiles(".checkpoint").equals(checkpoints));
    fixture.failingMethodName = "syncDirectory";
    fixture.runFor(500);

    assertThat(fixture.failures).hasSize(1);
  }

  private void corruptReads(String namePart, byte value, int readCount) {
    var remainingCount = new AtomicInteger(readCount);
    fixture.readInterceptor =
        (name, buffer) -> {
          if (name.contains(namePart) && remainingCount.getAndDecrement() > 0) {
            Arrays.fill(buffer, value);
          }
        };
  }

  private LogStore getLog(int logId) {
    return fixture.store.openLog(logId);
  }

  private void appendAndCommit(int logId, long endOffset) {
    fixture.appendUpTo(getLog(logId), endOffset);
    getLog(logId).commitTo(endOffset);
    fixture.runFor(1000);
  }

  /** The restart indexes the file and empties the cache. */
  private void appendAndRestart(long endOffset) {
    appendAndCommit(1, endOffset);
    fixture.restartProcess();
    fixture.runFor(1000);
  }

  private void failReads(String namePart) {
    fixture.disk.setReadFault(
        (name, _, _) -> {
          if (name.contains(namePart)) {
            throw new FileSystemException(name, null, "Bad message");
          }
        });
  }

  private void endReadErrors() {
    fixture.disk.setReadFault(MemoryDirectory.ReadFault.NONE);
  }

  private void assertHoldsBatches(int logId, long endOffset) {
    LogStore log = getLog(logId);
    assertThat(fixture.readFrom(log, 0))
        .isEqualTo(
            LongStream.range(0, endOffset)
                .mapToObj(
                    offset ->
                        TestBatches.createBatch(log.getEpochHistory().getEpochAt(offset), offset))
                .toList());
    assertThat(log.getMissingRanges()).isEmpty();
    assertThat(log.hasDamagedSuffix()).isFalse();
  }
}
