package io.chainlog.node.peer;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.peer.PeerCodec;
import io.chainlog.cluster.peer.PeerHandshake;
import io.chainlog.cluster.peer.PeerHandshake.Purpose;
import io.chainlog.node.runtime.NodeInstrumentation.RemoteKind;
import io.chainlog.node.runtime.NodeRuntime;
import io.chainlog.transport.BacklogTimer;
import io.chainlog.transport.FrameDecoder;
import io.chainlog.transport.HostPort;
import io.chainlog.transport.OutboundLink;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection to a process: for copies on the copy loop, and otherwise on the core loop. */
final class PeerLink extends OutboundLink {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);
  private static final long HARD_LIMIT_BYTES = 32 << 20;

  /**
   * At the change to the shared connection, a frame can pass earlier ones, which the receiver then
   * requests again. That must not happen during the failover for which a link was opened.
   */
  private static final long SHARING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeRuntime runtime;
  private final NodeDescriptor target;
  private final Purpose purpose;
  private final ReplicationChannels channels;
  private final Consumer<NodeIdentity> disconnectHandler;
  private long readyNanos;
  private String lastRefusal = "";

  /** Whether the link is in its sender's list of links to flush. */
  boolean dirty;

  PeerLink(
      NodeRuntime runtime,
      NodeDescriptor target,
      Purpose purpose,
      Consumer<NodeIdentity> disconnectHandler,
      ReplicationChannels channels) {
    super(
        runtime.sockets(),
        purpose == Purpose.COPY ? runtime.copyLoop() : runtime.coreLoop().getEventLoop(),
        runtime.backgroundLoop(),
        HostPort.parseAddress(target.peerAddress()));
    this.runtime = runtime;
    this.target = target;
    this.purpose = purpose;
    this.channels = channels;
    this.disconnectHandler = disconnectHandler;
  }

  long getBacklogNanos() {
    Channel channel = getOutputChannel();
    BacklogTimer timer = channel == null ? null : channel.pipeline().get(BacklogTimer.class);
    return timer == null ? 0 : timer.getBacklogNanos();
  }

  Purpose getPurpose() {
    return purpose;
  }

  NodeIdentity getTarget() {
    return target.identity();
  }

  void queueMessage(PeerMessage message) {
    if (getQueuedBytes() < HARD_LIMIT_BYTES) {
      PeerCodec.encodeMessage(message, reserveBuffer(PeerCodec.estimateFrameBytes(message)));
    }
  }

  /** Passes the refusal in the reply to the handshake, or an empty string, to the handler. */
  static void expectReply(
      NodeRuntime runtime, Channel channel, BiConsumer<Channel, String> replyHandler) {
    channel
        .pipeline()
        .addLast(
            new FrameDecoder(
                PeerHandshake.MAX_FRAME_BYTES,
                (input, frameBytes) ->
                    replyHandler.accept(channel, PeerHandshake.decodeReply(input, frameBytes))));
    runtime.instrumentation().initializeChannel(channel, RemoteKind.NODE);
  }

  static void sendHandshake(
      NodeRuntime runtime, Channel channel, Purpose purpose, NodeIdentity receiver) {
    ByteBuf frame = channel.alloc().buffer();
    new PeerHandshake(runtime.clusterId().get(), purpose, runtime.identity(), receiver)
        .encodeHandshake(frame);
    var _ = channel.writeAndFlush(frame, channel.voidPromise());
  }

  @Override
  protected void initializeChannel(Channel channel) {
    channel.config().setRecvByteBufAllocator(PeerAcceptor.createReadAllocator());
    // No append waits behind a copy's bytes, and its channel belongs to another thread.
    if (purpose != Purpose.COPY) {
      channel.pipeline().addLast(new BacklogTimer());
    }
    expectReply(runtime, channel, this::handleReply);
  }

  @Override
  protected void handleConnect(Channel channel) {
    sendHandshake(runtime, channel, purpose, target.identity());
  }

  @Override
  protected void handleReady(Channel readyChannel) {
    readyNanos = System.nanoTime();
    if (purpose == Purpose.REPLICATION || purpose == Purpose.ECHO) {
      channels.receiveMessages(readyChannel, target.identity());
    }
  }

  @Override
  protected Channel selectChannel(Channel ownChannel) {
    Channel previous = getOutputChannel();
    if (purpose != Purpose.REPLICATION || previous == null) {
      return ownChannel;
    } else if (!previous.equals(ownChannel)) {
      return previous.isActive() ? previous : ownChannel;
    }
    Channel shared = channels.findSharedChannel(target.identity());
    return shared != null
            && shared.isActive()
            && !hasUnsentBytes(ownChannel)
            && System.nanoTime() - readyNanos >= SHARING_DELAY_NANOS
        ? shared
        : ownChannel;
  }

  @Override
  protected void handleDisconnect() {
    disconnectHandler.accept(target.identity());
  }

  private void openLivenessLinks(Channel replicationChannel) {
    for (Purpose purpose : LivenessLink.PURPOSES) {
      new LivenessLink(runtime, replicationChannel, this::handleDisconnect)
          .openConnection(target, purpose);
    }
  }

  private void handleReply(Channel channel, String refusal) {
    if (refusal.isEmpty()) {
      // Messages that arrive before the connection is on the core loop are lost.
      channel
          .pipeline()
          .get(FrameDecoder.class)
          .replaceHandler(PeerCodec.MAX_FRAME_BYTES, ByteBuf::skipBytes);
      markReady(channel);
      if (purpose == Purpose.REPLICATION) {
        runtime.backgroundLoop().execute(() -> openLivenessLinks(channel));
      }
      return;
    }
    if (!refusal.equals(lastRefusal)) {
      LOGGER.info("Peer at {} refused the connection: {}", target.peerAddress(), refusal);
      lastRefusal = refusal;
    }
    var _ = channel.close();
  }
}
