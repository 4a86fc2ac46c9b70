package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.filter.PeerStatus;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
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
  /** The time that Ratis allows a snapshot. */
  private static final long SNAPSHOT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(24);

  /** Counts the replacements, so that all calls that fail on one channel cause only one. */
  private final Map<RaftPeerId, AtomicLong> generations = new ConcurrentHashMap<>();

  /** The time of the first of the consecutive failures on each channel. */
  private final Map<RaftPeerId, Long> firstFailureNanos = new ConcurrentHashMap<>();

  /** The start of a snapshot on each channel. Only after a reply can another extend the wait. */
  private final Map<RaftPeerId, Long> snapshotStartNanos = new ConcurrentHashMap<>();

  /** Calls wait behind a snapshot, and a new channel would start it again. */
  void recordSnapshotStart(RaftPeerId peerId) {
    snapshotStartNanos.putIfAbsent(peerId, System.nanoTime());
  }

  RequestVoteReplyProto callPeer(
      RaftServerRpc rpc, RequestVoteRequestProto request, boolean isLeader) throws IOException {
    var peerId = RaftPeerId.valueOf(request.getServerRequest().getReplyId());
    AtomicLong generation = generations.computeIfAbsent(peerId, _ -> new AtomicLong());
    long usedGeneration = generation.get();
    RequestVoteReplyProto reply;
    try {
      reply = rpc.requestVote(request);
    } catch (StatusRuntimeException exception) {
      Status.Code code = exception.getStatus().getCode();
      // gRPC fails calls for up to 2 minutes after a refused connection. A leader's appender resets
      // that backoff, and nothing does on a follower. A handshake has no timeout, and calls fail
      // with UNAVAILABLE for as long as it lasts.
      boolean isUnusable =
          code == Status.Code.DEADLINE_EXCEEDED
              || (code == Status.Code.UNAVAILABLE && !isLeader)
              || recordFailure(peerId);
      boolean mayBeDelayed = code == Status.Code.DEADLINE_EXCEEDED && isSendingSnapshot(peerId);
      if (isUnusable
          && !mayBeDelayed
          && generation.compareAndSet(usedGeneration, usedGeneration + 1)) {
        replaceChannel(rpc, peerId, exception);
      }
      throw new IOException(exception.getMessage(), exception);
    }
    if (!isSendingSnapshot(peerId)) {
      snapshotStartNanos.remove(peerId);
    }
    PeerStatus status = RpcExtensions.decodeStatus(reply, PeerStatus.class).orElse(null);
    if (status == null || peerId.toString().startsWith(StatusClient.PROBE_ID_PREFIX)) {
      return reply;
    }
    // The peer's name may have resolved to an IP address that another controller has taken.
    boolean hasOtherId = !status.id().equals(peerId.toString());
    if (!hasOtherId && !hasOtherGroup(request.getServerRequest(), status)) {
      firstFailureNanos.remove(peerId);
      return reply;
    }
    var mismatch =
        new IOException(
            "controller id=%s of group=%d answers for id=%s"
                .formatted(status.id(), status.groupId(), peerId));
    if (recordFailure(peerId) && generation.compareAndSet(usedGeneration, usedGeneration + 1)) {
      replaceChannel(rpc, peerId, mismatch);
    }
    if (hasOtherId) {
      throw mismatch;
    }
    // The startup filter reports a peer of another group.
    return reply;
  }

  private boolean isSendingSnapshot(RaftPeerId peerId) {
    Long startNanos = snapshotStartNanos.get(peerId);
    return startNanos != null && System.nanoTime() - startNanos < SNAPSHOT_TIMEOUT_NANOS;
  }

  private static boolean hasOtherGroup(RaftRpcRequestProto header, PeerStatus status) {
    long groupId = RpcExtensions.getGroupId(header);
    return groupId != 0 && status.groupId() != 0 && status.groupId() != groupId;
  }

  /** Returns whether the calls to {@code peerId} have failed for a request timeout. */
  private boolean recordFailure(RaftPeerId peerId) {
    long nowNanos = System.nanoTime();
    return nowNanos - firstFailureNanos.computeIfAbsent(peerId, _ -> nowNanos)
        > TimeUnit.MILLISECONDS.toNanos(RaftSettings.REQUEST_TIMEOUT_MS);
  }

  /** Ratis gives the open streams of the old channel 3 s to end, unless it is interrupted. */
  private void replaceChannel(RaftServerRpc rpc, RaftPeerId peerId, Exception cause) {
    firstFailureNanos.remove(peerId);
    snapshotStartNanos.remove(peerId);
    boolean wasInterrupted = Thread.currentThread().isInterrupted();
    Thread.currentThread().interrupt();
    rpc.handleException(peerId, cause, true);
    if (!wasInterrupted) {
      var _ = Thread.interrupted();
    }
  }
}
