package io.chainlog.http.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class OutputBudgetTest {
  private static final int PAGE_BYTES = 1 << 20;

  private final OutputBudget budget = new OutputBudget(2L * PAGE_BYTES);

  @Test
  void closesOnlyAStalledReaderAndOnlyWhileAnotherWaits() {
    EmbeddedChannel slowReader = startResponse();
    EmbeddedChannel stalledReader = startResponse();
    OutputBudget.Account waiter = budget.openAccount(new EmbeddedChannel());
    budget.closeStalledConnections(0);
    budget.closeStalledConnections(OutputBudget.STALL_TIMEOUT_NANOS);
    assertThat(stalledReader.isOpen()).isTrue();
    assertThat(waiter.requestSpace(1000)).isTrue();
    assertThat(waiter.requestSpace(PAGE_BYTES)).isFalse();

    slowReader.unsafe().outboundBuffer().progress(1000);
    budget.closeStalledConnections(2 * OutputBudget.STALL_TIMEOUT_NANOS);

    assertThat(slowReader.isOpen()).isTrue();
    assertThat(stalledReader.isOpen()).isFalse();
    assertThat(waiter.requestSpace(PAGE_BYTES)).isTrue();
  }

  private EmbeddedChannel startResponse() {
    var channel = new EmbeddedChannel();
    OutputBudget.Account account = budget.openAccount(channel);
    account.chargeBytes(PAGE_BYTES);
    channel
        .write(Unpooled.wrappedBuffer(new byte[PAGE_BYTES]))
        .addListener(_ -> account.releaseBytes(PAGE_BYTES));
    channel.unsafe().outboundBuffer().addFlush();
    return channel;
  }
}
