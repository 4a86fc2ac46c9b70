package io.chainlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.StoredRecords.Location;
import io.chainlog.storage.format.Frame;
import io.chainlog.storage.format.RecordType;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Log 1 has ten synced batches in a stream file that no checkpoint covers, and no scrub runs. */
final class DamageTest {
  private static final int CHECKPOINT_DELAY_MS = 10_000;
  private static final int SCRUB_MS = 6 * CHECKPOINT_DELAY_MS;

  private final StoreFixture fixture =
      new StoreFixture(
          1, new StorageOptions(1 << 20, CHECKPOINT_DELAY_MS, 1, 999, 1 << 20, 1, 1 << 20));

  private final StoredRecords records = new StoredRecords(fixture.disk);

  @BeforeEach
  void appendBatches() {
    fixture.appendUpTo(getLog(), 10);
  }

  @Test
  void turnsDamagedCommittedBatchIntoMissingRangeAndKeepsLaterRecords() throws IOException {
    commitTo(8);
    damageBatch(3);
    fixture.restartProcess();

    assertThat(getLog().getMissingRanges()).containsExactly(new OffsetRange(3, 4));
    assertThat(getLog().hasDamagedSuffix()).isFalse();
    assertThat(getLog().hasDeduplicationState()).isFalse();
    assertThat(fixture.findRequest(getLog(), "c", 6)).isInstanceOf(LookupResult.Undetermined.class);
    assertRepairedByPeer();
  }

  @ParameterizedTest
  @ValueSource(longs = {6, 9})
  void discardsAndReportsDamagedUncommittedSuffix(long offset) throws IOException {
    fixture.appendUpTo(fixture.store.openLog(2), 3);
    commitTo(4);
    damageBatch(offset);
    fixture.restartProcess();
    fixture.runFor(1000);
    fixture.losePowerAndRestart();

    assertThat(getLog().getEndOffset()).isEqualTo(offset);
    assertThat(getLog().hasDamagedSuffix()).isTrue();
    assertThat(fixture.store.openLog(2).getEndOffset()).isEqualTo(3);
    assertThat(fixture.store.openLog(2).hasDamagedSuffix()).isFalse();
  }

  @Test
  void reportsDamageToLastBatchOfIdleStore() throws IOException {
    fixture.runFor(1000);
    damageBatch(9);
    fixture.restartProcess();

    assertThat(getLog().hasDamagedSuffix()).isTrue();
  }

  @Test
  void treatsZeroedSectorInLastRoundAsTornWrite() throws IOException {
    records.overwriteRecord(findBatch(9), Frame.BYTES + 70, new byte[64]);
    fixture.restartProcess();

    assertThat(getLog().getEndOffset()).isEqualTo(9);
    assertThat(getLog().hasDamagedSuffix()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Frame.BYTES / 2})
  void losesNothingWithOneCopyOfMarkerFrame(int index) throws IOException {
    commitTo(8);
    overwriteRecord(
        records.findRecord(1, record -> record.frame().type() == RecordType.MARKER), index, 32);
    fixture.restartProcess();

    assertHoldsAllBatches();
  }

  @Test
  void continuesAfterLostFramesIfEpochIsUnchanged() throws IOException {
    commitTo(8);
    overwriteRecord(findBatch(3), 0, 400);
    fixture.restartProcess();

    assertThat(getLog().getMissingRanges()).containsExactly(new OffsetRange(3, 5));
    assertThat(getLog().hasDamagedSuffix()).isFalse();
    assertRepairedByPeer();
  }

  @Test
  void stopsLogAtLostMarker() throws IOException {
    getLog().truncateAfter(new LogPosition(1, 7));
    getLog().appendBatch(RecordBatch.createMarker(2, 7));
    fixture.appendUpTo(getLog(), 12);
    commitTo(12);
    overwriteRecord(
        records.findRecord(1, record -> record.frame().type() == RecordType.TRUNCATE), 0, 128);
    fixture.restartProcess();

    assertThat(getLog().getEndPosition()).isEqualTo(new LogPosition(1, 10));
    assertThat(getLog().getCommitOffset()).isZero();
    assertThat(getLog().hasDamagedSuffix()).isTrue();
  }

