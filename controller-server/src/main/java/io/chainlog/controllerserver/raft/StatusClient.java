package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.filter.PeerStatus;
import io.chainlog.controllerserver.raft.RpcExtensions.StatusQuery;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;

/** Sends a status query to several controllers at once. */
final class StatusClient implements AutoCloseable {
  private final RaftServer server;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("raft-query").daemon().factory());

  StatusClient(RaftServer server) {
    this.server = server;
  }

  /** Returns the replies that arrive in time. The sender's own id in {@code ids} is skipped. */
  List<PeerStatus> queryPeers(StatusQuery query, Collection<String> ids, long timeoutMs)
      throws InterruptedException {
    List<Callable<PeerStatus>> calls =
        ids.stream()
            .distinct()
            .filter(id -> !id.equals(query.sender().id()))
            .<Callable<PeerStatus>>map(id -> () -> queryPeer(query, id))
            .toList();
    return executor.invokeAll(calls, timeoutMs, TimeUnit.MILLISECONDS).stream()
        .filter(call -> call.state() == Future.State.SUCCESS)
        .map(Future::resultNow)
        .toList();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private PeerStatus queryPeer(StatusQuery query, String peerId) throws IOException {
    var request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(LocalVoter.createHeader(server.getId(), RaftPeerId.valueOf(peerId)))
            .setPreVote(true)
            .setUnknownFields(RpcExtensions.encodeStatus(query))
            .build();
    return RpcExtensions.decodeStatus(server.getServerRpc().requestVote(request), PeerStatus.class)
        .filter(status -> status.id().equals(peerId))
        .orElseThrow(() -> new IOException("another process has the address of " + peerId));
  }
}
