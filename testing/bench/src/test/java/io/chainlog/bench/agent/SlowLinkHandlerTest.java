package io.chainlog.bench.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.bench.agent.FaultSwitches.LinkLimit;
import io.chainlog.bench.workload.Fault.Traffic;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SlowLinkHandlerTest {
  private final MockTicker ticker = Ticker.newMockTicker();
  private final SlowLink downlink = new SlowLink();
  private final SlowLink uplink = new SlowLink();
  private FaultSwitches switches = FaultSwitches.NONE;

  @Test
  void delaysBothDirectionsOfTheSelectedTrafficOnly() {
    setLimit(new LinkLimit(Traffic.NODES, 10, 0));
    EmbeddedChannel peer = createChannel(Traffic.NODES);
    EmbeddedChannel client = createChannel(Traffic.CLIENTS);

    assertThat(client.writeInbound(createBuffer(1))).isTrue();
    assertThat(peer.writeAndFlush(createBuffer(1)).isSuccess()).isTrue();
    peer.writeInbound(createBuffer(1));
    advanceTime(9, peer);
    assertThat(peer.inboundMessages()).isEmpty();
    assertThat(peer.outboundMessages()).isEmpty();

    advanceTime(1, peer);
    assertThat(peer.inboundMessages()).hasSize(1);
    assertThat(peer.outboundMessages()).hasSize(1);
  }

  @Test
  void sharesTheRateAmongConnections() {
    setLimit(new LinkLimit(Traffic.ALL, 0, 8));
    EmbeddedChannel first = createChannel(Traffic.CLIENTS);
    EmbeddedChannel second = createChannel(Traffic.NODES);
    first.writeInbound(createBuffer(10_000));
    second.writeInbound(createBuffer(10_000));

    advanceTime(19, first, second);
    assertThat(first.inboundMessages()).hasSize(1);
    assertThat(second.inboundMessages()).isEmpty();
    advanceTime(1, second);
    assertThat(second.inboundMessages()).hasSize(1);
  }

  @Test
  void keepsTheOrderAndRestoresWritabilityWhenTheFaultEnds() {
    setLimit(new LinkLimit(Traffic.ALL, 10, 0));
    EmbeddedChannel channel = createChannel(Traffic.NODES);
    channel.writeOutbound(createBuffer(SlowLinkHandler.SEND_BUFFER_BYTES));
    switches = FaultSwitches.NONE;
    assertThat(channel.writeOutbound(createBuffer(1))).isFalse();
    assertThat(channel.isWritable()).isFalse();

    advanceTime(10, channel);
    assertThat(channel.isWritable()).isTrue();
    assertThat(channel.outboundMessages())
        .extracting(message -> ((ByteBuf) message).readableBytes())
        .containsExactly(SlowLinkHandler.SEND_BUFFER_BYTES, 1);
  }

  private void setLimit(LinkLimit limit) {
    switches = new FaultSwitches(0, false, Set.of(), Set.of(), List.of(limit));
  }

  private EmbeddedChannel createChannel(Traffic traffic) {
    return EmbeddedChannel.builder()
        .ticker(ticker)
        .handlers(new SlowLinkHandler(() -> switches, traffic, downlink, uplink))
        .build();
  }

  private void advanceTime(int durationMs, EmbeddedChannel... channels) {
    ticker.advanceMillis(durationMs);
    List.of(channels).forEach(EmbeddedChannel::runPendingTasks);
  }

  private static ByteBuf createBuffer(int byteCount) {
    return Unpooled.wrappedBuffer(new byte[byteCount]);
  }
}
