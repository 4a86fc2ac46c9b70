package io.chainlog.client.core;

import static io.chainlog.client.testing.SimulatedNetwork.HEAD;
import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static io.chainlog.client.testing.SimulatedNetwork.MIDDLE;
import static io.chainlog.client.testing.SimulatedNetwork.TAIL;
import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ClientOptions;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.testkit.ExpectedFailure;
import io.netty.pkitesting.CertificateBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A certificate that the client rejects is a fault of one node, unless every node has one. */
class RejectedCertificateTest {
  private static final String ALL_NODES = String.join(",", HEAD, MIDDLE, TAIL);

  private final SimulatedNetwork network = new SimulatedNetwork();

  @Test
  void waitsForAnotherHead() {
    network.untrustedAddresses.add(HEAD);
    var result = appendText(network.createClient(ClientOptions.builder(TAIL)), 1, "scanned");
    network.scheduler.schedule(
        2_000_000_000L, () -> network.cluster.startEpoch(List.of(MIDDLE, TAIL), true));

    assertThat(network.awaitResult(result).getOffsetOrThrow()).isZero();
  }

  /** Only such a report moves a head that still serves its earlier connections. */
  @Test
  @ExpectedFailure(bug = "head-with-rejected-certificate", message = "reports of a rejection")
  void reportsAHeadWhoseCertificateItRejects() {
    network.untrustedAddresses.add(HEAD);
    var result = appendText(network.createClient(ClientOptions.builder(TAIL)), 1, "scanned");

    network.scheduler.advanceMillis(10_000);

    assertThat(result).isNotDone();
    assertThat(network.cluster.received)
        .as("reports of a rejection")
        .anyMatch(
            received ->
                received.request() instanceof Request.ReportLateAppend report
                    && report.isRejected());
  }

  @Test
  void startsFromAnotherBootstrapAddress() throws Exception {
    network.untrustedAddresses.add(MIDDLE);
    for (int seed = 0; seed < 20; seed++) {
      ClientCore client = network.createGroup(createTlsOptions(), seed).createClient("truck", "");

      assertThat(network.awaitResult(client.getOffsetRange(LOG)).latestOffset()).isZero();
    }
  }

  @Test
  void failsBeforeItsTimeoutIfEveryBootstrapAddressIsRejected() throws Exception {
    network.untrustedAddresses.addAll(List.of(HEAD, MIDDLE, TAIL));
    var result = appendText(network.createClient(createTlsOptions()), 1, "scanned");

    assertThat(network.awaitAll(List.of(result))).isLessThan(1000);
    assertThat(result.join().errorCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  private static ClientOptions.Builder createTlsOptions() throws Exception {
    var authority =
        new CertificateBuilder()
            .subject("CN=authority")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    return ClientOptions.builder(ALL_NODES)
        .setTrustedAuthorities(List.of(authority.getCertificate()));
  }
}
