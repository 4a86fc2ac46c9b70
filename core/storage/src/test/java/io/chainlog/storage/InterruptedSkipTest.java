package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.storage.format.RecordType;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A crash during a skip leaves no committed offset whose batch the epoch history rejects. */
final class InterruptedSkipTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsSkippedEntriesAtomicallyWithContinuingMarker(boolean keepsMarker) throws IOException {
    var fixture = new StoreFixture(1, TestOptions.createOptions(1 << 20, 2000, 1));
    LogStore log = fixture.store.openLog(1);
    fixture.appendUpTo(log, 5);
    log.commitTo(5);
    fixture.runFor(4000);
    long droppedEpoch = log.getEpochHistory().getLastEpoch() + 1;
    var marker = new EpochHistory.Marker(new LogPosition(droppedEpoch + 1, 8), true);
    log.skipTo(log.getEpochHistory().addMarkers(List.of(marker)), 20);
    fixture.syncLog(log);

    var records = new StoredRecords(fixture.disk);
    StoredRecords.Location location =
        records.findRecord(
            1,
            record ->
                record.frame().type() != RecordType.REPEAT
                    && record.frame().argument() == marker.position().epoch());
    int retainedBytes =
        keepsMarker ? location.record().getEndPosition() - location.record().position() : 0;
    long suffixBytes = fixture.disk.getFileSize(location.name()) - location.record().position();
    records.overwriteRecord(location, retainedBytes, new byte[(int) suffixBytes - retainedBytes]);
    fixture.losePowerAndRestart();

    LogStore recovered = fixture.store.openLog(1);
    assertThat(recovered.getCommitOffset()).isEqualTo(keepsMarker ? 8 : 5);
    assertThat(recovered.getEpochHistory().containsBatch(droppedEpoch, 7)).isEqualTo(keepsMarker);
  }
}
