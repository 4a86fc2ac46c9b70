package io.chainlog.controller.admin;

import io.chainlog.cluster.ArchiveSettings;
import io.chainlog.cluster.ArchiveUrls;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import io.chainlog.cluster.archive.ArchiveReference;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.retention.ArchiveRules;
import io.chainlog.controller.state.ArchiveProgress;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.RestoreRecord;
import io.chainlog.protocol.TopicNames;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Changes where a topic is archived. The topic {@code checkpoints} shares the archive of another
 * topic for as long as any has one, because a restore needs the readers' positions.
 */
final class ArchiveOperations {
  private final ClusterState state;
  private final LongSupplier random;
  private final long clusterTimeMs;

  ArchiveOperations(ClusterState state, LongSupplier random, long clusterTimeMs) {
    this.state = state;
    this.random = random;
    this.clusterTimeMs = clusterTimeMs;
  }

  AdminOutcome setArchive(
      AdminRequest.SetArchive request, TopicDescriptor topic, List<ChainView> views) {
    if (topic.name().equals(TopicNames.CHECKPOINTS)) {
      throw AdminException.rejectArgument(
          "topic '%s' follows the archive of the other topics".formatted(topic.name()));
    }
    String url = parseUrl(request.url());
    if (isReadOnly(url)) {
      throw AdminException.rejectState(formatReadOnlyRefusal(url));
    }
    var changes = new ArrayList<Change>();
    var effects = new ArrayList<>(listEffects(topic, url, request.reverify(), views));
    if (!url.equals(topic.archive().url()) || request.reverify()) {
      TopicDescriptor changed = withUrl(topic, url);
      changes.add(new Change.PutTopic(changed));
      if (isNewUrl(url)) {
        changes.add(recordNewUrl(changed));
      }
      TopicDescriptor snapshots = state.findTopic(TopicNames.formatSnapshotTopic(topic.name()));
      if (snapshots != null) {
        changes.add(new Change.PutTopic(withUrl(snapshots, url)));
      }
    }
    List<String> urls =
        state.getTopics().stream()
            .filter(other -> !other.name().equals(TopicNames.CHECKPOINTS))
            .filter(other -> !TopicNames.isSnapshotTopic(other.name()))
            .map(other -> other.equals(topic) ? url : other.archive().url())
            .filter(otherUrl -> !otherUrl.isEmpty())
            .toList();
    TopicDescriptor checkpoints = state.findTopic(TopicNames.CHECKPOINTS);
    if (checkpoints != null) {
      String previousUrl = checkpoints.archive().url();
      String nextUrl =
          urls.contains(previousUrl)
              ? previousUrl
              : urls.stream().filter(other -> !isReadOnly(other)).findFirst().orElse("");
      if (!nextUrl.equals(previousUrl) || (request.reverify() && nextUrl.equals(url))) {
        changes.add(new Change.PutTopic(withUrl(checkpoints, nextUrl)));
        effects.add(
            nextUrl.isEmpty()
                ? "Checkpoints are no longer archived."
                : "The checkpoints of all topics are archived to %s.".formatted(nextUrl));
      }
    }
    return AdminOutcome.createResult(request.preview(), changes, effects);
  }

  private boolean isNewUrl(String url) {
    return !url.isEmpty()
        && (state.getTopics().stream().noneMatch(topic -> topic.archive().url().equals(url))
            || ArchiveRules.listNewUrls(state).contains(url));
  }

  /** The catalog omits a log's progress, so this record does not outlast the controllers' state. */
  private Change recordNewUrl(TopicDescriptor topic) {
    LogRecord log =
        topic.logIds().stream()
            .filter(logId -> !state.getSettings().restore().unverified().containsLog(logId))
            .map(state::getLog)
            .findFirst()
            .orElseThrow(
                () ->
                    AdminException.rejectState(
                        "all logs of topic '%s' wait for absent nodes; see chainlog cluster status"
                            .formatted(topic.name())));
    var progress =
        new ArchiveProgress(
            topic.archive().archiveId(),
            0,
            topic.archive().startOffsets().get(log.index()),
            ArchivedLogStatus.NEW_URL_DIGEST,
            0,
            "",
            false);
    return new Change.PutLog(log.editLog().setArchive(progress).buildLog(), null);
  }

  AdminOutcome resumeArchives(boolean preview) {
    List<TopicDescriptor> topics =
        state.getTopics().stream().filter(topic -> topic.archive().readOnly()).toList();
    var changes = new ArrayList<Change>();
    var effects = new ArrayList<String>();
    for (TopicDescriptor topic : topics) {
      changes.add(new Change.PutTopic(topic.withArchive(topic.archive().allowWrites())));
      effects.add(
          "Topic %s is archived to %s again.".formatted(topic.name(), topic.archive().url()));
    }
    TopicDescriptor checkpoints = state.findTopic(TopicNames.CHECKPOINTS);
    if (!topics.isEmpty() && checkpoints != null && !checkpoints.archive().isEnabled()) {
      changes.add(new Change.PutTopic(withUrl(checkpoints, topics.getFirst().archive().url())));
    }
    RestoreRecord restore = state.getSettings().restore();
    if (!restore.readOnlyUrls().isEmpty()) {
      changes.add(
          new Change.PutSettings(
              state
                  .getSettings()
                  .withRestore(restore.editRecord(next -> next.readOnlyUrls = List.of()))));
    }
    effects.add(
        topics.isEmpty()
            ? "No topic has a read-only archive."
            : "This cluster takes the archive over, so the former one must never run again. Do not do this in a drill.");
    return AdminOutcome.createResult(preview, changes, effects);
  }

