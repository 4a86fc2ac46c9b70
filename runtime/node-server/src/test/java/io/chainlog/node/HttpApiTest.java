package io.chainlog.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainlog.transport.security.ClusterAuthority;
import io.chainlog.transport.security.Permissions;
import io.chainlog.transport.security.Permissions.Action;
import io.chainlog.transport.security.SecurityConfig;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class HttpApiTest {
  private static final String APPEND =
      "/v1/topics/parcels/append?log=0&client_id=truck-7&request_id=";
  private static final String BATCH = "/v1/topics/parcels/append-batch?client_id=truck-7";
  private static final String LOG = "/v1/topics/parcels/logs/0/";

  @TempDir Path directory;
  private final List<Socket> openSockets = new ArrayList<>();
  private TestCluster cluster;
  private HttpTestClient http;

  @AfterEach
  void stopCluster() throws IOException {
    for (Socket socket : openSockets) {
      socket.close();
    }
    http.close();
    cluster.close();
  }

  @Test
  void appendsAnAtomicBatchContiguouslyOrNotAtAll() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    String atomic = BATCH + "&log=0&atomic=true";
    String line = "{\"request_id\":%d,\"payload\":\"%s\"}\n";
    String batch = line.formatted(2, "a") + line.formatted(3, "b");
    assertThat(http.sendPost(APPEND + 1, "first")).startsWith("200");

    String response = http.sendPost(atomic, batch);

    assertThat(response)
        .startsWith("200")
        .containsSubsequence("\"offset\":1", "\n", "\"offset\":2");
    assertThat(http.sendPost(atomic, batch)).isEqualTo(response);
    assertThat(http.sendPost(atomic, line.formatted(0, "new") + line.formatted(1, "first")))
        .startsWith("409")
        .containsSubsequence("REQUEST_ID_REUSED", "\n", "REQUEST_ID_REUSED");
    String oversized = "x".repeat(TestCluster.MAX_PAYLOAD_BYTES + 1);
    assertThat(http.sendPost(atomic, line.formatted(4, "c") + line.formatted(5, oversized)))
        .startsWith("413");
    assertThat(http.sendPost(atomic, line.formatted(4, "c") + line.formatted(6, "d")))
        .startsWith("400")
        .contains("consecutive request ids");
    assertThat(
            http.sendPost(
                atomic, line.formatted(4, "c") + "{\"request_id\":5,\"log\":1,\"payload\":\"\"}"))
        .startsWith("400")
        .contains("one log");
    assertThat(http.sendGet(LOG + "latest")).contains("\"latest_offset\":3");
  }

  @Test
  void storesKeysAndHeadersAndChecksPositions() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    assertThat(http.sendPost(APPEND.replace("log=0", "key=k&header=a%3D1&header=b") + 1, "x"))
        .startsWith("200");
    String fields =
        "\"key_base64\":\"/w==\",\"headers\":[{\"name\":\"c\",\"value_base64\":\"/g==\"}],\"payload\":\"y\"";
    assertThat(http.sendPost(BATCH, "{\"request_id\":2," + fields + "}")).startsWith("200");

    String page = http.sendGet(LOG + "entries?count=1");
    String position = page.replaceAll(".*\"next_position\":\"([^\"]+)\".*", "$1");

    assertThat(page)
        .contains("\"key\":\"k\",\"headers\":[{\"name\":\"a\",\"value\":\"1\"},{\"name\":\"b\"}]");
    assertThat(http.sendGet(LOG + "entries?position=" + position))
        .contains(fields)
        .doesNotContain("\"offset\":0");
    assertThat(http.sendGet(LOG + "entries?position=1-0000000000000001"))
        .startsWith("409")
        .contains("HISTORY_CHANGED");
    assertThat(http.sendGet(LOG + "follow?position=9-0000000000000001"))
        .contains("HISTORY_CHANGED");
  }

  @Test
  void appendsOnceAndReadsEveryByteBack() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a", "b");
    String acknowledged =
        "200 {\"status\":\"acknowledged\",\"client_id\":\"truck-7\",\"request_id\":5,\"request_id_text\":\"5\",\"log\":0,\"offset\":0}";
    assertThat(http.sendPost(APPEND + 5, "Göteborg \"📦\"\n")).isEqualTo(acknowledged);
    assertThat(http.sendPost(APPEND + 5, "Göteborg \"📦\"\n")).isEqualTo(acknowledged);
    assertThat(http.sendPost(APPEND + 5, "other")).startsWith("409").contains("REQUEST_ID_REUSED");
    byte[] binary = {0, -1, -2, 10};
    assertThat(http.sendPost(APPEND.replace("log=0", "key=%FF") + 6, binary))
        .contains("\"offset\":1");

    assertThat(http.sendGet(LOG + "entries/1", BodyHandlers.ofByteArray()).body())
        .isEqualTo(binary);
    assertThat(http.sendGet(LOG + "entries"))
        .containsSubsequence(
            "\"payload\":\"Göteborg \\\"📦\\\"\\n\"",
            "\"payload_base64\":\"AP/+Cg==\"",
            "\"next_offset\":2,\"latest_offset\":2");
    assertThat(http.sendGet(LOG + "entries?last=1")).doesNotContain("\"offset\":0");
    assertThat(http.sendGet(LOG + "latest"))
        .isEqualTo("200 {\"start_offset\":0,\"latest_offset\":2}");
  }

  @Test
  void appendsBatchInOrderOrRefusesItWhole() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    String valid = "{\"request_id\":9,\"key\":\"p1\",\"payload\":\"x\"}\r\n\r\n";
    for (String invalid :
        List.of(
            "{\"request_id\":1,\"log\":0}",
            "{\"request_id\":1.5,\"log\":0,\"payload\":\"\"}",
            "{\"request_id\":[1],\"log\":0,\"payload\":\"\"}",
            "{\"request_id\":1,\"log\":0,\"payload\":\"\\ud800\"}",
            "{\"request_id\":1,\"log\":0,\"payload_base64\":\"!\"}",
            "{\"request_id\":1,\"log\":0,\"payload\":{}}",
            "{\"request_id\":1,\"log\":0,\"payload\":\"\"",
            "[]")) {
      assertThat(http.sendPost(BATCH, valid + invalid)).startsWith("400").contains("line 3");
    }
    assertThat(http.sendGet(LOG + "latest")).contains("\"latest_offset\":0");

    String second = "{\"request_id\":\"3\",\"log\":0,\"payload_base64\":\"eQ==\"}";
    assertThat(http.sendPost(BATCH, "\uFEFF" + valid + second))
        .startsWith("200")
        .containsSubsequence("9\",\"log\":0,\"offset\":0", "3\",\"log\":0,\"offset\":1");
    assertThat(http.sendPost(BATCH, valid.replace("\"x\"", "\"changed\"") + second))
        .containsSubsequence("409", "\"refused\"", "\"acknowledged\"");
  }

  @Test
  void givesBatchTheStatusOfTheLineThatEndedTheOthers() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    assertThat(http.sendPost(APPEND + 1, "first")).startsWith("200");
    String line = "{\"request_id\":%d,\"log\":0,\"payload\":\"%s\"%s}\n";
    String successor = line.formatted(3, "valid", "");
    String header = "{\"name\":\"a\",\"value\":\"" + "x".repeat(40_000) + "\"}";
    String oversizedHeaders = ",\"headers\":[" + header + "," + header + "]";

    assertThat(http.sendPost(BATCH, line.formatted(1, "changed", "") + successor))
        .startsWith("409")
        .containsSubsequence(
            "REQUEST_ID_REUSED", "\n", "PREDECESSOR_MISSING", "\"retryable\":true");
    assertThat(http.sendPost(BATCH, line.formatted(2, "", oversizedHeaders) + successor))
        .startsWith("413")
        .containsSubsequence(
            "PAYLOAD_TOO_LARGE", "\n", "PREDECESSOR_MISSING", "\"retryable\":true");
    assertThat(http.sendGet(LOG + "latest")).contains("\"latest_offset\":1");
  }

  @Test
  void followsLogThroughSlowReader() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a", "b");
    Iterator<String> lines = followLog();
    // More than the sockets, the write buffer and the subscription's credit can hold.
    int batchCount = 8;
    int batchSize = 4000;
    for (int batch = 0; batch < batchCount; batch++) {
      String body =
          IntStream.range(batch * batchSize, (batch + 1) * batchSize)
              .mapToObj(id -> "{\"request_id\":%d,\"payload\":\"%1000d\"}".formatted(id, id))
              .collect(Collectors.joining("\n"));
      assertThat(http.sendPost(BATCH + "&log=0", body)).startsWith("200");
    }
    for (int offset = 0; offset < batchCount * batchSize; offset++) {
      assertThat(lines.next())
          .startsWith("{\"offset\":" + offset + ",")
          .endsWith(" " + offset + "\"}");
    }
  }

  @Test
  void reportsUnknownOutcomeWhenChainCannotCommit() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "b", "a");
    assertThat(http.sendPost(APPEND + 1, "x")).startsWith("200");
    // The tail stops, and the controller never removes it.
    cluster.servers.remove("a").close();
    assertThat(http.sendPost(APPEND + 2, "y")).startsWith("504 {\"status\":\"unknown\"");
    cluster.controller.publishChain(List.of("b"));
    assertThat(http.sendPost(APPEND + 2, "y")).startsWith("200").contains("\"offset\":1");
  }

  @Test
  void refusesCompressedBodyAndTimeInSeconds() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    String headers =
        "Host: localhost\r\nConnection: close\r\nContent-Encoding: gzip\r\nContent-Length: 1\r\n";

    assertThat(sendRaw("POST " + APPEND + "1 HTTP/1.1\r\n" + headers + "\r\nx"))
        .startsWith("HTTP/1.1 415");
    assertThat(http.sendGet(LOG + "entries?since=1799300000"))
        .startsWith("400")
        .contains("milliseconds");
    assertThat(http.sendGet(LOG + "entries?since=1799300000000")).startsWith("200");
  }

  @Test
  void followsLogWithoutChunksOverHttp10() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    assertThat(http.sendPost(APPEND + 1, "x")).startsWith("200");

    try (Socket socket =
        startRawRequest("GET " + LOG + "follow HTTP/1.0\r\nHost: localhost\r\n\r\n")) {
      var lines = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).lines();
      assertThat(lines.dropWhile(line -> !line.isEmpty()).skip(1).findFirst().orElseThrow())
          .startsWith("{\"offset\":0,");
    }
  }

  @Test
  void namesCauseOfEachRefusal() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    assertThat(http.sendPost(APPEND + "-1", "x")).startsWith("400").contains("request_id", "'-1'");
    assertThat(http.sendPost(APPEND + "1&kee=a", "x")).startsWith("400").contains("'kee'");
    assertThat(http.sendPost(APPEND + "1&key=a", "x")).startsWith("400").contains("exclude");
    assertThat(http.sendPost(APPEND.replace("truck-7", "") + 1, "x")).startsWith("400");
    assertThat(http.sendPost(APPEND.replace("parcels", "none") + 1, "x")).startsWith("404");
    assertThat(http.sendPost(APPEND.replace("log=0", "log=7") + 1, "x")).startsWith("404");
    assertThat(http.sendPost(APPEND + 1, new byte[TestCluster.MAX_PAYLOAD_BYTES + 1]))
        .startsWith("413");
    assertThat(http.sendGet(APPEND + 1)).startsWith("405");
    assertThat(http.sendGet(LOG + "entries?from=1")).startsWith("416");
    assertThat(http.sendGet(LOG + "entries/0")).startsWith("416");
    assertThat(http.sendGet(LOG + "follow?from=1")).startsWith("416");
    assertThat(http.sendGet("/nothing")).startsWith("404");
    String post = "POST " + APPEND + "1 HTTP/1.1\r\n";
    assertThat(sendRaw(post + "Content-Length: 99999999\r\n\r\n")).contains(" 413 ");
    assertThat(sendRaw(post + "Origin: http://site.example\r\n\r\n")).contains(" 403 ");
    assertThat(sendRaw("GET /metrics HTTP/1.1\r\nHost: site.example\r\n\r\n")).contains(" 403 ");
    assertThat(sendRaw("GET /%zz HTTP/1.1\r\n\r\n")).contains(" 400 ");
    assertThat(sendRaw("not http\r\n\r\n")).contains(" 400 ");
    assertThat(http.sendGet(LOG + "latest")).contains("\"latest_offset\":0");
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    String append = "POST " + APPEND + "%d HTTP/1.1\r\nContent-Length: 1\r\n\r\nx";
    String requests =
        append.formatted(1)
            + "GET /health HTTP/1.1\r\n\r\n"
            + append.formatted(2)
            + ("GET " + LOG + "latest HTTP/1.1\r\nConnection: close\r\n\r\n");
    assertThat(sendRaw(requests))
        .containsSubsequence("\"offset\":0", "healthy", "\"offset\":1", "\"latest_offset\":2");
  }

  @Test
  void reportsReadinessAndMetrics() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    http.sendPost(APPEND + 1, "x");
    assertThat(http.sendGet("/ready")).startsWith("200");
    assertThat(http.sendGet("/metrics"))
        .contains("chainlog_replica_commit_offset{log=\"0\",topic=\"parcels\"} 1.0")
        .contains("chainlog_node_ready 1.0", "process_cpu_seconds_total");
  }

  @Test
  void expiresCredentialsByTheClusterTime() throws Exception {
    var authority = ClusterAuthority.createOrOpenAuthority(directory.resolve("authority"));
    Path member = directory.resolve("member");
    authority.writeMemberDirectory(member, List.of("127.0.0.1"), Duration.ofDays(1));
    startCluster(new SecurityConfig(member, false), "a");
    http.credential =
        authority.issueCredential(Permissions.UNRESTRICTED, Duration.ofSeconds(1)).token();
    await().until(() -> http.sendGet("/metrics").startsWith("401"));

    cluster.controller.clusterTimeOffsetMs = -Duration.ofHours(1).toMillis();

    await().until(() -> http.sendGet("/metrics").startsWith("200"));
    assertThat(http.sendPost(APPEND + 1, "x")).startsWith("200");
  }

  @Test
  void reportsItsOwnExpiredCredentialAsTemporary() throws Exception {
    var authority = ClusterAuthority.createOrOpenAuthority(directory.resolve("authority"));
    Path member = directory.resolve("member");
    authority.writeMemberDirectory(member, List.of("127.0.0.1"), Duration.ofDays(1));
    startCluster(new SecurityConfig(member, false), "a");
    http.credential =
        authority.issueCredential(Permissions.UNRESTRICTED, Duration.ofDays(1)).token();
    cluster.controller.clusterTimeOffsetMs = Duration.ofDays(2).toMillis();
    await().until(() -> http.sendGet("/metrics").startsWith("401"));

    http.credential =
        authority.issueCredential(Permissions.UNRESTRICTED, Duration.ofDays(3)).token();

    assertThat(List.of(http.sendPost(APPEND + 1, "x"), http.sendGet(LOG + "latest")))
        .allSatisfy(response -> assertThat(response).startsWith("503").contains("UNAVAILABLE"));
  }

  @Test
  void checksCredentialOfEveryRequestAndOfOpenStream() throws Exception {
    var authority = ClusterAuthority.createOrOpenAuthority(directory.resolve("authority"));
    Path member = directory.resolve("member");
    authority.writeMemberDirectory(member, List.of("127.0.0.1"), Duration.ofDays(1));
    startCluster(new SecurityConfig(member, false), "a");
    assertThat(http.sendGet("/health")).startsWith("200");
    for (String path : List.of("/metrics", "/v1/status", LOG + "latest")) {
      assertThat(http.sendGet(path)).startsWith("401");
    }

    // The gateway's client starts after this, and must use the last valid certificates.
    Files.writeString(member.resolve("ca.crt"), "invalid");
    var device = new Permissions(Set.of(Action.APPEND), List.of("parcels"), "truck-7");
    http.credential = authority.issueCredential(device, Duration.ofDays(1)).token();
    assertThat(http.sendPost(APPEND + 1, "x")).startsWith("200");
    assertThat(http.sendPost(APPEND.replace("-7", "-8") + 1, "x")).startsWith("403");
    assertThat(http.sendPost(BATCH.replace("parcels", "billing"), "")).startsWith("403");
    for (String path :
        List.of(
            "/metrics",
            "/v1/status",
            LOG + "latest",
            LOG + "entries",
            LOG + "entries/0",
            LOG + "follow")) {
      assertThat(http.sendGet(path)).startsWith("403");
    }

    var reader = new Permissions(Set.of(Action.READ), List.of("*"), "");
    var issued = authority.issueCredential(reader, Duration.ofDays(1));
    http.credential = issued.token();
    assertThat(http.sendPost(APPEND + 2, "x")).startsWith("403");
    assertThat(http.sendGet("/metrics")).startsWith("200");
    Iterator<String> lines = followLog();
    assertThat(lines.next()).contains("\"payload\":\"x\"");
    Files.writeString(member.resolve("revoked-credentials"), issued.claims().id());
    assertThat(lines.next()).contains("UNAUTHENTICATED", "revoked");
    await().until(() -> http.sendGet(LOG + "latest").startsWith("401"));
  }

  @Test
  void endsAStreamWithARetryableErrorWhenOnlyTheSigningKeyIsRemoved() throws Exception {
    var authority = ClusterAuthority.createOrOpenAuthority(directory.resolve("authority"));
    Path member = directory.resolve("member");
    authority.writeMemberDirectory(member, List.of("127.0.0.1"), Duration.ofDays(1));
    Path keyFile = member.resolve("credential.keys");
    String callerKey = Files.readString(keyFile);
    Files.writeString(keyFile, "A".repeat(44) + "\n" + callerKey);
    startCluster(new SecurityConfig(member, false), "a");
    http.credential =
        authority.issueCredential(Permissions.UNRESTRICTED, Duration.ofDays(1)).token();
    assertThat(http.sendPost(APPEND + 1, "x")).startsWith("200");
    Iterator<String> lines = followLog();
    assertThat(lines.next()).contains("\"payload\":\"x\"");

    Files.writeString(keyFile, callerKey);

    assertThat(lines.next()).contains("\"UNAVAILABLE\"");
    assertThat(followLog().next()).contains("\"payload\":\"x\"");
  }

  @Test
  void endsAStreamWithARetryableErrorWhenNoMemberAnswers() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a", "b");
    assertThat(http.sendPost(APPEND + 1, "x")).startsWith("200");
    Iterator<String> lines = followLog();
    assertThat(lines.next()).contains("\"payload\":\"x\"");

    // The controller keeps it in the chain, so no read barrier passes.
    cluster.servers.get("b").close();

    assertThat(CompletableFuture.supplyAsync(lines::next))
        .succeedsWithin(Duration.ofSeconds(60))
        .asString()
        .contains("\"UNAVAILABLE\"", "no member");
  }

  @Test
  void keepsEveryDigitOfRequestIdsAboveDoublePrecision() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    String field = "\"request_id_text\":\"9007199254740993\"";

    assertThat(http.sendPost(BATCH, "{" + field + ",\"log\":0,\"payload\":\"x\"}"))
        .startsWith("200")
        .contains(field);
    assertThat(http.sendGet(LOG + "entries")).contains(field);
    assertThat(http.sendPost(BATCH, "{\"request_id\":9007199254740992," + field + "}"))
        .startsWith("400")
        .contains("differ");
  }

  @Test
  void refusesEveryEncodingOfTheBodyButChunked() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    String request =
        "POST " + APPEND + "1 HTTP/1.1\r\nConnection: close\r\n%s\r\n\r\n1\r\nx\r\n0\r\n\r\n";
    for (String headers :
        List.of(
            "Transfer-Encoding: gzip, chunked",
            "Transfer-Encoding: gzip\r\nTransfer-Encoding: chunked",
            "Content-Encoding: identity\r\nContent-Encoding: gzip\r\nTransfer-Encoding: chunked")) {
      assertThat(sendRaw(request.formatted(headers))).contains("refused", "gzip");
    }
    assertThat(http.sendGet(LOG + "latest")).contains("\"latest_offset\":0");
    assertThat(sendRaw(request.formatted("Transfer-Encoding: chunked"))).contains("acknowledged");
  }

  @Test
  void supportsHeadAbsoluteTargetsAndDeepPipelines() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    String suffix = " HTTP/1.1\r\nConnection: close\r\n\r\n";
    for (String path : List.of("/health", LOG + "follow")) {
      assertThat(sendRaw("HEAD " + path + suffix)).startsWith("HTTP/1.1 200").endsWith("\r\n\r\n");
    }
    assertThat(sendRaw("POST /health" + suffix)).contains(" 405 ", "allow: GET, HEAD");
    assertThat(sendRaw("GET http://localhost:1/health" + suffix)).contains("healthy");
    assertThat(sendRaw("GET http://site.example/health" + suffix)).contains(" 403 ");
    String appends =
        IntStream.range(0, 500)
            .mapToObj(id -> "POST " + APPEND + id + " HTTP/1.1\r\nContent-Length: 1\r\n\r\nx")
            .collect(Collectors.joining());
    assertThat(sendRaw(appends + "GET " + LOG + "latest" + suffix))
        .contains("\"latest_offset\":500");
  }

  @Test
  void givesAReaderWithoutEntriesAPositionWithAFingerprint() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    assertThat(http.sendPost(APPEND + 1, "x")).startsWith("200");
    String position =
        http.sendGet(LOG + "entries").replaceAll(".*\"next_position\":\"([^\"]+)\".*", "$1");

    for (String start : List.of("last=0", "from=1", "since=99999999999999")) {
      assertThat(http.sendGet(LOG + "entries?" + start)).contains("\"entries\":[]", position);
    }
    for (String start : List.of("last=0", "from=1")) {
      assertThat(
              http.sendGet(LOG + "follow?" + start, BodyHandlers.ofLines())
                  .headers()
                  .firstValue("Chainlog-Start-Position"))
          .contains(position);
    }
  }

  @Test
  void disablesProxyBufferingOfStreams() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");

    assertThat(
            http.sendGet(LOG + "follow", BodyHandlers.ofLines())
                .headers()
                .firstValue("X-Accel-Buffering"))
        .contains("no");
  }

  @Test
  void answersHealthChecksAtTheConnectionLimit() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    String upload =
        "POST " + APPEND + "1 HTTP/1.1\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\n";
    // Idle connections, and then requests in progress.
    for (String request : List.of("GET /health HTTP/1.1\r\n\r\n", upload)) {
      for (int index = 0; index < 1200; index++) {
        openSockets.add(startRawRequest(request));
        assertThat(openSockets.getLast().getInputStream().read()).isEqualTo('H');
      }
      assertThat(sendRaw("GET /metrics HTTP/1.0\r\n\r\n")).contains("chainlog_node_ready");
    }
    assertThat(http.sendGet(LOG + "latest")).startsWith("503").contains("TOO_MANY_CONNECTIONS");
  }

  @Test
  void acceptsManyConcurrentSlowUploads() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    int bodyBytes = TestCluster.MAX_PAYLOAD_BYTES;
    for (int id = 0; id < 64; id++) {
      openSockets.add(
          startRawRequest(
              "POST " + APPEND + id + " HTTP/1.0\r\nContent-Length: " + bodyBytes + "\r\n\r\n"));
      openSockets.getLast().getOutputStream().write(new byte[bodyBytes - 1]);
    }
    for (Socket socket : openSockets) {
      socket.getOutputStream().write(0);
    }
    for (Socket socket : openSockets) {
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains("acknowledged");
    }
  }

  @Test
  void answersEveryRequestOfAClientThatHalfCloses() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    String append = "POST " + APPEND + "%d HTTP/1.1\r\nContent-Length: 1\r\n\r\nx";
    try (Socket socket = startRawRequest(append.formatted(1) + append.formatted(2))) {
      socket.shutdownOutput();
      socket.setSoTimeout(30_000);
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence("\"offset\":0", "\"offset\":1");
    }
  }

  @Test
  void sendsLargeResponsesToAClientThatHalfCloses() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    String payload = "x".repeat(1_000_000);
    String append =
        "POST " + APPEND + "1 HTTP/1.1\r\nConnection: close\r\nContent-Length: 1000000\r\n\r\n";
    assertThat(sendRaw(append + payload)).contains("\"offset\":0");
    try (Socket socket =
        startRawRequest(("GET " + LOG + "entries?from=0 HTTP/1.1\r\n\r\n").repeat(8))) {
      socket.shutdownOutput();
      socket.setSoTimeout(30_000);
      String responses = new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertThat(Pattern.compile("x{1000000}").matcher(responses).results().count()).isEqualTo(8);
    }
  }

  @Test
  void answersEveryRequestOfATlsClientThatHalfCloses() throws Exception {
    var authority = ClusterAuthority.createOrOpenAuthority(directory.resolve("authority"));
    Path member = directory.resolve("member");
    authority.writeMemberDirectory(member, List.of("127.0.0.1"), Duration.ofDays(1));
    startCluster(new SecurityConfig(member, false), "a");
    http.credential =
        authority.issueCredential(Permissions.UNRESTRICTED, Duration.ofDays(1)).token();
    assertThat(http.sendPost(APPEND + 1, "x".repeat(1_000_000))).startsWith("200");
    String headers = " HTTP/1.1\r\nAuthorization: Bearer " + http.credential + "\r\n";
    String append = "POST " + APPEND + "%d" + headers + "Content-Length: 1\r\n\r\ny";
    String reads = ("GET " + LOG + "entries?from=0&count=1" + headers + "\r\n").repeat(8);

    try (Socket socket = http.openTlsSocket()) {
      socket.setSoTimeout(30_000);
      socket
          .getOutputStream()
          .write((append.formatted(2) + reads + append.formatted(3)).getBytes(UTF_8));
      socket.shutdownOutput();
      String responses = new String(socket.getInputStream().readAllBytes(), UTF_8);

      assertThat(Pattern.compile("x{1000000}").matcher(responses).results().count()).isEqualTo(8);
      assertThat(responses.replace("x", "")).containsSubsequence("\"offset\":1", "\"offset\":2");
    }
  }

  @Test
  void refusesABatchWhoseRepeatedKeyExceedsTheLimit() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    String body =
        IntStream.range(0, 10_000)
            .mapToObj("{\"request_id\":%d,\"payload\":\"\"}\n"::formatted)
            .collect(Collectors.joining());

    assertThat(http.sendPost(BATCH + "&key=" + "k".repeat(3500), body)).startsWith("413");
  }

  @Test
  void refusesADeclaredBodyOutsideTheApiAtOnce() throws Exception {
    startCluster(SecurityConfig.LOOPBACK_ONLY, "a");
    for (String path : List.of("/health", "/metrics")) {
      for (String header : List.of("Content-Length: 1", "Transfer-Encoding: chunked")) {
        assertThat(sendRaw("GET " + path + " HTTP/1.1\r\n" + header + "\r\n\r\n"))
            .contains(" 400 ", "takes no body");
      }
    }
  }

  /** Starts a chain, with the HTTP client on its head. */
  private void startCluster(SecurityConfig security, String... nodeIds) throws Exception {
    cluster = new TestCluster(directory, security, nodeIds);
    http = new HttpTestClient(cluster, nodeIds[0]);
  }

  private Iterator<String> followLog() throws Exception {
    return http.sendGet(LOG + "follow", BodyHandlers.ofLines())
        .body()
        .filter(line -> !line.isEmpty())
        .iterator();
  }

  /** Returns all that the server sends until it closes the connection. */
  private String sendRaw(String request) throws IOException {
    try (Socket socket = startRawRequest(request)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private Socket startRawRequest(String request) throws IOException {
    var socket =
        new Socket(
            InetAddress.getLoopbackAddress(), cluster.configs.get("a").httpAddress().bind().port());
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }
}
