package io.chainlog.controllerserver.raft;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Objects;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftClientRequest;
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
 * class by name. It has no hook for requests, so its interfaces are wrapped in dynamic proxies.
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
    private @Nullable RaftServerRpc grpcServer;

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
      RaftServerRpc rpc = grpc.newRaftServerRpc(wrapInbound(server));
      grpcServer = rpc;
      return createProxy(
          RaftServerRpc.class,
          (method, arguments) ->
              switch (arguments.length == 1 ? arguments[0] : null) {
                case RequestVoteRequestProto request -> filter.sendVoteRequest(rpc, request);
                case StartLeaderElectionRequestProto request ->
                    rpc.startLeaderElection(
                        request.toBuilder()
                            .setServerRequest(filter.prepareHeader(request.getServerRequest()))
                            .build());
                case null, default -> method.invoke(rpc, arguments);
              });
    }

    private RaftServer wrapInbound(RaftServer server) {
      return createProxy(
          RaftServer.class,
          (method, arguments) ->
              switch (arguments.length == 1 ? arguments[0] : null) {
                case RequestVoteRequestProto request -> filter.handleVoteRequest(request);
                case AppendEntriesRequestProto request -> filter.handleAppend(request);
                case InstallSnapshotRequestProto request -> filter.handleSnapshot(request);
                case StartLeaderElectionRequestProto request -> filter.handleHandover(request);
                case RaftClientRequest request ->
                    throw new IOException("controllers take no Ratis client: " + request);
                case null, default -> method.invoke(server, arguments);
              });
    }

    @Override
    public LogAppender newLogAppender(
        RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
      var appender = new FilteredLogAppender(exposeGrpcServer(division), leader, follower, filter);
      filter.registerAppender(appender);
      return appender;
    }

    /** {@link GrpcLogAppender} casts the server's transport, so it must see the unwrapped one. */
    private RaftServer.Division exposeGrpcServer(RaftServer.Division division) {
      RaftServer server =
          replaceResult(
              RaftServer.class,
              division.getRaftServer(),
              "getServerRpc",
              Objects.requireNonNull(grpcServer));
      return replaceResult(RaftServer.Division.class, division, "getRaftServer", server);
    }
  }

  private interface CallHandler {
    @Nullable Object handleCall(Method method, Object[] arguments) throws Exception;
  }

  private static <T> T replaceResult(Class<T> type, T delegate, String methodName, Object result) {
    return createProxy(
        type,
        (method, arguments) ->
            method.getName().equals(methodName) ? result : method.invoke(delegate, arguments));
  }

  private static <T> T createProxy(Class<T> type, CallHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              try {
                return handler.handleCall(method, arguments == null ? new Object[0] : arguments);
              } catch (InvocationTargetException exception) {
                throw exception.getCause();
              }
            }));
  }
}
