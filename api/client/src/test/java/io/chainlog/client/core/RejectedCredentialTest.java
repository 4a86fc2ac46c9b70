package io.chainlog.client.core;

import static io.chainlog.client.testing.FakeCluster.refuseRequest;
import static io.chainlog.client.testing.SimulatedNetwork.HEAD;
import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static io.chainlog.client.testing.SimulatedNetwork.MIDDLE;
import static io.chainlog.client.testing.SimulatedNetwork.TAIL;
import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.LogEntry;
import io.chainlog.client.StartPosition;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A credential that only some members reject is a fault of theirs, such as outdated keys. */
class RejectedCredentialTest {
  private final SimulatedNetwork network = new SimulatedNetwork();
  private final FakeCluster cluster = network.cluster;

  @Test
  void reportsTheHeadAndWaitsForAnotherOne() {
    rejectCredentialAt(Set.of(HEAD));
    var result = appendText(createClient(TAIL), 1, "scanned");
    network.scheduler.schedule(
        2_000_000_000L, () -> cluster.startEpoch(List.of(MIDDLE, TAIL), true));

    assertThat(network.awaitResult(result).getOffsetOrThrow()).isZero();
    assertThat(cluster.countRequests(Request.ReportLateAppend.class)).isGreaterThan(1);
    assertThat(cluster.received)
        .anyMatch(
            received ->
                received.request() instanceof Request.ReportLateAppend report
                    && report.isRejected());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void reportsNoHeadIfOnlyAMinorityAcceptsTheCredential(int chainLength) {
    cluster.startEpoch(List.of(HEAD, MIDDLE, TAIL).subList(0, chainLength), true);
    rejectCredentialAt(Set.of(HEAD, TAIL));
    ClientCore client = createClient(MIDDLE + "," + TAIL);

    var result = appendText(client, 1, "scanned");
    network.scheduler.advanceMillis(10_000);

    assertThat(result).isNotDone();
    assertThat(cluster.countRequests(Request.ReportLateAppend.class)).isZero();
  }

  @Test
  void reportsTheHeadThatRejectsTheSenderOfAGroup() {
    rejectCredentialAt(Set.of(HEAD));
    var offset = appendGroup(createClient(TAIL), 1);
    network.scheduler.schedule(
        2_000_000_000L, () -> cluster.startEpoch(List.of(MIDDLE, TAIL), true));

    assertThat(network.awaitResult(offset)).isZero();
    assertThat(cluster.received)
        .filteredOn(
            received ->
                received.request() instanceof Request.ReportLateAppend report
                    && report.isRejected())
        .hasSizeGreaterThan(1);
  }

  @Test
  void failsAGroupWhoseSenderEveryMemberRejects() {
    ClientCore client = createClient(TAIL);
    network.awaitResult(appendGroup(client, 1));
    rejectCredentialAt(Set.of(HEAD, MIDDLE, TAIL));
    List.of(HEAD, MIDDLE, TAIL).forEach(network::resetConnections);

    var code =
        appendGroup(client, 2)
            .handle((offset, failure) -> ChainlogException.findErrorCode(failure));
    assertThat(network.awaitResult(code)).isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  private static CompletableFuture<Long> appendGroup(ClientCore client, long requestId) {
    byte[] entry = EntryFormat.encodeEntry(new byte[] {'a'}, requestId, new byte[1]);
    return client.appendGroup(
        LOG, Request.NO_REQUEST_ID, Request.AppendGroup.NO_LIMIT, entry, null);
  }

  @Test
  void reportsOnlyLatenessIfAStoppedMemberLeavesATie() {
    network.crashNode(TAIL);
    rejectCredentialAt(Set.of(HEAD));

    var result = appendText(createClient(MIDDLE), 1, "scanned");
    network.scheduler.advanceMillis(10_000);

    assertThat(result).isNotDone();
    assertThat(cluster.countRequests(Request.ReportLateAppend.class)).isPositive();
    assertThat(cluster.received)
        .noneMatch(
            received ->
                received.request() instanceof Request.ReportLateAppend report
                    && report.isRejected());
  }

  @Test
  void doesNotCountAClosedConnectionAsARejection() {
    ClientCore client = createClient(TAIL);
    long requestId = 1;
    for (List<String> chain : List.of(List.of(TAIL, HEAD), List.of(HEAD, TAIL))) {
      cluster.startEpoch(chain, true);
      network.awaitResult(appendText(client, requestId++, "scanned")).getOffsetOrThrow();
    }
    rejectCredentialAt(Set.of(HEAD));
    network.resetConnections(HEAD);
    network.resetConnections(TAIL);
    network.silentAddresses.add(TAIL);
    network.scheduler.schedule(
        100_000_000L,
        () -> {
          network.silentAddresses.clear();
          cluster.startEpoch(List.of(TAIL), true);
        });

    assertThat(network.awaitResult(appendText(client, requestId, "scanned")).getOffsetOrThrow())
        .isEqualTo(2);
  }

  @Test
  void doesNotCountTheRejectionsOfAnEarlierCredential(@TempDir Path directory) throws IOException {
    Path credentialFile = Files.writeString(directory.resolve("token"), "old");
    ClientCore client =
        network
            .createGroup(ClientOptions.builder(TAIL).setCredentialFile(credentialFile), 1)
            .createClient("truck", null);
    cluster.startEpoch(List.of(HEAD, TAIL), true);
    network.awaitResult(appendText(client, 1, "scanned")).getOffsetOrThrow();
    rejectCredentialAt("old", Set.of(HEAD, TAIL));
    network.resetConnections(HEAD);
    network.resetConnections(TAIL);
    assertThat(network.awaitResult(appendText(client, 2, "scanned")).errorCode())
        .isEqualTo(ErrorCode.UNAUTHENTICATED);

    Files.writeString(credentialFile, "new");
    rejectCredentialAt(Set.of(HEAD));
    waitForBackoff();
    network.scheduler.schedule(100_000_000L, () -> cluster.startEpoch(List.of(TAIL), true));

    assertThat(network.awaitResult(appendText(client, 3, "scanned")).getOffsetOrThrow()).isOne();
  }

  @Test
  void looksUpATopicWithTheRenewedCredential(@TempDir Path directory) throws IOException {
    Path credentialFile = Files.writeString(directory.resolve("token"), "old");
    ClientCore client =
        network
            .createGroup(ClientOptions.builder(TAIL).setCredentialFile(credentialFile), 1)
            .createClient("truck", null);
    Files.writeString(credentialFile, "new");
    rejectCredentialAt("old", Set.of(HEAD, MIDDLE, TAIL));

    assertThat(network.awaitResult(appendText(client, 1, "scanned")).getOffsetOrThrow()).isZero();
  }

  @Test
  void failsAtOnceIfEveryMemberRejectsIt() {
    rejectCredentialAt(Set.of(HEAD, MIDDLE, TAIL));
    var result = appendText(createClient(TAIL), 1, "scanned");

    assertThat(network.awaitAll(List.of(result))).isLessThan(20);
    assertThat(result.join().errorCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void subscribesAtAMemberThatAcceptsIt() {
    network.awaitResult(appendText(createClient(TAIL), 1, "scanned"));
    rejectCredentialAt(Set.of(MIDDLE, TAIL));

    assertThat(network.awaitResult(readFirstOffset())).isZero();
  }

  @Test
  void endsASubscriptionIfEveryMemberRejectsIt() {
    network.awaitResult(appendText(createClient(TAIL), 1, "scanned"));
    rejectCredentialAt(Set.of(HEAD, MIDDLE, TAIL));

    Throwable failure = network.awaitResult(readFirstOffset().handle((offset, error) -> error));

    assertThat(failure).hasMessageContaining("UNAUTHENTICATED");
  }

  private void waitForBackoff() {
    var elapsed = new CompletableFuture<Boolean>();
    network.scheduler.schedule(100_000_000L, () -> elapsed.complete(true));
    network.awaitResult(elapsed);
  }

  private CompletableFuture<Long> readFirstOffset() {
    var offset = new CompletableFuture<Long>();
    createClient(HEAD)
        .subscribe(
            LOG,
            StartPosition.atOffset(0),
            new SubscriptionListener() {
              @Override
              public void handleEntry(LogEntry entry) {
                offset.complete(entry.getOffset());
              }

              @Override
              public void handleError(ChainlogException failure) {
                offset.completeExceptionally(failure);
              }
            });
    return offset;
  }

  @Test
  void asksAnotherBootstrapNodeAfterOneOfAnEarlierRelease() {
    // In one of the two orders, the client starts at the outdated node.
    for (int attempt = 0; attempt < 2; attempt++) {
      cluster.script =
          request ->
              cluster.received.get(cluster.received.size() - 1).address().equals(MIDDLE)
                  ? refuseRequest(request, ErrorCode.UNSUPPORTED_VERSION)
                  : null;
      ClientCore client =
          createClient(attempt % 2 == 0 ? MIDDLE + "," + HEAD : HEAD + "," + MIDDLE);

      assertThat(network.awaitResult(client.getRoutes(LOG.topic()))).isNotEmpty();
    }
  }

  @Test
  void connectsAgainWithoutTheOptionsThatANodeRefuses() {
    cluster.script =
        request ->
            request instanceof Request.Hello hello
                    && !hello.options().equals(ProtocolOptions.RELEASE_1_1)
                ? refuseRequest(request, ErrorCode.UNSUPPORTED_VERSION)
                : null;

    assertThat(network.awaitResult(createClient(HEAD).getRoutes(LOG.topic()))).isNotEmpty();
  }

  private ClientCore createClient(String bootstrap) {
    return network.createGroup(ClientOptions.builder(bootstrap), 1).createClient("truck", "new");
  }

  private void rejectCredentialAt(Set<String> addresses) {
    rejectCredentialAt("new", addresses);
  }

  private void rejectCredentialAt(String credential, Set<String> addresses) {
    cluster.script =
        request ->
            request instanceof Request.Hello hello
                    && hello.credential().equals(credential)
                    && addresses.contains(
                        cluster.received.get(cluster.received.size() - 1).address())
                ? refuseRequest(request, ErrorCode.UNAUTHENTICATED)
                : null;
  }

  @Test
  void usesACorrectedCredentialAfterADenial(@TempDir Path directory) throws IOException {
    Path credentialFile = Files.writeString(directory.resolve("token"), "wrong");
    ClientCore client =
        network
            .createGroup(ClientOptions.builder(TAIL).setCredentialFile(credentialFile), 1)
            .createClient("truck", null);
    var credentialsByAddress = new HashMap<String, String>();
    cluster.script =
        request -> {
          if (request instanceof Request.Hello hello) {
            credentialsByAddress.put(
                cluster.received.get(cluster.received.size() - 1).address(), hello.credential());
          }
          return request instanceof Request.Append && "wrong".equals(credentialsByAddress.get(HEAD))
              ? refuseRequest(request, ErrorCode.PERMISSION_DENIED)
              : null;
        };
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(network.awaitResult(appendText(client, 1, "scanned")).errorCode())
          .isEqualTo(ErrorCode.PERMISSION_DENIED);
    }
    assertThat(cluster.received)
        .filteredOn(item -> item.address().equals(HEAD) && item.request() instanceof Request.Hello)
        .hasSize(1);

    Files.writeString(credentialFile, "corrected");

    assertThat(network.awaitResult(appendText(client, 1, "scanned")).getOffsetOrThrow()).isZero();
  }
}
