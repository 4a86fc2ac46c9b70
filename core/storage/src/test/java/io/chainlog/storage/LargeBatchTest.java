package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.testkit.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LargeBatchTest {
  @Test
  @ExpectedFailure(bug = "large-batches", message = "synced bytes of the other log")
  void syncsASmallBatchWithoutWaitingForAWholeLargeOne() {
    var fixture = new StoreFixture(1, TestOptions.createOptions(64 << 20, 2000, 1));
    LogStore bulkLog = fixture.store.openLog(1);
    LogStore lightLog = fixture.store.openLog(2);
    fixture.appendUpTo(bulkLog, 0);
    fixture.appendUpTo(lightLog, 1);
    int payloadBytes = 7_000_000;

    bulkLog.appendBatch(
        TestBatches.createBatch(1, 0, List.of(new TestBatches.Entry("c", 0, payloadBytes))));
    fixture.appendUpTo(lightLog, 2);

    assertThat(bulkLog.getDurablePosition().offset() * payloadBytes)
        .as("synced bytes of the other log")
        .isLessThan(2 << 20);
  }
}
