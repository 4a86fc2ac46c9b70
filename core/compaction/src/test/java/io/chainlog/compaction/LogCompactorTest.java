package io.chainlog.compaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.chainlog.client.Destination;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.client.snapshot.CompactedLogReader;
import io.chainlog.client.snapshot.SnapshotLog;
import io.chainlog.client.snapshot.SnapshotManifest;
import io.chainlog.client.snapshot.SnapshotPage;
import io.chainlog.cluster.TopicConfig;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.compaction.LogCompactor.Step;
import io.chainlog.protocol.CompactedOffsetMessage;
import io.chainlog.protocol.LogGap;
import io.chainlog.protocol.LostEndMessage;
import io.chainlog.protocol.LostRangeMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LogCompactorTest {
  private record Content(List<Long> offsets, List<Long> lostOffsets) {}

  private static final LogName LOG = new LogName("tariffs", 0);
  private static final LogName SNAPSHOT_LOG = new LogName("tariffs~snapshot", 0);
  private static final long HOUR_MS = TimeUnit.HOURS.toMillis(1);

  private final MemoryCluster cluster =
      new MemoryCluster(
          new TopicDescriptor(LOG.topic(), 1, List.of(0), 3, 2, 0, 0)
              .withConfig(TopicConfig.createChanges(Map.of("cleanup.policy", "compact"))));
  private final Random random = new Random(1);
  private final CompactedLogReader reader = new CompactedLogReader(cluster);
  private final LogCompactor compactor =
      new LogCompactor(cluster, new CompactionResources(300, 10_000, random::nextLong));

  @Test
  void keepsTheLatestOffsetOfMoreKeysThanItsMemoryHolds() {
    changeSetting("min.cleanable.dirty.ratio", "0");
    var latestOffsets = new HashMap<String, Long>();
    for (int index = 0; index < 3000; index++) {
      String key = "key-" + random.nextInt(1000);
      latestOffsets.put(key, appendValue(key, random.nextInt(700)));
    }

    compactAfter(HOUR_MS);

    List<Long> expected = latestOffsets.values().stream().sorted().toList();
    assertThat(readOffsets()).isEqualTo(expected);
    for (int probe = 0; probe < 200; probe++) {
      long offset = random.nextInt(3000);
      assertThat(reader.readEntries(LOG, offset, 1).join().entries().getFirst().getOffset())
          .isEqualTo(expected.stream().filter(kept -> kept >= offset).findFirst().orElseThrow());
    }
  }

  @Test
  void waitsForTheMinimumLagAndForBytesInProportionToTheSnapshot() {
    changeSetting("segment.bytes", "1000");
    appendKeys(20);
    assertThat(runStep()).isEqualTo(Step.NOTHING);
    compactAfter(300_000);
    assertThat(cluster.log.startOffset).isEqualTo(19);

    appendKeys(15);
    compactAfter(HOUR_MS);
    assertThat(cluster.log.startOffset).isEqualTo(19);
    appendKeys(20);
    compactAfter(300_000);
    assertThat(readOffsets()).isEqualTo(LongStream.range(35, 55).boxed().toList());
  }

  @Test
  void appliesTheAgeLimitOnlyUnderCompactAndDelete() {
    cluster.topic = cluster.topic.withRetention(0, 5 * HOUR_MS);
    appendKeys(3);
    compactAfter(10 * HOUR_MS);
    assertThat(readOffsets()).containsExactly(0L, 1L, 2L);

    appendValue("recent", 1);
    appendValue("last", 1);
    changeSetting("cleanup.policy", "compact,delete");
    compactAfter(HOUR_MS);
    assertThat(readOffsets()).containsExactly(3L, 4L);
  }

  @Test
  void commitsNoSnapshotWithOutdatedSettings() {
    changeSetting("cleanup.policy", "compact,delete");
    TopicDescriptor outdated = cluster.topic.withRetention(0, 1);
    appendKeys(3);
    cluster.timeMs += HOUR_MS;

    assertThatThrownBy(() -> compactor.runStep(outdated, 0, compactor.fetchRevision()))
        .hasMessageContaining("have changed");
    compactAfter(0);
    assertThat(readOffsets()).containsExactly(0L, 1L, 2L);
  }

  @Test
  void keepsAllRecordsWhenTheManifestIsLost() {
    appendKeys(20);
    compactAfter(HOUR_MS);
    cluster.snapshots.loseRange(cluster.snapshots.endOffset - 1, cluster.snapshots.endOffset);

    assertThatThrownBy(this::readOffsets).hasMessageContaining("accepted their loss");
    assertThat(runStep()).isEqualTo(Step.RECOVERED_SNAPSHOT);
    assertThat(readOffsets()).hasSize(20);
  }

  @Test
  void losesOnlyTheRecordsOfALostPageAndOfALostRange() {
    appendKeys(20);
    compactAfter(HOUR_MS);
    appendValue("lost", 1);
    appendValue("kept", 1);
    cluster.log.loseRange(20, 21);
    cluster.snapshots.loseRange(3, 4);

    assertThatThrownBy(this::readOffsets).hasMessageContaining("accepted their loss");
    compactAfter(HOUR_MS);
    Content content = readContent();
    assertThat(content.offsets()).hasSizeBetween(18, 20).contains(0L, 19L, 21L).isSorted();
    assertThat(content.lostOffsets()).contains(20L);
    assertEachOffsetIsReadOrReported(content, 22);
  }

  @Test
  void reportsALostPageAfterTheNextCompaction() {
    appendKeys(20);
    compactAfter(HOUR_MS);
    cluster.snapshots.loseRange(3, 4);
    compactAfter(HOUR_MS);

    assertThat(catchThrowable(this::readOffsets))
        .as("failure of a later read")
        .isNotNull()
        .hasMessageContaining("accepted their loss");
  }

  /** Pages of snapshots that were complete, but not yet followed by a trim, can be lost too. */
  @Test
  void reportsEveryMissingOffsetAfterRandomLossesOfPages() {
    changeSetting("max.compaction.lag.ms", "0");
    for (int round = 0; round < 300; round++) {
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        appendValue("key-" + cluster.log.endOffset, random.nextInt(500));
      }
      cluster.timeMs += HOUR_MS;
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        var _ = runStep();
      }
      MemoryCluster.MemoryLog pages = cluster.snapshots;
      if (random.nextInt(3) == 0 && pages.endOffset > pages.startOffset) {
        long offset =
            random.nextBoolean()
                ? random.nextLong(pages.startOffset, pages.endOffset)
                : Math.max(pages.startOffset, pages.endOffset - random.nextInt(1, 4));
        pages.loseRange(offset, Math.min(pages.endOffset, offset + random.nextInt(1, 4)));
      }
      compactAfter(0);

      assertEachOffsetIsReadOrReported(readContent(), cluster.log.endOffset);
    }
    assertThat(readContent().offsets()).hasSizeGreaterThan(200);
  }

  @Test
  void reportsNoLossForPagesOfAnUntrimmedSnapshot() {
    appendKeys(20);
    appendValue("key-18", 1);
    appendValue("key-19", 1);
    compactAfter(HOUR_MS);
    long commitPageOffset = cluster.snapshots.endOffset - 1;
    changeSetting("max.compaction.lag.ms", "0");
    appendValue("last", 1);
    cluster.timeMs += HOUR_MS;
    assertThat(runStep()).isEqualTo(Step.SNAPSHOT);
    cluster.snapshots.loseRange(commitPageOffset, commitPageOffset + 3);

    compactAfter(0);

    assertThat(readOffsets()).hasSize(21);
  }

  @Test
  void keepsALostEndAndFindsItByTime() {
    appendKeys(3);
    cluster.log.endOffset = 1000;
    cluster.log.gaps.add(new LogGap(3, 1000, LogGap.Kind.END));
    cluster.timeMs += HOUR_MS;
    long searchedTimeMs = cluster.timeMs - 1;
    appendValue("later", 1);
    compactAfter(300_000);

    assertThat(cluster.log.startOffset).isEqualTo(1000);
    assertThatThrownBy(this::readOffsets)
        .hasMessageContaining(LostEndMessage.formatMessage(3, 1000));
    var referral =
        new IllegalStateException(new CompactedOffsetMessage(1000, 1000).formatMessage());
    assertThat(
            reader.continueSearch(LOG, referral, bounds -> bounds.timestampMs() >= searchedTimeMs))
        .isCompletedWithValue(3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonsUntrimmedSnapshotThatEndsInALostEnd(boolean hasPreviousSnapshot) {
    changeSetting("max.compaction.lag.ms", "0");
    appendKeys(2);
    appendValue("last", 1);
    if (hasPreviousSnapshot) {
      compactAfter(HOUR_MS);
    }
    appendValue("lost", 1);
    appendValue("key-1", 1);
    cluster.timeMs += HOUR_MS;
    assertThat(runStep()).isEqualTo(Step.SNAPSHOT);
    cluster.log.entries.tailMap(3L).clear();
    cluster.log.gaps.add(new LogGap(3, 1000, LogGap.Kind.END));
    cluster.log.endOffset = 1000;

    assertThat(reader.readEntries(LOG, 1, 1).join().entries().getFirst().getOffset()).isEqualTo(1);
    appendValue("later", 1);
    compactAfter(HOUR_MS);

    assertThat(cluster.log.startOffset).isEqualTo(1000);
    assertThat(reader.readEntries(LOG, 0, 10).join().entries())
        .map(LogEntry::getOffset)
        .containsExactly(0L, 1L, 2L);
    assertThatThrownBy(() -> reader.readEntries(LOG, 3, 1).join())
        .hasMessageContaining(LostEndMessage.formatMessage(3, 1000));
  }

  @Test
  void abandonsTheFirstSnapshotOfALogThatDoesNotStartAtZero() {
    cluster.snapshots.startOffset = 5000;
    cluster.snapshots.endOffset = 5000;
    abandonsUntrimmedSnapshotThatEndsInALostEnd(/* hasPreviousSnapshot= */ false);
  }

  /** A restore from the archive gives both logs a lost end, and can precede the last trim. */
  @Test
  void keepsUntrimmedSnapshotIfBothLogsHaveALaterLostEnd() {
    changeSetting("max.compaction.lag.ms", "0");
    appendKeys(2);
    appendValue("last", 1);
    compactAfter(HOUR_MS);
    appendValue("key-0", 1);
    appendValue("key-1", 1);
    cluster.timeMs += HOUR_MS;
    assertThat(runStep()).isEqualTo(Step.SNAPSHOT);
    for (var log : List.of(cluster.log, cluster.snapshots)) {
      log.gaps.add(new LogGap(log.endOffset, 1000, LogGap.Kind.END));
      log.endOffset = 1000;
    }

    assertThat(reader.readEntries(LOG, 0, 1).join().entries())
        .map(entry -> new String(entry.getKey(), UTF_8))
        .containsExactly("last");
  }

  /**
   * The disks have returned to an image, and only the snapshot log was recovered from the archive.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonsUntrimmedSnapshotThatALostEndOfItsOwnLogFollows(boolean hasPreviousSnapshot) {
    changeSetting("max.compaction.lag.ms", "0");
    appendKeys(2);
    appendValue("last", 1);
    if (hasPreviousSnapshot) {
      compactAfter(HOUR_MS);
    }
    appendValue("key-0", 1);
    appendValue("key-1", 1);
    cluster.timeMs += HOUR_MS;
    assertThat(runStep()).isEqualTo(Step.SNAPSHOT);
    cluster.log.entries.tailMap(3L).clear();
    cluster.log.endOffset = 3;
    cluster.snapshots.gaps.add(new LogGap(cluster.snapshots.endOffset, 1000, LogGap.Kind.END));
    cluster.snapshots.endOffset = 1000;

    appendValue("new", 1);
    appendValue("newest", 1);
    compactAfter(HOUR_MS);

    assertThat(cluster.log.startOffset).isEqualTo(4);
    assertThat(reader.readEntries(LOG, 0, 10).join().entries())
        .map(entry -> new String(entry.getKey(), UTF_8))
        .containsExactly("key-0", "key-1", "last", "new");
  }

  @Test
  void abandonsUntrimmedSnapshotIfItsLogHasAssignedItsOffsetsAgainBeforeALostEnd() {
    changeSetting("max.compaction.lag.ms", "0");
    appendKeys(2);
    appendValue("last", 1);
    compactAfter(HOUR_MS);
    appendValue("key-0", 1);
    appendValue("key-1", 1);
    cluster.timeMs += HOUR_MS;
    assertThat(runStep()).isEqualTo(Step.SNAPSHOT);
    cluster.log.entries.tailMap(3L).clear();
    cluster.log.endOffset = 3;
    cluster.timeMs += 2_000;
    appendValue("new", 1);
    appendValue("newest", 1);
    for (var log : List.of(cluster.log, cluster.snapshots)) {
      log.gaps.add(new LogGap(log.endOffset, 1000, LogGap.Kind.END));
      log.endOffset = 1000;
    }

    appendValue("after-gap", 1);
    compactAfter(HOUR_MS);

    assertThat(reader.readEntries(LOG, 0, 10).join().entries())
        .map(entry -> new String(entry.getKey(), UTF_8))
        .startsWith("key-0", "key-1", "last", "new");
  }

  @Test
  void abandonsUntrimmedSnapshotWithAnEntryOfALostRange() {
    changeSetting("max.compaction.lag.ms", "0");
    appendKeys(3);
    compactAfter(HOUR_MS);
    appendValue("key-0", 1);
    appendValue("last", 1);
    cluster.timeMs += HOUR_MS;
    assertThat(runStep()).isEqualTo(Step.SNAPSHOT);
    cluster.log.loseRange(3, 4);

    assertThat(reader.readEntries(LOG, 0, 1).join().entries().getFirst().getOffset()).isZero();
    compactAfter(HOUR_MS);

    assertThat(cluster.log.startOffset).isEqualTo(4);
    assertThat(readContent()).isEqualTo(new Content(List.of(0L, 1L, 2L, 4L), List.of(3L)));
  }

  @Test
  void keepsTrimmedSnapshotAfterTheTrimOffsetOfALostLogIsForgotten() {
    changeSetting("max.compaction.lag.ms", "0");
    appendKeys(3);
    compactAfter(HOUR_MS);
    appendValue("last", 1);
    compactAfter(HOUR_MS);
    cluster.log.entries.clear();
    cluster.log.startOffset = 0;
    cluster.log.gaps.add(new LogGap(0, 1000, LogGap.Kind.END));
    cluster.log.endOffset = 1000;

    assertThat(runStep()).isEqualTo(Step.TRIM);
    assertThat(reader.readEntries(LOG, 0, 10).join().entries()).hasSize(3);
  }

  @Test
  void reportsALossUntilItIsClearedAndALaterOneAgain() {
    changeSetting("min.cleanable.dirty.ratio", "0");
    appendKeys(20);
    cluster.log.loseRange(5, 7);
    compactAfter(HOUR_MS);
    appendKeys(20);
    compactAfter(HOUR_MS);
    assertThat(readContent().lostOffsets()).containsExactly(5L, 6L);

    SnapshotManifest manifest = SnapshotLog.fetchState(cluster, LOG).join().manifest();
    var page =
        new SnapshotPage(
            manifest.withLossesCleared(),
            SnapshotPage.Bounds.NONE,
            SnapshotPage.NO_RECORD,
            ByteBuffer.allocate(0));
    cluster.appendGroup(SNAPSHOT_LOG, page.encodeEntry(cluster.snapshots.endOffset, 1)).join();
    assertThat(readOffsets()).isEqualTo(LongStream.range(20, 40).boxed().toList());

    appendKeys(3);
    cluster.log.loseRange(41, 42);
    compactAfter(300_000);
    assertThat(cluster.log.startOffset).isEqualTo(42);
    assertThat(readContent().lostOffsets()).containsExactly(41L);
  }

  @Test
  void removesALossWithTheAgeLimit() {
    changeSetting("cleanup.policy", "compact,delete");
    cluster.topic = cluster.topic.withRetention(0, 5 * HOUR_MS);
    appendKeys(3);
    cluster.log.loseRange(0, 2);
    compactAfter(HOUR_MS);
    assertThat(readContent().lostOffsets()).containsExactly(0L, 1L);

    compactAfter(5 * HOUR_MS);

    assertThat(readOffsets()).containsExactly(2L);
  }

  private static void assertEachOffsetIsReadOrReported(Content content, long endOffset) {
    assertThat(Stream.concat(content.offsets().stream(), content.lostOffsets().stream()).sorted())
        .isEqualTo(LongStream.range(0, endOffset).boxed().toList());
  }

  private Content readContent() {
    var content = new Content(new ArrayList<>(), new ArrayList<>());
    for (long offset = 0; offset < cluster.log.endOffset; ) {
      var read = reader.readEntries(LOG, offset, 7);
      if (read.isCompletedExceptionally()) {
        String message = read.exceptionNow().getMessage();
        offset = LostRangeMessage.parseNextOffset(message);
        LongStream.range(LostRangeMessage.parseFirstOffset(message), offset)
            .forEach(content.lostOffsets()::add);
      } else {
        read.join().entries().forEach(entry -> content.offsets().add(entry.getOffset()));
        offset = content.offsets().getLast() + 1;
      }
    }
    return content;
  }

  private void changeSetting(String key, String value) {
    cluster.topic =
        cluster.topic.withConfig(
            cluster.topic.config().applyChanges(TopicConfig.createChanges(Map.of(key, value))));
  }

  private void appendKeys(int keyCount) {
    for (int index = 0; index < keyCount; index++) {
      appendValue("key-" + index, 200);
    }
  }

  private long appendValue(String key, int byteCount) {
    NewEntry entry = NewEntry.of(Destination.ofKey(LOG.topic(), key), new byte[byteCount]);
    return cluster.appendGroup(LOG, entry.withRequestId(0).encodeEntry("w".getBytes(UTF_8))).join();
  }

  private Step runStep() {
    return compactor.runStep(cluster.topic, 0, compactor.fetchRevision());
  }

  private void compactAfter(long delayMs) {
    cluster.timeMs += delayMs;
    for (int stepCount = 0; runStep() != Step.NOTHING; stepCount++) {
      assertThat(stepCount).isLessThan(100);
    }
  }

  private List<Long> readOffsets() {
    var offsets = new ArrayList<Long>();
    for (long offset = 0; offset < cluster.log.endOffset; offset = offsets.getLast() + 1) {
      reader.readEntries(LOG, offset, 7).join().entries().stream()
          .map(LogEntry::getOffset)
          .forEach(offsets::add);
    }
    return offsets;
  }
}
