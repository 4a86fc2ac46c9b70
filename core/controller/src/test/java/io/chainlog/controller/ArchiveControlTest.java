package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The controllers' part of archiving: trims, reports and status. */
class ArchiveControlTest {
  private static final String TOPIC = ModelCluster.TOPIC;
  private static final String URL = "s3://bucket/prefix";
  private static final String DIGEST = "1".repeat(64);

  private final ModelCluster cluster = ModelCluster.startCluster(4, 1, 0);

  @BeforeEach
  void setArchive() {
    applyRequest(new AdminRequest.TrimLog(TOPIC, 0, 100, false));
    applyRequest(new AdminRequest.SetArchive(TOPIC, URL + "/", false, false));
  }

  @Test
  void trimsByCommandOnlyWhatIsArchived() {
    cluster.assertRefusal(requestTrim(101), "verified in its archive only below offset 100");
    reportOffset(getArchivedLog().historyId(), 400);

    cluster.assertRefusal(requestTrim(401), "only below offset 400");
    assertThat(requestTrim(400)).isInstanceOf(AdminResponse.Result.class);
    assertThat(getTrimOffset()).isEqualTo(399);
    cluster.assertRefusal(
        cluster.sendAdmin(new AdminRequest.DeleteTopic(TOPIC, false)), "set-archive events none");
  }

  @Test
  void trimsByRetentionOnlyWhatIsArchived() {
    applyRequest(new AdminRequest.SetRetention(TOPIC, 4096, 0, false));
    cluster.getMember(0).replicas.get(0).retentionOffset = 700;
    cluster.runFor(3000);
    assertThat(getTrimOffset()).isEqualTo(100);

    reportOffset(getArchivedLog().historyId(), 400);
    cluster.runFor(3000);
    assertThat(getTrimOffset()).as("the last archived entry stays").isEqualTo(399);

    var removal = applyRequest(new AdminRequest.SetArchive(TOPIC, "", false, false));
    assertThat(removal.effects()).anyMatch(effect -> effect.contains("lacks the last 600 offsets"));
    assertThat(removal.effects())
        .anyMatch(effect -> effect.contains("stop serving the 299 trimmed entries"));
    cluster.waitUntil(3000, () -> getTrimOffset() == 700);
  }

  @Test
  void countsNoReportOfAnEarlierHistory() {
    long historyId = getArchivedLog().historyId();
    reportOffset(historyId, 400);
    cluster.restartControllers(cluster.core.createSnapshot());
    cluster.runFor(5000);

    assertThat(getArchivedLog().confirmed()).isFalse();
    cluster.assertRefusal(requestTrim(200), "only below offset 100");
    cluster.assertRefusal(
        cluster.sendAdmin(
            new AdminRequest.ReportArchivedOffset(TOPIC, 0, historyId, 900, DIGEST, 0)),
        "not archived in history_id");
    reportOffset(getArchivedLog().historyId(), 300);
    cluster.assertRefusal(requestTrim(400), "only below offset 300");
  }

  @Test
  void changesNoLogThatAnAbsentNodeMayHaveContinued() {
    cluster.getMember(2).killProcess();
    cluster.restartControllers(cluster.core.createSnapshot());
    cluster.runFor(8000);

    long historyId = getArchivedLog().historyId();
    assertThat(cluster.getStatus().halt()).isEmpty();
    assertThat(
            cluster.sendAdmin(
                new AdminRequest.ReportArchivedOffset(TOPIC, 0, historyId, 400, DIGEST, 0)))
        .isInstanceOf(AdminResponse.Failure.class);
  }

  @Test
  void keepsProgressForTheSameUrlUnlessItIsReverified() {
    reportOffset(getArchivedLog().historyId(), 400);
    reportOffset(getArchivedLog().historyId(), 200);
    applyRequest(new AdminRequest.SetArchive(TOPIC, URL, false, false));
    applyRequest(new AdminRequest.CreateTopic(TOPIC, 1, 3, 2, 0, 0));
    assertThat(getArchivedLog().archivedOffset()).isEqualTo(400);

    applyRequest(new AdminRequest.SetArchive(TOPIC, URL, true, false));
    assertThat(getArchivedLog().archivedOffset()).isEqualTo(100);
    assertThat(getArchivedLog().confirmed()).isFalse();
  }

