package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.protocol.InvariantViolationError;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.format.MirroredFileWriter;
import io.chainlog.storage.format.StoreFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class StoreTest {
  private static final int BATCH_BYTES = TestBatches.createBatch(1, 0).getByteCount();
  private static final int RESERVED_BYTES = 1 << 20;

  private final StoreFixture fixture =
      new StoreFixture(
          1, new StorageOptions(32 << 10, 500, 1, 100, 1 << 20, RESERVED_BYTES, 1 << 20));
  private final LogStore log = fixture.store.openLog(1);

  @Test
  void keepsClusterIdThatPrecedesSyncedChange() {
    fixture.store.setClusterId(42);
    fixture.appendUpTo(log, 1);
    fixture.losePowerAndRestart();

    assertThat(fixture.store.getClusterId()).isEqualTo(42);
  }

  @Test
  void storesCommitOffsetOfIdleLogWithinOneSecond() {
    appendAndCommit(log, 5);
    fixture.runFor(1000);
    fixture.losePowerAndRestart();

    assertThat(fixture.store.openLog(1).getCommitOffset()).isEqualTo(5);
  }

  @Test
  void cachesRetainedBatchesUpToEightTimesItsSize() {
    var options = new StorageOptions(1 << 20, 500, 2L * BATCH_BYTES, 100, 1 << 20, 1, 1 << 20);
    var cachingFixture = new StoreFixture(1, options);
    LogStore cachedLog = cachingFixture.store.openLog(1);
    cachedLog.retainCachedBatches(1);
    cachingFixture.appendUpTo(cachedLog, 40);

    cachedLog.commitTo(8);
    assertThat(cachedLog.findCachedBatch(0)).isNull();
    assertThat(cachedLog.findCachedBatch(1)).isNotNull();

    cachedLog.commitTo(39);
    assertThat(cachedLog.findCachedBatch(20)).isNull();
    assertThat(cachedLog.findCachedBatch(32)).isNotNull();

    cachedLog.retainCachedBatches(Long.MAX_VALUE);
    cachedLog.commitTo(40);
    assertThat(cachedLog.findCachedBatch(32)).isNull();
  }

  @Test
  void readsEachBatchOnceAcrossConsecutiveReadsThatEndInsideBatches() {
    log.appendBatch(RecordBatch.createMarker(1, 0));
    var expected = new ArrayList<RecordBatch>();
    for (long offset = 0; offset < 100; offset += 10) {
      List<TestBatches.Entry> entries =
          LongStream.range(offset, offset + 10)
              .mapToObj(requestId -> new TestBatches.Entry("c", requestId, 100))
              .toList();
      expected.add(TestBatches.createBatch(1, offset, entries));
      log.appendBatch(expected.getLast());
    }
    fixture.syncLog(log);
    log.commitTo(100);

    var actual = new ArrayList<RecordBatch>();
    for (long offset : List.of(0L, 15L, 30L, 45L, 60L, 75L)) {
      actual.addAll(
          fixture.<List<RecordBatch>>awaitResult(
              done -> log.readFollowingBatches(offset, offset + 15, 1 << 20, done)));
    }

    assertThat(actual).isEqualTo(expected.subList(0, 9));
    assertThat(
            fixture.<List<RecordBatch>>awaitResult(
                done -> log.readFollowingBatches(12, 20, 1 << 20, done)))
        .containsExactly(expected.get(1));
  }

  @Test
  void voidsRunningSyncOfTruncatedBatch() {
    fixture.appendUpTo(log, 2);
    log.appendBatch(TestBatches.createBatch(1, 2));
    fixture.store.flushWrites();
    log.truncateAfter(new LogPosition(1, 1));
    fixture.runUntil(() -> !fixture.store.isWriterBusy());

    assertThat(log.getDurablePosition()).isEqualTo(new LogPosition(1, 1));
  }

  @Test
  void refusesChangesThatBreakInvariants() {
    appendAndCommit(log, 5);

    assertThatThrownBy(() -> log.truncateAfter(new LogPosition(1, 4)))
        .isInstanceOf(InvariantViolationError.class)
        .hasMessageContaining("commitOffset=5");
    assertThatThrownBy(() -> log.appendBatch(TestBatches.createBatch(1, 6)))
        .isInstanceOf(InvariantViolationError.class);
    assertThatThrownBy(() -> log.appendBatch(TestBatches.createBatch(2, 5)))
        .isInstanceOf(InvariantViolationError.class);
    assertThatThrownBy(() -> log.commitTo(6)).isInstanceOf(InvariantViolationError.class);
  }

  @Test
  void makesNothingDurableAfterFailedSync() {
    fixture.appendUpTo(log, 2);
    fixture.disk.setFailingSyncs(true);
    log.appendBatch(TestBatches.createBatch(1, 2));
    fixture.runUntil(() -> !fixture.failures.isEmpty());
    fixture.disk.setFailingSyncs(false);
    log.appendBatch(TestBatches.createBatch(1, 3));
    fixture.runFor(10_000);

    assertThat(fixture.failures).hasSize(1);
    assertThat(log.getDurablePosition().offset()).isEqualTo(2);
  }

  @Test
  void reportsFullDiskAndWritesIntoReserve() {
    appendAndCommit(log, 2);
    fixture.disk.setCapacityBytes(RESERVED_BYTES);
    fixture.runUntil(fixture.store::isDiskFull);
    fixture.appendUpTo(log, 300);
    fixture.disk.setCapacityBytes(4 * RESERVED_BYTES);

    fixture.runUntil(() -> !fixture.store.isDiskFull());
  }

  @Test
  void restartsAndReadsWithoutFreeSpaceAndResumesWhenItReturns() {
    appendAndCommit(log, 200);
    fixture.disk.setCapacityBytes(0);
    fixture.restartProcess();
    LogStore recovered = fixture.store.openLog(1);
    recovered.appendBatch(TestBatches.createBatch(1, 200));
    fixture.runFor(5000);

    assertThat(fixture.readFrom(recovered, 0)).hasSize(201);
    assertThat(recovered.getDurablePosition().offset()).isEqualTo(200);
    fixture.disk.setCapacityBytes(4 * RESERVED_BYTES);
    fixture.syncLog(recovered);
    assertThat(fixture.failures).isEmpty();
  }

  @Test
  void isCompleteOnlyOnceCopyIsDurable() {
    log.skipTo(EpochHistory.createHistory(List.of(new LogPosition(1, 0))), 20);
    fixture.fillMissingRanges(log);
    assertThat(log.hasDeduplicationState()).isFalse();
    fixture.runUntil(log::hasDeduplicationState);
    fixture.losePowerAndRestart();

    assertThat(fixture.store.openLog(1).hasDeduplicationState()).isTrue();
    assertThat(fixture.readFrom(fixture.store.openLog(1), 0)).hasSize(20);
  }

  @Test
  void ignoresCopiedBatchOfAnotherEpoch() {
    log.skipTo(EpochHistory.createHistory(List.of(new LogPosition(2, 0))), 1);
    fixture.fillBatches(log, List.of(TestBatches.createBatch(1, 0)));

    assertThat(log.getMissingRanges()).hasSize(1);
  }

  @Test
  void findsSizeBoundaryAcrossFiles() {
    appendAndCommit(log, 500);
    log.trimTo(30);
    fixture.runUntil(() -> log.getStartOffset() == 30);

    assertThat(log.getStoredBytes()).isEqualTo(470L * BATCH_BYTES);
    for (long count = 0; count < 500; count++) {
      assertThat(findSizeBoundary(count * BATCH_BYTES)).isEqualTo(Math.max(30, 500 - count));
      assertThat(findSizeBoundary(count * BATCH_BYTES + 1)).isEqualTo(Math.max(30, 499 - count));
    }
  }

  @Test
  void trimsOnlyWholeBatches() {
    appendAndCommit(log, 1);
    var entries = List.of(new TestBatches.Entry("d", 0, 0), new TestBatches.Entry("d", 1, 0));
    log.appendBatch(TestBatches.createBatch(1, 1, entries));
    log.commitTo(3);
    log.trimTo(2);
    fixture.runFor(1000);
    assertThat(log.getStartOffset()).isEqualTo(1);

    log.trimTo(3);
    fixture.runUntil(() -> log.getStartOffset() == 3);
  }

  @Test
  void returnsDiskSpaceAfterTrimming() {
    appendAndCommit(log, 3000);
    long usedBytes = fixture.disk.getUsedBytes();
    log.trimTo(2900);
    fixture.runFor(20_000);

    assertThat(fixture.disk.getUsedBytes()).isLessThan(usedBytes / 4);
    assertThat(fixture.readFrom(log, 2900)).hasSize(100);
  }

  @Test
  void compactsFilesThatDeletedLogsSharedEvenOnFullDisk() {
    for (int endOffset = 1; endOffset <= 500; endOffset++) {
      for (int logId = 1; logId <= 5; logId++) {
        appendAndCommit(fixture.store.openLog(logId), endOffset);
      }
    }
    long usedBytes = fixture.disk.getUsedBytes();
    fixture.disk.setCapacityBytes(usedBytes + RESERVED_BYTES * 3 / 4);
    fixture.runUntil(fixture.store::isDiskFull);
    List.of(2, 3, 4, 5).forEach(fixture.store::deleteLog);
    fixture.runFor(20_000);
    fixture.losePowerAndRestart();

    assertThat(fixture.disk.getUsedBytes()).isLessThan(usedBytes / 3);
    assertThat(fixture.store.getLogs()).hasSize(1);
    assertThat(fixture.readFrom(fixture.store.openLog(1), 0)).hasSize(500);
  }

  @Test
  void keepsFewHintRuns() {
    for (int endOffset = 100; endOffset <= 6400; endOffset += 100) {
      appendAndCommit(log, endOffset);
    }
    fixture.runFor(20_000);

    assertThat(fixture.listFiles(".hints")).hasSizeLessThan(10);
    for (long offset = 0; offset < 6400; offset++) {
      assertThat(fixture.findRequest(log, "c", 2 * offset)).isInstanceOf(LookupResult.Found.class);
    }
  }

  @Test
  void readsOnlyCheckpointAndSuffixAtRestart() {
    for (int endOffset = 100; endOffset <= 6400; endOffset += 100) {
      appendAndCommit(log, endOffset);
    }
    fixture.runFor(1000);
    fixture.readByteCount = 0;

    fixture.restartProcess();

    assertThat(fixture.store.openLog(log.getLogId()).getCommitOffset()).isEqualTo(6400);
    assertThat(fixture.readByteCount).isBetween(1L, log.getStoredBytes() / 20);
  }

  @Test
  void evictsCachedBatchesOfDeletedLog() {
    var cachingFixture = new StoreFixture(1, StorageOptions.DEFAULT);
    LogStore deletedLog = cachingFixture.store.openLog(1);
    cachingFixture.appendUpTo(deletedLog, 1);
    deletedLog.commitTo(1);
    cachingFixture.store.deleteLog(1);
    cachingFixture.runFor(2000);

    assertThat(deletedLog.findCachedBatch(0)).isNull();
  }

  @Test
  void runsNoCallbackOfDeletedLog() {
    appendAndCommit(log, 5);
    log.readBatches(0, 5, 1000, _ -> fixture.failures.add(new AssertionError("read")));
    log.fillBatches(List.<RecordBatch>of(), () -> fixture.failures.add(new AssertionError("fill")));
    fixture.store.deleteLog(1);
    fixture.runFor(1000);

    assertThat(fixture.failures).isEmpty();
  }

  @Test
  void keepsTimestampOfLastTrimmedBatchAcrossRestart() {
    appendAndCommit(log, 10);
    log.trimTo(4);
    fixture.runFor(60_000);
    fixture.losePowerAndRestart();

    assertThat(fixture.store.openLog(log.getLogId()).getTrimmedTimestampMs()).isEqualTo(30);
  }

  @Test
  void knowsNoTimestampBoundAfterTrimOfSkippedEntries() {
    appendAndCommit(log, 10);
    log.skipTo(log.getEpochHistory(), 20);
    log.trimTo(20);
    fixture.runFor(60_000);

    assertThat(log.getStartOffset()).isEqualTo(20);
    assertThat(log.getTrimmedTimestampMs()).isEqualTo(Long.MAX_VALUE);
    fixture.losePowerAndRestart();
    assertThat(fixture.store.openLog(log.getLogId()).getTrimmedTimestampMs())
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void refusesDirectoryOfLaterFormatVersion() throws IOException {
    long storageId = fixture.store.getStorageId();
    var writer =
        new MirroredFileWriter(
            fixture.disk, StoreFile.createIdentity(storageId, StoreFile.Kind.CHECKPOINT, 99));
    writer.beginItem(Integer.BYTES).putInt(ClusterVersion.LATEST + 1);
    writer.finishFile();

    assertThatThrownBy(fixture::restartProcess)
        .hasMessageContaining("formatVersion=" + (ClusterVersion.LATEST + 1));
  }

  private long findSizeBoundary(long byteCount) {
    return fixture.<Long>awaitResult(done -> log.findSizeBoundary(byteCount, done::accept));
  }

  private void appendAndCommit(LogStore target, long endOffset) {
    fixture.appendUpTo(target, endOffset);
    target.commitTo(endOffset);
  }
}
