package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.CatalogRecord;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restart of all controllers while a minority of the nodes is down. */
class PartialResumptionTest {
  private static final AdminRequest ADOPT =
      new AdminRequest.AdoptNodeState(List.of(), false, false, /* currentDisks= */ true);

  private ModelCluster cluster = ModelCluster.startCluster(5, 1, 0);
  private final ModelNode head = cluster.getMember(0);
  private final ModelNode middle = cluster.getMember(1);
  private final ModelNode tail = cluster.getMember(2);
  private final List<ModelNode> spares =
      cluster.nodes.stream().filter(node -> !List.of(head, middle, tail).contains(node)).toList();
  private final byte[] backup = cluster.core.createSnapshot();

  private final Map<ModelNode, CatalogRecord.Stored> backupCatalogs =
      cluster.nodes.stream().collect(Collectors.toMap(node -> node, node -> node.catalog));

  private void cutPower(List<ModelNode> deadNodes) {
    restartFromSnapshot(cluster.core.createSnapshot(), deadNodes);
  }

  private void restartFromSnapshot(byte[] snapshot, List<ModelNode> deadNodes) {
    cluster.core.handleLeadershipLoss();
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.restartControllers(snapshot);
    cluster.nodes.stream()
        .filter(node -> !deadNodes.contains(node))
        .forEach(ModelNode::startProcess);
    cluster.runFor(5000);
  }

  private void restartOnlyControllers(List<ModelNode> deadNodes) {
    cluster.core.handleLeadershipLoss();
    deadNodes.forEach(ModelNode::killProcess);
    cluster.restartControllers(cluster.core.createSnapshot());
    cluster.runFor(5000);
  }

  private void resumeAllLogs() {
    assertThat(cluster.sendAdmin(new AdminRequest.ResumeAllLogs(false)))
        .isInstanceOf(AdminResponse.Result.class);
    cluster.waitUntilWhole(10_000);
  }

  private void assertLogIsFrozen(ModelNode awaitedNode) {
    assertThat(cluster.getStatus().halt()).isEmpty();
    assertThat(cluster.getLog().epoch()).isEqualTo(1);
    assertThat(cluster.getLog().state()).isEqualTo(LogStatus.State.WAITING);
    assertThat(cluster.getLog().waitReason()).contains(awaitedNode.id);
  }

  /** Lets a minority continue log 0, and returns that minority. */
  private List<ModelNode> continueOnMinority() {
    List.of(head, spares.getFirst(), spares.getLast()).forEach(node -> node.paused = true);
    cluster.endOffset = 5000;
    cluster.waitUntilChain(20_000, middle, tail);
    cluster.runFor(1000);
    return List.of(middle, tail);
  }

  private void rollBackBehind(List<ModelNode> minority) {
    cluster.core.handleLeadershipLoss();
    minority.forEach(ModelNode::killProcess);
    cluster.restartControllers(backup);
    cluster.nodes.forEach(node -> node.paused = false);
    cluster.runFor(15_000);
  }

