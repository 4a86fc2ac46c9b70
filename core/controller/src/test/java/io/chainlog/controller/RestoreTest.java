package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.CatalogRecord;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.Quota;
import io.chainlog.cluster.TableStamp;
import io.chainlog.cluster.TopicConfig;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.controller.planning.Timeouts;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.StateCodec;
import io.chainlog.testkit.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Controllers whose table is, or may be, older than the nodes' state. */
class RestoreTest {
  private static final AdminRequest ADOPT =
      new AdminRequest.AdoptNodeState(List.of(), false, false, /* currentDisks= */ true);

  private final ModelCluster cluster = ModelCluster.startCluster(4, 1, 0);
  private final ModelNode head = cluster.getMember(0);
  private final ModelNode middle = cluster.getMember(1);
  private final ModelNode tail = cluster.getMember(2);
  private final ModelNode spare = cluster.getSpare();
  private final byte[] oldSnapshot = cluster.core.createSnapshot();

  private void restoreControllers(byte[] snapshot) {
    cluster.restoreId++;
    cluster.replaceLeader(snapshot);
    cluster.runFor(5000);
  }

  private void declareDownNodesLost() {
    cluster.getStatus().nodes().stream()
        .filter(node -> node.state() == NodeStatus.State.DOWN)
        .forEach(node -> cluster.sendAdmin(new AdminRequest.DeclareNodeLost(node.id(), false)));
  }

  private void loseControllerDisks() {
    cluster.replaceLeader(StateCodec.encodeSnapshot(new ClusterState().createSnapshot()));
  }

  /** Restarts the node as its copy at another address, which has followed the copy's leader. */
  private void startRestoredCopy(ModelNode node) {
    var copyLeadership = new TableStamp(node.catalog.version() + 1, 42);
    node.killProcess();
    node.catalog =
        new CatalogRecord.Stored(
            node.catalog.storageId(),
            copyLeadership.version() + 10,
            node.catalog.lineage().addLeaderships(List.of(copyLeadership)),
            copyLeadership.leadershipId(),
            node.catalog.catalog());
    node.replicas.computeIfAbsent(0, _ -> new ModelNode.Replica()).position =
        new LogPosition(99, 1000);
    node.host = "copy-of-" + node.id;
    node.startProcess();
  }

  private void assertRefusal(AdminRequest request, String expectedFragment) {
    assertThat(cluster.sendAdmin(request))
        .isInstanceOfSatisfying(
            AdminResponse.Failure.class,
            failure -> assertThat(failure.message()).contains(expectedFragment));
  }

