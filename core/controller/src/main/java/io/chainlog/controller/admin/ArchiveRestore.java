package io.chainlog.controller.admin;

import static java.util.stream.Collectors.toSet;

import io.chainlog.cluster.ArchiveSearch;
import io.chainlog.cluster.ArchiveSettings;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.RestoredTopic;
import io.chainlog.cluster.archive.ArchiveReference;
import io.chainlog.controller.planning.Placement;
import io.chainlog.controller.retention.RetentionRules;
import io.chainlog.controller.state.ArchiveProgress;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.DataLoss;
import io.chainlog.controller.state.LogEditor;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.RestoreRecord;
import io.chainlog.protocol.TopicNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Plans {@link AdminRequest.RestoreArchive}. Each log starts as an empty, fenced one that has lost
 * everything after its archived end, so that {@link ArchiveRecovery} does the rest. Topics keep
 * their ids and those of their logs, to which disk queues and checkpoints refer.
 */
final class ArchiveRestore {
  private final ClusterState state;
  private final Placement placement;
  private final long clusterTimeMs;
  private final List<Change> changes = new ArrayList<>();
  private final List<String> effects = new ArrayList<>();

  ArchiveRestore(ClusterState state, Placement placement, long clusterTimeMs) {
    this.state = state;
    this.placement = placement;
    this.clusterTimeMs = clusterTimeMs;
  }

  AdminOutcome planRestore(AdminRequest.RestoreArchive request) {
    List<RestoredTopic> topics = request.topics();
    checkUnusedTopics(topics);
    checkTopics(topics);
    AdminException.checkRange("highest_log_id", request.highestLogId(), 0, Integer.MAX_VALUE / 2);
    RestoreRecord previous = state.getSettings().restore();
    long knownOffset =
        topics.stream()
            .mapToLong(ArchiveRestore::findKnownOffset)
            .reduce(findDeletedEndOffset(topics), Math::max);
    long resumeOffset =
        RestoreOffsets.computeResumeOffset(knownOffset, previous.minFirstOffset(), clusterTimeMs);
    long knownEpoch =
        topics.stream()
            .flatMap(topic -> topic.logs().stream())
            .mapToLong(RestoredTopic.RestoredLog::lastEpoch)
            .reduce(previous.baseEpoch(), Math::max);
    // Kafka consumers keep the epochs of entries that the archive missed.
    long baseEpoch =
        Math.max(
            knownEpoch + Adoption.SKIPPED_NUMBER_COUNT,
            RestoreOffsets.convertToSeconds(resumeOffset));
    int lastLogId =
        topics.stream()
            .flatMap(topic -> topic.topic().logIds().stream())
            .reduce(request.highestLogId(), Math::max);
    RestoreRecord restore =
        previous.editRecord(
            next -> {
              next.baseEpoch = baseEpoch;
              next.minFirstOffset = resumeOffset;
              if (state.getClusterVersion() >= ClusterVersion.RELEASE_1_3) {
                next.readOnlyUrls =
                    topics.stream()
                        .map(topic -> ArchiveOperations.parseUrl(topic.url()))
                        .distinct()
                        .toList();
              }
              // The restored checkpoints can refer to logs of topics that had no archive.
              next.minLogId = Math.max(next.minLogId, lastLogId + Adoption.SKIPPED_LOG_ID_COUNT);
            });
    changes.add(new Change.PutSettings(state.getSettings().withRestore(restore)));
    topics.forEach(topic -> restoreTopic(topic, baseEpoch, resumeOffset));
    effects.add(
        "New entries start at offset %d, above all that the former cluster can have assigned."
            .formatted(resumeOffset));
    effects.add(
        "This cluster only reads the archive, and trims nothing, until chainlog archive resume.");
    return AdminOutcome.createResult(request.preview(), changes, effects);
  }

  /** A cluster that was itself restored may lack a topic that is newer than its backup. */
  private void checkUnusedTopics(List<RestoredTopic> topics) {
    boolean isRestored = state.getSettings().restore().minFirstOffset() > 0;
    List<String> names =
        Stream.concat(state.getTopics().stream(), state.createCatalog().deletedTopics().stream())
            .filter(
                used ->
                    !isRestored
                        || topics.stream().anyMatch(topic -> hasConflict(topic.topic(), used)))
            .map(TopicDescriptor::name)
            .distinct()
            .limit(10)
            .toList();
    if (!names.isEmpty()) {
      throw AdminException.rejectState(
          "a restore needs a cluster that has never had a topic, and this one has had %s; start all servers on empty directories, or run chainlog cluster start --logs 0"
                  .formatted(names)
              + (isRestored
                  ? ", or select other topics with --topic and --without-checkpoints"
                  : ""));
    }
  }

  /** As in a creation, a topic may follow a deleted one of its name, which has lower log ids. */
  private boolean hasConflict(TopicDescriptor topic, TopicDescriptor used) {
    int usedLogId = used.logIds().getLast();
    return !Collections.disjoint(Set.copyOf(topic.logIds()), used.logIds())
        || (topic.name().equals(used.name())
            && (!state.isLogDeleted(usedLogId)
                || topic.logIds().stream().anyMatch(logId -> logId < usedLogId)));
  }

  /** Readers can have offsets of a deleted topic of the same name. */
  private long findDeletedEndOffset(List<RestoredTopic> topics) {
    Set<String> names = topics.stream().map(topic -> topic.topic().name()).collect(toSet());
    return state.createCatalog().deletedTopics().stream()
        .filter(deleted -> names.contains(deleted.name()))
        .map(TopicDescriptor::reservation)
        .mapToLong(reservation -> reservation == null ? 0 : reservation.endOffset())
        .reduce(0, Math::max);
  }

