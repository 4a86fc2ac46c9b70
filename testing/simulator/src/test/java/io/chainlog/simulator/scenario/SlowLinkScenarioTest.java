package io.chainlog.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.testkit.ExpectedFailure;
import org.junit.jupiter.api.RepeatedTest;

/** Links that lose nothing, and need seconds for one batch. */
class SlowLinkScenarioTest extends LoadScenario {
  @RepeatedTest(1)
  @ExpectedFailure(bug = "replication-3", message = "epoch after a large append")
  void keepsItsMembersDuringOneLargeAppend() {
    startChain(3);
    warmUp();
    cluster.getNodes().forEach(node -> network.setBandwidth(node.getName(), 400_000));
    long epoch = getChain().epoch();
    var responses =
        sendEntry(
            getMembers().getFirst(),
            EntryFormat.encodeEntry("large".getBytes(UTF_8), 0, new byte[1 << 20]));
    runFor(15_000);

    assertThat(getChain().epoch()).as("epoch after a large append").isEqualTo(epoch);
    assertThat(hasAcknowledgement(responses)).isTrue();
  }
}
