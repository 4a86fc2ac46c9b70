package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ArchiveEnd;
import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.CatalogRecord;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.RestoredTopic;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.StateCodec;
import io.chainlog.protocol.TopicNames;
import io.chainlog.testkit.ExpectedFailure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The offsets of a whole cluster that is restored from a backup of its nodes. */
class BackupOffsetsTest {
  private static final String LATER_TOPIC = "later";

  private final ModelCluster cluster = ModelCluster.startCluster(3, 1, 0);

  private record NodeBackup(CatalogRecord.Stored catalog, Map<Integer, LogPosition> positions) {}

  private List<NodeBackup> createBackup() {
    cluster.runFor(1000);
    return cluster.nodes.stream()
        .map(
            node -> {
              var positions = new HashMap<Integer, LogPosition>();
              node.replicas.forEach((logId, replica) -> positions.put(logId, replica.position));
              return new NodeBackup(node.catalog, positions);
            })
        .toList();
  }

  private void startFromBackup(List<NodeBackup> backup) {
    cluster.core.handleLeadershipLoss();
    for (ModelNode node : cluster.nodes.subList(0, backup.size())) {
      NodeBackup saved = backup.get(cluster.nodes.indexOf(node));
      node.killProcess();
      node.catalog = saved.catalog();
      node.replicas.keySet().retainAll(saved.positions().keySet());
      node.replicas.forEach((logId, replica) -> replica.position = saved.positions().get(logId));
      node.startProcess();
    }
    cluster.replaceLeader(StateCodec.encodeSnapshot(new ClusterState().createSnapshot()));
    cluster.runFor(5000);
  }

  /** Returns the offset at which log 0 continues. */
  private long restoreBackup(List<NodeBackup> backup, boolean fromBackup) {
    startFromBackup(backup);
    assertThat(
            cluster.sendAdmin(
                new AdminRequest.AdoptNodeState(List.of(), false, fromBackup, !fromBackup)))
        .isInstanceOf(AdminResponse.Result.class);
    cluster.waitUntilWhole(10_000);
    return cluster.nodes.getFirst().catalog.catalog().losses().stream()
        .filter(loss -> loss.logId() == 0)
        .mapToLong(Catalog.AcceptedLoss::gapEndOffset)
        .reduce(cluster.endOffset, Math::max);
  }

  private OffsetReservation createLaterTopic() {
    cluster.sendAdmin(new AdminRequest.CreateTopic(LATER_TOPIC, 1, 3, 2, 0, 0));
    cluster.waitUntilWhole(5000);
    return cluster.listTopics().stream()
        .filter(topic -> topic.name().equals(LATER_TOPIC))
        .findAny()
        .orElseThrow()
        .reservation();
  }

  @Test
  void startsTopicThatTheBackupLacksAboveItsLostOffsets() {
    List<NodeBackup> backup = createBackup();
    long lostEndOffset = createLaterTopic().endOffset();

    restoreBackup(backup, true);

    assertThat(createLaterTopic().firstOffset()).isGreaterThanOrEqualTo(lostEndOffset);
  }

  @Test
  void issuesNoLogIdOfATopicThatTheBackupLacks() {
    List<NodeBackup> backup = createBackup();
    createLaterTopic();
    List<Integer> lostLogIds = cluster.listTopics().getLast().logIds();

    restoreBackup(backup, true);
    createLaterTopic();

    assertThat(cluster.listTopics().getLast().logIds()).doesNotContainAnyElementsOf(lostLogIds);
  }

  @Test
  void leavesNoGapInTheCheckpointsOfABackup() {
    cluster.sendAdmin(new AdminRequest.CreateTopic(TopicNames.CHECKPOINTS, 1, 3, 2, 0, 0));
    cluster.waitUntilWhole(5000);

    restoreBackup(createBackup(), true);

    assertThat(cluster.nodes.getFirst().catalog.catalog().losses())
        .filteredOn(loss -> loss.gapEndOffset() > 0)
        .extracting(Catalog.AcceptedLoss::logId)
        .containsExactly(0);
  }

