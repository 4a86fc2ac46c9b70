package io.chainlog.gatewayserver;

import io.chainlog.gateway.Link;
import io.chainlog.gateway.LinkListener;
import io.chainlog.node.client.ClientPort;
import io.chainlog.node.runtime.NodeInstrumentation;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.platform.EventLoops;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.RequestCodec;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.ResponseCodec;
import io.chainlog.transport.FrameDecoder;
import io.chainlog.transport.HostPort;
import io.chainlog.transport.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import org.jspecify.annotations.Nullable;

/** A gateway's connection to a peer port, in the client protocol. It is confined to one loop. */
final class SocketLink implements Link {
  private static final int BUFFER_BYTES = 16 << 10;

  /** The most that is copied when the buffer grows. */
  private static final int MAX_BUFFER_BYTES = 256 << 10;

  private final ClientPort port;
  private final NodeLoop loop;
  private final LinkListener listener;
  private final Channel channel;
  private @Nullable ByteBuf output;
  private boolean carriesAppends;
  private boolean isClosed;

  /** An empty {@code token} selects the rights of the gateway's certificate. */
  SocketLink(
      ClientPort port, NodeLoop loop, String peerAddress, String token, LinkListener listener) {
    this.port = port;
    this.loop = loop;
    this.listener = listener;
    ChannelFuture connected =
        port.sockets()
            .connectToMember(
                HostPort.parseAddress(peerAddress), loop.getEventLoop(), this::initializeChannel);
    channel = connected.channel();
    var _ = connected.addListener(_ -> loop.execute(() -> handleConnect(connected, token)));
  }

  @Override
  public void sendRequest(Request request) {
    if (isClosed) {
      return;
    }
    if (!carriesAppends && request instanceof Request.SelectStream) {
      carriesAppends = true;
      Sockets.allowDelayedAcks(channel);
    }
    if (output == null) {
      output = channel.alloc().directBuffer(BUFFER_BYTES);
    }
    RequestCodec.encodeRequest(request, output);
    if (output.readableBytes() >= MAX_BUFFER_BYTES) {
      writeOutput();
    }
  }

  @Override
  public void flush() {
    writeOutput();
    channel.flush();
  }

  @Override
  public void close() {
    isClosed = true;
    if (output != null) {
      output.release();
      output = null;
    }
    if (channel.isRegistered()) {
      EventLoops.abortChannel(channel);
    }
  }

  private void initializeChannel(Channel newChannel) {
    newChannel
        .pipeline()
        .addLast(new FrameDecoder(FrameFormat.MAX_RESPONSE_BYTES, this::handleFrame));
    port.instrumentation().initializeChannel(newChannel, NodeInstrumentation.RemoteKind.NODE);
  }

  private void handleConnect(ChannelFuture connected, String token) {
    if (!connected.isSuccess()) {
      reportClose(String.valueOf(connected.cause().getMessage()));
    } else if (!isClosed) {
      var _ =
          channel
              .closeFuture()
              .addListener(_ -> loop.execute(() -> reportClose("the connection was closed")));
      sendRequest(new Request.Hello(0, FrameFormat.PROTOCOL_VERSION, token, ProtocolOptions.ALL));
      flush();
    }
  }

  private void handleFrame(ByteBuf input, int frameBytes) {
    Response response = ResponseCodec.decodeResponse(input, frameBytes);
    if (response instanceof Response.Welcome welcome
        && welcome.clusterId() != port.clusterId().get()) {
      loop.runGuarded(() -> reportClose("the server has clusterId=" + welcome.clusterId()));
    } else if (!isClosed) {
      loop.runGuarded(() -> listener.handleResponse(response));
    }
  }

  private void writeOutput() {
    ByteBuf frames = output;
    if (frames != null) {
      output = null;
      var _ = channel.write(frames, channel.voidPromise());
    }
  }

  private void reportClose(String reason) {
    if (!isClosed) {
      close();
      listener.handleClose(reason);
    }
  }
}