  @Test
  void haltsOnOldTableUntilOperatorAdoptsNodeState() {
    cluster.sendAdmin(new AdminRequest.CreateTopic("later", 2, 3, 2, 0, 0));
    cluster.logBytes = 0;
    head.killProcess();
    cluster.endOffset = 5000;
    cluster.waitUntilChain(3000, middle, tail, spare);
    long epoch = cluster.getLog().epoch();

    cluster.replaceLeader(oldSnapshot);
    cluster.runFor(5000);
    assertThat(cluster.getStatus().halt()).contains("adopt-node-state");
    assertThat(cluster.getLog().epoch()).isEqualTo(1);

    cluster.sendAdmin(new AdminRequest.DeclareNodeLost(head.id, false));
    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);
    assertThat(cluster.getLog().epoch()).isGreaterThan(epoch);
    assertThat(cluster.getChanges()).anyMatch(change -> change.reason().contains("offset 5000"));
    assertThat(cluster.getStatus().logs())
        .extracting(LogStatus::topic)
        .containsExactly("events", "later", "later");
  }

  @Test
  void startsNoEpochFromCopiedDirectoryWhileNodesOfLaterChainAreDown() {
    head.killProcess();
    cluster.waitUntilChain(3000, middle, tail, spare);
    middle.killProcess();
    cluster.endOffset = 5000;
    cluster.waitUntilChain(3000, tail, spare);
    List.of(tail, spare).forEach(ModelNode::killProcess);
    middle.replicas.get(0).position = head.replicas.get(0).position;
    middle.catalog = head.catalog;
    cluster.logCurrent = false;
    cluster.replaceLeader(oldSnapshot);
    List.of(head, middle).forEach(ModelNode::startProcess);
    cluster.runFor(5000);
    cluster.logCurrent = true;
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(5000);

    assertThat(cluster.getLog().epoch()).isEqualTo(1);
    assertThat(cluster.getStatus().halt()).contains("copied data directory", tail.id, spare.id);

    List.of(tail, spare).forEach(ModelNode::startProcess);
    cluster.runFor(2000);
    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);
    assertThat(cluster.getChanges()).anyMatch(change -> change.reason().contains("offset 5000"));
  }

  @Test
  void resumesCopyOfAllDirectoriesWithSuspendedAgeLimit() {
    cluster.sendAdmin(new AdminRequest.SetRetention(ModelCluster.TOPIC, 0, 60_000, false));
    cluster.runFor(500);
    byte[] snapshot = cluster.core.createSnapshot();
    cluster.core.handleLeadershipLoss();
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.runFor(120_000);
    cluster.logCurrent = false;
    cluster.replaceLeader(snapshot);
    List.of(head, middle).forEach(ModelNode::startProcess);
    cluster.runFor(5000);
    assertThat(cluster.getStatus().halt()).contains(spare.id).doesNotContain("adopt-node-state");

    List.of(tail, spare).forEach(ModelNode::startProcess);
    cluster.waitUntilWhole(10_000);

    assertThat(cluster.listTopics()).isNotEmpty().noneMatch(TopicDescriptor::hasActiveAgeLimit);
  }

  @Test
  void confirmsNoPollOfEmptyNodeOnceNodeWithDataHasPolled() {
    loseControllerDisks();
    cluster.runFor(400);
    ModelNode emptyNode = cluster.addNode();

    cluster.runFor(5000);

    assertThat(emptyNode.confirmedSequence).isZero();
  }

  @Test
  void namesTopicByFirstLogIdIfNoNodeHasCatalog() {
    cluster.sendAdmin(new AdminRequest.CreateTopic("later", 2, 3, 2, 0, 0));
    cluster.waitUntilWhole(1000);
    for (ModelNode node : cluster.nodes) {
      node.catalog = null;
      node.startProcess();
    }
    restoreControllers(oldSnapshot);

    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);

    assertThat(cluster.getStatus().logs())
        .extracting(LogStatus::topic)
        .containsExactly("events", "adopted-1", "adopted-1");
  }

  @Test
  void showsPollingNodesAsUpAndRefusesToDeclareThemLost() {
    cluster.addNode();
    cluster.runFor(500);
    tail.killProcess();
    tail.startProcess();
    restoreControllers(oldSnapshot);

    ClusterStatus status = cluster.getStatus();
    assertThat(status.nodes()).hasSize(5).allMatch(node -> node.state() == NodeStatus.State.UP);
    assertThat(cluster.getLog().resolution())
        .isEqualTo("run: chainlog controller adopt-node-state");
    for (ModelNode node : cluster.nodes) {
      assertRefusal(new AdminRequest.DeclareNodeLost(node.id, false), "may be running");
    }
  }

  @Test
  void advisesNoLossBeforeNodesCouldPollNewLeader() {
    cluster.nodes.forEach(node -> node.paused = true);
    cluster.replaceLeader(oldSnapshot);
    cluster.runFor(50);

    assertThat(cluster.getLog().resolution()).startsWith("start").doesNotContain("declare-lost");
  }

  @Test
  void refusesAdoptionUntilEveryNodePolls() {
    head.killProcess();
    cluster.endOffset = 5000;
    cluster.waitUntilChain(3000, middle, tail, spare);
    List.of(middle, tail, spare).forEach(ModelNode::killProcess);
    head.startProcess();
    restoreControllers(oldSnapshot);

    assertThat(cluster.getLog().epoch()).isEqualTo(1);
    assertThat(cluster.getLog().resolution()).contains(middle.id).doesNotContain(head.id);
    assertRefusal(ADOPT, "may hold the only copy");
    assertRefusal(new AdminRequest.CreateTopic("new", 1, 1, 1, 0, 0), "stopped deciding");

    List.of(middle, tail, spare).forEach(ModelNode::startProcess);
    cluster.runFor(200);
    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);
    assertThat(cluster.getChanges()).anyMatch(change -> change.reason().contains("offset 5000"));
  }

  @Test
  void sendsControllerAddressesDuringAHalt() {
    head.killProcess();
    restoreControllers(oldSnapshot);

    assertThat(middle.haltedControllerAddresses)
        .isNotEmpty()
        .isEqualTo(
            cluster.getStatus().controllers().stream().map(status -> status.address()).toList());
  }

  @Test
  void staysHaltedAfterLeaderAndInformedNodesFail() {
    head.killProcess();
    cluster.waitUntilChain(3000, middle, tail, spare);
    cluster.replaceLeader(oldSnapshot);
    cluster.runFor(500);
    cluster.nodes.forEach(ModelNode::killProcess);

    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(5000);

    assertThat(cluster.getStatus().halt()).contains("knows table version");
  }

  @Test
  void resumesWithoutOperatorIfRunningNodesConfirmTable() {
    restoreControllers(oldSnapshot);

    assertThat(cluster.getStatus().whole()).isTrue();
    assertThat(cluster.getChanges()).isEmpty();
  }

  @Test
  void takesTheQuotasThatTheNodesKnow() {
    cluster.sendAdmin(new AdminRequest.SetQuota(Quota.Subject.CLIENT_ID, "truck-*", 5000));
    cluster.runFor(500);
    cluster.nodes.forEach(ModelNode::startProcess);
    restoreControllers(oldSnapshot);
    assertThat(cluster.getStatus().quotas()).isEmpty();

    cluster.sendAdmin(ADOPT);

    assertThat(cluster.getStatus().quotas())
        .containsExactly(new Quota(Quota.Subject.CLIENT_ID, "truck-*", 5000));
  }

  @Test
  void neverAppliesRetentionOfStaleTable() {
    cluster.sendAdmin(new AdminRequest.SetRetention(ModelCluster.TOPIC, 1000, 0, false));
    byte[] limitedSnapshot = cluster.core.createSnapshot();
    cluster.sendAdmin(new AdminRequest.SetRetention(ModelCluster.TOPIC, 0, 0, false));
    cluster.nodes.forEach(ModelNode::startProcess);
    restoreControllers(limitedSnapshot);
    assertThat(cluster.getStatus().halt()).contains("adopt-node-state");

    cluster.sendAdmin(ADOPT);

    var response = (AdminResponse.Topics) cluster.sendAdmin(new AdminRequest.ListTopics());
    assertThat(response.topics().getFirst().retentionBytes()).isZero();
  }

  @Test
  void issuesNoEpochThatLostNodeKnows() {
    head.killProcess();
    cluster.waitUntilChain(3000, middle, tail, spare);
    long lostEpoch = cluster.getLog().epoch();
    List<ModelNode> lostNodes = List.of(middle, tail, spare);
    lostNodes.forEach(ModelNode::killProcess);
    head.startProcess();
    restoreControllers(oldSnapshot);
    lostNodes.forEach(node -> cluster.sendAdmin(new AdminRequest.DeclareNodeLost(node.id, false)));

    cluster.sendAdmin(ADOPT);
    cluster.runFor(500);
    cluster.sendAdmin(new AdminRequest.CreateTopic("new", 1, 1, 1, 0, 0));

    assertThat(cluster.getStatus().logs()).hasSize(2).allMatch(log -> log.epoch() > lostEpoch);
  }

  @Test
  void runsNoEpochAgainAfterUnnoticedRollback() {
    List<ModelNode> uninformedNodes = List.of(head, middle);
    uninformedNodes.forEach(ModelNode::killProcess);
    cluster.waitUntilChain(10_000, tail, spare);
    long lostEpoch = cluster.getLog().epoch();

    for (int rollbackCount = 0; rollbackCount < 2; rollbackCount++) {
      cluster.nodes.forEach(ModelNode::killProcess);
      cluster.runFor(5000);
      cluster.replaceLeader(oldSnapshot);
      uninformedNodes.forEach(ModelNode::startProcess);
      cluster.runFor(2000);
      declareDownNodesLost();
      cluster.runFor(3000);
      assertThat(cluster.getLog().active()).isTrue();
      assertThat(cluster.getLog().epoch()).isGreaterThan(lostEpoch + 1000);
      lostEpoch = cluster.getLog().epoch();
      for (ModelNode node : uninformedNodes) {
        node.catalog = null;
        node.replicas.get(0).position = new LogPosition(1, cluster.endOffset);
      }
    }
  }

  @Test
  void rebuildsTableAfterLossOfEveryControllerDisk() {
    cluster.sendAdmin(new AdminRequest.CreateTopic("deleted", 1, 3, 2, 0, 0));
    cluster.sendAdmin(new AdminRequest.CreateTopic("later", 2, 2, 1, 0, 0));
    cluster.sendAdmin(new AdminRequest.DeleteTopic("deleted", false));
    cluster.waitUntilWhole(1000);
    cluster.runFor(200);
    List<TopicDescriptor> topics = cluster.listTopics();
    long clusterId = head.clusterId;
    cluster.nodes.forEach(ModelNode::startProcess);
    tail.killProcess();
    loseControllerDisks();
    cluster.runFor(5000);

    assertRefusal(ADOPT, tail.id);
    tail.startProcess();
    cluster.runFor(500);
    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);

    assertThat(cluster.nodes).allMatch(node -> node.rejection == null);
    assertSameTopics(topics);
    assertThat(cluster.getStatus().clusterId()).isEqualTo(clusterId);
  }

  @Test
  void refusesAdoptionWithTombstoneOfEmptyControllers() {
    byte[] emptySnapshot = StateCodec.encodeSnapshot(new ClusterState().createSnapshot());
    List<TopicDescriptor> topics = cluster.listTopics();
    List<ModelNode> originalNodes = List.copyOf(cluster.nodes);
    originalNodes.forEach(ModelNode::killProcess);
    cluster.replaceLeader(emptySnapshot);
    ModelNode addedNode = createAndDeleteTopicOnNewNode();
    originalNodes.forEach(ModelNode::startProcess);
    cluster.runFor(10_000);

    assertRefusal(ADOPT, "have deleted topic temporary");

    addedNode.killProcess();
    cluster.replaceLeader(emptySnapshot);
    cluster.runFor(10_000);
    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);
    assertSameTopics(topics);
  }

  @Test
  void refusesAdoptionWithTombstoneOfReusedLogId() {
    cluster.sendAdmin(new AdminRequest.CreateTopic("later", 1, 3, 2, 0, 0));
    cluster.waitUntilWhole(1000);
    List<ModelNode> originalNodes = List.copyOf(cluster.nodes);
    originalNodes.forEach(ModelNode::killProcess);
    cluster.replaceLeader(oldSnapshot);
    createAndDeleteTopicOnNewNode();
    originalNodes.forEach(ModelNode::startProcess);
    cluster.runFor(10_000);

    assertRefusal(ADOPT, "both to topic later and to the deleted topic temporary");
  }

  @Test
  void refusesAdoptionOfLogIdThatTwoTopicsUse() {
    cluster.sendAdmin(new AdminRequest.CreateTopic("later", 1, 3, 2, 0, 0));
    cluster.waitUntilWhole(1000);
    List<ModelNode> originalNodes = List.copyOf(cluster.nodes);
    originalNodes.forEach(ModelNode::killProcess);
    cluster.replaceLeader(oldSnapshot);
    cluster.addNode();
    cluster.runFor(5000);
    declareDownNodesLost();
    cluster.sendAdmin(new AdminRequest.CreateTopic("other", 1, 1, 1, 0, 0));
    originalNodes.forEach(ModelNode::startProcess);
    cluster.runFor(10_000);

    assertRefusal(ADOPT, "both to topic later of the nodes and to topic other of the controllers");
  }

  @Test
  void previewsDeletionOfRemainingReplicas() {
    tail.killProcess();
    cluster.sendAdmin(new AdminRequest.DeleteTopic(ModelCluster.TOPIC, false));
    cluster.runFor(500);
    loseControllerDisks();
    tail.startProcess();
    cluster.runFor(10_000);

    var preview =
        (AdminResponse.Result) cluster.sendAdmin(new AdminRequest.AdoptNodeState(List.of(), true));

    assertThat(preview.effects()).anyMatch(effect -> effect.startsWith("Topic events is deleted"));
  }

  @Test
  void refusesAdoptionOfDeletionInRestoredCopy() {
    List<ModelNode> members = List.of(head, middle, tail);
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.replaceLeader(oldSnapshot);
    spare.startProcess();
    cluster.runFor(2000);
    cluster.sendAdmin(new AdminRequest.DeleteTopic(ModelCluster.TOPIC, false));
    cluster.runFor(500);

    loseControllerDisks();
    members.forEach(ModelNode::startProcess);
    cluster.runFor(10_000);
    assertRefusal(ADOPT, "the nodes [" + spare.id + " at ");
    restoreControllers(oldSnapshot);
    assertRefusal(ADOPT, "the nodes [" + spare.id + " at ");

    assertRefusal(new AdminRequest.AdoptNodeState(List.of("unknown"), false), "unknown");
    cluster.sendAdmin(new AdminRequest.AdoptNodeState(List.of(spare.id), false, false, true));
    assertThat(cluster.listTopics()).isEmpty();
  }

  @Test
  void neverAdoptsNodeOfRestoredCopyWithHigherEpoch() {
    startRestoredCopy(tail);
    loseControllerDisks();
    cluster.runFor(5000);
    assertRefusal(ADOPT, "the nodes [%s at %s:1] last started".formatted(tail.id, tail.host));

    tail.killProcess();
    cluster.runFor(2000);
    cluster.sendAdmin(new AdminRequest.DeclareNodeLost(tail.id, false));
    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);
    assertThat(cluster.getChanges()).noneMatch(change -> change.reason().contains("epoch 99"));

    tail.startProcess();
    cluster.runFor(2000);
    assertThat(tail.rejection).contains(tail.id, "restored copy");
  }

  @Test
  void refusesAdoptionOfOriginalAmongMajorityOfCopies() {
    CatalogRecord.Stored backup = head.catalog;
    cluster.sendAdmin(new AdminRequest.SetRetention(ModelCluster.TOPIC, 1000, 0, false));
    cluster.runFor(500);
    for (ModelNode node : List.of(head, middle, spare)) {
      node.catalog = backup;
      startRestoredCopy(node);
    }
    loseControllerDisks();
    cluster.runFor(5000);
    assertRefusal(ADOPT, "[%s at %s:1] have another history".formatted(tail.id, tail.id));
  }

  @Test
  void refusesAdoptionWhileTwoProcessesUseOneNodeId() {
    loseControllerDisks();
    cluster.runFor(5000);
    var copy = new ModelNode(cluster, tail.id);
    copy.clusterId = tail.clusterId;
    copy.catalog = tail.catalog;
    startRestoredCopy(copy);
    cluster.runFor(500);
    assertRefusal(ADOPT, "[%s at %s:1] use the ids of other".formatted(copy.id, copy.host));

    copy.killProcess();
    cluster.runFor(2000);
    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);
  }

  @Test
  void adoptsMinorityThatRanThroughTheLastElection() {
    List<ModelNode> members = List.of(head, middle, tail);
    members.forEach(ModelNode::killProcess);
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(500);
    loseControllerDisks();
    cluster.nodes.forEach(ModelNode::startProcess);
    cluster.runFor(5000);
    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);
  }

  @Test
  void adoptsNodeThatHasCatalogButNoClusterId() {
    spare.clusterId = 0;
    spare.startProcess();
    loseControllerDisks();
    cluster.runFor(5000);
    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);
  }

  @Test
  void previewsThatNodesMayBeMissingOnlyIfNoNodeHasCatalog() {
    var preview = new AdminRequest.AdoptNodeState(List.of(), true);
    loseControllerDisks();
    cluster.runFor(5000);
    assertThat(cluster.sendAdmin(preview).toString())
        .contains("Every log recovers")
        .doesNotContain("Start every node first");

    for (ModelNode node : cluster.nodes) {
      node.killProcess();
      node.catalog = null;
    }
    head.startProcess();
    loseControllerDisks();
    cluster.runFor(5000);
    assertThat(cluster.sendAdmin(preview).toString()).contains("Start every node first");
  }

  @Test
  void adoptsOnlyNodeWithDataAmongEmptyNodes() {
    for (ModelNode node : List.of(middle, tail, spare)) {
      node.wipeDisk();
      node.startProcess();
    }
    loseControllerDisks();
    cluster.runFor(5000);
    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);
    assertThat(cluster.getStatus().clusterId()).isEqualTo(head.clusterId);
    assertThat(cluster.getMember(0)).isSameAs(head);
  }

  @Test
  void rejectsCopiesOfMostNodesWithoutHalt() {
    List<ModelNode> copies = List.of(head, middle, tail);
    copies.forEach(this::startRestoredCopy);
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(5000);
    assertThat(cluster.getStatus().halt()).isEmpty();
    assertThat(copies)
        .allSatisfy(copy -> assertThat(copy.rejection).contains(copy.host, "restored copy"));
  }

  @Test
  void haltsIfMostNodesHaveFollowedLeaderThatRollbackLost() {
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(500);
    cluster.nodes.forEach(ModelNode::startProcess);
    cluster.runFor(2000);
    cluster.replaceLeader(oldSnapshot);
    cluster.runFor(5000);
    assertThat(cluster.getStatus().halt()).contains("have another history than the controllers");
    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);
  }

  private ModelNode createAndDeleteTopicOnNewNode() {
    ModelNode node = cluster.addNode();
    cluster.runFor(5000);
    declareDownNodesLost();
    cluster.sendAdmin(new AdminRequest.CreateTopic("temporary", 1, 1, 1, 0, 0));
    cluster.sendAdmin(new AdminRequest.DeleteTopic("temporary", false));
    cluster.runFor(500);
    return node;
  }

  @Test
  void waitsForStoppedNodeThatJoinedAfterBackup() {
    ModelNode added = cluster.addNode();
    cluster.runFor(500);
    cluster.nodes.forEach(ModelNode::startProcess);
    added.killProcess();

    restoreControllers(oldSnapshot);

    assertRefusal(ADOPT, added.id);
  }

  @Test
  void resumesLogWithoutReplicaOnlyAfterAcceptedLoss() {
    for (ModelNode node : cluster.nodes) {
      node.replicas.clear();
      node.startProcess();
    }
    cluster.endOffset = 0;
    // The backup predates the first recorded commit offset.
    var backup = new ClusterState();
    for (int index = 0; backup.getLogIds().isEmpty(); index++) {
      backup.applyCommand(StateCodec.decodeCommand(cluster.committedCommands.get(index)));
    }
    restoreControllers(StateCodec.encodeSnapshot(backup.createSnapshot()));

    cluster.sendAdmin(ADOPT);
    cluster.runFor(5000);

    assertThat(cluster.getLog().resolution()).contains("accept-data-loss");
    cluster.acceptDataLoss(0);
    cluster.waitUntilWhole(10_000);
  }

  @Test
  void appliesNoTrimOfLostOrRestoredDecisions() {
    cluster.sendAdmin(new AdminRequest.TrimLog(ModelCluster.TOPIC, 0, 600, false));
    byte[] backup = cluster.core.createSnapshot();
    cluster.sendAdmin(new AdminRequest.SetRetention(ModelCluster.TOPIC, 1000, 0, false));
    restoreControllers(backup);
    List.of(head, middle, tail).forEach(node -> node.replicas.get(0).retentionOffset = 900);

    cluster.sendAdmin(ADOPT);
    cluster.runFor(5000);

    assertThat(head.chains.get(0).trimOffset()).isZero();
  }

  @Test
  void keepsReplicaThatReturnsWithMoreThanAdoptedLog() {
    head.killProcess();
    cluster.endOffset = 5000;
    cluster.waitUntilChain(3000, middle, tail, spare);
    List<ModelNode> lostNodes = List.of(middle, tail, spare);
    lostNodes.forEach(ModelNode::killProcess);
    head.startProcess();
    cluster.endOffset = 1000;
    restoreControllers(oldSnapshot);
    lostNodes.forEach(node -> cluster.sendAdmin(new AdminRequest.DeclareNodeLost(node.id, false)));
    cluster.sendAdmin(ADOPT);
    cluster.addNode();
    cluster.addNode();
    cluster.waitUntilWhole(10_000);

    middle.startProcess();
    cluster.runFor(3 * Timeouts.DELETION_MS);

    assertThat(middle.replicas).containsKey(0);
    assertThat(cluster.getLog().otherReplicas())
        .extracting(LogStatus.Replica::state)
        .containsExactly(LogStatus.ReplicaState.DIVERGED);

    // A later rebuild neither waits for the diverged replica nor forgets that it has diverged.
    loseControllerDisks();
    cluster.runFor(5000);
    List.of(tail, spare)
        .forEach(node -> cluster.sendAdmin(new AdminRequest.DeclareNodeLost(node.id, false)));
    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);
    cluster.runFor(2000);
    assertThat(cluster.getLog().otherReplicas())
        .extracting(LogStatus.Replica::state)
        .containsExactly(LogStatus.ReplicaState.DIVERGED);
  }

  @Test
  void keepsHeadThatFinishesSyncAfterItsRecoveryReport() {
    cluster.nodes.forEach(ModelNode::startProcess);
    restoreControllers(oldSnapshot);
    cluster.sendAdmin(ADOPT);
    cluster.waitUntil(1000, () -> cluster.getChanges().size() == 2);
    ModelNode newHead = cluster.getMember(0);

    newHead.replicas.get(0).position = new LogPosition(1, 1002);
    newHead.sendPoll();

    assertThat(cluster.getLog().otherReplicas()).isEmpty();
  }

  @Test
  void rejectsNodeOfRestoredCopyAndKeepsDeciding() {
    spare.killProcess();
    cluster.runFor(2000);
    startRestoredCopy(spare);
    cluster.runFor(2000);

    assertThat(spare.rejection).contains(spare.id, "restored copy");
    assertThat(cluster.getStatus().whole()).isTrue();
  }

  @Test
  void stillRequiresAdoptionAfterRestartDuringHalt() {
    List.of(head, middle).forEach(ModelNode::killProcess);
    cluster.restartControllers(cluster.core.createSnapshot());
    cluster.runFor(3000);
    declareDownNodesLost();
    assertThat(cluster.getStatus().halt()).contains("adopt-node-state");

    cluster.restartControllers(cluster.core.createSnapshot());
    cluster.runFor(3000);

    assertThat(cluster.getStatus().halt()).contains("adopt-node-state");
    declareDownNodesLost();
    assertThat(cluster.sendAdmin(ADOPT)).isInstanceOf(AdminResponse.Result.class);
  }

  @Test
  void suspendsAgeLimitAfterLongHalt() {
    cluster.sendAdmin(new AdminRequest.SetRetention(ModelCluster.TOPIC, 0, 24_000, false));
    List.of(tail, spare).forEach(node -> node.paused = true);
    cluster.restartControllers(cluster.core.createSnapshot());
    cluster.runFor(25_000);
    head.replicas.get(0).retentionOffset = 1000;

    List.of(tail, spare).forEach(node -> node.paused = false);
    cluster.runFor(5000);

    assertThat(cluster.getStatus().halt()).isEmpty();
    assertThat(cluster.listTopics().getFirst().hasActiveAgeLimit()).isFalse();
    assertThat(head.chains.get(0).trimOffset()).isZero();
  }

  @Test
  void withholdsAddressOfNodeThatHasNotPolledSinceColdStart() {
    cluster.core.handleLeadershipLoss();
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.runFor(5000);
    cluster.restartControllers(oldSnapshot);
    List.of(middle, tail, spare).forEach(ModelNode::startProcess);
    cluster.runFor(2000);
    declareDownNodesLost();
    cluster.runFor(2000);
    assertThat(spare.knownNodes.get(head.id).clientAddress()).isEmpty();

    head.running = true;
    cluster.runFor(500);
    assertThat(spare.knownNodes.get(head.id).clientAddress()).isNotEmpty();
  }

  @Test
  void rebuildsTableWithNodeThatHasJoinedTheEmptyControllers() {
    tail.wipeDisk();
    tail.startProcess();
    cluster.nodes.forEach(node -> node.paused = !node.equals(tail));
    loseControllerDisks();
    cluster.runFor(500);
    cluster.nodes.forEach(node -> node.paused = false);
    cluster.runFor(5000);
    assertThat(tail.clusterId).isNotIn(0L, head.clusterId);

    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);

    assertThat(tail.clusterId).isEqualTo(head.clusterId);
  }

  @Test
  void keepsDecidingWhileOnlyNodeOfRestoredCopyPolls() {
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.replaceLeader(cluster.core.createSnapshot());
    startRestoredCopy(spare);
    spare.host = spare.id;

    cluster.runFor(5000);

    assertThat(cluster.getStatus().halt()).isEmpty();
    assertThat(spare.tableVersion).isZero();
  }

  @Test
  void startsNoEpochFromSnapshotWhileNodesOfLaterChainAreDown() {
    List<ModelNode> formerMembers = List.of(head, middle);
    formerMembers.forEach(node -> node.paused = true);
    cluster.waitUntilChain(20_000, tail, spare);
    List.of(tail, spare).forEach(ModelNode::killProcess);
    cluster.restartControllers(oldSnapshot);
    formerMembers.forEach(node -> node.paused = false);
    cluster.runFor(5000);

    assertThat(cluster.getLog().epoch()).isEqualTo(1);
    assertThat(cluster.getStatus().halt()).contains(tail.id, spare.id, "declare-lost");
  }

  @Test
  void resumesAfterPowerLossOnceDeadNodeIsDeclaredLost() {
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.restartControllers(cluster.core.createSnapshot());
    List.of(head, middle, spare).forEach(ModelNode::startProcess);
    cluster.runFor(5000);
    assertThat(cluster.getLog().epoch()).isEqualTo(1);
    assertThat(cluster.getLog().resolution()).contains("chainlog node declare-lost " + tail.id);

    cluster.sendAdmin(new AdminRequest.DeclareNodeLost(tail.id, false));
    cluster.waitUntilWhole(10_000);
  }

  @Test
  void raisesTopicGenerationAtEachRestoreOfAllDirectories() {
    assertThat(restoreAllDirectoriesTwice()).doesNotContain(0L).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void repeatsNoTopicGenerationIfThatOfBackupIsFromFastClock() {
    cluster.nodes.forEach(node -> node.clockSkewMs = 7_200_000);
    long backupGeneration = restoreAllDirectoriesTwice().getLast();
    cluster.nodes.forEach(node -> node.clockSkewMs = 0);

    assertThat(restoreAllDirectoriesTwice())
        .allMatch(generation -> generation > backupGeneration)
        .doesNotHaveDuplicates();
  }

  /** Returns the topic generation after each restore. */
  private List<Long> restoreAllDirectoriesTwice() {
    var generations = new ArrayList<Long>();
    byte[] backup = cluster.core.createSnapshot();
    var catalogs = cluster.nodes.stream().map(node -> node.catalog).toList();

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      cluster.nodes.forEach(ModelNode::killProcess);
      cluster.restartControllers(backup);
      for (ModelNode node : cluster.nodes) {
        node.catalog = catalogs.get(cluster.nodes.indexOf(node));
        node.replicas.values().forEach(replica -> replica.position = new LogPosition(1, 1000));
        node.startProcess();
      }
      cluster.runFor(5000);

      assertThat(cluster.getStatus().halt()).isEmpty();
      generations.add(getTopicGeneration());
    }

    return generations;
  }

  @Test
  void keepsTopicGenerationIfOnlyControllersRestart() {
    cluster.restartControllers(cluster.core.createSnapshot());
    cluster.runFor(5000);

    assertThat(cluster.getStatus().halt()).isEmpty();
    assertThat(getTopicGeneration()).isZero();
  }

  private long getTopicGeneration() {
    return cluster.nodes.getFirst().catalog.catalog().topicGeneration();
  }

  @Test
  void refusesAdoptionThatGivesUpDirectoryThatItsPreviewKept() {
    loseControllerDisks();
    cluster.runFor(5000);
    var preview = new AdminRequest.AdoptNodeState(List.of(), true);
    var confirmation = new AdminRequest.AdoptNodeState(List.of(), false, false, true);
    AdminCondition beforePreview = createCurrentCondition();
    assertThat(cluster.sendAdmin(preview)).isInstanceOf(AdminResponse.Result.class);
    AdminCondition afterPreview = createCurrentCondition();
    ModelNode node = cluster.nodes.getFirst();
    node.killProcess();
    node.wipeDisk();
    node.startProcess();
    cluster.runFor(3000);

    cluster.assertRefusal(cluster.sendAdmin(confirmation, beforePreview), "repeat the preview");
    // The preview of another operator must not validate the earlier revision.
    cluster.sendAdmin(preview);
    cluster.assertRefusal(cluster.sendAdmin(confirmation, afterPreview), "repeat the preview");
    assertThat(cluster.sendAdmin(confirmation, createCurrentCondition()))
        .isInstanceOf(AdminResponse.Result.class);
  }

  @Test
  void acceptsAdoptionWithRevisionFromBeforeItsPreview() {
    loseControllerDisks();
    cluster.runFor(5000);
    AdminCondition condition = createCurrentCondition();
    cluster.sendAdmin(new AdminRequest.AdoptNodeState(List.of(), true));

    assertThat(
            cluster.sendAdmin(
                new AdminRequest.AdoptNodeState(List.of(), false, false, true), condition))
        .isInstanceOf(AdminResponse.Result.class);
  }

  private AdminCondition createCurrentCondition() {
    var current = (AdminResponse.Revision) cluster.sendAdmin(new AdminRequest.GetRevision());
    return new AdminCondition(0, current.revision(), 0);
  }

  @Test
  void rejectsLostNodeWithDeletionThatRestoreHasUndone() {
    restoreAllDirectoriesAfterDeletion(List.of(head, middle, tail));

    spare.startProcess();
    cluster.runFor(5000);

    assertThat(spare.rejection).contains("a history that the cluster has left");
    assertThat(cluster.getStatus().whole()).isTrue();
  }

  @Test
  void refusesAdoptionOfDeletionThatRestoreHasUndone() {
    CatalogRecord.Stored laterCatalog = restoreAllDirectoriesAfterDeletion(cluster.nodes);
    spare.killProcess();
    spare.catalog = laterCatalog;
    spare.startProcess();
    cluster.runFor(5000);

    assertRefusal(ADOPT, "a history that the cluster has left");
    spare.killProcess();
    cluster.runFor(5000);
    declareDownNodesLost();
    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);
    assertThat(cluster.listTopics()).hasSize(1);
  }

  @Test
  void refusesTrustedNodeWithUnknownLeaderAndDeletionThatRestoreHasUndone() {
    spare.catalog = restoreAllDirectoriesAfterDeletion(cluster.nodes);
    startRestoredCopy(spare);
    cluster.restartControllers(cluster.core.createSnapshot());
    cluster.runFor(5000);

    assertRefusal(ADOPT, "a history that the cluster has left");
    assertRefusal(
        new AdminRequest.AdoptNodeState(List.of(spare.id), false, false, true),
        "a history that the cluster has left");
  }

  @Test
  void refusesTwoTrustedHistoriesOnEmptyControllers() {
    spare.catalog = restoreAllDirectoriesAfterDeletion(cluster.nodes);
    startRestoredCopy(spare);
    loseControllerDisks();
    cluster.runFor(5000);
    List<String> nodeIds = cluster.nodes.stream().map(node -> node.id).toList();

    assertRefusal(
        new AdminRequest.AdoptNodeState(nodeIds, false, false, true),
        "exists in the other history");
  }

  /** The members are as release 1.0.0 left them, without catalogs. */
  @Test
  @ExpectedFailure(bug = "crash-in-first-upgrade", message = "halt after an interrupted upgrade")
  void resumesIfOnlyOneNodeHasStoredItsFirstCatalog() {
    cluster.nodes.forEach(ModelNode::killProcess);
    List.of(head, middle, tail).forEach(node -> node.catalog = null);

    cluster.restartControllers(cluster.core.createSnapshot());
    cluster.nodes.forEach(ModelNode::startProcess);
    cluster.runFor(5000);

    assertThat(cluster.getStatus().halt()).as("halt after an interrupted upgrade").isEmpty();
  }

  /** Returns the catalog in which {@code spare} had the deletion. */
  private CatalogRecord.Stored restoreAllDirectoriesAfterDeletion(List<ModelNode> restoredNodes) {
    CatalogRecord.Stored backup = spare.catalog;
    List.of(head, middle, tail).forEach(ModelNode::killProcess);
    cluster.sendAdmin(new AdminRequest.DeleteTopic(ModelCluster.TOPIC, false));
    cluster.runFor(500);
    spare.killProcess();
    CatalogRecord.Stored laterCatalog = spare.catalog;
    if (restoredNodes.contains(spare)) {
      spare.catalog = backup;
    }

    cluster.restartControllers(oldSnapshot);
    restoredNodes.forEach(ModelNode::startProcess);
    cluster.runFor(5000);
    declareDownNodesLost();
    cluster.waitUntilWhole(10_000);
    return laterCatalog;
  }

  @Test
  void issuesNoLogIdAgainThatOnlyLostNodeKnew() {
    List.of(head, middle, tail).forEach(ModelNode::killProcess);
    cluster.runFor(2000);
    cluster.sendAdmin(new AdminRequest.CreateTopic("forgotten", 1, 1, 1, 0, 0));
    List<Integer> forgottenIds = cluster.listTopics().getLast().logIds();
    spare.killProcess();
    cluster.restartControllers(oldSnapshot);
    List.of(head, middle, tail).forEach(ModelNode::startProcess);
    cluster.runFor(2000);
    declareDownNodesLost();
    cluster.waitUntilWhole(10_000);

    cluster.sendAdmin(new AdminRequest.CreateTopic("other", 1, 1, 1, 0, 0));

    assertThat(cluster.listTopics()).hasSize(2);
    assertThat(forgottenIds)
        .containsExactly(1)
        .doesNotContainAnyElementsOf(cluster.listTopics().getLast().logIds());
  }

  @Test
  void waitsForNodeThatHasReturnedSinceItWasDeclaredLost() {
    tail.killProcess();
    cluster.runFor(2000);
    cluster.sendAdmin(new AdminRequest.DeclareNodeLost(tail.id, false));
    byte[] backup = cluster.core.createSnapshot();
    tail.startProcess();
    cluster.runFor(2000);
    tail.killProcess();
    restoreControllers(backup);

    assertRefusal(ADOPT, "declare-lost " + tail.id);
  }

  @Test
  void keepsAdoptedHistoryWhenLostNodeReturnsWithHigherEpoch() {
    tail.killProcess();
    tail.replicas.get(0).position = new LogPosition(5_000_000, 1000);
    loseControllerDisks();
    cluster.runFor(5000);
    cluster.sendAdmin(new AdminRequest.DeclareNodeLost(tail.id, false));
    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);
    tail.startProcess();
    cluster.runFor(3000);

    assertThat(cluster.getStatus().halt()).isEmpty();
    assertThat(tail.rejection).contains("an adoption has given up");
  }

  @Test
  void admitsAbandonedProcessThatResumesWhileCommitsAreSlow() {
    tail.paused = true;
    restoreControllers(oldSnapshot);
    cluster.sendAdmin(new AdminRequest.DeclareNodeLost(tail.id, false));
    cluster.sendAdmin(ADOPT);
    cluster.waitUntilWhole(10_000);
    cluster.commitDelayMs = 400;
    tail.paused = false;
    cluster.runFor(3000);

    assertThat(tail.rejection).isNull();
    assertThat(tail.tableVersion).isEqualTo(head.tableVersion);
  }

  @Test
  void recoversAdoptedLogWhenFormerMemberRestartsWithDamagedSuffix() {
    head.killProcess();
    cluster.waitUntilChain(10_000, middle, tail, spare);
    loseControllerDisks();
    head.startProcess();
    cluster.runFor(5000);
    head.killProcess();
    cluster.sendAdmin(ADOPT);
    head.replicas.get(0).damagedSuffix = true;
    head.startProcess();

    cluster.waitUntilWhole(10_000);
    assertThat(cluster.getLog().commitOffset()).isEqualTo(1000);
  }

  @Test
  void adoptsLossBelowCommitOffsetOfStaleTable() {
    cluster.endOffset = 400;
    for (ModelNode node : List.of(head, middle, tail)) {
      node.killProcess();
      node.replicas.get(0).position = new LogPosition(1, 400);
      node.startProcess();
    }
    cluster.runFor(3000);
    cluster.acceptDataLoss(400);
    cluster.waitUntilWhole(10_000);
    restoreControllers(oldSnapshot);
    cluster.sendAdmin(ADOPT);

    cluster.waitUntilWhole(10_000);
    assertThat(cluster.getLog().commitOffset()).isEqualTo(400);
  }

  @Test
  void adoptsNoRemovedDirectory() {
    spare.killProcess();
    cluster.sendAdmin(new AdminRequest.RemoveNode(spare.id, false));
    cluster.runFor(500);
    loseControllerDisks();
    spare.startProcess();
    cluster.runFor(5000);
    cluster.sendAdmin(ADOPT);
    cluster.runFor(3000);

    assertThat(spare.rejection).contains("was removed");
  }

  @Test
  void skipsEpochsOfOutageOnceForAllLeadersOfHalt() {
    cluster.nodes.forEach(ModelNode::killProcess);
    cluster.core.handleLeadershipLoss();
    cluster.runFor(100_000);
    for (int index = 0; index < 5; index++) {
      cluster.restartControllers(cluster.core.createSnapshot());
      cluster.runFor(2000);
    }

    cluster.nodes.forEach(ModelNode::startProcess);
    cluster.runFor(5000);
    cluster.waitUntilWhole(10_000);

    // The halt ends 110,000 ms after the stop, and 2,048 further epochs are skipped.
    assertThat(cluster.getLog().epoch()).isBetween(112_000L, 113_000L);
  }

  @Test
  void detectsLostDecisionWhoseTableVersionWasIssuedAgainDuringHalt() {
    List.of(head, middle, tail).forEach(node -> node.cutOffFromController = true);
    cluster.sendAdmin(new AdminRequest.SetCopyLimit(1000));
    cluster.runFor(200);
    spare.killProcess();
    cluster.restartControllers(oldSnapshot);
    cluster.runFor(5000);
    for (ModelNode node : List.of(head, middle, tail)) {
      assertThat(cluster.sendAdmin(new AdminRequest.DeclareNodeLost(node.id, false)))
          .isInstanceOf(AdminResponse.Result.class);
    }

    spare.startProcess();
    cluster.runFor(5000);

    assertThat(cluster.getStatus().halt()).contains("whose decisions the leader lacks");
  }

  @Test
  void resumesSuspendedAgeLimitThatConfigureTopicSetsAgain() {
    cluster.sendAdmin(new AdminRequest.SetRetention(ModelCluster.TOPIC, 0, 24_000, false));
    List.of(tail, spare).forEach(node -> node.paused = true);
    cluster.restartControllers(cluster.core.createSnapshot());
    cluster.runFor(25_000);
    List.of(tail, spare).forEach(node -> node.paused = false);
    cluster.runFor(5000);
    assertThat(cluster.listTopics().getFirst().ageLimitSuspended()).isTrue();

    cluster.sendAdmin(
        new AdminRequest.ConfigureTopic(
            ModelCluster.TOPIC, TopicConfig.NONE, null, 24_000L, false, false));
    assertThat(cluster.listTopics().getFirst().ageLimitSuspended()).isTrue();

    var request =
        new AdminRequest.ConfigureTopic(
            ModelCluster.TOPIC, TopicConfig.NONE, null, 24_000L, false, true);
    assertThat(cluster.sendAdmin(request)).isInstanceOf(AdminResponse.Result.class);

    assertThat(cluster.listTopics().getFirst().hasActiveAgeLimit()).as("active age limit").isTrue();
  }

  /** An adoption changes only the end of each reservation. */
  private void assertSameTopics(List<TopicDescriptor> topics) {
    assertThat(cluster.listTopics())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("reservation.endOffset")
        .isEqualTo(topics);
  }
}
