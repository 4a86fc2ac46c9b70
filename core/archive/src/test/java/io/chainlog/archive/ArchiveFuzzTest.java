package io.chainlog.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.archive.format.IdSummary;
import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.read.ArchivedRequestIds;
import io.chainlog.archive.read.RestorePlanner;
import io.chainlog.archive.read.ScanRange;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.archive.ArchivedIds;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** After seeded edits of any objects, each reader gives its former answer or reports damage. */
class ArchiveFuzzTest extends ArchiveFixture {
  private static final int TRIAL_COUNT = 50;

  static IntStream listSeeds() {
    return IntStream.range(0, 10);
  }

  @MethodSource("listSeeds")
  @ParameterizedTest
  void givesNoWrongAnswerAfterAnyEdits(int seed) {
    log.objectBytes = 2_000;
    log.appendBatches(300);
    log.uploadAll(store);
    List<String> keys = store.listKeys("", "", Integer.MAX_VALUE);
    assertThat(keys)
        .anyMatch(key -> key.startsWith(IdSummary.formatDirectory(ModelLog.LOCATION, 1)));
    List<byte[]> contents =
        keys.stream().map(key -> store.readSuffix(key, Integer.MAX_VALUE)).toList();
    List<Supplier<Object>> readers =
        List.of(
            () -> scanLog(ScanRange.ALL),
            () -> StoredTopic.readTopic(store, "events", ModelLog.LOCATION.topicId()),
            () -> RestorePlanner.planLog(openLog(), Long.MAX_VALUE).end(),
            this::readRequestIds);
    List<Object> expectedAnswers = readers.stream().map(Supplier::get).toList();
    var random = new Random(seed);
    int failureCount = 0;

    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      for (int editCount = 1 + random.nextInt(4); editCount > 0; editCount--) {
        replaceObject(
            keys.get(random.nextInt(keys.size())), bytes -> editBytes(bytes, contents, random));
      }
      for (int index = 0; index < readers.size(); index++) {
        try {
          assertThat(readers.get(index).get())
              .as("trial=%d reader=%d", trial, index)
              .isEqualTo(expectedAnswers.get(index));
        } catch (ArchiveIntegrityException _) {
          failureCount++;
        }
      }
      for (int index = 0; index < keys.size(); index++) {
        byte[] content = contents.get(index);
        replaceObject(keys.get(index), _ -> content);
      }
    }

    assertThat(failureCount).isPositive();
  }

  private Set<Long> readRequestIds() {
    var requestIds = new TreeSet<Long>();
    for (long offset = log.getEndOffset(); offset > 0; ) {
      ArchivedIds ids =
          ArchivedRequestIds.readIds(openLog(), new OffsetRange(0, offset), /* exact= */ true);
      if (!ids.corruptRanges().isEmpty()) {
        throw ArchiveIntegrityException.createDamaged(
            store.getUrl(), "corruptRanges=" + ids.corruptRanges());
      }
      ids.clients().forEach(client -> Arrays.stream(client.bounds()).forEach(requestIds::add));
      offset = ids.range().fromOffset();
    }
    return requestIds;
  }

  /** Half of the edits are within the last bytes, where an object has its lengths and digest. */
  private static byte[] editBytes(byte[] bytes, List<byte[]> contents, Random random) {
    int maxDistance = random.nextBoolean() ? bytes.length : Math.min(bytes.length, 50);
    int index = bytes.length - random.nextInt(maxDistance + 1);
    return switch (random.nextInt(4)) {
      case 0 -> contents.get(random.nextInt(contents.size()));
      case 1 -> Arrays.copyOf(bytes, random.nextBoolean() ? index : bytes.length + index);
      case 2 -> Arrays.copyOfRange(bytes, index, bytes.length);
      default -> {
        var patch = new byte[Math.min(1 + random.nextInt(16), bytes.length - index)];
        random.nextBytes(patch);
        byte[] edited = bytes.clone();
        System.arraycopy(patch, 0, edited, index, patch.length);
        yield edited;
      }
    };
  }
}
