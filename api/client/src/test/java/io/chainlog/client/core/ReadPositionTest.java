package io.chainlog.client.core;

import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static io.chainlog.client.testing.SimulatedNetwork.createOptions;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.StartPosition;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReadPositionTest {
  private final SimulatedNetwork network = new SimulatedNetwork();
  private final ClientCore client = network.createClient(createOptions());
  private final List<Long> offsets = new ArrayList<>();
  private final CompletableFuture<ErrorCode> error = new CompletableFuture<>();
  private final ReadPosition position = appendAndFindPosition();
  private Subscription subscription;
  private boolean pausesAtEachEntry;

  @Test
  void resumesAtAStoredPosition() {
    subscribe(ReadPosition.parsePosition(position.toString()));

    assertThat(offsets).containsExactly(4L, 5L);
    assertThat(error).isNotDone();
  }

  @Test
  void resumesWhenOnlyEarlierEntriesAreTrimmed() {
    network.getLog().startOffset = 4;

    subscribe(position);

    assertThat(offsets).containsExactly(4L, 5L);
  }

  @Test
  void failsWhenThePreviousOffsetWasReused() {
    replaceEntry(3);

    subscribe(position);

    assertThat(error).isCompletedWithValue(ErrorCode.HISTORY_CHANGED);
    assertThat(offsets).isEmpty();
  }

  @Test
  void failsWhenTheLogEndsJustBeforeThePosition() {
    subscribe(new ReadPosition(7, position.fingerprint()));

    assertThat(error).isCompletedWithValue(ErrorCode.HISTORY_CHANGED);
  }

  @Test
  void endsARunningSubscriptionThatReconnectsToAnotherHistory() {
    subscribe(ReadPosition.ofOffset(0));
    replaceEntry(5);

    network.cluster.getMembers().forEach(network::resetConnections);
    network.awaitResult(appendText(client, 6, "new"));

    assertThat(network.awaitResult(error)).isEqualTo(ErrorCode.HISTORY_CHANGED);
    assertThat(offsets).hasSize(6);
  }

  @Test
  void deliversReceivedEntriesBeforeAFinalRefusal() {
    pausesAtEachEntry = true;
    subscribe(StartPosition.atOffset(0));
    network.cluster.refuseSubscriptions(ErrorCode.OFFSET_LOST);
    for (int index = 0; index < 6; index++) {
      network.scheduler.advanceMillis(5000);
      subscription.resumeDelivery();
    }
    assertThat(offsets).hasSize(6);
    assertThat(error).isCompletedWithValue(ErrorCode.OFFSET_LOST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void endsAnIdleSubscriptionThatReconnectsToAnotherHistory(boolean isRelative) {
    subscribe(isRelative ? StartPosition.beforeEnd(0) : StartPosition.atOffset(6));
    replaceEntry(5);
    network.cluster.getMembers().forEach(network::resetConnections);
    network.scheduler.advanceMillis(1000);
    assertThat(error).isCompletedWithValue(ErrorCode.HISTORY_CHANGED);
  }

  @ParameterizedTest
  @CsvSource({"true,HISTORY_CHANGED", "false,OFFSET_TRIMMED"})
  void refusesAPositionOfAnotherHistoryAtTheStartOfATrimmedLog(
      boolean hasTrimFingerprint, ErrorCode expected) {
    replaceEntry(3);
    network.getLog().startOffset = 4;
    network.getLog().hasTrimFingerprint = hasTrimFingerprint;
    subscribe(position);
    assertThat(error).isCompletedWithValue(expected);
    assertThat(offsets).isEmpty();
  }

  @Test
  void skipsEntriesBeforeAFutureStartTime() {
    network.cluster.script =
        request ->
            request instanceof Request.FindTimestamp
                ? new Response.QueryResult(request.correlationId(), 6)
                : null;
    subscribe(StartPosition.atTime(9000));
    network.awaitAll(
        LongStream.range(6, 11).mapToObj(id -> appendText(client, id, "scan")).toList());
    network.scheduler.advanceMillis(200);
    assertThat(offsets).containsExactly(9L, 10L);
  }

  @Test
  void resolvesTheOldestEntryAgainAfterAConcurrentTrim() {
    network.cluster.script =
        request -> {
          if (request instanceof Request.Subscribe) {
            network.getLog().startOffset = 4;
          }
          return null;
        };
    subscribe(StartPosition.atStart());
    assertThat(offsets).containsExactly(4L, 5L);
  }

  @Test
  void failsOnlyWhenAnotherClusterHasEveryAddress() {
    subscribe(position);
    for (String address : network.cluster.getMembers()) {
      assertThat(error).isNotDone();
      network.cluster.clusterIds.put(address, 8L);
      network.resetConnections(address);
      network.scheduler.advanceMillis(5000);
    }
    assertThat(error).isCompletedWithValue(ErrorCode.HISTORY_CHANGED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timesOutPositionCheckOnlyIfItsResponseStopsArriving(boolean stops) {
    network.cluster.refusesFingerprintReads = true;
    network.entriesDownloadNanos = TimeUnit.SECONDS.toNanos(40);

    CompletableFuture<Void> check = PositionQueries.checkPosition(client, LOG, position);
    network.scheduler.advanceMillis(15_000);
    assertThat(check).isNotDone();
    if (stops) {
      network.silentAddresses.addAll(network.cluster.getMembers());
    }
    network.scheduler.advanceMillis(stops ? 12_000 : 26_000);

    assertThat(check).isDone();
    assertThat(check.isCompletedExceptionally()).isEqualTo(stops);
  }

  private ReadPosition appendAndFindPosition() {
    network.awaitAll(
        LongStream.range(0, 6).mapToObj(id -> appendText(client, id, "scan")).toList());
    return network.awaitResult(client.read(LOG, 3, 1)).entries().get(0).getNextPosition();
  }

  private void replaceEntry(int offset) {
    network
        .getLog()
        .entries
        .set(offset, EntryFormat.encodeEntry("truck".getBytes(UTF_8), 99, "scan".getBytes(UTF_8)));
  }

  private void subscribe(ReadPosition start) {
    subscribe(StartPosition.atPosition(start));
  }

  private void subscribe(StartPosition start) {
    subscription =
        client.subscribe(
            LOG,
            start,
            new SubscriptionListener() {
              @Override
              public void handleEntry(LogEntry entry) {
                offsets.add(entry.getOffset());
                if (pausesAtEachEntry) {
                  subscription.pauseDelivery();
                }
              }

              @Override
              public void handleError(ChainlogException failure) {
                error.complete(failure.getErrorCode());
              }
            });
    network.scheduler.advanceMillis(200);
  }

  @Test
  void queriesNoFingerprintForAListenerThatOnlyWaitsForAChange() {
    network.cluster.received.clear();
    client
        .createSubscription(
            LOG,
            new ChangeListener() {
              @Override
              public void handleEntry(LogEntry entry) {
                offsets.add(entry.getOffset());
              }

              @Override
              public void handleError(ChainlogException error) {
                throw error;
              }
            })
        .startDelivery(StartPosition.atOffset(network.getLog().entries.size()));
    network.scheduler.advanceMillis(2000);
    long offset = network.awaitResult(SimulatedNetwork.appendText(client, 1000, "next")).offset();
    network.scheduler.advanceMillis(10);

    assertThat(offsets).containsExactly(offset);
    assertThat(network.cluster.countRequests(Request.Read.class)).isZero();
  }
}
