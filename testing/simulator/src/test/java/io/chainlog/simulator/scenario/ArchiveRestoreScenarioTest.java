package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.archive.read.ArchivedRequestIds;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.EntryFingerprints;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.invariant.CommittedEntry;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Every server is lost, and an empty cluster is restored from the archive. */
class ArchiveRestoreScenarioTest extends ArchivedScenario {
  private static final long ALL_ENTRIES = Long.MAX_VALUE;

  /** A spare shows any needless replacement of a member. */
  @Override
  void startChain(int chainLength) {
    cluster =
        new SimulatedCluster(loop, new ClusterShape(4, 3, 1, chainLength, 2, 200_000, 1_000_000));
    startCluster();
  }

  @RepeatedTest(3)
  void restoresTheArchivedEntriesAndAssignsNoLostOffsetAgain() {
    archiveAndTrim(10);
    restartNode(nodeA);
    archiveEntries(10);
    archive.stopArchiving();
    appendEntries(5);

    restoreCluster(ALL_ENTRIES);

    assertThat(log.getEntries()).hasSize(23);
    assertRestoredLog();
    assertThat(appendEntry(24)).isGreaterThan(OffsetReservation.UNKNOWN_OFFSET_COUNT);
    getMembers().forEach(node -> assertThat(getReplica(node).getStartOffset()).isEqualTo(22));
    resumeAndCheckArchive();
  }

  @RepeatedTest(3)
  void restoresAnEarlierTimeAndThenTheRestoredCluster() {
    appendEntries(5);
    runFor(5);
    appendEntries(5);
    restartNode(nodeA);
    archiveAndTrim(10);

    restoreCluster(log.getEntry(8).batch().getTimestampMs());
    assertThat(log.getEntries()).hasSize(8);
    assertRestoredLog();
    assertThat(appendEntry(8)).isGreaterThan(OffsetReservation.UNKNOWN_OFFSET_COUNT);
    resumeAndCheckArchive();

    runFor(10_000);
    restoreCluster(ALL_ENTRIES);
    assertRestoredLog();
    assertThat(appendEntry(9)).isEqualTo(log.getCommitOffset() - 1);
    resumeAndCheckArchive();
  }

  @RepeatedTest(SEED_COUNT)
  void recoversTheEndAgainIfTheFirstHeadFailsBeforeAnyMemberHasIt() {
    archiveEntries(10);
    AdminRequest restore = destroyCluster(ALL_ENTRIES);
    long formerEpoch = getChain().epoch();
    // An epoch usually starts before any Follow. Otherwise its learners need one to become ready.
    long deadlineNanos = loop.getNowNanos() + EventLoop.convertMillis(10_000);
    Network.Rule rule =
        network.dropMessages(
            (_, _, message) ->
                message instanceof PeerMessage.Follow
                    && (loop.getNowNanos() < deadlineNanos
                        || getChain().mode() == ChainConfiguration.Mode.RUNNING));
    assertThat(commitRequest(restore)).isTrue();
    waitUntil(
        "an epoch has started",
        () ->
            getChain().epoch() > formerEpoch
                && getChain().mode() == ChainConfiguration.Mode.RUNNING);

    SimulatedNode head = getMembers().getFirst();
    head.crashProcess();
    network.removeRule(rule);

    assertThat(appendEntry(5)).isEqualTo(5);
    head.startProcess();
    assertRestoredLog();
  }

  @RepeatedTest(3)
  void restoresALogWithoutEntries() {
    archiveEntries(5);

    restoreCluster(1);

    assertThat(appendEntry(0)).isGreaterThan(OffsetReservation.UNKNOWN_OFFSET_COUNT);
    resumeAndCheckArchive();
  }

  @RepeatedTest(3)
  void leavesTheArchiveUnchangedInADrill() {
    archiveAndTrim(10);
    restoreCluster(ALL_ENTRIES);
    archive.setTrimming(true);

    appendEntries(10);
    runFor(10_000);

    var expiry = new AdminRequest.ExpireArchive(Operator.TOPIC, 0, List.of(5L), false);
    for (AdminRequest request :
        List.of(
            expiry, new AdminRequest.SetArchive(Operator.TOPIC, "s3://simulated", true, false))) {
      assertThat(sendAdminRequest(request)).asString().contains("only reads it");
    }
    assertThat(log.getTrimOffset()).isEqualTo(12);
  }

