package io.chainlog.client.core;

import static io.chainlog.client.testing.FakeCluster.refuseRequest;
import static io.chainlog.client.testing.SimulatedNetwork.HEAD;
import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static io.chainlog.client.testing.SimulatedNetwork.createOptions;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.AppendResult.Status;
import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.KeyHash;
import io.chainlog.protocol.KeyHashType;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AppendTest {
  private final SimulatedNetwork network = new SimulatedNetwork();
  private final FakeCluster cluster = network.cluster;
  private final ClientCore client =
      network.createClient(createOptions().setAppendTimeout(Duration.ofSeconds(30)));

  private List<CompletableFuture<AppendResult>> appendRequests(long... requestIds) {
    return Arrays.stream(requestIds).mapToObj(id -> appendText(client, id, "p" + id)).toList();
  }

  private void refuseOnce(long requestId, ErrorCode code) {
    var attemptCount = new AtomicInteger();
    cluster.script =
        request ->
            request instanceof Request.Append append
                    && EntryFormat.getRequestId(append.entry(), 0) == requestId
                    && attemptCount.getAndIncrement() == 0
                ? refuseRequest(request, code)
                : null;
  }

  @Test
  void refusesKeyHashThatTheTopicDoesNotUse() {
    cluster.script =
        request ->
            request instanceof Request.GetTopic topic
                ? new Response.Topic(
                    topic.correlationId(),
                    topic.name(),
                    List.of(new LogRoute(0, 1, List.of(HEAD))),
                    KeyHashType.MURMUR2,
                    1)
                : null;
    var result = new CompletableFuture<AppendResult>();

    client.append(new Destination.Key(LOG.topic(), 5), 1, new byte[0], result::complete);
    network.awaitAll(List.of(result));

    assertThat(result.join().status()).isEqualTo(Status.REFUSED);
    assertThat(result.join().message()).contains("keyHash=MURMUR2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pipelinesNewAndRepeatedRequestIdsInAnyOrder(boolean isShuffled) {
    var ids = new ArrayList<>(LongStream.range(0, 2000).boxed().toList());
    if (isShuffled) {
      Collections.shuffle(ids, new Random(1));
    }
    long[] requestIds = ids.stream().mapToLong(Long::longValue).toArray();

    assertThat(network.awaitAll(appendRequests(requestIds))).isLessThan(20);
    assertThat(network.awaitAll(appendRequests(requestIds))).isLessThan(20);
    assertThat(network.getLog().getRequestIds()).isEqualTo(ids);
  }

  @Test
  void keepsOrderWhenADuplicateFollowsADroppedAppend() {
    network.awaitResult(appendText(network.createClient(createOptions()), 2, "p2"));
    refuseOnce(1, ErrorCode.OVERLOADED);

    network.awaitAll(appendRequests(1, 2, 3));

    assertThat(network.getLog().getRequestIds()).containsExactly(2L, 1L, 3L);
  }

  @Test
  void keepsOrderWhenAnUncommittedRequestIsRepeated() {
    refuseOnce(50, ErrorCode.OVERLOADED);
    cluster.stallChain();
    var results = appendRequests(90, 50, 90, 60, 61, 62, 63, 64, 65);
    network.scheduler.advanceMillis(100);
    cluster.startEpoch(cluster.getMembers(), true);
    network.awaitAll(results);

    assertThat(network.getLog().getRequestIds()).startsWith(90L, 50L, 60L);
  }

  @Test
  void refusesTheSuccessorsOfARefusedAppendAndStaysUsable() {
    refuseOnce(2, ErrorCode.CHECKSUM_MISMATCH);
    var results = appendRequests(1, 2, 3, 4);
    network.awaitAll(results);

    assertThat(results.get(1).join().status()).isEqualTo(Status.REFUSED);
    assertThat(results.get(1).join().errorCode()).isEqualTo(ErrorCode.CHECKSUM_MISMATCH);
    for (var successor : results.subList(2, 4)) {
      assertThat(successor.join().status()).isEqualTo(Status.REFUSED);
      assertThat(successor.join().errorCode()).isEqualTo(ErrorCode.PREDECESSOR_MISSING);
      assertThat(successor.join().message()).contains("requestId=2", "CHECKSUM_MISMATCH");
    }
    assertThat(network.getLog().getRequestIds()).containsExactly(1L);

    network.awaitAll(appendRequests(2, 3, 4));
    assertThat(network.getLog().getRequestIds()).containsExactly(1L, 2L, 3L, 4L);
  }

  @ParameterizedTest
  @ValueSource(classes = {Request.Append.class, Request.GetTopic.class})
  void endsLaterAppendsWhenAnEarlierOneTimesOut(Class<?> refusedType) {
    cluster.script =
        request ->
            refusedType.isInstance(request) ? refuseRequest(request, ErrorCode.UNAVAILABLE) : null;
    var first = appendText(client, 1, "p1");
    network.scheduler.advanceMillis(20_000);
    var second = appendText(client, 2, "p2");
    network.awaitResult(first);
    cluster.script = request -> null;

    assertThat(network.awaitResult(second).status()).isEqualTo(Status.REFUSED);
    network.awaitAll(appendRequests(1, 2));
    assertThat(network.getLog().getRequestIds()).containsExactly(1L, 2L);
  }

  @Test
  void keepsOrderWhenEachCallbackRepeatsItsFailedAppend() {
    refuseOnce(2, ErrorCode.PERMISSION_DENIED);
    for (long requestId : new long[] {1, 2, 3, 4}) {
      client.append(
          LOG,
          requestId,
          new byte[1],
          result -> {
            if (!result.isAcknowledged()) {
              client.append(LOG, requestId, new byte[1], repeated -> {});
            }
          });
    }
    network.scheduler.advanceMillis(1000);

    assertThat(network.getLog().getRequestIds()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void reportsARefusalAfterAnUnresolvedAttemptAsUnknown() {
    cluster.stallChain();
    var result = appendText(client, 1, "p");
    network.scheduler.advanceMillis(10);
    refuseOnce(1, ErrorCode.PERMISSION_DENIED);
    network.resetConnections(HEAD);

    assertThat(network.awaitResult(result).status()).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void timesOutAsUnknownIfInFlightAndAsRefusedIfAlwaysRefused() {
    cluster.script =
        request ->
            request instanceof Request.Append ? refuseRequest(request, ErrorCode.DISK_FULL) : null;
    AppendResult refused = network.awaitResult(appendText(client, 1, "p"));
    cluster.script = request -> null;
    cluster.stallChain();
    AppendResult unknown = network.awaitResult(appendText(client, 2, "p"));

    assertThat(refused.status()).isEqualTo(Status.REFUSED);
    assertThat(refused.errorCode()).isEqualTo(ErrorCode.DISK_FULL);
    assertThat(refused.attemptCount()).isBetween(100, 300);
    assertThat(unknown.status()).isEqualTo(Status.UNKNOWN);
    assertThat(unknown.attemptCount()).isEqualTo(1);
  }

  @Test
  void assignsConsecutiveAutomaticIdsAboveTheHighestInTheLog() {
    network.awaitResult(appendText(network.createClient(createOptions()), 41, "old"));

    network.awaitAll(List.of(appendText(client, -1, "a"), appendText(client, -1, "b")));
    network.awaitAll(List.of(appendText(client, 100, "c"), appendText(client, -1, "d")));

    long firstId = network.getLog().getRequestIds().get(1);
    assertThat(firstId).isGreaterThan(100);
    assertThat(network.getLog().getRequestIds())
        .containsExactly(41L, firstId, firstId + 1, 100L, firstId + 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {41, Long.MAX_VALUE / 2}) // Below and above the clock in microseconds.
  void doesNotMergeAnAutomaticAppendWithOneThatADeadProcessLeftInFlight(long highestRequestId) {
    network.awaitAll(appendRequests(highestRequestId));
    var delayedAppends = new ArrayList<Request.Append>();
    cluster.script =
        request -> {
          if (request instanceof Request.Append append) {
            delayedAppends.add(append);
            return refuseRequest(request, ErrorCode.PERMISSION_DENIED);
          }
          return null;
        };
    network.awaitResult(appendText(network.createClient(createOptions()), -1, "scan"));
    cluster.script = request -> null;
    network.scheduler.advanceMillis(10);

    ClientCore restarted = network.createGroup(createOptions(), 2).createClient("truck", "");
    AppendResult result = network.awaitResult(appendText(restarted, -1, "scan"));

    assertThat(result.requestId())
        .isGreaterThan(highestRequestId)
        .isNotEqualTo(EntryFormat.getRequestId(delayedAppends.get(0).entry(), 0));
  }

  @Test
  void refusesAnAutomaticIdAfterTheLastPossibleOne() {
    network.awaitAll(appendRequests(Long.MAX_VALUE));

    assertThat(network.awaitResult(appendText(client, -1, "p")).errorCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void returnsTheOriginalOffsetAfterAClientRestartAndRefusesAnotherPayload() {
    network.awaitAll(appendRequests(5, 6));
    network.scheduler.advanceMillis(400_000);
    ClientCore restarted = network.createClient(createOptions());

    assertThat(network.awaitResult(appendText(restarted, 6, "p6")).offset()).isEqualTo(1);
    assertThat(network.awaitResult(appendText(client, 5, "p5")).offset()).isEqualTo(0);
    assertThat(network.awaitResult(appendText(restarted, 6, "other")).errorCode())
        .isEqualTo(ErrorCode.REQUEST_ID_REUSED);
  }

  @Test
  void shrinksTheWindowWhileTheHeadIsOverloaded() {
    cluster.script =
        request ->
            request instanceof Request.Append ? refuseRequest(request, ErrorCode.OVERLOADED) : null;
    var results = appendRequests(LongStream.range(0, 1000).toArray());
    network.scheduler.advanceMillis(5000);
    cluster.received.clear();
    network.scheduler.advanceMillis(1000);

    assertThat(cluster.countRequests(Request.Append.class)).isBetween(1L, 10L);
    cluster.script = request -> null;
    assertThat(network.awaitAll(results)).isLessThan(300);
    assertThat(network.getLog().getRequestIds()).hasSize(1000).isSorted();
  }

  @Test
  void routesKeysByThePublishedHashInSubmissionOrder() {
    int logIndex = KeyHash.selectLogIndex("parcel-7", 4);
    var results = new ArrayList<AppendResult>();
    client.append(Destination.ofKey(LOG.topic(), "parcel-7"), 2, new byte[0], results::add);
    client.append(new LogName(LOG.topic(), logIndex), 1, new byte[0], results::add);
    network.scheduler.runUntil(() -> results.size() == 2);

    assertThat(cluster.getLog(LOG.topic(), logIndex).getRequestIds()).containsExactly(2L, 1L);
  }

  @Test
  void refusesBadDestinationsAndOversizedPayloadsQuickly() {
    var results = new ArrayList<AppendResult>();
    client.append(new LogName("absent", 0), 1, new byte[0], results::add);
    client.append(new LogName(LOG.topic(), 4), 1, new byte[0], results::add);
    client.append(LOG, 1, new byte[FakeCluster.MAX_PAYLOAD_BYTES + 1], results::add);

    assertThat(network.scheduler.runUntil(() -> results.size() == 3)).isLessThan(500);
    assertThat(results).extracting(AppendResult::status).containsOnly(Status.REFUSED);
    assertThat(results)
        .extracting(AppendResult::errorCode)
        .containsExactlyInAnyOrder(
            ErrorCode.UNKNOWN_TOPIC, ErrorCode.UNKNOWN_LOG, ErrorCode.PAYLOAD_TOO_LARGE);
    assertThat(cluster.countRequests(Request.Append.class)).isEqualTo(1);
    assertThat(network.getLog().entries).isEmpty();
  }

  @Test
  void letsTheHeadAnswerARetryThatExceedsItsPresentPayloadLimit() {
    cluster.script =
        request ->
            request instanceof Request.Append
                ? new Response.Acknowledged(request.correlationId(), 1, 7)
                : null;

    assertThat(
            network
                .awaitResult(appendText(client, 1, "p".repeat(FakeCluster.MAX_PAYLOAD_BYTES + 1)))
                .offset())
        .isEqualTo(7);
  }

  @Test
  void forgetsAnIdleClientIdOfAGatewayAndContinuesAboveItsIds() {
    long firstId = appendAutomaticallyAs("device");
    assertThat(appendAutomaticallyAs("device")).isEqualTo(firstId + 1);
    network.scheduler.advanceMillis(59_000);
    assertThat(appendAutomaticallyAs("device")).isEqualTo(firstId + 2);
    assertThat(cluster.countRequests(Request.GetHighestRequestId.class)).isEqualTo(1);

    network.scheduler.advanceMillis(121_000);

    assertThat(appendAutomaticallyAs("device")).isGreaterThan(firstId + 180_000_000);
    assertThat(cluster.countRequests(Request.GetHighestRequestId.class)).isEqualTo(2);
  }

  private long appendAutomaticallyAs(String clientId) {
    var result = new CompletableFuture<AppendResult>();
    byte[] entry =
        EntryFormat.encodeEntry(clientId.getBytes(UTF_8), Request.NO_REQUEST_ID, new byte[1]);
    client.submitAppend(
        new AppendSubmission(
            clientId,
            LOG,
            entry,
            result::complete,
            result,
            client.getLastSeenFailure(true),
            null,
            id -> true,
            null));
    assertThat(network.awaitResult(result).isAcknowledged()).isTrue();
    return result.join().requestId();
  }

  @Test
  void endsUnfinishedAppendsWhenTheClientCloses() {
    cluster.stallChain();
    var sent = appendText(client, 1, "p");
    network.scheduler.advanceMillis(10);
    client.close();

    assertThat(network.awaitResult(sent).status()).isEqualTo(Status.UNKNOWN);
    assertThat(network.awaitResult(appendText(client, 2, "p")).status()).isEqualTo(Status.REFUSED);
  }

  @Test
  void keepsEveryAppendOnceAndInOrderUnderRandomFaults() {
    for (int seed = 0; seed < 500; seed++) {
      runRandomFaults(seed);
    }
  }

  private static void runRandomFaults(int seed) {
    var random = new Random(seed);
    var network = new SimulatedNetwork();
    ClientCore client = network.createGroup(createOptions(), seed).createClient("truck", "");
    network.cluster.script =
        request ->
            request instanceof Request.LogRequest && random.nextInt(12) == 0
                ? refuseRequest(request, ErrorCode.OVERLOADED)
                : null;
    var submittedIds = new ArrayList<Long>();
    var results = new ArrayList<CompletableFuture<AppendResult>>();
    for (int step = 0; step < 200; step++) {
      long requestId = random.nextBoolean() ? 2L * step : random.nextInt(2 * step + 9);
      submittedIds.add(requestId);
      results.add(appendText(client, requestId, "p" + requestId));
      var members = new ArrayList<>(network.cluster.getMembers());
      Collections.shuffle(members, random);
      switch (random.nextInt(30)) {
        case 0 -> network.resetConnections(members.get(0));
        case 1 -> network.cluster.stallChain();
        case 2, 3 -> network.cluster.startEpoch(members, random.nextBoolean());
        case 4, 5, 6, 7, 8 -> network.scheduler.advanceMillis(random.nextInt(20));
        default -> {}
      }
    }
    network.cluster.startEpoch(network.cluster.getMembers(), true);
    network.awaitAll(results);

    List<Long> loggedIds = network.getLog().getRequestIds();
    assertThat(loggedIds).as("seed=%d", seed).isEqualTo(submittedIds.stream().distinct().toList());
    for (int index = 0; index < results.size(); index++) {
      assertThat(results.get(index).join().offset())
          .as("seed=%d", seed)
          .isEqualTo(loggedIds.indexOf(submittedIds.get(index)));
    }
  }

  @Test
  void reportsTheRetryOfAStoredEntryAfterEarlierAppends() {
    network.awaitResult(appendText(client, 2, "stored"));
    var requestIds = new ArrayList<Long>();
    network.cluster.stallChain();
    var results =
        List.of(
            appendText(client, 3, "new").thenApply(result -> requestIds.add(result.requestId())),
            appendText(client, 2, "stored")
                .thenApply(result -> requestIds.add(result.requestId())));
    network.scheduler.advanceMillis(10);
    network.cluster.startEpoch(network.cluster.getMembers(), true);
    network.awaitAll(results);
    assertThat(requestIds).containsExactly(3L, 2L);
  }
}
