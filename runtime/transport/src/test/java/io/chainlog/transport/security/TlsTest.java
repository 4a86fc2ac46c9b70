package io.chainlog.transport.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.chainlog.platform.EventLoops;
import io.chainlog.transport.HandshakeLimiter;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.Sockets;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  @TempDir Path directory;
  private final EventLoopGroup group = EventLoops.createGroup("test", 1);
  private final List<SecurityContext> contexts = new ArrayList<>();
  private SecurityContext server;
  private ListenAddress address;

  @BeforeEach
  void createServerContext() throws IOException {
    server = loadMember("cluster", "server");
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = ListenAddress.createLoopback(socket.getLocalPort());
    }
  }

  @AfterEach
  void closeResources() {
    contexts.forEach(SecurityContext::close);
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void acceptsOnlyCertificatesOfClusterOnMemberPort() throws Exception {
    new Sockets(server).listenForMembers(address, group, TlsTest::addEchoHandler);
    exchangeByte(loadMember("cluster", "peer").createKeyManager());
    KeyManager foreignKeyManager = loadMember("other", "foreignKeyManager").createKeyManager();
    assertThatIOException().isThrownBy(() -> exchangeByte(foreignKeyManager));
    assertThatIOException().isThrownBy(this::exchangeByte);
  }

  @Test
  void connectsOnlyToMembersOfSameCluster() throws Exception {
    new Sockets(server).listenForMembers(address, group, TlsTest::addEchoHandler);
    assertThat(completesHandshake(loadMember("cluster", "peer"))).isTrue();
    assertThat(completesHandshake(loadMember("other", "foreignKeyManager"))).isFalse();
  }

  @Test
  void closesTheOldestConnectionWithoutACertificate() throws Exception {
    var accepted = new CompletableFuture<Channel>();
    new Sockets(server).listenForMembers(address, group, accepted::complete);
    assertThat(completesHandshake(server)).isTrue();
    accepted.get().pipeline().get(SslHandler.class).handshakeFuture().sync();
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() <= HandshakeLimiter.computeLimit()) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), address.bind().port()));
      }
      // Half of the handshake timeout.
      sockets.getFirst().setSoTimeout(5000);
      sockets.getFirst().getInputStream().readAllBytes();

      assertThat(completesHandshake(server)).isTrue();
      assertThat(accepted.get().isActive()).isTrue();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void acceptsAMemberCertificateThatIsValidOnlyByTheClusterTime() throws Exception {
    new Sockets(server).listenForMembers(address, group, TlsTest::addEchoHandler);
    SecurityContext peer = loadMember("cluster", "peer");
    long clusterTimeMs = System.currentTimeMillis() - Duration.ofMinutes(30).toMillis();
    peer.getClock().recordClusterTime(clusterTimeMs);
    // The expiry is rounded down to a second, so it has passed when the files are complete.
    ClusterAuthority.openAuthority(directory.resolve("cluster"))
        .writeMemberDirectory(directory.resolve("peer"), List.of("localhost"), Duration.ofNanos(1));
    await().until(() -> !peer.findWaitReason().isEmpty());
    assertThatIOException().isThrownBy(() -> exchangeByte(peer.createKeyManager()));

    server.getClock().recordClusterTime(clusterTimeMs);

    exchangeByte(peer.createKeyManager());
  }

  @Test
  void presentsRenewedCertificateWithoutRestart() throws Exception {
    new Sockets(server).listenForClients(address, group, group, TlsTest::addEchoHandler);
    Certificate original = exchangeByte();
    var renewed = loadMember("cluster", "server").createKeyManager().getCertificateChain("")[0];
    assertThat(renewed).isNotEqualTo(original);
    await().until(() -> exchangeByte().equals(renewed));
    assertThat(server.createKeyManager().getCertificateChain("")).containsExactly(renewed);
  }

  @Test
  void closesConnectionWhoseReceiverDoesNotRead() throws Exception {
    var accepted = new CompletableFuture<Channel>();
    new Sockets(server).listenForMembers(address, group, accepted::complete);
    Channel sender =
        new Sockets(server)
            .connectToMember(address.advertised(), group.next(), _ -> {})
            .sync()
            .channel();
    accepted.get().pipeline().get(SslHandler.class).handshakeFuture().sync();
    accepted.get().config().setAutoRead(false);

    var _ = sender.writeAndFlush(Unpooled.wrappedBuffer(new byte[32 << 20]));
    // Timers of one event loop run in the order of their deadlines, however late they are.
    group
        .submit(
            () -> {
              var _ = sender.close();
            })
        .sync();

    assertThat(group.schedule(sender::isOpen, 100, TimeUnit.MILLISECONDS).get()).isFalse();
  }

  private SecurityContext loadMember(String authorityName, String memberName) throws IOException {
    Path memberDirectory = directory.resolve(memberName);
    ClusterAuthority.createOrOpenAuthority(directory.resolve(authorityName))
        .writeMemberDirectory(memberDirectory, List.of("localhost"), Duration.ofDays(1));
    contexts.add(SecurityContext.loadContext(new SecurityConfig(memberDirectory, false)));
    return contexts.getLast();
  }

  private boolean completesHandshake(SecurityContext member) throws InterruptedException {
    Channel channel =
        new Sockets(member)
            .connectToMember(address.advertised(), group.next(), TlsTest::addEchoHandler)
            .sync()
            .channel();
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return tls != null && tls.handshakeFuture().await().isSuccess();
  }

  /** Returns the server's certificate after the server has echoed a byte. */
  private Certificate exchangeByte(KeyManager... keys)
      throws IOException, GeneralSecurityException {
    var context = SSLContext.getInstance("TLS");
    context.init(keys, new TrustManager[] {server.createTrustManager()}, null);
    try (var socket =
        (SSLSocket)
            context
                .getSocketFactory()
                .createSocket(InetAddress.getLoopbackAddress(), address.bind().port())) {
      socket.getOutputStream().write(1);
      if (socket.getInputStream().read() != 1) {
        throw new IOException("the server closed the connection");
      }
      return socket.getSession().getPeerCertificates()[0];
    }
  }

  private static void addEchoHandler(Channel channel) {
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object message) {
                var _ = context.writeAndFlush(message);
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                var _ = context.close();
              }
            });
  }
}
