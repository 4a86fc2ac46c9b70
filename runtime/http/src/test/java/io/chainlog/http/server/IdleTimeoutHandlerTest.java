package io.chainlog.http.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IdleTimeoutHandlerTest {
  private boolean isIdle;

  /** Each flush sends one byte. */
  private final EmbeddedChannel channel =
      new EmbeddedChannel() {
        @Override
        protected void doWrite(ChannelOutboundBuffer output) {
          output.removeBytes(1);
        }
      };

  @BeforeEach
  void addHandlers() {
    channel.freezeTime();
    channel
        .pipeline()
        .addLast(
            new IdleTimeoutHandler(),
            new ChannelInboundHandlerAdapter() {
              @Override
              public void userEventTriggered(ChannelHandlerContext context, Object event) {
                isIdle = true;
              }
            });
  }

  @Test
  void endsAnIdleConnectionAfterAMinute() {
    advanceSeconds(59);
    assertThat(isIdle).isFalse();
    advanceSeconds(1);
    assertThat(isIdle).isTrue();
  }

  @Test
  void keepsAWriteWhileItMakesProgress() {
    var _ = channel.write(Unpooled.wrappedBuffer(new byte[100]));
    for (int count = 0; count < 10; count++) {
      channel.flush();
      advanceSeconds(55);
    }
    assertThat(isIdle).isFalse();

    advanceSeconds(15);
    assertThat(isIdle).isTrue();
  }

  private void advanceSeconds(int seconds) {
    for (int count = 0; count < seconds; count++) {
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runScheduledPendingTasks();
    }
  }
}
