package io.chainlog.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.RecordBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Removed entries leave the files that they share with a much larger log. */
class ErasureTest {
  private static final String REMOVED_CLIENT_ID = "removed-client";
  private static final byte REMOVED_PAYLOAD_BYTE = '#';
  private static final String REMOVED_PAYLOAD = "#".repeat(40);
  private static final int REMOVED_ENTRY_COUNT = 10;
  private static final int KEPT_ENTRY_COUNT = 500;
  private static final int KEPT_LOG_ID = 1;
  private static final int REMOVED_LOG_ID = 2;
  private static final long DELETION_LIMIT_MS = 30_000;

  private StoreFixture fixture;

  private void fillStore(int dataFileBytes) throws IOException {
    int delayMs = StorageOptions.DEFAULT.checkpointDelayMs();
    fixture = new StoreFixture(1, TestOptions.createOptions(dataFileBytes, delayMs, 1 << 20));
    LogStore keptLog = fixture.store.openLog(KEPT_LOG_ID);
    LogStore removedLog = fixture.store.openLog(REMOVED_LOG_ID);
    // The rewrites that follow a start have ended.
    fixture.runFor(DELETION_LIMIT_MS);
    removedLog.appendBatch(RecordBatch.createMarker(1, 0));
    for (int offset = 0; offset < REMOVED_ENTRY_COUNT; offset++) {
      removedLog.appendBatch(createRemovedBatch(offset));
      fixture.appendUpTo(keptLog, (offset + 1L) * KEPT_ENTRY_COUNT / REMOVED_ENTRY_COUNT);
      keptLog.commitTo(keptLog.getEndOffset());
      removedLog.commitTo(removedLog.getEndOffset());
    }
    assertThat(listFilesContaining(REMOVED_CLIENT_ID + REMOVED_PAYLOAD)).isNotEmpty();
  }

  /** The low byte of the request id fills the payload. */
  private static RecordBatch createRemovedBatch(long offset) {
    var entry =
        new TestBatches.Entry(
            REMOVED_CLIENT_ID, offset << 8 | REMOVED_PAYLOAD_BYTE, REMOVED_PAYLOAD.length());
    return TestBatches.createBatch(1, offset, List.of(entry));
  }

  private List<String> listFilesContaining(String text) throws IOException {
    var names = new ArrayList<String>();
    for (String name : fixture.disk.listFiles()) {
      var bytes = new byte[(int) fixture.disk.getFileSize(name)];
      fixture.disk.readFile(name, 0, bytes);
      if (new String(bytes, ISO_8859_1).contains(text)) {
        names.add(name);
      }
    }
    return names;
  }

  private void assertErased() throws IOException {
    assertThat(listFilesContaining(REMOVED_CLIENT_ID + REMOVED_PAYLOAD)).isEmpty();
    assertThat(fixture.readFrom(fixture.store.openLog(KEPT_LOG_ID), 0))
        .extracting(RecordBatch::getBytes)
        .containsExactlyElementsOf(
            LongStream.range(0, KEPT_ENTRY_COUNT)
                .mapToObj(offset -> TestBatches.createBatch(1, offset).getBytes())
                .toList());
    List<String> dataFiles = fixture.listFiles(".data");
    fixture.runFor(DELETION_LIMIT_MS);
    assertThat(fixture.listFiles(".data")).as("files after the erasure").isEqualTo(dataFiles);
  }

  private void runForMinutes(long minuteCount) {
    for (long minute = 0; minute < minuteCount; minute++) {
      fixture.runFor(TimeUnit.MINUTES.toMillis(1));
    }
  }

