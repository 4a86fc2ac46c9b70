package io.chainlog.storage.dedup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class RecentIdsTest {
  /** A rebuild of the client index adds ids that are already in memory. */
  @Test
  void matchesSortedSetWhenIdsAreAddedAgain() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      var cache = new ClientCache();
      int row = cache.addRow(1, 0, new byte[] {'c'}, 0, 1);
      var ids = new RecentIds(cache, 0);
      var expectedIds = new TreeSet<Long>();
      for (int seriesIndex = 0; seriesIndex < 20; seriesIndex++) {
        long requestId = random.nextInt(60);
        for (int remainingCount = random.nextInt(1, 8); remainingCount > 0; remainingCount--) {
          ids.addId(row, 1, requestId);
          expectedIds.add(requestId++);
        }
        long queriedId = random.nextInt(70);
        assertThat(ids.findHighestId(row)).as("seed=%d", seed).isEqualTo(expectedIds.last());
        assertThat(ids.findNextId(row, queriedId))
            .as("seed=%d", seed)
            .isEqualTo(
                Objects.requireNonNullElse(expectedIds.ceiling(queriedId), ClientIndex.NO_ID));
      }
    }
  }

  @Test
  void returnsFrozenRangesInTheOrderOfTheirKeys() throws IOException {
    var random = new Random(1);
    var cache = new ClientCache();
    var ids = new RecentIds(cache, 0);
    var expectedRanges = new TreeSet<IdRange>();
    for (int count = 0; count < 5000; count++) {
      // Few byte values give long common prefixes, and include zeros and negative bytes.
      var clientId =
          new byte[random.nextInt(10) == 0 ? random.nextInt(1, 256) : random.nextInt(1, 12)];
      for (int index = 0; index < clientId.length; index++) {
        clientId[index] = (byte) (random.nextInt(20) == 0 ? random.nextInt() : -random.nextInt(2));
      }
      int indexId = 127 * random.nextInt(4);
      int hash = Arrays.hashCode(clientId);
      if (cache.findRow(hash, indexId, clientId, 0, clientId.length) == ClientCache.NO_ROW) {
        int row = cache.addRow(hash, indexId, clientId, 0, clientId.length);
        for (long requestId : new long[] {count + 5, count}) {
          ids.addId(row, clientId.length, requestId);
          expectedRanges.add(
              new IdRange(
                  new ClientKey(indexId, ClientKey.Kind.EXACT, clientId), requestId, requestId));
        }
        expectedRanges.add(
            new IdRange(new ClientKey(indexId, ClientKey.Kind.HIGHEST, clientId), 0, count + 5));
      }
    }

    IdRange.Source source = ids.freezeRanges().openSource();
    for (IdRange expected : expectedRanges) {
      assertThat(source.readRange()).isEqualTo(expected);
    }
    assertThat(source.readRange()).isNull();
  }

  @Test
  void storesSeriesBelowHighestIdAsOneRange() {
    var cache = new ClientCache();
    int row = cache.addRow(1, 0, new byte[] {'c'}, 0, 1);
    var ids = new RecentIds(cache, 0);
    ids.addId(row, 1, 1000);
    for (int requestId = 0; requestId < 100; requestId++) {
      ids.addId(row, 1, requestId);
    }
    assertThat(ids.getRangeCount()).isEqualTo(2);
  }
}
