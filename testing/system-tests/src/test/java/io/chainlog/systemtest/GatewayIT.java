package io.chainlog.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.GatewayStatus;
import io.chainlog.cluster.control.ControlCodec;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.cluster.peer.PeerHandshake;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.RequestCodec;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.KafkaLoad;
import io.chainlog.systemtest.support.SecuredClients;
import io.chainlog.systemtest.support.VerifiedLoad;
import io.chainlog.testkit.ExpectedFailure;
import io.chainlog.transport.HostPort;
import io.chainlog.transport.security.CertificateRole;
import io.chainlog.transport.security.ClusterAuthority;
import io.chainlog.transport.security.GatewayScope;
import io.chainlog.transport.security.Permissions;
import io.chainlog.transport.security.SecurityConfig;
import io.chainlog.transport.security.SecurityContext;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** A secured cluster whose clients know only its two gateways. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class GatewayIT {
  private static final LogName DEVICE_LOG = new LogName(LocalCluster.DEFAULT_TOPIC, 1);

  @TempDir static Path directory;
  private LocalCluster cluster;
  private ClusterAuthority authority;
  private HttpClient httpClient;
  private String adminToken;

  @BeforeAll
  void startCluster() throws Exception {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory.resolve("cluster"), 3, 3)
                .setControllerCount(1)
                .setGatewayCount(2)
                .setSecure(true)
                .setServesKafka(true)
                .setDevelopment(true)
                .putNodeSetting("skip-warm-up", "true")
                .build());
    authority = ClusterAuthority.openAuthority(cluster.getAuthorityDirectory());
    httpClient = SecuredClients.createHttpClient(authority.getCaCertificateFile());
    adminToken = authority.issueCredential(Permissions.UNRESTRICTED, Duration.ofHours(1)).token();
  }

  @AfterAll
  void killCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void keepsEveryHistoryThroughAPausedHeadAndAKilledGateway() throws Exception {
    Map<String, String> kafkaSettings =
        SecuredClients.createKafkaSettings(authority.getCaCertificateFile(), adminToken);
    createKafkaTopic(kafkaSettings);
    try (var nativeLoad = new VerifiedLoad(cluster, /* roundIntervalMs= */ 40);
        var kafkaLoad = new KafkaLoad(cluster, "parcels", kafkaSettings, Duration.ofMillis(10))) {
      var httpOffsets = new ArrayList<Long>();
      ThrowingConsumer<LocalProcess> waitForProgress =
          gateway -> {
            httpOffsets.add(appendOverHttp(gateway, httpOffsets.size()));
            nativeLoad.waitForProgress();
            kafkaLoad.waitForProgress(100);
          };
      LocalProcess first = cluster.getGateways().getFirst();
      LocalProcess second = cluster.getGateways().getLast();
      waitForProgress.accept(first);

      LocalProcess head = Clusters.fetchWholeChain(cluster).getFirst();
      head.pauseProcess();
      waitForProgress.accept(second);
      head.resumeProcess();

      // Whichever gateway a client has, it loses it.
      for (LocalProcess gateway : cluster.getGateways()) {
        LocalProcess survivor = gateway.equals(first) ? second : first;
        gateway.killProcess();
        waitForGateways(survivor);
        waitForProgress.accept(survivor);
        gateway.startProcess();
        waitForGateways(first, second);
      }

      nativeLoad.verifyHistory();
      kafkaLoad.verifyHistory();
      assertThat(httpOffsets).containsExactly(0L, 1L, 2L, 3L);
      assertThat(appendOverHttp(second, 0)).as("a retry at another gateway").isZero();
      assertThat(sendHttpRequest(first, adminToken, "/metrics", null).body())
          .contains(
              "chainlog_gateway_registered_gateways 2",
              "chainlog_gateway_appends_total",
              "chainlog_gateway_response_latency_seconds_count",
              "chainlog_gateway_loop_cpu_seconds_total");
    }
  }

  @Test
  void enforcesCredentialsThatOnlyTheNodesCanVerify() throws Exception {
    var permissions =
        new Permissions(Set.of(Permissions.Action.APPEND), List.of("default"), "truck-7");
    ClusterAuthority.IssuedCredential issued =
        authority.issueCredential(permissions, Duration.ofHours(1));
    String foreignToken =
        ClusterAuthority.createOrOpenAuthority(directory.resolve("other"))
            .issueCredential(permissions, Duration.ofHours(1))
            .token();
    LocalProcess gateway = cluster.getGateways().getFirst();
    String path = "/v1/topics/default/append?log=1&client_id=truck-7&request_id=100";

    try (var truck = connectClient(issued.token(), "truck-7");
        var impostor = connectClient(issued.token(), "truck-8");
        var foreign = connectClient(foreignToken, "truck-7")) {
      assertThat(appendEntry(truck, 0).isAcknowledged()).isTrue();
      assertThat(appendEntry(impostor, 0).toString()).contains("PERMISSION_DENIED");
      assertThat(appendEntry(foreign, 1).toString())
          .contains("UNAUTHENTICATED", "not issued by this cluster");
      assertThatThrownBy(() -> truck.read(DEVICE_LOG, 0, 1).join())
          .hasMessageContaining("does not allow");
      assertThatThrownBy(
              () ->
                  truck
                      .sendAdminRequest(AdminJson.encodeJson(new AdminRequest.ListTopics()))
                      .join())
          .hasMessageContaining("does not allow");
      assertThat(sendHttpRequest(gateway, issued.token(), path, "event").statusCode())
          .isEqualTo(200);
      assertThat(sendHttpRequest(gateway, foreignToken, path, "event").statusCode()).isEqualTo(401);

      Files.writeString(
          cluster.getDirectory().resolve("security/revoked-credentials"), issued.claims().id());
      Clusters.createWait("the end of the open connection")
          .until(() -> appendEntry(truck, 0).toString().contains("is revoked"));
      Clusters.createWait("the refusal over HTTP")
          .until(() -> sendHttpRequest(gateway, issued.token(), path, "event").statusCode() == 401);
    }
  }

  @Test
  void limitsAGatewaysCertificateToForwarding() throws Exception {
    Path securityDirectory = cluster.getDirectory().resolve("gateway-security");
    assertThat(securityDirectory.toFile().list())
        .containsExactlyInAnyOrder("ca.crt", "member.crt", "member.key");
    LocalProcess node = cluster.getNodes().getFirst();
    String deletion =
        AdminJson.encodeJson(
            new AdminRequest.DeleteTopic(LocalCluster.DEFAULT_TOPIC, /* preview= */ true));
    ByteBuf adminFrame =
        ControlCodec.encodeMessage(new ControlMessage.AdminRequest(1, deletion), Unpooled.buffer());
    ByteBuf clientFrames = Unpooled.buffer();
    RequestCodec.encodeRequest(
        new Request.Hello(0, FrameFormat.PROTOCOL_VERSION, ""), clientFrames);
    RequestCodec.encodeRequest(new Request.Admin(1, deletion), clientFrames);

    try (var gateway =
            SecurityContext.loadContext(
                new SecurityConfig(securityDirectory, false), CertificateRole.GATEWAY, null);
        var member =
            SecurityContext.loadContext(
                new SecurityConfig(cluster.getDirectory().resolve("security"), false))) {
      String controllerAddress = cluster.getControllers().getFirst().getAddress();
      assertThat(exchangeFrames(member, controllerAddress, adminFrame, 1)).hasSize(1);
      assertThat(exchangeFrames(gateway, controllerAddress, adminFrame, 1)).isEmpty();
      assertThat(exchangeFrames(member, node.getPeerAddress(), clientFrames, 2).getLast())
          .doesNotContain("does not allow");
      assertThat(exchangeFrames(gateway, node.getPeerAddress(), clientFrames, 2).getLast())
          .contains("does not allow DeleteTopic");

      ByteBuf handshake = Unpooled.buffer();
      var identity = new NodeIdentity(node.getId(), 0, 0);
      new PeerHandshake(
              cluster.fetchStatus().clusterId(),
              PeerHandshake.Purpose.REPLICATION,
              identity,
              identity)
          .encodeHandshake(handshake);
      assertThat(exchangeFrames(gateway, node.getPeerAddress(), handshake, 1).getFirst())
          .contains("a gateway's certificate does not allow purpose=REPLICATION");
    }
  }

  @Test
  void limitsAGatewayToTheScopeOfItsCertificate() throws Exception {
    Path securityDirectory = cluster.getDirectory().resolve("gateway-security");
    try {
      restartGateways(
          securityDirectory, new GatewayScope(Set.of(Permissions.Action.APPEND), List.of("def*")));
      try (var client = connectClient(adminToken, "scoped")) {
        assertThat(appendEntry(client, 0).isAcknowledged()).isTrue();
        assertThatThrownBy(() -> client.read(DEVICE_LOG, 0, 1).join())
            .hasMessageContaining("does not allow");
      }
      assertKafkaScope();
      restartGateways(
          securityDirectory, GatewayScope.UNLIMITED.replaceValues(Set.of(), List.of("other")));
      try (var client = connectClient(adminToken, "scoped")) {
        assertThat(appendEntry(client, 1).toString()).contains("PERMISSION_DENIED");
      }
    } finally {
      restartGateways(securityDirectory, GatewayScope.UNLIMITED);
    }
  }

  @Test
  @ExpectedFailure(bug = "append-only-gateway-expiry", message = "failure of a new record")
  void storesANewKafkaRecordAfterAFailureBehindAnAppendOnlyGateway() throws Exception {
    Path securityDirectory = cluster.getDirectory().resolve("gateway-security");
    var scope = new GatewayScope(Set.of(Permissions.Action.APPEND), List.of("def*"));
    var settings =
        new HashMap<String, Object>(
            SecuredClients.createKafkaSettings(authority.getCaCertificateFile(), adminToken));
    settings.put("bootstrap.servers", cluster.getKafkaBootstrap());
    settings.put("max.request.size", 4 << 20);
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>("default", 1, null, "first")).get();
      // The new processes have stored none of the producer's batches.
      restartGateways(securityDirectory, scope);
      // A refusal raises the producer's epoch, as an expiry does.
      var oversized = new ProducerRecord<String, String>("default", 0, null, "x".repeat(2 << 20));
      assertThatThrownBy(() -> producer.send(oversized).get())
          .hasCauseInstanceOf(RecordTooLargeException.class);

      Throwable failure =
          catchThrowable(
              () -> producer.send(new ProducerRecord<>("default", 1, null, "new")).get());

      assertThat(String.valueOf(failure))
          .as("failure of a new record")
          .doesNotContain("may repeat records");
      assertThat(failure).isNull();
    } finally {
      restartGateways(securityDirectory, GatewayScope.UNLIMITED);
    }
  }

  /** The gateways may only append, and only to topics that start with {@code def}. */
  private void assertKafkaScope() throws Exception {
    var settings =
        new HashMap<String, Object>(
            SecuredClients.createKafkaSettings(authority.getCaCertificateFile(), adminToken));
    settings.put("bootstrap.servers", cluster.getKafkaBootstrap());
    try (Admin admin = Admin.create(settings);
        var producer =
            new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      admin.createTopics(List.of(new NewTopic("outside", 1, (short) -1))).all().get();
      producer.send(new ProducerRecord<>("default", 1, 1L, null, "first")).get();

      // The failure raises the producer's epoch. An earlier timestamp asks for a comparison.
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>("outside", "scan")).get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
      assertThatThrownBy(
              () -> producer.send(new ProducerRecord<>("default", 1, 1L, null, "equal")).get())
          .hasMessageContaining("may repeat records");
      producer.send(new ProducerRecord<>("default", 1, null, "later")).get();
    }
    LocalProcess controller = cluster.getControllers().getFirst();
    controller.killProcess();
    try (Admin admin = Admin.create(settings)) {
      // Only a gateway that has the controllers says that a topic is missing.
      Clusters.createWait("the loss of the controllers")
          .untilAsserted(
              () ->
                  assertThatThrownBy(
                          () ->
                              admin
                                  .describeTopics(
                                      List.of("missing"),
                                      new DescribeTopicsOptions().timeoutMs(2000))
                                  .allTopicNames()
                                  .get())
                      .hasCauseInstanceOf(LeaderNotAvailableException.class));
      try (var producer =
          new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
        assertThat(producer.partitionsFor("default")).hasSize(3);
      }
    } finally {
      controller.startProcess();
    }
  }

  private void restartGateways(Path securityDirectory, GatewayScope scope) throws Exception {
    cluster.getGateways().forEach(LocalProcess::killProcess);
    authority.writeDirectory(
        securityDirectory, scope, List.of("127.0.0.1", "localhost"), Duration.ofHours(1));
    for (LocalProcess gateway : cluster.getGateways()) {
      gateway.startProcess();
    }
    waitForGateways(cluster.getGateways().toArray(LocalProcess[]::new));
  }

  /** A gateway has no right to do that, so it must use the caller's. */
  private void createKafkaTopic(Map<String, String> securitySettings) throws Exception {
    var settings = new HashMap<String, Object>(securitySettings);
    settings.put("bootstrap.servers", cluster.getKafkaAddress(cluster.getNodes().getFirst()));
    try (Admin admin = Admin.create(settings)) {
      admin.createTopics(List.of(new NewTopic("parcels", 6, (short) 3))).all().get();
      assertThat(admin.describeCluster().nodes().get())
          .extracting(broker -> broker.host() + ":" + broker.port())
          .containsExactlyInAnyOrderElementsOf(cluster.getKafkaBootstrap());
    }
  }

  private void waitForGateways(LocalProcess... gateways) {
    List<String> expectedIds = Stream.of(gateways).map(LocalProcess::getId).toList();
    Clusters.createWait("the gateways " + expectedIds)
        .ignoreExceptions()
        .until(
            () ->
                cluster.fetchStatus().gateways().stream()
                    .map(GatewayStatus::id)
                    .toList()
                    .equals(expectedIds));
    for (LocalProcess gateway : gateways) {
      Clusters.createWait(gateway.getId() + " is ready")
          .ignoreExceptions()
          .until(() -> sendHttpRequest(gateway, "", "/ready", null).statusCode() == 200);
    }
  }

  /** Repeats the request while the answer says to, as the HTTP API requires. */
  private long appendOverHttp(LocalProcess gateway, long requestId) {
    String path = "/v1/topics/default/append?log=2&client_id=sorter&request_id=" + requestId;
    HttpResponse<String> response =
        Clusters.createWait("a final answer")
            .until(
                () -> sendHttpRequest(gateway, adminToken, path, "event"),
                answer -> answer.statusCode() < 500);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JsonMapper.shared().readTree(response.body()).get("offset").asLong();
  }

  private HttpResponse<String> sendHttpRequest(
      LocalProcess gateway, String token, String path, String body)
      throws IOException, InterruptedException {
    return httpClient.send(
        SecuredClients.createRequest(gateway, token, path, body),
        HttpResponse.BodyHandlers.ofString());
  }

  private ChainlogClient connectClient(String token, String clientId) {
    return ChainlogClient.connect(
        cluster.createGatewayClientOptions().setCredential(token).setThreadCount(1).build(),
        clientId);
  }

  private static AppendResult appendEntry(ChainlogClient client, long requestId) {
    return client.append(DEVICE_LOG, requestId, "event".getBytes(UTF_8)).join();
  }

  /** Returns the answers as text: {@code frameCount} of them, or fewer if the server closes. */
  private static List<String> exchangeFrames(
      SecurityContext security, String address, ByteBuf request, int frameCount) throws Exception {
    var context = SSLContext.getInstance("TLSv1.3");
    context.init(
        new KeyManager[] {security.createKeyManager()},
        new TrustManager[] {security.createTrustManager()},
        null);
    HostPort target = HostPort.parseAddress(address);
    var frames = new ArrayList<String>();
    try (Socket socket = context.getSocketFactory().createSocket(target.host(), target.port())) {
      socket.setSoTimeout((int) Clusters.TIMEOUT.toMillis());
      socket.getOutputStream().write(ByteBufUtil.getBytes(request));
      var input = new DataInputStream(socket.getInputStream());
      while (frames.size() < frameCount) {
        frames.add(new String(input.readNBytes(input.readInt()), UTF_8));
      }
    } catch (EOFException _) {
      // The server has refused the request.
    }
    return frames;
  }
}