  /** With the larger size, all batches are in the open stream file. */
  @ParameterizedTest
  @ValueSource(ints = {16 << 10, 1 << 20})
  void erasesDeletedLogOnIdleStore(int dataFileBytes) throws IOException {
    fillStore(dataFileBytes);

    fixture.store.deleteLog(REMOVED_LOG_ID);
    fixture.runFor(DELETION_LIMIT_MS);

    assertErased();
    assertThat(listFilesContaining(REMOVED_CLIENT_ID)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasesDeletedLogAfterFailedFileDeletions(boolean restarts) throws IOException {
    fillStore(16 << 10);
    fixture.failingMethodName = "deleteFile";
    fixture.store.deleteLog(REMOVED_LOG_ID);
    fixture.runFor(DELETION_LIMIT_MS);
    // A later checkpoint must still list the files as obsolete.
    fixture.store.deleteLog(fixture.store.openLog(3).getLogId());
    fixture.runFor(DELETION_LIMIT_MS);
    assertThat(listFilesContaining(REMOVED_CLIENT_ID + REMOVED_PAYLOAD)).isNotEmpty();

    fixture.failingMethodName = "";
    if (restarts) {
      fixture.losePowerAndRestart();
    }
    fixture.runFor(DELETION_LIMIT_MS);

    assertErased();
    assertThat(listFilesContaining(REMOVED_CLIENT_ID)).isEmpty();
  }

  @Test
  void rewritesTheBatchesOfManyLogsInFewWrites() throws IOException {
    fillStore(1 << 20);
    List<LogStore> logs = IntStream.range(10, 1010).mapToObj(fixture.store::openLog).toList();
    for (LogStore log : logs) {
      fixture.appendUpTo(log, 1);
      log.commitTo(1);
    }
    fixture.writeCount = 0;

    fixture.store.deleteLog(REMOVED_LOG_ID);
    fixture.runFor(DELETION_LIMIT_MS);

    assertThat(fixture.writeCount).isLessThan(logs.size() / 5);
    assertErased();
    fixture.losePowerAndRestart();
    for (LogStore log : logs) {
      assertThat(fixture.readFrom(fixture.store.openLog(log.getLogId()), 0)).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 2100, 5000, 10_020, 12_000})
  void erasesDeletedLogAfterPowerLoss(int powerLossDelayMs) throws IOException {
    fillStore(16 << 10);
    fixture.store.deleteLog(REMOVED_LOG_ID);
    fixture.runFor(powerLossDelayMs);

    fixture.losePowerAndRestart();
    fixture.runFor(DELETION_LIMIT_MS);

    assertErased();
  }

  @Test
  void erasesLogThatIsDeletedRightAfterStart() throws IOException {
    fillStore(16 << 10);
    fixture.restartProcess();

    fixture.store.deleteLog(REMOVED_LOG_ID);
    fixture.runFor(DELETION_LIMIT_MS);

    assertErased();
    assertThat(listFilesContaining(REMOVED_CLIENT_ID)).isEmpty();
  }

  @Test
  void erasesTrimmedEntriesWithTheirLog() throws IOException {
    fillStore(16 << 10);
    fixture.store.openLog(REMOVED_LOG_ID).trimTo(REMOVED_ENTRY_COUNT);
    runForMinutes(2);

    fixture.store.deleteLog(REMOVED_LOG_ID);
    fixture.runFor(DELETION_LIMIT_MS);

    assertErased();
  }

  @Test
  void erasesTrimmedEntriesAfterOneDay() throws IOException {
    fillStore(16 << 10);

    fixture.store.openLog(REMOVED_LOG_ID).trimTo(REMOVED_ENTRY_COUNT);
    runForMinutes(TimeUnit.DAYS.toMinutes(1) - 1);
    assertThat(fixture.listFiles(".copy.data")).as("rewrites before the deadline").isEmpty();
    runForMinutes(2);

    assertErased();
  }

  @Test
  void erasesBatchesWhoseCopyWasRunningAtDeletion() throws IOException {
    fillStore(16 << 10);
    fixture.store.deleteLog(REMOVED_LOG_ID);
    fixture.runFor(DELETION_LIMIT_MS);
    LogStore keptCopy = fixture.store.openLog(3);
    LogStore removedCopy = fixture.store.openLog(4);
    for (LogStore log : List.of(keptCopy, removedCopy)) {
      log.appendBatch(RecordBatch.createMarker(1, 0));
      log.skipTo(log.getEpochHistory(), 100);
    }
    fixture.fillBatches(
        keptCopy,
        LongStream.range(0, 99).mapToObj(offset -> TestBatches.createBatch(1, offset)).toList());

    removedCopy.fillBatches(List.of(createRemovedBatch(0)), () -> {});
    fixture.store.deleteLog(removedCopy.getLogId());
    fixture.runFor(100);
    assertThat(listFilesContaining(REMOVED_CLIENT_ID + REMOVED_PAYLOAD)).isNotEmpty();
    fixture.runFor(DELETION_LIMIT_MS);

    assertErased();
  }
}
