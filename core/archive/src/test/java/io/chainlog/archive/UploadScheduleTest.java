package io.chainlog.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.archive.upload.UploadJob;
import io.chainlog.archive.upload.UploadQueue;
import io.chainlog.archive.upload.UploadSchedule;
import io.chainlog.client.LogName;
import io.chainlog.cluster.ArchiveSettings;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import io.chainlog.protocol.TopicNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which logs an archiver uploads, and in which order. */
class UploadScheduleTest {
  private static final int WORKER_COUNT = 12;
  private static final String URL = "s3://first";
  private static final String OTHER_URL = "s3://second";

  private final UploadQueue queue = new UploadQueue(WORKER_COUNT);
  private final UploadSchedule schedule = new UploadSchedule(1000, 1);
  private final Map<String, CompletableFuture<Long>> queries = new HashMap<>();
  private long nowNanos;

  @Test
  void keepsWorkersForHealthyLogsWhileOthersWait() {
    var dueJobs = new ArrayList<>(createJobs(URL, /* isActive= */ false));
    List<UploadJob> waitingJobs = startJobs(dueJobs, Set.of(URL));
    assertThat(waitingJobs).hasSize(WORKER_COUNT / 2);

    UploadJob healthy = createJob("healthy", URL, true, 1, 0);
    dueJobs.add(healthy);
    assertThat(startJobs(dueJobs, Set.of(URL))).containsExactly(healthy);
  }

  @Test
  void retriesFailedLogsInTurnAndAfterAllOthers() {
    var dueJobs = new ArrayList<>(createJobs(URL, /* isActive= */ true));
    for (int passIndex = 0; passIndex < 2; passIndex++) {
      var attemptedJobs = new HashSet<UploadJob>();
      for (int roundIndex = 0; roundIndex < 11; roundIndex++) {
        for (UploadJob job : startJobs(dueJobs, Set.of(URL))) {
          attemptedJobs.add(job);
          queue.finishJob(job, /* hasSucceeded= */ false, nowNanos);
        }
      }
      assertThat(attemptedJobs).hasSameSizeAs(dueJobs);
    }

    UploadJob healthy = createJob("healthy", URL, true, 1, 0);
    dueJobs.add(healthy);
    assertThat(startJobs(dueJobs, Set.of(URL))).startsWith(healthy).hasSize(1 + WORKER_COUNT / 2);
  }

  @Test
  void keepsAWorkerForAnotherStore() {
    var dueJobs = new ArrayList<>(createJobs(URL, /* isActive= */ true));
    assertThat(startJobs(dueJobs, Set.of(URL, OTHER_URL))).hasSize(WORKER_COUNT - 1);

    UploadJob healthy = createJob("healthy", OTHER_URL, true, 1, 0);
    dueJobs.add(healthy);
    assertThat(startJobs(dueJobs, Set.of(URL, OTHER_URL))).containsExactly(healthy);
  }

  @Test
  void uploadsACheckpointOnlyAfterTheEntriesThatPrecededIt() {
    assertThat(findCheckpointLimit(1, 100)).isZero();
    assertThat(queries).containsOnlyKeys(TopicNames.CHECKPOINTS);
    queries.get(TopicNames.CHECKPOINTS).complete(70L);
    assertThat(findCheckpointLimit(1, 100)).isZero();
    queries.get("output").complete(120L);

    assertThat(findCheckpointLimit(1, 100)).isZero();
    assertThat(findCheckpointLimit(1, 120)).isEqualTo(70);
    assertThat(findCheckpointLimit(2, 500)).as("in another history").isZero();
  }

  @Test
  void repeatsAFailedQueryOfOffsets() {
    assertThat(findCheckpointLimit(1, 100)).isZero();
    queries.get(TopicNames.CHECKPOINTS).complete(70L);
    queries.get("output").completeExceptionally(new IllegalStateException("timeout"));
    assertThat(findCheckpointLimit(1, 100)).isZero();
    assertThat(findCheckpointLimit(1, 100)).isZero();

    queries.get(TopicNames.CHECKPOINTS).complete(80L);
    queries.get("output").complete(100L);
    assertThat(findCheckpointLimit(1, 100)).isEqualTo(80);
  }

  private long findCheckpointLimit(long outputHistoryId, long archivedOutputOffset) {
    List<UploadJob> jobs =
        List.of(
            createJob(TopicNames.CHECKPOINTS, URL, true, 1, 0),
            createJob("output", OTHER_URL, true, outputHistoryId, archivedOutputOffset));
    return schedule.selectDueJobs(jobs, this::queryOffset).stream()
        .filter(job -> job.topic().name().equals(TopicNames.CHECKPOINTS))
        .mapToLong(job -> job.limit() == null ? Long.MAX_VALUE : job.limit().endOffset())
        .sum();
  }

  private CompletableFuture<Long> queryOffset(LogName log) {
    queries.put(log.topic(), new CompletableFuture<>());
    return queries.get(log.topic());
  }

  private List<UploadJob> startJobs(List<UploadJob> dueJobs, Set<String> urls) {
    nowNanos += TimeUnit.SECONDS.toNanos(30);
    queue.replaceJobs(dueJobs, urls, nowNanos);
    return Stream.generate(queue::takeJob).takeWhile(Objects::nonNull).limit(WORKER_COUNT).toList();
  }

  private static List<UploadJob> createJobs(String url, boolean isActive) {
    return IntStream.range(0, 64)
        .mapToObj(index -> createJob("topic-" + index, url, isActive, 1, 0))
        .toList();
  }

  private static UploadJob createJob(
      String name, String url, boolean isActive, long historyId, long archivedOffset) {
    TopicDescriptor topic =
        new TopicDescriptor(name, 1, List.of(0), 3, 2, 0, 0)
            .withArchive(new ArchiveSettings(url, 1, 0, List.of(0L), List.of(), false));
    var log =
        new ArchivedLogStatus(0, historyId, 0, archivedOffset, 100, "", true, 5000, "", List.of());
    return new UploadJob(1, 0, topic, 0, log, isActive, null);
  }
}
