package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.StateCodec;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An adoption after the controllers had already registered new disks for a log's members. */
class ReplacedDiskAdoptionTest {
  private ModelCluster cluster = ModelCluster.startCluster(9, 1, 0);

  private List<ModelNode> listMembers() {
    return cluster.getMemberIds().stream().map(cluster::getNode).toList();
  }

  private void replaceMember(ModelNode member) {
    member.killProcess();
    cluster.waitUntil(10_000, () -> !cluster.getMemberIds().contains(member.id));
    cluster.waitUntilWhole(10_000);
  }

  /** The members' disks are lost after they have replaced {@code formerMembers}. */
  private void loseChain(List<ModelNode> formerMembers, boolean removesNodes) {
    formerMembers.forEach(this::replaceMember);
    cluster.endOffset = 5000;
    cluster.runFor(1000);
    List<ModelNode> members = listMembers();
    members.forEach(ModelNode::killProcess);
    formerMembers.forEach(ModelNode::startProcess);
    cluster.runFor(5000);
    for (ModelNode member : members) {
      if (removesNodes) {
        cluster.sendAdmin(new AdminRequest.DeclareNodeLost(member.id, false));
        assertThat(cluster.sendAdmin(new AdminRequest.RemoveNode(member.id, false)))
            .isInstanceOf(AdminResponse.Result.class);
      } else {
        member.wipeDisk();
        member.startProcess();
      }
    }
    cluster.runFor(5000);
  }

  private String previewAdoption() {
    cluster.replaceLeader(StateCodec.encodeSnapshot(new ClusterState().createSnapshot()));
    cluster.runFor(5000);
    AdminResponse preview = cluster.sendAdmin(new AdminRequest.AdoptNodeState(List.of(), true));
    assertThat(preview).isInstanceOf(AdminResponse.Result.class);
    return preview.toString();
  }

  /** As many replicas are left as the chain had members. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesGapIfOnlyFormerMembersAreLeft(boolean removesNodes) {
    loseChain(listMembers(), removesNodes);
    assertThat(previewAdoption()).contains("New entries follow a gap");
  }

  @Test
  void leavesGapWithCatalogsOfClusterVersion4() {
    cluster = new ModelCluster(9, ClusterVersion.RELEASE_1_2);
    cluster.createTopic(1);
    loseChain(listMembers().subList(0, 1), /* removesNodes= */ false);
    assertThat(previewAdoption()).contains("New entries follow a gap");
  }

  @Test
  void leavesNoGapForDisksThatTheLogHasReplaced() {
    for (ModelNode member : listMembers()) {
      member.killProcess();
      member.wipeDisk();
      member.startProcess();
      cluster.runFor(5000);
      cluster.waitUntilWhole(10_000);
    }
    listMembers().forEach(ModelNode::killProcess);
    listMembers().forEach(ModelNode::startProcess);
    assertThat(previewAdoption()).doesNotContain("gap");
  }

  /**
   * The lost fourth member may have continued the log with another lost node, as too few catalogs
   * are left to deny.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesGapUnlessEveryMemberOfTheLastEpochStillRuns(boolean hasFourthMember) {
    cluster.logBytes = 1L << 40;
    listMembers().forEach(member -> member.replicas.get(0).storedBytes = cluster.logBytes);
    List<ModelNode> members = listMembers();
    if (hasFourthMember) {
      cluster.sendAdmin(new AdminRequest.DrainNode(members.getLast().id, false));
      cluster.waitUntil(10_000, () -> listMembers().size() == 4 && cluster.getLog().active());
    }
    cluster.core.handleLeadershipLoss();
    List<ModelNode> lostNodes =
        cluster.nodes.stream()
            .filter(node -> !members.contains(node))
            .sorted(Comparator.comparing(node -> node.replicas.isEmpty()))
            .limit(5)
            .toList();
    for (ModelNode node : lostNodes) {
      node.killProcess();
      node.wipeDisk();
      node.startProcess();
    }

    assertThat(previewAdoption().contains("New entries follow a gap")).isEqualTo(hasFourthMember);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsOnlyTheLostDisksOnWhichTheLogMayHaveRun(boolean losesStandby) {
    List<ModelNode> members = listMembers();
    members.getFirst().appendsPerSecond = 100;
    cluster.waitUntil(20_000, () -> !cluster.getLog().otherReplicas().isEmpty());
    cluster.runFor(1000);
    ModelNode standby = cluster.getNode(cluster.getLog().otherReplicas().getFirst().node());
    ModelNode otherNode = losesStandby ? standby : cluster.getSpare();
    cluster.core.handleLeadershipLoss();
    // If every node had restarted, one lost disk would suffice for a gap.
    List<ModelNode> restartedNodes =
        cluster.nodes.stream().filter(node -> !node.equals(members.getFirst())).toList();
    restartedNodes.forEach(ModelNode::killProcess);
    List.of(members.getLast(), otherNode).forEach(ModelNode::wipeDisk);
    restartedNodes.forEach(ModelNode::startProcess);

    assertThat(previewAdoption().contains("New entries follow a gap")).isEqualTo(losesStandby);
  }
}
