package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ShutdownRecord;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** Restarts of a log's only member, on its current disk and on older images. */
class SoleMemberScenarioTest extends Scenario {
  private SimulatedNode member;

  @BeforeEach
  void startSoleMember() {
    startChain(2);
    cluster.setChainLength(1, 1);
    operator.sendRequest(new AdminRequest.SetChainLength(Operator.TOPIC, 1, 1, false));
    waitUntil("one member is left", () -> getMembers().size() == 1);
    member = getMembers().getFirst();
    // A member that stops would otherwise hand its log over.
    (member.equals(nodeA) ? nodeB : nodeA).crashProcess();
    runFor(3000);
  }

  @RepeatedTest(SEED_COUNT)
  void resumesWithoutGapAfterEachShutdown() {
    for (long offset = 3; offset < 6; offset++) {
      shutDownMember();
      member.startProcess();

      assertThat(appendEntry(createRequestId())).isEqualTo(offset);
    }
  }

  @RepeatedTest(SEED_COUNT)
  void resumesWithoutGapAfterCrashOnceOperatorTrustsDisk() {
    member.losePower();
    member.startProcess();
    assertLogAwaitsOperator();
    shutDownMember();
    member.startProcess();
    assertLogAwaitsOperator();

    operator.sendRequest(new AdminRequest.ResumeLog(Operator.TOPIC, 0, false));

    // The append of each wait may commit first.
    assertThat(appendEntry(createRequestId())).isBetween(3L, 5L);
  }

  @RepeatedTest(SEED_COUNT)
  void waitsOnImageOfRunningProcess() {
    MemoryDirectory image = member.getDirectory().copySyncedState();

    loseUnreportedEntries(() -> member.rollBackDisk(image));

    assertLogAwaitsOperator();
  }

  @RepeatedTest(SEED_COUNT)
  void waitsOnImageOfEarlierShutdown() {
    shutDownMember();
    MemoryDirectory image = member.getDirectory().copySyncedState();
    member.startProcess();
    waitUntil("the chain is whole", operator::areChainsWhole);
    runFor(3000);

    loseUnreportedEntries(() -> member.rollBackDisk(image));

    assertLogAwaitsOperator();
  }

  @RepeatedTest(SEED_COUNT)
  void waitsOnOlderDataBesideCurrentShutdownRecord() throws IOException {
    MemoryDirectory image = member.getDirectory().copySyncedState();
    Network.Rule polls = dropPolls();
    appendEntries(2);
    shutDownMember();
    var record = new byte[(int) member.getDirectory().getFileSize(ShutdownRecord.FILE_NAME)];
    member.getDirectory().readFile(ShutdownRecord.FILE_NAME, 0, record);

    member.rollBackDisk(image);
    member.getDirectory().createFile(ShutdownRecord.FILE_NAME);
    member.getDirectory().writeFile(ShutdownRecord.FILE_NAME, 0, List.of(record));
    network.removeRule(polls);
    member.startProcess();

    assertLogAwaitsOperator();
  }

  /** The controllers' recorded commit offset therefore does not reveal the old image. */
  private void loseUnreportedEntries(Runnable restore) {
    Network.Rule polls = dropPolls();
    appendEntries(2);
    restore.run();
    network.removeRule(polls);
    member.startProcess();
  }

  private Network.Rule dropPolls() {
    return network.dropMessages((_, _, message) -> message instanceof Poll);
  }

  private void shutDownMember() {
    member.getProcess().stopGracefully();
    waitUntil("the member has exited", () -> !member.isRunning());
  }

  private void assertLogAwaitsOperator() {
    assertAppendsWait();
    assertThat(operator.getLogs().getFirst().resolution())
        .contains("log accept-data-loss", "log resume");
  }
}
