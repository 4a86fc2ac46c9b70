package io.chainlog.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.engine.CheckpointRebuilder;
import io.chainlog.storage.format.StoreFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entry {@code n} is appended at {@code 10 * n} ms, and some have a later producer timestamp. */
final class ProducerTimestampSearchTest {
  private static final int ENTRY_COUNT = 600;
  private static final StorageOptions OPTIONS =
      new StorageOptions(16 << 10, 100, 1, 2000, 8 << 10, 1, 1);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void skipsNoEntryAfterARestart(long seed) {
    var fixture = new StoreFixture(seed, OPTIONS);
    List<Long> timesMs = appendEntries(fixture);

    fixture.losePowerAndRestart();

    assertSearchSkipsNoEntry(fixture, timesMs);
  }

  @Test
  void skipsNoEntryAfterARebuildWithoutACatalog() throws IOException {
    var fixture = new StoreFixture(1, OPTIONS);
    List<Long> timesMs = appendEntries(fixture);
    List<String> names = fixture.listFiles(".data");
    fixture.disk.listFiles().stream()
        .filter(name -> !names.contains(name))
        .forEach(fixture.disk::deleteFile);

    CheckpointRebuilder.rebuildCheckpoint(
        fixture.disk,
        names.stream().map(StoreFile::parseName).toList(),
        Set.of(0),
        /* assumesComplete= */ true,
        new CheckpointRebuilder.Identity(/* clusterId= */ 0, /* storageId= */ 7),
        fixture.random);
    fixture.losePowerAndRestart();

    assertSearchSkipsNoEntry(fixture, timesMs);
  }

  /** Returns the producer timestamps. */
  private static List<Long> appendEntries(StoreFixture fixture) {
    fixture.store.raiseClusterVersion(ClusterVersion.RELEASE_1_2);
    LogStore log = fixture.store.openLog(0);
    log.appendBatch(RecordBatch.createMarker(1, 0));
    var timesMs = new ArrayList<Long>();
    for (int offset = 0; offset < ENTRY_COUNT; offset++) {
      timesMs.add(10L * offset + (offset % 97 == 50 ? fixture.random.nextInt(3000) : 0));
      log.appendBatch(createBatch(offset, timesMs.getLast()));
      fixture.syncLog(log);
      log.commitTo(offset + 1);
    }
    fixture.runFor(3000);
    return timesMs;
  }

  private static void assertSearchSkipsNoEntry(StoreFixture fixture, List<Long> timesMs) {
    LogStore recovered = fixture.store.openLog(0);
    recovered.commitTo(ENTRY_COUNT);

    for (long timeMs = 0; timeMs < 10_000; timeMs += 35) {
      long searchedMs = timeMs;
      long firstOffset =
          IntStream.range(0, ENTRY_COUNT)
              .filter(offset -> timesMs.get(offset) >= searchedMs)
              .findFirst()
              .orElse(ENTRY_COUNT);
      // The result is within a data file, which ends soon after 16 entries.
      assertThat(
              fixture.<Long>awaitResult(
                  done -> recovered.findProducerTimestamp(searchedMs, done::accept)))
          .as("timeMs=%d", timeMs)
          .isBetween(firstOffset - 32, firstOffset);
    }
  }

  private static RecordBatch createBatch(long offset, long producerTimestampMs) {
    byte[] entry =
        EntryFormat.encodeEntry(
            "c".getBytes(UTF_8),
            offset,
            new byte[1024],
            new EntryExtension(null, List.of(), false, 0, producerTimestampMs));
    var bytes = new byte[RecordBatch.HEADER_BYTES + entry.length];
    System.arraycopy(entry, 0, bytes, RecordBatch.HEADER_BYTES, entry.length);
    return RecordBatch.sealBatch(bytes, 1, 1, offset, 10 * offset);
  }
}