  @Test
  void reportsDeletedLastStreamFile() {
    commitAndCheckpoint();
    fixture.appendUpTo(getLog(), 12);
    fixture.disk.deleteFile(fixture.listFiles(".stream.data").getLast());
    fixture.restartProcess();

    assertThat(getLog().getEndOffset()).isEqualTo(10);
    assertThat(getLog().hasDamagedSuffix()).isTrue();
  }

  @Test
  void findsDamagedBatchOnReadAndStaysComplete() throws IOException {
    commitAndCheckpoint();
    damageBatch(3);

    assertThat(fixture.readFrom(getLog(), 0)).hasSize(3);
    assertThat(getLog().getMissingRanges()).containsExactly(new OffsetRange(3, 4));
    assertThat(getLog().hasDeduplicationState()).isTrue();
    assertThat(fixture.findRequest(getLog(), "c", 6)).isInstanceOf(LookupResult.Undetermined.class);
    assertThat(fixture.findRequest(getLog(), "c", 7)).isEqualTo(new LookupResult.Absent());
    assertThat(fixture.<Long>awaitResult(done -> getLog().findTimestamp(30, done::accept)))
        .isEqualTo(-1);
    assertRepairedByPeer();
  }

  @Test
  void findsDamagedBatchByScrub() throws IOException {
    commitAndCheckpoint();
    damageBatch(3);
    fixture.runFor(SCRUB_MS);

    assertThat(getLog().getMissingRanges()).containsExactly(new OffsetRange(3, 4));
    assertRepairedByPeer();
  }

  @Test
  void turnsDeletedDataFileIntoMissingRange() {
    commitAndCheckpoint();
    fixture.disk.deleteFile(fixture.listFiles(".stream.data").getFirst());
    fixture.restartProcess();

    assertThat(getLog().getMissingRanges()).containsExactly(new OffsetRange(0, 10));
    assertRepairedByPeer();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {".index", ".hints", ".ids", ".ids.mirror", ".checkpoint", ".checkpoint.mirror"})
  void replacesDamagedMetadataByScrubWithoutPeer(String suffix) throws IOException {
    commitAndCheckpoint();
    String name = fixture.listFiles(suffix).getLast();
    fixture.disk.corruptFile(name, fixture.random);
    fixture.runFor(SCRUB_MS);
    fixture.runUntil(() -> !fixture.disk.listFiles().contains(name));

    assertHoldsAllBatches();
  }

  @ParameterizedTest
  @ValueSource(strings = {".index", ".hints", ".ids", ".mirror", ".checkpoint"})
  void recoversWithoutPeerAfterMetadataIsDeleted(String suffix) {
    commitTo(6);
    fixture.runFor(2 * CHECKPOINT_DELAY_MS);
    fixture.listFiles(suffix).forEach(fixture.disk::deleteFile);
    fixture.restartProcess();
    fixture.runUntil(getLog()::hasDeduplicationState);

    assertHoldsAllBatches();
  }

  @Test
  void neverReportsStoredRequestAsAbsentAfterHintFileOfRunningStoreIsDeleted() {
    commitAndCheckpoint();
    fixture.listFiles(".hints").forEach(fixture.disk::deleteFile);

    assertThat(fixture.findRequest(getLog(), "c", 6)).isInstanceOf(LookupResult.Undetermined.class);
    assertThat(getLog().hasDeduplicationState()).isFalse();
    fixture.losePowerAndRestart();
    assertThat(fixture.findRequest(getLog(), "c", 6)).isNotEqualTo(new LookupResult.Absent());
    fixture.runUntil(getLog()::hasDeduplicationState);
    // The rebuilt hints are only in memory until the next checkpoint.
    fixture.losePowerAndRestart();
    assertThat(fixture.findRequest(getLog(), "c", 6)).isNotEqualTo(new LookupResult.Absent());
    fixture.runUntil(getLog()::hasDeduplicationState);
    assertHoldsAllBatches();
  }

  @Test
  void staysCompleteWhileOneDamagedHintPageIsRepaired() throws IOException {
    commitAndCheckpoint();
    String name = fixture.listFiles(".hints").getLast();
    fixture.disk.writeFile(name, 0, List.of(new byte[100]));

    assertHoldsAllBatches();
    fixture.runUntil(
        () -> {
          assertThat(getLog().hasDeduplicationState()).isTrue();
          return !fixture.disk.listFiles().contains(name);
        });
    assertHoldsAllBatches();
  }

