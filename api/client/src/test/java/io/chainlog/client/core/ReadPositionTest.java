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
import io.chainlog.client.SubscriptionListener;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReadPositionTest {
  private final SimulatedNetwork network = new SimulatedNetwork();
  private final ClientCore client = network.createClient(createOptions());
  private final List<Long> offsets = new ArrayList<>();
  private final CompletableFuture<ErrorCode> error = new CompletableFuture<>();
  private final ReadPosition position = appendAndFindPosition();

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
    client.subscribe(
        LOG,
        StartPosition.atPosition(start),
        new SubscriptionListener() {
          @Override
          public void handleEntry(LogEntry entry) {
            offsets.add(entry.getOffset());
          }

          @Override
          public void handleError(ChainlogException failure) {
            error.complete(failure.getErrorCode());
          }
        });
    network.scheduler.advanceMillis(200);
  }
}
