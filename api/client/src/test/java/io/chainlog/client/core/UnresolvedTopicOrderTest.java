package io.chainlog.client.core;

import static io.chainlog.client.testing.SimulatedNetwork.HEAD;
import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static io.chainlog.client.testing.SimulatedNetwork.createOptions;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.TopicLayout;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.KeyHashType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Appends time out while their topic is being resolved (P7). */
class UnresolvedTopicOrderTest {
  private static final int LOG_COUNT = 4;

  private final SimulatedNetwork network = new SimulatedNetwork();
  private final ClientCore client =
      network.createClient(createOptions().setAppendTimeout(Duration.ofMillis(300)));
  private final ClientCore keyedClient =
      network.createClient(createOptions().setAppendTimeout(Duration.ofSeconds(15)));
  private long lastRequestId;

  @BeforeEach
  void silenceBootstrapNode() {
    network.silentAddresses.add(HEAD);
  }

  /** Its own timeout would end the repeats behind it, before the application could see that. */
  @Test
  void refusesTheSuccessorOfAFailedAppendWithoutQueueingIt() {
    StreamFailure seenBefore = client.getLastSeenFailure(false);
    network.awaitResult(appendText(client, 1, "first"));
    var successor = new CompletableFuture<AppendResult>();
    byte[] entry = EntryFormat.encodeEntry("truck".getBytes(UTF_8), 2, new byte[0]);

    client.submitAppend(
        new AppendSubmission(
            "truck", LOG, entry, successor::complete, null, seenBefore, null, id -> true, null));

    assertThat(network.awaitAll(List.of(successor))).isZero();
    assertThat(successor.join().status()).isEqualTo(AppendResult.Status.REFUSED);
  }

  @Test
  void refusesAppendsToAnotherLogUntilItsOwnFailureIsSeen() {
    var otherLog = new LogName(LOG.topic(), 1);
    var successor = new CompletableFuture<AppendResult>();
    var first = appendText(client, 1, "first");
    client.append(otherLog, 1, new byte[0], result -> {});

    network.awaitResult(
        first.thenRun(() -> client.append(otherLog, 2, new byte[0], successor::complete)));

    assertThat(network.awaitAll(List.of(successor))).isZero();
    assertThat(successor.join().status()).isEqualTo(AppendResult.Status.REFUSED);
  }

  /** The append is submitted after the failure of the first key, and before that of its own. */
  @ParameterizedTest
  @CsvSource({"0, ACKNOWLEDGED", "1, REFUSED"})
  void refusesAKeyedAppendOnlyIfTheFailureOfItsLogIsUnseen(
      int logIndex, AppendResult.Status expectedStatus) {
    Destination key = findKey("second", logIndex);
    var first = appendEntry(findKey("first", 0));
    var second = appendEntry(key);

    var third =
        first.thenCompose(
            result -> {
              network.silentAddresses.clear();
              return appendEntry(key);
            });

    assertThat(network.awaitResult(third).status()).isEqualTo(expectedStatus);
    assertThat(second.join().status()).isEqualTo(AppendResult.Status.REFUSED);
  }

  /** The application ignores a successor's result, so that is not the failure of the repeat. */
  @Test
  void doesNotCountTheTimeoutOfAKeyedSuccessorAsTheFailureOfItsLog() {
    Destination key = findKey("second", 1);
    var successor = appendEntry(findKey("first", 0)).thenCompose(result -> appendEntry(key));
    var repeat = appendEntry(key).thenCompose(result -> appendEntry(key));

    var afterRepeat =
        successor.thenCompose(
            result -> {
              network.silentAddresses.clear();
              return appendEntry(key);
            });

    assertThat(network.awaitResult(afterRepeat).status()).isEqualTo(AppendResult.Status.REFUSED);
    assertThat(repeat.join().status()).isEqualTo(AppendResult.Status.REFUSED);
    assertThat(network.awaitResult(appendEntry(key)).offset()).isZero();
  }

  private CompletableFuture<AppendResult> appendEntry(Destination destination) {
    var result = new CompletableFuture<AppendResult>();
    keyedClient.append(destination, ++lastRequestId, new byte[0], result::complete);
    return result;
  }

  private static Destination findKey(String prefix, int logIndex) {
    return IntStream.range(0, 100)
        .mapToObj(index -> Destination.ofKey(LOG.topic(), prefix + index))
        .filter(
            key ->
                new TopicLayout(1, LOG_COUNT, KeyHashType.CRC32C).selectLogIndex(key) == logIndex)
        .findFirst()
        .orElseThrow();
  }
}
