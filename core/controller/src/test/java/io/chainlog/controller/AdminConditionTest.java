package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminChange;
import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.StateCodec;
import io.chainlog.protocol.KeyHashType;
import io.chainlog.protocol.TopicNames;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Delayed, repeated and concurrent admin requests, and their record. */
class AdminConditionTest {
  private static final AdminRequest LIMIT =
      new AdminRequest.SetRetention(ModelCluster.TOPIC, 500, 0, false);
  private static final AdminRequest NO_LIMIT =
      new AdminRequest.SetRetention(ModelCluster.TOPIC, 0, 0, false);

  private final ModelCluster cluster = ModelCluster.startCluster(3, 1, 0);
  private final AdminResponse.Revision base =
      (AdminResponse.Revision) cluster.sendAdmin(new AdminRequest.GetRevision());
  private final AdminCondition condition =
      new AdminCondition(7, base.revision(), base.timeMs() + 5000);

  private long getRetentionBytes() {
    return cluster.listTopics().getFirst().retentionBytes();
  }

  @Test
  void refusesRequestThatLaterChangeHasOvertaken() {
    cluster.sendAdmin(NO_LIMIT);

    cluster.assertRefusal(cluster.sendAdmin(LIMIT, condition), "revision 3 has applied");
    assertThat(getRetentionBytes()).isZero();
  }

  @Test
  void refusesRequestAfterItsDeadline() {
    cluster.runFor(6000);

    cluster.assertRefusal(cluster.sendAdmin(LIMIT, condition), "deadline");
    assertThat(getRetentionBytes()).isZero();
  }

  @Test
  void appliesRepeatedRequestOnceAcrossLeaders() {
    AdminResponse first = cluster.sendAdmin(LIMIT, condition);
    cluster.sendAdmin(NO_LIMIT);
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(200);

    assertThat(cluster.sendAdmin(LIMIT, condition)).isEqualTo(first);
    assertThat(getRetentionBytes()).isZero();
  }

  @Test
  void ignoresChangesOfOtherSubjectsAndRecordsCredentials() {
    cluster.sendAdmin(new AdminRequest.SetCopyLimit(1000));

    cluster.sendAdmin(LIMIT, condition);

    assertThat(getRetentionBytes()).isEqualTo(500);
    var history = (AdminResponse.History) cluster.sendAdmin(new AdminRequest.GetHistory());
    assertThat(history.changes())
        .allMatch(change -> change.credentialId().equals("operator"))
        .extracting(AdminChange::subject)
        .containsExactly("topic/events/", "SetCopyLimit/", "topic/events/");
  }

  @Test
  void refusesCompactionTrimAfterCheckpointTopicWasRecreated() {
    AdminRequest create =
        new AdminRequest.CreateTopic(TopicNames.CHECKPOINTS, 1, 3, 2, 0, 0, KeyHashType.CRC32C);
    var trim = new AdminRequest.TrimCheckpoints(0, 0);
    cluster.sendAdmin(create);
    var compactionStart = new AdminCondition(0, base.revision() + 1, 0);
    assertThat(cluster.sendAdmin(trim, compactionStart)).isInstanceOf(AdminResponse.Result.class);
    cluster.sendAdmin(new AdminRequest.DeleteTopic(TopicNames.CHECKPOINTS, false));
    cluster.sendAdmin(create);

    cluster.assertRefusal(cluster.sendAdmin(trim, compactionStart), "DeleteTopic");
  }

