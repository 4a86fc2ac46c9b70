package io.chainlog.controller.admin;

import static java.util.Objects.requireNonNullElse;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.TopicConfig;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.DurationFormat;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.Placement;
import io.chainlog.controller.planning.ReservationPlanner;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.protocol.TopicNames;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Admin requests about a topic. */
public final class TopicOperations {
  private static final int MAX_LOGS_PER_TOPIC = 4096;
  static final int MAX_LOGS = 16_384;
  private static final int MAX_CHAIN_LENGTH = 7;

  private TopicOperations() {}

  static AdminOutcome createTopic(
      AdminRequest.CreateTopic request,
      ClusterState state,
      Placement placement,
      LongSupplier random) {
    validateRequest(request);
    AdminOutcome outcome = planTopic(request, 0, state, placement, random);
    return state.findTopic(request.topic()) == null
            && applyChanges(TopicConfig.NONE, request.config()).isCompacted()
        ? CompactionOperations.mergeOutcomes(
            outcome,
            planTopic(
                CompactionOperations.createSnapshotRequest(request),
                request.logCount(),
                state,
                placement,
                random))
        : outcome;
  }

  /** {@code plannedLogCount} counts the logs that the same command creates before these. */
  private static AdminOutcome planTopic(
      AdminRequest.CreateTopic request,
      int plannedLogCount,
      ClusterState state,
      Placement placement,
      LongSupplier random) {
    TopicDescriptor existing = state.findTopic(request.topic());
    int firstLogId =
        existing == null ? state.getNextLogId() + plannedLogCount : existing.logIds().getFirst();
    var topic =
        new TopicDescriptor(
                request.topic(),
                existing == null
                    ? TopicDescriptor.createTopicId(random.getAsLong())
                    : existing.topicId(),
                IntStream.range(firstLogId, firstLogId + request.logCount()).boxed().toList(),
                request.chainLength(),
                request.minChainLength(),
                request.retentionBytes(),
                request.retentionMs())
            .withKeyHash(request.keyHash())
            .withConfig(applyChanges(TopicConfig.NONE, request.config()))
            .withMinSites(
                existing != null && request.minSites() == 0
                    ? existing.minSites()
                    : MinSitesRules.chooseForNewTopic(
                        request.minSites(), request.minChainLength(), state));
    if (existing != null) {
      topic = topic.withReservation(existing.reservation());
    } else if (state.getClusterVersion() >= ClusterVersion.RELEASE_1_2) {
      topic =
          topic.withReservation(
              ReservationPlanner.startReservation(request.topic(), state.createCatalog()));
    }
    if (existing != null && existing.ageLimitSuspended()) {
      topic = topic.suspendAgeLimit(existing.ageLimitResumeTimeMs());
    }
    if (existing != null && topic.withArchive(existing.archive()).equals(existing)) {
      return AdminOutcome.createResult(false, List.of(), List.of(formatTopic(topic)));
    }
    if (existing != null) {
      throw AdminException.rejectState(
          "the topic exists with other settings: %s Its key hash is %s."
              .formatted(formatTopic(existing), existing.keyHash().getSettingValue()));
    }
    int logCount = state.getLogIds().size();
    CompactionOperations.checkSettings(topic);
    if (logCount + plannedLogCount + request.logCount() > MAX_LOGS) {
      throw AdminException.rejectState(
          "a cluster has at most %d logs, and this one has %d".formatted(MAX_LOGS, logCount));
    }
    checkNodeCount(request.chainLength(), placement);
    MinSitesRules.checkAvailableSites(topic.minSites(), placement);
    var changes = new ArrayList<Change>();
    changes.add(new Change.PutTopic(topic));
    long firstEpoch = state.getSettings().restore().baseEpoch() + 1;
    for (int logId : topic.logIds()) {
      List<NodeIdentity> members = placement.placeChain(logId, topic);
      changes.add(
          new Change.PutLog(
              LogRecord.createLog(topic.name(), logId - firstLogId, logId, firstEpoch, members),
              null));
    }
    var effects = new ArrayList<>(List.of(formatTopic(topic)));
    if (topic.getFirstOffset() > 0) {
      effects.add(
          "Its logs start at offset %d, above all offsets that an earlier topic of that name may have had."
              .formatted(topic.getFirstOffset()));
    }
    return AdminOutcome.createResult(request.preview(), changes, effects);
  }

  static AdminOutcome setRetention(AdminRequest.SetRetention request, TopicDescriptor topic) {
    validateRetention(request.topic(), request.retentionBytes(), request.retentionMs());
    TopicDescriptor next = topic.withRetention(request.retentionBytes(), request.retentionMs());
    CompactionOperations.checkSettings(next);
    return AdminOutcome.createResult(
        request.preview(), new Change.PutTopic(next), formatTopic(next));
  }

