package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.RareState;
import io.chainlog.storage.memory.MemoryDirectory;
import java.util.function.Consumer;
import org.junit.jupiter.api.RepeatedTest;

/** Truncation, and the choice of the replica from which a log resumes. */
class SurvivorScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void keepsAcknowledgedEntryAboveTheSurvivorsCommitOffset() {
    startChain(3);
    dropMessagesTo(nodeB, PeerMessage.Commit.class);
    long requestId = createRequestId();
    long offset = appendEntry(requestId);

    nodeB.losePower();
    nodeB.startProcess();
    assertThat(getReplica(nodeB).getCommitOffset()).isLessThanOrEqualTo(offset);
    replaceMachine(nodeA);
    replaceMachine(nodeC);
    operator.setRepairsLogs(true);

    assertRecovery();
    assertThat(appendEntry(requestId)).isEqualTo(offset);
  }

  @RepeatedTest(SEED_COUNT)
  void truncatesDifferentEntriesOfEqualLengthAcrossEmptyEpochs() {
    startChain(3);
    dropRecordsFrom(nodeA);
    for (int count = 0; count < 10; count++) {
      sendAppend(nodeA, createRequestId());
    }
    waitUntilDurable(nodeA, 13);
    nodeA.crashProcess();
    appendEntries(5);
    restartNode(nodeB);
    waitUntil("B is back", () -> isListedAs(nodeB, ChainMember.State.SERVING));
    appendEntries(5);
    assertThat(log.getCommitOffset()).isEqualTo(13);

    assertRecovery();

    assertThat(getMembers()).contains(nodeA);
    assertThat(cluster.getRareStates().getStates()).contains(RareState.SYNCED_SUFFIX_TRUNCATED);
  }

  @RepeatedTest(SEED_COUNT)
  void neitherAcknowledgesAloneNorPromotesStaleMember() {
    startChain(3);
    nodeC.crashProcess();
    appendEntries(3);
    nodeB.crashProcess();
    assertAppendsWait();

    nodeA.crashProcess();
    nodeC.startProcess();
    cluster.addNode();

    assertAppendsWait();
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void waitsForEveryMemberWhenTheFirstReturnsWithShorterLog() {
    startChain(3);
    MemoryDirectory oldDisk = nodeA.getDirectory().copySyncedState();
    appendEntries(3);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    nodeA.rollBackDisk(oldDisk);
    nodeA.startProcess();
    cluster.addNode();
    assertAppendsWait();

    nodeB.startProcess();
    assertAppendsWait();
    nodeC.startProcess();

    appendEntries(1);
    assertThat(getMembers().getFirst()).isEqualTo(nodeB);
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void waitsForTheIntactMemberWhenTwoReturnWithOldDisks() {
    startChain(3);
    MemoryDirectory oldDiskA = nodeA.getDirectory().copySyncedState();
    MemoryDirectory oldDiskB = nodeB.getDirectory().copySyncedState();
    appendEntries(3);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    nodeA.rollBackDisk(oldDiskA);
    nodeB.rollBackDisk(oldDiskB);
    nodeA.startProcess();
    nodeB.startProcess();

    assertAppendsWait();
    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void assignsNoOffsetAgainWhenTheOnlyRemainingDiskIsOld() {
    startChain(3);
    runFor(2000);
    MemoryDirectory oldDisk = nodeA.getDirectory().copySyncedState();
    appendEntries(1);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    nodeA.rollBackDisk(oldDisk);
    nodeB.wipeDisk();
    nodeC.wipeDisk();
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    runFor(3_000);
    operator.sendRequest(new AdminRequest.DeclareNodeLost(nodeB.getName(), false));
    operator.sendRequest(new AdminRequest.DeclareNodeLost(nodeC.getName(), false));

    assertAppendsWait();
    assertThat(operator.getLogs().getFirst().resolution()).contains("log accept-data-loss");
  }

  @RepeatedTest(SEED_COUNT)
  void resumesAfterOneCommandWhenTheHeadNeverReturns() {
    startChain(3);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    replaceMachine(nodeA);
    nodeB.startProcess();
    nodeC.startProcess();
    assertAppendsWait();
    assertThat(operator.getLogs().getFirst().resolution())
        .contains("node declare-lost", nodeA.getName());

    operator.sendRequest(new AdminRequest.DeclareNodeLost(nodeA.getName(), false));

    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void resumesFromOneRestartedMemberOnlyAfterTheOthersAreDeclaredLost() {
    startChain(3);
    nodeC.losePower();
    replaceMachine(nodeA);
    replaceMachine(nodeB);
    nodeC.startProcess();
    assertAppendsWait();
    assertThat(operator.getLogs().getFirst().resolution()).contains("node declare-lost");

    operator.setRepairsLogs(true);

    assertRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void distrustsEmptyDisks() {
    startChain(3);
    assertDamagedMemberDoesNotDecide(SimulatedNode::wipeDisk);
  }

  @RepeatedTest(SEED_COUNT)
  void distrustsOldDiskImage() {
    startChain(3);
    MemoryDirectory oldDisk = nodeC.getDirectory().copySyncedState();
    assertDamagedMemberDoesNotDecide(node -> node.rollBackDisk(oldDisk));
  }

  @RepeatedTest(SEED_COUNT)
  void distrustsDiskWithoutItsLastDataFiles() {
    startChain(3);
    assertDamagedMemberDoesNotDecide(
        node -> {
          MemoryDirectory directory = node.getDirectory();
          directory.listFiles().reversed().stream()
              .filter(name -> name.endsWith(".data"))
              .limit(2)
              .forEach(directory::deleteFile);
        });
  }

  /** The two empty disks register after the survivor, and so fail after it. */
  @RepeatedTest(SEED_COUNT)
  void keepsRestartedSurvivorWhileNoOtherMemberPolls() {
    startChain(3);
    nodeA.losePower();
    nodeB.losePower();
    nodeC.losePower();
    nodeC.startProcess();
    runFor(900);

    nodeA.wipeDisk();
    nodeB.wipeDisk();
    nodeA.startProcess();
    nodeB.startProcess();
    assertAppendsWait();
    operator.sendRequest(new AdminRequest.DeclareNodeLost(nodeA.getName(), false));
    operator.sendRequest(new AdminRequest.DeclareNodeLost(nodeB.getName(), false));
    assertAppendsWait();
    operator.sendRequest(new AdminRequest.ResumeLog(Operator.TOPIC, 0, false));

    assertRecovery();
  }

  private void assertDamagedMemberDoesNotDecide(Consumer<SimulatedNode> damage) {
    appendEntries(3);
    cluster.getNodes().forEach(SimulatedNode::crashProcess);
    damage.accept(nodeC);
    nodeC.startProcess();
    cluster.addNode();

    assertAppendsWait();
    assertRecovery();
  }

  private void replaceMachine(SimulatedNode node) {
    node.destroyMachine();
    cluster.addNode();
  }
}
