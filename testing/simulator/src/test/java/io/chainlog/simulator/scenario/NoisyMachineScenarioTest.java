package io.chainlog.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.fault.MachineNoise;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.storage.StorageOptions;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** A busy chain and its standby on virtual machines, with round trips of 2 to 4 ms. */
class NoisyMachineScenarioTest extends LoadScenario {
  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsAllMembersThroughNoise() {
    startChainWithStandby();
    IntConsumer appends =
        _ -> IntStream.range(0, 4).forEach(_ -> sendAppend(nodeA, createRequestId()));
    runLoad(2_000, appends);

    MachineNoise.startNoise(cluster);
    runLoad(20_000, appends);

    assertThat(getChain().epoch()).isEqualTo(1);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void replacesPausedMemberSoonAfterItsDelayExceedsTheCostOfAChange(RepetitionInfo repetition) {
    startChainWithStandby();
    MachineNoise noise = MachineNoise.startNoise(cluster);
    runLoad(5_000);
    SimulatedNode paused = getMembers().get(repetition.getCurrentRepetition() % 3);
    noise.stopNoise();

    paused.pauseProcess();

    assertThat(runLoad(400)).isLessThan(150);
    assertThat(getMembers()).hasSize(3).doesNotContain(paused);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void replacesMemberWhoseDiskStaysMuchSlowerThanTheNoise() {
    startChainWithStandby();

    nodeB.setDiskLatencyNanos(EventLoop.convertMillis(60));
    runLoad(3_000);

    assertThat(getMembers()).hasSize(3).doesNotContain(nodeB);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void removesPausedHeadSoonDuringABackoffOnLinksThatHaveDelayedATransfer() {
    startChainWithStandby();
    for (int count = 0; count < 4; count++) {
      SimulatedNode middle = getMembers().get(1);
      middle.pauseProcess();
      runLoad(400);
      middle.resumeProcess();
      runLoad(2_600);
    }
    assertThat(getChain().epoch()).as("epoch after four swaps").isEqualTo(5);
    network.setBandwidth(nodeA.getName(), 4_000_000);
    sendEntry(nodeA, EntryFormat.encodeEntry("large".getBytes(UTF_8), 0, new byte[1 << 20]));
    runLoad(1_000);

    nodeA.pauseProcess();

    assertThat(runLoad(1_200)).isLessThan(180);
    assertThat(getMembers()).doesNotContain(nodeA);
  }

  private void startChainWithStandby() {
    cluster = new SimulatedCluster(loop, new ClusterShape(4, 3, 1, 3, 2, 1_000_000, 2_000_000));
    cluster.setStorageOptions(
        new StorageOptions(4 << 20, 2_000, 16 << 20, 350_000, 16 << 20, 1 << 20, 512 << 10));
    startCluster();
    warmUp();
    waitUntil("the log has a standby", () -> !getChain().learners().isEmpty());
    runLoad(4_000);
  }
}
