package io.chainlog.node.peer;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.peer.PeerCodec;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.transport.BacklogTimer;
import io.chainlog.transport.DelayedAckHandler;
import io.chainlog.transport.FrameDecoder;
import io.chainlog.transport.Sockets;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The connections on which the core loop receives from other nodes. Each node of a pair opens one,
 * but from cluster version 4 both write to that of the lower node id, so that TCP acknowledgements
 * share the packets of the opposite direction. Its methods run on the core loop.
 */
public final class ReplicationChannels {
  /** The core's inputs from other nodes. */
  public interface Receiver {
    void handleMessage(NodeIdentity sender, PeerMessage message);

    /** See {@link FrameDecoder.ProgressListener}. */
    void handlePartialFrame(NodeIdentity sender, int byteCount, int pendingFrameBytes);

    void handleDisconnect(NodeIdentity peer);
  }

  private final NodeLoop coreLoop;
  private final String nodeId;
  private final Receiver receiver;
  private final BooleanSupplier isSharingSupported;

  /** The latest replication connection that each peer has opened. */
  private final Map<NodeIdentity, Channel> acceptedChannels = new HashMap<>();

  public ReplicationChannels(
      NodeLoop coreLoop, String nodeId, Receiver receiver, BooleanSupplier isSharingSupported) {
    this.coreLoop = coreLoop;
    this.nodeId = nodeId;
    this.receiver = receiver;
    this.isSharingSupported = isSharingSupported;
  }

  void deliverMessage(NodeIdentity sender, PeerMessage message) {
    coreLoop.runGuarded(() -> receiver.handleMessage(sender, message));
  }

  void reportDisconnect(NodeIdentity peer) {
    coreLoop.runGuarded(() -> receiver.handleDisconnect(peer));
  }

  /** Passes the further frames of {@code channel}, which is on the core loop, to the core. */
  void receiveMessages(Channel channel, NodeIdentity sender) {
    DelayedAckHandler.addHandler(channel);
    FrameDecoder decoder = channel.pipeline().get(FrameDecoder.class);
    decoder.observePartialFrames(
        (byteCount, pendingFrameBytes) ->
            coreLoop.runGuarded(
                () -> receiver.handlePartialFrame(sender, byteCount, pendingFrameBytes)));
    decoder.replaceHandler(
        PeerCodec.MAX_FRAME_BYTES,
        (input, frameBytes) ->
            PeerCodec.decodeMessage(input, frameBytes)
                .ifPresent(message -> deliverMessage(sender, message)));
  }

  /** Closes the connection that {@code sender} had opened before {@code channel}. */
  void addAcceptedChannel(Channel channel, NodeIdentity sender) {
    Sockets.limitUnacknowledgedTime(channel);
    channel.pipeline().addLast(new BacklogTimer());
    Channel previous = acceptedChannels.put(sender, channel);
    if (previous != null) {
      var _ = previous.close();
    }
    Runnable reportClose =
        () -> {
          if (acceptedChannels.remove(sender, channel)) {
            receiver.handleDisconnect(sender);
          }
        };
    var _ = channel.closeFuture().addListener(_ -> coreLoop.execute(reportClose));
  }

  /** Returns the connection from {@code peer} if this node should write to it. */
  @Nullable Channel findSharedChannel(NodeIdentity peer) {
    return peer.nodeId().compareTo(nodeId) < 0 && isSharingSupported.getAsBoolean()
        ? acceptedChannels.get(peer)
        : null;
  }
}
