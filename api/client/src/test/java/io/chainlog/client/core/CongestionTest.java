package io.chainlog.client.core;

import static io.chainlog.client.testing.SimulatedNetwork.HEAD;
import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static io.chainlog.client.testing.SimulatedNetwork.MIDDLE;
import static io.chainlog.client.testing.SimulatedNetwork.TAIL;
import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static io.chainlog.client.testing.SimulatedNetwork.createOptions;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.LogName;
import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CongestionTest {
  private static final String PAYLOAD = "p".repeat(1000);

  private final SimulatedNetwork network = new SimulatedNetwork();
  private final FakeCluster cluster = network.cluster;
  private final ClientGroup group =
      network.createGroup(createOptions().setAppendTimeout(ClientOptions.UNLIMITED_TIMEOUT), 1);
  private final ClientCore client = group.createClient("truck", "");

  private List<CompletableFuture<AppendResult>> appendEvents(int eventCount) {
    return IntStream.range(0, eventCount).mapToObj(id -> appendText(client, id, PAYLOAD)).toList();
  }

  @ParameterizedTest
  @ValueSource(longs = {600, 1000, 2000})
  void fillsASlowLinkWithoutAResendOrALongQueue(long roundTripMs) {
    network.oneWayNanos = roundTripMs * 500_000;
    network.uplinkNanosPerByte = 125_000;
    var results = new ArrayList<AppendResult>();
    for (int id = 0; id < 800; id++) {
      client.append(new LogName(LOG.topic(), id % 4), id, new byte[1000], results::add);
    }

    // The payloads alone take 100 s at 64 kbit/s.
    assertThat(network.scheduler.runUntil(() -> results.size() == 800)).isLessThan(125_000);
    assertThat(results).allMatch(result -> result.isAcknowledged() && result.attemptCount() == 1);
    assertThat(network.getOpenedConnectionCount()).isLessThan(10);
    assertThat(network.maxUplinkQueueNanos).isLessThan(3 * roundTripMs * 1_000_000);
  }

  @Test
  void uploadsAnEntryThatTakesLongerThanEverySilenceTimeout() {
    network.oneWayNanos = 300_000_000;
    network.uplinkNanosPerByte = 125_000;

    assertThat(network.awaitResult(appendText(client, 1, "p".repeat(1 << 20))).attemptCount())
        .isEqualTo(1);
  }

  /** A follower takes a report without that flag for an unreachable head. */
  @Test
  void reportsTheWaitOfATwiceRestartedUploadAsQueued() {
    assertThat(listReportsOfUpload(/* headChangeCount= */ 2, /* uploadMs= */ 7_000))
        .isNotEmpty()
        .allMatch(Request.ReportLateAppend::isQueued);
  }

  /** To the client, these uploads equal those on a path that drops large packets. */
  @Test
  void reportsTheSecondHeadOfAnUploadAsUnreachable() {
    assertThat(listReportsOfUpload(/* headChangeCount= */ 1, /* uploadMs= */ 7_000))
        .anyMatch(report -> !report.isQueued() && report.waitedMs() < 1_000);
  }

  @Test
  void reportsALaterHeadOfAnEndlessUploadAsUnreachable() {
    assertThat(listReportsOfUpload(/* headChangeCount= */ 2, /* uploadMs= */ 15_000))
        .anyMatch(report -> !report.isQueued());
  }

  /** Returns the reports about the last head while the client is connected to it. */
  private List<Request.ReportLateAppend> listReportsOfUpload(int headChangeCount, int uploadMs) {
    network.awaitResult(appendText(client, 0, "p"));
    // A narrow uplink of this network would also hold back the reports.
    cluster.stallChain();
    var result = appendText(client, 1, "p".repeat(1_000_000));
    for (int index = 1; index <= headChangeCount; index++) {
      network.scheduler.advanceMillis(500);
      var members = new ArrayList<>(cluster.getMembers());
      Collections.rotate(members, -1);
      cluster.startEpoch(members, /* keepsUncommitted= */ false);
      cluster.stallChain();
    }
    network.scheduler.advanceMillis(1);
    cluster.received.clear();
    network.scheduler.advanceMillis(uploadMs);
    cluster.startEpoch(cluster.getMembers(), /* keepsUncommitted= */ true);

    network.awaitResult(result).getOffsetOrThrow();
    return cluster.received.stream()
        .map(received -> received.request())
        .filter(Request.ReportLateAppend.class::isInstance)
        .map(Request.ReportLateAppend.class::cast)
        .filter(
            report ->
                report.isConnected() && report.headAddress().equals(cluster.getMembers().get(0)))
        .toList();
  }

  @Test
  void keepsTheWindowOfARelayedSenderOnlyBetweenCloseBatches() {
    network.oneWayNanos = 5_000_000;
    relayBatch(0);
    assertThat(relayBatch(1000)).as("one round trip").isLessThan(20);

    network.scheduler.advanceMillis(3000);

    assertThat(relayBatch(2000)).as("slow start").isGreaterThanOrEqualTo(30);
  }

  /** Returns the simulated milliseconds for 1 MB of another client id. */
  private long relayBatch(int firstRequestId) {
    var results = new ArrayList<CompletableFuture<AppendResult>>();
    for (int id = firstRequestId; id < firstRequestId + 1000; id++) {
      var result = new CompletableFuture<AppendResult>();
      results.add(result);
      client.submitAppend(
          new AppendSubmission(
              "scanner",
              LOG,
              EntryFormat.encodeEntry("scanner".getBytes(UTF_8), id, new byte[1000]),
              result::complete,
              result,
              client.getLastSeenFailure(true),
              null,
              requestId -> true,
              null));
    }
    long durationMs = network.awaitAll(results);
    assertThat(results).allMatch(result -> result.join().isAcknowledged());
    return durationMs;
  }

  @Test
  void fillsAFastLinkWithALongRoundTrip() {
    network.oneWayNanos = 20_000_000;
    network.uplinkNanosPerByte = 80;

    // The payloads alone take 4 s at 100 Mbit/s.
    assertThat(network.awaitAll(appendEvents(50_000))).isLessThan(5000);
    assertThat(network.maxUplinkQueueNanos).isLessThan(150_000_000);
  }

  @Test
  void probesWithOneAppendWhileTheDisksAreFull() {
    cluster.script =
        request ->
            request instanceof Request.Append
                ? FakeCluster.refuseRequest(request, ErrorCode.DISK_FULL)
                : null;
    var results = appendEvents(500);
    network.scheduler.advanceMillis(60_000);

    assertThat(cluster.countRequests(Request.Append.class))
        .as("one window, then probes")
        .isLessThan(128 + 368);
    assertThat(cluster.countRequests(Request.ReportLateAppend.class)).isZero();
    cluster.script = request -> null;
    assertThat(network.awaitAll(results)).isLessThan(300);
    assertThat(network.getLog().getRequestIds()).hasSize(500).isSorted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitsTheRetriesOfManyStreamsTogether(boolean changesHead) {
    int streamCount = 1000;
    cluster.script =
        request ->
            request instanceof Request.Append
                ? FakeCluster.refuseRequest(request, ErrorCode.OVERLOADED)
                : null;
    var results = new ArrayList<AppendResult>();
    for (int index = 0; index < streamCount; index++) {
      String clientId = "scanner-" + index;
      byte[] entry = EntryFormat.encodeEntry(clientId.getBytes(UTF_8), 1, new byte[10]);
      client.submitAppend(
          new AppendSubmission(
              clientId,
              LOG,
              entry,
              results::add,
              null,
              client.getLastSeenFailure(true),
              null,
              id -> true,
              null));
    }
    network.scheduler.advanceMillis(10_000);

    assertThat(cluster.countRequests(Request.Append.class))
        .as("first attempts, and ten retries a second")
        .isBetween(streamCount + 100L, streamCount + 150L);
    assertThat(cluster.countRequests(Request.ReportLateAppend.class)).isZero();
    cluster.script = request -> null;
    if (changesHead) {
      cluster.startEpoch(List.of(SimulatedNetwork.MIDDLE, SimulatedNetwork.TAIL), true);
    }
    assertThat(network.scheduler.runUntil(() -> results.size() == streamCount)).isLessThan(300);
    assertThat(results).allMatch(AppendResult::isAcknowledged);
  }

  @Test
  void resendsOnlyItsWindowOfABacklogAndOnlyOnce() {
    cluster.stallChain();
    var results = appendEvents(5000);
    network.scheduler.advanceMillis(1000);
    network.crashNode(HEAD);
    cluster.startEpoch(List.of(MIDDLE, TAIL), false);
    network.awaitAll(results);

    assertThat(group.getResendCount()).isBetween(1L, 128L);
    assertThat(network.getLog().getRequestIds()).hasSize(5000).isSorted();
  }

  @Test
  void resendsItsWindowOnceThroughSeveralLostConnections() {
    cluster.stallChain();
    var results = appendEvents(100);
    for (int lossCount = 0; lossCount < 5; lossCount++) {
      network.scheduler.advanceMillis(1100);
      network.resetConnections(HEAD);
    }
    network.scheduler.advanceMillis(1100);
    cluster.startEpoch(cluster.getMembers(), true);

    assertThat(network.awaitAll(results)).as("one more round trip").isLessThan(3);
    assertThat(group.getResendCount())
        .as("the window, four probes, and the rest behind the last probe")
        .isEqualTo(100 + 4 + 99);
    assertThat(network.getLog().getRequestIds()).hasSize(100).isSorted();
  }

  @Test
  void holdsAppendsBehindALateOneAndSendsThemTogether() {
    network.awaitAll(appendEvents(1));
    cluster.stallChain();
    var results = new ArrayList<>(List.of(appendText(client, 1, PAYLOAD)));
    for (int requestId = 2; requestId < 10; requestId++) {
      network.scheduler.advanceMillis(120);
      results.add(appendText(client, requestId, PAYLOAD));
    }
    assertThat(cluster.countRequests(Request.Append.class)).isEqualTo(2);

    cluster.startEpoch(cluster.getMembers(), true);

    assertThat(network.awaitAll(results)).as("one more round trip").isLessThan(3);
  }

  @Test
  void shrinksToOneEfficientWriteUnderOverloadAndRecovers() {
    network.awaitAll(appendEvents(1));
    cluster.stallChain();
    var results = appendEvents(5000);
    for (int commitCount = 0; commitCount < 6; commitCount++) {
      network.scheduler.advanceMillis(1000);
      cluster.received.clear();
      cluster.startEpoch(cluster.getMembers(), true);
      cluster.stallChain();
    }
    network.scheduler.advanceMillis(1000);
    assertThat(cluster.countRequests(Request.Append.class)).isEqualTo(16);

    cluster.startEpoch(cluster.getMembers(), true);

    assertThat(network.awaitAll(results)).isLessThan(15);
  }

  @Test
  void opensTheWindowForAChainWhoseCommitsAreSlow() {
    cluster.stallChain();
    var results = appendEvents(5000);
    for (int commitCount = 0; commitCount < 10; commitCount++) {
      network.scheduler.advanceMillis(300);
      cluster.startEpoch(cluster.getMembers(), true);
      cluster.stallChain();
    }

    assertThat(results).allMatch(CompletableFuture::isDone);
  }

  @Test
  void connectsOnlyToTheHeadAndItsSuccessorWhenLateAfterAReconnection() {
    network.awaitAll(appendEvents(1));
    network.scheduler.advanceMillis(6000);
    int connectionCount = network.getOpenedConnectionCount();
    client.dropConnections();
    cluster.stallChain();
    var result = appendText(client, 1, PAYLOAD);
    network.scheduler.advanceMillis(350);

    assertThat(result).isNotDone();
    assertThat(network.getOpenedConnectionCount()).isEqualTo(connectionCount + 2);
  }
}