  @Test
  void resumesOnRequestWithoutNodesOutsideChainThatDieInPowerLoss() {
    cutPower(spares);
    assertThat(cluster.getStatus().halt()).contains(spares.getFirst().id).endsWith("resume --all");
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.CreateTopic("later", 1, 3, 2, 0, 0)), "resume --all");

    resumeAllLogs();

    assertThat(cluster.getStatus().whole()).isTrue();
  }

  @Test
  void resumesWithoutFormerMemberThatDiedEarlier() {
    head.killProcess();
    cluster.waitUntilWhole(10_000);
    cluster.runFor(1000);

    restartOnlyControllers(List.of(head));

    assertThat(cluster.getStatus().whole()).isTrue();
  }

  @Test
  void failsOverAndCreatesTopicWhileNodeIsUnverified() {
    spares.getLast().killProcess();
    cluster.restartControllers(cluster.core.createSnapshot());
    cluster.runFor(3000);

    head.killProcess();
    cluster.waitUntilChain(3000, middle, tail, spares.getFirst());
    cluster.sendAdmin(new AdminRequest.CreateTopic("later", 1, 3, 2, 0, 0));

    assertThat(cluster.listTopics()).hasSize(2);
  }

  @Test
  void staysHaltedWithoutCatalogsOfMostNodes() {
    head.catalog = null;

    cutPower(spares);

    assertThat(cluster.getStatus().halt()).contains("start " + spares.getFirst().id);
  }

  /** A leader of that version may have started any chain without a record on other nodes. */
  @Test
  void staysHaltedUntilUpgradeIsFinalized() {
    cluster = new ModelCluster(4, ClusterVersion.OLDEST);
    cluster.createTopic(1);
    ModelNode spare = cluster.getSpare();

    cutPower(List.of(spare));

    assertThat(cluster.getStatus().halt()).endsWith("declare-lost " + spare.id);
  }

  @Test
  void resumesLogOnceItsMemberReturnsWhileAnotherNodeStaysDown() {
    restartOnlyControllers(List.of(tail, spares.getFirst()));
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(3000);
    assertLogIsFrozen(tail);

    tail.startProcess();

    cluster.waitUntilWhole(3000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForAllNodesIfMemberCannotShowItsLastEpoch(boolean hasEmptyDisk) {
    cluster.core.handleLeadershipLoss();
    if (hasEmptyDisk) {
      tail.wipeDisk();
    } else {
      tail.replicas.get(0).damagedSuffix = true;
    }
    tail.killProcess();
    spares.getFirst().killProcess();
    cluster.restartControllers(backup);
    tail.startProcess();
    cluster.runFor(5000);
    assertLogIsFrozen(spares.getFirst());

    spares.getFirst().startProcess();

    cluster.waitUntilWhole(10_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"return", "request", "restart"})
  void suspendsAgeLimitAfterLongWaitOfLog(String endOfWait) {
    cluster.sendAdmin(new AdminRequest.SetRetention(ModelCluster.TOPIC, 0, 24_000, false));
    restartOnlyControllers(List.of(tail));
    cluster.runFor(20_000);
    assertThat(cluster.listTopics().getFirst().hasActiveAgeLimit()).isTrue();
    List.of(head, middle, tail).forEach(node -> node.replicas.get(0).retentionOffset = 1000);

    switch (endOfWait) {
      case "return" -> tail.startProcess();
      case "request" -> cluster.sendAdmin(new AdminRequest.ResumeAllLogs(false));
      default -> cutPower(List.of());
    }
    cluster.waitUntilWhole(10_000);
    cluster.runFor(3000);

    assertThat(cluster.listTopics().getFirst().hasActiveAgeLimit()).isFalse();
    assertThat(head.chains.get(0).trimOffset()).isZero();
  }

  @Test
  void keepsAgeLimitOfLogThatHasNotWaited() {
    cluster.sendAdmin(new AdminRequest.SetRetention(ModelCluster.TOPIC, 0, 24_000, false));
    restartOnlyControllers(spares);
    cluster.runFor(20_000);

    spares.forEach(ModelNode::startProcess);
    cluster.runFor(3000);

    assertThat(cluster.listTopics().getFirst().hasActiveAgeLimit()).isTrue();
  }

  @Test
  void refusesChangesOfUnverifiedLog() {
    restartOnlyControllers(List.of(tail));

    for (AdminRequest request :
        List.of(
            new AdminRequest.TrimLog(ModelCluster.TOPIC, 0, 10, false),
            new AdminRequest.AcceptDataLoss(ModelCluster.TOPIC, 0, 0, 0, true))) {
      cluster.assertRefusal(cluster.sendAdmin(request), "may know a later epoch");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesLogsOfDeadThirdWithOneRequest(boolean restartsNodes) {
    cluster = ModelCluster.startCluster(30, 8, 0);
    List<ModelNode> deadNodes =
        cluster.getStatus().logs().stream()
            .skip(3)
            .flatMap(log -> log.members().stream().limit(2))
            .map(member -> cluster.getNode(member.node()))
            .toList();
    assertThat(deadNodes).hasSize(10).doesNotHaveDuplicates();

    if (restartsNodes) {
      cutPower(deadNodes);
    } else {
      restartOnlyControllers(deadNodes);
    }
    assertThat(cluster.getStatus().logs())
        .allMatch(
            log -> (log.state() == LogStatus.State.WHOLE) == (!restartsNodes && log.log() < 3));
    assertThat(cluster.getStatus().warnings())
        .anyMatch(
            text ->
                text.startsWith(restartsNodes ? "8 logs wait" : "5 logs wait")
                    && text.endsWith("log resume --all"));

    assertThat(cluster.sendAdmin(new AdminRequest.ResumeAllLogs(false)))
        .isInstanceOf(AdminResponse.Result.class);
    cluster.waitUntilWhole(10_000);
    assertThat(cluster.getStatus().nodes())
        .noneMatch(node -> node.state() == NodeStatus.State.LOST);

    deadNodes.forEach(ModelNode::startProcess);
    cluster.runFor(3000);
    assertThat(cluster.getStatus().nodes()).allMatch(node -> node.state() == NodeStatus.State.UP);
    assertThat(cluster.getStatus().halt()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void adoptsChainThatOnlyUnverifiedNodesKnow(boolean hasLostElection) {
    List<ModelNode> minority = continueOnMinority();
    if (hasLostElection) {
      cluster.replaceLeader(cluster.core.createSnapshot());
      cluster.runFor(1000);
    }
    rollBackBehind(minority);
    assertLogIsFrozen(tail);

    minority.forEach(ModelNode::startProcess);
    cluster.runFor(2000);
    assertThat(cluster.getStatus().halt()).contains("adopt-node-state");
    assertThat(cluster.sendAdmin(ADOPT)).isInstanceOf(AdminResponse.Result.class);

    cluster.waitUntilWhole(10_000);
    assertThat(cluster.getChanges()).anyMatch(change -> change.reason().contains("offset 5000"));
  }

  @Test
  void adoptsTopicThatOnlyUnverifiedNodeKnows() {
    List.of(head, middle, tail).forEach(node -> node.paused = true);
    cluster.runFor(2000);
    cluster.sendAdmin(new AdminRequest.CreateTopic("lost", 1, 2, 2, 0, 0));
    cluster.runFor(1000);
    rollBackBehind(spares);
    cluster.sendAdmin(new AdminRequest.CreateTopic("later", 1, 3, 2, 0, 0));
    cluster.waitUntilWhole(1000);

    spares.forEach(ModelNode::startProcess);
    cluster.runFor(2000);
    cluster.sendAdmin(ADOPT);

    cluster.waitUntilWhole(10_000);
    assertThat(cluster.listTopics())
        .extracting(TopicDescriptor::name)
        .containsExactly("events", "later", "lost");
  }

  private OffsetReservation getReservation(String topicName) {
    return cluster.listTopics().stream()
        .filter(topic -> topic.name().equals(topicName))
        .findAny()
        .orElseThrow()
        .reservation();
  }

  @Test
  void assignsNoOffsetTwiceUnderNameThatOnlyDeadNodesKnow() {
    List.of(head, middle, tail).forEach(node -> node.paused = true);
    cluster.runFor(2000);
    var create = new AdminRequest.CreateTopic("later", 1, 2, 2, 0, 0);
    cluster.sendAdmin(create);
    cluster.runFor(5000);
    long lostEndOffset = getReservation("later").endOffset();

    rollBackBehind(spares);
    cluster.sendAdmin(create);
    cluster.waitUntilWhole(1000);

    assertThat(getReservation("later").firstOffset()).isGreaterThanOrEqualTo(lostEndOffset);
    assertThat(getReservation("later").endOffset()).isPositive();
  }

  @Test
  void reservesOffsetsOfNewTopicOnceHalfOfTheNodesHaveStoredIt() {
    List.of(head, middle, tail).forEach(node -> node.paused = true);
    cluster.runFor(2000);
    cluster.sendAdmin(new AdminRequest.CreateTopic("later", 1, 2, 2, 0, 0));
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(5000);
    LogStatus log = cluster.getStatus().logs().getLast();
    assertThat(log.state()).isEqualTo(LogStatus.State.WAITING);
    assertThat(log.waitReason()).contains("half of the nodes");
    assertThat(log.resolution()).contains(head.id);

    head.paused = false;

    cluster.waitUntil(1000, () -> getReservation("later").endOffset() > 0);
  }

  @Test
  void refusesAdoptionThatDeletesResumedTopic() {
    List.of(head, middle, tail).forEach(node -> node.paused = true);
    cluster.sendAdmin(new AdminRequest.DeleteTopic(ModelCluster.TOPIC, false));
    cluster.runFor(500);
    rollBackBehind(spares);
    assertThat(cluster.getStatus().whole()).isTrue();

    spares.forEach(ModelNode::startProcess);
    cluster.runFor(2000);

    cluster.assertRefusal(cluster.sendAdmin(ADOPT), "a history that the cluster has left");
  }

  /** Starts the controllers and {@code members} on their disks of the time of the backup. */
  private void rollBackWithMembers(List<ModelNode> members, ModelNode deadNode) {
    for (ModelNode member : members) {
      member.replicas.get(0).position = new LogPosition(1, 1000);
      member.catalog = backupCatalogs.get(member);
    }
    cluster.nodes.forEach(node -> node.paused = false);
    restartFromSnapshot(backup, List.of(deadNode));
  }

  @Test
  void recruitsNoNodeWhileOnlyMinorityCanStoreCatalog() {
    List.of(head, middle, spares.getLast()).forEach(node -> node.paused = true);
    cluster.runFor(20_000);

    assertThat(cluster.getMemberIds()).doesNotContain(spares.getFirst().id);
    assertThat(cluster.getLog().waitReason()).contains("while most nodes are down");
    assertThat(cluster.getLog().resolution()).contains(spares.getLast().id);

    spares.getLast().paused = false;
    cluster.waitUntil(1000, () -> cluster.getLog().state() != LogStatus.State.WAITING);
  }

  @Test
  void noticesRollbackAtOnceAfterRecruitHasJoined() {
    head.killProcess();
    cluster.waitUntil(10_000, () -> !cluster.getMemberIds().contains(head.id));
    cluster.waitUntilWhole(10_000);

    rollBackWithMembers(List.of(middle, tail), cluster.getMember(2));

    assertThat(cluster.getStatus().halt()).contains("whose decisions the leader lacks");
  }

  /**
   * The running disks equal those of {@link
   * #resumesOnRequestWithoutNodesOutsideChainThatDieInPowerLoss}.
   */
  @Test
  void noticesRollbackOfAllRunningNodes() {
    head.killProcess();
    cluster.waitUntil(10_000, () -> !cluster.getMemberIds().contains(head.id));
    cluster.waitUntilWhole(10_000);
    cluster.getSpare().catalog = backupCatalogs.get(cluster.getSpare());

    rollBackWithMembers(List.of(middle, tail), cluster.getMember(2));

    assertThat(cluster.getStatus().whole()).as("log without its last member").isFalse();
  }

  /** Returns the recruit, which is down and alone has the offsets from 1000 on. */
  private ModelNode rollBackAllButRecruit() {
    head.killProcess();
    cluster.waitUntil(10_000, () -> !cluster.getMemberIds().contains(head.id));
    cluster.waitUntilWhole(10_000);
    ModelNode recruit = cluster.getMember(2);
    cluster.endOffset = 1010;
    cluster.runFor(100);
    recruit.replicas.get(0).commitLag = 10;
    cluster.endOffset = 1000;
    cluster.getSpare().catalog = backupCatalogs.get(cluster.getSpare());
    rollBackWithMembers(List.of(middle, tail), recruit);
    return recruit;
  }

  @Test
  void adoptsEntriesOfRecruitThatReturnsAfterRollbackOfAllOtherNodes() {
    ModelNode recruit = rollBackAllButRecruit();
    recruit.startProcess();
    cluster.runFor(2000);

    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);

    assertThat(cluster.getChanges()).anyMatch(change -> change.reason().contains("offset 1010"));
  }

  /** Its stored commit offset lags, so no comparison on the node would keep its entries. */
  @Test
  void keepsReplicaThatDisprovesTheOperatorsStatementAsDiverged() {
    ModelNode recruit = rollBackAllButRecruit();
    resumeAllLogs();
    recruit.startProcess();
    cluster.runFor(2000);

    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);
    cluster.runFor(90_000);

    assertThat(recruit.replicas).containsKey(0);
    assertThat(cluster.getLog().otherReplicas())
        .filteredOn(replica -> replica.state() == LogStatus.ReplicaState.DIVERGED)
        .extracting(LogStatus.Replica::node)
        .containsExactly(recruit.id);
  }

  private ModelNode waitForStandby() {
    head.appendsPerSecond = 100;
    cluster.waitUntil(20_000, () -> !cluster.getLog().otherReplicas().isEmpty());
    cluster.runFor(1000);
    return cluster.getNode(cluster.getLog().otherReplicas().getFirst().node());
  }

  @Test
  void admitsStandbyUnderNewLeaderWhileMostNodesAreDown() {
    ModelNode standby = waitForStandby();
    cluster.runFor(1000);
    byte[] snapshot = cluster.core.createSnapshot();
    cluster.core.handleLeadershipLoss();
    cluster.nodes.stream()
        .filter(node -> !node.equals(head) && !node.equals(standby))
        .forEach(ModelNode::killProcess);

    cluster.replaceLeader(snapshot);
    cluster.runFor(100);

    cluster.waitUntilChain(20_000, head, standby);
  }

  @Test
  void resumesWithoutDeadStandbyIfAllMembersHaveKeptRunning() {
    ModelNode standby = waitForStandby();
    byte[] snapshot = cluster.core.createSnapshot();
    cluster.core.handleLeadershipLoss();
    standby.killProcess();

    cluster.restartControllers(snapshot);
    cluster.runFor(5000);

    assertThat(cluster.getStatus().whole()).isTrue();
  }

  /** The restarted disk may be old, and have formed a chain of two with the standby. */
  @Test
  void waitsForDeadStandbyIfOneMemberHasRestarted() {
    ModelNode standby = waitForStandby();
    byte[] snapshot = cluster.core.createSnapshot();
    cluster.core.handleLeadershipLoss();
    standby.killProcess();
    tail.killProcess();

    cluster.restartControllers(snapshot);
    tail.startProcess();
    cluster.runFor(5000);

    assertLogIsFrozen(standby);
  }

  /** A standby joins without a further catalog, so no other disk need show its epoch. */
  @Test
  void waitsForStandbyThatMayHaveJoined() {
    ModelNode standby = waitForStandby();

    cutPower(List.of(standby));
    assertThat(cluster.getStatus().halt()).contains(standby.id);

    cluster.sendAdmin(new AdminRequest.ResumeAllLogs(false));
    cluster.waitUntilWhole(3000);
  }

  @Test
  void resumesFromStandbyWithLaterCommitAlthoughItLearnsOfTheFenceLast() {
    ModelNode standby = waitForStandby();
    cutPower(List.of(tail));
    ModelNode.Replica replica = standby.replicas.get(0);
    replica.position = new LogPosition(replica.position.epoch(), replica.position.offset() + 3);
    long endOffset = replica.position.offset();
    cluster.runFor(2000);

    standby.paused = true;
    cluster.sendAdmin(new AdminRequest.ResumeAllLogs(false));
    cluster.waitUntil(5000, () -> !cluster.getChanges().isEmpty());
    cluster.runFor(1000);
    standby.paused = false;
    cluster.runFor(3000);

    assertThat(cluster.getChanges())
        .anyMatch(change -> change.reason().contains("offset " + endOffset + ", the highest"));
  }

  @Test
  void noticesRollbackOfControllersAndAllMembersByCatalogOfAnotherNode() {
    var positions = head.replicas.get(0).position;
    var oldCatalog = head.catalog;
    head.killProcess();
    cluster.waitUntilWhole(10_000);
    ModelNode recruit = cluster.getMember(2);
    cluster.runFor(1000);
    for (ModelNode member : List.of(middle, tail)) {
      member.replicas.get(0).position = positions;
      member.catalog = oldCatalog;
    }

    restartFromSnapshot(backup, List.of(recruit));

    assertThat(cluster.getStatus().halt()).contains("whose decisions the leader lacks");
  }
}
