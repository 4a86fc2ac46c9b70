package io.chainlog.controllerserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.controllerserver.config.ControllerConfig;
import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.controllerserver.warmup.SyntheticNode;
import io.chainlog.transport.HandshakeLimiter;
import io.chainlog.transport.HostPort;
import io.chainlog.transport.security.ClusterAuthority;
import io.chainlog.transport.security.Permissions;
import io.chainlog.transport.security.SecurityConfig;
import io.chainlog.transport.security.SecurityContext;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class SecuredControllerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final List<String> HOSTS = List.of("127.0.0.1");

  @TempDir Path root;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final List<String> httpAddresses = new ArrayList<>();
  private ClusterAuthority authority;
  private SSLContext tls;
  private HttpClient http;
  private List<ControllerPeer> peers;

  @BeforeEach
  void createAuthority() throws Exception {
    authority = ClusterAuthority.createOrOpenAuthority(root.resolve("authority"));
    authority.writeMemberDirectory(root.resolve("member"), HOSTS, Duration.ofDays(1));
    authority.writeMemberDirectory(root.resolve("node"), HOSTS, Duration.ofDays(1));
    var security = SecurityContext.loadContext(new SecurityConfig(root.resolve("node"), false));
    resources.add(security);
    // The test's own clock must accept an expired certificate of a controller.
    security.getClock().recordClusterTime(System.currentTimeMillis() - 1_800_000);
    tls = SSLContext.getInstance("TLS");
    tls.init(
        new KeyManager[] {security.createKeyManager()},
        new TrustManager[] {security.createTrustManager()},
        null);
    http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(tls).build();
    resources.add(http::shutdownNow);
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void expiresCredentialsByTheClusterTimeOnEveryController() throws Exception {
    startControllers(3);
    String expired = issueToken(Duration.ofNanos(1));
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              sendPolls(Duration.ofMinutes(-30));
              for (String address : httpAddresses) {
                assertThat(sendGet(address, "/metrics", expired).statusCode()).isEqualTo(200);
              }
            });
  }

  @Test
  void reportsAnExpiredCertificateInTheReadyMetric() throws Exception {
    startControllers(1);
    String address = httpAddresses.getFirst();
    String token = issueToken(Duration.ofDays(1));
    await()
        .atMost(TIMEOUT)
        .until(() -> sendGet(address, "/metrics", token).body().contains("controller_ready 1"));
    authority.writeMemberDirectory(root.resolve("member"), HOSTS, Duration.ofNanos(1));

    // The controller loads the expired certificate once it is valid by the cluster time.
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              sendPolls(Duration.ofMinutes(-30));
              return sendGet(address, "/ready", token).body().contains("expired");
            });

    assertThat(sendGet(address, "/metrics", token).body()).contains("controller_ready 0");
  }

  @Test
  void closesTheOldestRaftConnectionWithoutACertificate() throws Exception {
    startControllers(1);
    HostPort address = HostPort.parseAddress(peers.getFirst().raftAddress());
    List<Socket> sockets = new ArrayList<>();
    while (sockets.size() <= HandshakeLimiter.computeLimit()) {
      sockets.add(new Socket(address.host(), address.port()));
      resources.add(sockets.getLast());
    }

    // Half of the handshake timeout.
    sockets.getFirst().setSoTimeout(5000);
    sockets.getFirst().getInputStream().readAllBytes();
    assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
  }

  private void startControllers(int count) throws IOException {
    peers = FreePorts.createPeers(count);
    var security = new SecurityConfig(root.resolve("member"), false);
    for (ControllerPeer peer : peers) {
      httpAddresses.add(FreePorts.findAddress());
      resources.add(
          ControllerServer.startServer(
              new ControllerConfig(
                  peer.id(),
                  root.resolve(peer.id()),
                  peers,
                  "",
                  httpAddresses.getLast(),
                  security)));
    }
  }

  /** Polls each controller as three hosts whose wall clocks have {@code clockOffset}. */
  private void sendPolls(Duration clockOffset) throws IOException {
    for (ControllerPeer peer : peers) {
      for (int index = 0; index < 3; index++) {
        try (var client = new ControlClient(peer.pollAddress(), tls.getSocketFactory())) {
          long wallClockMs = System.currentTimeMillis() + clockOffset.toMillis();
          client.sendMessage(
              new ControlMessage.PollRequest(
                  new SyntheticNode(index, Set.of()).createPoll(0, wallClockMs)));
          client.receiveMessage();
        }
      }
    }
  }

  private String issueToken(Duration validity) throws IOException {
    return authority.issueCredential(Permissions.UNRESTRICTED, validity).token();
  }

  private HttpResponse<String> sendGet(String address, String path, String token) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create("https://" + address + path))
            .header("Authorization", "Bearer " + token);
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
