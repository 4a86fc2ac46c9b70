package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Suspicion;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.fault.RecordDamage;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** A busy chain with a standby and one more idle node. All times are simulated. */
class StandbyScenarioTest extends LoadScenario {
  private static final int STEADY_GAP_MS = 4;

  private SimulatedNode standby;
  private SimulatedNode spare;

  @RepeatedTest(LOAD_SEED_COUNT)
  void swapsPausedFollowerInOneEpochAndKeepsItAsStandby(RepetitionInfo repetition) {
    startChainWithStandby();
    SimulatedNode paused = repetition.getCurrentRepetition() % 2 == 0 ? nodeB : nodeC;

    paused.pauseProcess();
    assertThat(runLoad(2_000)).isLessThanOrEqualTo(20);
    paused.resumeProcess();
    assertThat(runLoad(2_000)).isLessThanOrEqualTo(STEADY_GAP_MS);

    assertSingleSwap(paused);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void swapsCrashedFollowerAndWaitsForItsReturn() {
    startChainWithStandby();

    nodeB.crashProcess();
    assertThat(runLoad(3_000)).isLessThanOrEqualTo(15);
    nodeB.startProcess();
    runLoad(2_000);

    assertSingleSwap(nodeB);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void recruitsIdleNodeWithoutWaitingForASilentFormerMember() {
    startChainWithStandby();
    nodeB.crashProcess();
    runLoad(1_000);

    nodeC.pauseProcess();
    runLoad(250);

    assertThat(getMembers()).containsExactly(nodeA, standby, spare);
    assertRecovery();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void swapsStutteringMiddle() {
    startChainWithStandby();
    assertSteadyAfterOneSecond(nodeB, createStutter(nodeB, 0, 30, 200));
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void swapsTailWithSlowDisk() {
    startChainWithStandby();
    nodeC.setDiskLatencyNanos(EventLoop.convertMillis(20));
    assertSteadyAfterOneSecond(nodeC, _ -> {});
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void swapsMiddleWhoseLinkBecomesSlow() {
    startChainWithStandby();
    delayPeerTraffic(nodeB.getName(), 10);
    assertSteadyAfterOneSecond(nodeB, _ -> {});
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsDistantMemberOnceItsRoundTripIsNormal() {
    startChain(3);
    runFor(2_000);
    delayPeerTraffic(nodeC.getName(), 20);
    runFor(300_000);
    cluster.addNode();
    warmUp();

    runLoad(5_000);

    assertThat(getChain().epoch()).isEqualTo(1);
    assertThat(getChain().learners()).hasSize(1);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void keepsSlowTailWhileHoldersOutsideTheChainReportTheStandbyAsSlow() {
    startChainWithStandby();
    for (SimulatedNode node : List.of(nodeB, nodeC)) {
      node.crashProcess();
      runLoad(3_000);
    }
    List.of(nodeB, nodeC).forEach(SimulatedNode::startProcess);
    runLoad(12_000);
    List<SimulatedNode> members = getMembers();
    NodeIdentity tail = members.getLast().getProcess().getIdentity();
    NodeIdentity learner = getChain().learners().getFirst();
    long epoch = getChain().epoch();
    // An idle holder polls rarely, so the reports about the standby start earlier.
    long tailReportNanos = loop.getNowNanos() + EventLoop.convertMillis(1_000);

    cluster.setPollFilter(
        poll -> {
          SimulatedNode reporter = cluster.getNode(poll.node().identity().nodeId());
          NodeIdentity suspect = members.subList(0, 2).contains(reporter) ? tail : learner;
          var suspicion =
              new Suspicion(
                  suspect,
                  Suspicion.Severity.NONE,
                  Suspicion.Reason.SILENT,
                  0,
                  Suspicion.Severity.NONE,
                  Suspicion.Slowness.PRESENT,
                  false,
                  20,
                  0);
          return poll.node().identity().equals(suspect)
                  || (suspect.equals(tail) && loop.getNowNanos() < tailReportNanos)
              ? poll
              : poll.withReports(List.of(suspicion), poll.replicas());
        });
    runLoad(3_000);

    assertThat(getChain().epoch()).isEqualTo(epoch);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void swapsNobodyWhenAllDisksAreSlow() {
    startChainWithStandby();
    cluster.getNodes().forEach(node -> node.setDiskLatencyNanos(EventLoop.convertMillis(60)));
    runLoad(2_000);
    long epoch = getChain().epoch();

    runLoad(6_000);

    assertThat(getChain().epoch()).isEqualTo(epoch);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void releasesTheSuspectFilesOfAStandbyWithATornWrite() throws IOException {
    startChainWithStandby();
    standby.crashProcess();
    String fileName = RecordDamage.listBatches(standby.getDirectory()).getLast().fileName();
    // A write that has reached only one of its sectors.
    var tornWrite = new byte[2048];
    Arrays.fill(tornWrite, 1536, 2048, (byte) 1);
    standby
        .getDirectory()
        .writeFile(fileName, standby.getDirectory().getFileSize(fileName), List.of(tornWrite));
    standby.recordEntryDamage();
    standby.startProcess();
    assertThat(getReplica(standby).hasSuspectSuffix()).isTrue();

    runLoad(5_000);

    assertThat(getChain().learners()).containsExactly(standby.getProcess().getIdentity());
    assertThat(getReplica(standby).hasSuspectSuffix()).isFalse();
  }

  private void startChainWithStandby() {
    startChain(3);
    List<SimulatedNode> idleNodes = List.of(cluster.addNode(), cluster.addNode());
    warmUp();
    runLoad(3_000);
    standby = cluster.getNode(getChain().learners().getFirst().nodeId());
    spare = idleNodes.get(1 - idleNodes.indexOf(standby));
  }

  private void delayPeerTraffic(String machine, int delayMs) {
    network.delayMessages(
        (from, to, message) ->
            Network.matchMachine(machine).matchesMessage(from, to, message)
                && SimulatedCluster.isNode(from)
                && SimulatedCluster.isNode(to),
        EventLoop.convertMillis(delayMs));
  }

  private void assertSteadyAfterOneSecond(SimulatedNode faulty, IntConsumer faults) {
    runLoad(1_000, faults);
    assertThat(runLoad(4_000, faults)).isLessThanOrEqualTo(STEADY_GAP_MS);
    assertSingleSwap(faulty);
  }

  private void assertSingleSwap(SimulatedNode removed) {
    assertThat(getChain().epoch()).isEqualTo(2);
    assertThat(getMembers()).hasSize(3).startsWith(nodeA).endsWith(standby);
    assertThat(getChain().learners()).containsExactly(removed.getProcess().getIdentity());
    assertThat(getReplica(spare)).isNull();
    assertRecovery();
  }
}
