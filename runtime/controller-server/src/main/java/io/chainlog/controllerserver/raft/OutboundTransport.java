package io.chainlog.controllerserver.raft;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;

/** The transport as the local server sees it. Each request passes the {@link RpcFilter}. */
final class OutboundTransport implements RaftServerRpc {
  private final RaftServerRpc transport;
  private final RpcFilter filter;
  private final PeerChannels channels = new PeerChannels();
  private final Map<String, String> addressesById = new ConcurrentHashMap<>();

  OutboundTransport(RaftServerRpc transport, RpcFilter filter) {
    this.transport = transport;
    this.filter = filter;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    return filter.sendVoteRequest(
        admitted -> channels.callPeer(transport, admitted, filter.hasLeaderRole()), request);
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return transport.startLeaderElection(
        request.toBuilder()
            .setServerRequest(filter.prepareHeader(request.getServerRequest()))
            .build());
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("FilteredLogAppender sends entries");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    throw new UnsupportedOperationException("FilteredLogAppender sends snapshots");
  }

  @Override
  public RaftServerAsynchronousProtocol async() {
    throw new UnsupportedOperationException("asynchronous requests would bypass the filter");
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {
    peers.forEach(peer -> addressesById.putIfAbsent(peer.getId().toString(), peer.getAddress()));
    transport.addRaftPeers(peers);
  }

  @Override
  public void addRaftPeers(RaftPeer... peers) {
    addRaftPeers(List.of(peers));
  }

  /** Returns the address to which calls for {@code id} go. Ratis keeps the first one for good. */
  Optional<String> findAddress(String id) {
    return Optional.ofNullable(addressesById.get(id));
  }

  @Override
  public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {
    transport.handleException(peerId, exception, reconnect);
  }

  @Override
  public void notifyNotLeader(RaftGroupId groupId) {
    transport.notifyNotLeader(groupId);
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return transport.getInetSocketAddress();
  }

  @Override
  public InetSocketAddress getClientServerAddress() {
    return transport.getClientServerAddress();
  }

  @Override
  public InetSocketAddress getAdminServerAddress() {
    return transport.getAdminServerAddress();
  }

  @Override
  public RpcType getRpcType() {
    return transport.getRpcType();
  }

  @Override
  public void start() throws IOException {
    transport.start();
  }

  @Override
  public void close() throws IOException {
    transport.close();
  }

  void recordSnapshotStart(RaftPeerId peerId) {
    channels.recordSnapshotStart(peerId);
  }
}
