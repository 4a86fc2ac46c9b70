package io.chainlog.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.ClusterShape;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.runtime.Network;
import io.chainlog.testkit.ExpectedFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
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

  @RepeatedTest(SEED_COUNT)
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

  @RepeatedTest(LOAD_SEED_COUNT)
  void removesMemberWhoseSlowLinkBlocksAnotherLog() {
    cluster = new SimulatedCluster(loop, new ClusterShape(3, 3, 4, 3, 2, 200_000, 1_000_000));
    startCluster();
    warmUp();
    network.setBandwidth(nodeB.getName(), 400_000);
    for (int count = 0; count < 6; count++) {
      sendLargeEntry(1 << 20);
    }
    runFor(500);

    for (int logId = 1; logId < 4; logId++) {
      assertThat(appendWithin(logId, 10, 4_500)).as("logId=%d", logId).isTrue();
    }
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void removesMemberWhoseLinkCannotCarryMediumAppends() {
    startChain(3);
    warmUp();
    network.setBandwidth(nodeB.getName(), 1_000_000);

    long commitOffset = log.getCommitOffset();

    runBulkLoad(100_000);

    // The slow link carries 50 of the 100 entries in that time.
    assertThat(log.getCommitOffset() - commitOffset).isGreaterThan(70);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void removesSlowMemberAfterABurstHasSaturatedAllLinks() {
    SimulatedNode slowMember = limitSecondMemberAfterBurst(Network::setBandwidth);

    assertThat(runBulkLoad(100_000)).as("removed members").contains(slowMember);
  }

  @RepeatedTest(25)
  void recoversThroughputAfterUplinkOfMiddleBecomesSlow() {
    limitSecondMemberAfterBurst(Network::setBandwidth);

    assertThroughputRecovers();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void recoversThroughputAfterDownlinkOfMiddleBecomesSlow() {
    limitSecondMemberAfterBurst(Network::setInboundBandwidth);

    assertThroughputRecovers();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  @ExpectedFailure(bug = "two-slow-members", message = "commits of 100 appends")
  void recoversThroughputAfterDownlinksOfTwoMembersBecomeSlow() {
    startChain(5);
    warmUp();
    List.of(nodeB, getMembers().get(3))
        .forEach(node -> network.setInboundBandwidth(node.getName(), 1_000_000));

    assertThroughputRecovers();
  }

  private void assertThroughputRecovers() {
    runBulkLoad(100_000);
    long commitOffset = log.getCommitOffset();

    runBulkLoad(100_000);

    assertThat(log.getCommitOffset() - commitOffset).as("commits of 100 appends").isGreaterThan(70);
  }

  private interface BandwidthSetter {
    void setBandwidth(Network network, String machine, long bytesPerSecond);
  }

  private SimulatedNode limitSecondMemberAfterBurst(BandwidthSetter setter) {
    startChain(4);
    warmUp();
    cluster.getNodes().forEach(node -> setter.setBandwidth(network, node.getName(), 4_000_000));
    runBulkLoad(230_000);
    runFor(5_000);
    assertThat(getMembers()).hasSizeGreaterThan(2);
    SimulatedNode slowMember = getMembers().get(1);
    setter.setBandwidth(network, slowMember.getName(), 1_000_000);
    return slowMember;
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void removesTwoSlowMembersWhoseLinksShareNoNode() {
    startChain(5);
    warmUp();
    List<SimulatedNode> slowMembers = List.of(nodeB, getMembers().get(3));
    slowMembers.forEach(node -> network.setBandwidth(node.getName(), 1_000_000));

    assertThat(runBulkLoad(100_000)).as("removed members").containsAll(slowMembers);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void replacesHeadWhoseLinkIsBelowTheMinimumRate() {
    startChain(3);
    warmUp();
    network.setBandwidth(nodeA.getName(), 50_000);

    assertThat(appendWithin(LOG_ID, 1 << 20, 10_000)).isTrue();
  }

  @RepeatedTest(SEED_COUNT)
  void commitsLargeAppendIfAllLinksAreBelowTheMinimumRate() {
    startClusterWithVerySlowLinks();

    assertThat(appendWithin(LOG_ID, 1 << 20, 120_000)).as("append below the minimum rate").isTrue();
  }

  @RepeatedTest(1)
  @ExpectedFailure(bug = "large-entry-on-slow-links", message = "epoch during the transfer")
  void keepsItsMembersDuringALargeAppendIfAllLinksAreBelowTheMinimumRate() {
    startClusterWithVerySlowLinks();

    sendLargeEntry(1 << 20);
    runFor(5_000);

    assertThat(getChain().epoch()).as("epoch during the transfer").isEqualTo(1);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void sendsUncommittedLargeBatchFromAHeadOnlyToItsSuccessor() {
    startClusterWithVerySlowLinks();
    var receiverIndexes = new HashSet<Integer>();
    network.dropMessages(
        (from, to, message) -> {
          if (message instanceof PeerMessage.Replicate replicate
              && replicate.batch().getByteCount() > 1 << 20
              && replicate.batch().getEndOffset() > log.getCommitOffset()) {
            List<String> members =
                log.findConfiguration(replicate.epoch()).members().stream()
                    .map(member -> member.identity().nodeId())
                    .toList();
            if (members.size() > 1 && members.getFirst().equals(from)) {
              receiverIndexes.add(members.indexOf(to));
            }
          }
          return false;
        });

    var _ = appendWithin(LOG_ID, 1 << 20, 20_000);

    assertThat(receiverIndexes).containsExactly(1);
  }

  private void startClusterWithVerySlowLinks() {
    startChain(3);
    cluster.addNode();
    cluster.addNode();
    warmUp();
    cluster.getNodes().forEach(node -> network.setBandwidth(node.getName(), 100_000));
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void sendsBatchOnceAlthoughItsFollowerRepeatsTheRequest() {
    startChain(3);
    warmUp();
    runFor(100);
    network.setBandwidth(nodeA.getName(), 400_000);
    Set<Object> batches = recordMessages(nodeA, nodeB, PeerMessage.Replicate.class);
    Set<Object> requests = recordMessages(nodeB, nodeA, PeerMessage.Follow.class);

    Response response = waitForResponse(sendEntry(nodeA, createEntry(1 << 20)));

    assertThat(requests).as("Follow requests during the transfer").isNotEmpty();
    assertThat(batches.size()).as("Replicate messages for one batch").isOne();
    assertThat(response).isInstanceOf(Response.Acknowledged.class);
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void copiesBatchesThatTakeLongerThanTheLongestFetchTimeout() {
    startChain(3);
    assertThat(appendWithin(LOG_ID, 4 << 20, 1_000)).isTrue();
    appendPastCache();
    nodeC.crashProcess();
    nodeC.wipeDisk();
    cluster.getNodes().forEach(node -> network.setBandwidth(node.getName(), 200_000));
    nodeC.startProcess();

    loop.runUntil(
        () -> isListedAs(nodeC, ChainMember.State.SERVING), EventLoop.convertMillis(120_000));

    assertThat(isListedAs(nodeC, ChainMember.State.SERVING)).isTrue();
  }

  @RepeatedTest(LOAD_SEED_COUNT)
  void servesOtherLogsDuringALargeAppendIfAllLinksAreSlow() {
    cluster = new SimulatedCluster(loop, new ClusterShape(2, 3, 2, 2, 2, 200_000, 1_000_000));
    startCluster();
    warmUp();
    cluster.getNodes().forEach(node -> network.setBandwidth(node.getName(), 400_000));
    sendLargeEntry(4 << 20);
    runFor(500);

    assertThat(appendWithin(1, 10, 4_500)).as("append behind a large frame").isTrue();
  }

  /** Returns a set that collects the later messages of {@code type} on one link, and drops none. */
  private Set<Object> recordMessages(SimulatedNode source, SimulatedNode target, Class<?> type) {
    Network.Rule link = Network.matchLink(source.getName(), target.getName());
    Set<Object> messages = Collections.newSetFromMap(new IdentityHashMap<>());
    network.dropMessages(
        (from, to, message) -> {
          if (link.matchesMessage(from, to, message) && type.isInstance(message)) {
            messages.add(message);
          }
          return false;
        });
    return messages;
  }

  private byte[] createEntry(int payloadBytes) {
    return EntryFormat.encodeEntry(
        "large".getBytes(UTF_8), createRequestId(), new byte[payloadBytes]);
  }

  private void sendLargeEntry(int payloadBytes) {
    sendEntry(getMembers().getFirst(), createEntry(payloadBytes));
  }

  /** Sends 100 entries in 5 s, and returns the initial members that an epoch removed meanwhile. */
  private Set<SimulatedNode> runBulkLoad(int payloadBytes) {
    List<SimulatedNode> initialMembers = getMembers();
    var removedMembers = new HashSet<SimulatedNode>();
    for (int count = 0; count < 100; count++) {
      sendLargeEntry(payloadBytes);
      runFor(50);
      initialMembers.stream()
          .filter(node -> !getMembers().contains(node))
          .forEach(removedMembers::add);
    }
    return removedMembers;
  }

  /** Sends one entry to the current head every 500 ms, and returns whether it was acknowledged. */
  private boolean appendWithin(int logId, int payloadBytes, int timeoutMs) {
    byte[] entry = createEntry(payloadBytes);
    var attempts = new ArrayList<List<Response>>();
    for (int elapsedMs = 0; elapsedMs < timeoutMs; elapsedMs += 500) {
      List<SimulatedNode> members = cluster.getMembers(cluster.getChains().get(logId));
      if (!members.isEmpty()) {
        attempts.add(
            client.sendRequest(
                members.getFirst(),
                id -> new Request.Append(id, logId, Request.NO_REQUEST_ID, entry)));
      }
      runFor(500);
      if (attempts.stream().anyMatch(Scenario::hasAcknowledgement)) {
        return true;
      }
    }
    return false;
  }
}