  /** The exact ids of a long archive take hours. */
  @RepeatedTest(3)
  void acceptsAppendsBeforeItHasReadTheExactIds() {
    do {
      archiveEntries(2);
    } while (ArchivedRequestIds.findSummary(archive.openLog(0), Long.MAX_VALUE) == null);
    archiveEntries(2);
    long lastOffset = log.getCommitOffset() - 1;

    restoreCluster(ALL_ENTRIES);
    waitUntil(
        "the reference has the highest ids",
        () ->
            !getMembers().isEmpty()
                && getReplica(getMembers().getFirst()) != null
                && getReplica(getMembers().getFirst()).getStartOffset() > 0
                && getReplica(getMembers().getFirst()).hasHighestRequestIds());
    cluster.getBucket().setStalled(true);

    appendEntries(1);
    long epoch = getChain().epoch();
    runFor(120_000);
    assertThat(getReplica(getMembers().getFirst()).hasDeduplicationState()).isFalse();
    assertThat(getChain().epoch()).isEqualTo(epoch);
    assertThat(operator.getLogs().getFirst().resolution()).isEmpty();
    assertThat(appendEntry(lastOffset)).isEqualTo(lastOffset);
    assertThat(readOffset(getMembers().getFirst(), lastOffset))
        .isInstanceOf(Response.Entries.class);
    restartNode(getMembers().getFirst());
    appendEntries(1);
    cluster.getBucket().setStalled(false);
    assertRestoredLog();
  }

  @RepeatedTest(3)
  void keepsTheIdsOfExpiredEntriesThroughARestore() {
    archiveEntries(10);
    runFor(5);
    archiveEntries(10);
    archiveAndTrim(10);
    long beforeMs = log.getEntry(13).batch().getTimestampMs();
    String firstKey = findObjectKey(0);
    runFor(1_000);

    archive.expireEntries(beforeMs, this::commitRequest);

    assertThat(cluster.getBucket().getStore().readSuffix(firstKey, 1)).isNull();
    assertExpiredBelow(13);
    restoreCluster(ALL_ENTRIES);
    assertRestoredLog();
    assertExpiredBelow(13);
    resumeAndCheckArchive();
  }

  @RepeatedTest(3)
  void returnsTheFingerprintOfTheLastExpiredEntry() {
    archiveEntries(10);
    runFor(5);
    archiveAndTrim(10);
    runFor(1_000);
    archive.expireEntries(log.getEntry(13).batch().getTimestampMs(), this::commitRequest);
    runFor(1_000);

    Response refusal =
        waitForResponse(client.sendRequest(nodeA, id -> new Request.Read(id, LOG_ID, 12, 1, 1)));

    assertThat(EntryFingerprints.findInMessage(((Response.Refused) refusal).message()))
        .isEqualTo(
            EntryFingerprints.computeFingerprint(
                log.getEntry(12).batch(), log.getEntry(12).entryIndex()));
  }

  @RepeatedTest(3)
  void expiresNoEntryThatAReplicaMayNeed() {
    archiveAndTrim(10);
    archiveEntries(10);
    archiveEntries(10);

    archive.expireEntries(Long.MAX_VALUE, this::commitRequest);

    assertThat(log.getExpiredOffset()).isLessThan(log.getTrimOffset());
    long archiveId =
        ((AdminResponse.Topics) sendAdminRequest(new AdminRequest.ListTopics()))
            .topics()
            .getFirst()
            .archive()
            .archiveId();
    assertThat(
            sendAdminRequest(
                new AdminRequest.ExpireArchive(Operator.TOPIC, archiveId, List.of(23L), false)))
        .asString()
        .contains("is trimmed only to offset 12");
  }