  static AdminOutcome configureTopic(AdminRequest.ConfigureTopic request, TopicDescriptor topic) {
    long retentionBytes = requireNonNullElse(request.retentionBytes(), topic.retentionBytes());
    long retentionMs = requireNonNullElse(request.retentionMs(), topic.retentionMs());
    validateRetention(topic.name(), retentionBytes, retentionMs);
    TopicDescriptor next =
        topic
            .withConfig(applyChanges(topic.config(), request.changes()))
            .withRetention(retentionBytes, retentionMs);
    if (next.config().isCompacted() != topic.config().isCompacted()) {
      throw AdminException.rejectArgument(
          "whether topic '%s' is compacted is fixed at its creation; create a topic with the new cleanup.policy"
              .formatted(topic.name()));
    }
    CompactionOperations.checkSettings(next);
    // Tools repeat a topic's configs periodically, which must not end a suspension.
    if (topic.ageLimitSuspended()
        && retentionMs == topic.retentionMs()
        && !request.resumesAgeLimit()) {
      next = next.suspendAgeLimit(topic.ageLimitResumeTimeMs());
    }
    return AdminOutcome.createResult(
        request.preview(),
        next.equals(topic) ? List.of() : List.of(new Change.PutTopic(next)),
        List.of(formatTopic(next)));
  }

