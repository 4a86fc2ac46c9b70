package io.chainlog.node.peer;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.peer.PeerCodec;
import io.chainlog.cluster.peer.PeerHandshake;
import io.chainlog.cluster.peer.PeerHandshake.Purpose;
import io.chainlog.node.runtime.NodeInstrumentation.RemoteKind;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.node.runtime.NodeRuntime;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.transport.FrameDecoder;
import io.chainlog.transport.Sockets;
import io.chainlog.transport.security.CertificateRole;
import io.chainlog.transport.security.CredentialVerdict;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The incoming connections from other nodes. Handshakes are decoded on the background loop, and
 * answered after the connection has moved to the loop of its purpose.
 */
public final class PeerAcceptor {
  private static final long HANDSHAKE_TIMEOUT_SECONDS = 10;
  private static final long COPY_PROGRESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MIN_READ_BYTES = 32 << 10;
  private static final int MAX_READ_BYTES = 512 << 10;
  private static final int MAX_UNSENT_VERDICT_BYTES = 16 << 20;

  /** Initialized on first use, so that no holder starts with {@code liveness-connections=false}. */
  private static final class ProcessHolders {
    static final List<SocketHolder> INSTANCES = SocketHolder.startHolders();
  }

  private final List<SocketHolder> holders;

  private final NodeRuntime runtime;
  private final NodeLoop coreLoop;
  private final ReplicationChannels channels;
  private final Consumer<NodeIdentity> copyProgressHandler;

  /** {@code copyProgressHandler} runs on the core loop. */
  public PeerAcceptor(
      NodeRuntime runtime,
      ReplicationChannels channels,
      Consumer<NodeIdentity> copyProgressHandler) {
    this.runtime = runtime;
    this.holders = runtime.config().livenessConnections() ? ProcessHolders.INSTANCES : List.of();
    this.coreLoop = runtime.coreLoop();
    this.channels = channels;
    this.copyProgressHandler = copyProgressHandler;
  }

  /** {@code clientInitializer} takes over the connections that speak the client protocol. */
  public void startListening(Consumer<Channel> clientInitializer) throws IOException {
    runtime
        .sockets()
        .listenForMembers(
            runtime.config().peerAddress(),
            runtime.backgroundLoop(),
            channel -> initializeChannel(channel, clientInitializer));
  }

