package io.chainlog.gatewayserver;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.peer.PeerHandshake;
import io.chainlog.node.client.ClientPort;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.platform.EventLoops;
import io.chainlog.replication.ChainTable;
import io.chainlog.transport.FrameDecoder;
import io.chainlog.transport.HostPort;
import io.chainlog.transport.security.CredentialVerdict;
import io.chainlog.transport.security.RemoteCredentials;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Has one node verify a gateway's tokens, and takes another when it is slow. */
final class CredentialLink {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A new connection waits this long for its verdict while the node is paused. */
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int TICKS_PER_EXPIRY = 10;

  private final ClientPort port;
  private final NodeLoop loop;
  private final ChainTable table;
  private final RemoteCredentials credentials;
  private int nodeIndex = ThreadLocalRandom.current().nextInt();
  private @Nullable Channel channel;
  private boolean isAccepted;
  private boolean isProbePending;
  private long progressNanos;

  /** Doubles with each node that does not answer, because all of them may be distant or busy. */
  private long timeoutNanos = MIN_TIMEOUT_NANOS;

  private long tickCount;

  /** All methods run on {@code loop}, which owns {@code table}. */
  CredentialLink(ClientPort port, NodeLoop loop, ChainTable table, RemoteCredentials credentials) {
    this.port = port;
    this.loop = loop;
    this.table = table;
    this.credentials = credentials;
  }

  boolean isConnected() {
    return isAccepted && channel != null && channel.isOpen();
  }

  void handleTick() {
    loop.schedule(TICK_NANOS, this::handleTick);
    if (++tickCount % TICKS_PER_EXPIRY == 0) {
      credentials.removeExpiredTokens();
    }
    if (channel == null || !channel.isOpen()) {
      connectNextNode();
    } else if (isAccepted && !isProbePending) {
      isProbePending = true;
      progressNanos = System.nanoTime();
      sendQuestion(channel, RemoteCredentials.PROBE_ID, "");
    } else if (System.nanoTime() - progressNanos > timeoutNanos) {
      timeoutNanos = Math.min(2 * timeoutNanos, MAX_TIMEOUT_NANOS);
      EventLoops.abortChannel(channel);
      connectNextNode();
    }
  }

  private void connectNextNode() {
    List<NodeDescriptor> nodes = table.listContactNodes();
    if (nodes.isEmpty()) {
      return;
    }
    NodeDescriptor node = nodes.get(Math.floorMod(nodeIndex++, nodes.size()));
    isAccepted = false;
    isProbePending = false;
    progressNanos = System.nanoTime();
    ChannelFuture connected =
        port.sockets()
            .connectToMember(
                HostPort.parseAddress(node.peerAddress()),
                loop.getEventLoop(),
                this::initializeChannel);
    channel = connected.channel();
    var _ =
        connected.addListener(
            _ -> {
              if (connected.isSuccess()) {
                ByteBuf frame = connected.channel().alloc().buffer();
                new PeerHandshake(
                        port.clusterId().get(),
                        PeerHandshake.Purpose.CREDENTIALS,
                        new NodeIdentity(port.serverId(), 0, 0),
                        node.identity())
                    .encodeHandshake(frame);
                var _ = connected.channel().writeAndFlush(frame);
              }
            });
  }

  private void initializeChannel(Channel newChannel) {
    newChannel
        .pipeline()
        .addLast(
            new FrameDecoder(
                CredentialVerdict.MAX_FRAME_BYTES,
                (input, frameBytes) -> handleFrame(newChannel, input, frameBytes)));
  }

  private void handleFrame(Channel source, ByteBuf input, int frameBytes) {
    if (!source.equals(channel)) {
      input.skipBytes(frameBytes);
      return;
    }
    progressNanos = System.nanoTime();
    if (isAccepted) {
      CredentialVerdict verdict = CredentialVerdict.decodeVerdict(input, frameBytes);
      if (verdict.id() == RemoteCredentials.PROBE_ID) {
        isProbePending = false;
        timeoutNanos = Math.max(MIN_TIMEOUT_NANOS, timeoutNanos - timeoutNanos / 16);
      }
      credentials.handleVerdict(verdict);
    } else if (PeerHandshake.decodeReply(input, frameBytes).isEmpty()) {
      isAccepted = true;
      credentials.replaceSender((id, token) -> sendQuestion(source, id, token));
      // Its verdict starts the verification of all tokens.
      isProbePending = true;
      sendQuestion(source, RemoteCredentials.PROBE_ID, "");
    } else {
      var _ = source.close();
    }
  }

  private static void sendQuestion(Channel target, long id, String token) {
    ByteBuf frame = target.alloc().buffer();
    CredentialVerdict.encodeQuestion(id, token, frame);
    var _ = target.writeAndFlush(frame);
  }
}
