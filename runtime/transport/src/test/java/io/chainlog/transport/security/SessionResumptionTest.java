package io.chainlog.transport.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.platform.SecurityFileReader;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionResumptionTest {
  private static final List<String> HOSTS = List.of("localhost");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsNoSessionOfAnExpiredCertificate(boolean isRaftPort) throws Exception {
    var authority = ClusterAuthority.createOrOpenAuthority(directory.resolve("authority"));
    Path serverDirectory = directory.resolve("server");
    Path clientDirectory = directory.resolve("client");
    authority.writeDirectory(serverDirectory, CertificateRole.MEMBER, HOSTS, Duration.ofHours(1));
    authority.writeDirectory(clientDirectory, CertificateRole.MEMBER, HOSTS, Duration.ofSeconds(1));
    List<X509Certificate> chain =
        SecurityFileReader.readCertificates(
            clientDirectory.resolve(SecurityFiles.MEMBER_CERTIFICATE));
    SslContext clientTls =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .keyManager(
                SecurityFiles.readPrivateKey(clientDirectory.resolve(SecurityFiles.MEMBER_KEY)),
                chain)
            .trustManager(authority.getCaCertificateFile().toFile())
            .build();
    try (var server = SecurityContext.loadContext(new SecurityConfig(serverDirectory, false))) {
      Consumer<EmbeddedChannel> serverTls =
          isRaftPort ? createRaftTls(server) : server::addMemberServerTls;
      // The cluster time keeps the certificate valid, however slow the first connections are.
      server
          .getClock()
          .recordClusterTime(chain.getFirst().getNotBefore().toInstant().toEpochMilli());
      assertThat(isDataDelivered(clientTls, serverTls)).isTrue();
      assertThat(isDataDelivered(clientTls, serverTls)).isTrue();

      while (System.currentTimeMillis()
          <= chain.getFirst().getNotAfter().toInstant().toEpochMilli() + 10) {
        Thread.sleep(20);
      }
      server.getClock().recordClusterTime(System.currentTimeMillis());

      assertThat(isDataDelivered(clientTls, serverTls)).isFalse();
    }
  }

  /** Like gRPC, it creates the handler from an engine. */
  private static Consumer<EmbeddedChannel> createRaftTls(SecurityContext server) throws Exception {
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(
        new KeyManager[] {server.createKeyManager()},
        new TrustManager[] {server.createTrustManager()},
        null);
    return channel -> {
      SSLEngine engine = context.createSSLEngine();
      engine.setUseClientMode(false);
      engine.setNeedClientAuth(true);
      channel.pipeline().addLast(new SslHandler(engine));
    };
  }

  private static boolean isDataDelivered(
      SslContext clientTls, Consumer<EmbeddedChannel> serverTls) {
    var client =
        new EmbeddedChannel(clientTls.newHandler(ByteBufAllocator.DEFAULT, "localhost", 1));
    var server = new EmbeddedChannel();
    serverTls.accept(server);
    try {
      var _ = client.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {1}));
      // BoringSSL sends its session tickets with the first data.
      var _ = server.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {1}));
      while (!client.outboundMessages().isEmpty() && server.isOpen()) {
        server.writeInbound(client.<Object>readOutbound());
        while (!server.outboundMessages().isEmpty() && client.isOpen()) {
          client.writeInbound(server.<Object>readOutbound());
        }
      }
    } catch (DecoderException _) {
      // The server may have delivered data before it failed.
    }
    return server.releaseInbound();
  }
}
