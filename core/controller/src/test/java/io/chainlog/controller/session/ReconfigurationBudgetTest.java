package io.chainlog.controller.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class ReconfigurationBudgetTest {
  private final ReconfigurationBudget budget = new ReconfigurationBudget();
  private long nowMs;

  @Test
  void quadruplesTheBackoffWhileEachChangeIsFollowedByAnother() {
    var backoffsMs = new ArrayList<Long>();
    for (int count = 0; count < 8; count++) {
      backoffsMs.add(measureBackoffMs());
      nowMs += 3000;
    }

    assertThat(backoffsMs)
        .containsExactly(0L, 1000L, 4000L, 16_000L, 64_000L, 256_000L, 300_000L, 300_000L);
  }

  @Test
  void resetsAfterAChangeThatHelped() {
    measureBackoffMs();
    measureBackoffMs();
    nowMs += 11_000;

    assertThat(measureBackoffMs()).isZero();
  }

  /** Records a change, and advances the time to the end of its backoff. */
  private long measureBackoffMs() {
    long startMs = nowMs;
    budget.recordChange(nowMs);
    while (budget.getBackoffMs(nowMs) > 0) {
      nowMs++;
    }
    return nowMs - startMs;
  }
}
