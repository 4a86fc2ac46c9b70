package io.chainlog.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.chainlog.archive.format.ExpiryMarkers;
import io.chainlog.archive.format.IdSummary;
import io.chainlog.archive.format.LogIdMarkers;
import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.read.ArchiveEnds;
import io.chainlog.archive.read.ArchiveGrowth;
import io.chainlog.archive.read.ArchivedLog;
import io.chainlog.archive.read.ArchivedRequestIds;
import io.chainlog.archive.read.HistorySelector;
import io.chainlog.archive.read.RestorePlanner;
import io.chainlog.archive.read.RestoreSource;
import io.chainlog.archive.read.ScanRange;
import io.chainlog.archive.read.SnapshotRestorePlanner;
import io.chainlog.archive.store.MemoryObjectStore;
import io.chainlog.archive.upload.LogExpiry;
import io.chainlog.archive.upload.UploadJob;
import io.chainlog.client.snapshot.SnapshotManifest;
import io.chainlog.client.snapshot.SnapshotPage;
import io.chainlog.cluster.ArchiveSettings;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.archive.ArchivedIds;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.TopicNames;
import io.chainlog.testkit.ExpectedFailure;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a restore and an expiry read from the store. */
class ArchiveRestoreTest extends ArchiveFixture {
  @Test
  void readsTheHighestIdsOfALongLogFromFewObjects() {
    log.objectBytes = 2_000;
    log.appendBatches(2_000);
    log.uploadAll(store);
    long readBytes = store.getReadByteCount();

    List<ArchivedIds> parts = readAllIds(/* exact= */ false);

    assertThat(store.getReadByteCount() - readBytes).isLessThan(readBytes / 20);
    assertThat(
            parts.stream()
                .flatMap(ids -> ids.clients().stream())
                .collect(
                    Collectors.toMap(
                        client -> new String(client.clientId(), UTF_8),
                        ArchivedIds.ClientIds::getHighestId,
                        Math::max)))
        .isEqualTo(Map.of("client-0", 5997L, "client-1", 5998L, "client-2", 5999L));
    assertAllIds();
  }

  @Test
  void keepsTheIdsOfExpiredObjectsDespiteDamagedSummaries() {
    log.objectBytes = 2_000;
    log.appendBatches(300);
    log.uploadAll(store);
    log.trimOffset = log.getEndOffset() - 1;
    String directory = IdSummary.formatDirectory(ModelLog.LOCATION, 1);
    List<String> summaryKeys = store.listKeys(directory, "", 1000);
    assertThat(summaryKeys).hasSizeGreaterThan(1);
    replaceObject(summaryKeys.getLast(), bytes -> flipBit(bytes, 10));
    long beforeMs = log.batches.get(280).getTimestampMs();

    UploadJob job = log.createJob();
    LogExpiry expiry = LogExpiry.planExpiry(store, job.topic(), job.log(), beforeMs);
    expiry.keepRequestIds();
    expiry.deleteObjects();

    assertThat(expiry.getOffset())
        .isBetween(800L, 840L)
        .isEqualTo(listNames(1).getFirst().firstOffset());
    assertThat(scanLog(ScanRange.ALL)).hasSize((int) (900 - expiry.getOffset()));
    assertThat(listProblems()).isEmpty();
    assertAllIds();
    assertThatThrownBy(
            () -> RestorePlanner.planLog(openLog(), log.batches.get(100).getTimestampMs()))
        .hasMessageContaining("have expired");
  }

  @Test
  void namesADamagedLastObjectUnlessTheRestoreEndsBeforeIt() {
    log.appendBatches(100);
    log.uploadAll(store);
    String key = listNames(1).getLast().formatKey();
    replaceObject(key, bytes -> flipBit(bytes, 20));

    assertThatThrownBy(() -> RestorePlanner.planLog(openLog(), Long.MAX_VALUE))
        .hasMessageContaining(key);
    assertThat(RestorePlanner.planLog(openLog(), log.batches.get(5).getTimestampMs()).end())
        .isEqualTo(new LogPosition(1, 15));
  }

