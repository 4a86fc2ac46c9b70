package io.chainlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class FrameProgressTest {
  private record Progress(int byteCount, int pendingFrameBytes) {}

  private final List<Progress> reports = new ArrayList<>();
  private final FrameDecoder decoder =
      new FrameDecoder(1000, (input, frameBytes) -> input.skipBytes(frameBytes));
  private final EmbeddedChannel channel = new EmbeddedChannel(decoder);

  @BeforeEach
  void observeFrames() {
    decoder.observePartialFrames(
        (byteCount, pendingBytes) -> reports.add(new Progress(byteCount, pendingBytes)));
  }

  @Test
  void reportsOnlyTheReadsOfAFrameThatArrivesInParts() {
    channel.writeInbound(Unpooled.buffer().writeInt(100).writeZero(100));
    channel.writeInbound(Unpooled.buffer().writeInt(200));
    channel.writeInbound(Unpooled.buffer().writeZero(50));
    channel.writeInbound(Unpooled.buffer().writeZero(150));
    channel.writeInbound(Unpooled.buffer().writeInt(100).writeZero(100));

    assertThat(reports)
        .containsExactly(new Progress(4, 204), new Progress(50, 204), new Progress(150, 0));
    assertThat(channel.finishAndReleaseAll()).isFalse();
  }

  @Test
  void reportsReadThatTlsHoldsBack() {
    channel.pipeline().fireChannelReadComplete();
    channel.writeInbound(Unpooled.buffer().writeInt(100).writeZero(100));

    assertThat(reports).containsExactly(new Progress(0, 1), new Progress(104, 0));
    assertThat(channel.finishAndReleaseAll()).isFalse();
  }
}
