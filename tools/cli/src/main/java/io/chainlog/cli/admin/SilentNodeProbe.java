package io.chainlog.cli.admin;

import io.chainlog.cli.support.CommandException;
import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.RequestCodec;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.ResponseCodec;
import io.chainlog.transport.HostPort;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;

/**
 * Guards the commands that give up a node's data. The controllers cannot tell a dead node from one
 * that only fails to reach them, for example after their addresses have changed.
 *
 * <p>The client library reports a node that refuses it like one that is absent. Here any answer of
 * a node counts, also that of another release, of a node at its connection limit, or with an
 * expired certificate. No credential is sent.
 */
final class SilentNodeProbe {
  private static final int TIMEOUT_MS = 2000;
  private static final int MAX_ANSWER_BYTES = 4096;

  /** An alert and a handshake message. */
  private static final Set<Integer> TLS_RECORD_TYPES = Set.of(21, 22);

  private SilentNodeProbe() {}

  /** Throws if a node that matches {@code filter} answers clients and does not poll. */
  static void checkNodesStopped(ConnectionOptions connection, Predicate<NodeStatus> filter) {
    ClusterStatus status = connection.fetchStatus();
    List<X509Certificate> authorities =
        Objects.requireNonNullElse(
            connection.createClientOptions().build().getTrustedAuthorities(), List.of());
    // A node with a new id may have taken over the address of a dead one.
    List<String> pollingAddresses =
        status.nodes().stream().filter(node -> !isSilent(node)).map(NodeStatus::address).toList();
    var answers = new LinkedHashMap<NodeStatus, CompletableFuture<Boolean>>();
    for (NodeStatus node : status.nodes()) {
      if (filter.test(node) && !pollingAddresses.contains(node.address())) {
        answers.put(
            node,
            CompletableFuture.supplyAsync(
                () -> isNodeRunning(node.id(), node.address(), authorities),
                Thread::startVirtualThread));
      }
    }
    answers.forEach(
        (node, hasAnswered) -> {
          if (hasAnswered.join()) {
            throw new CommandException(
                "node %s is running at %s and may hold acknowledged entries; restore its connection to the controllers"
                    .formatted(node.id(), node.address()));
          }
        });
  }

  static boolean isNodeRunning(String nodeId, String address, List<X509Certificate> authorities) {
    ByteBuf hello = Unpooled.buffer();
    RequestCodec.encodeRequest(new Request.Hello(0, FrameFormat.PROTOCOL_VERSION, ""), hello);
    ByteBuf answer = exchangeBytes(SocketFactory.getDefault(), address, hello.copy());
    if (!mayBeNodeFrame(answer)) {
      var classifier = new CertificateClassifier(authorities);
      SSLContext tls = createTlsContext(classifier);
      answer = exchangeBytes(SocketFactory.getDefault(), address, createTlsHello(tls));
      if (answer.isReadable() && TLS_RECORD_TYPES.contains((int) answer.getByte(0))) {
        // A server of a text protocol answers only after the end of a line.
        hello.writeCharSequence("\r\n\r\n", StandardCharsets.US_ASCII);
        answer = exchangeBytes(tls.getSocketFactory(), address, hello);
        // An overloaded node may not answer within the timeout.
        return answer.isReadable() ? mayBeNodeFrame(answer) : classifier.mayBeNode();
      }
    }
    return mayBeNodeFrame(answer) && !isWelcomeOfOtherNode(answer, nodeId);
  }

  /** Checks only the header, because another release may send other fields. */
  private static boolean mayBeNodeFrame(ByteBuf answer) {
    return answer.isReadable()
        && answer.getByte(0) == 0
        && (answer.readableBytes() <= FrameFormat.TYPE_INDEX
            || ResponseCodec.isHandshakeType(answer.getUnsignedByte(FrameFormat.TYPE_INDEX)));
  }

  private static SSLContext createTlsContext(TrustManager trustManager) {
    try {
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, new TrustManager[] {trustManager}, null);
      return tls;
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("cannot create a TLS context", exception);
    }
  }

  private static boolean isWelcomeOfOtherNode(ByteBuf answer, String nodeId) {
    try {
      return ResponseCodec.decodeResponse(answer, answer.readableBytes())
              instanceof Response.Welcome welcome
          && !welcome.nodeId().equals(nodeId);
    } catch (MalformedDataException | IndexOutOfBoundsException _) {
      return false;
    }
  }

  private static ByteBuf createTlsHello(SSLContext tls) {
    try {
      SSLEngine engine = tls.createSSLEngine();
      engine.setUseClientMode(true);
      ByteBuffer hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
      engine.wrap(ByteBuffer.allocate(0), hello);
      return Unpooled.wrappedBuffer(hello.flip());
    } catch (SSLException exception) {
      throw new IllegalStateException("cannot create a TLS ClientHello", exception);
    }
  }

  /** Returns the first bytes of the answer, or an empty buffer if there is none. */
  private static ByteBuf exchangeBytes(SocketFactory sockets, String address, ByteBuf request) {
    HostPort target = HostPort.parseAddress(address);
    try (Socket socket = sockets.createSocket()) {
      socket.connect(new InetSocketAddress(target.host(), target.port()), TIMEOUT_MS);
      socket.setSoTimeout(TIMEOUT_MS);
      request.readBytes(socket.getOutputStream(), request.readableBytes());
      ByteBuf answer = Unpooled.buffer();
      answer.writeBytes(socket.getInputStream(), MAX_ANSWER_BYTES);
      return answer;
    } catch (IOException _) {
      return Unpooled.EMPTY_BUFFER;
    }
  }

  private static boolean isSilent(NodeStatus node) {
    return node.state() == NodeStatus.State.DOWN || node.state() == NodeStatus.State.LOST;
  }
}
