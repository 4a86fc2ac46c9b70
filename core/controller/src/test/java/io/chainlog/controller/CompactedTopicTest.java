package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.chainlog.cluster.TopicConfig;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class CompactedTopicTest {
  private static final AdminRequest CREATION =
      new AdminRequest.CreateTopic("tariffs", 2, 3, 2, 0, 0)
          .withConfig(TopicConfig.createChanges(Map.of("cleanup.policy", "delete, compact")));

  private final ModelCluster cluster = ModelCluster.startCluster(4, 1, 0);

  @Test
  void changesTheSnapshotTopicWithItsTopic() {
    applyRequest(CREATION);
    applyRequest(CREATION);
    cluster.waitUntilWhole(1000);
    applyRequest(new AdminRequest.SetChainLength("tariffs", 4, 2, false));

    assertThat(cluster.listTopics())
        .filteredOn(topic -> topic.name().startsWith("tariffs"))
        .extracting(TopicDescriptor::name, TopicDescriptor::chainLength)
        .containsExactlyInAnyOrder(tuple("tariffs", 4), tuple("tariffs~snapshot", 4));
    assertThat(cluster.listTopics()).flatMap(TopicDescriptor::logIds).doesNotHaveDuplicates();

    applyRequest(new AdminRequest.DeleteTopic("tariffs", false));
    assertThat(cluster.listTopics()).map(TopicDescriptor::name).containsExactly(ModelCluster.TOPIC);
  }

  @Test
  void refusesTheTrimOfACompactionForAnOrdinaryTopic() {
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.TrimCompactedLog(ModelCluster.TOPIC, 0, 0, 0, 0)),
        "has no snapshots");
  }

  @Test
  void keepsTheTrimOffsetAndRefusesASnapshotInsideALostEnd() {
    applyRequest(CREATION);
    cluster.waitUntilWhole(1000);
    cluster.runFor(2000);
    applyRequest(new AdminRequest.TrimCompactedLog("tariffs~snapshot", 0, 0, 500, 1));
    int logId =
        cluster.listTopics().stream()
            .filter(topic -> topic.name().equals("tariffs"))
            .findFirst()
            .orElseThrow()
            .logIds()
            .getFirst();
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.nodes.forEach(ModelNode::wipeDisk);
    cluster.nodes.forEach(ModelNode::startProcess);
    cluster.runFor(10_000);
    var base = (AdminResponse.Revision) cluster.sendAdmin(new AdminRequest.GetRevision());
    applyRequest(new AdminRequest.AcceptDataLoss("tariffs", 0, 0, 0, true));
    applyRequest(new AdminRequest.AcceptDataLoss("tariffs", 0, 0, 0, false, base.revision()));
    cluster.runFor(2000);

    assertThat(cluster.nodes.getFirst().chains.get(logId).trimOffset()).isEqualTo(500);
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.TrimCompactedLog("tariffs~snapshot", 0, 2, 900, 3)),
        "which an accepted loss has given up");
    cluster.assertRefusal(
        cluster.sendAdmin(
            new AdminRequest.TrimCompactedLog("tariffs~snapshot", 0, 0, 500, 1),
            new AdminCondition(0, base.revision(), 0)),
        "the request is based on revision");
  }

  private void applyRequest(AdminRequest request) {
    assertThat(cluster.sendAdmin(request)).isInstanceOf(AdminResponse.Result.class);
  }
}
