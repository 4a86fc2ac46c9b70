package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.controller.session.PollConnection;
import io.chainlog.controller.session.PollResponder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Polls that a connection answers without the core. */
class PollResponderTest implements PollConnection {
  private final ModelCluster cluster = ModelCluster.startCluster(4, 1, 0);
  private final ModelNode node = cluster.getSpare();
  private PollResponder responder;
  private PollReply.Accepted lastReply;

  @Override
  public void sendReply(PollReply reply) {
    lastReply = (PollReply.Accepted) reply;
  }

  @Override
  public void setResponder(PollResponder nextResponder) {
    responder = nextResponder;
  }

  @BeforeEach
  void connectNode() {
    node.cutOffFromController = true;
    cluster.core.handlePoll(this, node.createPoll());
    assertThat(responder.canAnswer(node.createPoll())).isTrue();
  }

  @Test
  void confirmsPollOnlyByCommandSubmittedAfterIt() {
    cluster.runFor(200);
    long earlierSequence = lastReply.confirmedSequence();
    long tableVersion = cluster.getStatus().tableVersion();
    cluster.addNode().sendPoll();
    cluster.hasMajority = false;
    long sequence = answerPoll();
    cluster.runFor(1000);
    assertThat(cluster.getStatus().tableVersion()).isGreaterThan(tableVersion);
    answerPoll();
    assertThat(lastReply.confirmedSequence()).isGreaterThan(earlierSequence).isLessThan(sequence);
    assertThat(lastReply.update().version()).isGreaterThan(tableVersion);

    cluster.hasMajority = true;
    cluster.runFor(400);
    long lastSequence = answerPoll();
    assertThat(lastReply.confirmedSequence()).isEqualTo(lastSequence - 1);
  }

  @Test
  void leavesUnexpectedPollsToTheCore() {
    node.tableVersion++;
    assertThat(responder.canAnswer(node.createPoll())).isFalse();
    node.tableVersion--;
    node.clusterId++;
    assertThat(responder.canAnswer(node.createPoll())).isFalse();
    node.clusterId--;
    node.startProcess();
    assertThat(responder.canAnswer(node.createPoll())).isFalse();
  }

  @Test
  void stopsAfterLeadershipLoss() {
    cluster.core.handleLeadershipLoss();
    assertThat(responder.canAnswer(node.createPoll())).isFalse();
  }

  @Test
  void stopsWhenAnotherNodeHaltsTheLeader() {
    cluster.getMember(0).tableVersion += 100;
    cluster.runFor(200);
    assertThat(responder.canAnswer(node.createPoll())).isFalse();
  }

  @Test
  void stopsWhenAnotherProcessTakesTheNodeId() {
    new ModelNode(cluster, node.id).startProcess();
    cluster.runFor(1000);
    assertThat(responder.canAnswer(node.createPoll())).isFalse();
  }

  /** Returns the sequence of the poll. */
  private long answerPoll() {
    Poll poll = node.createPoll();
    assertThat(responder.canAnswer(poll)).isTrue();
    responder.answerPoll(poll, cluster.scheduler.getMonotonicNanos() / 1_000_000);
    return poll.sequence();
  }
}
