package io.chainlog.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.read.ScanRange;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.MemoryObjectStore;
import io.chainlog.archive.upload.LogUploader;
import io.chainlog.client.LogEntry;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ArchiveReadTest extends ArchiveFixture {
  @Test
  void selectsTheSameEntriesAsAFilterOfTheLog() {
    log.appendBatches(200);
    log.appendGap(Integer.MAX_VALUE);
    log.appendGap(1000);
    log.appendBatches(200);
    log.uploadAll(store);
    List<LogEntry> entries = log.listEntries();
    var random = new Random(1);
    for (int round = 0; round < 300; round++) {
      long fromTimeMs = random.nextBoolean() ? 0 : random.nextLong(999_900, 1_004_100);
      var range =
          new ScanRange(
              random.nextBoolean()
                  ? ScanRange.OLDEST
                  : entries.get(random.nextInt(entries.size())).getOffset(),
              fromTimeMs,
              random.nextBoolean() ? Long.MAX_VALUE : random.nextLong(999_900, 1_004_100),
              random.nextBoolean() ? null : ("key-" + random.nextInt(55)).getBytes(UTF_8));
      List<LogEntry> expected =
          entries.stream()
              .filter(entry -> entry.getOffset() >= range.fromOffset())
              .filter(entry -> entry.getTimestampMs() >= range.fromTimeMs())
              .filter(entry -> entry.getTimestampMs() < range.toTimeMs())
              .filter(entry -> range.key() == null || Arrays.equals(range.key(), entry.getKey()))
              .toList();
      assertThat(scanLog(range)).as("round %d", round).isEqualTo(formatEntries(expected));
    }
  }

  @Test
  void reportsAGapThatMayHaveHeldEntriesOfTheTimeRange() {
    log.appendBatches(1);
    log.appendGap(10);
    log.uploadAll(store);
    log.appendBatches(2);
    log.uploadAll(store);
    long timeMs = log.listEntries().get(3).getTimestampMs();

    assertThat(scanLog(new ScanRange(ScanRange.OLDEST, timeMs - 1, Long.MAX_VALUE, null)))
        .hasSize(6);
    assertThat(gaps).containsExactly(new OffsetRange(3, 13));
  }

  @Test
  void refusesOffsetsOutsideTheArchive() {
    log.appendBatches(2);
    log.uploadAll(store);

    assertThat(scanLog(new ScanRange(6, 0, Long.MAX_VALUE, null))).isEmpty();
    assertThatThrownBy(() -> scanLog(new ScanRange(7, 0, Long.MAX_VALUE, null)))
        .hasMessageContaining("range 0 to 6");
  }

  /** A log has 2,300 events of 1 KB a second, and a parcel one event a minute. */
  @Test
  void readsUnderOnePercentOfTheBytesForOneKey() {
    log.objectBytes = LogUploader.DEFAULT_OBJECT_BYTES;
    for (int index = 0; index < 1400; index++) {
      log.appendBatch(100, offset -> "parcel-" + offset % 138_000, 1024);
    }
    log.uploadAll(store);
    long uploadBytes = store.getReadByteCount();

    assertThat(
            scanLog(new ScanRange(ScanRange.OLDEST, 1, Long.MAX_VALUE, "parcel-9".getBytes(UTF_8))))
        .hasSize(2);
    assertThat(store.getReadByteCount() - uploadBytes)
        .isLessThan(RecordBatch.countBytes(log.batches) / 100);
  }

  @Test
  void detectsEveryFlippedBitAndEveryTruncation() {
    log.appendBatches(2);
    log.uploadAll(store);
    String key = listNames(1).getFirst().formatKey();
    byte[] original = store.readSuffix(key, Integer.MAX_VALUE);
    List<String> expected = formatEntries(log.listEntries());

    for (int index = 0; index < original.length; index++) {
      for (byte[] damaged : List.of(flipBit(original, index), Arrays.copyOf(original, index))) {
        replaceObject(key, _ -> damaged);
        assertThat(listProblems()).singleElement().asString().contains(key, "is damaged");
        try {
          assertThat(scanLog(ScanRange.ALL)).isEqualTo(expected);
        } catch (ArchiveIntegrityException e) {
          assertThat(e.getMessage()).contains(key);
          assertThat(served).isEmpty();
        }
      }
    }
  }

  @Test
  void detectsEveryFlippedBitOfTheDocuments() {
    log.uploadAll(store);
    for (String key : store.listKeys("topics/", "", 10)) {
      byte[] original = store.readSuffix(key, Integer.MAX_VALUE);
      for (int index = 0; index < original.length; index++) {
        byte[] damaged = flipBit(original, index);
        replaceObject(key, _ -> damaged);
        assertThatThrownBy(
                () -> {
                  StoredTopic.readTopic(store, "events", 7);
                  openLog();
                })
            .hasMessageContaining(key + " is damaged");
      }
      replaceObject(key, _ -> original);
    }
  }

  @Test
  void servesTheEntriesAroundAMissingObjectAndNamesIt() {
    log.appendBatches(200);
    log.uploadAll(store);
    List<ObjectName> names = listNames(1);
    List<String> expected = formatEntries(log.listEntries());
    for (int index = 0; index < names.size() - 1; index++) {
      String key = names.get(index).formatKey();
      byte[] content = store.deleteObject(key);

      assertThatThrownBy(() -> scanLog(ScanRange.ALL)).hasMessageContaining(key + " is missing");
      assertThat(served).isEqualTo(expected.subList(0, (int) names.get(index).firstOffset()));
      assertThat(listProblems()).singleElement().asString().contains(key + " is missing");
      long nextOffset = names.get(index + 1).firstOffset();
      assertThat(scanLog(new ScanRange(nextOffset, 0, Long.MAX_VALUE, null)))
          .isEqualTo(expected.subList((int) nextOffset, expected.size()));
      store.createObject(key, List.of(content));
    }
  }

  @Test
  void servesNoObjectOfAnotherKeyOrOfAnotherChain() {
    var otherStore = new MemoryObjectStore();
    var otherLog = new ModelLog();
    otherLog.createJob();
    for (int index = 0; index < 4; index++) {
      log.appendBatches(2);
      log.uploadAll(store);
      otherLog.appendBatches(2);
      otherLog.uploadAll(otherStore);
    }
    List<ObjectName> names = listNames(1);
    for (int index = 0; index < names.size(); index++) {
      String key = names.get(index).formatKey();
      byte[] original = store.readSuffix(key, Integer.MAX_VALUE);
      String otherKey = names.get((index + 1) % names.size()).formatKey();
      for (byte[] foreign :
          List.of(
              store.readSuffix(otherKey, Integer.MAX_VALUE),
              otherStore.readSuffix(key, Integer.MAX_VALUE))) {
        replaceObject(key, _ -> foreign);
        long firstOffset = names.get(index).firstOffset();

        assertThatThrownBy(() -> scanLog(new ScanRange(firstOffset, 0, Long.MAX_VALUE, null)))
            .hasMessageContainingAll(key, "is foreign");
        assertThat(served).isEmpty();
        assertThat(listProblems()).isNotEmpty().allMatch(problem -> problem.contains(key));
      }
      replaceObject(key, _ -> original);
    }
  }
}
