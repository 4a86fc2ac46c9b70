package io.chainlog.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.transport.security.ClusterAuthority;
import io.chainlog.transport.security.Permissions;
import io.chainlog.transport.security.SecurityConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class MetricsTest {
  @TempDir Path directory;

  @Test
  void countsEachNewEntryOnceInTheLatencyHistograms() throws Exception {
    try (var cluster = new TestCluster(directory, SecurityConfig.LOOPBACK_ONLY, "a");
        var http = new HttpTestClient(cluster, "a");
        var reader = cluster.connectClient("a", "");
        var writer = cluster.connectClient("a", "")) {
      // The first heartbeat shows that the subscription is at the end of the log.
      assertThat(
              reader.exchangeRequest(new Request.Subscribe(1, TestController.LOG_ID, 0, 1 << 20)))
          .isInstanceOf(Response.Entries.class);

      for (int requestId : List.of(1, 2, 2, 3)) {
        assertThat(
                writer.exchangeRequest(
                    SocketTestClient.createAppend(TestController.LOG_ID, "truck", requestId, 10)))
            .isInstanceOf(Response.Acknowledged.class);
      }

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(http.sendGet("/metrics"))
                      .contains(
                          "chainlog_node_append_latency_seconds_count 3\n",
                          "chainlog_node_delivery_latency_seconds_count 3\n")
                      .containsPattern("chainlog_node_sync_latency_seconds_count [1-9]"));
    }
  }

  @Test
  void reportsStagesOfAppendsAndWorkOfLoops() throws Exception {
    try (var cluster = new TestCluster(directory, SecurityConfig.LOOPBACK_ONLY, "a", "b");
        var http = new HttpTestClient(cluster, "a");
        var writer = cluster.connectClient("a", "")) {
      for (int requestId = 1; requestId <= 32; requestId++) {
        assertThat(
                writer.exchangeRequest(
                    SocketTestClient.createAppend(TestController.LOG_ID, "truck", requestId, 10)))
            .isInstanceOf(Response.Acknowledged.class);
      }

      assertThat(http.sendGet("/metrics"))
          .contains(
              "chainlog_node_append_stage_seconds_count{stage=\"seal\"} 32\n",
              "chainlog_node_append_stage_seconds_count{stage=\"sync\"} 32\n",
              "chainlog_node_append_stage_seconds_count{stage=\"commit\"} 32\n",
              "chainlog_node_loop_cpu_seconds_total{loop=\"core\"}",
              "chainlog_node_loop_iterations_total{loop=\"client-0\"}")
          .containsPattern("stage_seconds_count\\{stage=\"read\"} [1-9]")
          .containsPattern("stage_seconds_count\\{stage=\"response\"} [1-9]")
          .containsPattern("peer_messages_total\\{type=\"Replicate\"} [1-9]")
          .containsPattern("chainlog_node_peer_writes_total [1-9]")
          .containsPattern("chainlog_node_client_writes_total [1-9]");
    }
  }

  @Test
  void countsRefusalsByErrorCode() throws Exception {
    try (var cluster = new TestCluster(directory, SecurityConfig.LOOPBACK_ONLY, "a", "b");
        var http = new HttpTestClient(cluster, "b");
        var client = cluster.connectClient("b", "");
        var clientWithoutHello = cluster.openConnection("b")) {
      Request append = SocketTestClient.createAppend(TestController.LOG_ID, "truck", 1, 1);
      SocketTestClient.assertRefused(client.exchangeRequest(append), ErrorCode.NOT_HEAD);
      SocketTestClient.assertRefused(client.exchangeRequest(append), ErrorCode.NOT_HEAD);
      SocketTestClient.assertRefused(
          clientWithoutHello.exchangeRequest(append), ErrorCode.MALFORMED_FRAME);

      assertThat(http.sendGet("/metrics"))
          .contains(
              "chainlog_node_refusals_total{code=\"not_head\"} 2.0",
              "chainlog_node_refusals_total{code=\"malformed_frame\"} 1.0",
              "chainlog_node_refusals_total{code=\"overloaded\"} 0.0");
    }
  }

  @Test
  void reportsRefusedAndExpiringCredentials() throws Exception {
    var authority = ClusterAuthority.createOrOpenAuthority(directory.resolve("authority"));
    Path member = directory.resolve("member");
    authority.writeMemberDirectory(member, List.of("127.0.0.1"), Duration.ofDays(1));
    var issued = authority.issueCredential(Permissions.UNRESTRICTED, Duration.ofDays(2));
    try (var cluster = new TestCluster(directory, new SecurityConfig(member, false), "a");
        var http = new HttpTestClient(cluster, "a")) {
      assertThat(http.sendGet("/metrics")).startsWith("401");
      http.credential = issued.token();

      assertThat(http.sendGet("/metrics"))
          .contains(
              "chainlog_authentication_failures_total{reason=\"missing\"} 1.0",
              "chainlog_http_errors_total{code=\"unauthenticated\"} 1.0",
              "chainlog_certificate_expiry_timestamp_seconds{certificate=\"member\"}",
              "chainlog_credential_expiry_timestamp_seconds{credential=\"%s\"} %s"
                  .formatted(
                      issued.claims().id(), (double) issued.claims().expiresAt().getEpochSecond()));
    }
  }
}
