package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestInfo;

/** Full holders have the start of the log, and members without space for that have the rest. */
class PartialReplicaScenarioTest extends Scenario {
  private static final int REPETITION_COUNT = 3;
  private static final int LARGE_PAYLOAD_BYTES = 200_000;
  private static final int OLD_ENTRY_COUNT = 33;
  private static final String SMALL_PREFIX_TAG = "small-prefix";

  @BeforeEach
  void createPartialReplicas(TestInfo test) {
    startChain(2);
    long endOffset = OLD_ENTRY_COUNT;
    if (test.getTags().contains(SMALL_PREFIX_TAG)) {
      appendEntries(300);
      endOffset += 300;
    }
    while (log.getCommitOffset() < endOffset) {
      byte[] payload = new byte[LARGE_PAYLOAD_BYTES];
      waitForResponse(
          sendEntry(nodeA, EntryFormat.encodeEntry(new byte[] {'c'}, createRequestId(), payload)));
    }
    runFor(60_000);
    List<SimulatedNode> spares = List.of(cluster.addNode(), cluster.addNode());
    runFor(1000);
    spares.forEach(spare -> spare.fillDisk(Poll.RESERVED_DISK_BYTES + 2_000_000));
    runFor(3000);
    nodeA.fillDisk(100_000);
    nodeB.fillDisk(100_000);
    waitUntil("the spares are members", () -> getMembers().containsAll(spares));
    runFor(5000);
    nodeA.crashProcess();
    nodeB.crashProcess();
    appendPastCache();
    appendPastCache();
    nodeA.startProcess();
    nodeB.startProcess();
    runFor(10_000);
    assertThat(cluster.getNodes())
        .noneMatch(
            node ->
                getReplica(node).getMissingRanges().isEmpty()
                    && getReplica(node).getCommitOffset() == log.getCommitOffset());
  }

  @RepeatedTest(REPETITION_COUNT)
  void answersReadsAndTimestampQueriesForEveryOffset() {
    for (long offset = 0; offset < log.getCommitOffset(); offset++) {
      long fromOffset = offset;
      long timestampMs = log.getEntry(offset).batch().getTimestampMs();

      assertThat(waitForResponse(sendToHead(id -> new Request.Read(id, LOG_ID, fromOffset, 5, 1))))
          .isInstanceOf(Response.Entries.class);
      assertThat(
              waitForResponse(sendToHead(id -> new Request.FindTimestamp(id, LOG_ID, timestampMs))))
          .isInstanceOf(Response.QueryResult.class);
    }
  }

  @RepeatedTest(REPETITION_COUNT)
  void pushesWholeLogToSubscription() {
    List<Response> responses = sendToHead(id -> new Request.Subscribe(id, LOG_ID, 0, 1 << 24));
    runFor(10_000);

    assertThat(responses).allMatch(Response.Entries.class::isInstance);
    assertThat(
            responses.stream()
                .flatMap(response -> ((Response.Entries) response).batches().stream())
                .mapToLong(batch -> batch.getEntryCount())
                .sum())
        .isEqualTo(log.getCommitOffset());
  }

  @RepeatedTest(REPETITION_COUNT)
  void refusesReadTemporarilyIfHolderDoesNotAnswer() {
    dropMessagesTo(getMembers().getFirst(), PeerMessage.FetchReply.class);

    Response response = waitForResponse(sendToHead(id -> new Request.Read(id, LOG_ID, 0, 1, 1)));

    assertThat(((Response.Refused) response).code()).isEqualTo(ErrorCode.NOT_SERVING);
  }

  @RepeatedTest(REPETITION_COUNT)
  void trimsFullHoldersToSizeLimit() {
    setRetention(20L * LARGE_PAYLOAD_BYTES, 0);

    waitUntil("a holder has trimmed", () -> getReplica(nodeA).getStartOffset() > 0);
    runFor(5000);

    assertThat(getChain().trimOffset()).isEqualTo(OLD_ENTRY_COUNT - 20);
    assertThat(getReplica(nodeB).getStartOffset()).isEqualTo(OLD_ENTRY_COUNT - 20);
    assertRecovery();
  }

  @RepeatedTest(REPETITION_COUNT)
  void trimsFullHoldersToAgeLimit() {
    setRetention(0, 60_000);
    runFor(10_000);

    assertThat(getChain().trimOffset()).isEqualTo(OLD_ENTRY_COUNT);
    assertThat(getReplica(nodeA).getStartOffset()).isEqualTo(OLD_ENTRY_COUNT);
    assertRecovery();
  }

  @RepeatedTest(REPETITION_COUNT)
  void ignoresHoldersWhoseHistoryNoMemberHasConfirmed() {
    dropMessagesTo(nodeA, PeerMessage.RangeReport.class);
    dropMessagesTo(nodeB, PeerMessage.RangeReport.class);

    setRetention(20L * LARGE_PAYLOAD_BYTES, 0);
    runFor(10_000);

    assertThat(getChain().trimOffset()).isZero();
  }

  @RepeatedTest(REPETITION_COUNT)
  void answersReadsWhileMembersCopyIntoFreedSpace() {
    operator.sendRequest(new AdminRequest.SetCopyLimit(100));
    runFor(1000);
    getMembers().forEach(SimulatedNode::restoreDisk);
    runFor(5000);
    SimulatedNode head = getMembers().getFirst();
    assertThat(getChain().repairs().getCopyStartOffset(head.getName())).isZero();
    OffsetRange missing = getReplica(head).getMissingRanges().getFirst();
    long offset = (missing.fromOffset() + missing.toOffset()) / 2;

    assertThat(waitForResponse(sendToHead(id -> new Request.Read(id, LOG_ID, offset, 1, 1))))
        .isInstanceOf(Response.Entries.class);
    operator.sendRequest(new AdminRequest.SetCopyLimit(0));
    assertRecovery();
  }

  @RepeatedTest(REPETITION_COUNT)
  void estimatesLogSizeAsSumOfDisjointParts() {
    long expectedBytes =
        getReplica(nodeA).getStoredBytes() + getReplica(getMembers().getFirst()).getStoredBytes();

    assertThat(operator.getLogs().getFirst().storedBytes()).isCloseTo(expectedBytes, within(500L));
  }

  @RepeatedTest(REPETITION_COUNT)
  @Tag(SMALL_PREFIX_TAG)
  void keepsLogSizeAfterMembersHaveCopiedSmallEntries() {
    SimulatedNode head = getMembers().getFirst();
    long expectedBytes = getReplica(nodeA).getStoredBytes() + getReplica(head).getStoredBytes();
    operator.sendRequest(new AdminRequest.SetCopyLimit(LARGE_PAYLOAD_BYTES));
    runFor(1000);

    getMembers().forEach(SimulatedNode::restoreDisk);
    waitUntil(
        "the head has copied the small entries",
        () -> OffsetRanges.countEntries(getReplica(head).getMissingRanges()) <= OLD_ENTRY_COUNT);
    runFor(3000);

    assertThat(operator.getLogs().getFirst().storedBytes())
        .as("log size during the copy")
        .isCloseTo(expectedBytes, within(500L));
  }

  private void setRetention(long byteCount, long ageMs) {
    operator.sendRequest(new AdminRequest.SetRetention(Operator.TOPIC, byteCount, ageMs, false));
  }

  private List<Response> sendToHead(IntFunction<Request> requestFactory) {
    return client.sendRequest(getMembers().getFirst(), requestFactory);
  }
}
