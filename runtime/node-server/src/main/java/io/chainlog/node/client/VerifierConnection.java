package io.chainlog.node.client;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.peer.PeerHandshake;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.platform.EventLoops;
import io.chainlog.transport.FrameDecoder;
import io.chainlog.transport.HostPort;
import io.chainlog.transport.security.CredentialVerdict;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.function.Consumer;

/** A connection to one node that verifies tokens. It is confined to one loop. */
public final class VerifierConnection {
  private final Consumer<VerifierConnection> acceptListener;
  private final Consumer<CredentialVerdict> verdictListener;
  private final Channel channel;
  private boolean isAccepted;
  private boolean isClosed;

  /** Neither listener runs inside this call, or after {@link #closeConnection}. */
  public VerifierConnection(
      ClientPort port,
      NodeLoop loop,
      NodeDescriptor node,
      Consumer<VerifierConnection> acceptListener,
      Consumer<CredentialVerdict> verdictListener) {
    this.acceptListener = acceptListener;
    this.verdictListener = verdictListener;
    ChannelFuture connected =
        port.sockets()
            .connectToMember(
                HostPort.parseAddress(node.peerAddress()),
                loop.getEventLoop(),
                newChannel ->
                    newChannel
                        .pipeline()
                        .addLast(
                            new FrameDecoder(
                                CredentialVerdict.MAX_FRAME_BYTES, this::handleFrame)));
    channel = connected.channel();
    var _ =
        connected.addListener(
            _ -> {
              if (connected.isSuccess()) {
                ByteBuf frame = channel.alloc().buffer();
                new PeerHandshake(
                        port.clusterId().get(),
                        PeerHandshake.Purpose.CREDENTIALS,
                        new NodeIdentity(port.serverId(), 0, 0),
                        node.identity())
                    .encodeHandshake(frame);
                var _ = channel.writeAndFlush(frame);
              }
            });
  }

  public boolean isOpen() {
    return channel.isOpen();
  }

  public boolean isAccepted() {
    return isAccepted;
  }

  /** Any thread may call this. */
  public void sendQuestion(long id, String token) {
    ByteBuf frame = channel.alloc().buffer();
    CredentialVerdict.encodeQuestion(id, token, frame);
    var _ = channel.writeAndFlush(frame);
  }

  public void closeConnection() {
    isClosed = true;
    if (channel.isOpen() && channel.isRegistered()) {
      EventLoops.abortChannel(channel);
    }
  }

  private void handleFrame(ByteBuf input, int frameBytes) {
    if (isClosed) {
      input.skipBytes(frameBytes);
    } else if (isAccepted) {
      verdictListener.accept(CredentialVerdict.decodeVerdict(input, frameBytes));
    } else if (PeerHandshake.decodeReply(input, frameBytes).isEmpty()) {
      isAccepted = true;
      acceptListener.accept(this);
    } else {
      var _ = channel.close();
    }
  }
}
