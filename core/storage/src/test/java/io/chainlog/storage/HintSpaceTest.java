package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.storage.TestBatches.Entry;
import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The disk space of hint files while a log is trimmed. */
final class HintSpaceTest {
  private static final int HINT_BYTES = 16;
  private static final int TABLE_ENTRIES = 2000;
  private static final int BATCH_ENTRIES = 1000;
  private static final int RETAINED_ENTRIES = 150_000;

  private final StoreFixture fixture =
      new StoreFixture(1, new StorageOptions(1 << 20, 100, 1, TABLE_ENTRIES, 1 << 20, 1, 1));
  private final LogStore log = fixture.store.openLog(1);

  @Test
  void staysWithinTheDocumentedSizeUnderSteadyRetention() throws IOException {
    long peakBytes = 0;
    while (log.getEndOffset() < 6 * RETAINED_ENTRIES) {
      commitBatch();
      log.trimTo(log.getEndOffset() - RETAINED_ENTRIES);
      peakBytes = Math.max(peakBytes, sumHintBytes());
    }

    assertThat(peakBytes).isLessThan(28L * RETAINED_ENTRIES);
    for (long offset = log.getEndOffset() - RETAINED_ENTRIES;
        offset < log.getEndOffset();
        offset += 499) {
      assertThat(fixture.findRequest(log, "c", offset)).isInstanceOf(LookupResult.Found.class);
    }
  }

  @Test
  void deletesHintsAfterTheWholeLogIsTrimmed() throws IOException {
    while (log.getEndOffset() < RETAINED_ENTRIES) {
      commitBatch();
    }

    log.trimTo(RETAINED_ENTRIES);
    fixture.runFor(10_000);

    assertThat(sumHintBytes()).isLessThan(HINT_BYTES * TABLE_ENTRIES);
  }

  @Test
  void delaysSyncsUntilALateCheckpointFreesTheHintTable() {
    commitBatch();
    fixture.runFor(3000);
    fixture.checkpointDurationMs = 10_000;

    while (log.getEndOffset() < 8 * TABLE_ENTRIES) {
      commitBatch();
    }

    assertThat(log.getDurablePosition().offset()).isLessThanOrEqualTo(4 * TABLE_ENTRIES);
    fixture.runFor(3 * fixture.checkpointDurationMs);
    assertThat(log.getDurablePosition()).isEqualTo(log.getEndPosition());
  }

  private void commitBatch() {
    fixture.appendUpTo(log, 0);
    long offset = log.getEndOffset();
    var entries =
        LongStream.range(offset, offset + BATCH_ENTRIES).mapToObj(id -> new Entry("c", id, 0));
    log.appendBatch(TestBatches.createBatch(1, offset, entries.toList()));
    log.commitTo(log.getEndOffset());
    fixture.runFor(200);
  }

  private long sumHintBytes() throws IOException {
    long byteCount = 0;
    for (String name : fixture.listFiles(".hints")) {
      byteCount += fixture.disk.getFileSize(name);
    }
    return byteCount;
  }
}
