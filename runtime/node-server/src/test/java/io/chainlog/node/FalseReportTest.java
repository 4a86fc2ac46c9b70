package io.chainlog.node;

import static io.chainlog.node.SocketTestClient.assertRefused;
import static io.chainlog.node.TestController.LOG_ID;
import static io.chainlog.node.TestController.OTHER_LOG_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainlog.cluster.ChainActivity.HeadFaultReport;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.transport.security.ClusterAuthority;
import io.chainlog.transport.security.Permissions;
import io.chainlog.transport.security.Permissions.Action;
import io.chainlog.transport.security.SecurityConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test sends a true report about one log, and a false one about the other. */
class FalseReportTest {
  private static final Duration VALIDITY = Duration.ofDays(1);
  private static final int CONNECTION_COUNT = 10;

  private final List<SocketTestClient> clients = new ArrayList<>();
  private ClusterAuthority authority;
  private TestCluster cluster;
  private String revokedToken;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    Path memberDirectory = directory.resolve("member");
    Path headDirectory = TestCluster.getSecurityDirectory(directory, "head");
    authority = ClusterAuthority.createOrOpenAuthority(directory.resolve("authority"));
    authority.writeMemberDirectory(memberDirectory, List.of("127.0.0.1"), VALIDITY);
    authority.writeMemberDirectory(headDirectory, List.of("127.0.0.1"), VALIDITY);
    revokedToken = issueToken("truck-1");
    Files.writeString(headDirectory.resolve("revoked-credentials"), revokedToken + "\n");
    cluster =
        new TestCluster(directory, new SecurityConfig(memberDirectory, false), "head", "tail");
  }

  @AfterEach
  void stopCluster() throws IOException {
    for (SocketTestClient client : clients) {
      client.close();
    }
    cluster.close();
  }

  @Test
  void countsOnlyARejectionThatTheHeadConfirms() throws IOException {
    List<SocketTestClient> accepted = connectClients(issueToken("truck-2"), 1);
    List<SocketTestClient> rejected = connectClients(revokedToken, 1);

    assertOnlyTrueReportsCount(accepted, rejected, /* isRejected= */ true);

    assertRefused(accepted.getFirst().receiveResponse(), ErrorCode.UNAVAILABLE);
  }

  @Test
  void countsTheLateConnectionsOfOneDeviceOnce() throws IOException {
    List<SocketTestClient> device = connectClients(issueToken("truck-2"), CONNECTION_COUNT);
    List<SocketTestClient> fleet = connectClients(issueToken("truck-*"), CONNECTION_COUNT);

    assertOnlyTrueReportsCount(device, fleet, /* isRejected= */ false);
  }

  private void assertOnlyTrueReportsCount(
      List<SocketTestClient> falseReporters,
      List<SocketTestClient> trueReporters,
      boolean isRejected) {
    var falseOutcomes = new ArrayList<HeadFaultReport>();
    await()
        .pollInterval(Duration.ofMillis(10))
        .atMost(Duration.ofMinutes(2))
        .until(
            () -> {
              sendReports(falseReporters, OTHER_LOG_ID, isRejected);
              sendReports(trueReporters, LOG_ID, isRejected);
              boolean hasCounted = getFaultReport(LOG_ID) != HeadFaultReport.NONE;
              falseOutcomes.add(getFaultReport(OTHER_LOG_ID));
              return hasCounted;
            });

    assertThat(falseOutcomes).containsOnly(HeadFaultReport.NONE);
  }

  /** A queued wait does not count as that of a client whom an idle head does not serve. */
  private void sendReports(List<SocketTestClient> reporters, int logId, boolean isRejected)
      throws IOException {
    String headAddress = cluster.configs.get("head").clientAddress().advertised().toString();
    for (SocketTestClient reporter : reporters) {
      reporter.sendRequest(
          new Request.ReportLateAppend(
              1, logId, headAddress, 500, !isRejected, isRejected, /* isQueued= */ true));
    }
  }

  private HeadFaultReport getFaultReport(int logId) {
    return cluster.controller.getPolls().get("tail").replicas().stream()
        .filter(report -> report.logId() == logId)
        .map(report -> report.activity().headFaultReport())
        .findAny()
        .orElse(HeadFaultReport.NONE);
  }

  private String issueToken(String clientIdPattern) throws IOException {
    var permissions = new Permissions(Set.of(Action.APPEND), List.of("*"), clientIdPattern);
    return authority.issueCredential(permissions, VALIDITY).token();
  }

  private List<SocketTestClient> connectClients(String token, int count) throws IOException {
    for (int index = 0; index < count; index++) {
      clients.add(cluster.connectClient("tail", token));
    }
    return List.copyOf(clients.subList(clients.size() - count, clients.size()));
  }
}