  static RecvByteBufAllocator createReadAllocator() {
    return new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES);
  }

  private void initializeChannel(Channel channel, Consumer<Channel> clientInitializer) {
    channel.config().setRecvByteBufAllocator(createReadAllocator());
    Future<?> timeout =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  var _ = channel.close();
                },
                HANDSHAKE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
    channel
        .pipeline()
        .addLast(
            new ProtocolSelector(
                _ -> awaitHandshake(channel, timeout),
                _ -> {
                  timeout.cancel(false);
                  clientInitializer.accept(channel);
                }));
    runtime.instrumentation().initializeChannel(channel, RemoteKind.NODE);
  }

  private void awaitHandshake(Channel channel, Future<?> timeout) {
    channel
        .pipeline()
        .addLast(
            new FrameDecoder(
                PeerHandshake.MAX_FRAME_BYTES,
                (input, frameBytes) -> {
                  if (!timeout.cancel(false)) {
                    throw new MalformedDataException("frame precedes the reply to the handshake");
                  }
                  handleHandshake(channel, input, frameBytes);
                }));
  }

  private void handleHandshake(Channel channel, ByteBuf input, int frameBytes) {
    PeerHandshake handshake;
    try {
      handshake = PeerHandshake.decodeHandshake(input, frameBytes);
    } catch (MalformedDataException exception) {
      refuseConnection(channel, String.valueOf(exception.getMessage()));
      return;
    }
    long clusterId = runtime.clusterId().get();
    // Only this node's own controllers know its incarnation, and they may tell a peer first.
    if (clusterId != 0 && handshake.clusterId() != clusterId) {
      refuseConnection(
          channel, "clusterId=%d differs from %d".formatted(handshake.clusterId(), clusterId));
    } else if (CertificateRole.getRemoteRole(channel) == CertificateRole.GATEWAY
        && handshake.purpose() != Purpose.CREDENTIALS) {
      refuseConnection(
          channel, "a gateway's certificate does not allow purpose=" + handshake.purpose());
    } else if (!handshake.receiver().equals(runtime.identity())) {
      refuseConnection(channel, "the process at this address is not " + handshake.receiver());
    } else if (handshake.purpose() == Purpose.CREDENTIALS) {
      answerCredentialQuestions(channel);
    } else if (LivenessLink.PURPOSES.contains(handshake.purpose())) {
      holdConnection(channel, LivenessLink.PURPOSES.indexOf(handshake.purpose()));
    } else if (handshake.purpose() == Purpose.ECHO) {
      Sockets.moveChannel(
          channel,
          runtime.echoLoop(),
          () ->
              acceptMessages(
                  channel, message -> handleEchoMessage(channel, handshake.sender(), message)));
    } else if (handshake.purpose() == Purpose.COPY) {
      Sockets.moveChannel(
          channel,
          runtime.copyLoop(),
          () -> {
            observeCopyProgress(channel, handshake.sender());
            acceptMessages(channel, message -> submitMessage(handshake.sender(), message));
          });
    } else {
      Sockets.moveChannel(
          channel,
          coreLoop.getEventLoop(),
          () -> {
            if (handshake.purpose() == Purpose.REPLICATION) {
              channels.addAcceptedChannel(channel, handshake.sender());
            }
            channels.receiveMessages(channel, handshake.sender());
            var _ = sendReply(channel, "");
          });
    }
  }

  private void answerCredentialQuestions(Channel channel) {
    channel
        .config()
        .setWriteBufferWaterMark(
            new WriteBufferWaterMark(MAX_UNSENT_VERDICT_BYTES, MAX_UNSENT_VERDICT_BYTES));
    channel
        .pipeline()
        .get(FrameDecoder.class)
        .replaceHandler(
            CredentialVerdict.MAX_FRAME_BYTES,
            (input, frameBytes) -> {
              if (!channel.isWritable()) {
                throw new MalformedDataException("the gateway does not read its verdicts");
              }
              var verdict =
                  CredentialVerdict.answerQuestion(
                      input, frameBytes, runtime.sockets().getSecurity());
              var _ =
                  channel.writeAndFlush(
                      verdict.encodeVerdict(channel.alloc().buffer(/* initialCapacity= */ 32)));
            });
    var _ = sendReply(channel, "");
  }

  /** A sender that does not read its echoes loses them, so that they take no memory. */
  private void handleEchoMessage(Channel channel, NodeIdentity sender, PeerMessage message) {
    if (!(message instanceof PeerMessage.Echo)) {
      submitMessage(sender, message);
    } else if (channel.isWritable()) {
      ByteBuf frame = channel.alloc().buffer();
      PeerCodec.encodeMessage(message, frame);
      var _ = channel.writeAndFlush(frame, channel.voidPromise());
    }
  }

  private void observeCopyProgress(Channel channel, NodeIdentity sender) {
    var lastReportNanos = new AtomicLong(System.nanoTime());
    channel
        .pipeline()
        .get(FrameDecoder.class)
        .observePartialFrames(
            (_, _) -> {
              long nowNanos = System.nanoTime();
              if (nowNanos - lastReportNanos.get() >= COPY_PROGRESS_INTERVAL_NANOS) {
                lastReportNanos.set(nowNanos);
                coreLoop.execute(() -> copyProgressHandler.accept(sender));
              }
            });
  }

  private void holdConnection(Channel channel, int holderIndex) {
    if (holders.isEmpty()) {
      refuseConnection(channel, "liveness connections are disabled or unsupported");
      return;
    }
    var _ =
        sendReply(channel, "")
            .addListener(
                written -> {
                  if (written.isSuccess()) {
                    // The handlers of the channel are on the call stack until the task runs.
                    channel
                        .eventLoop()
                        .execute(() -> holders.get(holderIndex).adoptSocket(channel));
                  }
                });
  }

  private void submitMessage(NodeIdentity sender, PeerMessage message) {
    coreLoop.execute(() -> channels.deliverMessage(sender, message));
  }

  private static void acceptMessages(Channel channel, Consumer<PeerMessage> handler) {
    channel
        .pipeline()
        .get(FrameDecoder.class)
        .replaceHandler(
            PeerCodec.MAX_FRAME_BYTES,
            (input, frameBytes) -> PeerCodec.decodeMessage(input, frameBytes).ifPresent(handler));
    var _ = sendReply(channel, "");
  }

  private static void refuseConnection(Channel channel, String reason) {
    var _ = sendReply(channel, reason).addListener(ChannelFutureListener.CLOSE);
  }

  private static ChannelFuture sendReply(Channel channel, String refusal) {
    ByteBuf frame = channel.alloc().buffer();
    PeerHandshake.encodeReply(refusal, frame);
    return channel.writeAndFlush(frame);
  }
}
