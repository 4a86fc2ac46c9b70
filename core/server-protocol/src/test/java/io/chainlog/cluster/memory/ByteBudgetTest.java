package io.chainlog.cluster.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ByteBudgetTest {
  private final ByteBudget budget = new ByteBudget(100);
  private final List<Integer> grantedByteCounts = new ArrayList<>();

  @Test
  void grantsInOrderAndGrantsAnOversizedRequestAlone() {
    ByteBudget.Requester first = requestBytes(60);
    ByteBudget.Requester oversized = requestBytes(150);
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
    ByteBudget.Requester cancelled = requestBytes(50);
    var _ = requestBytes(40);

    budget.releaseReservation(cancelled, 0);

    assertThat(grantedByteCounts).containsExactly(60, 40);
  }

  private ByteBudget.Requester requestBytes(int byteCount) {
    ByteBudget.Requester requester = grantedByteCounts::add;
    budget.requestReservation(requester, byteCount);
    return requester;
  }
}