  @Test
  void stopsTrimsAfterDamageButNotDuringAnOutage() {
    long historyId = getArchivedLog().historyId();
    reportOffset(historyId, 400);
    applyRequest(new AdminRequest.ReportArchiveFailure(TOPIC, 0, historyId, 300, "stale", true));
    applyRequest(
        new AdminRequest.ReportArchiveFailure(TOPIC, 0, historyId, 400, "no\nroute", false));
    assertThat(cluster.getStatus().warnings()).anyMatch(warning -> warning.contains("no route"));
    assertThat(requestTrim(200)).isInstanceOf(AdminResponse.Result.class);

    applyRequest(new AdminRequest.ReportArchiveFailure(TOPIC, 0, historyId, 400, "missing", true));
    cluster.assertRefusal(requestTrim(300), "only below offset 200");

    reportOffset(historyId, 400);
    assertThat(getArchivedLog().failure()).isEmpty();
    assertThat(requestTrim(300)).isInstanceOf(AdminResponse.Result.class);
  }

  @Test
  void countsLagFromTheFirstUnarchivedEntry() {
    cluster.runFor(130_000);
    assertThat(cluster.getStatus().warnings()).anyMatch(warning -> warning.contains(" s behind"));

    reportOffset(getArchivedLog().historyId(), 1000);
    cluster.runFor(60_000);
    assertThat(getArchivedLog().lagMs()).isZero();

    cluster.endOffset = 1001;
    cluster.runFor(10_000);
    assertThat(getArchivedLog().lagMs()).isBetween(9_000L, 12_000L);
  }

  @Test
  void archivesCheckpointsWhileAnyTopicHasAnArchive() {
    applyRequest(new AdminRequest.CreateTopic("checkpoints", 1, 3, 2, 0, 0));
    cluster.runFor(2000);
    assertThat(listArchiveUrls()).containsExactly(URL, URL);
    applyRequest(new AdminRequest.TrimCheckpoints(0, 500));
    assertThat(cluster.getStatus().archives().getFirst().logs().getFirst().trimOffset()).isZero();

    applyRequest(new AdminRequest.SetArchive(TOPIC, "file:///other", false, false));
    assertThat(listArchiveUrls()).containsExactly("file:///other", "file:///other");
    applyRequest(new AdminRequest.SetArchive(TOPIC, "", false, false));
    assertThat(listArchiveUrls()).isEmpty();
  }

  @Test
  void showsAUrlAsNewOnlyUntilItsFirstReport() {
    applyRequest(new AdminRequest.CreateTopic("other", 2, 3, 2, 0, 0));
    applyRequest(new AdminRequest.SetArchive(TOPIC, URL, true, false));
    cluster.restartControllers(cluster.core.createSnapshot());
    cluster.runFor(5000);
    assertThat(listDigests()).containsExactly(ArchivedLogStatus.NEW_URL_DIGEST);

    long historyId = getArchivedLog().historyId();
    applyRequest(new AdminRequest.SetArchive("other", URL, false, false));
    assertThat(listDigests()).hasSize(3).containsOnly(ArchivedLogStatus.NEW_URL_DIGEST);
    reportOffset(historyId, 400);
    assertThat(listDigests()).containsExactlyInAnyOrder(DIGEST, "", "");

    applyRequest(new AdminRequest.SetArchive("other", "", false, false));
    applyRequest(new AdminRequest.SetArchive(TOPIC, URL, true, false));
    applyRequest(new AdminRequest.SetArchive("other", URL, false, false));
    assertThat(listDigests()).hasSize(3).containsOnly("");
  }

