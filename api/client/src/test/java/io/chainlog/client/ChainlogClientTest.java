package io.chainlog.client;

import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.LoopbackServer;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ChainlogClientTest {
  private final LoopbackServer server = new LoopbackServer();

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void appendsAndReadsPayloadsOfEverySize() throws Exception {
    try (var client = ChainlogClient.connect(server.createOptions().build(), "trück")) {
      for (int payloadBytes : new int[] {0, 16, 70_000, FakeCluster.MAX_PAYLOAD_BYTES}) {
        var payload = new byte[payloadBytes];
        new Random(payloadBytes).nextBytes(payload);

        long offset = client.appendAndWait(LOG, payload).getOffsetOrThrow();

        LogEntry entry = client.read(LOG, offset, 1).get().entries().get(0);
        assertThat(entry.getPayload()).isEqualTo(payload);
        assertThat(entry.getClientId()).isEqualTo("trück");
      }
      assertThat(client.getLatestOffset(LOG).get()).isEqualTo(4);
    }
  }

  @Test
  void keepsEachClientsOrderOnSharedThreadsWhileConnectionsDrop() throws Exception {
    var results = new ArrayList<List<CompletableFuture<AppendResult>>>();
    try (var runtime = ClientRuntime.start(server.createOptions().setThreadCount(3).build())) {
      for (int index = 0; index < 30; index++) {
        ChainlogClient client = runtime.createClient("truck-" + index);
        results.add(
            LongStream.range(0, 100).mapToObj(id -> client.append(LOG, id, new byte[9])).toList());
        results.get(index).get(0).get();
        client.dropConnections();
      }
      for (var clientResults : results) {
        assertThat(clientResults.stream().map(result -> result.join().getOffsetOrThrow()).toList())
            .isSorted();
      }
    }
    assertThat(server.getPayloads()).hasSize(3000);
  }

  @Test
  void appendsForManyClientIdsOverOneConnection() {
    try (var gateway = ChainlogClient.connect(server.createOptions().build(), "gateway")) {
      var results =
          IntStream.range(0, 200)
              .mapToObj(index -> gateway.withClientId("truck-" + index).append(LOG, 1, new byte[1]))
              .toList();

      assertThat(results.stream().map(result -> result.join().getOffsetOrThrow()).distinct())
          .hasSize(200);
      long connectionCount = server.inspectCluster(fake -> fake.countRequests(Request.Hello.class));
      assertThat(connectionCount).as("one for routes, one for appends").isEqualTo(2);
    }
  }

  @Test
  void refusesAppendsPastTheBufferLimitUntilSpaceReturns() throws Exception {
    ClientOptions options =
        server.createOptions().setBufferBytes(3000).setBlockWhenFull(false).build();
    server.changeCluster(FakeCluster::stallChain);
    try (var client = ChainlogClient.connect(options, "truck")) {
      var accepted = client.append(LOG, 1, new byte[2000]);

      assertThat(client.appendAndWait(LOG, 2, new byte[2000]).errorCode())
          .isEqualTo(ErrorCode.OVERLOADED);
      server.changeCluster(fake -> fake.startEpoch(fake.getMembers(), true));
      assertThat(accepted.get().offset()).isZero();
      assertThat(client.appendAndWait(LOG, 2, new byte[9000]).offset()).isEqualTo(1);
    }
  }

  @Test
  void waitsForBufferSpaceByDefault() {
    ClientOptions options = server.createOptions().setBufferBytes(3000).build();
    try (var client = ChainlogClient.connect(options, "truck")) {
      var results =
          LongStream.range(0, 50).mapToObj(id -> client.append(LOG, id, new byte[1000])).toList();

      assertThat(results).allMatch(result -> result.join().offset() == result.join().requestId());
    }
  }

  @Test
  void completesEveryOperationWhenTheRuntimeCloses() throws Exception {
    server.changeCluster(FakeCluster::stallChain);
    ChainlogClient client = ChainlogClient.connect(server.createOptions().build(), "truck");
    client.connectToHead(LOG).get();
    var sent = client.append(LOG, 1, new byte[1]);
    var unrouted = client.getLatestOffset(new LogName("absent", 0));
    client.closeImmediately();

    assertThat(sent.get().status()).isEqualTo(AppendResult.Status.UNKNOWN);
    assertThatThrownBy(unrouted::get).hasCauseInstanceOf(ChainlogException.class);
    assertThat(client.appendAndWait(LOG, new byte[1]).message()).contains("closed");
    assertThatThrownBy(() -> client.getLatestOffset(LOG).get()).hasMessageContaining("closed");
  }

  @Test
  void sendsUnfinishedAppendsBeforeItCloses() {
    CompletableFuture<AppendResult> result;
    try (var client = ChainlogClient.connect(server.createOptions().build(), "truck")) {
      result = client.append(LOG, 1, new byte[1]);
    }

    assertThat(result.join().isAcknowledged()).isTrue();
  }

  @Test
  void sendsUnfinishedAppendsOfAllClientsBeforeTheRuntimeCloses() {
    List<CompletableFuture<AppendResult>> results;
    try (var runtime = ClientRuntime.start(server.createOptions().setThreadCount(2).build())) {
      results =
          List.of(
              runtime.createClient("truck").append(LOG, 1, new byte[1]),
              runtime.createClient("scanner").append(LOG, 1, new byte[1]));
    }

    assertThat(results).allMatch(result -> result.join().isAcknowledged());
  }

  @Test
  void rejectsABlockingCallOnTheEventLoop() {
    try (var client = ChainlogClient.connect(server.createOptions().build(), "truck")) {
      var call = client.getEventLoop().submit(() -> client.appendAndWait(LOG, new byte[1]));

      assertThatThrownBy(call::get).hasCauseInstanceOf(IllegalStateException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "host", "host:0", "host:65536", "a:1,", "http://host:1", "::1:80"})
  void rejectsMalformedBootstrapAddresses(String bootstrap) {
    assertThatThrownBy(() -> ClientOptions.builder(bootstrap)).hasMessageContaining("HOST:PORT");
  }

  @Test
  void rejectsClientIdsThatTheProtocolCannotCarry() {
    ClientOptions options = server.createOptions().build();
    for (String clientId : List.of("", "é".repeat(128), "truck" + (char) 0xd800)) {
      assertThatThrownBy(() -> ChainlogClient.connect(options, clientId))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }
}
