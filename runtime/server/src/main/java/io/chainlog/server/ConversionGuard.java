package io.chainlog.server;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.VersionRange;
import io.chainlog.cluster.control.ControlCodec;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.controllerserver.config.ControllerConfig;
import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.controllerserver.raft.DirectoryIdentity;
import io.chainlog.node.runtime.NodeConfig;
import io.chainlog.platform.EventLoops;
import io.chainlog.protocol.Fields;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.storage.engine.StoredFormat;
import io.chainlog.storage.io.DiskDirectory;
import io.chainlog.transport.HostPort;
import io.chainlog.transport.Sockets;
import io.chainlog.transport.security.SecurityConfig;
import io.chainlog.transport.security.SecurityContext;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Stops a server before it converts a directory of a release before 1.1.0, if a controller of such
 * a release runs. The server could neither join that cluster nor return to its release.
 */
final class ConversionGuard {
  private static final String QUERY = "{\"type\":\"ListTopics\"}";

  private static final long TIMEOUT_SECONDS = 3;

  private ConversionGuard() {}

  static void checkNode(NodeConfig config) throws IOException {
    if (Files.isDirectory(config.dataDirectory())) {
      try (var directory = DiskDirectory.openDirectory(config.dataDirectory())) {
        if (StoredFormat.needsConversion(directory)) {
          checkControllers(config.controllerAddresses(), config.security());
        }
      }
    }
  }

  static void checkController(ControllerConfig config) throws IOException {
    if (DirectoryIdentity.needsConversion(config.dataDirectory())) {
      checkControllers(
          config.peers().stream().map(ControllerPeer::pollAddress).toList(), config.security());
    }
  }

  private static void checkControllers(List<String> addresses, SecurityConfig securityConfig)
      throws IOException {
    EventLoopGroup group = EventLoops.createGroup("conversion-guard", 1);
    try (var security = SecurityContext.loadContext(securityConfig)) {
      var sockets = new Sockets(security);
      for (String address : addresses) {
        if (!isAnswered(sockets, group, address, createQuery())
            && createEarlierQueries().stream()
                .anyMatch(query -> isAnswered(sockets, group, address, query))) {
          throw new IOException(
              "the controller at %s runs a release before 1.1.0 (cluster version below %d), and this release supports %s; stop all servers to upgrade. The data directory is unchanged"
                  .formatted(address, ClusterVersion.OLDEST, VersionRange.THIS_RELEASE));
        }
      }
    } finally {
      var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  private static ByteBuf createQuery() {
    return ControlCodec.encodeMessage(new ControlMessage.AdminRequest(1, QUERY), Unpooled.buffer());
  }

  /** Returns the query in the frame versions 2 and 3. A controller answers only its own version. */
  private static List<ByteBuf> createEarlierQueries() {
    int adminRequestType = 5;
    ByteBuf version2 =
        Unpooled.buffer().writeInt(0).writeByte(2).writeByte(adminRequestType).writeLong(1);
    Fields.writeString(version2, QUERY);
    FrameFormat.finishFrame(version2, 0);
    return List.of(version2, createQuery().setByte(Integer.BYTES, 3));
  }

  private static boolean isAnswered(
      Sockets sockets, EventLoopGroup group, String address, ByteBuf query) {
    var answer =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS);
    ChannelFuture connection =
        sockets.connectToMember(
            HostPort.parseAddress(address),
            group.next(),
            channel -> channel.pipeline().addLast(new AnswerListener(query, answer)));
    var _ = connection.channel().closeFuture().addListener(_ -> answer.complete(false));
    try {
      return answer.join();
    } finally {
      var _ = connection.channel().close();
    }
  }

  private static final class AnswerListener extends SimpleChannelInboundHandler<ByteBuf> {
    private final ByteBuf query;
    private final CompletableFuture<Boolean> answer;

    AnswerListener(ByteBuf query, CompletableFuture<Boolean> answer) {
      this.query = query;
      this.answer = answer;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      var _ = context.writeAndFlush(query);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      answer.complete(true);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      answer.complete(false);
    }
  }
}
