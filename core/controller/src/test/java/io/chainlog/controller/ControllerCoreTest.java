package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.controller.session.PollConnection;
import io.chainlog.controller.state.Snapshot;
import io.chainlog.controller.state.StateCodec;
import io.chainlog.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Registration, confirmations and the replicated state. */
class ControllerCoreTest {
  private final ModelCluster cluster = ModelCluster.startCluster(4, 2, 0);
  private final ModelNode node = cluster.getMember(0);

  private List<PollReply> sendPoll(Poll poll) {
    var replies = new ArrayList<PollReply>();
    cluster.core.handlePoll(replies::add, poll);
    return replies;
  }

  @Test
  void confirmsNoPollWithoutMajority() {
    assertThat(node.sequence - node.confirmedSequence).isLessThanOrEqualTo(3);
    cluster.hasMajority = false;
    long lastSequence = node.sequence;
    cluster.runFor(5000);
    assertThat(node.confirmedSequence).isLessThanOrEqualTo(lastSequence);
    assertThat(cluster.sendAdmin(new AdminRequest.GetStatus(0)))
        .isInstanceOf(AdminResponse.Failure.class);

    cluster.hasMajority = true;
    cluster.runFor(400);
    assertThat(node.sequence - node.confirmedSequence).isLessThanOrEqualTo(3);
  }

  @Test
  void submitsDroppedDecisionAgain() {
    cluster.hasMajority = false;
    node.killProcess();
    cluster.runFor(100);
    cluster.hasMajority = true;
    cluster.waitUntil(600, () -> !cluster.getMemberIds().contains(node.id));
  }

  @Test
  void answersNothingBeforeFirstCommit() {
    cluster.hasMajority = false;
    cluster.replaceLeader(cluster.core.createSnapshot());
    assertThat(sendPoll(node.createPoll())).isEmpty();
    assertThat(cluster.core.isReady()).isFalse();
  }

  @Test
  void redirectsPollsAfterLosingLeadership() {
    cluster.core.handleLeadershipLoss();
    assertThat(sendPoll(node.createPoll())).containsExactly(new PollReply.NotLeader("c0:1"));
  }

  @Test
  void campaignsAgainstSilentLeaderOnlyAfterItsFirstCommand() {
    cluster.core.handleLeadershipLoss();
    cluster.followerIds = List.of("c1");
    cluster.currentCommandApplied = false;
    cluster.runFor(5000);
    assertThat(cluster.electionCount).isZero();

    cluster.currentCommandApplied = true;
    cluster.runFor(400);
    assertThat(cluster.electionCount).isZero();
    cluster.runFor(600);
    assertThat(cluster.electionCount).isPositive();
  }

  @Test
  void notifiesRedirectedNodesOfItsElection() {
    cluster.core.handleLeadershipLoss();
    List<PollReply> replies = sendPoll(node.createPoll());
    cluster.core.handleLeadershipGain();
    assertThat(replies).endsWith(new PollReply.Elected());
  }

  @Test
  void sendsNoTableBeforeRegistrationCommits() {
    cluster.hasMajority = false;
    ModelNode added = cluster.addNode();
    cluster.runFor(1000);
    assertThat(added.tableVersion).isZero();
  }

  @Test
  void ignoresDelayedPollsOfEarlierIncarnations() {
    Poll retired = node.createPoll();
    node.killProcess();
    node.startProcess();
    Poll neverRegistered = node.createPoll();
    node.startProcess();
    cluster.runFor(1000);
    long tableVersion = cluster.getStatus().tableVersion();

    sendPoll(retired);
    sendPoll(neverRegistered);
    cluster.runFor(1000);
    assertThat(cluster.getStatus().tableVersion()).isEqualTo(tableVersion);
    assertThat(cluster.getStatus().whole()).isTrue();
  }

  @Test
  void rejectsSecondProcessWithSameNodeId() {
    var duplicate = new ModelNode(cluster, node.id);
    duplicate.startProcess();
    cluster.runFor(4000);
    assertThat(duplicate.rejection).contains("is in use");
    assertThat(node.rejection).isNull();
    assertThat(cluster.getChanges()).isEmpty();
  }

  @Test
  void acceptsNodeThatRestartsJustBeforeLeaderPause() {
    // After a power loss the previous process is silent, but its connection stays open.
    node.paused = true;
    var restarted = new ModelNode(cluster, node.id);
    restarted.startProcess();
    cluster.runFor(50);
    cluster.scheduler.skipTime(2500);
    cluster.runFor(110);
    cluster.scheduler.skipTime(2500);
    cluster.runFor(1000);
    assertThat(restarted.rejection).isNull();
  }

  @Test
  void rejectsCopyOfDataDirectory() {
    ModelNode copy = cluster.addNode();
    copy.identity = new NodeIdentity(copy.id, node.identity.storageId(), 1);

    cluster.runFor(200);

    assertThat(copy.rejection).contains("is a copy of that of node " + node.id);
    assertThat(node.rejection).isNull();
  }

  @Test
  void rejectsNodeOfAnotherCluster() {
    ModelNode foreign = cluster.addNode();
    foreign.clusterId = 42;
    cluster.runFor(200);
    assertThat(foreign.rejection).contains("000000000000002a");
  }

  @Test
  void reachesSameStateFromLogWithRepeatedCommandsAndFromSnapshot() {
    node.killProcess();
    cluster.runFor(3000);
    var follower = new ControllerCore(cluster.scheduler, cluster);
    for (byte[] command : cluster.committedCommands) {
      follower.applyCommand(command);
      byte[] snapshot = follower.createSnapshot();
      follower = new ControllerCore(cluster.scheduler, cluster);
      follower.restoreSnapshot(snapshot);
    }
    assertThat(follower.createSnapshot()).isEqualTo(cluster.core.createSnapshot());

    Snapshot expected = StateCodec.decodeSnapshot(follower.createSnapshot());
    cluster.committedCommands.forEach(follower::applyCommand);
    assertThat(StateCodec.decodeSnapshot(follower.createSnapshot()))
        .usingRecursiveComparison()
        .ignoringFields("commandCount")
        .isEqualTo(expected);
  }

  @Test
  void refusesUnknownFormatVersion() {
    byte[] snapshot = cluster.core.createSnapshot();
    snapshot[0] = 9;
    assertThatThrownBy(() -> cluster.core.restoreSnapshot(snapshot))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("format version 9");
  }

  @Test
  void resendsUpdateOnlyAfterTimeout() {
    var model = ModelCluster.startCluster(3, 1, 0);
    ModelNode node = model.getMember(0);
    node.cutOffFromController = true;
    node.tableVersion = 0;
    var updateCount = new AtomicInteger();
    PollConnection connection =
        reply -> {
          if (reply instanceof PollReply.Accepted accepted && accepted.update() != null) {
            updateCount.incrementAndGet();
          }
        };
    for (int index = 0; index < 5; index++) {
      model.core.handlePoll(connection, node.createPoll());
    }
    assertThat(updateCount).hasValue(1);
    model.runFor(200);
    model.core.handlePoll(connection, node.createPoll());
    assertThat(updateCount).hasValue(2);
  }
}
