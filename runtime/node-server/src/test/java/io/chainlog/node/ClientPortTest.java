package io.chainlog.node;

import static io.chainlog.node.SocketTestClient.assertRefused;
import static io.chainlog.node.SocketTestClient.createAppend;
import static io.chainlog.node.SocketTestClient.encodeFrame;
import static io.chainlog.node.TestCluster.MAX_PAYLOAD_BYTES;
import static io.chainlog.node.TestController.LOG_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.transport.security.SecurityConfig;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientPortTest {
  private TestCluster cluster;
  private SocketTestClient client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, SecurityConfig.LOOPBACK_ONLY, "head");
    client = cluster.connectClient("head", "");
  }

  @AfterEach
  void stopCluster() throws IOException {
    client.close();
    cluster.close();
  }

  @Test
  void refusesIdsOutsideTheirRange() throws IOException {
    byte[] entry = createAppend(LOG_ID, "truck", 2, 10).entry();
    client.exchangeRequest(createAppend(LOG_ID, "truck", 1, 10));
    for (Request request :
        List.of(
            new Request.GetHighestRequestId(1, LOG_ID, ""),
            new Request.GetHighestRequestId(1, LOG_ID, "ä".repeat(128)),
            new Request.GetHighestRequestId(1, LOG_ID, "a".repeat(16_350)),
            new Request.FindRequest(1, LOG_ID, "a".repeat(16_350), 0),
            new Request.FindRequest(1, LOG_ID, "truck", -1),
            new Request.FindRequest(1, LOG_ID, "truck", Long.MIN_VALUE),
            new Request.AppendGroup(1, LOG_ID, Long.MIN_VALUE, entry),
            new Request.Append(1, LOG_ID, -2, entry))) {
      assertRefused(client.exchangeRequest(request), ErrorCode.INVALID_ARGUMENT);
    }
    assertThat(
            client.exchangeRequest(
                new Request.FindRequest(1, LOG_ID, "a".repeat(255), Long.MAX_VALUE)))
        .isEqualTo(new Response.QueryResult(1, -1));
  }

  @Test
  void acknowledgesPipelinedAppendsOfAllSizesInOrder() throws IOException {
    int[] payloadSizes = {0, 1, 1024, 20_000, 130_000, 131_072, MAX_PAYLOAD_BYTES, 16};
    int appendCount = 600;
    for (int index = 0; index < appendCount; index++) {
      int payloadBytes = index < payloadSizes.length ? payloadSizes[index] : 100;
      client.sendRequest(createAppend(LOG_ID, "truck", index, payloadBytes));
    }
    for (int index = 0; index < appendCount; index++) {
      assertThat(client.receiveResponse())
          .isEqualTo(new Response.Acknowledged(index, index, index));
    }
  }

  @Test
  void reassemblesFrameFromSingleBytes() throws IOException {
    for (byte value : encodeFrame(createAppend(LOG_ID, "truck", 5, 10))) {
      client.sendBytes(new byte[] {value});
    }
    assertThat(client.receiveResponse()).isEqualTo(new Response.Acknowledged(5, 5, 0));
  }

  @Test
  void refusesBadEntriesAndKeepsConnection() throws IOException {
    for (int payloadBytes :
        new int[] {MAX_PAYLOAD_BYTES + 1, 5 * MAX_PAYLOAD_BYTES, 9 * MAX_PAYLOAD_BYTES}) {
      Response response = client.exchangeRequest(createAppend(LOG_ID, "truck", 1, payloadBytes));
      assertRefused(response, ErrorCode.PAYLOAD_TOO_LARGE);
      assertThat(response.correlationId()).isEqualTo(1);
    }
    for (int payloadBytes : new int[] {10, MAX_PAYLOAD_BYTES}) {
      Request.Append damaged = createAppend(LOG_ID, "truck", 2, payloadBytes);
      damaged.entry()[damaged.entry().length - 1] = 1;
      assertRefused(client.exchangeRequest(damaged), ErrorCode.CHECKSUM_MISMATCH);
    }
    Request.Append invalidClientId = createAppend(LOG_ID, "truck", 3, 10);
    invalidClientId.entry()[EntryFormat.HEADER_BYTES] = (byte) 0xff;
    assertRefused(client.exchangeRequest(invalidClientId), ErrorCode.INVALID_ARGUMENT);
    assertRefused(client.exchangeRequest(createAppend(99, "truck", 4, 10)), ErrorCode.UNKNOWN_LOG);

    assertThat(client.exchangeRequest(createAppend(LOG_ID, "truck", 5, 10)))
        .isEqualTo(new Response.Acknowledged(5, 5, 0));
  }

  @Test
  void closesOnlyConnectionThatSendsMalformedFrame() throws IOException {
    byte[] wrongPayloadLength = encodeFrame(createAppend(LOG_ID, "truck", 1, 10));
    wrongPayloadLength[24]++;
    for (byte[] frame :
        List.of(
            wrongPayloadLength,
            new byte[] {0, 0, 0, 5, 5, 0, 0, 0, 0},
            new byte[] {0, 0, 0, 5, 99, 0, 0, 0, 0},
            "GET / HTTP/1.1\r\n".getBytes(StandardCharsets.UTF_8),
            encodeFrame(new Request.Hello(0, 2, "")))) {
      try (SocketTestClient sender = cluster.connectClient("head", "")) {
        sender.sendBytes(frame);
        assertRefused(sender.receiveResponse(), ErrorCode.MALFORMED_FRAME);
        sender.assertEndOfStream();
      }
    }
    assertThat(client.exchangeRequest(createAppend(LOG_ID, "truck", 1, 10)))
        .isEqualTo(new Response.Acknowledged(1, 1, 0));
  }

  @Test
  void requiresHelloOfKnownVersionFirst() throws IOException {
    try (SocketTestClient early = cluster.openConnection("head");
        SocketTestClient newer = cluster.openConnection("head")) {
      assertRefused(
          early.exchangeRequest(createAppend(LOG_ID, "truck", 1, 10)), ErrorCode.MALFORMED_FRAME);
      assertRefused(
          newer.exchangeRequest(new Request.Hello(0, 3, "")), ErrorCode.UNSUPPORTED_VERSION);
    }
  }

  @Test
  void acceptsMoreConcurrentLargeFramesThanItsBudgetHolds() throws Exception {
    var senders = new ArrayList<Callable<Response>>();
    for (int index = 0; index < 48; index++) {
      byte[] frame = encodeFrame(createAppend(99, "truck", 1, MAX_PAYLOAD_BYTES));
      SocketTestClient sender = cluster.connectClient("head", "");
      sender.sendBytes(Arrays.copyOf(frame, 100));
      senders.add(
          () -> {
            try (sender) {
              sender.sendBytes(Arrays.copyOfRange(frame, 100, frame.length));
              return sender.receiveResponse();
            }
          });
    }
    try (var executor = Executors.newCachedThreadPool()) {
      for (Future<Response> response : executor.invokeAll(senders)) {
        assertRefused(response.get(), ErrorCode.UNKNOWN_LOG);
      }
    }
  }

  @Test
  void closesClientsThatDoNotReadAndServesOthers() throws IOException {
    int entryCount = 16;
    var stalledClients = new ArrayList<SocketTestClient>();
    for (int index = 0; index < 100; index++) {
      stalledClients.add(cluster.connectClient("head", ""));
      stalledClients.getLast().sendRequest(new Request.Subscribe(1, LOG_ID, 0, Integer.MAX_VALUE));
    }
    for (int index = 0; index < entryCount; index++) {
      assertThat(client.exchangeRequest(createAppend(LOG_ID, "truck", index, MAX_PAYLOAD_BYTES)))
          .isEqualTo(new Response.Acknowledged(index, index, index));
    }
    int closedCount = 0;
    for (SocketTestClient stalled : stalledClients) {
      try (stalled) {
        for (int receivedCount = 0; receivedCount < entryCount; ) {
          receivedCount += ((Response.Entries) stalled.receiveResponse()).batches().size();
        }
      } catch (EOFException | SocketException _) {
        closedCount++;
      }
    }
    assertThat(closedCount).isBetween(1, stalledClients.size() - 1);
  }

  @Test
  void refusesTheAppendBehindEveryKindOfRefusal() throws IOException {
    client.exchangeRequest(createAppend(LOG_ID, "truck", 1, 10));
    Request.Append damaged = createAppend(LOG_ID, "truck", 1, 10);
    damaged.entry()[damaged.entry().length - 1] = 1;
    var successor = new Request.Append(2, LOG_ID, 1, createAppend(LOG_ID, "truck", 2, 10).entry());

    for (Request.Append refused :
        List.of(
            createAppend(LOG_ID, "truck", 1, 11),
            damaged,
            createAppend(LOG_ID, "truck", 1, 9 << 20))) {
      try (SocketTestClient sender = cluster.connectClient("head", "")) {
        sender.sendRequest(refused);
        assertThat(sender.exchangeRequest(successor)).isInstanceOf(Response.Refused.class);
        assertRefused(sender.receiveResponse(), ErrorCode.PREDECESSOR_MISSING);
      }
    }
  }

  @Test
  void servesRequestsThatArriveTogetherWithHello() throws IOException {
    try (SocketTestClient sender = cluster.openConnection("head")) {
      sender.sendBytes(
          ByteBufUtil.getBytes(
              Unpooled.wrappedBuffer(
                  encodeFrame(new Request.Hello(0, FrameFormat.PROTOCOL_VERSION, "")),
                  encodeFrame(createAppend(LOG_ID, "truck", 1, 10)))));

      assertThat(sender.receiveResponse()).isInstanceOf(Response.Welcome.class);
      assertThat(sender.receiveResponse()).isEqualTo(new Response.Acknowledged(1, 1, 0));
    }
  }

  @Test
  void acceptsLargeAppendsWhileOtherConnectionsStallInsideAFrame() throws IOException {
    byte[] frame = encodeFrame(createAppend(LOG_ID, "stalled", 9, MAX_PAYLOAD_BYTES));
    var stalledClients = new ArrayList<SocketTestClient>();
    for (int index = 0; index < 400; index++) {
      stalledClients.add(cluster.connectClient("head", ""));
      stalledClients.getLast().sendBytes(Arrays.copyOf(frame, 20_000));
    }

    assertThat(client.exchangeRequest(createAppend(LOG_ID, "truck", 1, MAX_PAYLOAD_BYTES)))
        .isEqualTo(new Response.Acknowledged(1, 1, 0));
    stalledClients.getFirst().sendBytes(Arrays.copyOfRange(frame, 20_000, frame.length));
    assertThat(stalledClients.getFirst().receiveResponse())
        .isEqualTo(new Response.Acknowledged(9, 9, 1));
    for (SocketTestClient stalled : stalledClients) {
      stalled.close();
    }
  }

  @Test
  void acknowledgesRetryOfStoredEntryAboveALoweredPayloadLimit() throws IOException {
    Request.Append stored = createAppend(LOG_ID, "truck", 1, 200_000);
    client.exchangeRequest(stored);
    cluster.restartNode("head", /* maxPayloadBytes= */ 1000);

    try (SocketTestClient sender = cluster.connectClient("head", "")) {
      assertThat(sender.exchangeRequest(stored)).isEqualTo(new Response.Acknowledged(1, 1, 0));
      assertRefused(
          sender.exchangeRequest(createAppend(LOG_ID, "truck", 2, 1001)),
          ErrorCode.PAYLOAD_TOO_LARGE);
    }
  }
}