  static AdminOutcome expireArchive(
      AdminRequest.ExpireArchive request, TopicDescriptor topic, List<ChainView> views) {
    ArchiveSettings archive = topic.archive();
    if (archive.readOnly()) {
      throw AdminException.rejectState(formatReadOnlyRefusal(archive.url()));
    } else if (!archive.isEnabled()
        || archive.archiveId() != request.archiveId()
        || request.offsets().size() != views.size()) {
      throw AdminException.rejectState(
          "the archive of topic '%s' has changed; repeat the command".formatted(topic.name()));
    }
    var offsets = new ArrayList<Long>();
    long entryCount = 0;
    for (ChainView view : views) {
      int index = view.log().index();
      long offset = Math.max(request.offsets().get(index), archive.getExpiredOffset(index));
      if (offset > Math.max(archive.getEntryStartOffset(index), view.getChain().trimOffset())) {
        throw AdminException.rejectState(
            "log %s is trimmed only to offset %d, so it cannot expire up to offset %d"
                .formatted(view.log().formatName(), view.getChain().trimOffset(), offset));
      }
      offsets.add(offset);
      entryCount += view.countEntries(archive.getEntryStartOffset(index), offset);
    }
    return AdminOutcome.createResult(
        request.preview(),
        new Change.PutTopic(topic.withArchive(archive.withExpiredOffsets(offsets))),
        "%d entries of topic %s are deleted from %s for good. Their request ids stay."
            .formatted(entryCount, topic.name(), archive.url()));
  }

  private boolean isReadOnly(String url) {
    return state.getSettings().restore().readOnlyUrls().contains(url)
        || state.getTopics().stream()
            .anyMatch(topic -> topic.archive().readOnly() && topic.archive().url().equals(url));
  }

  private static String formatReadOnlyRefusal(String url) {
    return "this cluster was restored from %s and only reads it; unless this is a drill, run chainlog archive resume"
        .formatted(url);
  }

  /** Gives the topic {@code checkpoints} its archive, if {@code creation} creates it. */
  AdminOutcome addCheckpointArchive(AdminOutcome creation) {
    String url =
        state.getTopics().stream()
            .map(topic -> topic.archive().url())
            .filter(other -> !other.isEmpty() && !isReadOnly(other))
            .findFirst()
            .orElse("");
    return new AdminOutcome(
        creation.changes().stream()
            .map(
                change ->
                    change instanceof Change.PutTopic(var topic)
                            && topic.name().equals(TopicNames.CHECKPOINTS)
                        ? new Change.PutTopic(withUrl(topic, url))
                        : change)
            .toList(),
        creation.response());
  }

  /**
   * The controllers learn of commits late, so they cannot tell that a log is archived to its end.
   */
  static void checkDeletable(TopicDescriptor topic) {
    if (topic.archive().isEnabled()) {
      throw AdminException.rejectState(
          "topic '%s' may have entries that are not archived yet; first run chainlog topic set-archive %s none"
              .formatted(
                  topic.name(),
                  topic.name().equals(TopicNames.CHECKPOINTS) ? "TOPIC" : topic.name()));
    }
  }

  private TopicDescriptor withUrl(TopicDescriptor topic, String url) {
    // A new verification must not excuse a missing object.
    List<Long> startOffsets =
        url.equals(topic.archive().url())
            ? topic.archive().startOffsets()
            : topic.logIds().stream()
                .map(logId -> state.hasLog(logId) ? state.getLog(logId).chain().trimOffset() : 0)
                .map(offset -> Math.max(offset, topic.getFirstOffset()))
                .toList();
    return topic.withArchive(
        url.isEmpty()
            ? ArchiveSettings.NONE
            : new ArchiveSettings(
                url,
                random.getAsLong() >>> 11,
                clusterTimeMs,
                startOffsets,
                url.equals(topic.archive().url()) ? topic.archive().expiredOffsets() : List.of(),
                /* readOnly= */ false));
  }

  private static List<String> listEffects(
      TopicDescriptor topic, String url, boolean reverifies, List<ChainView> views) {
    var effects = new ArrayList<String>();
    effects.add(
        url.isEmpty()
            ? "Topic %s has no archive, so retention and trims delete its entries for good."
                .formatted(topic.name())
            : "Topic %s is archived to %s while chainlog archive run is running. No entry is trimmed before it is verified there."
                .formatted(topic.name(), url));
    if (topic.archive().isEnabled() && !url.equals(topic.archive().url())) {
      long offsetCount = 0;
      for (ChainView view : views) {
        long archivedOffset = ArchiveProgress.findProgress(topic, view.log()).archivedOffset();
        offsetCount += Math.max(0, view.getCommitOffset() - archivedOffset);
      }
      effects.add(
          "The archive at %s keeps its objects, and lacks the last %d offsets."
              .formatted(topic.archive().url(), offsetCount));
      long servedCount =
          views.stream()
              .mapToLong(
                  view ->
                      view.countEntries(
                          topic.archive().getEntryStartOffset(view.log().index()),
                          view.getChain().trimOffset()))
              .sum();
      if (servedCount > 0 && ArchiveReference.isServed(topic)) {
        effects.add(
            "The nodes stop serving the %d trimmed entries that only that archive has, also if it is set again."
                .formatted(servedCount));
      }
    } else if (reverifies && !url.isEmpty()) {
      effects.add(
          "The entries that the logs still hold are verified again, and uploaded again where necessary.");
    }
    return effects;
  }

  static String parseUrl(String url) {
    try {
      return url.isEmpty() ? "" : ArchiveUrls.normalizeUrl(url);
    } catch (IllegalArgumentException e) {
      throw AdminException.rejectArgument(String.valueOf(e.getMessage()));
    }
  }
}
