package io.chainlog.controller;

import static io.chainlog.cluster.ClusterVersion.LATEST;
import static io.chainlog.cluster.ClusterVersion.RELEASE_1_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.Quota;
import io.chainlog.cluster.VersionRange;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.StateCodec;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UpgradeTest {
  private static final VersionRange PREVIOUS_RELEASE = new VersionRange(0, 0);
  private static final AdminRequest FINALIZE = new AdminRequest.FinalizeUpgrade(false);

  private final ModelCluster cluster = new ModelCluster(4, RELEASE_1_1);

  @BeforeEach
  void createTopic() {
    cluster.createTopic(2);
  }

  @Test
  void startsNewClusterAtLatestVersion() {
    assertThat(new ModelCluster(1).getStatus().clusterVersion()).isEqualTo(LATEST);
  }

  @Test
  void writesPreviousFormatUntilFinalization() {
    cluster.sendAdmin(new AdminRequest.FinalizeUpgrade(/* preview= */ true));
    assertThat(cluster.committedCommands).allMatch(command -> command[0] == RELEASE_1_1);
    assertThat(cluster.core.createSnapshot()[0]).isEqualTo((byte) RELEASE_1_1);
    assertCatalogVersion(RELEASE_1_1);

    finalizeUpgrade();
    var command =
        StateCodec.decodeCommand(
            cluster.committedCommands.stream()
                .filter(bytes -> bytes[0] == LATEST)
                .findFirst()
                .orElseThrow());
    assertThatThrownBy(() -> StateCodec.encodeCommand(command, RELEASE_1_1))
        .hasMessageContaining("FinalizeUpgrade needs clusterVersion=4");

    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(500);
    assertThat(cluster.getStatus().clusterVersion()).isEqualTo(LATEST);
    assertThat(cluster.sendAdmin(FINALIZE)).isInstanceOf(AdminResponse.Result.class);
  }

  @Test
  void takesAQuotaOnlyAfterFinalization() {
    var request = new AdminRequest.SetQuota(Quota.Subject.TOPIC, "*", 5000);
    assertThat(((AdminResponse.Failure) cluster.sendAdmin(request)).message())
        .contains("chainlog cluster finalize-upgrade");

    finalizeUpgrade();
    cluster.sendAdmin(request);
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(500);

    assertThat(cluster.getStatus().quotas())
        .containsExactly(new Quota(Quota.Subject.TOPIC, "*", 5000));
  }

  @Test
  void reservesOffsetsOfExistingTopicsAtFinalization() {
    assertThat(cluster.listTopics().getFirst().reservation()).isNull();

    finalizeUpgrade();

    assertThat(cluster.listTopics().getFirst().reservation())
        .isEqualTo(new OffsetReservation(0, OffsetReservation.DEFAULT_STEP));
  }

  @Test
  void startsAboveTheUnknownOffsetsOfATopicThatWasDeletedBeforeFinalization() {
    cluster.sendAdmin(new AdminRequest.DeleteTopic(cluster.listTopics().getFirst().name(), false));
    finalizeUpgrade();
    cluster.runFor(1000);

    cluster.createTopic(2);

    assertThat(cluster.listTopics().getFirst().getFirstOffset())
        .isEqualTo(OffsetReservation.UNKNOWN_OFFSET_COUNT);
  }

  @Test
  void refusesFinalizationWithOutdatedProcesses() {
    cluster.getNode("n1").supportedVersions = PREVIOUS_RELEASE;
    cluster.runFor(500);
    cluster.followerIds = List.of("c1");
    cluster.followerVersion = RELEASE_1_1;

    cluster.assertRefusal(cluster.sendAdmin(FINALIZE), "without support for version 5: c1, n1");
    assertThat(cluster.getStatus().nodes())
        .extracting(NodeStatus::latestVersion)
        .containsExactly(5, 3, 5, 5);
  }

  @Test
  void refusesFinalizationUntilSilentNodeIsLostAndThenRejectsItsPreviousRelease() {
    ModelNode node = cluster.getNode("n3");
    node.killProcess();
    cluster.runFor(5000);
    cluster.assertRefusal(cluster.sendAdmin(FINALIZE), "nodes that are down: n3");
    cluster.sendAdmin(new AdminRequest.DeclareNodeLost("n3", false));
    assertThat(cluster.sendAdmin(FINALIZE)).isInstanceOf(AdminResponse.Result.class);

    node.supportedVersions = PREVIOUS_RELEASE;
    node.startProcess();
    cluster.runFor(1000);

    assertThat(node.rejection)
        .contains("supports only cluster version 3, but the cluster is at version 5");
    assertThat(node.catalog.catalog().getClusterVersion()).isEqualTo(RELEASE_1_1);
  }

  @Test
  void keepsFinalizationThatABackupLacks() {
    byte[] backup = cluster.core.createSnapshot();
    finalizeUpgrade();
    cluster.restoreId = 7;
    cluster.replaceLeader(backup);

    adoptNodeState();

    assertCatalogVersion(LATEST);
  }

  @Test
  void keepsPreviousVersionThroughAdoption() {
    byte[] backup = cluster.core.createSnapshot();
    cluster.sendAdmin(new AdminRequest.CreateTopic("later", 1, 3, 2, 0, 0));
    cluster.runFor(500);
    cluster.restoreId = 7;
    cluster.replaceLeader(backup);

    adoptNodeState();

    assertCatalogVersion(RELEASE_1_1);
    assertThat(cluster.committedCommands).allMatch(command -> command[0] == RELEASE_1_1);
  }

  @Test
  void announcesThatEmptyControllersRaiseTheVersion() {
    cluster.initialClusterVersion = LATEST;
    cluster.replaceLeader(StateCodec.encodeSnapshot(new ClusterState().createSnapshot()));

    assertThat(adoptNodeState())
        .anyMatch(effect -> effect.contains("cluster version rises from 3"));
    assertCatalogVersion(LATEST);
  }

  private void finalizeUpgrade() {
    assertThat(cluster.sendAdmin(FINALIZE)).isInstanceOf(AdminResponse.Result.class);
    cluster.runFor(500);
    assertCatalogVersion(LATEST);
  }

  private List<String> adoptNodeState() {
    cluster.runFor(6000);
    var result =
        (AdminResponse.Result) cluster.sendAdmin(new AdminRequest.AdoptNodeState(List.of(), false));
    cluster.runFor(1000);
    return result.effects();
  }

  private void assertCatalogVersion(int expectedVersion) {
    assertThat(cluster.getStatus().clusterVersion()).isEqualTo(expectedVersion);
    assertThat(cluster.nodes)
        .allMatch(node -> node.catalog.catalog().getClusterVersion() == expectedVersion);
  }

  @Test
  void endsASuspensionOfAnAgeLimitFromBeforeTheFinalization() {
    cluster.sendAdmin(new AdminRequest.SetRetention(ModelCluster.TOPIC, 0, 24_000, false));
    byte[] snapshot = cluster.core.createSnapshot();
    cluster.core.handleLeadershipLoss();
    cluster.runFor(30_000);
    cluster.replaceLeader(snapshot);
    cluster.runFor(5000);
    assertThat(cluster.listTopics().getFirst().ageLimitSuspended()).isTrue();

    finalizeUpgrade();
    cluster.runFor(1000);

    assertThat(cluster.listTopics().getFirst().ageLimitResumeTimeMs())
        .isGreaterThan(cluster.scheduler.getWallClockMillis() + 23 * 3_600_000);
  }

  @Test
  void advisesNoResumptionBeforeFinalization() {
    List<ModelNode> members = cluster.getMemberIds().stream().map(cluster::getNode).toList();
    members.forEach(ModelNode::killProcess);
    members.subList(0, 2).forEach(ModelNode::startProcess);
    cluster.runFor(3000);

    assertThat(cluster.getLog().resolution()).contains("declare-lost");
    assertThat(cluster.getStatus().toString()).doesNotContain("log resume");
  }
}
