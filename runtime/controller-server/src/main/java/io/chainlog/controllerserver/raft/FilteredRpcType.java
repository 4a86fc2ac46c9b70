package io.chainlog.controllerserver.raft;

import java.util.Objects;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.jspecify.annotations.Nullable;

/**
 * Ratis's gRPC transport with every request routed through a {@link RpcFilter}. Ratis creates this
 * class by name. It has no hook for requests, so {@link InboundServer} and {@link
 * OutboundTransport} wrap its interfaces.
 */
public final class FilteredRpcType implements RpcType {
  @Override
  public String name() {
    return FilteredRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new Factory(
        new GrpcFactory(parameters), parameters.get(RpcFilter.class.getName(), RpcFilter.class));
  }

  private static final class Factory implements ServerFactory {
    private final GrpcFactory grpc;
    private final RpcFilter filter;
    private @Nullable GrpcServicesImpl grpcServer;

    Factory(GrpcFactory grpc, RpcFilter filter) {
      this.grpc = grpc;
      this.filter = filter;
    }

    @Override
    public RpcType getRpcType() {
      return new FilteredRpcType();
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
      grpcServer = (GrpcServicesImpl) grpc.newRaftServerRpc(new InboundServer(server, filter));
      return new OutboundTransport(grpcServer, filter);
    }

    @Override
    public LogAppender newLogAppender(
        RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
      var appender =
          new FilteredLogAppender(
              division, leader, follower, filter, Objects.requireNonNull(grpcServer));
      filter.registerAppender(appender);
      return appender;
    }
  }
}
