package io.chainlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Copies that compete with appends for a link or for disk space. */
class CopyScenarioTest extends Scenario {
  private static final int REPETITION_COUNT = 3;

  private Network.Rule copyBlocker;

  @RepeatedTest(REPETITION_COUNT)
  void leavesNarrowLinkToAppendsThatNeedMostOfIt() {
    SimulatedNode nodeD = joinWithBlockedCopy(120);
    List.of(nodeA, nodeB).forEach(node -> network.setBandwidth(node.getName(), 20_000_000));
    network.removeRule(copyBlocker);
    var responses = new ArrayList<List<Response>>();
    for (int count = 0; count < 100; count++) {
      responses.add(sendLargeAppend(140_000));
      runFor(10);
    }

    assertThat(responses.stream().filter(Scenario::hasAcknowledgement).count()).isGreaterThan(90);
    assertThat(getMembers()).contains(nodeD);
    assertRecovery();
  }

  @RepeatedTest(REPETITION_COUNT)
  void freesPartialCopyOnFullDiskAndKeepsWhatItCommittedAsMember() {
    SimulatedNode nodeD = joinWithBlockedCopy(20);
    long memberOffset = appendEntry(createRequestId());
    operator.sendRequest(new AdminRequest.SetCopyLimit(200_000));
    runFor(1_000);
    network.removeRule(copyBlocker);
    waitUntil(
        "D has copied a part",
        () -> getReplica(nodeD).getMissingRanges().getFirst().fromOffset() > 6);

    nodeD.fillDisk(0);
    waitUntil(
        "D has freed its copy",
        () -> getReplica(nodeD).getMissingRanges().getFirst().fromOffset() == 0);

    assertThat(getReplica(nodeD).getMissingRanges().getLast().toOffset())
        .isLessThanOrEqualTo(memberOffset);
    assertThat(getReplica(nodeD).getCommitOffset()).isGreaterThan(memberOffset);
  }

  @RepeatedTest(REPETITION_COUNT)
  void refusesAppendsOnceMemberWithoutSpaceHasUsedItsShare() {
    startChain(2);
    appendLargeEntries(30);
    SimulatedNode nodeD = cluster.addNode();
    runFor(1_000);
    nodeD.fillDisk(Poll.RESERVED_DISK_BYTES + 2_000_000);
    runFor(3_000);
    nodeB.destroyMachine();
    appendEntries(1);

    var responses = new ArrayList<Response>();
    for (int count = 0; count < 10; count++) {
      responses.add(waitForResponse(sendLargeAppend(200_000)));
      runFor(500);
    }

    assertThat(responses.getFirst()).isInstanceOf(Response.Acknowledged.class);
    assertThat(responses.getLast().toString()).contains("DISK_FULL");
    assertThat(getReplica(nodeD).getStoredBytes()).isLessThan(1_500_000);
    assertRecovery();
  }

  @RepeatedTest(REPETITION_COUNT)
  void resumesCopyAsSoonAsItsLimitIsRaised() {
    SimulatedNode nodeD = joinWithBlockedCopy(20);
    operator.sendRequest(new AdminRequest.SetCopyLimit(100));
    runFor(1_000);
    network.removeRule(copyBlocker);
    runFor(3_000);
    assertThat(getReplica(nodeD).getStoredBytes()).isBetween(100_000L, 3_000_000L);

    operator.sendRequest(new AdminRequest.SetCopyLimit(loop.drawChance(0.5) ? 0 : 100_000_000));
    runFor(3_000);

    assertThat(getReplica(nodeD).getMissingRanges()).isEmpty();
  }

  @RepeatedTest(REPETITION_COUNT)
  void copiesOnlyNearTheLowestMissingOffset() {
    SimulatedNode nodeD = joinWithBlockedCopy(200);
    var distances = new ArrayList<Long>();
    network.dropMessages(
        (from, _, message) -> {
          if (from.equals(nodeD.getName()) && message instanceof PeerMessage.Fetch fetch) {
            distances.add(
                fetch.fromOffset()
                    - getReplica(nodeD).getMissingRanges().stream()
                        .mapToLong(OffsetRange::fromOffset)
                        .min()
                        .orElse(Long.MAX_VALUE));
          }
          return false;
        });

    runFor(500);
    network.removeRule(copyBlocker);
    waitUntil("D has copied the log", () -> getReplica(nodeD).getMissingRanges().isEmpty());

    assertThat(distances).hasSizeGreaterThan(100).allMatch(distance -> distance < 90);
  }

  private SimulatedNode joinWithBlockedCopy(int entryCount) {
    startChain(3);
    appendLargeEntries(entryCount);
    nodeC.destroyMachine();
    SimulatedNode nodeD = cluster.addNode();
    copyBlocker = dropMessagesTo(nodeD, PeerMessage.RangeReport.class);
    waitUntil("D is a member", () -> isListedAs(nodeD, ChainMember.State.SYNCING));
    runFor(2_000);
    return nodeD;
  }

  private void appendLargeEntries(int entryCount) {
    for (int count = 0; count < entryCount; count++) {
      assertThat(waitForResponse(sendLargeAppend(200_000)))
          .isInstanceOf(Response.Acknowledged.class);
    }
    // Without an append rate, the log gets no standby.
    runFor(3_000);
  }

  private List<Response> sendLargeAppend(int payloadBytes) {
    return sendEntry(
        nodeA,
        EntryFormat.encodeEntry(new byte[] {'c'}, createRequestId(), new byte[payloadBytes]));
  }
}
