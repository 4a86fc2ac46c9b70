package io.chainlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class InputBudgetTest {
  private static final int MESSAGE_BYTES = 1 << 20;

  private final InputBudget budget = new InputBudget(32 << 20);

  @Test
  void chargesOnlyReceivedBytes() {
    assertThat(startSenders(400, 1000, MESSAGE_BYTES)).noneMatch(Sender::isWaiting);
  }

  @Test
  void readsSmallMessageWhileStalledLargeOnesUseTheBudget() {
    List<Sender> stalled = startSenders(400, MESSAGE_BYTES - 1, MESSAGE_BYTES);

    assertThat(stalled).filteredOn(sender -> !sender.isWaiting()).hasSize(16 + 12);
    assertThat(startSenders(10, 20 << 10, 32 << 10)).noneMatch(Sender::isWaiting);
  }

  @Test
  void closesStalledSendersOnlyWhileAnotherWaits() {
    List<Sender> senders = startSenders(28, MESSAGE_BYTES - 5000, MESSAGE_BYTES);
    long nowNanos = 2 * InputBudget.STALL_TIMEOUT_NANOS;
    budget.closeStalledConnections(nowNanos);
    assertThat(senders).noneMatch(sender -> sender.closed);

    Sender waiter = startSenders(1, MESSAGE_BYTES - 1, MESSAGE_BYTES).getFirst();
    assertThat(waiter.isWaiting()).isTrue();
    senders.getFirst().account.recordInput(MESSAGE_BYTES - 1, MESSAGE_BYTES, nowNanos);
    budget.closeStalledConnections(nowNanos);

    assertThat(senders.getFirst().closed).isFalse();
    assertThat(senders.subList(1, 16)).allMatch(sender -> sender.closed);
    assertThat(waiter.isWaiting()).isFalse();
    assertThat(waiter.closed).isFalse();
  }

  private List<Sender> startSenders(int senderCount, int receivedBytes, int messageBytes) {
    List<Sender> senders = Stream.generate(Sender::new).limit(senderCount).toList();
    senders.forEach(sender -> sender.account.recordInput(receivedBytes, messageBytes, 0));
    return senders;
  }

  private final class Sender implements InputBudget.Receiver {
    final InputBudget.Account account = budget.openAccount(this);
    boolean closed;

    boolean isWaiting() {
      return account.isWaiting();
    }

    @Override
    public void resumeReading() {}

    @Override
    public void closeStalledConnection() {
      closed = true;
    }
  }
}
