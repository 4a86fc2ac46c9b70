package io.chainlog.replication.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.replication.MemoryLimits;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AppendBudgetTest {
  private static final int APPEND_BYTES = 1024;

  @ParameterizedTest
  @CsvSource({"128, 1, 8", "128, 2, 12", "2048, 1, 32", "2048, 2, 48"})
  void limitsFollowASmallHeap(long heapMib, int logCount, long expectedMib) {
    var budget = new AppendBudget(new MemoryLimits(heapMib << 20));
    long byteCount = 0;
    for (int logIndex = 0; logIndex < logCount; logIndex++) {
      byteCount += fillAccount(budget.uncommitted) + fillAccount(budget.held);
    }

    assertThat(byteCount).isEqualTo(expectedMib << 20);
  }

  @Test
  void admitsSmallAppendAfterLargeAppendsOfOtherLogsHaveUsedTheReserve() {
    var budget = new AppendBudget(new MemoryLimits(128 << 20));
    while (budget.held.openAccount().hasCapacity()) {
      budget.held.openAccount().addBytes(8 << 20);
    }
    assertThat(budget.held.openAccount().hasSmallLogCapacity(1 << 20)).isFalse();
    long byteCount = 0;
    for (; budget.held.openAccount().hasSmallLogCapacity(APPEND_BYTES); byteCount += APPEND_BYTES) {
      budget.held.openAccount().addBytes(APPEND_BYTES);
    }
    assertThat(byteCount).isEqualTo(1 << 20);
  }

  @Test
  void boundsTheSumOfOneLargeAppendInEachLog() {
    var budget = new AppendBudget(new MemoryLimits(128 << 20));
    int admittedCount = 0;
    for (int logIndex = 0; logIndex < 100; logIndex++) {
      AppendBudget.Account account = budget.uncommitted.openAccount();
      if (account.hasCapacity()) {
        account.addBytes(1 << 20);
        admittedCount++;
      }
    }

    assertThat(admittedCount).isEqualTo(6);
  }

  @Test
  void exemptsABoundedAmountOfStalledBytesForOtherLogsOnly() {
    var budget = new AppendBudget(new MemoryLimits(128 << 20));
    AppendBudget.Account stalled = budget.uncommitted.openAccount();
    stalled.addBytes(6 << 20);
    AppendBudget.Account other = budget.uncommitted.openAccount();
    assertThat(other.hasCapacity()).isFalse();

    stalled.setStalled(true);
    assertThat(fillAccount(budget.uncommitted)).isEqualTo(2 << 20);
    AppendBudget.Account idle = budget.uncommitted.openAccount();
    idle.setStalled(true);
    assertThat(idle.hasCapacity()).isFalse();

    stalled.addBytes(4 << 20);
    assertThat(other.hasCapacity()).isFalse();
    stalled.releaseAll();
    assertThat(budget.uncommitted.hasStalledBytes()).isFalse();
  }

  @Test
  void leavesTheReserveOfHeldAppendsToLogsThatCanCommit() {
    var budget = new AppendBudget(new MemoryLimits(128 << 20));
    AppendBudget.Account stalled = budget.held.openAccount();
    stalled.setStalled(true);
    stalled.addBytes(8 << 20);
    AppendBudget.Account other = budget.held.openAccount();
    assertThat(other.hasCapacity(/* isBulk= */ true, 0)).isTrue();
    assertThat(stalled.blocksOtherLogs()).isFalse();

    other.setStalled(true);
    assertThat(other.hasCapacity(/* isBulk= */ true, 0)).isFalse();
    stalled.addBytes(2 << 20);
    assertThat(stalled.blocksOtherLogs()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"128, 1024, 10", "128, 1048576, 4", "2048, 1024, 14", "2048, 1048576, 7"})
  void admitsOtherLogsAfterSeveralGroupsOfLogsHaveStalled(
      long heapMib, int appendBytes, int faultCount) {
    var budget = new AppendBudget(new MemoryLimits(heapMib << 20));
    long stalledBytes = 0;
    for (int faultIndex = 0; faultIndex < faultCount; faultIndex++) {
      List<AppendBudget.Account> accounts =
          Stream.generate(budget.uncommitted::openAccount).limit(64).toList();
      for (AppendBudget.Account account : accounts) {
        for (; account.hasCapacity(); stalledBytes += appendBytes) {
          account.addBytes(appendBytes);
        }
      }
      accounts.forEach(account -> account.setStalled(true));
    }

    assertThat(budget.uncommitted.openAccount().hasCapacity())
        .as("capacity of a log that can commit")
        .isTrue();
    assertThat(stalledBytes).isLessThan((heapMib << 20) / 64 * 7);
  }

  private static long fillAccount(AppendBudget.Limit limit) {
    AppendBudget.Account account = limit.openAccount();
    long byteCount = 0;
    while (account.hasCapacity()) {
      account.addBytes(APPEND_BYTES);
      byteCount += APPEND_BYTES;
    }
    return byteCount;
  }
}
