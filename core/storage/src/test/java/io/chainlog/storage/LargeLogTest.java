package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.storage.format.Frame;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The files and reads of background work must not multiply with a log's size or age. */
final class LargeLogTest {
  private static final int FILE_BYTES = 16 << 10;
  private static final int RECORD_BYTES =
      Frame.BYTES + TestBatches.createBatch(1, 0).getByteCount();

  private final StoreFixture fixture =
      new StoreFixture(1, TestOptions.createOptions(FILE_BYTES, 2000, 1));
  private final LogStore log = fixture.store.openLog(1);

  /** A file fills in 15 s, as one of 256 MiB does at about 16 MB/s. */
  @Test
  void fillsWholeFilesDuringSlowCopy() {
    fixture.appendUpTo(log, 0);
    log.skipTo(log.getEpochHistory(), 1000);
    for (long offset = 0; offset < 1000; offset++) {
      fixture.fillBatches(log, List.of(TestBatches.createBatch(1, offset)));
      fixture.runFor(200);
    }

    assertThat(fixture.listFiles(".copy.data"))
        .hasSizeLessThanOrEqualTo(1000 * RECORD_BYTES / FILE_BYTES + 2);
  }

  @Test
  void repeatsNoPartOfCopyAfterCrash() {
    fixture.appendUpTo(log, 0);
    log.skipTo(log.getEpochHistory(), 1000);
    fixture.runFor(5000);
    for (long offset = 0; offset < 40; offset++) {
      fixture.fillBatches(log, List.of(TestBatches.createBatch(1, offset)));
    }
    assertThat(log.getContiguousOffset()).isZero();

    fixture.restartProcess();
    fixture.losePowerAndRestart();

    LogStore recovered = fixture.store.openLog(1);
    assertThat(recovered.getMissingRanges()).containsExactly(new OffsetRange(40, 1000));
    fixture.runFor(5000);
    assertThat(fixture.readFrom(recovered, 0)).hasSize(40);
    assertThat(fixture.findRequest(recovered, "c", 2 * 39)).isInstanceOf(LookupResult.Found.class);
  }

  @Test
  void makesPartOfStalledCopyDurable() {
    fixture.appendUpTo(log, 0);
    log.skipTo(log.getEpochHistory(), 1000);
    fixture.runFor(5000);
    fixture.fillBatches(log, List.of(TestBatches.createBatch(1, 0)));
    assertThat(log.getContiguousOffset()).isZero();

    fixture.runFor(5000);
    assertThat(log.getContiguousOffset()).isOne();
    fixture.losePowerAndRestart();
    assertThat(fixture.store.openLog(1).getMissingRanges())
        .containsExactly(new OffsetRange(1, 1000));
  }

  @Test
  void completesCheckpointDuringDeletionAndResumesDeletionAfterPowerLoss() {
    for (long offset = 100; offset <= 20_000; offset += 100) {
      fixture.appendUpTo(log, offset);
      log.commitTo(offset);
    }
    fixture.runFor(20_000);
    int fileCount = fixture.listFiles(".data").size();
    fixture.store.deleteLog(1);
    fixture.runUntil(() -> fixture.listFiles(".data").size() < fileCount - 2);

    LogStore copied = fixture.store.openLog(2);
    fixture.appendUpTo(copied, 0);
    copied.skipTo(copied.getEpochHistory(), 1);
    fixture.fillMissingRanges(copied);
    fixture.runUntil(copied::hasDeduplicationState);
    assertThat(fixture.listFiles(".data")).hasSizeGreaterThan(fileCount / 2);

    fixture.losePowerAndRestart();
    fixture.runUntil(() -> fixture.listFiles(".data").size() == 2);
  }
}
