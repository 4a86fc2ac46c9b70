package io.chainlog.controller.admin;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.retention.ArchiveRules;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.protocol.TopicNames;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The rules for a compacted topic and its snapshot topic. Both are created, resized, trimmed and
 * deleted in one command. Otherwise each is an ordinary topic.
 */
final class CompactionOperations {
  private CompactionOperations() {}

  /** Refuses a request that would separate the two topics, or remove what no snapshot has. */
  static void checkRequest(AdminRequest request, ClusterState state) {
    switch (request) {
      case AdminRequest.DeleteTopic delete -> checkNotSnapshots(delete.topic());
      case AdminRequest.SetRetention set -> checkNotSnapshots(set.topic());
      case AdminRequest.ConfigureTopic set -> checkNotSnapshots(set.topic());
      case AdminRequest.SetChainLength set -> checkNotSnapshots(set.topic());
      case AdminRequest.TrimLog trim ->
          checkNotCompacted(trim.topic(), state, "only compaction removes its entries");
      case AdminRequest.SetArchive set -> checkNotSnapshots(set.topic());
      default -> {}
    }
  }

  /** Refuses settings that compaction would not honor. */
  static void checkSettings(TopicDescriptor topic) {
    if (topic.config().isCompacted() && topic.retentionBytes() > 0) {
      throw AdminException.rejectArgument(
          "a compacted topic cannot have retention_bytes=%d; limit its age, with cleanup.policy=compact,delete"
              .formatted(topic.retentionBytes()));
    }
    if (topic.config().isCompacted() && topic.name().equals(TopicNames.CHECKPOINTS)) {
      throw AdminException.rejectArgument(
          "topic '%s' has a compaction of its own".formatted(topic.name()));
    }
  }

  /** Requires that a restore has both topics of each pair, from the same {@code set-archive}. */
  static void checkPairs(List<TopicDescriptor> topics) {
    for (TopicDescriptor topic : topics) {
      String name = TopicNames.removeSnapshotSuffix(topic.name());
      String otherName = topic.config().isCompacted() ? TopicNames.formatSnapshotTopic(name) : name;
      if (!otherName.equals(topic.name())
          && topics.stream()
              .noneMatch(
                  other ->
                      other.name().equals(otherName)
                          && other.logIds().size() == topic.logIds().size()
                          && other.archive().timeMs() == topic.archive().timeMs())) {
        throw AdminException.rejectArgument(
            "the archive has topic '%s' without the matching topic '%s'; select others with --topic"
                .formatted(topic.name(), otherName));
      }
    }
  }

  static AdminRequest.CreateTopic createSnapshotRequest(AdminRequest.CreateTopic request) {
    return new AdminRequest.CreateTopic(
        TopicNames.formatSnapshotTopic(request.topic()),
        request.logCount(),
        request.chainLength(),
        request.minChainLength(),
        /* retentionBytes= */ 0,
        /* retentionMs= */ 0,
        request.keyHash(),
        request.preview(),
        request.minSites());
  }

  /** Applies {@code planner} to the name of a topic, and to that of its snapshot topic if any. */
  static AdminOutcome planForBothTopics(
      String name, ClusterState state, Function<String, AdminOutcome> planner) {
    String snapshotName = TopicNames.formatSnapshotTopic(name);
    AdminOutcome outcome = planner.apply(name);
    return state.findTopic(snapshotName) == null
        ? outcome
        : mergeOutcomes(outcome, planner.apply(snapshotName));
  }