  @Test
  void commitsConcurrentReportsOfDistinctLogsTogether() {
    applyRequest(new AdminRequest.CreateTopic("many", 64, 3, 2, 0, 0));
    applyRequest(new AdminRequest.SetArchive("many", URL, false, false));
    cluster.runFor(5000);
    long tableVersion = cluster.getStatus().tableVersion();
    var responses = new ArrayList<AdminResponse>();

    for (ArchivedLogStatus log : listArchivedLogs("many")) {
      cluster.core.handleAdmin(
          new AdminRequest.ReportArchivedOffset("many", log.log(), log.historyId(), 400, DIGEST, 0),
          responses::add);
    }
    cluster.waitUntil(2000, () -> responses.size() == 64);

    assertThat(responses).hasOnlyElementsOfType(AdminResponse.Result.class);
    assertThat(listArchivedLogs("many")).allMatch(log -> log.archivedOffset() == 400);
    assertThat(cluster.getStatus().tableVersion() - tableVersion).isEqualTo(2);
  }

  @Test
  void plansEachConcurrentReportOfOneLogFromTheResultOfThePreviousOne() {
    long historyId = getArchivedLog().historyId();
    var responses = new ArrayList<AdminResponse>();

    for (long offset : List.of(200L, 500L, 300L)) {
      cluster.core.handleAdmin(
          new AdminRequest.ReportArchivedOffset(TOPIC, 0, historyId, offset, DIGEST, 0),
          responses::add);
    }
    cluster.waitUntil(2000, () -> responses.size() == 3);

    assertThat(getArchivedLog().archivedOffset()).isEqualTo(500);
  }

  @Test
  void lengthensThePollIntervalWithTheLogCount() {
    assertThat(cluster.getStatus().computePollIntervalMs(200)).isEqualTo(200);

    applyRequest(new AdminRequest.CreateTopic("many", 1023, 3, 2, 0, 0));

    assertThat(cluster.getStatus().computePollIntervalMs(200)).isEqualTo(256);
  }

  @Test
  void refusesInvalidUrls() {
    for (String url :
        List.of(
            "bucket",
            "s3://",
            "s3://b c/d",
            "s3://bucket/../x",
            "file://host/x",
            "file:///",
            "file:///a b",
            "file:///a/%2e%2e/b",
            "s3://key:secret@bucket")) {
      cluster.assertRefusal(
          cluster.sendAdmin(new AdminRequest.SetArchive(TOPIC, url, false, false)), "archive URL");
    }
  }

  private List<ArchivedLogStatus> listArchivedLogs(String topic) {
    return cluster.getStatus().archives().stream()
        .filter(archive -> archive.topic().name().equals(topic))
        .flatMap(archive -> archive.logs().stream())
        .toList();
  }

  private List<String> listDigests() {
    return cluster.getStatus().archives().stream()
        .flatMap(archive -> archive.logs().stream())
        .map(ArchivedLogStatus::digest)
        .toList();
  }

  private List<String> listArchiveUrls() {
    return cluster.getStatus().archives().stream()
        .map(archive -> archive.topic().archive().url())
        .toList();
  }

  private AdminResponse.Result applyRequest(AdminRequest request) {
    AdminResponse response = cluster.sendAdmin(request);
    assertThat(response).isInstanceOf(AdminResponse.Result.class);
    return (AdminResponse.Result) response;
  }

  private AdminResponse requestTrim(long offset) {
    return cluster.sendAdmin(new AdminRequest.TrimLog(TOPIC, 0, offset, false));
  }

  private void reportOffset(long historyId, long offset) {
    applyRequest(new AdminRequest.ReportArchivedOffset(TOPIC, 0, historyId, offset, DIGEST, 0));
  }

  private ArchivedLogStatus getArchivedLog() {
    return cluster.getStatus().archives().getLast().logs().getFirst();
  }

  private long getTrimOffset() {
    return cluster.getMember(0).chains.get(0).trimOffset();
  }
}
