package io.chainlog.node;

import static io.chainlog.node.warmup.ScriptedController.CLUSTER_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainlog.cluster.NodeDelay;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.PeerNoise;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.TableStamp;
import io.chainlog.cluster.VersionRange;
import io.chainlog.cluster.peer.PeerHandshake;
import io.chainlog.cluster.peer.PeerHandshake.Purpose;
import io.chainlog.transport.security.SecurityConfig;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CrashDetectionTest {
  private static final NodeIdentity PEER = new NodeIdentity("peer", 1, 1);

  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, SecurityConfig.LOOPBACK_ONLY, "head");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void keepsAcceptedSocketOnlyInTheTableOfOneHolder() throws IOException {
    int port = cluster.configs.get("head").peerAddress().bind().port();
    NodeIdentity head = cluster.controller.getPolls().get("head").node().identity();
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      ByteBuf frame = Unpooled.buffer();
      new PeerHandshake(CLUSTER_ID, Purpose.SECOND_LIVENESS, PEER, head).encodeHandshake(frame);
      socket.getOutputStream().write(ByteBufUtil.getBytes(frame));
      ByteBuf reply = readFrame(socket);
      assertThat(PeerHandshake.decodeReply(reply, reply.readableBytes())).isEmpty();

      String socketName = findRemoteSocketName(socket);
      await().until(() -> listOwnerThreads(socketName).equals(List.of("socket-holder")));
    }
  }

  @Test
  void refusesLivenessConnectionIfDisabled(@TempDir Path directory) throws IOException {
    String nodeId = TestCluster.NODE_WITHOUT_LIVENESS;
    try (var otherCluster = new TestCluster(directory, SecurityConfig.LOOPBACK_ONLY, nodeId);
        var socket =
            new Socket(
                InetAddress.getLoopbackAddress(),
                otherCluster.configs.get(nodeId).peerAddress().bind().port())) {
      NodeIdentity node = otherCluster.controller.getPolls().get(nodeId).node().identity();
      ByteBuf frame = Unpooled.buffer();
      new PeerHandshake(CLUSTER_ID, Purpose.FIRST_LIVENESS, PEER, node).encodeHandshake(frame);
      socket.getOutputStream().write(ByteBufUtil.getBytes(frame));
      ByteBuf reply = readFrame(socket);
      assertThat(PeerHandshake.decodeReply(reply, reply.readableBytes())).contains("disabled");
    }
  }

  @Test
  void reportsPeerWhoseLivenessConnectionClosesFirst() throws IOException {
    var sockets = new EnumMap<Purpose, Socket>(Purpose.class);
    try (var listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      var peer = new NodeDescriptor(PEER, "", "127.0.0.1:" + listener.getLocalPort(), "", "", "");
      var poll =
          new Poll(
              CLUSTER_ID,
              peer,
              1,
              0,
              false,
              false,
              true,
              true,
              0,
              0,
              NodeDelay.UNKNOWN,
              List.of(),
              List.of(),
              System.currentTimeMillis(),
              TableStamp.NONE,
              null,
              false,
              0,
              false,
              "",
              VersionRange.THIS_RELEASE,
              List.of(),
              NodeUtilization.UNKNOWN,
              PeerNoise.NONE,
              /* diskBacklogMs= */ 0,
              /* awaitsTime= */ false);
      cluster.controller.getPolls().put("peer", poll);
      cluster.controller.publishChain(List.of("head", "peer"));
      while (sockets.size() < 3) {
        Socket socket = listener.accept();
        ByteBuf frame = readFrame(socket);
        sockets.put(PeerHandshake.decodeHandshake(frame, frame.readableBytes()).purpose(), socket);
        ByteBuf reply = Unpooled.buffer();
        PeerHandshake.encodeReply("", reply);
        socket.getOutputStream().write(ByteBufUtil.getBytes(reply));
      }

      // Lost keepalive probes must not close the connection, so it has no TCP timer at all.
      await().until(() -> hasNoTcpTimer(sockets.get(Purpose.FIRST_LIVENESS)));

      sockets.get(Purpose.FIRST_LIVENESS).close();

      await()
          .until(
              () ->
                  listSuspicions().stream()
                      .anyMatch(
                          suspicion ->
                              suspicion.suspect().nodeId().equals("peer")
                                  && suspicion.reason() == Suspicion.Reason.DISCONNECTED));
    } finally {
      for (Socket socket : sockets.values()) {
        socket.close();
      }
    }
  }

  private List<Suspicion> listSuspicions() {
    return cluster.controller.getPolls().get("head").suspicions();
  }

  private static ByteBuf readFrame(Socket socket) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    return Unpooled.wrappedBuffer(new byte[4], input.readNBytes(input.readInt()));
  }

  /** Returns the target of the links in {@code /proc} to the other end of {@code socket}. */
  private static String findRemoteSocketName(Socket socket) throws IOException {
    var rows = new ArrayList<String>();
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      rows.addAll(Files.exists(table) ? Files.readAllLines(table) : List.of());
    }
    String pattern = ".*:%04X \\w+:%04X 01 .*".formatted(socket.getPort(), socket.getLocalPort());
    String row = rows.stream().filter(line -> line.matches(pattern)).findFirst().orElseThrow();
    return "socket:[" + row.strip().split("\\s+", -1)[9] + "]";
  }

  private static List<String> listOwnerThreads(String socketName) throws IOException {
    var threadNames = new ArrayList<String>();
    for (Path thread : listFiles(Path.of("/proc/self/task"))) {
      for (Path descriptor : listFiles(thread.resolve("fd"))) {
        try {
          if (Files.readSymbolicLink(descriptor).toString().equals(socketName)) {
            threadNames.add(Files.readString(thread.resolve("comm")).strip());
          }
        } catch (NoSuchFileException _) {
          // The descriptor has closed.
        }
      }
    }
    return threadNames;
  }

  private static List<Path> listFiles(Path directory) {
    String[] names = directory.toFile().list();
    return names == null ? List.of() : List.of(names).stream().map(directory::resolve).toList();
  }

  /** Returns whether Linux lists the node's end of {@code socket} without an active timer. */
  private static boolean hasNoTcpTimer(Socket socket) throws IOException {
    var rows = new ArrayList<String>();
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      rows.addAll(Files.exists(table) ? Files.readAllLines(table) : List.of());
    }
    String pattern =
        ".*:%04X \\w+:%04X 01 \\S+ 00:.*".formatted(socket.getPort(), socket.getLocalPort());
    return rows.stream().anyMatch(row -> row.matches(pattern));
  }
}
