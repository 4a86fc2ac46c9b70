package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.protocol.EntryFingerprints;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.fault.RecordDamage;
import io.chainlog.simulator.invariant.RequestKey;
import io.chainlog.simulator.workload.Payloads;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.junit.jupiter.api.RepeatedTest;

/** What replicas know and do that have missed a trim or the entries before it. */
class TrimScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void trimsFormerMemberWhoseDiskIsFull() {
    startChain(3);
    appendPastCache();
    nodeC.fillDisk(100_000);
    waitForMembers(nodeA, nodeB);
    runFor(10_000);
    trimLog(100);

    waitUntil("the full node has trimmed", () -> getReplica(nodeC).getStartOffset() == 100);
  }

  @RepeatedTest(SEED_COUNT)
  void releasesSuspectFilesOfFormerMemberWhoseDiskIsFull() throws IOException {
    startChain(3);
    appendPastCache();
    nodeC.crashProcess();
    RecordDamage.StoredBatch last = RecordDamage.listBatches(nodeC.getDirectory()).getLast();
    var directory = nodeC.getDirectory();
    // A write that has reached only one of its sectors.
    var tornWrite = new byte[2048];
    Arrays.fill(tornWrite, 1536, 2048, (byte) 1);
    directory.writeFile(
        last.fileName(), directory.getFileSize(last.fileName()), List.of(tornWrite));
    nodeC.recordEntryDamage();
    waitForMembers(nodeA, nodeB);
    nodeC.fillDisk(100_000);
    nodeC.startProcess();
    runFor(10_000);
    assertThat(getReplica(nodeC).hasSuspectSuffix()).isTrue();

    trimLog(100);

    waitUntil("the full node keeps no suspect file", () -> !getReplica(nodeC).hasSuspectSuffix());
  }

  @RepeatedTest(SEED_COUNT)
  void describesLastTrimmedEntryOnMemberThatJoinedAfterTrim() {
    startChain(3);
    appendPastCache();
    RecordBatch batch = log.getEntry(19).batch();
    trimLog(20);
    nodeC.crashProcess();
    nodeC.wipeDisk();
    runFor(20_000);
    // A restart empties the caches, so that the new member receives no trimmed entry.
    cluster.getNodes().forEach(Scenario::restartNode);
    assertRecovery();
    runFor(20_000);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    assertRecovery();

    for (SimulatedNode member : getMembers()) {
      assertThat(
              waitForResponse(
                  client.sendRequest(
                      member,
                      id -> new Request.FindTimestamp(id, LOG_ID, batch.getTimestampMs() + 1))))
          .isInstanceOf(Response.QueryResult.class);
      var refusal =
          (Response.Refused)
              waitForResponse(
                  client.sendRequest(member, id -> new Request.Read(id, LOG_ID, 19, 1, 1)));
      assertThat(EntryFingerprints.findInMessage(refusal.message()))
          .isEqualTo(EntryFingerprints.computeFingerprint(batch, batch.findEntryIndex(19)));
    }
  }

  @RepeatedTest(SEED_COUNT)
  void boundsTimestampsOnMemberThatHasCopiedNoEntry() {
    startChain(3);
    nodeC.crashProcess();
    nodeC.wipeDisk();
    runFor(3000);
    dropMessagesTo(nodeC, PeerMessage.FetchReply.class);
    cluster.getNodes().forEach(Scenario::restartNode);
    waitUntil("the empty node has joined", () -> isListedAs(nodeC, ChainMember.State.SYNCING));
    waitUntilDurable(nodeC, 3);
    restartNode(nodeC);
    runFor(3000);

    assertThat(getReplica(nodeC).getLastTimestampMs())
        .isEqualTo(log.getEntry(2).batch().getTimestampMs());
  }

  @RepeatedTest(SEED_COUNT)
  void describesLastTrimmedEntryThatOnlyAFormerMemberHeld() {
    startChain(3);
    SimulatedNode nodeD = cluster.addNode();
    runFor(3000);
    RecordBatch batch = log.getEntry(2).batch();
    nodeC.crashProcess();
    waitUntil("D serves", () -> isListedAs(nodeD, ChainMember.State.SERVING));
    runFor(3000);
    for (SimulatedNode node : List.of(nodeA, nodeB, nodeD)) {
      node.crashProcess();
      RecordDamage.damageEntry(node.getDirectory(), LOG_ID, 2, loop.getRandom());
      node.recordEntryDamage();
      node.startProcess();
    }
    trimLog(3);
    runFor(3000);
    assertThat(getReplica(nodeA).getTrimBoundary().hasFingerprint()).isFalse();
    nodeC.startProcess();
    runFor(70_000);

    assertThat(getReplica(nodeA).getTrimBoundary().fingerprint())
        .isEqualTo(EntryFingerprints.computeFingerprint(batch, batch.findEntryIndex(2)));
  }

  @RepeatedTest(SEED_COUNT)
  void awaitsFingerprintOfLastTrimmedEntryAfterRestart() {
    startChain(2);
    runFor(3000);
    for (SimulatedNode node : List.of(nodeA, nodeB)) {
      RecordDamage.damageEntry(node.getDirectory(), LOG_ID, 2, loop.getRandom());
      node.recordEntryDamage();
      restartNode(node);
    }
    trimLog(3);
    runFor(70_000);
    assertThat(getReplica(nodeA).getTrimBoundary().hasFingerprint()).isFalse();

    restartNode(nodeA);
    runFor(3000);

    assertThat(getReplica(nodeA).isTrimBoundaryPending()).isTrue();
    waitUntil("the wait has ended", () -> !getReplica(nodeA).isTrimBoundaryPending());
  }

  @RepeatedTest(SEED_COUNT)
  void withdrawsTrimProposalOfIdleHeadWhenLimitIsRaised() {
    startChain(3);
    appendPastCache();
    runFor(5000 + loop.getRandom().nextInt(1000));
    var proposedOffset = new AtomicLong();
    network.dropMessages(
        (_, _, message) -> {
          if (message instanceof Poll poll) {
            poll.replicas().forEach(report -> proposedOffset.addAndGet(report.retentionOffset()));
          }
          return false;
        });
    operator.sendRequest(new AdminRequest.SetRetention(Operator.TOPIC, 1000, 0, false));
    waitUntil("the head has proposed a trim", () -> proposedOffset.get() > 0);

    operator.sendRequest(new AdminRequest.SetRetention(Operator.TOPIC, 1L << 30, 0, false));
    runFor(50);
    long expectedOffset = getChain().trimOffset();
    runFor(5000);

    assertThat(getChain().trimOffset()).isEqualTo(expectedOffset);
  }

  @RepeatedTest(SEED_COUNT)
  void servesNoEntryBelowATrimOffsetInsideABatch() {
    assertTrimIsExact(trimInsideBatch());
  }

  @RepeatedTest(SEED_COUNT)
  void servesNoEntryBelowAnEarlierTrimOffsetAfterTheTopicGetsAnArchive() {
    RecordBatch batch = trimInsideBatch();

    var responses = new ArrayList<AdminResponse>();
    operator.sendRequest(
        new AdminRequest.SetArchive(Operator.TOPIC, "file:///archive", false, false),
        responses::add);
    runFor(2000);

    assertThat(responses).singleElement().isInstanceOf(AdminResponse.Result.class);
    assertTrimIsExact(batch);
  }

  /** Trims to offset 5, and returns the batch of the offsets 3 to 6. */
  private RecordBatch trimInsideBatch() {
    startChain(3);
    var group = new ByteArrayOutputStream();
    for (int index = 0; index < 4; index++) {
      group.writeBytes(Payloads.encodeEntry(new RequestKey(CLIENT_ID, createRequestId()), 0));
    }
    waitForResponse(
        client.sendRequest(
            nodeA,
            id -> new Request.AppendGroup(id, LOG_ID, Request.NO_REQUEST_ID, group.toByteArray())));
    RecordBatch batch = log.getEntry(4).batch();
    runFor(1000);
    operator.sendRequest(new AdminRequest.TrimLog(Operator.TOPIC, 0, 5, false));
    runFor(2000);
    return batch;
  }

  private void assertTrimIsExact(RecordBatch batch) {
    for (SimulatedNode member : getMembers()) {
      assertThat(getReplica(member).getStartOffset()).isEqualTo(3);
      var range = (Response.OffsetRange) waitForResponse(queryOffsetRange(member));
      assertThat(range.startOffset()).as("start offset").isEqualTo(5);
      assertTrimmed(member, id -> new Request.Read(id, LOG_ID, 3, 1, 1));
      assertTrimmed(member, id -> new Request.FindTimestamp(id, LOG_ID, batch.getTimestampMs()));
      String message = assertTrimmed(member, id -> new Request.Subscribe(id, LOG_ID, 4, 1000));
      assertThat(EntryFingerprints.findInMessage(message))
          .isEqualTo(EntryFingerprints.computeFingerprint(batch, batch.findEntryIndex(4)));
      assertThat(
              waitForResponse(
                  client.sendRequest(member, id -> new Request.Read(id, LOG_ID, 5, 1, 1))))
          .isInstanceOf(Response.Entries.class);
    }
  }

  /** Returns the message of the refusal. */
  private String assertTrimmed(SimulatedNode member, IntFunction<Request> requestFactory) {
    var refusal = (Response.Refused) waitForResponse(client.sendRequest(member, requestFactory));
    assertThat(refusal.code()).isEqualTo(ErrorCode.OFFSET_TRIMMED);
    return refusal.message();
  }

  private void trimLog(long offset) {
    runFor(1000);
    operator.sendRequest(new AdminRequest.TrimLog(Operator.TOPIC, 0, offset, false));
    waitUntil("the head has trimmed", () -> getReplica(nodeA).getStartOffset() == offset);
  }
}
