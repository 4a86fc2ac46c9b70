package io.chainlog.cluster.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MemoryPoolTest {
  private final MemoryPool budget = new MemoryPool(100);
  private final List<Integer> grantedByteCounts = new ArrayList<>();

  @Test
  void grantsInOrderAndGrantsAnOversizedRequestAlone() {
    MemoryPool.Requester first = requestBytes(60);
    MemoryPool.Requester oversized = requestBytes(150);
    var _ = requestBytes(10);
    assertThat(grantedByteCounts).containsExactly(60);

    budget.releaseReservation(first, 60);
    assertThat(grantedByteCounts).containsExactly(60, 150);

    budget.releaseReservation(oversized, 150);
    assertThat(grantedByteCounts).containsExactly(60, 150, 10);
  }

  @Test
  void skipsACancelledRequest() {
    var _ = requestBytes(60);
    MemoryPool.Requester cancelled = requestBytes(50);
    var _ = requestBytes(40);

    budget.releaseReservation(cancelled, 0);

    assertThat(grantedByteCounts).containsExactly(60, 40);
  }

  @Test
  void runsTasksOnlyWhileBelowTheLimit() {
    budget.addBytes(100);
    for (int index = 0; index < 2; index++) {
      budget.runWhenAvailable(() -> budget.addBytes(30));
    }
    assertThat(budget.getUsedBytes()).isEqualTo(100);

    budget.addBytes(-1);
    assertThat(budget.getUsedBytes()).isEqualTo(129);

    budget.addBytes(-30);
    assertThat(budget.getUsedBytes()).isEqualTo(129);
    assertThat(budget.hasWaiters()).isFalse();
  }

  private MemoryPool.Requester requestBytes(int byteCount) {
    MemoryPool.Requester requester = grantedByteCounts::add;
    budget.requestReservation(requester, byteCount);
    return requester;
  }
}
