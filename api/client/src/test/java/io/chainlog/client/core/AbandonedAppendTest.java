package io.chainlog.client.core;

import static io.chainlog.client.testing.FakeCluster.refuseRequest;
import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.AppendResult.Status;
import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An append that a gateway may still hold keeps its id, and precedes all later appends. */
class AbandonedAppendTest {
  private final SimulatedNetwork network = new SimulatedNetwork();
  private final FakeCluster cluster = network.cluster;
  private final ClientCore client =
      network.createClient(
          SimulatedNetwork.createOptions().setAppendTimeout(Duration.ofSeconds(5)));

  @BeforeEach
  void connectToGateway() {
    cluster.useGatewayRoutes();
    network.awaitResult(appendText(client, 1, "first")).getOffsetOrThrow();
  }

  @Test
  void takesTheRepeatOfAnotherClientForNoCollision() {
    loseOutcomes();
    AppendResult unknown = network.awaitResult(appendText(client, Request.NO_REQUEST_ID, "event"));
    assertThat(unknown.status()).isEqualTo(Status.UNKNOWN);

    network
        .getLog()
        .addEntry(
            EntryFormat.encodeEntry(
                "truck".getBytes(UTF_8), unknown.requestId(), "event".getBytes(UTF_8)));
    cluster.script = request -> null;
    AppendResult next = network.awaitResult(appendText(client, Request.NO_REQUEST_ID, "next"));

    assertThat(listRequestIds()).containsExactly(1L, unknown.requestId(), next.requestId());
  }

  @ParameterizedTest
  @CsvSource({
    "UNAUTHENTICATED,false",
    "UNAUTHENTICATED,true",
    "PERMISSION_DENIED,false",
    "PERMISSION_DENIED,true"
  })
  void precedesLaterAppendsAfterARejectionOfTheClient(ErrorCode code, boolean timesOutFirst) {
    CompletableFuture<AppendResult> unknown = submitUnresolvedAppends(2);
    if (timesOutFirst) {
      network.awaitResult(unknown);
    }
    Class<?> refusedType =
        code == ErrorCode.UNAUTHENTICATED ? Request.Hello.class : Request.Append.class;
    cluster.script =
        request -> refusedType.isInstance(request) ? refuseRequest(request, code) : null;
    cluster.getMembers().forEach(network::resetConnections);
    assertThat(network.awaitResult(unknown).status()).isEqualTo(Status.UNKNOWN);
    network.scheduler.advanceMillis(1000);
    assertThat(network.awaitResult(appendText(client, 3, "refused")).errorCode()).isEqualTo(code);
    long attemptCount = cluster.countRequests(Request.Append.class);
    network.scheduler.advanceMillis(60_000);
    assertThat(cluster.countRequests(Request.Append.class)).isEqualTo(attemptCount);

    cluster.script = request -> null;
    network.awaitResult(appendText(client, 4, "later")).getOffsetOrThrow();

    assertThat(listRequestIds()).containsExactly(1L, 2L, 4L);
  }

  @Test
  void completesTheSuccessorOfAnEntryThatWasStoredAndTrimmed() {
    long successorId =
        network
            .awaitResult(submitUnresolvedAppends(Request.NO_REQUEST_ID, Request.NO_REQUEST_ID))
            .requestId();
    expireRequestIds(successorId - 1);

    network.awaitResult(appendText(client, successorId + 1, "later")).getOffsetOrThrow();

    assertThat(listRequestIds()).containsExactly(1L, successorId, successorId + 1);
  }

  /** Id 2 may be that of another entry, and no head admits a delayed attempt that names it. */
  @Test
  void sendsNoAbsentSuccessorOfAnExpiredExplicitId() {
    network.awaitResult(submitUnresolvedAppends(2, 3, 4));
    expireRequestIds(2L);

    network.awaitResult(appendText(client, 5, "later")).getOffsetOrThrow();

    assertThat(listRequestIds()).containsExactly(1L, 5L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesTheSuccessorsOfAStoredAppendBehindExpiredExplicitIds(boolean timesOutFirst) {
    CompletableFuture<AppendResult> unknown = submitUnresolvedAppends(2, 3, 4, 5);
    if (timesOutFirst) {
      network.awaitResult(unknown);
    }
    network
        .getLog()
        .addEntry(EntryFormat.encodeEntry("truck".getBytes(UTF_8), 4, "event".getBytes(UTF_8)));
    cluster.startEpoch(cluster.getMembers(), /* keepsUncommitted= */ true);
    expireRequestIds(2L, 3L);
    assertThat(network.awaitResult(unknown).status()).isEqualTo(Status.UNKNOWN);

    network.awaitResult(appendText(client, 6, "later")).getOffsetOrThrow();

    assertThat(listRequestIds()).containsExactly(1L, 4L, 5L, 6L);
  }

  @Test
  @ExpectedFailure(bug = "successor-of-trimmed-unknown-append", message = "request ids")
  void completesTheSuccessorOfAnUncommittedAppendBehindAnExpiredExplicitId() {
    network.awaitResult(submitUnresolvedAppends(2, 3, 4));
    network
        .getLog()
        .addEntry(EntryFormat.encodeEntry("truck".getBytes(UTF_8), 3, "event".getBytes(UTF_8)));
    expireRequestIds(2L);
    cluster.stallChain();
    var later = appendText(client, 5, "later");
    network.scheduler.advanceMillis(2_000);
    cluster.startEpoch(cluster.getMembers(), /* keepsUncommitted= */ true);

    network.awaitResult(later).getOffsetOrThrow();

    assertThat(listRequestIds()).as("request ids").containsExactly(1L, 3L, 4L, 5L);
  }

  private void expireRequestIds(Long... requestIds) {
    cluster.script =
        request -> {
          long requestId =
              request instanceof Request.Append append
                  ? EntryFormat.getRequestId(append.entry(), 0)
                  : request instanceof Request.FindRequest query ? query.requestId() : -1;
          return List.of(requestIds).contains(requestId)
              ? refuseRequest(request, ErrorCode.REQUEST_EXPIRED)
              : null;
        };
  }

  /** Returns the result of the last append. */
  private CompletableFuture<AppendResult> submitUnresolvedAppends(long... requestIds) {
    loseOutcomes();
    CompletableFuture<AppendResult> result = null;
    for (long requestId : requestIds) {
      result = appendText(client, requestId, "event");
    }
    network.scheduler.advanceMillis(100);
    return result;
  }

  private void loseOutcomes() {
    cluster.script =
        request ->
            request instanceof Request.Append
                ? new Response.OutcomeUnknown(
                    request.correlationId(),
                    new LogRoute(0, LogRoute.MIN_GATEWAY_EPOCH + 1, cluster.getMembers()))
                : null;
  }

  private List<Long> listRequestIds() {
    return network.getLog().entries.stream()
        .map(entry -> EntryFormat.getRequestId(entry, 0))
        .toList();
  }
}
