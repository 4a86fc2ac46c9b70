package io.chainlog.client.core;

import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static io.chainlog.client.testing.SimulatedNetwork.TAIL;
import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static io.chainlog.client.testing.SimulatedNetwork.createOptions;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.ReadResult;
import io.chainlog.client.StartPosition;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlowDownloadTest {
  private final SimulatedNetwork network = new SimulatedNetwork();
  private final ClientCore client = network.createClient(createOptions());
  private final CompletableFuture<LogEntry> firstEntry = new CompletableFuture<>();
  private int entryCount;

  @BeforeEach
  void appendEntry() {
    network.awaitResult(appendText(client, 0, "scan"));
  }

  @Test
  void timesOutReadBehindResponsesOfSubscription() {
    startSubscriptionWithBacklog();
    crashOtherMembers(
        network.cluster.received.stream()
            .filter(received -> received.request() instanceof Request.Subscribe)
            .reduce((earlier, later) -> later)
            .orElseThrow()
            .address());

    CompletableFuture<ReadResult> read = client.read(LOG, 0, 1);
    network.scheduler.advanceMillis(9_900);
    assertThat(read).isNotDone();
    network.scheduler.advanceMillis(200);

    assertThat(read).isCompletedExceptionally();
  }

  @Test
  void readsFromAnotherMemberBehindResponsesOfSubscription() {
    startSubscriptionWithBacklog();

    // The first member of each read is random.
    for (int index = 0; index < 10; index++) {
      CompletableFuture<ReadResult> read = client.read(LOG, 0, 1);
      network.scheduler.advanceMillis(3_000);
      assertThat(read).isCompleted();
    }
  }

  @Test
  void completesRetryOfReadThatTimedOutBehindAnotherRead() {
    crashOtherMembers(TAIL);
    network.entriesDownloadNanos = SECONDS.toNanos(40);
    CompletableFuture<ReadResult> firstRead = client.read(LOG, 0, 1);
    network.scheduler.advanceMillis(1_000);

    CompletableFuture<ReadResult> secondRead = client.read(LOG, 0, 1);
    for (int retryCount = 0; retryCount < 10; retryCount++) {
      secondRead = secondRead.exceptionallyCompose(failure -> client.read(LOG, 0, 1));
    }
    network.scheduler.advanceMillis(40_000);
    assertThat(firstRead).isCompleted();
    network.scheduler.advanceMillis(60_000);

    assertThat(secondRead).isCompleted();
  }

  @Test
  void deliversBatchWhoseDownloadExceedsEverySubscriptionTimeout() {
    network.entriesDownloadNanos = SECONDS.toNanos(100);

    startSubscription();
    network.scheduler.advanceMillis(120_000);

    assertThat(firstEntry).isCompleted();
  }

  /** Each move fetches the previous entry again, which must not restart the slow download. */
  @Test
  void deliversSlowBatchAfterFastComparisonOfPreviousEntry() {
    network.entriesDownloadNanos = SECONDS.toNanos(20);
    network.minSlowBatchBytes = 1000;
    startSubscription();
    network.awaitResult(firstEntry);

    network.awaitResult(appendText(client, 1, "x".repeat(1000)));
    network.scheduler.advanceMillis(30_000);

    assertThat(entryCount).isEqualTo(2);
  }

  @Test
  void downloadsEachBatchOnceForSubscriptionsThatShareSlowLink() {
    int subscriptionCount = 40;
    for (int index = 0; index < subscriptionCount; index++) {
      startSubscription();
    }
    network.scheduler.advanceMillis(2_000);
    network.entriesDownloadNanos = SECONDS.toNanos(1) / 2;
    network.cluster.received.clear();

    network.awaitResult(appendText(client, 1, "x".repeat(100_000)));
    network.scheduler.advanceMillis(21_000);

    assertThat(entryCount).isEqualTo(2 * subscriptionCount);
    assertThat(network.cluster.received)
        .noneMatch(received -> received.request() instanceof Request.Subscribe);
  }

  @Test
  void isBehindDownloadsOnlyWhileItsServerSendsThem() {
    crashOtherMembers(TAIL);
    Subscription subscription = startSubscription();
    network.scheduler.advanceMillis(5_000);
    assertThat(subscription.isBehindDownloads()).as("idle").isFalse();

    network.entriesDownloadNanos = SECONDS.toNanos(5);
    CompletableFuture<ReadResult> read = client.read(LOG, 0, 1);
    network.scheduler.advanceMillis(2_000);
    assertThat(read).isNotDone();
    assertThat(subscription.isBehindDownloads()).as("behind a read").isTrue();

    network.silentAddresses.add(TAIL);
    network.scheduler.advanceMillis(1_500);
    assertThat(subscription.isBehindDownloads()).as("cut off").isFalse();
  }

  @Test
  void isBehindDownloadsWhileTheQueryForItsStartWaits() {
    crashOtherMembers(TAIL);
    network.entriesDownloadNanos = SECONDS.toNanos(5);
    CompletableFuture<ReadResult> read = client.read(LOG, 0, 1);
    network.scheduler.advanceMillis(1_000);

    network.cluster.script =
        request ->
            request instanceof Request.GetOffsetRange
                ? FakeCluster.refuseRequest(request, ErrorCode.OVERLOADED)
                : null;
    Subscription subscription = startSubscription(StartPosition.atStart());
    network.scheduler.advanceMillis(1_000);

    assertThat(read).isNotDone();
    assertThat(network.cluster.countRequests(Request.Subscribe.class)).isZero();
    assertThat(subscription.isBehindDownloads()).isTrue();
  }

  /** Lost packets delay a pong by several retransmission timeouts. */
  @Test
  void staysAtASilentMemberForASecondAfterItsDownload() {
    network.awaitResult(appendText(client, 1, "p".repeat(20_000)));
    // The member of each read is random.
    for (int index = 0; index < 30; index++) {
      network.awaitResult(client.read(LOG, 1, 1));
    }
    var members =
        new MemberSelector(network.awaitResult(client.resolveLog(LOG)), client.getReadPool());
    String member = members.selectMember(network.scheduler.getMonotonicNanos());
    network.silentAddresses.add(member);

    int silenceMs = 0;
    while (silenceMs < 2_000
        && members.findReplacement(
                member, SECONDS.toNanos(1), network.scheduler.getMonotonicNanos())
            == null) {
      network.scheduler.advanceMillis(10);
      silenceMs += 10;
    }

    assertThat(silenceMs).isBetween(900, 1_200);
  }

  /** Each packet takes longer than a frozen gateway may be silent, and a pong waits behind them. */
  @Test
  void staysAtAGatewayWhosePacketsArriveSlowly() {
    network.cluster.useGatewayRoutes();
    network.cluster.startEpoch(network.cluster.getMembers(), /* keepsUncommitted= */ true);
    startSubscription();
    network.scheduler.advanceMillis(2_000);
    network.packetIntervalNanos = MILLISECONDS.toNanos(150);
    network.entriesDownloadNanos = MILLISECONDS.toNanos(750);

    for (int requestId = 1; requestId <= 30; requestId++) {
      network.awaitResult(appendText(client, requestId, "scan"));
      network.scheduler.advanceMillis(1_000);
      if (requestId == 10) {
        // The first download has caused a move, and the client has returned since.
        network.cluster.received.clear();
      }
    }

    assertThat(entryCount).isEqualTo(31);
    assertThat(network.cluster.countRequests(Request.Subscribe.class)).isZero();
  }

  @Test
  void startsSubscriptionsWhosePositionChecksShareSlowLink() {
    crashOtherMembers(TAIL);
    network.entriesDownloadNanos = SECONDS.toNanos(15);

    startSubscription(StartPosition.beforeEnd(0));
    startSubscription(StartPosition.beforeEnd(0));
    network.scheduler.advanceMillis(120_000);

    assertThat(firstEntry).as("subscription behind a position check").isNotCompletedExceptionally();
  }

  @Test
  void downloadsTheEntryFromANodeThatRefusesAFingerprintRead() {
    ReadPosition expected =
        network.awaitResult(client.read(LOG, 0, 1)).entries().get(0).getNextPosition();
    assertThat(findEndPosition()).isEqualTo(expected);

    network.cluster.refusesFingerprintReads = true;

    assertThat(findEndPosition()).isEqualTo(expected);
  }

  private ReadPosition findEndPosition() {
    return network.awaitResult(
        PositionQueries.findPosition(client, LOG, StartPosition.beforeEnd(0)));
  }

  private void crashOtherMembers(String address) {
    network.cluster.getMembers().stream()
        .filter(member -> !member.equals(address))
        .forEach(network::crashNode);
  }

  /** Queues responses for one minute on the subscription's connection. */
  private void startSubscriptionWithBacklog() {
    startSubscription();
    network.awaitResult(firstEntry);
    network.entriesDownloadNanos = SECONDS.toNanos(1);
    for (int requestId = 1; requestId <= 60; requestId++) {
      network.awaitResult(appendText(client, requestId, "scan"));
    }
  }

  private Subscription startSubscription() {
    return startSubscription(StartPosition.atOffset(0));
  }

  private Subscription startSubscription(StartPosition start) {
    return client.subscribe(
        LOG,
        start,
        new SubscriptionListener() {
          @Override
          public void handleEntry(LogEntry entry) {
            entryCount++;
            firstEntry.complete(entry);
          }

          @Override
          public void handleError(ChainlogException failure) {
            firstEntry.completeExceptionally(failure);
          }
        });
  }
}
