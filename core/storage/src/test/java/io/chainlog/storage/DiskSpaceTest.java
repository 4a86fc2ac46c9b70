package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.RecordBatch;
import java.io.IOException;
import java.util.HashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ten logs share every data file of a full disk. */
final class DiskSpaceTest {
  private static final int RESERVED_BYTES = 256 << 10;
  private static final int ENTRY_COUNT = 500;

  private final StoreFixture fixture =
      new StoreFixture(1, TestOptions.createOptions(32 << 10, 2000, RESERVED_BYTES));

  /** With {@code freeBytes} of 0, another program has taken all space that was not allocated. */
  @ParameterizedTest
  @ValueSource(ints = {RESERVED_BYTES / 4, 0})
  void freesSpaceOfTrimmedLogs(int freeBytes) {
    for (int offset = 1; offset <= ENTRY_COUNT; offset++) {
      for (int logId = 0; logId < 10; logId++) {
        fixture.appendUpTo(fixture.store.openLog(logId), offset);
        fixture.store.openLog(logId).commitTo(offset);
      }
    }
    fixture.runFor(60_000);
    long usedBytes = fixture.disk.getUsedBytes();
    fixture.disk.setCapacityBytes(usedBytes + freeBytes);
    fixture.runUntil(fixture.store::isDiskFull);

    long trimmedBytes = 0;
    for (int logId = 0; logId < 4; logId++) {
      trimmedBytes += fixture.store.openLog(logId).getStoredBytes();
      fixture.store.openLog(logId).trimTo(ENTRY_COUNT);
    }
    fixture.runFor(30_000);

    assertThat(fixture.store.isDiskFull()).isFalse();
    assertThat(fixture.disk.getUsedBytes()).isLessThan(usedBytes - trimmedBytes);
    fixture.losePowerAndRestart();
    assertThat(fixture.readFrom(fixture.store.openLog(9), 0)).hasSize(ENTRY_COUNT);
  }

  @Test
  void reportsNoFullDiskWhileTheFreeSpaceQueryFails() {
    fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + 3 * RESERVED_BYTES);
    fixture.runFor(5000);
    fixture.failingMethodName = "getFreeBytes";
    LogStore log = fixture.store.openLog(0);

    for (long writtenBytes = 0; writtenBytes < 4 * RESERVED_BYTES; ) {
      long endOffset = log.getEndOffset() + 100;
      fixture.appendUpTo(log, endOffset);
      log.commitTo(endOffset);
      writtenBytes += log.getStoredBytes();
      log.trimTo(endOffset);
      fixture.runFor(5000);
    }

    assertThat(fixture.disk.getFreeBytes()).isGreaterThan(RESERVED_BYTES);
    assertThat(fixture.store.isDiskFull()).as("the disk counts as full").isFalse();
  }

  @Test
  void countsAppendedBytesWhileTheFreeSpaceQueryFails() {
    fixture.runFor(5000);
    long freeBytes = fixture.store.getFreeDiskBytes();
    fixture.failingMethodName = "getFreeBytes";
    LogStore log = fixture.store.openLog(0);

    fixture.appendUpTo(log, 20);
    fixture.runFor(5000);

    assertThat(fixture.store.getFreeDiskBytes()).isLessThan(freeBytes);
  }

  @Test
  void keepsTheReserveWhileTheFreeSpaceQueryFails() {
    fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + 3 * RESERVED_BYTES);
    fixture.runFor(5000);
    fixture.failingMethodName = "getFreeBytes";
    LogStore log = fixture.store.openLog(0);

    while (!fixture.store.isDiskFull() && fixture.disk.getFreeBytes() > RESERVED_BYTES / 4) {
      fixture.appendUpTo(log, log.getEndOffset() + 20);
      log.commitTo(log.getEndOffset());
      fixture.runFor(1000);
    }

    assertThat(fixture.store.isDiskFull()).as("the disk counts as full").isTrue();
  }

  @Test
  void countsDeletedFilesOfAnEarlierProcessWhileTheFreeSpaceQueryFails() {
    fixture.appendUpTo(fixture.store.openLog(0), ENTRY_COUNT);
    fixture.store.openLog(0).commitTo(ENTRY_COUNT);
    fixture.runFor(60_000);
    fixture.restartProcess();
    fixture.failingMethodName = "getFreeBytes";
    long freeBytes = fixture.store.getFreeDiskBytes();

    fixture.store.openLog(0).trimTo(ENTRY_COUNT);
    fixture.runFor(60_000);
    long estimatedBytes = fixture.store.getFreeDiskBytes();
    fixture.failingMethodName = "";
    fixture.runFor(5000);

    assertThat(estimatedBytes).isGreaterThan(freeBytes).isEqualTo(fixture.store.getFreeDiskBytes());
  }

  @Test
  void reportsFullDiskAfterAFailedWriteWhileTheFreeSpaceQueryFails() {
    fixture.runFor(5000);
    fixture.failingMethodName = "getFreeBytes";
    fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes());

    fixture.store.openLog(0).appendBatch(RecordBatch.createMarker(1, 0));
    fixture.runFor(5000);

    assertThat(fixture.store.isDiskFull()).isTrue();
  }

  @Test
  void writesEachByteAtMostThreeTimesUnderRetentionWithLowSpace() throws IOException {
    int reservedBytes = 4 << 20;
    fixture.options = TestOptions.createOptions(32 << 10, 2000, reservedBytes);
    fixture.restartProcess();
    LogStore log = fixture.store.openLog(0);
    fixture.appendUpTo(log, ENTRY_COUNT);
    log.commitTo(ENTRY_COUNT);
    fixture.runFor(60_000);
    fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + reservedBytes * 7L / 4);
    var fileSizes = new HashMap<String, Long>();

    for (int offset = 1; offset <= ENTRY_COUNT; offset++) {
      log.trimTo(offset);
      fixture.appendUpTo(log, ENTRY_COUNT + offset);
      log.commitTo(ENTRY_COUNT + offset);
      fixture.runFor(200);
      for (String name : fixture.listFiles(".copy.data")) {
        fileSizes.put(name, fixture.disk.getFileSize(name));
      }
    }

    assertThat(fixture.store.getFreeDiskBytes())
        .isBetween(reservedBytes * 5L / 4, 2L * reservedBytes);
    assertThat(fileSizes.values().stream().mapToLong(Long::longValue).sum())
        .isLessThan(2 * log.getStoredBytes());
  }

  @Test
  void startsNewEpochOfSmallStoreAfterRestartWithoutFreeSpace() {
    assertStartsEpochWithoutFreeSpace(30_000);
  }

  @Test
  void startsNewEpochIfDiskFillsBeforeFirstReserve() {
    assertStartsEpochWithoutFreeSpace(4000);
  }

  private void assertStartsEpochWithoutFreeSpace(long uptimeMs) {
    fixture.options = TestOptions.createOptions(32 << 10, 2000, 16 << 20);
    fixture.restartProcess();
    fixture.appendUpTo(fixture.store.openLog(0), 3);
    fixture.runFor(uptimeMs);
    fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes());
    fixture.restartProcess();
    LogStore log = fixture.store.openLog(0);
    log.appendBatch(RecordBatch.createMarker(2, 3));
    fixture.runFor(5000);

    assertThat(log.getDurablePosition().epoch()).as("the durable epoch").isEqualTo(2);
  }
}
