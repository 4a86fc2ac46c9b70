package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ClientOptions;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadResult;
import io.chainlog.client.snapshot.CompactedLogReader;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.Quota;
import io.chainlog.cluster.TopicConfig;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.CompactedOffsetMessage;
import io.chainlog.protocol.LostRangeMessage;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.RecoveryCheck;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.NodeProcess;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.compaction.CompactionWorkload;
import io.chainlog.simulator.compaction.RestoringReader;
import io.chainlog.simulator.fault.FaultInjector;
import io.chainlog.simulator.invariant.ReferenceLog;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.workload.ClientMachine;
import io.chainlog.simulator.workload.WireClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;

/** A compacted log with three competing compactors. Every reader is checked against P9. */
final class CompactionScenarioTest extends Scenario {
  private static final int FAULT_SEED_COUNT = 40;
  private static final int UNIQUE_KEY_COUNT = 20;

  private CompactionWorkload workload;

  @AfterEach
  void killCompactors() {
    workload.close();
  }

  @RepeatedTest(FAULT_SEED_COUNT)
  void keepsTheLatestEntryOfEachKeyUnderRandomFaults() {
    startTopic(ClusterShape.drawShape(loop), 60_000);
    workload.startCompactors();
    workload.startLoad();
    runFor(1000);
    var faults = new FaultInjector(cluster, operator, List.of(CompactionWorkload.CLIENT_MACHINE));
    faults.startFaults();
    runFor(6000);
    faults.stopFaults();
    workload.stopLoad();
    restartStoppedNodes();

    new RecoveryCheck(cluster, operator).waitUntilChainsAreWhole();
    appendAndWait("key-0", new byte[1]);
    waitUntilCompacted();
    new RecoveryCheck(cluster, operator).verifyReplicas();

    long keylessCount =
        log.getEntries().stream()
            .filter(
                entry ->
                    new LogEntry(entry.batch(), entry.entryIndex(), entry.offset()).getKey()
                        == null)
            .count();
    assertThat((long) readLog()).isLessThanOrEqualTo(CompactionWorkload.KEY_COUNT + keylessCount);
  }

  @RepeatedTest(SEED_COUNT)
  void removesTombstoneOnlyAfterReadersOfItsValueHadTheRetentionToReachIt() {
    startTopic(ClusterShape.createSingleLogShape(3), 5000);
    appendAndWait("deleted", new byte[1]);
    appendAndWait("kept", new byte[1]);
    workload.startCompactors();
    waitUntilCompacted();
    RestoringReader reader = workload.startReader();
    reader.setPauses(1, 4000);
    waitUntil("the reader has the value", () -> reader.getEntryCount() == 1);
    reader.setPauses(0, 0);

    appendAndWait("deleted", null);
    appendAndWait("kept", new byte[2]);
    waitUntilCompacted();
    waitUntil("the reader is at the end", () -> reader.getNextOffset() == log.getCommitOffset());

    assertThat(readLog()).isEqualTo(2);
    waitUntil("the tombstone is removed", () -> readLog() == 1);
  }

  @RepeatedTest(SEED_COUNT)
  void keepsTombstoneWhileAMemberWithoutControllersServesItsValue() {
    // A minimum chain length of 3 keeps the isolated node in both chains.
    startTopic(new ClusterShape(3, 3, 1, 3, 3, 200_000, 1_000_000), 2000);
    appendAndWait("deleted", new byte[1]);
    appendAndWait("deleted", null);
    appendAndWait("kept", new byte[1]);
    appendAndWait("last", new byte[1]);
    network = cluster.getNetwork();
    client = new WireClient(cluster, CLIENT_ID);
    List<SimulatedNode> heads =
        cluster.getChains().stream().map(chain -> cluster.getMembers(chain).getFirst()).toList();
    SimulatedNode isolatedNode =
        getMembers().stream().filter(node -> !heads.contains(node)).findFirst().orElseThrow();
    isolateFromControllers(isolatedNode);
    workload.startCompactors();
    waitUntilCompacted();
    runFor(15_000);

    assertThat(
            waitForResponse(
                client.sendRequest(isolatedNode, id -> new Request.Read(id, LOG_ID, 0, 1, 1))))
        .isInstanceOf(Response.Entries.class);
    assertThat(readSnapshotOffsets()).as("offsets of the snapshot").containsExactly(1L, 2L);

    network.healNetwork();
    waitUntil("the tombstone is removed", () -> readLog() == 2);
  }