  /** The copies of a compaction precede its trim, but the status can show the trim first. */
  @Test
  void restoresCheckpointsFromBeforeATrimWhoseCopiesAreNotArchived() {
    log.topicName = TopicNames.CHECKPOINTS;
    var location = new LogLocation(TopicNames.CHECKPOINTS, ModelLog.LOCATION.topicId(), 0);
    log.appendBatches(10);
    log.uploadAll(store);
    log.appendBatches(1);
    log.trimOffset = 30;
    UploadJob job = log.createJob();
    log.appendBatches(100);

    log.runJob(store, job);

    ArchivedLog archive = ArchivedLog.openHistory(store, location, 1);
    assertThat(ArchiveEnds.findEnd(archive, List.of()).trimOffset()).isEqualTo(30);
    store.deleteObject(archive.findLastName().formatKey());
    assertThat(archive.findLastName().firstOffset()).isGreaterThanOrEqualTo(30);
    assertThat(ArchiveEnds.findEnd(archive, List.of()).trimOffset()).isZero();
  }

  @Test
  void reportsADamagedSummaryOfExpiredObjects() {
    log.objectBytes = 2_000;
    log.appendBatches(300);
    log.uploadAll(store);
    log.trimOffset = log.getEndOffset() - 1;
    UploadJob job = log.createJob();
    LogExpiry expiry = LogExpiry.planExpiry(store, job.topic(), job.log(), Long.MAX_VALUE);
    expiry.keepRequestIds();
    expiry.deleteObjects();
    String key =
        store.listKeys(IdSummary.formatDirectory(ModelLog.LOCATION, 1), "", 1000).getLast();
    replaceObject(key, bytes -> flipBit(bytes, 10));

    assertThat(listProblems()).singleElement().asString().contains(key);
  }

  @Test
  void refusesATimeBeforeTheArchiveHasAllCheckpoints() {
    log.topicName = TopicNames.CHECKPOINTS;
    log.appendBatches(20);
    log.trimOffset = log.archiveStartOffset = 30;
    log.uploadAll(store);
    log.appendBatches(5);
    log.uploadAll(store);

    for (int batchIndex : List.of(5, 15)) {
      assertThatThrownBy(() -> checkCheckpoints(batchIndex)).hasMessageContaining("never archived");
    }
    checkCheckpoints(22);

    log.trimOffset = 66;
    log.appendBatches(5);
    log.uploadAll(store);
    ExpiryMarkers.storeMarker(store, log.createJob().getLocation(), 60);
    assertThatThrownBy(() -> checkCheckpoints(22)).hasMessageContaining("have expired");
    checkCheckpoints(30);
  }

  @Test
  void refusesACompactedLogWithoutTheSnapshotAtItsStart() {
    log.appendBatches(20);
    log.trimOffset = log.archiveStartOffset = 30;
    log.uploadAll(store);

    for (long untilMs : List.of(log.batches.get(5).getTimestampMs(), Long.MAX_VALUE)) {
      var planner =
          new SnapshotRestorePlanner(
              openLog(), RestorePlanner.planLog(openLog(), untilMs), log.createJob().topic());
      assertThatThrownBy(() -> planner.planLog(null, untilMs))
          .hasMessageContaining("below offset=30");
    }
  }

  @Test
  void findsNoConflictInAGapAtTheEndOfTheCheckpoints() {
    log.topicName = TopicNames.CHECKPOINTS;
    log.appendBatches(5);
    log.uploadAll(store);
    ModelLog restored = log.copyLog(2);
    restored.topicName = TopicNames.CHECKPOINTS;
    log.appendGap(1000);
    log.uploadAll(store);
    restored.uploadAll(store);

    ArchivedLog selected =
        HistorySelector.selectHistory(store, log.createJob().getLocation(), Set.of());
    assertThat(selected.getHistory().historyId()).isEqualTo(2);
  }

