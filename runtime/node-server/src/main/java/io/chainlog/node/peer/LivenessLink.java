package io.chainlog.node.peer;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.peer.PeerHandshake.Purpose;
import io.chainlog.node.runtime.NodeRuntime;
import io.chainlog.transport.HostPort;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A connection without traffic, whose remote end a {@link SocketHolder} keeps. It is the first to
 * close when the peer crashes. If it cannot be made, the replication connections detect the crash.
 */
final class LivenessLink {
  /** By the index of the holder. */
  static final List<Purpose> PURPOSES = List.of(Purpose.FIRST_LIVENESS, Purpose.SECOND_LIVENESS);

  /** A message that the peer sent before its crash may arrive later, and withdraws the report. */
  private static final long REPEAT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private final NodeRuntime runtime;
  private final Channel replicationChannel;
  private final Runnable crashHandler;

  /** It ends with {@code replicationChannel}. {@code crashHandler} runs on the core loop. */
  LivenessLink(NodeRuntime runtime, Channel replicationChannel, Runnable crashHandler) {
    this.runtime = runtime;
    this.replicationChannel = replicationChannel;
    this.crashHandler = crashHandler;
  }

  /** Runs on the background loop, so that the TLS handshake delays no append. */
  void openConnection(NodeDescriptor target, Purpose purpose) {
    ChannelFuture connected =
        runtime
            .sockets()
            .connectToMember(
                HostPort.parseAddress(target.peerAddress()),
                runtime.backgroundLoop(),
                channel -> PeerLink.expectReply(runtime, channel, this::handleReply));
    var _ =
        connected.addListener(
            _ -> {
              if (connected.isSuccess()) {
                Channel channel = connected.channel();
                // With TCP_USER_TIMEOUT, one lost keepalive probe would close it and report a
                // crash.
                channel.config().setOption(ChannelOption.SO_KEEPALIVE, false);
                PeerLink.sendHandshake(runtime, channel, purpose, target.identity());
                var _ = replicationChannel.closeFuture().addListener(_ -> closeChannel(channel));
              }
            });
  }

  private void handleReply(Channel channel, String refusal) {
    if (refusal.isEmpty()) {
      var _ = channel.closeFuture().addListener(_ -> runtime.coreLoop().execute(this::handleClose));
    }
  }

  private void handleClose() {
    if (replicationChannel.isOpen()) {
      crashHandler.run();
      runtime.coreLoop().schedule(REPEAT_DELAY_NANOS, crashHandler);
    }
  }

  private static void closeChannel(Channel channel) {
    var _ = channel.close();
  }
}
