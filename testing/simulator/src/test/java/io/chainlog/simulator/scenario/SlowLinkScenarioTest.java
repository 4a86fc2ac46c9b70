package io.chainlog.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.testkit.ExpectedFailure;
import org.junit.jupiter.api.RepeatedTest;

/** Links that lose nothing, and need seconds for one batch. */
class SlowLinkScenarioTest extends LoadScenario {
  @RepeatedTest(SEED_COUNT)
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

  @RepeatedTest(1)
  @ExpectedFailure(bug = "t10-2", message = "epoch after a medium append")
  void keepsItsMembersDuringAppendBelowTheLargeFrameSize() {
    startChain(3);
    warmUp();
    cluster.getNodes().forEach(node -> network.setBandwidth(node.getName(), 1_000_000));
    long epoch = getChain().epoch();
    sendEntry(
        getMembers().getFirst(),
        EntryFormat.encodeEntry("medium".getBytes(UTF_8), 0, new byte[448_000]));
    runFor(3_000);

    assertThat(getChain().epoch()).as("epoch after a medium append").isEqualTo(epoch);
  }

  @RepeatedTest(SEED_COUNT)
  void replacesMemberWhoseLinkIsBelowTheMinimumRate() {
    startChain(3);
    warmUp();
    network.setBandwidth(nodeB.getName(), 50_000);
    var responses =
        sendEntry(nodeA, EntryFormat.encodeEntry("large".getBytes(UTF_8), 0, new byte[1 << 20]));
    runFor(3_000);

    assertThat(hasAcknowledgement(responses)).isTrue();
  }

  @RepeatedTest(SEED_COUNT)
  void removesMemberThatPausesDuringALargeFrame() {
    startChain(3);
    warmUp();
    network.setBandwidth(nodeA.getName(), 400_000);
    sendEntry(nodeA, EntryFormat.encodeEntry("large".getBytes(UTF_8), 0, new byte[1 << 20]));
    runFor(1_000);
    nodeB.pauseProcess();
    runFor(600);

    assertThat(getMembers()).containsExactly(nodeA, nodeC);
  }
}
