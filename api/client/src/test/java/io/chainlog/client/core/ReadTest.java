package io.chainlog.client.core;

import static io.chainlog.client.testing.SimulatedNetwork.HEAD;
import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static io.chainlog.client.testing.SimulatedNetwork.MIDDLE;
import static io.chainlog.client.testing.SimulatedNetwork.TAIL;
import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static io.chainlog.client.testing.SimulatedNetwork.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.ReadResult;
import io.chainlog.client.StartPosition;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadTest {
  private final SimulatedNetwork network = new SimulatedNetwork();
  private final FakeCluster cluster = network.cluster;
  private final ClientCore writer = network.createClient(createOptions());
  private ClientCore reader =
      network.createClient(createOptions().setSubscriptionCreditBytes(1000));
  private final List<Long> offsets = new ArrayList<>();
  private final CompletableFuture<ChainlogException> error = new CompletableFuture<>();
  private long nextRequestId;
  private Runnable afterEntry = () -> {};

  private void appendEntries(int entryCount) {
    network.awaitAll(
        IntStream.range(0, entryCount)
            .mapToObj(index -> appendText(writer, nextRequestId++, "p"))
            .toList());
  }

  private Subscription subscribeAt(StartPosition start) {
    return reader.subscribe(
        LOG,
        start,
        new SubscriptionListener() {
          @Override
          public void handleEntry(LogEntry entry) {
            offsets.add(entry.getOffset());
            afterEntry.run();
          }

          @Override
          public void handleError(ChainlogException failure) {
            error.complete(failure);
          }
        });
  }

  private List<String> listSubscribedAddresses() {
    return cluster.received.stream()
        .filter(item -> item.request() instanceof Request.Subscribe)
        .map(FakeCluster.Received::address)
        .toList();
  }

  private void assertDelivered(long startOffset, long endOffset) {
    network.scheduler.advanceMillis(1000);
    assertThat(offsets).isEqualTo(LongStream.range(startOffset, endOffset).boxed().toList());
  }

  @Test
  void readsExactlyTheRequestedRangeFromInsideBatches() {
    appendEntries(10);

    ReadResult result = network.awaitResult(reader.read(LOG, 4, 3));

    assertThat(result.entries()).extracting(LogEntry::getRequestId).containsExactly(4L, 5L, 6L);
    assertThat(network.awaitResult(reader.read(LOG, 10, 3)).entries()).isEmpty();
  }

  @Test
  void readsFromTheNamedMemberOnly() {
    appendEntries(1);
    network.crashNode(TAIL);

    assertThat(network.awaitResult(reader.readFromMember(MIDDLE, LOG, 0, 1)).entries()).hasSize(1);
    assertThatThrownBy(() -> network.awaitResult(reader.readFromMember(TAIL, LOG, 0, 1)))
        .hasMessageContaining(TAIL);
  }

  @Test
  void startsAtTheLastEntries() {
    appendEntries(10);
    subscribeAt(StartPosition.beforeEnd(2));
    assertDelivered(8, 10);
  }

  @Test
  void startsAtATime() {
    appendEntries(10);
    subscribeAt(StartPosition.atTime(6000));
    assertDelivered(6, 10);
  }

  @Test
  void startsAtTheOldestRetainedEntry() {
    appendEntries(10);
    network.getLog().startOffset = 4;
    subscribeAt(StartPosition.atStart());
    assertDelivered(4, 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesAtTheSameOffsetWhenItsMemberFails(boolean isSilent) {
    appendEntries(4);
    subscribeAt(StartPosition.atOffset(0));
    assertDelivered(0, 4);
    String member = listSubscribedAddresses().get(0);
    cluster.stallChain();
    if (isSilent) {
      network.silentAddresses.add(member);
    } else {
      network.crashNode(member);
    }
    network.scheduler.advanceMillis(120);
    cluster.startEpoch(
        cluster.getMembers().stream().filter(other -> !other.equals(member)).toList(), true);
    var result = appendText(writer, -1, "p");

    assertThat(network.scheduler.runUntil(() -> offsets.size() == 5)).isLessThan(100);
    assertThat(network.awaitResult(result).offset()).isEqualTo(4);
    assertDelivered(0, 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesANewHeadAndSpreadsOverItsReplacement(boolean isSameNode) {
    subscribeAt(StartPosition.atOffset(0));
    subscribeAt(StartPosition.atOffset(0));
    appendEntries(2);
    network.scheduler.advanceMillis(2000);
    cluster.received.clear();
    cluster.startEpoch(List.of(MIDDLE, TAIL), true);
    assertThat(network.scheduler.runUntil(() -> listSubscribedAddresses().size() == 1))
        .isLessThan(5);
    appendEntries(2);

    String replacement = isSameNode ? HEAD : "spare:1";
    cluster.startEpoch(List.of(MIDDLE, TAIL, replacement), true);
    network.scheduler.advanceMillis(7000);
    appendEntries(2);

    long pollCount = cluster.countRequests(Request.WatchRoute.class);
    network.scheduler.advanceMillis(20_000);
    assertThat(offsets).containsExactlyInAnyOrder(0L, 0L, 1L, 1L, 2L, 2L, 3L, 3L, 4L, 4L, 5L, 5L);
    assertThat(listSubscribedAddresses()).containsExactly(TAIL, replacement);
    assertThat(cluster.countRequests(Request.WatchRoute.class)).isEqualTo(pollCount);
  }

  @Test
  void readsFromFollowersOverConnectionsThatCarryNoAppends() {
    appendEntries(1);
    network.scheduler.advanceMillis(6000);
    int connectionCount = network.getOpenedConnectionCount();
    network.awaitResult(writer.readFromMember(HEAD, LOG, 0, 1));
    assertThat(network.getOpenedConnectionCount()).isEqualTo(connectionCount + 1);
    cluster.received.clear();

    IntStream.range(0, 20).forEach(index -> network.awaitResult(writer.read(LOG, 0, 1)));

    assertThat(cluster.received).extracting(FakeCluster.Received::address).doesNotContain(HEAD);
  }

  @Test
  void doesNotReturnToAnUnreachableMemberInTheSameEpoch() {
    subscribeAt(StartPosition.atOffset(0));
    network.scheduler.advanceMillis(100);
    network.silentAddresses.add(listSubscribedAddresses().get(0));

    network.scheduler.advanceMillis(30_000);

    assertThat(listSubscribedAddresses()).hasSize(2);
  }

  @Test
  void leavesAMemberThatOnlyTheReaderCannotReach() {
    subscribeAt(StartPosition.atOffset(0));
    network.scheduler.advanceMillis(100);
    network.silentAddresses.add(listSubscribedAddresses().get(0));

    assertThat(network.scheduler.runUntil(() -> listSubscribedAddresses().size() == 2))
        .isLessThan(400);
  }

  @Test
  void leavesARemovedMemberForOneThatNeedsNoHandshake() {
    IntStream.range(0, 2).forEach(index -> subscribeAt(StartPosition.atOffset(0)));
    network.scheduler.advanceMillis(2000);
    cluster.received.clear();

    // The spare takes the middle's position, and with it that subscription's preference.
    cluster.startEpoch(List.of(HEAD, "spare:1", TAIL), true);
    network.scheduler.runUntil(() -> !listSubscribedAddresses().isEmpty());

    assertThat(listSubscribedAddresses()).containsExactly(TAIL);
  }

  @Test
  void spreadsReadersOverTheFollowers() {
    IntStream.range(0, 4).forEach(index -> subscribeAt(StartPosition.atOffset(0)));
    network.scheduler.advanceMillis(1000);

    assertThat(listSubscribedAddresses()).containsExactlyInAnyOrder(MIDDLE, MIDDLE, TAIL, TAIL);
  }

  @Test
  void keepsItsMemberWhileItsOwnListenerIsSlow() {
    for (int index = 0; index < 100; index++) {
      appendEntries(10);
    }
    // The entries' timestamps are 1 s apart.
    afterEntry = () -> network.scheduler.blockThread(2000);

    subscribeAt(StartPosition.atOffset(0));
    network.scheduler.advanceMillis(3_000_000);

    assertDelivered(0, 1000);
    assertThat(listSubscribedAddresses()).hasSize(1);
  }

  @Test
  void pausesInsideABatchWithoutGrantingCreditAndResumesAfterAMove() {
    appendEntries(500);
    Subscription subscription = subscribeAt(StartPosition.atOffset(0));
    afterEntry = subscription::pauseDelivery;
    assertDelivered(0, 1);
    cluster.getMembers().forEach(network::resetConnections);
    assertDelivered(0, 1);
    assertThat(cluster.countRequests(Request.GrantCredit.class)).isZero();

    afterEntry = () -> {};
    subscription.resumeDelivery();
    assertDelivered(0, 500);
  }

  @Test
  void failsWithTheValidRangeInsteadOfSkippingTrimmedEntries() {
    appendEntries(10);
    network.getLog().startOffset = 4;
    subscribeAt(StartPosition.atOffset(3));

    assertThat(network.awaitResult(error).getErrorCode()).isEqualTo(ErrorCode.OFFSET_TRIMMED);
    assertThat(error.join()).hasMessageContaining("startOffset=4, latestOffset=10");
    assertThat(offsets).isEmpty();
  }

  @Test
  void stopsBeforeACorruptPayload() {
    appendEntries(5);
    byte[] entry = network.getLog().entries.get(2);
    entry[entry.length - 1] ^= 1;
    subscribeAt(StartPosition.atOffset(0));

    assertThat(network.awaitResult(error).getErrorCode()).isEqualTo(ErrorCode.CHECKSUM_MISMATCH);
    assertDelivered(0, 2);
    assertThatThrownBy(() -> network.awaitResult(reader.read(LOG, 0, 5)))
        .hasMessageContaining("checksum mismatch at offset=2");
  }

  @Test
  void stopsWhenANodeSkipsAnOffset() {
    cluster.script =
        request ->
            request instanceof Request.Subscribe
                ? new Response.Entries(
                    request.correlationId(), List.of(RecordBatch.createMarker(1, 9)), -1)
                : null;
    subscribeAt(StartPosition.atOffset(0));

    assertThat(network.awaitResult(error)).hasMessageContaining("expected offset=0");
  }

  @Test
  void stopsAtTheEntryWhoseListenerFailed() {
    appendEntries(5);
    var failure = new IllegalStateException("database is down");
    afterEntry =
        () -> {
          throw failure;
        };
    subscribeAt(StartPosition.atOffset(0));

    assertThat(network.awaitResult(error)).hasCause(failure);
    assertDelivered(0, 1);
  }

  @Test
  void stopsAtTheEntryWhoseListenerThrewAnError() {
    appendEntries(5);
    var failure = new NoClassDefFoundError("driver");
    afterEntry =
        () -> {
          throw failure;
        };
    subscribeAt(StartPosition.atOffset(0));

    assertThat(network.awaitResult(error)).hasCause(failure);
    assertDelivered(0, 1);
  }

  @Test
  void leavesAMemberThatSendsOnlyHeartbeatsWhileTheLogIsAhead() {
    appendEntries(5);
    cluster.script =
        request -> {
          if (request instanceof Request.Subscribe) {
            cluster.unreadableAddresses.add(listSubscribedAddresses().get(0));
          }
          return null;
        };
    subscribeAt(StartPosition.atOffset(0));

    assertThat(network.scheduler.runUntil(() -> offsets.size() == 5)).isLessThan(3500);
    assertThat(listSubscribedAddresses()).hasSize(2);
  }

  @Test
  void leavesAMemberThatSendsOnlyHeartbeatsAfterAnOutageDelayedItsConnection() {
    network.awaitResult(reader.resolveLog(LOG));
    network.startOutage(250_000_000);
    subscribeAt(StartPosition.atOffset(0));
    network.scheduler.advanceMillis(1000);
    cluster.unreadableAddresses.add(listSubscribedAddresses().get(0));
    appendEntries(5);

    assertThat(network.scheduler.runUntil(() -> offsets.size() == 5)).isLessThan(3500);
  }

  @Test
  void boundsTheUndeliveredBytesOfAllPausedSubscriptions() {
    network.awaitAll(
        IntStream.range(0, 300).mapToObj(id -> appendText(writer, id, "p".repeat(1000))).toList());
    reader =
        network.createClient(
            createOptions().setSubscriptionCreditBytes(20_000).setTotalSubscriptionBytes(50_000));
    var subscriptions =
        IntStream.range(0, 64).mapToObj(index -> subscribeAt(StartPosition.atOffset(0))).toList();
    subscriptions.forEach(Subscription::pauseDelivery);
    network.scheduler.advanceMillis(10_000);

    // A batch has 3,100 bytes, so at most 16 subscriptions may keep one.
    assertThat(cluster.countRequests(Request.Unsubscribe.class)).isBetween(48L, 63L);
    assertThat(listSubscribedAddresses()).hasSize(64);
    subscriptions.forEach(Subscription::resumeDelivery);
    network.scheduler.advanceMillis(1000);
    assertThat(
            offsets.stream()
                .collect(Collectors.groupingBy(offset -> offset, Collectors.counting()))
                .values())
        .hasSize(300)
        .containsOnly(64L);
  }
}