  @Test
  void startsTopicThatTheBackupHasAsDeletedAboveItsLostOffsets() {
    createLaterTopic();
    cluster.sendAdmin(new AdminRequest.DeleteTopic(LATER_TOPIC, false));
    List<NodeBackup> backup = createBackup();
    long lostEndOffset = createLaterTopic().endOffset();

    restoreBackup(backup, true);

    assertThat(createLaterTopic().firstOffset()).isGreaterThanOrEqualTo(lostEndOffset);
  }

  @Test
  void keepsTheFirstOffsetOfNewTopicsThroughALaterLossOfTheControllers() {
    long resumeOffset = restoreBackup(createBackup(), true);

    restoreBackup(createBackup(), false);

    assertThat(createLaterTopic().firstOffset()).isEqualTo(resumeOffset);
  }

  /** Each history runs for a minute, in which no log assigns 400,000 offsets a second. */
  @Test
  void continuesAboveEveryEarlierRestoreOfAnyBackup() {
    List<NodeBackup> olderBackup = createBackup();
    List<NodeBackup> backup = createBackup();
    long lostEndOffset = 0;
    for (int restoreIndex = 0; restoreIndex < 5; restoreIndex++) {
      if (restoreIndex == 3) {
        backup = createBackup();
      }

      long resumeOffset = restoreBackup(restoreIndex == 2 ? olderBackup : backup, true);

      assertThat(resumeOffset).as("restoreIndex=%d", restoreIndex).isGreaterThan(lostEndOffset);
      cluster.runFor(60_000);
      lostEndOffset = resumeOffset + 60 * 400_000;
    }
  }

