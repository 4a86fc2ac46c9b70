package io.chainlog.node;

import static io.chainlog.node.SocketTestClient.assertRefused;
import static io.chainlog.node.SocketTestClient.createAppend;
import static io.chainlog.node.TestController.LOG_ID;
import static io.chainlog.node.warmup.ScriptedController.CLUSTER_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.cluster.peer.PeerHandshake;
import io.chainlog.cluster.peer.PeerHandshake.Purpose;
import io.chainlog.node.runtime.NodeConfig;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.transport.security.SecurityConfig;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeServerTest {
  private TestCluster cluster;
  private SocketTestClient client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, SecurityConfig.LOOPBACK_ONLY, "head", "middle", "tail");
    client = cluster.connectClient("head", "");
  }

  @AfterEach
  void stopCluster() throws IOException {
    client.close();
    cluster.close();
  }

  @Test
  void replicatesEntryToTail() throws IOException {
    Request.Append append = createAppend(LOG_ID, "truck", 1, TestCluster.MAX_PAYLOAD_BYTES);
    assertThat(client.exchangeRequest(append)).isEqualTo(new Response.Acknowledged(1, 1, 0));
    try (SocketTestClient reader = cluster.connectClient("tail", "")) {
      var entries = (Response.Entries) reader.exchangeRequest(new Request.Read(1, LOG_ID, 0, 5, 1));
      assertThat(entries.batches().getFirst().getBytes()).endsWith(append.entry());
    }
  }

  @Test
  void pollsControllerThatJoinsDuringAHalt() throws IOException {
    try (var addedController = new TestController(cluster.security)) {
      cluster.controller.haltedReply =
          new PollReply.Halted(false, 0, List.of(addedController.getAddress()));

      await().until(() -> addedController.getPolls().containsKey("head"));
    }
  }

  @Test
  void reportsClosedPeerAndCommitsPendingAppendWithoutIt() throws Exception {
    cluster.servers.get("middle").close();
    cluster.servers.get("middle").awaitTermination();
    assertThat(cluster.controller.getPolls().get("middle").stopping()).isTrue();
    client.sendRequest(createAppend(LOG_ID, "truck", 1, 10));
    await()
        .until(
            () ->
                cluster.controller.getPolls().get("head").suspicions().stream()
                    .anyMatch(
                        suspicion ->
                            suspicion.suspect().nodeId().equals("middle")
                                && suspicion.reason() == Suspicion.Reason.DISCONNECTED));

    cluster.controller.publishChain(List.of("head", "tail"));
    assertThat(client.receiveResponse()).isEqualTo(new Response.Acknowledged(1, 1, 0));
  }

  @Test
  void announcesStopAndServesUntilTheHandover() throws Exception {
    try (SocketTestClient secondClient = cluster.openConnection("head")) {
      assertThat(secondClient.exchangeRequest(new Request.Hello(0, 2, "")))
          .isInstanceOf(Response.Welcome.class);

      Thread stopper = Thread.ofPlatform().start(cluster.servers.get("head")::close);

      assertThat(client.receiveResponse()).isEqualTo(new Response.Stopping(0));
      assertThat(secondClient.receiveResponse()).isEqualTo(new Response.Stopping(0));
      await().until(() -> cluster.controller.getPolls().get("head").stopping());
      assertThat(secondClient.exchangeRequest(createAppend(LOG_ID, "truck", 1, 10)))
          .isEqualTo(new Response.Acknowledged(1, 1, 0));
      cluster.controller.publishChain(List.of("middle", "tail"));
      secondClient.assertEndOfStream();
      stopper.join();
    }
  }

  @Test
  void boundsTheAppendsThatWaitForAStalledMember() throws IOException {
    cluster.servers.get("tail").close();
    int appendCount = 64;
    for (int requestId = 1; requestId <= appendCount; requestId++) {
      client.sendRequest(
          createAppend(LOG_ID, "truck-" + requestId, requestId, TestCluster.MAX_PAYLOAD_BYTES));
    }

    // A log admits 8 MiB and holds 24 MiB more, and each limit lets one append pass it.
    int refusedCount = 0;
    for (Response response = null;
        response == null || response.correlationId() < appendCount;
        refusedCount++) {
      response = client.receiveResponse();
      SocketTestClient.assertRefused(response, ErrorCode.OVERLOADED);
    }
    assertThat(appendCount - refusedCount).isBetween(1, 34);

    cluster.controller.publishChain(List.of("head", "middle"));
    for (int requestId = 1; requestId <= appendCount - refusedCount; requestId++) {
      assertThat(client.receiveResponse())
          .isEqualTo(new Response.Acknowledged(requestId, requestId, requestId - 1));
    }
  }

  @Test
  void refusesPeerOfAnotherClusterOrForAnotherProcess() throws IOException {
    NodeIdentity head = cluster.controller.getPolls().get("head").node().identity();
    var sender = new NodeIdentity("sender", 1, 1);
    var formerHead = new NodeIdentity("head", head.storageId(), head.incarnation() + 1);
    assertThat(exchangeHandshake(new PeerHandshake(CLUSTER_ID, Purpose.REPLICATION, sender, head)))
        .isEmpty();
    assertThat(exchangeHandshake(new PeerHandshake(7, Purpose.REPLICATION, sender, head)))
        .contains("clusterId=7");
    assertThat(exchangeHandshake(new PeerHandshake(CLUSTER_ID, Purpose.COPY, sender, formerHead)))
        .contains("is not " + formerHead);
  }

  @Test
  void refusesRequestsOfEarlierTopicGenerationAndClosesConnection() throws IOException {
    long tableVersion = cluster.controller.getPolls().get("head").tableVersion();
    cluster.controller.topicGeneration = 7;
    cluster.controller.publishChain(List.of("head", "middle", "tail"));
    await().until(() -> cluster.controller.getPolls().get("head").tableVersion() > tableVersion);

    Response response = client.exchangeRequest(createAppend(LOG_ID, "truck", 1, 10));

    assertRefused(response, ErrorCode.UNAVAILABLE);
    if (response.correlationId() != 0) {
      assertThat(client.receiveResponse().correlationId()).isZero();
    }
  }

  @Test
  void followsRedirectOfAdminRequest() throws IOException {
    String json = AdminJson.encodeJson(new AdminRequest.ListTopics());
    try (var leader = new TestController(cluster.security)) {
      cluster.controller.adminHandler =
          request -> new ControlMessage.AdminRedirect(request.correlationId(), leader.getAddress());
      assertThat(client.exchangeRequest(new Request.Admin(3, json)))
          .isEqualTo(new Response.Admin(3, json));
    }
    assertThat(((Response.Admin) client.exchangeRequest(new Request.Admin(4, json))).json())
        .contains("UNAVAILABLE", "no controller leader");
    assertRefused(client.exchangeRequest(new Request.Admin(5, "{")), ErrorCode.INVALID_ARGUMENT);
    // As long as the restore of a thousand logs.
    assertRefused(
        client.exchangeRequest(new Request.Admin(6, "{".repeat(200_000))),
        ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void stopsAndClosesSocketsWhenControllerRejectsIt() throws IOException {
    cluster.controller.rejectNodes("node id is in use");
    assertThatIOException()
        .isThrownBy(cluster.servers.get("head")::awaitTermination)
        .withMessageContaining("node id is in use");
    client.assertEndOfStream();
  }

  @Test
  void relaysAdminRequestsButStaysUnreadyAfterRefusalAsCopy() throws Exception {
    try (var http = new HttpTestClient(cluster, "head")) {
      cluster.controller.relayOnlyReason = "may be a copy";
      await().until(() -> http.sendGet("/ready").contains("may be a copy"));
      cluster.controller.relayOnlyReason = "";

      await().until(() -> http.sendGet("/metrics").contains("chainlog_node_ready 0.0"));
    }
    long sequence = cluster.controller.getPolls().get("head").sequence();
    await()
        .during(Duration.ofSeconds(1))
        .until(() -> cluster.controller.getPolls().get("head").sequence() == sequence);
    String json = AdminJson.encodeJson(new AdminRequest.ListTopics());
    assertThat(client.exchangeRequest(new Request.Admin(3, json)))
        .isEqualTo(new Response.Admin(3, json));
  }

  @Test
  void refusesDataDirectoryInUse() {
    NodeConfig config = cluster.configs.get("head");
    assertThatIOException()
        .isThrownBy(() -> NodeServer.startServer(config))
        .withMessageContainingAll(config.dataDirectory().toString(), "in use");
  }

  private String exchangeHandshake(PeerHandshake handshake) throws IOException {
    int port = cluster.configs.get("head").peerAddress().bind().port();
    try (var peer = new SocketTestClient(port, cluster.security)) {
      ByteBuf frame = Unpooled.buffer();
      handshake.encodeHandshake(frame);
      peer.sendBytes(ByteBufUtil.getBytes(frame));
      ByteBuf reply = Unpooled.wrappedBuffer(new byte[4], peer.receiveFrameBody());
      return PeerHandshake.decodeReply(reply, reply.readableBytes());
    }
  }
}
