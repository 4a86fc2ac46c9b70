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
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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

  private ClientCore createClient(String bootstrap) {
    return network.createGroup(ClientOptions.builder(bootstrap), 1).createClient("truck", "new");
  }

  private void rejectCredentialAt(Set<String> addresses) {
    cluster.script =
        request ->
            request instanceof Request.Hello hello
                    && hello.credential().equals("new")
                    && addresses.contains(
                        cluster.received.get(cluster.received.size() - 1).address())
                ? refuseRequest(request, ErrorCode.UNAUTHENTICATED)
                : null;
  }
}
