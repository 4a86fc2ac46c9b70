package io.chainlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.storage.TestBatches;
import io.chainlog.storage.format.Frame;
import io.chainlog.storage.format.RecordType;
import org.junit.jupiter.api.Test;

final class HistoryEvidenceTest {
  @Test
  void ignoresCommitOfAnotherLogBeforeMarker() {
    var evidence = new HistoryEvidence();
    evidence.addBatch(TestBatches.createBatch(1, 0), 0);
    evidence.addBatch(TestBatches.createBatch(1, 1), 1);
    evidence.addMarker(
        new Frame(RecordType.MARKER, 1, 0, 3, 2), new Frame(RecordType.COMMIT, 2, 0, 1, 0));

    assertThat(evidence.deriveHistory(/* assumesComplete= */ false).history().containsBatch(1, 1))
        .isFalse();
  }
}
