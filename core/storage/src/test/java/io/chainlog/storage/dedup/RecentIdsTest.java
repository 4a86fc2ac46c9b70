package io.chainlog.storage.dedup;

import static org.assertj.core.api.Assertions.assertThat;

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
