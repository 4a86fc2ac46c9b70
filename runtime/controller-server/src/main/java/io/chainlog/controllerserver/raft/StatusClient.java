package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.controllerserver.filter.PeerStatus;
import io.chainlog.controllerserver.raft.RpcExtensions.StatusQuery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;

/** Sends a status query to several controllers at once. */
final class StatusClient implements AutoCloseable {
  static final String PROBE_ID_PREFIX = "probe@";
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final RaftServer server;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("raft-query").daemon().factory());

  StatusClient(RaftServer server) {
    this.server = server;
  }

  /**
   * Returns the replies that arrive in time. A late call is not cancelled, because {@link
   * PeerChannels} needs to see it reach its deadline.
   */
  List<PeerStatus> queryPeers(StatusQuery query, Collection<String> ids, long timeoutMs)
      throws InterruptedException {
    List<Future<PeerStatus>> calls = sendQueries(query, ids);
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    var replies = new ArrayList<PeerStatus>();
    for (Future<PeerStatus> call : calls) {
      try {
        replies.add(call.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
      } catch (ExecutionException | TimeoutException _) {
        // The peer is missing from the result.
      }
    }
    return replies;
  }

  /** Starts the calls and does not wait. The sender's own id in {@code ids} is skipped. */
  List<Future<PeerStatus>> sendQueries(StatusQuery query, Collection<String> ids) {
    return ids.stream()
        .distinct()
        .filter(id -> !id.equals(query.sender().id()))
        .map(id -> executor.submit(() -> queryPeer(server, query, RaftPeerId.valueOf(id), id)))
        .toList();
  }

  /** Queries a controller that is no member yet, and may still be starting. */
  CompletableFuture<PeerStatus> queryAddress(
      StatusQuery query, ControllerPeer peer, Duration timeout) {
    // Ratis keeps the first address of an id, so an unverified address gets an id of its own.
    var channelId = RaftPeerId.valueOf(PROBE_ID_PREFIX + peer.raftAddress());
    server
        .getServerRpc()
        .addRaftPeers(
            RaftPeer.newBuilder().setId(channelId).setAddress(peer.raftAddress()).build());
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    return CompletableFuture.supplyAsync(
            () -> {
              while (true) {
                try {
                  return queryPeer(server, query, channelId, peer.id());
                } catch (IOException exception) {
                  // Resets the backoff of the channel for the next attempt.
                  server.getServerRpc().handleException(channelId, exception, true);
                  if (System.nanoTime() - deadlineNanos > 0 || executor.isShutdown()) {
                    throw new UncheckedIOException(exception);
                  }
                  LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
                }
              }
            },
            executor)
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  static PeerStatus queryPeer(
      RaftServer server, StatusQuery query, RaftPeerId channelId, String peerId)
      throws IOException {
    var request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(LocalVoter.createHeader(server.getId(), channelId))
            .setPreVote(true)
            .setUnknownFields(RpcExtensions.encodeStatus(query))
            .build();
    return RpcExtensions.decodeStatus(server.getServerRpc().requestVote(request), PeerStatus.class)
        .filter(status -> status.id().equals(peerId))
        .orElseThrow(() -> new IOException("another process has the address of " + peerId));
  }
}
