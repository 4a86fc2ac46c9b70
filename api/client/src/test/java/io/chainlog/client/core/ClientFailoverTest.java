package io.chainlog.client.core;

import static io.chainlog.client.testing.FakeCluster.refuseRequest;
import static io.chainlog.client.testing.SimulatedNetwork.HEAD;
import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static io.chainlog.client.testing.SimulatedNetwork.MIDDLE;
import static io.chainlog.client.testing.SimulatedNetwork.TAIL;
import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static io.chainlog.client.testing.SimulatedNetwork.createOptions;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.AppendResult;
import io.chainlog.client.AppendResult.Status;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.LogRange;
import io.chainlog.client.NewEntry;
import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientFailoverTest {
  private final SimulatedNetwork network = new SimulatedNetwork();
  private final FakeCluster cluster = network.cluster;
  private final ClientGroup group = network.createGroup(createOptions(), 1);
  private final ClientCore client = group.createClient("truck", "");

  @BeforeEach
  void connectClient() {
    network.awaitResult(appendText(client, 0, "first"));
  }

  private CompletableFuture<AppendResult> appendToStalledChain() {
    cluster.stallChain();
    var result = appendText(client, 1, "second");
    network.scheduler.advanceMillis(2);
    return result;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsTheNewHeadAfterACrashAndAppendsOnce(boolean entrySurvives) {
    var result = appendToStalledChain();
    network.crashNode(HEAD);
    network.scheduler.advanceMillis(20);
    cluster.startEpoch(List.of(MIDDLE, TAIL), entrySurvives);

    assertThat(network.scheduler.runUntil(result::isDone)).isLessThan(15);
    assertThat(result.join().offset()).isEqualTo(1);
    assertThat(network.getLog().getPayloads()).containsExactly("first", "second");
  }

  @Test
  void findsTheNewHeadWhenTheOldOneFallsSilent() {
    var result = appendToStalledChain();
    network.silentAddresses.add(HEAD);
    network.scheduler.advanceMillis(120);
    cluster.startEpoch(List.of(MIDDLE, TAIL), false);

    assertThat(network.scheduler.runUntil(result::isDone)).isLessThan(20);
    assertThat(result.join().isAcknowledged()).isTrue();
  }

  @Test
  void followsAPlannedHandoverWithoutAnyDelay() {
    var result = appendToStalledChain();
    cluster.startEpoch(List.of(MIDDLE, TAIL), true);

    assertThat(network.scheduler.runUntil(result::isDone)).isLessThan(4);
  }

  @Test
  void connectsToTheCurrentSuccessorBeforeAnAnnouncedStopAndKeepsTheOrder() {
    cluster.startEpoch(List.of(HEAD, TAIL, MIDDLE), true);
    network.announceStop(HEAD);
    var results = List.of(appendToStalledChain(), appendText(client, 2, "third"));
    network.scheduler.advanceMillis(5);
    int connectionCount = network.getOpenedConnectionCount();
    assertThat(group.getResendCount()).isZero();

    cluster.startEpoch(List.of(TAIL, MIDDLE), false);
    network.awaitAll(results);

    assertThat(network.getOpenedConnectionCount()).isEqualTo(connectionCount);
    assertThat(network.getLog().getPayloads()).containsExactly("first", "second", "third");
  }

  @Test
  void resendsNothingWhenAMiddleMemberFails() {
    var result = appendToStalledChain();
    network.crashNode(MIDDLE);
    network.scheduler.advanceMillis(20_000);
    cluster.startEpoch(List.of(HEAD, TAIL), true);

    assertThat(network.awaitResult(result).attemptCount()).isEqualTo(1);
    assertThat(group.getResendCount()).isZero();
  }

  @Test
  void connectsToANewAddressWithoutWaitingForATimer() {
    var result = appendText(network.createClient(createOptions()), 1, "second");

    assertThat(network.scheduler.runUntil(result::isDone)).as("four round trips").isEqualTo(4);
  }

  @Test
  void reportsALateAppendOverALongLinkWithinTwoRoundTrips() {
    network.oneWayNanos = 20_000_000;
    ClientCore distantClient = network.createClient(createOptions());
    network.awaitResult(appendText(distantClient, 0, "first"));
    network.scheduler.advanceMillis(12_000);
    cluster.stallChain();

    var lateResult = appendText(distantClient, 1, "second");

    assertThat(
            network.scheduler.runUntil(
                () -> cluster.countRequests(Request.ReportLateAppend.class) > 0))
        .isBetween(60L, 100L);
    assertThat(lateResult).isNotDone();
  }

  @Test
  void reportsNoLatenessWhileTheHeadAcknowledgesOtherClients() {
    network.scheduler.advanceMillis(6000);
    ClientCore otherClient = group.createClient("van", "");
    var lateResult = appendToStalledChain();
    cluster.script =
        request ->
            request instanceof Request.Append
                ? new Response.Acknowledged(request.correlationId(), 0, 2)
                : null;
    for (int appendIndex = 0; appendIndex < 20; appendIndex++) {
      network.awaitResult(appendText(otherClient, 0, "third"));
      network.scheduler.advanceMillis(10);
    }

    assertThat(lateResult).isNotDone();
    assertThat(cluster.countRequests(Request.ReportLateAppend.class)).isZero();
    network.scheduler.advanceMillis(50);
    assertThat(cluster.countRequests(Request.ReportLateAppend.class)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsOverManyDevicesWithoutAHandshakeOrAQuery(boolean isSilent) {
    var devices =
        IntStream.range(0, 500)
            .mapToObj(
                index ->
                    network.createGroup(createOptions(), index).createClient("truck-" + index, ""))
            .toList();
    network.awaitAll(devices.stream().map(device -> appendText(device, 0, "p")).toList());
    network.scheduler.advanceMillis(11_000);
    int connectionCount = network.getOpenedConnectionCount();
    cluster.stallChain();
    var results = devices.stream().map(device -> appendText(device, 1, "p")).toList();
    network.scheduler.advanceMillis(2);
    cluster.received.clear();
    if (isSilent) {
      network.silentAddresses.add(HEAD);
    } else {
      network.crashNode(HEAD);
    }
    network.scheduler.advanceMillis(isSilent ? 180 : 30);
    cluster.startEpoch(List.of(MIDDLE, TAIL), false);

    assertThat(network.awaitAll(results)).isLessThanOrEqualTo(2);
    assertThat(network.getOpenedConnectionCount()).isEqualTo(connectionCount);
    assertThat(cluster.countRequests(Request.ReportLateAppend.class))
        .isEqualTo(isSilent ? 1500 : 500);
    assertThat(cluster.received)
        .hasSize(isSilent ? 2000 : 1000)
        .allMatch(item -> item.address().equals(MIDDLE));
  }

  @Test
  void needsNoHandshakeWhenTheNewHeadFailsAtOnce() {
    network.scheduler.advanceMillis(11_000);
    int connectionCount = network.getOpenedConnectionCount();
    cluster.startEpoch(List.of(MIDDLE, TAIL), true);
    network.scheduler.advanceMillis(5);
    network.silentAddresses.addAll(List.of(HEAD, MIDDLE));
    cluster.startEpoch(List.of(TAIL, "x:1"), true);
    var result = appendText(client, 1, "second");

    assertThat(network.scheduler.runUntil(result::isDone)).isLessThan(130);
    assertThat(network.getOpenedConnectionCount()).isEqualTo(connectionCount);
  }

  @Test
  void followsReplacementsOfItsBootstrapNodesWithoutALateAppend() {
    network.scheduler.advanceMillis(6000);
    network.silentAddresses.addAll(List.of(MIDDLE, TAIL));
    cluster.startEpoch(List.of(HEAD, "x:1", "y:1"), true);
    network.scheduler.advanceMillis(100);
    network.crashNode(HEAD);
    cluster.startEpoch(List.of("x:1", "y:1"), true);

    assertThat(network.awaitResult(appendText(client, 1, "second")).offset()).isEqualTo(1);
  }

  @Test
  void findsTheNewHeadWhenTheOldOneAndItsSuccessorFallSilent() {
    network.scheduler.advanceMillis(6000);
    network.silentAddresses.addAll(List.of(HEAD, MIDDLE));
    cluster.startEpoch(List.of(TAIL, "x:1"), true);
    var result = appendText(client, 1, "second");

    assertThat(network.scheduler.runUntil(result::isDone)).isLessThan(1100);
    assertThat(result.join().offset()).isEqualTo(1);
  }

  @Test
  void opensNoFurtherConnectionToANodeNearItsLimit() {
    cluster.script =
        request ->
            request instanceof Request.WatchRoute
                ? refuseRequest(request, ErrorCode.TOO_MANY_CONNECTIONS)
                : null;
    int connectionCount = network.getOpenedConnectionCount();
    network.scheduler.advanceMillis(25_000);

    assertThat(network.awaitResult(appendText(client, 1, "second")).offset()).isEqualTo(1);
    assertThat(network.getOpenedConnectionCount()).isEqualTo(connectionCount + 2);
  }

  @Test
  void replacesASilentConnectionToAHealthyHead() {
    network.silentAddresses.add(HEAD);
    var result = appendText(client, 1, "second");
    network.scheduler.advanceMillis(10);
    network.silentAddresses.clear();

    assertThat(network.scheduler.runUntil(result::isDone)).isBetween(2900L, 3400L);
    assertThat(result.join().offset()).isEqualTo(1);
  }

  @Test
  void connectsAgainLongBeforeTcpRepeatsALostSyn() {
    network.silentAddresses.add(HEAD);
    var result = appendText(group.createClient("other", ""), 1, "second");
    network.scheduler.advanceMillis(10);
    network.silentAddresses.clear();

    assertThat(network.scheduler.runUntil(result::isDone)).isBetween(80L, 120L);
    assertThat(result.join().attemptCount()).isEqualTo(1);
  }

  @Test
  void findsALogWhoseMembersWereAllReplaced() {
    ClientCore truck = network.createClient(ClientOptions.builder(HEAD + ",spare:1"));
    network.awaitResult(appendText(truck, 1, "second"));
    cluster.getMembers().forEach(network::crashNode);
    cluster.startEpoch(List.of("x:1", "y:1"), true);

    assertThat(network.awaitResult(appendText(truck, 2, "third")).offset()).isEqualTo(2);
  }

  @Test
  void sendsNothingToANodeOfAnotherCluster() {
    cluster.clusterIds.put(HEAD, 8L);
    network.resetConnections(HEAD);
    network.scheduler.advanceMillis(5);
    cluster.received.clear();

    AppendResult result = network.awaitResult(appendText(client, 1, "second"));

    assertThat(result.status()).isEqualTo(Status.REFUSED);
    assertThat(result.message()).contains("node-a:1 at a:1", "clusterId=8, expected clusterId=7");
    assertThat(cluster.countRequests(Request.Append.class)).isZero();
  }

  @Test
  void namesTheUnreachableAddressAndBacksOff() {
    network.crashNode(HEAD);
    network.scheduler.advanceMillis(5);

    AppendResult result = network.awaitResult(appendText(client, 1, "second"));

    assertThat(result.message()).contains("parcels/0", "node-a:1 at a:1", "connection reset");
    assertThat(network.getOpenedConnectionCount()).isLessThan(400);
  }

  @Test
  void failsAtOnceWhenTheCredentialIsRejected() {
    cluster.script =
        request ->
            request instanceof Request.Hello hello && hello.credential().equals("bad")
                ? refuseRequest(request, ErrorCode.UNAUTHENTICATED)
                : null;
    var result = appendText(group.createClient("other", "bad"), 1, "p");

    assertThat(network.scheduler.runUntil(result::isDone)).isLessThan(5);
    assertThat(result.join().errorCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void asksAnotherMemberWhenAQueryIsLate() {
    network.silentAddresses.add(HEAD);
    var range = client.getOffsetRange(LOG);

    assertThat(network.scheduler.runUntil(range::isDone)).isBetween(50L, 250L);
    assertThat(range.join()).isEqualTo(new LogRange(0, 1));
  }

  @Test
  void neverRepeatsAnAdminRequestThatMayHaveBeenExecuted() {
    cluster.script =
        request -> {
          if (request instanceof Request.Admin) {
            network.resetConnections(HEAD);
          }
          return null;
        };

    assertThatThrownBy(() -> network.awaitResult(client.sendAdminRequest("{}")))
        .hasMessageContaining("may have been executed");
    assertThat(cluster.countRequests(Request.Admin.class)).isEqualTo(1);
  }

  @Test
  void resendsAdminRequestThroughAnotherNode() {
    ClientCore operator = network.createClient(ClientOptions.builder(HEAD + "," + TAIL));
    network.awaitResult(operator.sendAdminRequest("{}"));
    network.awaitResult(operator.resendAdminRequest("{}"));

    assertThat(network.cluster.received)
        .filteredOn(item -> item.request() instanceof Request.Admin)
        .extracting(FakeCluster.Received::address)
        .containsExactlyInAnyOrder(HEAD, TAIL);
  }

  @Test
  void sendsAdminRequestThroughAnotherNodeAfterTimeout() {
    ClientCore operator = network.createClient(ClientOptions.builder(HEAD + "," + TAIL));
    // The node stays responsive, and never answers the admin request.
    cluster.script = request -> request instanceof Request.Admin ? new Response.Pong(-1) : null;
    assertThatThrownBy(() -> network.awaitResult(operator.sendAdminRequest("{}")))
        .hasMessageContaining("timed out");
    cluster.script = request -> null;
    network.awaitResult(operator.sendAdminRequest("{}"));

    assertThat(cluster.received)
        .filteredOn(item -> item.request() instanceof Request.Admin)
        .extracting(FakeCluster.Received::address)
        .containsExactlyInAnyOrder(HEAD, TAIL);
  }

  @Test
  void refusesBootstrapAddressesOfTwoClusters() {
    cluster.clusterIds.put("other:1", 8L);
    cluster.received.clear();
    ClientCore mixed = network.createClient(ClientOptions.builder(HEAD + ",other:1," + TAIL));

    assertThat(network.awaitResult(appendText(mixed, 1, "p")).message())
        .contains("two clusters", "other:1", "clusterId=8");
    assertThatThrownBy(() -> network.awaitResult(mixed.sendAdminRequest("{}")))
        .hasMessageContaining("two clusters");
    assertThat(
            cluster.countRequests(Request.Append.class)
                + cluster.countRequests(Request.Admin.class))
        .isZero();
  }

  @Test
  void startsAlthoughABootstrapAddressIsSilent() {
    network.silentAddresses.add("silent:1");
    var result =
        appendText(network.createClient(ClientOptions.builder("silent:1," + TAIL)), 1, "p");

    assertThat(network.scheduler.runUntil(result::isDone)).isLessThan(150);
    assertThat(result.join().isAcknowledged()).isTrue();
  }

  /** The first connect lasts as long as the outage, and is the only sample of the round trip. */
  @Test
  void startsAfterAnOutageAlthoughABootstrapAddressIsSilent() {
    network.silentAddresses.add("silent:1");
    network.startOutage(1_900_000_000);
    ClientCore client = network.createClient(ClientOptions.builder("silent:1," + TAIL));

    var range = client.getOffsetRange(LOG);

    assertThat(network.scheduler.runUntil(range::isDone)).isLessThan(8_000);
    assertThat(range).isCompleted();
  }

  @Test
  void reconnectsWithARenewedCredentialWhenTheOldOneExpires(@TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("credential"), "\uFEFFold\r\n");
    ClientCore truck =
        network.createGroup(createOptions().setCredentialFile(file), 1).createClient("van", null);
    network.awaitResult(appendText(truck, 1, "p"));
    cluster.received.clear();
    Files.writeString(file, "\uFEFFrenewed\r\n\r\n");
    cluster.script =
        request ->
            cluster.countRequests(Request.Hello.class) == 0
                    || (request instanceof Request.Hello hello
                        && !hello.credential().equals("renewed"))
                ? new Response.Refused(0, ErrorCode.UNAUTHENTICATED, "expired", null)
                : null;

    assertThat(network.awaitResult(appendText(truck, 2, "p")).offset()).isEqualTo(2);
  }

  @Test
  void repeatsAGroupWhoseOutcomeIsUnknown() {
    cluster.script =
        request ->
            request instanceof Request.AppendGroup group
                    && cluster.countRequests(Request.AppendGroup.class) == 1
                ? new Response.OutcomeUnknown(
                    group.correlationId(), new LogRoute(group.logId(), 1, cluster.getMembers()))
                : null;
    byte[] entry =
        NewEntry.of(LOG, new byte[1]).withRequestId(1).encodeEntry("truck".getBytes(UTF_8));

    assertThat(
            network.awaitResult(
                client.appendGroup(LOG, 0, Request.AppendGroup.NO_LIMIT, entry, null)))
        .isEqualTo(1);
    assertThat(cluster.countRequests(Request.AppendGroup.class)).isEqualTo(2);
  }

  @Test
  void boundsRouteRequestsOfLateClients() {
    cluster.stallChain();
    var results =
        IntStream.range(0, 500)
            .mapToObj(index -> appendText(group.createClient("truck-" + index, ""), 0, "p"))
            .toList();
    network.scheduler.advanceMillis(200);
    cluster.startEpoch(List.of(HEAD, TAIL), true);
    network.awaitAll(results);

    assertThat(cluster.countRequests(Request.GetRoute.class)).isZero();
    assertThat(cluster.countRequests(Request.WatchRoute.class))
        .as("at most one poll per client and epoch")
        .isBetween(5L, 1000L);
    assertThat(cluster.countRequests(Request.ReportLateAppend.class)).isBetween(5L, 1000L);
    assertThat(cluster.countRequests(Request.GetTopic.class)).isEqualTo(1);
  }
}
