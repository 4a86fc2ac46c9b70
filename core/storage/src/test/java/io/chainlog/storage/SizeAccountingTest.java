package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One data file has 20 large entries and then 200 small ones. */
final class SizeAccountingTest {
  private static final int LARGE_BYTES = 32 << 10;

  private final StoreFixture fixture =
      new StoreFixture(1, TestOptions.createOptions(8 << 20, 2000, 1));
  private final List<RecordBatch> batches = new ArrayList<>();

  @BeforeEach
  void createLog() {
    fixture.appendUpTo(getLog(), 0);
    fixture.runFor(5000);
    for (int offset = 0; offset < 220; offset++) {
      appendEntry(offset < 20 ? LARGE_BYTES : 10);
    }
    getLog().commitTo(220);
    fixture.runFor(1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsExactBytesAfterTrim(boolean restarts) {
    getLog().trimTo(3);
    for (int count = 0; count < 2000; count++) {
      appendEntry(10);
      fixture.runFor(1);
    }
    if (restarts) {
      fixture.runFor(40_000);
      fixture.restartProcess();
    }

    assertThat(getLog().getStoredBytes()).isEqualTo(countBytesFrom(3));
  }

  @Test
  void freesSpaceOfTrimmedLargeEntries() {
    getLog().trimTo(20);
    fixture.runFor(100_000);

    assertThat(fixture.disk.getUsedBytes()).isLessThan(10L * LARGE_BYTES);
  }

  @Test
  void excludesUncommittedBytesFromSizeBoundary() {
    long limitBytes = countBytesFrom(2);
    for (int count = 0; count < 5; count++) {
      appendEntry(LARGE_BYTES);
    }

    assertThat(
            fixture.<Long>awaitResult(done -> getLog().findSizeBoundary(limitBytes, done::accept)))
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsGapBatchThatContainsImportedStartOffset(boolean discardsPrefix) {
    var gap = RecordBatch.createGap(10, 1, 0, 0);
    getLog().discardRange(new OffsetRange(0, 10));
    getLog().fillBatches(List.of(gap), () -> {});
    fixture.runFor(10_000);

    if (discardsPrefix) {
      getLog().discardRange(new OffsetRange(0, 5));
    }
    getLog().importStartOffset(5);
    fixture.runFor(60_000);

    assertThat(getLog().getStoredBytes()).isEqualTo(gap.getByteCount() + countBytesFrom(10));
    assertThat(fixture.readFrom(getLog(), 5).getFirst()).isEqualTo(gap);
  }

  private long countBytesFrom(int offset) {
    return RecordBatch.countBytes(batches.subList(offset, batches.size()));
  }

  private void appendEntry(int payloadBytes) {
    int offset = batches.size();
    batches.add(
        TestBatches.createBatch(
            1, offset, List.of(new TestBatches.Entry("c", offset, payloadBytes))));
    getLog().appendBatch(batches.getLast());
  }

  private LogStore getLog() {
    return fixture.store.openLog(1);
  }
}
