package io.chainlog.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.RecordBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ConcurrentLookupTest {
  private static final int ENTRY_COUNT = 400;
  private static final int BATCH_ENTRY_COUNT = 4;
  private static final int REPEAT_COUNT = 10;

  private final StoreFixture fixture =
      new StoreFixture(1, new StorageOptions(16 << 20, 500, 1, 10_000, 1 << 20, 1, 1 << 20));

  @Test
  void sharesReadsAmongRepeatedLookups() {
    LogStore log = createLog(1);
    var readByteCount = new AtomicLong();
    fixture.readInterceptor = (_, bytes) -> readByteCount.addAndGet(bytes.length);

    completeLookups(log);

    assertThat(readByteCount.get())
        .isBetween(log.getStoredBytes(), (BATCH_ENTRY_COUNT + 1) * log.getStoredBytes());
  }

  @Test
  void queuesFewReadsBeforeThoseOfOtherLogs() {
    completeLookups(createLog(1));

    assertThat(fixture.maxReadTaskCount).isBetween(1, 8);
  }

  @Test
  void completesLookupsBesideThoseOfADeletedLog() {
    LogStore deletedLog = createLog(1);
    LogStore log = createLog(2);
    List<Long> deletedOffsets = startLookups(deletedLog);
    fixture.runUntil(() -> !deletedOffsets.isEmpty());
    fixture.store.deleteLog(deletedLog.getLogId());
    deletedOffsets.clear();

    completeLookups(log);

    assertThat(deletedOffsets).isEmpty();
  }

  private LogStore createLog(int logId) {
    LogStore log = fixture.store.openLog(logId);
    log.appendBatch(RecordBatch.createMarker(1, 0));
    for (long offset = 0; offset < ENTRY_COUNT; offset += BATCH_ENTRY_COUNT) {
      log.appendBatch(
          TestBatches.createBatch(
              1,
              offset,
              LongStream.range(offset, offset + BATCH_ENTRY_COUNT)
                  .mapToObj(requestId -> new TestBatches.Entry("c", requestId, 5000))
                  .toList()));
    }
    fixture.syncLog(log);
    log.commitTo(ENTRY_COUNT);
    return log;
  }

  private void completeLookups(LogStore log) {
    List<Long> offsets = startLookups(log);
    fixture.runUntil(() -> offsets.size() == ENTRY_COUNT * REPEAT_COUNT);
  }

  private static List<Long> startLookups(LogStore log) {
    var offsets = new ArrayList<Long>();
    for (int index = 0; index < ENTRY_COUNT * REPEAT_COUNT; index++) {
      long requestId = index % ENTRY_COUNT;
      log.findRequest(
          "c".getBytes(UTF_8),
          requestId,
          result -> {
            offsets.add(((LookupResult.Found) result).entry().offset());
            assertThat(offsets.getLast()).isEqualTo(requestId);
          });
    }
    return offsets;
  }
}