  static AdminOutcome trimLogs(
      AdminRequest.TrimCompactedLog request,
      ClusterState state,
      Function<String, ChainView> viewFinder) {
    String compactedName = TopicNames.removeSnapshotSuffix(request.topic());
    if (compactedName.equals(request.topic())) {
      throw AdminException.rejectArgument("topic '%s' has no snapshots".formatted(request.topic()));
    }
    checkSnapshotEnd(
        request, viewFinder.apply(compactedName), viewFinder.apply(request.topic()).getChain());
    // A restore needs the whole snapshot of each trim, and the entry at the snapshot's end offset.
    if (ArchiveRules.findVerifiedOffset(state, viewFinder.apply(compactedName).log())
            <= request.endOffset()
        || ArchiveRules.findVerifiedOffset(state, viewFinder.apply(request.topic()).log())
            <= request.endPageOffset()) {
      return AdminOutcome.createResult(
          /* preview= */ true, List.of(), List.of("The trim waits for the archive."));
    }
    return mergeOutcomes(
        LogOperations.trimLog(
            new AdminRequest.TrimLog(compactedName, request.log(), request.endOffset(), false),
            viewFinder.apply(compactedName),
            Long.MAX_VALUE),
        LogOperations.trimLog(
            new AdminRequest.TrimLog(request.topic(), request.log(), request.pageOffset(), false),
            viewFinder.apply(request.topic()),
            Long.MAX_VALUE));
  }

  /** A snapshot that ends in a gap lacks the values that the lost entries have replaced. */
  private static void checkSnapshotEnd(
      AdminRequest.TrimCompactedLog request, ChainView compacted, ChainConfiguration snapshots) {
    boolean repeatsTrim =
        request.endOffset() <= compacted.getChain().trimOffset()
            || (snapshots.trimOffset() > 0 && request.pageOffset() <= snapshots.trimOffset());
    List<OffsetRange> gaps =
        OffsetRanges.mergeRanges(
            compacted.listGapRanges(), ArchiveRules.listRangesWithLostIds(compacted.log()));
    if (!repeatsTrim && OffsetRanges.findRange(gaps, request.endOffset()) != null) {
      throw AdminException.rejectState(
          "the snapshot of log %s ends at offset %d, which an accepted loss has given up"
              .formatted(compacted.log().formatName(), request.endOffset()));
    }
  }

  /** A lost entry of a snapshot topic is a page, so the count in a preview understates the loss. */
  static AdminOutcome addLossEffect(String topic, AdminOutcome outcome) {
    return TopicNames.isSnapshotTopic(topic)
        ? mergeOutcomes(
            outcome,
            AdminOutcome.createResult(
                /* preview= */ true,
                List.of(),
                List.of(
                    "Each lost entry holds the latest values of many keys of topic %s. Its readers get OFFSET_LOST until you have written its keys again and run chainlog log clear-losses."
                        .formatted(TopicNames.removeSnapshotSuffix(topic)))))
        : outcome;
  }

  /** Of the effects on the snapshot topic, the first one says all that differs. */
  static AdminOutcome mergeOutcomes(AdminOutcome outcome, AdminOutcome snapshotOutcome) {
    var result = (AdminResponse.Result) outcome.response();
    List<String> snapshotEffects = ((AdminResponse.Result) snapshotOutcome.response()).effects();
    return new AdminOutcome(
        Stream.concat(outcome.changes().stream(), snapshotOutcome.changes().stream()).toList(),
        new AdminResponse.Result(
            result.applied(),
            Stream.concat(result.effects().stream(), Stream.of(snapshotEffects.getFirst()))
                .toList()));
  }

  private static void checkNotSnapshots(String name) {
    if (TopicNames.isSnapshotTopic(name)) {
      throw AdminException.rejectArgument(
          "topic '%.140s' holds the snapshots of topic '%.140s', and changes only with it"
              .formatted(name, TopicNames.removeSnapshotSuffix(name)));
    }
  }

  private static void checkNotCompacted(String name, ClusterState state, String consequence) {
    checkNotSnapshots(name);
    TopicDescriptor topic = state.findTopic(name);
    if (topic != null && topic.config().isCompacted()) {
      throw AdminException.rejectArgument(
          "topic '%s' is compacted, so %s".formatted(name, consequence));
    }
  }
}
