package io.chainlog.client.core;

import static io.chainlog.client.testing.FakeCluster.refuseRequest;
import static io.chainlog.client.testing.SimulatedNetwork.HEAD;
import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static io.chainlog.client.testing.SimulatedNetwork.MIDDLE;
import static io.chainlog.client.testing.SimulatedNetwork.TAIL;
import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ClientOptions;
import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import java.util.List;
import java.util.Set;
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

  private ClientCore createClient(String bootstrap) {
    return network.createGroup(ClientOptions.builder(bootstrap), 1).createClient("truck", "new");
  }

  private void rejectCredentialAt(Set<String> addresses) {
    cluster.script =
        request ->
            request instanceof Request.Hello hello
                    && hello.credential().equals("new")
                    && addresses.contains(cluster.received.get(cluster.received.size() - 1).address())
                ? refuseRequest(request, ErrorCode.UNAUTHENTICATED)
                : null;
  }
}
