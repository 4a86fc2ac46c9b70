package io.chainlog.client.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.core.ConnectionListener;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.ResponseCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NettyConnectionTest implements ConnectionListener {
  private final List<Object> events = new ArrayList<>();

  /** The TLS handler ends a read without any output while its record is incomplete. */
  @Test
  void reportsReadsWithinATlsRecordAsPartsOfAResponse() {
    var channel = new EmbeddedChannel();
    channel
        .pipeline()
        .addLast(new NettyConnection(new NettyConnector(() -> null, channel.eventLoop()), this));
    var response = new Response.QueryResult(7, 1);
    ByteBuf frame = Unpooled.buffer();
    ResponseCodec.encodeResponse(response, frame);

    channel.pipeline().fireChannelReadComplete();
    channel.writeInbound(frame.readRetainedSlice(FrameFormat.HEADER_BYTES));
    channel.pipeline().fireChannelReadComplete();
    channel.writeInbound(frame);

    assertThat(events).containsExactly(0, 7, 7, response);
  }

  @Override
  public void handleConnect() {}

  @Override
  public void handleResponse(Response response) {
    events.add(response);
  }

  @Override
  public void handlePartialResponse(int correlationId) {
    events.add(correlationId);
  }

  @Override
  public void handleClose(ChainlogException cause) {
    events.add(cause);
  }
}
