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
import io.chainlog.cluster.TopicConfig;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.compaction.LogCompactor.Step;
import io.chainlog.testkit.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class LogCompactorTest {
  private static final LogName LOG = new LogName("tariffs", 0);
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
    assertThat(readOffsets()).hasSizeBetween(18, 20).contains(0L, 19L, 21L).isSorted();
  }

  @Test
  @ExpectedFailure(bug = "snapshot-loss-unreported", message = "failure of a later read")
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
