package io.chainlog.controller.admin;

import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.ArchiveStatus;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.retention.ArchiveRules;
import io.chainlog.controller.session.ClusterObserver;
import io.chainlog.controller.state.ArchiveProgress;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.protocol.TopicNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Builds the status of the archives, from which archivers also take their work. */
final class ArchiveStatusBuilder {
  /** Three times the lag of a healthy archive. */
  private static final long WARNING_LAG_MS = TimeUnit.MINUTES.toMillis(2);

  private ArchiveStatusBuilder() {}

  static List<ArchiveStatus> buildArchives(
      ClusterState state, ClusterObserver observer, long clusterTimeMs, long nowMs) {
    var archives = new ArrayList<ArchiveStatus>();
    Set<String> newUrls = ArchiveRules.listNewUrls(state);
    for (TopicDescriptor topic : state.getTopics()) {
      if (topic.archive().isEnabled()) {
        var logs = new ArrayList<ArchivedLogStatus>();
        for (int logId : topic.logIds()) {
          ChainView view = observer.viewChain(logId, nowMs);
          long lagMs = observer.getArchiveLags().computeLagMs(view, clusterTimeMs, nowMs);
          logs.add(buildLog(state, view, lagMs, newUrls.contains(topic.archive().url())));
        }
        archives.add(new ArchiveStatus(topic, clusterTimeMs, logs));
      }
    }
    return archives;
  }

  static List<String> listWarnings(List<ArchiveStatus> archives) {
    var warnings = new ArrayList<String>();
    if (archives.stream().anyMatch(archive -> archive.topic().archive().readOnly())) {
      warnings.add(
          "the restored topics are not archived, and retention waits; unless this is a drill, run chainlog archive resume");
    }
    for (ArchiveStatus archive : archives) {
      String topic = archive.topic().name();
      if (archive.topic().archive().readOnly()) {
        continue;
      }
      archive.logs().stream()
          .filter(log -> !log.failure().isEmpty())
          .findFirst()
          .map(
              log ->
                  "log %s/%d cannot be archived: %s; see chainlog archive status"
                      .formatted(topic, log.log(), log.failure()))
          .or(
              () ->
                  archive.logs().stream()
                      .map(ArchivedLogStatus::lagMs)
                      .max(Comparator.naturalOrder())
                      .filter(lagMs -> lagMs >= WARNING_LAG_MS)
                      .map(
                          lagMs ->
                              "the archive of topic %s is %d s behind, and retention waits for it; check that chainlog archive run is running, and that %s"
                                  .formatted(
                                      topic,
                                      lagMs / 1000,
                                      topic.equals(TopicNames.CHECKPOINTS)
                                          ? "all archived logs are active and uploaded, because checkpoints follow them"
                                          : "the topic's logs are active")))
          .ifPresent(warnings::add);
    }
    return warnings;
  }

  private static ArchivedLogStatus buildLog(
      ClusterState state, ChainView view, long lagMs, boolean isNewUrl) {
    ArchiveProgress progress = ArchiveProgress.findProgress(view.topic(), view.log());
    long historyId = ArchiveRules.computeHistoryId(state, view.log());
    int index = view.log().index();
    return new ArchivedLogStatus(
        index,
        historyId,
        // An adoption can lower the trim offset to that of a replica that has missed a trim.
        Math.max(view.getChain().trimOffset(), view.topic().archive().startOffsets().get(index)),
        progress.archivedOffset(),
        view.getCommitOffset(),
        isNewUrl
            ? ArchivedLogStatus.NEW_URL_DIGEST
            : progress.historyId() == 0 ? "" : progress.digest(),
        progress.historyId() == historyId,
        lagMs,
        progress.failure(),
        ArchiveRules.listRangesWithLostIds(view.log()));
  }
}
