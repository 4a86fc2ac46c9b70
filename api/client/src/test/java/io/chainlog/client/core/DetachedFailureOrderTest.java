package io.chainlog.client.core;

import static io.chainlog.client.testing.SimulatedNetwork.HEAD;
import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static io.chainlog.client.testing.SimulatedNetwork.createOptions;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An append fails in the core after the watchdog has reported it, and ends its repeat (P7). */
class DetachedFailureOrderTest {
  private record DetachedCallback(CompletableFuture<AppendResult> result)
      implements DetachableCallback {
    @Override
    public void accept(AppendResult value) {
      result.complete(value);
    }

    @Override
    public boolean isDetached() {
      return true;
    }
  }

  private final SimulatedNetwork network = new SimulatedNetwork();
  private final ClientCore client =
      network.createClient(createOptions().setAppendTimeout(Duration.ofSeconds(15)));

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void refusesAppendsUntilTheFailureOfTheRepeatIsSeen(boolean isResolved, boolean isRepeatDelayed) {
    if (isResolved) {
      network.cluster.script =
          request ->
              request instanceof Request.Append append
                      && EntryFormat.getRequestId(append.entry(), 0) == 1
                  ? FakeCluster.refuseRequest(request, ErrorCode.REQUEST_ID_REUSED)
                  : null;
    } else {
      network.silentAddresses.add(HEAD);
    }
    StreamFailure seenBefore = client.getLastSeenFailure(false);
    var detached = new CompletableFuture<AppendResult>();
    submitAppend(1, seenBefore, new DetachedCallback(detached));
    if (isRepeatDelayed) {
      network.awaitResult(detached);
    }
    var repeat = new CompletableFuture<AppendResult>();
    var successor = new CompletableFuture<AppendResult>();

    submitAppend(
        2,
        seenBefore,
        result -> {
          network.silentAddresses.clear();
          // Another thread appends before this callback has notified it.
          submitAppend(3, client.getLastSeenFailure(false), successor::complete);
          repeat.complete(result);
        });

    assertThat(network.awaitResult(repeat).status()).isEqualTo(AppendResult.Status.REFUSED);
    var laterAppend = appendText(client, 4, "after the failure");
    assertThat(network.awaitResult(successor).status()).isEqualTo(AppendResult.Status.REFUSED);
    assertThat(network.awaitResult(laterAppend).offset()).isZero();
  }

  private void submitAppend(long requestId, StreamFailure seen, Consumer<AppendResult> callback) {
    byte[] entry = EntryFormat.encodeEntry("truck".getBytes(UTF_8), requestId, new byte[0]);
    client.submitAppend(
        new AppendSubmission("truck", LOG, entry, callback, null, seen, null, id -> true, null));
  }
}
