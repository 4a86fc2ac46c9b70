package io.chainlog.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.ResponseCodec;
import io.chainlog.transport.security.ClusterAuthority;
import io.chainlog.transport.security.SecurityConfig;
import io.chainlog.transport.security.SecurityContext;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SilentNodeProbeTest {
  /** Probes for node n1 at a server that answers with {@code response}. */
  private static boolean probeServer(Response response) throws IOException {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var result =
          CompletableFuture.supplyAsync(
              () ->
                  SilentNodeProbe.isNodeRunning(
                      "n1", "127.0.0.1:" + server.getLocalPort(), List.of()));
      try (Socket socket = server.accept()) {
        ByteBuf frame = Unpooled.buffer();
        ResponseCodec.encodeResponse(response, frame);
        frame.readBytes(socket.getOutputStream(), frame.readableBytes());
        return result.join();
      }
    }
  }

  @Test
  void countsRefusalAsRunningNode() throws IOException {
    assertThat(probeServer(new Response.Refused(0, ErrorCode.TOO_MANY_CONNECTIONS, "", null)))
        .isTrue();
    assertThat(probeServer(new Response.Refused(0, ErrorCode.UNSUPPORTED_VERSION, "", null)))
        .isTrue();
  }

  /** Answers the first bytes of each connection with {@code answer}, and closes {@code server}. */
  private static boolean probeService(
      ServerSocket server, byte[] answer, X509Certificate... authorities) throws IOException {
    try (server) {
      Thread.startVirtualThread(
          () -> {
            while (!server.isClosed()) {
              try (Socket socket = server.accept()) {
                var _ = socket.getInputStream().read(new byte[4096]);
                socket.getOutputStream().write(answer);
              } catch (IOException _) {
                // A TLS server fails the plain connection.
              }
            }
          });
      return SilentNodeProbe.isNodeRunning(
          "n1", "127.0.0.1:" + server.getLocalPort(), List.of(authorities));
    }
  }

  /** The last answer is the SETTINGS frame of HTTP/2. */
  @ParameterizedTest
  @ValueSource(strings = {"SSH-2.0-test\r\n", "HTTP/1.1 400 Bad Request\r\n", "\0\0\0\4\0\0\0\0\0"})
  void countsOtherProtocolAsStoppedNode(String answer) throws IOException {
    var server = new ServerSocket(0, 4, InetAddress.getLoopbackAddress());

    assertThat(probeService(server, answer.getBytes(UTF_8))).isFalse();
  }

  @Test
  void countsTlsServerAsStoppedNodeOnlyAfterAnswerInOtherProtocol(@TempDir Path root)
      throws Exception {
    Path member = root.resolve("member");
    ClusterAuthority.createOrOpenAuthority(root.resolve("authority"))
        .writeMemberDirectory(member, List.of("127.0.0.1"), Duration.ofDays(1));
    ByteBuf refusal = Unpooled.buffer();
    ResponseCodec.encodeResponse(
        new Response.Refused(0, ErrorCode.UNAUTHENTICATED, "", null), refusal);
    try (var security = SecurityContext.loadContext(new SecurityConfig(member, false))) {
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(new KeyManager[] {security.createKeyManager()}, null, null);

      assertThat(probeTlsService(tls, "HTTP/1.1 400 Bad Request\r\n".getBytes(UTF_8))).isFalse();
      assertThat(probeTlsService(tls, ByteBufUtil.getBytes(refusal))).isTrue();
      assertThat(probeTlsService(tls, new byte[0])).isTrue();
    }
  }

  @Test
  void countsSilentTlsServerAsNodeOnlyIfClusterAuthorityHasIssuedItsCertificate(@TempDir Path root)
      throws Exception {
    X509Certificate issuer = createAuthority(root);
    X509Certificate otherAuthority = createAuthority(root.resolve("other"));
    SSLContext tls =
        ((JdkSslContext)
                SslContextBuilder.forServer(
                        root.resolve("ca.crt").toFile(), root.resolve("ca.key").toFile())
                    .sslProvider(SslProvider.JDK)
                    .build())
            .context();

    assertThat(probeTlsService(tls, new byte[0])).isFalse();
    assertThat(probeTlsService(tls, new byte[0], otherAuthority)).isFalse();
    assertThat(probeTlsService(tls, new byte[0], otherAuthority, issuer)).isTrue();
  }

  private static X509Certificate createAuthority(Path directory) throws Exception {
    Path file = ClusterAuthority.createOrOpenAuthority(directory).getCaCertificateFile();
    try (var input = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
  }

  private static boolean probeTlsService(
      SSLContext tls, byte[] answer, X509Certificate... authorities) throws IOException {
    return probeService(
        tls.getServerSocketFactory().createServerSocket(0, 4, InetAddress.getLoopbackAddress()),
        answer,
        authorities);
  }

  @Test
  void countsRefusedConnectionAsStoppedNode() throws IOException {
    try (var unlistened = new Socket()) {
      unlistened.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      assertThat(
              SilentNodeProbe.isNodeRunning(
                  "n1", "127.0.0.1:" + unlistened.getLocalPort(), List.of()))
          .isFalse();
    }
  }
}
