package io.chainlog.client.core;

import static io.chainlog.client.testing.FakeCluster.refuseRequest;
import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static io.chainlog.client.testing.SimulatedNetwork.createOptions;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AutomaticIdTest {
  private final SimulatedNetwork network = new SimulatedNetwork();
  private final ClientCore client = network.createClient(createOptions());
  private final long firstId = network.awaitResult(appendText(client, -1, "scan")).requestId();

  @Test
  void storesEqualPayloadsInOrderWhenAnotherProcessHasUsedTheNextIds() {
    appendFromAnotherProcess(firstId + 2);
    appendFromAnotherProcess(firstId + 3);

    List<CompletableFuture<AppendResult>> results =
        Stream.generate(() -> appendText(client, -1, "scan")).limit(5).toList();
    network.awaitAll(results);

    assertThat(results)
        .extracting(result -> result.join().offset())
        .containsExactly(3L, 4L, 5L, 6L, 7L);
  }

  @Test
  void changesBlockWhenAFirstAttemptHasATrimmedId() {
    network.cluster.script =
        request ->
            request instanceof Request.Append append
                    && EntryFormat.getRequestId(append.entry(), 0) == firstId + 1
                ? refuseRequest(request, ErrorCode.REQUEST_EXPIRED)
                : null;

    assertThat(network.awaitResult(appendText(client, -1, "scan")).offset()).isEqualTo(1);
  }

  @Test
  void keepsATrimmedIdAfterAnUnresolvedAttempt() {
    var attemptCount = new AtomicInteger();
    var route = new LogRoute(0, 1, network.cluster.getMembers());
    network.cluster.script =
        request -> {
          if (!(request instanceof Request.Append)) {
            return null;
          }
          return attemptCount.incrementAndGet() == 1
              ? new Response.OutcomeUnknown(request.correlationId(), route)
              : refuseRequest(request, ErrorCode.REQUEST_EXPIRED);
        };

    AppendResult result = network.awaitResult(appendText(client, -1, "scan"));

    assertThat(result.status()).isEqualTo(AppendResult.Status.UNKNOWN);
    assertThat(result.requestId()).isEqualTo(firstId + 1);
  }

  private void appendFromAnotherProcess(long requestId) {
    byte[] entry =
        EntryFormat.encodeEntry(
            "truck".getBytes(UTF_8),
            requestId,
            "scan".getBytes(UTF_8),
            EntryExtension.EMPTY.withProducerId(2));
    network.cluster.handleRequest(
        new FakeCluster.Peer(SimulatedNetwork.HEAD, response -> {}),
        new Request.Append(1, 0, -1, entry));
  }
}