  @RepeatedTest(SEED_COUNT)
  void reportsEveryOffsetOfLostPagesAfterFurtherCompactions() {
    startTopic(ClusterShape.createSingleLogShape(3), 60_000);
    appendUniqueKeys();
    workload.startCompactors();
    waitUntilCompacted();

    destroyBatchOfSnapshot();
    appendUniqueKeys();
    waitUntilCompacted();

    CompactedLogReader reader = createReader();
    long lostCount = 0;
    for (long offset = 0; offset < log.getCommitOffset(); ) {
      var read = reader.readEntries(new LogName(Operator.TOPIC, 0), offset, 1);
      waitUntil("the read has ended", read::isDone);
      if (read.isCompletedExceptionally()) {
        String message = read.exceptionNow().getMessage();
        assertThat(LostRangeMessage.parseFirstOffset(message)).isEqualTo(offset);
        lostCount += LostRangeMessage.parseNextOffset(message) - offset;
        offset = LostRangeMessage.parseNextOffset(message);
      } else {
        assertThat(read.join().entries().getFirst().getOffset()).isEqualTo(offset++);
      }
    }
    assertThat(lostCount).isBetween(1L, UNIQUE_KEY_COUNT - 1L);
  }

  @RepeatedTest(SEED_COUNT)
  void compactsDespiteAQuotaForAllClientIds() {
    startTopic(ClusterShape.createSingleLogShape(3), 60_000);
    for (int index = 0; index < UNIQUE_KEY_COUNT; index++) {
      appendAndWait("key-" + index, new byte[10_000]);
    }
    var responses = new ArrayList<AdminResponse>();
    operator.sendRequest(
        new AdminRequest.SetQuota(Quota.Subject.CLIENT_ID, "*", 1000), responses::add);
    runFor(1000);
    assertThat(responses).singleElement().isInstanceOf(AdminResponse.Result.class);

    workload.startCompactors();

    waitUntilCompacted();
    assertThat(readLog()).isEqualTo(UNIQUE_KEY_COUNT);
  }

  private void appendUniqueKeys() {
    for (int index = 0; index < UNIQUE_KEY_COUNT; index++) {
      appendAndWait("key-" + log.getCommitOffset(), new byte[500]);
    }
  }

  /** Discards the first pages on every member, and accepts their loss. */
  private void destroyBatchOfSnapshot() {
    ChainConfiguration chain = cluster.getChains().getLast();
    ReferenceLog pages = cluster.getChecker().getLog(chain.logId());
    RecordBatch batch = pages.getEntry(chain.trimOffset()).batch();
    var lost = new OffsetRange(batch.getFirstOffset(), batch.getEndOffset());
    pages.recordDestruction(List.of(lost));
    for (SimulatedNode member : cluster.getMembers(chain)) {
      NodeProcess process = member.getProcess();
      process.submitTask(() -> process.findReplica(chain.logId()).discardRange(lost));
    }
    operator.setRevertsMaintenance(true);
    waitUntil("the loss is accepted", () -> !pages.getLostRanges().isEmpty());
  }

  private CompactedLogReader createReader() {
    return new ClientMachine(cluster, "reader", ClientOptions.UNLIMITED_TIMEOUT)
        .createClient("reader")
        .getCompactedReader();
  }

  private List<Long> readSnapshotOffsets() {
    CompletableFuture<ReadResult> result =
        createReader()
            .readSnapshot(
                new LogName(Operator.TOPIC, 0),
                new CompactedOffsetMessage(0, log.getTrimOffset()),
                /* maxEntries= */ 10);
    waitUntil("the read has ended", result::isDone);
    return result.join().entries().stream().map(LogEntry::getOffset).toList();
  }

  private void startTopic(ClusterShape shape, long deleteRetentionMs) {
    TopicConfig config =
        TopicConfig.createChanges(
            Map.of(
                "cleanup.policy", "compact",
                "min.compaction.lag.ms", "0",
                "max.compaction.lag.ms", "500",
                "segment.bytes", "1000",
                "segment.ms", "300",
                "delete.retention.ms", Long.toString(deleteRetentionMs)));
    cluster = new SimulatedCluster(loop, shape);
    cluster.startProcesses();
    operator = new Operator(cluster);
    operator.setTopicConfig(config);
    waitUntil("the chains are whole", operator::areChainsWhole);
    workload = new CompactionWorkload(cluster, operator, config);
    log = workload.getLog();
  }

  /** Acts as a supervisor, because a graceful stop can finish after the faults have ended. */
  private void restartStoppedNodes() {
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    loop.schedule(EventLoop.convertMillis(20), this::restartStoppedNodes);
  }

  private void appendAndWait(String key, byte[] payload) {
    CompletableFuture<Long> offset = workload.appendEntry(key, payload);
    waitUntil("the append has ended", offset::isDone);
    assertThat(offset).isCompleted();
  }

  private void waitUntilCompacted() {
    waitUntil(
        "only the last entry is left", () -> log.getTrimOffset() == log.getCommitOffset() - 1);
    // The members trim after their next poll.
    runFor(500);
  }

  /** Returns the number of entries that a new reader gets. */
  private int readLog() {
    RestoringReader reader = workload.startReader();
    waitUntil("the reader is at the end", () -> reader.getNextOffset() == log.getCommitOffset());
    return reader.getEntryCount();
  }
}
