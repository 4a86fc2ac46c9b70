package io.chainlog.gatewayserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.node.TestLoops;
import io.chainlog.node.client.ClientPort;
import io.chainlog.node.runtime.NodeInstrumentation;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.ResponseCodec;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.ClientConnection;
import io.chainlog.transport.Sockets;
import io.chainlog.transport.security.SecurityConfig;
import io.chainlog.transport.security.SecurityContext;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class AdminForwarderTest {
  private static final long CLUSTER_ID = 7;

  private final CompletableFuture<Object> response = new CompletableFuture<>();

  /** Only pending requests have a limit, so the 70 s timer must not retain a finished one. */
  @Test
  void releasesAFinishedRequest() throws Exception {
    try (var node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var security = SecurityContext.loadContext(SecurityConfig.LOOPBACK_ONLY);
        NodeLoop loop = TestLoops.createLoop()) {
      Thread.startVirtualThread(() -> refuseRequests(node));
      loop.startLoop(() -> {});
      var forwarder = new AdminForwarder(createPort(security), loop, createTable(node));

      WeakReference<Request.Admin> request = forwardRequest(forwarder, loop);

      assertThat(response.get()).isNotNull();
      await()
          .atMost(Duration.ofSeconds(60))
          .until(
              () -> {
                System.gc();
                return request.refersTo(null);
              });
    }
  }

  private WeakReference<Request.Admin> forwardRequest(AdminForwarder forwarder, NodeLoop loop) {
    var request = new Request.Admin(1, "{}");
    var client =
        (ClientConnection)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ClientConnection.class},
                (_, _, arguments) -> response.complete(arguments[0]));
    loop.execute(() -> forwarder.forwardRequest(client, "token", request));
    return new WeakReference<>(request);
  }

  private static void refuseRequests(ServerSocket node) {
    ByteBuf frames = Unpooled.buffer();
    ResponseCodec.encodeResponse(new Response.Welcome(0, CLUSTER_ID, "n", 1, 0), frames);
    ResponseCodec.encodeResponse(
        new Response.Refused(1, ErrorCode.PERMISSION_DENIED, "denied", null), frames);
    try (Socket socket = node.accept()) {
      socket.getOutputStream().write(ByteBufUtil.getBytes(frames));
      socket.getInputStream().readAllBytes();
    } catch (IOException _) {
      // The gateway resets the connection.
    }
  }

  private static ClientPort createPort(SecurityContext security) {
    return new ClientPort(
        "gateway",
        "",
        null,
        null,
        0,
        0,
        null,
        new AtomicLong(CLUSTER_ID),
        null,
        new Sockets(security),
        NodeInstrumentation.NONE,
        null,
        null);
  }

  private static ChainTable createTable(ServerSocket node) {
    String address = "127.0.0.1:" + node.getLocalPort();
    var descriptor = new NodeDescriptor(new NodeIdentity("n", 1, 1), address, address, "", "", "");
    var table = new ChainTable();
    table.applyUpdate(
        new TableUpdate(
            0, 1, List.of(descriptor), List.of(), List.of(), List.of(), 0, 0, List.of(), null));
    return table;
  }
}