  private static TopicConfig applyChanges(TopicConfig config, TopicConfig changes) {
    try {
      return config.applyChanges(changes);
    } catch (IllegalArgumentException e) {
      throw AdminException.rejectArgument(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Returns whether the request sets an archive or raises a retention limit, or may repeat one that
   * did.
   */
  public static boolean mayExtendRetention(AdminRequest request, ClusterState state) {
    if (request instanceof AdminRequest.SetArchive set) {
      return !set.preview() && !set.url().isEmpty();
    }
    if (request instanceof AdminRequest.ConfigureTopic configure) {
      return !configure.preview();
    }
    if (!(request instanceof AdminRequest.SetRetention set) || set.preview()) {
      return false;
    }
    TopicDescriptor topic = state.findTopic(set.topic());
    if (topic == null) {
      return false;
    }
    // As an unsigned number, 0 - 1 is above every limit.
    int sizeOrder = Long.compareUnsigned(set.retentionBytes() - 1, topic.retentionBytes() - 1);
    int ageOrder = Long.compareUnsigned(set.retentionMs() - 1, topic.retentionMs() - 1);
    return sizeOrder > 0 || ageOrder > 0 || (sizeOrder == 0 && ageOrder == 0);
  }

  static AdminOutcome setChainLength(
      AdminRequest.SetChainLength request,
      TopicDescriptor topic,
      List<ChainView> views,
      Placement placement) {
    AdminException.checkRange("chain_length", request.chainLength(), 1, MAX_CHAIN_LENGTH);
    AdminException.checkRange(
        "min_chain_length", request.minChainLength(), 1, request.chainLength());
    int addedCount = request.chainLength() - topic.chainLength();
    if (addedCount > 0) {
      checkNodeCount(request.chainLength(), placement);
    }
    for (ChainView view : views) {
      long memberCount =
          view.getRegisteredMembers().stream()
              .filter(member -> member.node().isLive() && !member.node().isInMaintenance())
              .count();
      if (request.minChainLength() > Math.max(topic.minChainLength(), memberCount)) {
        throw AdminException.rejectState(
            "log %s has %d members that are up and not in maintenance; raise min_chain_length to %d once it has as many"
                .formatted(view.log().formatName(), memberCount, request.minChainLength()));
      }
    }
    TopicDescriptor next =
        topic
            .withChainLength(request.chainLength(), request.minChainLength())
            .withMinSites(
                MinSitesRules.chooseForExistingTopic(
                    request.minSites(), request.minChainLength(), topic, views));
    long byteCount = Math.abs(addedCount) * views.stream().mapToLong(ChainView::getLogBytes).sum();
    return AdminOutcome.createResult(
        request.preview(),
        List.of(new Change.PutTopic(next)),
        List.of(
            formatTopic(next)
                + (topic.minSites() > 1 && next.minSites() <= 1
                    ? " The loss of a site can then lose acknowledged entries."
                    : ""),
            "%d replicas with %d bytes are %s."
                .formatted(
                    Math.abs(addedCount) * views.size(),
                    byteCount,
                    addedCount < 0 ? "deleted" : "added")));
  }

  static void checkRestoredTopic(TopicDescriptor topic, Placement placement) {
    validateRequest(
        new AdminRequest.CreateTopic(
            TopicNames.removeSnapshotSuffix(topic.name()),
            topic.logIds().size(),
            topic.chainLength(),
            topic.minChainLength(),
            topic.retentionBytes(),
            topic.retentionMs()));
    checkNodeCount(topic.chainLength(), placement);
    MinSitesRules.checkAvailableSites(topic.minSites(), placement);
  }

  private static void checkNodeCount(int chainLength, Placement placement) {
    long nodeCount = placement.getNodes().stream().filter(NodeView::isAvailable).count();
    if (nodeCount < chainLength) {
      throw AdminException.rejectState(
          "chain_length is %d, but only %d nodes are up".formatted(chainLength, nodeCount));
    }
  }

  static AdminOutcome deleteTopic(TopicDescriptor topic, List<ChainView> views, boolean preview) {
    ArchiveOperations.checkDeletable(topic);
    long entryCount =
        views.stream()
            .mapToLong(
                view -> view.countEntries(view.getChain().trimOffset(), view.getCommitOffset()))
            .sum();
    return AdminOutcome.createResult(
        preview,
        List.of(new Change.DeleteTopic(topic)),
        List.of(
            "Topic %s is deleted for good, with %d logs, %d entries and %d bytes on each of %d replicas.%s"
                .formatted(
                    topic.name(),
                    views.size(),
                    entryCount,
                    views.stream().mapToLong(ChainView::getLogBytes).sum(),
                    topic.chainLength(),
                    views.stream().anyMatch(view -> view.countLiveMembers() == 0)
                        ? " It may have more, because no member of some logs polls the controllers."
                        : ""),
            "Each running node then erases them from its files, in about a minute plus 20 s for each GB that it rewrites.",
            topic.name().equals(TopicNames.CHECKPOINTS)
                ? "Every reader of every topic loses its checkpoint."
                : "Its running clients fail, and its checkpoints apply to no new topic of that name."));
  }

  private static void validateRequest(AdminRequest.CreateTopic request) {
    if (!TopicNames.PATTERN.matcher(request.topic()).matches()) {
      throw AdminException.rejectArgument(
          "topic name '%.140s' does not match %s".formatted(request.topic(), TopicNames.PATTERN));
    }
    AdminException.checkRange("log_count", request.logCount(), 1, MAX_LOGS_PER_TOPIC);
    AdminException.checkRange("chain_length", request.chainLength(), 1, MAX_CHAIN_LENGTH);
    AdminException.checkRange(
        "min_chain_length", request.minChainLength(), 1, request.chainLength());
    validateRetention(request.topic(), request.retentionBytes(), request.retentionMs());
  }

  private static void validateRetention(String topic, long retentionBytes, long retentionMs) {
    AdminException.checkRange("retention_bytes", retentionBytes, 0, Long.MAX_VALUE);
    AdminException.checkRange("retention_ms", retentionMs, 0, Long.MAX_VALUE);
    // A reader that saves rarely would lose its only checkpoint.
    if (topic.equals(TopicNames.CHECKPOINTS) && (retentionBytes > 0 || retentionMs > 0)) {
      throw AdminException.rejectArgument(
          "retention_bytes=%d and retention_ms=%d on topic '%s' would delete current checkpoints"
              .formatted(retentionBytes, retentionMs, topic));
    }
  }

  private static String formatTopic(TopicDescriptor topic) {
    var limits = new ArrayList<String>();
    if (topic.retentionBytes() > 0) {
      limits.add("beyond the last %d bytes of each log".formatted(topic.retentionBytes()));
    }
    if (topic.config().isCompacted()) {
      limits.add("that a later one of their key replaces");
    }
    if (topic.retentionMs() > 0 && topic.config().appliesRetention()) {
      limits.add("older than " + DurationFormat.formatMillis(topic.retentionMs()));
    }
    return "Topic %s has %d logs on chains of %d (at least %d%s), and %s.%s"
        .formatted(
            topic.name(),
            topic.logIds().size(),
            topic.chainLength(),
            topic.minChainLength(),
            topic.minSites() > 1 ? ", in %d sites".formatted(topic.minSites()) : "",
            limits.isEmpty()
                ? (TopicNames.isSnapshotTopic(topic.name())
                    ? "holds what compaction keeps"
                    : "keeps all entries")
                : "deletes entries " + String.join(" or ", limits),
            topic.config().equals(TopicConfig.NONE)
                ? ""
                : " It has %s.".formatted(topic.config().formatAssignments()));
  }
}