  /** Servers crash during restores and expiries, and the store fails. */
  @RepeatedTest(SEED_COUNT)
  void restoresAndExpiresRepeatedlyDuringFaults() {
    archive.setTrimming(true);
    archiveEntries(1);
    for (int round = 0; round < 2; round++) {
      for (int count = loop.getRandom().nextInt(1, 12); count > 0; count--) {
        appendEntries(loop.getRandom().nextInt(1, 10));
        runFor(loop.getRandom().nextInt(1_500));
        if (loop.drawChance(0.3)) {
          archiveEntries(1);
          // The command is killed in half of the cases, before it has seen the commit.
          archive.expireEntries(
              drawTimestampMs(), request -> commitRequest(request) && loop.drawChance(0.5));
        }
        if (loop.drawChance(0.2)) {
          restartNode(loop.drawElement(cluster.getNodes()));
        }
      }
      AdminRequest restore =
          destroyCluster(loop.drawChance(0.5) ? ALL_ENTRIES : drawTimestampMs() + 1);
      assertThat(commitRequest(restore)).isTrue();
      operator.setRepairsLogs(true);
      cluster.getBucket().setFailureProbability(0.3);
      for (int count = loop.getRandom().nextInt(6); count > 0; count--) {
        runFor(loop.drawLogUniform(1, 2_000));
        SimulatedNode node = loop.drawElement(cluster.getNodes());
        node.losePower();
        client.closeConnection(node);
        runFor(loop.drawLogUniform(1, 2_000));
        node.startProcess();
        if (loop.drawChance(0.2)) {
          cluster.getConsensus().electOtherLeader();
        }
      }
      cluster.getBucket().setFailureProbability(0);
      assertRestoredLog();
      resumeAndCheckArchive();
    }
  }

  private long drawTimestampMs() {
    List<CommittedEntry> entries =
        log.getEntries().stream().filter(entry -> !log.isRemoved(entry)).toList();
    return loop.drawElement(entries).batch().getTimestampMs();
  }

  private boolean commitRequest(AdminRequest request) {
    return sendAdminRequest(request) instanceof AdminResponse.Result;
  }

  private void restoreCluster(long untilMs) {
    assertThat(sendAdminRequest(destroyCluster(untilMs))).isInstanceOf(AdminResponse.Result.class);
  }

  /** The invariants compare every answer with the reference log. */
  private void assertRestoredLog() {
    List<CommittedEntry> entries = List.copyOf(log.getEntries());
    assertThat(appendEntry(createRequestId()))
        .isGreaterThan(OffsetReservation.UNKNOWN_OFFSET_COUNT);
    assertRecovery();
    SimulatedNode tail = getMembers().getLast();
    for (CommittedEntry entry : entries) {
      if (log.isRemoved(entry)) {
        long commitOffset = log.getCommitOffset();
        waitForResponse(sendAppend(getMembers().getFirst(), entry.key().requestId()));
        assertThat(log.getCommitOffset()).isEqualTo(commitOffset);
      } else {
        assertThat(appendEntry(entry.key().requestId())).isEqualTo(entry.offset());
        assertThat(readOffset(tail, entry.offset())).isInstanceOf(Response.Entries.class);
      }
    }
  }

  private void assertExpiredBelow(long offset) {
    runFor(1_000);
    SimulatedNode head = getMembers().getFirst();
    assertThat(((Response.OffsetRange) waitForResponse(queryOffsetRange(head))).startOffset())
        .isEqualTo(offset);
    assertThat(((Response.Refused) readOffset(head, offset - 1)).code())
        .isEqualTo(ErrorCode.OFFSET_TRIMMED);
    assertThat(((Response.Refused) waitForResponse(sendAppend(head, offset - 1))).code())
        .isEqualTo(ErrorCode.REQUEST_EXPIRED);
    assertThat(appendEntry(offset)).isEqualTo(offset);
  }

  private Response readOffset(SimulatedNode node, long offset) {
    return waitForResponse(
        client.sendRequest(node, id -> new Request.Read(id, LOG_ID, offset, 1, 1000)));
  }

  private void resumeAndCheckArchive() {
    assertThat(commitRequest(archive.resumeArchive())).isTrue();
    archiveEntries(3);
    archive.checkArchive();
  }
}