  private void checkTopics(List<RestoredTopic> topics) {
    var namesByLogId = new HashMap<Integer, String>();
    var names = new HashSet<String>();
    for (RestoredTopic restored : topics) {
      TopicDescriptor topic = restored.topic();
      TopicOperations.checkRestoredTopic(topic, placement);
      if (!names.add(topic.name()) || restored.logs().size() != topic.logIds().size()) {
        throw AdminException.rejectArgument(
            "topic '%s' must be listed once, with each of its logs".formatted(topic.name()));
      }
      for (int logId : topic.logIds()) {
        String other = namesByLogId.put(logId, topic.name());
        if (other != null) {
          throw AdminException.rejectArgument(
              "the topics '%s' and '%s' both have log id %d, so they are of different clusters; select with --topic"
                  .formatted(other, topic.name(), logId));
        }
      }
    }
    CompactionOperations.checkPairs(topics.stream().map(RestoredTopic::topic).toList());
    AdminException.checkRange(
        "log_count", namesByLogId.size(), 1, TopicOperations.MAX_LOGS - state.getLogIds().size());
  }

  private static long findKnownOffset(RestoredTopic restored) {
    OffsetReservation reservation = restored.topic().reservation();
    return restored.logs().stream()
        .mapToLong(log -> log.end().offset())
        .reduce(reservation == null ? 0 : reservation.endOffset(), Math::max);
  }

  private void restoreTopic(RestoredTopic restored, long baseEpoch, long resumeOffset) {
    List<RestoredTopic.RestoredLog> logs =
        restored.logs().stream().map(log -> keepEarlierIds(restored.topic(), log)).toList();
    var archive =
        new ArchiveSettings(
            ArchiveOperations.parseUrl(restored.url()),
            ArchiveSettings.computeRestoredId(
                restored.topic().archive().archiveId(), state.getSettings().clusterId()),
            clusterTimeMs,
            logs.stream()
                .map(
                    log ->
                        log.end().offset() > 0
                            ? log.startOffset()
                            : restored.topic().getFirstOffset())
                .toList(),
            logs.stream().map(RestoredTopic.RestoredLog::expiredOffset).toList(),
            /* readOnly= */ true);
    TopicDescriptor topic =
        suspendAgeLimit(restored.topic())
            .withArchive(archive)
            .withReservation(
                new OffsetReservation(restored.topic().getFirstOffset(), resumeOffset));
    changes.add(new Change.PutTopic(topic));
    // After a gap every checkpoint would count as lost. No client keeps an offset of that topic.
    long gapEndOffset = topic.name().equals(TopicNames.CHECKPOINTS) ? 0 : resumeOffset;
    for (int index = 0; index < logs.size(); index++) {
      int logId = topic.logIds().get(index);
      LogRecord log =
          LogRecord.createLog(
              topic.name(), index, logId, baseEpoch + 1, placement.placeChain(logId, topic));
      changes.add(new Change.PutLog(fenceLog(topic, log, logs.get(index), gapEndOffset), null));
    }
    if (logs.stream().anyMatch(log -> log.startOffset() > topic.getFirstOffset())
        && ArchiveReference.isServed(topic)) {
      effects.add(
          "Topic %s was trimmed before its archive began. A retry of such an entry gets REQUEST_UNDECIDABLE."
              .formatted(topic.name()));
    }
  }

  /**
   * The time since the restored state is a stop, after which its entries must not expire at once.
   */
  private TopicDescriptor suspendAgeLimit(TopicDescriptor topic) {
    for (Change change :
        RetentionRules.suspendAgeLimits(
            state, List.of(topic), topic.archive().timeMs(), clusterTimeMs)) {
      if (change instanceof Change.PutTopic(TopicDescriptor suspended)) {
        effects.add("After the restore, %s".formatted(RetentionRules.formatSuspension(suspended)));
        return suspended;
      }
    }
    return topic;
  }

  /** A log without archived entries ends at its history's start, so that it reads those ids. */
  private static RestoredTopic.RestoredLog keepEarlierIds(
      TopicDescriptor topic, RestoredTopic.RestoredLog log) {
    return log.end().offset() > 0
            || log.startOffset() <= topic.getFirstOffset()
            || topic.name().equals(TopicNames.CHECKPOINTS)
        ? log
        : new RestoredTopic.RestoredLog(
            log.historyId(),
            log.startOffset(),
            log.expiredOffset(),
            new LogPosition(0, log.startOffset()),
            log.lastEpoch());
  }

  private static LogRecord fenceLog(
      TopicDescriptor topic, LogRecord log, RestoredTopic.RestoredLog restored, long gapEndOffset) {
    long lossEpoch = log.chain().epoch() + 1;
    long endOffset = restored.end().offset();
    LogEditor editor =
        log.editLog()
            .fenceEpoch(0)
            .setDataLosses(
                List.of(
                    new DataLoss(lossEpoch, restored.end(), List.of(), List.of(), gapEndOffset)))
            .setArchive(
                new ArchiveProgress(
                    topic.archive().archiveId(),
                    restored.historyId(),
                    topic.archive().startOffsets().get(log.index()),
                    "",
                    0,
                    "",
                    false));
    if (endOffset > 0) {
      editor.setArchiveSearch(
          new ArchiveSearch(
              lossEpoch, OffsetRanges.createRanges(endOffset, Long.MAX_VALUE), endOffset));
    }
    return editor.buildLog();
  }
}
