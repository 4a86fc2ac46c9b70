package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.Command;
import io.chainlog.controller.state.StateCodec;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The size, order and overlap of decisions in the consensus log. */
class CommandSubmissionTest {
  @Test
  void createsAndRecoversThousandsOfLogsWithBoundedCommands() {
    var cluster = new ModelCluster(3);
    cluster.sendAdmin(new AdminRequest.CreateTopic(ModelCluster.TOPIC, 3000, 3, 2, 0, 0));
    cluster.runFor(500);
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.nodes.forEach(ModelNode::startProcess);
    cluster.runFor(2000);

    assertThat(cluster.getStatus().whole()).isTrue();
    var follower = new ClusterState();
    for (byte[] command : cluster.committedCommands) {
      assertThat(command.length).isLessThanOrEqualTo(CommandSubmitter.MAX_COMMAND_BYTES);
      Command decoded = StateCodec.decodeCommand(command);
      follower.applyCommand(decoded);
      if (decoded.scope() == Command.Scope.FIRST_PART) {
        follower =
            ClusterState.restoreState(
                StateCodec.decodeSnapshot(StateCodec.encodeSnapshot(follower.createSnapshot())));
      }
      assertThat(follower.getLogIds().size()).isEqualTo(3000 * follower.getTopics().size());
    }
    assertThat(follower.getLogIds()).hasSize(3000);
  }

  @Test
  void servesOperatorWhileRegistrationsNeverEnd() {
    var cluster = ModelCluster.startCluster(3, 1, 0);
    cluster.commitDelayMs = 100;
    cluster.addNode().sendPoll();
    var responses = new ArrayList<AdminResponse>();

    cluster.core.handleAdmin(new AdminRequest.ListTopics(), responses::add);
    assertThat(responses).hasSize(1);
    cluster.core.handleAdmin(new AdminRequest.SetCopyLimit(1000), responses::add);
    for (int step = 0; step < 15; step++) {
      cluster.addNode().sendPoll();
      cluster.runFor(20);
    }

    assertThat(responses.getLast()).isInstanceOf(AdminResponse.Result.class);
  }

  @Test
  void removesFailedMemberWhileDecisionAboutOtherLogIsInFlight() {
    var cluster = ModelCluster.startCluster(6, 2, 0);
    List<ModelNode> tails =
        cluster.getStatus().logs().stream()
            .map(log -> cluster.getNode(log.members().getLast().node()))
            .toList();
    cluster.commitDelayMs = 400;
    tails.get(0).killProcess();
    cluster.runFor(50);
    cluster.commitDelayMs = 5;

    tails.get(1).killProcess();
    cluster.runFor(100);

    assertThat(cluster.getChanges()).extracting(Reconfiguration::log).containsExactly(1);
    cluster.runFor(300);
    assertThat(cluster.getChanges()).extracting(Reconfiguration::log).startsWith(1, 0);
  }
}