  @Test
  void neverTrimsNewTopicOfDeletedName() {
    TopicDescriptor deleted = cluster.listTopics().getFirst();
    cluster.sendAdmin(new AdminRequest.DeleteTopic(ModelCluster.TOPIC, false));
    cluster.createTopic(1);

    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.TrimLog(ModelCluster.TOPIC, 0, 10, false), condition),
        "DeleteTopic");
    assertThat(cluster.listTopics().getFirst().logIds()).containsExactly(1);
    assertThat(cluster.listTopics().getFirst().topicId()).isNotEqualTo(deleted.topicId());
  }

  @Test
  void appliesChangeAndAnswersItsRepetitionIfCommitsAreSlow() {
    cluster.commitDelayMs = 1500;
    cluster.runFor(3000);
    var current = (AdminResponse.Revision) cluster.sendAdmin(new AdminRequest.GetRevision());
    var slowCondition = new AdminCondition(7, current.revision(), current.timeMs() + 15_000);

    cluster.sendAdmin(LIMIT, slowCondition);
    cluster.runFor(2000);

    assertThat(cluster.sendAdmin(LIMIT, slowCondition)).isInstanceOf(AdminResponse.Result.class);
    assertThat(getRetentionBytes()).isPositive();
  }

  @Test
  void submitsNoChangeIfMajorityIsLostAtItsArrival() {
    cluster.commitDelayMs = 10_000;
    cluster.core.handleAdmin(new AdminCall(LIMIT, condition, ""), _ -> {});
    cluster.runFor(6000);
    cluster.commitDelayMs = 5;
    cluster.runFor(10_000);

    assertThat(getRetentionBytes()).isZero();
  }

  @Test
  void refusesRevisionFromBeforeAdoption() {
    cluster.replaceLeader(StateCodec.encodeSnapshot(new ClusterState().createSnapshot()));
    cluster.runFor(5000);
    cluster.sendAdmin(new AdminRequest.AdoptNodeState(List.of(), false, false, true));
    cluster.waitUntilWhole(10_000);

    cluster.assertRefusal(
        cluster.sendAdmin(
            new AdminRequest.DeleteTopic(ModelCluster.TOPIC, false),
            new AdminCondition(0, base.revision(), 0)),
        "is based on revision");
  }

  @Test
  void issuesNoRevisionAgainAfterRollbackWithoutAdoption() {
    byte[] snapshot = cluster.core.createSnapshot();
    // A maintenance causes no write of the catalog file.
    var catalogs =
        cluster.nodes.stream().collect(Collectors.toMap(node -> node.id, node -> node.catalog));
    cluster.sendAdmin(new AdminRequest.BeginMaintenance("n2", "", 60_000));
    cluster.sendAdmin(new AdminRequest.EndMaintenance("n2", ""));
    var lostCondition = new AdminCondition(0, base.revision() + 2, 0);
    cluster.restartControllers(snapshot);
    cluster.nodes.forEach(ModelNode::startProcess);
    cluster.nodes.forEach(node -> node.catalog = catalogs.get(node.id));
    cluster.runFor(3000);
    cluster.waitUntilWhole(10_000);
    var deletion = new AdminRequest.DeleteTopic(ModelCluster.TOPIC, false);
    cluster.sendAdmin(deletion);
    cluster.createTopic(1);

    cluster.assertRefusal(cluster.sendAdmin(deletion, lostCondition), "is based on revision");
    assertThat(
            cluster.sendAdmin(
                new AdminRequest.SetCopyLimit(1000), new AdminCondition(0, base.revision(), 0)))
        .isInstanceOf(AdminResponse.Result.class);
  }

  @Test
  void issuesNoRevisionAgainDuringHalt() {
    cluster.getNode("n2").killProcess();
    cluster.runFor(5000);
    byte[] snapshot = cluster.core.createSnapshot();
    cluster.sendAdmin(new AdminRequest.TrimLog(ModelCluster.TOPIC, 0, 0, false));
    AdminCondition lostCondition = createCurrentCondition();

    cluster.restartControllers(snapshot);
    cluster.runFor(5000);
    cluster.sendAdmin(new AdminRequest.DeclareNodeLost("n2", false));
    cluster.waitUntil(5000, () -> cluster.getStatus().halt().isEmpty());

    cluster.assertRefusal(cluster.sendAdmin(LIMIT, lostCondition), "is based on revision");
  }

  @Test
  void refusesUsedConfirmationAfterNodeHasReturnedAndFailedAgain() {
    var request = new AdminRequest.DeclareNodeLost("n2", false);
    ModelNode node = cluster.getNode("n2");
    node.killProcess();
    cluster.runFor(5000);
    AdminCondition previewCondition = createCurrentCondition();
    assertThat(cluster.sendAdmin(request, previewCondition))
        .isInstanceOf(AdminResponse.Result.class);
    node.startProcess();
    cluster.waitUntilWhole(20_000);
    node.killProcess();
    cluster.runFor(5000);

    cluster.assertRefusal(cluster.sendAdmin(request, previewCondition), "is based on revision");
  }

  @Test
  void refusesAdoptionIfNodeWasDeclaredLostSinceItsPreview() {
    cluster.replaceLeader(StateCodec.encodeSnapshot(new ClusterState().createSnapshot()));
    cluster.runFor(5000);
    assertThat(cluster.sendAdmin(new AdminRequest.AdoptNodeState(List.of(), true)).toString())
        .contains("[n0, n1, n2]");
    AdminCondition previewCondition = createCurrentCondition();
    cluster.getNode("n2").killProcess();
    cluster.runFor(5000);
    cluster.sendAdmin(new AdminRequest.DeclareNodeLost("n2", false));

    var adoption = new AdminRequest.AdoptNodeState(List.of(), false, false, true);
    cluster.assertRefusal(cluster.sendAdmin(adoption, previewCondition), "DeclareNodeLost");
    assertThat(cluster.sendAdmin(adoption, createCurrentCondition()))
        .isInstanceOf(AdminResponse.Result.class);
  }

  private AdminCondition createCurrentCondition() {
    var current = (AdminResponse.Revision) cluster.sendAdmin(new AdminRequest.GetRevision());
    return new AdminCondition(0, current.revision(), 0);
  }

  @Test
  void keepsRevisionsAscendingWhenAdoptionOutdatesSeveralPreviews() {
    var wiped = ModelCluster.startCluster(3, 2, 0);
    wiped.nodes.forEach(ModelNode::killProcess);
    wiped.nodes.forEach(node -> node.replicas.clear());
    wiped.nodes.forEach(ModelNode::startProcess);
    wiped.runFor(3000);
    for (int logIndex = 0; logIndex < 2; logIndex++) {
      assertThat(
              wiped.sendAdmin(
                  new AdminRequest.AcceptDataLoss(ModelCluster.TOPIC, logIndex, 0, 0, true)))
          .isInstanceOf(AdminResponse.Result.class);
    }
    wiped.restoreId++;
    wiped.replaceLeader(wiped.core.createSnapshot());
    wiped.nodes.forEach(ModelNode::startProcess);
    wiped.runFor(3000);

    wiped.sendAdmin(new AdminRequest.AdoptNodeState(List.of(), false, false, true));

    var history = (AdminResponse.History) wiped.sendAdmin(new AdminRequest.GetHistory());
    assertThat(history.changes())
        .extracting(AdminChange::revision)
        .hasSize(4)
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void refusesFractionInPlaceOfInteger() {
    String json =
        AdminJson.encodeJson(new AdminRequest.TrimLog("events", 0, 3, false))
            .replace(":3,", ":3.9,");

    assertThatThrownBy(() -> AdminJson.decodeRequest(json)).hasMessageContaining("3.9");
  }

  @Test
  void refusesMisspelledKeyOfCondition() {
    String json = AdminJson.encodeRequest(LIMIT, condition).replace("base_revision", "revision");

    assertThatThrownBy(() -> AdminJson.decodeRequest(json))
        .hasMessageContaining("unknown keys [\"revision\"]");
  }

  @Test
  void refusesSiteOrRackRequestAfterChangeOfItsNode() {
    for (ModelNode node : List.of(cluster.addNode(), cluster.addNode())) {
      node.site = "site-" + node.id;
      node.rack = "rack-" + node.id;
    }
    cluster.runFor(1000);
    cluster.sendAdmin(new AdminRequest.BeginMaintenance("n3", "", 60_000));

    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.DrainSite("site-n3", false), condition), "has applied");
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.EndMaintenance("", "rack-n3"), condition),
        "has applied");
    assertThat(
            cluster.sendAdmin(new AdminRequest.BeginMaintenance("", "rack-n4", 60_000), condition))
        .isInstanceOf(AdminResponse.Result.class);
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.DrainNode("n4", false), condition), "has applied");
  }
}
