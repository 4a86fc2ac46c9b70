package io.chainlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

final class FrameProgressTest {
  private record Progress(int byteCount, boolean isFirstRead) {}

  @Test
  void reportsEachReadOfAnIncompleteLargeFrame() {
    var reports = new ArrayList<Progress>();
    var decoder = new FrameDecoder(1000, (input, frameBytes) -> input.skipBytes(frameBytes));
    decoder.observeLargeFrames(
        100, (byteCount, elapsedNanos) -> reports.add(new Progress(byteCount, elapsedNanos == 0)));
    var channel = new EmbeddedChannel(decoder);

    for (int bodyBytes : new int[] {200, 100, 200}) {
      channel.writeInbound(Unpooled.buffer().writeInt(bodyBytes));
      channel.writeInbound(Unpooled.buffer().writeZero(50));
      channel.writeInbound(Unpooled.buffer().writeZero(bodyBytes - 50));
    }

    assertThat(reports)
        .containsExactly(
            new Progress(4, true),
            new Progress(54, false),
            new Progress(4, true),
            new Progress(54, false));
    assertThat(channel.finishAndReleaseAll()).isFalse();
  }
}