  @Test
  void continuesAboveAnEarlierRestoreWhoseTopicsWereCreatedAgain() {
    List<NodeBackup> backup = createBackup();
    restoreBackup(backup, true);
    long lostEndOffset = 0;
    for (int creationIndex = 0; creationIndex < 3; creationIndex++) {
      OffsetReservation reservation = createLaterTopic();
      assertThat(reservation.firstOffset()).isGreaterThanOrEqualTo(lostEndOffset);
      assertThat(reservation.endOffset()).isGreaterThan(reservation.firstOffset());
      lostEndOffset = reservation.endOffset();
      cluster.sendAdmin(new AdminRequest.DeleteTopic(LATER_TOPIC, false));
      cluster.runFor(1000);
    }

    restoreBackup(backup, true);

    assertThat(createLaterTopic().firstOffset()).isGreaterThanOrEqualTo(lostEndOffset);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAboveAnEarlierRestoreThatHadAnotherAdoption(boolean fromBackup) {
    List<NodeBackup> backup = createBackup();
    restoreBackup(backup, true);
    restoreBackup(createBackup(), fromBackup);
    cluster.runFor(2000);
    long lostEndOffset = cluster.listTopics().getFirst().reservation().endOffset();

    assertThat(restoreBackup(backup, true)).isGreaterThanOrEqualTo(lostEndOffset);
  }

  @Test
  void keepsTheReservationAheadOfABusyLogAfterARestore() {
    long resumeOffset = restoreBackup(createBackup(), true);

    for (int second = 1; second <= 60; second++) {
      cluster.runFor(1000);
      cluster.endOffset = resumeOffset + second * 300_000L;
      assertThat(cluster.listTopics().getFirst().reservation().endOffset())
          .as("second=%d", second)
          .isGreaterThan(cluster.endOffset);
    }
  }

  @Test
  void raisesTheReservationAfterTheClusterTimeHasSteppedBack() {
    restoreBackup(createBackup(), true);
    cluster.leaderClockSkewMs = -3_600_000;
    cluster.nodes.forEach(node -> node.clockSkewMs = -3_600_000);
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(5000);

    OffsetReservation reservation = createLaterTopic();

    assertThat(reservation.endOffset() - reservation.firstOffset())
        .isGreaterThan(OffsetReservation.DEFAULT_STEP / 2);
  }

  @Test
  void previewsTheOptionIfEveryNodeHasRestarted() {
    startFromBackup(createBackup());

    assertThat(cluster.sendAdmin(new AdminRequest.AdoptNodeState(List.of(), true)).toString())
        .contains("add --from-backup");
  }

  /** The disks equal those of a cluster that has assigned nothing since, and must leave no gap. */
  @Test
  void refusesAdoptionOfRestartedReplicasWithoutStatement() {
    startFromBackup(createBackup());
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.AdoptNodeState(List.of(), false)), "--current-disks");
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.AdoptNodeState(List.of(), false, true, true)),
        "not both");
  }

  @Test
  void requiresStatementAlthoughANodeWithoutReplicasHasKeptRunning() {
    cluster.addNode();
    startFromBackup(createBackup().subList(0, 3));
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.AdoptNodeState(List.of(), false)), "--current-disks");
  }

  private void restartWholeCluster(byte[] snapshot, List<ModelNode> copiedNodes) {
    cluster.core.handleLeadershipLoss();
    cluster.nodes.forEach(ModelNode::shutDownProcess);
    copiedNodes.forEach(node -> node.directoryFingerprint++);
    cluster.restartControllers(snapshot);
    cluster.nodes.forEach(ModelNode::startProcess);
    cluster.runFor(5000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForStatementIfAllMembersStartOnCopiedFiles(boolean fromBackup) {
    restartWholeCluster(cluster.core.createSnapshot(), cluster.nodes);
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(5000);
    assertThat(cluster.getStatus().halt()).contains("--from-backup", "log resume --all");

    cluster.sendAdmin(
        fromBackup
            ? new AdminRequest.AdoptNodeState(List.of(), false, true, false)
            : new AdminRequest.ResumeAllLogs(false));
    cluster.waitUntilWhole(10_000);

    assertThat(cluster.nodes.getFirst().catalog.catalog().losses())
        .filteredOn(loss -> loss.gapEndOffset() > 0)
        .hasSize(fromBackup ? 1 : 0);
  }

  @Test
  void resumesWithoutStatementIfOneMemberHasItsOriginalFiles() {
    restartWholeCluster(cluster.core.createSnapshot(), cluster.nodes.subList(0, 2));
    assertThat(cluster.getStatus().whole()).isTrue();
  }

  /** Snapshots of block devices keep the files' identity, so this equals a stop and a start. */
  @Test
  @ExpectedFailure(bug = "backup-offsets", message = "log after an undeclared restore")
  void assignsNoOffsetAgainAfterAllDisksReturnToBlockSnapshots() {
    byte[] snapshot = cluster.core.createSnapshot();
    LogPosition position = cluster.getMember(0).replicas.get(0).position;
    cluster.endOffset = 5000;
    cluster.runFor(2000);
    cluster.endOffset = 1000;
    cluster.nodes.forEach(node -> node.replicas.get(0).position = position);

    restartWholeCluster(snapshot, List.of());

    assertThat(cluster.getStatus().whole()).as("log after an undeclared restore").isFalse();
  }

  @Test
  void takesNoArchivedCheckpointThatARestoreHasLeftOut() {
    cluster.sendAdmin(new AdminRequest.CreateTopic(TopicNames.CHECKPOINTS, 1, 3, 2, 0, 0));
    TopicDescriptor topic = cluster.listTopics().getFirst();
    var restored = new ModelCluster(3);
    restored.nodes.forEach(node -> node.archiveEnd = ArchiveEnd.NONE);
    var log = new RestoredTopic.RestoredLog(7, 0, 0, LogPosition.ZERO, 1);
    restored.sendAdmin(
        new AdminRequest.RestoreArchive(
            List.of(new RestoredTopic("s3://bucket/production", topic, List.of(log))), false, 0));
    restored.waitUntilWhole(10_000);
    restored.sendAdmin(new AdminRequest.ResumeArchive(false));
    restored.runFor(1000);
    for (ModelNode node : restored.nodes) {
      node.killProcess();
      node.archiveEnd = new ArchiveEnd(7, new LogPosition(1, 50), 0, List.of());
      node.startProcess();
    }
    restored.replaceLeader(StateCodec.encodeSnapshot(new ClusterState().createSnapshot()));
    restored.runFor(5000);

    restored.sendAdmin(new AdminRequest.AdoptNodeState(List.of(), false, false, true));
    restored.waitUntilWhole(10_000);

    assertThat(restored.getChanges()).noneMatch(change -> change.reason().contains("the archive"));
  }

  @Test
  void restoresAnArchivedTopicThatTheBackupLacks() {
    List<NodeBackup> backup = createBackup();
    createLaterTopic();
    var request = createRestore(cluster.listTopics().getLast());
    restoreBackup(backup, true);

    cluster.assertRefusal(
        cluster.sendAdmin(createRestore(cluster.listTopics().getFirst())), "has had [events]");
    assertThat(cluster.sendAdmin(request)).isInstanceOf(AdminResponse.Result.class);

    assertThat(cluster.listTopics()).hasSize(2);
    cluster.assertRefusal(cluster.sendAdmin(request), "has had [later]");
  }

  @Test
  void restoresATopicThatWasCreatedAgainAfterTheBackup() {
    createLaterTopic();
    TopicDescriptor earlier = cluster.listTopics().getLast();
    AdminRequest earlierRestore = createRestore(earlier);
    var recreated =
        new TopicDescriptor(LATER_TOPIC, 77, List.of(earlier.logIds().getLast() + 1), 3, 2, 0, 0);
    restoreBackup(createBackup(), true);
    long deletedEndOffset = cluster.listTopics().getLast().reservation().endOffset();
    cluster.assertRefusal(cluster.sendAdmin(createRestore(recreated)), "has had [later]");

    cluster.addNode();
    cluster.runFor(2000);
    ModelNode node = cluster.nodes.getLast();
    node.killProcess();
    cluster.sendAdmin(new AdminRequest.DeleteTopic(LATER_TOPIC, false));
    cluster.runFor(1000);
    cluster.assertRefusal(cluster.sendAdmin(createRestore(recreated)), "may still serve it");
    node.startProcess();
    cluster.runFor(5000);

    cluster.assertRefusal(cluster.sendAdmin(earlierRestore), "has had [later]");
    assertThat(cluster.sendAdmin(createRestore(recreated)))
        .isInstanceOf(AdminResponse.Result.class);
    TopicDescriptor restored = cluster.listTopics().getLast();
    assertThat(restored.topicId()).isEqualTo(recreated.topicId());
    assertThat(restored.reservation().endOffset()).isGreaterThanOrEqualTo(deletedEndOffset);
  }

  /** No disk of the backup has the archive's URL, and the controllers cannot read a store. */
  @Test
  @ExpectedFailure(bug = "archive-newer-than-backup", message = "recovery from the later archive")
  void recoversEntriesFromAnArchiveThatWasSetAfterTheBackup() {
    List<NodeBackup> backup = createBackup();
    assertThat(
            cluster.sendAdmin(new AdminRequest.SetArchive("events", "s3://bucket/p", false, false)))
        .isInstanceOf(AdminResponse.Result.class);
    var end = new ArchiveEnd(7, new LogPosition(1, cluster.endOffset + 50), 0, List.of());
    cluster.nodes.forEach(node -> node.archiveEnd = end);

    restoreBackup(backup, true);

    assertThat(cluster.getChanges())
        .as("recovery from the later archive")
        .anyMatch(change -> change.reason().contains("the archive"));
  }

  private static AdminRequest createRestore(TopicDescriptor topic) {
    var log = new RestoredTopic.RestoredLog(0, 0, 0, LogPosition.ZERO, 0);
    return new AdminRequest.RestoreArchive(
        List.of(new RestoredTopic("s3://bucket/production", topic, List.of(log))), false, 0);
  }
}