  @Test
  void selectsTheTopicAndTheSettingsOfTheRestoredTime() {
    storeSettings(1, 1000, 0, 1100);
    storeSettings(1, 1000, 60_000, 2000);
    storeSettings(1, 3000, 60_000, 3100);
    storeSettings(2, 4000, 0, 4100);
    storeSettings(2, 6000, 0, 6100);
    List<RestoreSource> sources = RestoreSource.listSources(List.of(store), "events");

    assertThat(List.of(500L, 3500L, 5000L, Long.MAX_VALUE))
        .map(untilMs -> RestoreSource.selectSource(sources, untilMs).topic().topicId())
        .containsExactly(1L, 1L, 2L, 2L);
    assertThat(List.of(500L, 1500L, 2500L))
        .map(untilMs -> sources.getLast().readSettings(List.of(store), untilMs).retentionMs())
        .containsExactly(0L, 0L, 60_000L);
  }

  @Test
  void changesTheHashOfTheEndsOnlyWithANewObject() {
    TopicDescriptor topic = log.createJob().topic();
    var hashes = new HashSet<>(List.of(ArchiveGrowth.hashEnds(store, topic)));
    for (int count = 2; count < 5; count++) {
      log.appendBatches(1);
      log.uploadAll(store);
      hashes.add(ArchiveGrowth.hashEnds(store, topic));
      log.historyId++;
      log.uploadAll(store);
      hashes.add(ArchiveGrowth.hashEnds(store, topic));
      assertThat(hashes).hasSize(count);
    }
  }