  @Test
  void findsRequestAgainAfterLookupMeetsDamagedHints() throws IOException {
    commitAndCheckpoint();
    // The damage includes the parity page.
    fixture.disk.writeFile(fixture.listFiles(".hints").getLast(), 0, List.of(new byte[4200]));

    assertThat(fixture.findRequest(getLog(), "c", 6)).isInstanceOf(LookupResult.Undetermined.class);
    assertRepairedByPeer();
  }

  @Test
  void needsPeerForTrimmedRequestIdsAfterBothClientFilesAreLost() {
    commitTo(10);
    getLog().trimTo(4);
    fixture.runFor(2 * CHECKPOINT_DELAY_MS);
    var peer = new StoreFixture(2, fixture.options);
    LogStore peerLog = peer.store.openLog(1);
    peer.appendUpTo(peerLog, 10);
    peerLog.commitTo(10);
    fixture.listFiles(".ids").forEach(fixture.disk::deleteFile);
    fixture.listFiles(".ids.mirror").forEach(fixture.disk::deleteFile);
    fixture.restartProcess();
    fixture.runFor(1000);

    assertThat(fixture.findRequest(getLog(), "c", 2)).isInstanceOf(LookupResult.Undetermined.class);
    assertThat(getLog().getMissingRanges()).isEmpty();
    assertThat(getLog().hasDeduplicationState()).isFalse();
    fixture.importRequestIds(getLog(), /* exact= */ false, peer, peerLog);
    fixture.importRequestIds(getLog(), /* exact= */ true, peer, peerLog);
    fixture.runUntil(getLog()::hasDeduplicationState);
    assertThat(fixture.findRequest(getLog(), "c", 2)).isEqualTo(new LookupResult.Expired());
  }

  @Test
  void startsUnderNewStorageIdAndDeletesNothingAfterBothCheckpointFilesAreLost() {
    commitAndCheckpoint();
    long storageId = fixture.store.getStorageId();
    fixture.listFiles(".checkpoint").forEach(fixture.disk::deleteFile);
    fixture.listFiles(".checkpoint.mirror").forEach(fixture.disk::deleteFile);
    List<String> oldFiles = fixture.disk.listFiles();
    fixture.restartProcess();
    fixture.runFor(1000);
    fixture.restartProcess();
    fixture.runFor(1000);

    assertThat(fixture.store.getStorageId()).isNotEqualTo(storageId);
    assertThat(fixture.store.getLogs()).isEmpty();
    assertThat(fixture.disk.listFiles()).containsAll(oldFiles);
  }

  private LogStore getLog() {
    return fixture.store.openLog(1);
  }

  private void commitTo(long offset) {
    getLog().commitTo(offset);
    fixture.runFor(1000);
  }

  private void commitAndCheckpoint() {
    commitTo(10);
    fixture.runUntil(() -> !fixture.listFiles(".index").isEmpty());
    fixture.runFor(1000);
  }

  private void assertRepairedByPeer() {
    fixture.fillMissingRanges(getLog());
    fixture.runUntil(getLog()::hasDeduplicationState);
    assertHoldsAllBatches();
  }

  private void assertHoldsAllBatches() {
    assertThat(fixture.readFrom(getLog(), 0))
        .isEqualTo(LongStream.range(0, 10).mapToObj(at -> TestBatches.createBatch(1, at)).toList());
    assertThat(getLog().getMissingRanges()).isEmpty();
    assertThat(getLog().hasDamagedSuffix()).isFalse();
    assertThat(fixture.findRequest(getLog(), "c", 6)).isInstanceOf(LookupResult.Found.class);
    assertThat(fixture.findRequest(getLog(), "c", 7)).isEqualTo(new LookupResult.Absent());
  }

  private void damageBatch(long offset) throws IOException {
    overwriteRecord(findBatch(offset), Frame.BYTES + 70, 1);
  }

  private void overwriteRecord(Location location, int index, int length) throws IOException {
    var bytes = new byte[length];
    Arrays.fill(bytes, (byte) 0xaa);
    records.overwriteRecord(location, index, bytes);
  }

  private Location findBatch(long offset) throws IOException {
    return records.findRecord(
        1, record -> TestBatches.createBatch(1, offset).equals(record.batch()));
  }
}
