package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ArchiveSettings;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.RestoredTopic;
import io.chainlog.protocol.TopicNames;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the controllers check and record when they restore topics from an archive. */
class ArchiveRestoreControlTest {
  private static final String URL = "s3://bucket/production";

  private final ModelCluster cluster = new ModelCluster(3);

  @Test
  void keepsLaterTopicsAwayFromTheIdsAndOffsetsOfUnarchivedOnes() {
    applyRequest(createRestore(createTopic("parcels", 4, 2)));

    applyRequest(new AdminRequest.CreateTopic("unarchived", 1, 3, 2, 0, 0));

    assertThat(findTopic("parcels").logIds()).containsExactly(4, 5);
    assertThat(findTopic("unarchived").logIds().getFirst()).isGreaterThan(16_000);
    assertThat(findTopic("unarchived").getFirstOffset())
        .isGreaterThan(OffsetReservation.UNKNOWN_OFFSET_COUNT);
  }

  @Test
  void givesNoTopicALogIdOfRestoredCheckpoints() {
    applyRequest(
        new AdminRequest.RestoreArchive(List.of(createTopic("parcels", 4, 2)), false, 20_000));
    applyRequest(new AdminRequest.CreateTopic("unarchived", 1, 3, 2, 0, 0));

    assertThat(findTopic("unarchived").logIds().getFirst()).isGreaterThan(20_000);
  }

  @Test
  void givesNoTopicTheRestoredUrlBeforeTheResumption() {
    applyRequest(createRestore(createTopic("parcels", 0, 1)));
    applyRequest(new AdminRequest.CreateTopic(TopicNames.CHECKPOINTS, 2, 3, 2, 0, 0));
    applyRequest(new AdminRequest.CreateTopic("other", 1, 3, 2, 0, 0));

    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.SetArchive("other", URL, false, false)),
        "only reads it");
    long historyId = cluster.getStatus().archives().getFirst().logs().getFirst().historyId();
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.CheckArchiveHistory("parcels", 0, historyId)),
        "is not archived");
    assertThat(findTopic(TopicNames.CHECKPOINTS).archive().isEnabled()).isFalse();

    applyRequest(new AdminRequest.ResumeArchive(false));
    assertThat(findTopic("parcels").archive().isWritable()).isTrue();
    assertThat(findTopic(TopicNames.CHECKPOINTS).archive().url()).isEqualTo(URL);
  }

  @Test
  void refusesTheRestoredUrlAfterItsLastTopicHasLeftIt() {
    applyRequest(createRestore(createTopic("parcels", 0, 1)));
    applyRequest(new AdminRequest.SetArchive("parcels", "", false, false));

    var request = new AdminRequest.SetArchive("parcels", URL, false, false);
    cluster.assertRefusal(cluster.sendAdmin(request), "only reads it");
    applyRequest(new AdminRequest.ResumeArchive(false));
    applyRequest(request);
  }

  @Test
  void suspendsAnAgeLimitOnlyAfterALongStop() {
    applyRequest(
        createRestore(createAgedTopic("recent", 0, 1_000), createAgedTopic("old", 1, 60_000)));

    assertThat(findTopic("recent").hasActiveAgeLimit()).isTrue();
    assertThat(findTopic("old").ageLimitSuspended()).isTrue();
    assertThat(findTopic("old").ageLimitResumeTimeMs()).isPositive();
  }

  @Test
  void restoresAsManyLogsAsAClusterCanHave() {
    AdminRequest request = createRestore(createTopics(4));
    assertThat(AdminJson.encodeJson(request).length()).isLessThan(300 * 16_384);

    applyRequest(request);

    assertThat(cluster.listTopics())
        .hasSize(4)
        .allMatch(topic -> topic.logIds().size() == 4096 && topic.archive().readOnly());
  }

  @Test
  void refusesTopicsOfTwoClustersAndAClusterWithTopics() {
    cluster.assertRefusal(
        cluster.sendAdmin(createRestore(createTopic("a", 0, 2), createTopic("b", 1, 1))),
        "both have log id 1");

    cluster.assertRefusal(cluster.sendAdmin(createRestore(createTopics(5))), "16384");
    cluster.createTopic(1);

    cluster.assertRefusal(
        cluster.sendAdmin(createRestore(createTopic("a", 7, 1))), "has never had a topic");
  }

  private RestoredTopic createAgedTopic(String name, int logId, long stopMs) {
    long timeMs =
        ((AdminResponse.Revision) cluster.sendAdmin(new AdminRequest.GetRevision())).timeMs();
    RestoredTopic restored = createTopic(name, logId, 1);
    var archive = new ArchiveSettings(URL, 1, timeMs - stopMs, List.of(), List.of(), false);
    return new RestoredTopic(
        URL, restored.topic().withRetention(0, 100_000).withArchive(archive), restored.logs());
  }

  private static RestoredTopic[] createTopics(int topicCount) {
    return IntStream.range(0, topicCount)
        .mapToObj(index -> createTopic("topic-" + index, index * 4096, 4096))
        .toArray(RestoredTopic[]::new);
  }

  private static RestoredTopic createTopic(String name, int firstLogId, int logCount) {
    List<Integer> logIds = IntStream.range(firstLogId, firstLogId + logCount).boxed().toList();
    var log =
        new RestoredTopic.RestoredLog(
            1L << 52, 0, 1L << 40, new LogPosition(30_000_000, 1L << 41), 30_000_000);
    return new RestoredTopic(
        URL,
        new TopicDescriptor(name, firstLogId + 1, logIds, 3, 2, 0, 0),
        Collections.nCopies(logCount, log));
  }

  private static AdminRequest createRestore(RestoredTopic... topics) {
    return new AdminRequest.RestoreArchive(List.of(topics), false, 0);
  }

  private TopicDescriptor findTopic(String name) {
    return cluster.listTopics().stream()
        .filter(topic -> topic.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private void applyRequest(AdminRequest request) {
    assertThat(cluster.sendAdmin(request)).isInstanceOf(AdminResponse.Result.class);
  }
}
