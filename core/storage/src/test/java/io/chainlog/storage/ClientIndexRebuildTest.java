package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class ClientIndexRebuildTest {
  private final StoreFixture fixture =
      new StoreFixture(1, TestOptions.createOptions(1 << 20, 2000, 1));
  private final LogStore log = fixture.store.openLog(1);

  @Test
  void findsRequestCommittedAfterRebuildAddedRecentIdsAgain() {
    fixture.appendUpTo(log, 1);
    log.commitTo(1);
    fixture.runFor(4000);
    commitRequests(3, 1, 2);
    fixture.listFiles(".ids").forEach(fixture.disk::deleteFile);
    fixture.listFiles(".ids.mirror").forEach(fixture.disk::deleteFile);
    fixture.findRequest(log, "c", 0);
    assertThat(log.hasHighestRequestIds()).isFalse();
    fixture.runUntil(log::hasHighestRequestIds);
    commitRequests(4, 5, 6);

    assertThat(fixture.findRequest(log, "writer", 5)).isInstanceOf(LookupResult.Found.class);
    assertThat(fixture.findHighestRequestId(log, "writer")).hasValue(6);
  }

  private void commitRequests(long... requestIds) {
    for (long requestId : requestIds) {
      log.appendBatch(
          TestBatches.createBatch(
              1, log.getEndOffset(), List.of(new TestBatches.Entry("writer", requestId, 10))));
    }
    fixture.syncLog(log);
    log.commitTo(log.getEndOffset());
  }
}
