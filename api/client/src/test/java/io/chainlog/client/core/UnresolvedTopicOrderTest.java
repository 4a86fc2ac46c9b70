package io.chainlog.client.core;

import static io.chainlog.client.testing.SimulatedNetwork.HEAD;
import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static io.chainlog.client.testing.SimulatedNetwork.createOptions;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.LogName;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.EntryFormat;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Appends time out while their topic is being resolved (P7). */
class UnresolvedTopicOrderTest {
  private final SimulatedNetwork network = new SimulatedNetwork();
  private final ClientCore client =
      network.createClient(createOptions().setAppendTimeout(Duration.ofMillis(300)));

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
        new AppendSubmission("truck", LOG, entry, successor::complete, null, seenBefore));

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
}