  @Test
  void findsTheSummaryOfAnExpiryInAHistoryWithoutObjects() {
    for (int index = 0; index < 2; index++) {
      log.appendBatches(3);
      log.uploadAll(store);
    }
    store.deleteObjects(store.listKeys(IdSummary.formatDirectory(ModelLog.LOCATION, 1), "", 10));
    log.trimOffset = 17;
    log.historyId = 2;
    log.uploadAll(store);
    assertThat(expireEntries(Long.MAX_VALUE)).isEqualTo(9);
    log.historyId = 3;
    log.uploadAll(store);

    assertAllIds();
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void selectsTheFormerArchiveUntilTheNewOneHasItsBacklog() {
    log.appendBatches(3);
    ModelLog moved = log.copyLog(2);
    var newStore = new MemoryObjectStore();
    moved.uploadAll(newStore);
    log.appendBatches(3);
    moved.archiveTimeMs = log.batches.getLast().getTimestampMs();
    log.uploadAll(store);
    var former = new RestoreSource(store, log.createJob().topic());
    var latest = new RestoreSource(newStore, moved.createJob().topic());
    assertThat(RestoreSource.selectArchive(List.of(latest, former), Long.MAX_VALUE))
        .isSameAs(former);

    moved.appendGap(1000);
    moved.uploadAll(newStore);
    assertThat(RestoreSource.selectArchive(List.of(latest, former), Long.MAX_VALUE))
        .isSameAs(latest);
  }

  @Test
  void selectsTheFormerArchiveForATimeBeforeATrimAndAMove() {
    log.appendBatches(3);
    long untilMs = log.batches.getLast().getTimestampMs() + 5;
    log.appendBatches(3);
    log.uploadAll(store);
    ModelLog moved = log.copyLog(2);
    moved.trimOffset = moved.archiveStartOffset = moved.archivedOffset = 6;
    moved.digest = "";
    moved.archiveTimeMs = log.batches.getLast().getTimestampMs() + 5;
    moved.appendBatches(1);
    var newStore = new MemoryObjectStore();
    moved.uploadAll(newStore);
    var former = new RestoreSource(store, log.createJob().topic());
    var latest = new RestoreSource(newStore, moved.createJob().topic());

    assertThat(RestoreSource.selectArchive(List.of(latest, former), untilMs)).isSameAs(former);
    assertThat(RestoreSource.selectArchive(List.of(latest, former), moved.archiveTimeMs + 1))
        .isSameAs(latest);
  }

  @Test
  void selectsAnArchiveWithTheEntriesBetweenTwoMoves() {
    log.appendBatches(3);
    log.uploadAll(store);
    log.trimOffset = 6;
    var secondStore = new MemoryObjectStore();
    ModelLog second = moveArchive(log, 2, secondStore);
    long untilMs = second.batches.getLast().getTimestampMs() + 1;
    var thirdStore = new MemoryObjectStore();
    moveArchive(second, 3, thirdStore);
    List<RestoreSource> archives =
        RestoreSource.listSources(List.of(store, secondStore, thirdStore), "events");

    assertThat(RestoreSource.selectArchive(archives, untilMs).store()).isSameAs(thirdStore);
  }

  @Test
  void readsTheSettingsFromTheArchiveOfTheRestoredTime() {
    storeSettings(1, 1000, 0, 1100);
    var newStore = new MemoryObjectStore();
    var archive = new ArchiveSettings("s3://new", 2, 3000, List.of(0L), List.of(), false);
    TopicDescriptor moved =
        new TopicDescriptor("events", 1, List.of(0), 3, 2, 0, 60_000).withArchive(archive);
    StoredTopic.storeTopic(newStore, moved, 3100);
    var source = new RestoreSource(newStore, moved);

    assertThat(List.of(500L, 2000L, 4000L))
        .map(untilMs -> source.readSettings(List.of(store, newStore), untilMs).retentionMs())
        .containsExactly(0L, 0L, 60_000L);
  }

  @Test
  void refusesToChooseBetweenArchivesThatTwoClustersHaveWritten() {
    log.appendBatches(3);
    ModelLog production = log.copyLog(3);
    var drillStore = new MemoryObjectStore();
    moveArchive(log, 2, drillStore);
    production.appendBatches(1);
    production.uploadAll(store);
    List<RestoreSource> archives = RestoreSource.listSources(List.of(store, drillStore), "events");

    assertThatThrownBy(() -> RestoreSource.selectArchive(archives, Long.MAX_VALUE))
        .hasMessageContainingAll("two clusters", "--history 3", "--history 2");
  }

  /** Continues {@code source} with one batch, in a history that starts at its trim offset. */
  private static ModelLog moveArchive(ModelLog source, long historyId, MemoryObjectStore target) {
    ModelLog moved = source.copyLog(historyId);
    moved.archiveStartOffset = moved.archivedOffset = moved.trimOffset;
    moved.digest = "";
    moved.archiveTimeMs = moved.createJob().timeMs();
    moved.appendBatches(1);
    moved.uploadAll(target);
    return moved;
  }

  @Test
  void keepsTheLastEntryBeforeTheTimeOfAnExpiry() {
    for (int index = 0; index < 3; index++) {
      log.appendBatches(1);
      log.uploadAll(store);
    }
    log.trimOffset = 8;
    long beforeMs = log.batches.getLast().getTimestampMs() - 5;

    assertThat(expireEntries(beforeMs)).isEqualTo(3);
    assertThat(RestorePlanner.planLog(openLog(), beforeMs + 1).end().offset()).isEqualTo(6);
  }

  @Test
  void selectsAHistoryWhoseLastObjectIsDamaged() {
    log.appendBatches(2);
    log.uploadAll(store);
    ModelLog repaired = log.copyLog(2);
    log.appendBatches(1);
    repaired.appendBatches(1);
    repaired.uploadAll(store);
    log.uploadAll(store);
    replaceObject(listNames(2).getLast().formatKey(), bytes -> Arrays.copyOf(bytes, 10));

    assertThat(openLog().getHistory().historyId()).isEqualTo(2);
  }

  @Test
  void storesTheHighestLogIdWithTheCheckpoints() {
    log.topicName = TopicNames.CHECKPOINTS;
    for (int logId : List.of(3, 16_387, 5)) {
      log.highestLogId = logId;
      log.uploadAll(store);
    }

    assertThat(LogIdMarkers.readHighestLogId(store)).isEqualTo(16_387);
  }

  @Test
  void endsTheCheckpointsBeforeAnOmittedEntryDespiteClockSkew() {
    log.appendBatches(2);
    log.uploadAll(store);
    long timeMs = log.batches.getFirst().getTimestampMs();

    assertThat(List.of(timeMs - 5000, timeMs - 500, timeMs, timeMs + 11))
        .map(untilMs -> RestorePlanner.findCheckpointUntilMs(openLog(), untilMs))
        .containsExactly(timeMs - 5000, timeMs - 2000, timeMs - 2000, timeMs + 11);
  }

  @Test
  void restoresNoSnapshotThatWasMadeAfterTheTime() {
    log.appendBatches(3);
    log.uploadAll(store);
    long untilMs = log.batches.getLast().getTimestampMs() + 1;
    var snapshots = new ModelLog();
    snapshots.topicName = TopicNames.formatSnapshotTopic(log.topicName);
    for (int offset = 0; offset < 2; offset++) {
      var manifest = new SnapshotManifest(offset, offset, 8, 0, untilMs - 1 + offset, 0, 0, false);
      var page =
          new SnapshotPage(
              manifest, SnapshotPage.Bounds.NONE, SnapshotPage.NO_RECORD, ByteBuffer.allocate(0));
      var batch = new ByteArrayOutputStream();
      batch.writeBytes(new byte[RecordBatch.HEADER_BYTES]);
      batch.writeBytes(page.encodeEntry(offset, 1));
      snapshots.batches.add(
          RecordBatch.sealBatch(batch.toByteArray(), 1, 1, offset, manifest.timeMs()));
    }
    snapshots.uploadAll(store);

    var planner =
        new SnapshotRestorePlanner(
            openLog(), RestorePlanner.planLog(openLog(), untilMs), log.createJob().topic());
    ArchivedLog archive = ArchivedLog.openHistory(store, snapshots.createJob().getLocation(), 1);
    assertThat(planner.planLog(archive, untilMs).end().offset()).isEqualTo(1);
    assertThat(planner.planLog(archive, Long.MAX_VALUE).end().offset()).isEqualTo(2);
  }

  @Test
  @ExpectedFailure(bug = "offline-objects", message = "failure of the expiry")
  void expiresObjectsWhoseBoundaryIsOffline() {
    for (int index = 0; index < 8; index++) {
      log.appendBatches(1);
      log.uploadAll(store);
    }
    log.trimOffset = log.getEndOffset() - 1;
    long beforeMs = log.batches.get(3).getTimestampMs();
    listNames(1).subList(0, 5).forEach(name -> store.setOffline(name.formatKey()));

    Throwable failure = catchThrowable(() -> expireEntries(beforeMs));

    if (failure != null) {
      assertThat(failure).hasMessageContaining("is offline");
    }
    assertThat(failure).as("failure of the expiry").isNull();
    assertThat(listNames(1)).hasSizeLessThan(8);
  }

  private long expireEntries(long beforeMs) {
    UploadJob job = log.createJob();
    LogExpiry expiry = LogExpiry.planExpiry(store, job.topic(), job.log(), beforeMs);
    expiry.keepRequestIds();
    expiry.deleteObjects();
    return expiry.getOffset();
  }

  private void storeSettings(long topicId, long changeTimeMs, long retentionMs, long timeMs) {
    var archive =
        new ArchiveSettings("s3://bucket", 1, changeTimeMs, List.of(0L), List.of(), false);
    var topic = new TopicDescriptor("events", topicId, List.of(0), 3, 2, 0, retentionMs);
    StoredTopic.storeTopic(store, topic.withArchive(archive), timeMs);
  }

  /** Plans the restore of the first {@code batchCount} batches. */
  private void checkCheckpoints(int batchCount) {
    ArchivedLog archive = ArchivedLog.openHistory(store, log.createJob().getLocation(), 1);
    long untilMs = log.batches.get(batchCount - 1).getTimestampMs() + 1;
    RestorePlanner.checkCheckpoints(archive, RestorePlanner.planLog(archive, untilMs), 0);
  }

  private void assertAllIds() {
    assertThat(
            readAllIds(/* exact= */ true).stream()
                .flatMap(ids -> ids.clients().stream())
                .flatMapToLong(client -> Arrays.stream(client.bounds()))
                .distinct()
                .sorted())
        .isEqualTo(LongStream.range(0, log.getEndOffset()).boxed().toList());
  }

  private List<ArchivedIds> readAllIds(boolean exact) {
    var parts = new ArrayList<ArchivedIds>();
    for (long offset = log.getEndOffset();
        offset > 0;
        offset = parts.getLast().range().fromOffset()) {
      parts.add(ArchivedRequestIds.readIds(openLog(), new OffsetRange(0, offset), exact));
    }
    assertThat(parts).allMatch(ids -> ids.corruptRanges().isEmpty());
    return parts;
  }
}
