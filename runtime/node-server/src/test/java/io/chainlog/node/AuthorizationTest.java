package io.chainlog.node;

import static io.chainlog.node.SocketTestClient.assertRefused;
import static io.chainlog.node.SocketTestClient.createAppend;
import static io.chainlog.node.TestController.LOG_ID;
import static io.chainlog.node.TestController.OTHER_LOG_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.transport.security.ClusterAuthority;
import io.chainlog.transport.security.Permissions;
import io.chainlog.transport.security.Permissions.Action;
import io.chainlog.transport.security.SecurityConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorizationTest {
  private static final Duration VALIDITY = Duration.ofDays(1);

  private static Path memberDirectory;
  private static ClusterAuthority authority;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    memberDirectory = directory.resolve("member");
    authority = ClusterAuthority.createOrOpenAuthority(directory.resolve("authority"));
    authority.writeMemberDirectory(memberDirectory, List.of("127.0.0.1"), VALIDITY);
    cluster =
        new TestCluster(directory, new SecurityConfig(memberDirectory, false), "head", "tail");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesClientWithoutCredential() throws IOException {
    try (SocketTestClient client = cluster.openConnection("head")) {
      assertRefused(client.exchangeRequest(new Request.Hello(0, 2, "")), ErrorCode.UNAUTHENTICATED);
    }
  }

  @Test
  void limitsAppendCredentialToItsTopicAndClientIds() throws IOException {
    try (SocketTestClient client = connectClient(Action.APPEND, "parcels")) {
      assertAllowed(client, createAppend(LOG_ID, "truck-1", 1, 10));
      assertAllowed(client, createAppend(LOG_ID, "truck-2", 1, 500_000));
      assertAllowed(client, new Request.GetTopic(1, "parcels"));
      assertAllowed(client, new Request.GetRoute(1, LOG_ID));
      assertAllowed(client, new Request.GetHighestRequestId(1, LOG_ID, "truck-1"));
      assertAllowed(client, new Request.FindRequest(1, LOG_ID, "truck-1", 1));

      assertDenied(client, createAppend(LOG_ID, "scanner-1", 1, 10));
      assertDenied(client, createAppend(LOG_ID, "scanner-1", 1, 500_000));
      assertDenied(client, createAppend(OTHER_LOG_ID, "truck-1", 1, 10));
      assertDenied(client, createAppend(OTHER_LOG_ID, "truck-1", 1, 500_000));
      assertDenied(client, new Request.GetTopic(1, "billing"));
      assertDenied(client, new Request.GetRoute(1, OTHER_LOG_ID));
      assertDenied(client, new Request.GetHighestRequestId(1, LOG_ID, "scanner-1"));
      assertDenied(client, new Request.FindRequest(1, LOG_ID, "scanner-1", 1));
      assertDenied(client, new Request.Read(1, LOG_ID, 0, 1, 1));
      assertDenied(client, new Request.Subscribe(1, LOG_ID, 0, 1));
      assertDenied(client, createAdmin(new AdminRequest.ListTopics()));
      assertRefused(
          client.exchangeRequest(createAppend(-1, "truck-1", 1, 10)), ErrorCode.UNAVAILABLE);
    }
  }

  @Test
  void limitsReadCredentialToReadsOfItsTopic() throws IOException {
    try (SocketTestClient client = connectClient(Action.READ, "parcels")) {
      assertAllowed(client, new Request.Read(1, LOG_ID, 0, 1, 1));
      assertAllowed(client, new Request.GetOffsetRange(1, LOG_ID));
      assertDenied(client, new Request.Read(1, OTHER_LOG_ID, 0, 1, 1));
      assertDenied(client, createAppend(LOG_ID, "truck-3", 1, 10));
      assertDenied(client, createAdmin(new AdminRequest.GetStatus(0)));
      assertDenied(client, createAdmin(new AdminRequest.TrimLog("parcels", 0, 1, false)));
    }
  }

  @Test
  void requiresAdminOnAllTopicsToChangeCluster() throws IOException {
    try (SocketTestClient topicAdmin = connectClient(Action.ADMIN, "parcels");
        SocketTestClient clusterAdmin = connectClient(Action.ADMIN, "*")) {
      assertAllowed(topicAdmin, createAdmin(new AdminRequest.TrimLog("parcels", 0, 1, false)));
      assertDenied(topicAdmin, createAdmin(new AdminRequest.TrimLog("billing", 0, 1, false)));
      assertDenied(topicAdmin, createAdmin(new AdminRequest.DrainNode("tail", false)));
      assertAllowed(clusterAdmin, createAdmin(new AdminRequest.DrainNode("tail", false)));
      assertDenied(clusterAdmin, new Request.Read(1, LOG_ID, 0, 1, 1));
    }
  }

  @Test
  void closesOpenConnectionOfRevokedCredential() throws IOException {
    var issued = authority.issueCredential(Permissions.UNRESTRICTED, VALIDITY);
    try (SocketTestClient client = cluster.connectClient("head", issued.token())) {
      Files.writeString(memberDirectory.resolve("revoked-credentials"), issued.claims().id());
      assertRefused(client.receiveResponse(), ErrorCode.UNAUTHENTICATED);
      client.assertEndOfStream();
    }
  }

  @Test
  void closesOnlyTheConnectionsWhoseSigningKeyIsRemoved(@TempDir Path otherDirectory)
      throws IOException {
    var other = ClusterAuthority.createOrOpenAuthority(otherDirectory.resolve("authority"));
    String token = other.issueCredential(Permissions.UNRESTRICTED, VALIDITY).token();
    Path keyFile = memberDirectory.resolve("credential.keys");
    String keys = Files.readString(keyFile);
    Files.writeString(
        keyFile,
        keys + "\n" + Files.readString(otherDirectory.resolve("authority/credential.keys")));
    await()
        .untilAsserted(
            () -> {
              try (SocketTestClient client = cluster.openConnection("head")) {
                assertAllowed(client, new Request.Hello(0, 2, token));
              }
            });

    try (SocketTestClient removed = cluster.connectClient("head", token);
        SocketTestClient retained = connectClient(Action.APPEND, "parcels")) {
      Files.writeString(keyFile, keys);
      assertRefused(removed.receiveResponse(), ErrorCode.UNAUTHENTICATED);
      removed.assertEndOfStream();
      assertAllowed(retained, createAppend(LOG_ID, "truck-retained", 1, 10));
    }
  }

  private static SocketTestClient connectClient(Action action, String topic) throws IOException {
    var permissions = new Permissions(Set.of(action), List.of(topic), "truck-*");
    return cluster.connectClient("head", authority.issueCredential(permissions, VALIDITY).token());
  }

  private static Request createAdmin(AdminRequest request) {
    return new Request.Admin(1, AdminJson.encodeJson(request));
  }

  private static void assertAllowed(SocketTestClient client, Request request) throws IOException {
    assertThat(client.exchangeRequest(request)).isNotInstanceOf(Response.Refused.class);
  }

  private static void assertDenied(SocketTestClient client, Request request) throws IOException {
    assertRefused(client.exchangeRequest(request), ErrorCode.PERMISSION_DENIED);
  }
}
