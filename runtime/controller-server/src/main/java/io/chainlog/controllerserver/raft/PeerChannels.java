package io.chainlog.controllerserver.raft;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;

/**
 * Replaces the gRPC channel to a peer when a call shows that it is unusable. Ratis sets no
 * keepalive and keeps a channel after timeouts, so it would use a half-open connection for as long
 * as the kernel does. Appends, votes and status queries to a peer share its one channel.
 */
final class PeerChannels {
  /** Counts the replacements, so that all calls that fail on one channel cause only one. */
  private final Map<RaftPeerId, AtomicLong> generations = new ConcurrentHashMap<>();

  RequestVoteReplyProto callPeer(
      RaftServerRpc rpc, RequestVoteRequestProto request, boolean isLeader) throws IOException {
    var peerId = RaftPeerId.valueOf(request.getServerRequest().getReplyId());
    AtomicLong generation = generations.computeIfAbsent(peerId, _ -> new AtomicLong());
    long usedGeneration = generation.get();
    try {
      return rpc.requestVote(request);
    } catch (StatusRuntimeException exception) {
      Status.Code code = exception.getStatus().getCode();
      // gRPC fails calls for up to 2 minutes after a refused connection. A leader's appender resets
      // that backoff, and nothing does on a follower.
      boolean isUnusable =
          code == Status.Code.DEADLINE_EXCEEDED || (code == Status.Code.UNAVAILABLE && !isLeader);
      if (isUnusable && generation.compareAndSet(usedGeneration, usedGeneration + 1)) {
        replaceChannel(rpc, peerId, exception);
      }
      throw new IOException(exception.getMessage(), exception);
    }
  }

  /** Ratis gives the open streams of the old channel 3 s to end, unless it is interrupted. */
  private static void replaceChannel(RaftServerRpc rpc, RaftPeerId peerId, Exception cause) {
    boolean wasInterrupted = Thread.currentThread().isInterrupted();
    Thread.currentThread().interrupt();
    rpc.handleException(peerId, cause, true);
    if (!wasInterrupted) {
      var _ = Thread.interrupted();
    }
  }
}
