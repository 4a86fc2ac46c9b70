package io.chainlog.controller.admin;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.CatalogRecord;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.Lineage;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.TableStamp;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterSettings;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.DataLoss;
import io.chainlog.controller.state.LogEditor;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.NodeRecord;
import io.chainlog.controller.state.RestoreRecord;
import io.chainlog.protocol.TopicNames;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Rebuilds a stale or empty table from the nodes' catalogs and replicas. One instance plans one
 * adoption.
 */
public final class Adoption {
  /**
   * A node that is lost or unknown may return with a higher version or epoch than any that polls.
   * Its replicas must then rank below those that have committed entries since.
   */
  static final long SKIPPED_NUMBER_COUNT = 1_000_000;

  /** Such a node may also hold logs that no other node knows. */
  static final int SKIPPED_LOG_ID_COUNT = 16_384;

  /** The resume position of a log whose recovery has not chosen a replica yet. */
  private static final LogPosition UNDECIDED_POSITION =
      new LogPosition(Long.MAX_VALUE, Long.MAX_VALUE);

  private static final Change.Cause CAUSE =
      new Change.Cause(
          Reconfiguration.Kind.FENCE, List.of(), "an operator adopted the nodes' state");

  private final ClusterState state;
  private final StaleStateGuard guard;
  private final NodeObservations observations;
  private final Catalog catalog;
  private final AdminRequest.AdoptNodeState request;

  /** Each is live or lost. */
  private final List<NodeView> nodes;

  private final List<Change> changes = new ArrayList<>();
  private final List<String> effects = new ArrayList<>();

  /** The replicas that have been in an epoch, by log id. */
  private final Map<Integer, Map<NodeIdentity, ReplicaReport>> reports = new TreeMap<>();

  /** By log id. */
  private final Map<Integer, List<Catalog.LostDisks>> earlierLostDisks;

  /** By log id; empty if the table may have lost decisions. */
  private final Map<Integer, ChainView> tableViews = new TreeMap<>();

  private long knownEpoch;
  private long knownVersion;

  /** The nodes whose data directories the adoption gives up. */
  private final Set<String> lostNodeIds = new HashSet<>();

  /** By log id, the catalog's {@link Catalog.EligibleNodes#nodeIndexes}, if most nodes have one. */
  private final Map<Integer, List<Integer>> eligibleIndexes = new TreeMap<>();

  /** The logs that only restarted disks have. */
  private final List<String> restartedLogNames = new ArrayList<>();

  Adoption(
      ClusterState state, StaleStateGuard guard, AdminRequest.AdoptNodeState request, long nowMs) {
    this.request = request;
    this.state = state;
    this.guard = guard;
    observations = guard.getObservations();
    catalog = observations.selectCatalog();
    earlierLostDisks =
        catalog.lostDisks().stream().collect(Collectors.groupingBy(Catalog.LostDisks::logId));
    nodes = observations.viewNodes(nowMs);
    if (haveMostNodesCatalogs()) {
      catalog.eligibleNodes().forEach(log -> eligibleIndexes.put(log.logId(), log.nodeIndexes()));
    }
    if (!request.fromBackup() && guard.isTableUncontradicted()) {
      observations.viewChains(nowMs).forEach(view -> tableViews.put(view.getChain().logId(), view));
    }
    knownVersion = state.getTableVersion();
    knownEpoch = findHighestEpoch(state.createCatalog());
    state.getLogs().forEach(log -> knownEpoch = Math.max(knownEpoch, log.chain().epoch()));
    for (NodeObservations.Observation observation : observations.listObservations()) {
      if (observation.catalog() != null) {
        knownEpoch = Math.max(knownEpoch, findHighestEpoch(observation.catalog().catalog()));
      }
    }
    nodes.stream()
        .filter(NodeView::isLive)
        .forEach(node -> recordPoll(Objects.requireNonNull(node.poll())));
  }

  /**
   * A cold start skips any number of epochs, and perhaps only lost nodes have run in a later one.
   */
  private static long findHighestEpoch(Catalog catalog) {
    return catalog.losses().stream()
        .mapToLong(Catalog.AcceptedLoss::epoch)
        .reduce(catalog.baseEpoch(), Math::max);
  }

  private boolean haveMostNodesCatalogs() {
    Set<Long> storageIds =
        catalog.nodes().stream()
            .filter(node -> !node.removed())
            .map(Catalog.Node::storageId)
            .collect(Collectors.toSet());
    long catalogCount =
        observations.listObservations().stream()
            .filter(NodeObservations.Observation::hasStamp)
            .filter(node -> storageIds.contains(node.poll().node().identity().storageId()))
            .count();
    return 2 * catalogCount > storageIds.size();
  }

  private void recordPoll(Poll poll) {
    knownVersion = Math.max(knownVersion, Math.max(poll.tableVersion(), poll.stamp().version()));
    for (ReplicaReport report : poll.replicas()) {
      var logReports = reports.computeIfAbsent(report.logId(), _ -> new LinkedHashMap<>());
      if (report.durablePosition().epoch() > 0) {
        logReports.put(poll.node().identity(), report);
      }
      knownEpoch = Math.max(knownEpoch, report.getKnownEpoch());
    }
  }

  /**
   * Publishes the whole table again, because running nodes may hold any part of it from a lost
   * decision, and fences every log above the epochs that they know.
   */
  AdminOutcome planAdoption(long clusterTimeMs, long leadershipId) {
    var merge = new TopicMerge(state, catalog, reports.keySet());
    RestoreRecord fork = HistoryFork.forkHistory(state, leadershipId, clusterTimeMs);
    long minFirstOffset = computeMinFirstOffset(merge, clusterTimeMs);
    // These rise with the time too, because running clients ignore a lower epoch or table version.
    long elapsedSeconds = RestoreOffsets.convertToSeconds(minFirstOffset - getLastRestoreOffset());
    knownEpoch = Math.max(knownEpoch + elapsedSeconds, fork.baseEpoch());
    knownVersion += elapsedSeconds;
    changes.add(
        new Change.SkipTableVersions(knownVersion + SKIPPED_NUMBER_COUNT, listLeadershipIds()));
    changes.add(new Change.StartLeadership(leadershipId));
    updateSettings(
        fork.editRecord(next -> next.minFirstOffset = minFirstOffset),
        clusterTimeMs,
        Math.max(merge.getNextLogId(), catalog.nextLogId()));
    registerNodes();
    if (!state.getGateways().isEmpty()) {
      changes.add(new Change.PutGateways(state.getGateways()));
    }
    effects.addAll(merge.getEffects());
    merge.getDeletedTopics().forEach(topic -> changes.add(new Change.DeleteTopic(topic)));
    state.getTopics().stream()
        .filter(topic -> !merge.getTopics().containsKey(topic.name()))
        .forEach(topic -> changes.add(new Change.UnlistTopic(topic.name())));
    Map<Integer, List<Catalog.AcceptedLoss>> losses =
        catalog.losses().stream().collect(Collectors.groupingBy(Catalog.AcceptedLoss::logId));
    for (TopicDescriptor merged : merge.getTopics().values()) {
      TopicDescriptor topic =
          merged.reservation() != null || state.getClusterVersion() >= ClusterVersion.RELEASE_1_2
              ? AdoptionGaps.skipReservation(
                  merged, findEndOffset(merged), minFirstOffset, clusterTimeMs)
              : merged;
      disableRetention(topic);
      for (int logId : topic.logIds()) {
        fenceLog(topic, logId, losses.getOrDefault(logId, List.of()));
      }
    }
    if (catalog.getClusterVersion() < state.getClusterVersion()) {
      changes.add(new Change.FinalizeUpgrade(state.getClusterVersion(), leadershipId));
      effects.add(
          "The nodes' cluster version rises from %d to that of the controllers, %d. No server can return to an earlier release afterwards."
              .formatted(catalog.getClusterVersion(), state.getClusterVersion()));
    }
    checkDiskStatement();
    return AdminOutcome.createResult(request.preview(), changes, effects);
  }

  /** Restarted disks look the same whether they are current or from a backup. */
  private void checkDiskStatement() {
    if (request.fromBackup() && request.currentDisks()) {
      throw AdminException.rejectArgument("give either --from-backup or --current-disks, not both");
    }
    if (restartedLogNames.isEmpty() || request.fromBackup() || request.currentDisks()) {
      return;
    }
    String subject =
        "replicas of log %s%s have restarted"
            .formatted(
                restartedLogNames.getFirst(),
                restartedLogNames.size() == 1
                    ? ""
                    : " and of %d other logs".formatted(restartedLogNames.size() - 1));
    String choice =
        "add --from-backup if their directories are from a backup or a snapshot, and --current-disks if they have all their synced writes";
    if (state.getClusterVersion() < ClusterVersion.RELEASE_1_3) {
      effects.add(
          "All %s. If their directories are from a backup, add --from-backup, or later offsets are assigned again."
              .formatted(subject));
    } else if (request.preview()) {
      effects.add("All %s. --yes requires a statement: %s.".formatted(subject, choice));
    } else {
      throw AdminException.rejectState("all %s; %s".formatted(subject, choice));
    }
  }

  private long getLastRestoreOffset() {
    return Math.max(catalog.minFirstOffset(), state.getSettings().restore().minFirstOffset());
  }

  private long computeMinFirstOffset(TopicMerge merge, long clusterTimeMs) {
    long lastOffset = getLastRestoreOffset();
    if (!request.fromBackup()) {
      return lastOffset;
    }
    if (state.getClusterVersion() < ClusterVersion.RELEASE_1_2) {
      throw AdminException.rejectState(
          "--from-backup needs controllers at cluster version %d; start them on empty directories"
              .formatted(ClusterVersion.RELEASE_1_2));
    }
    long knownOffset =
        Stream.concat(merge.getTopics().values().stream(), merge.getDeletedTopics().stream())
            .mapToLong(this::findEndOffset)
            .reduce(lastOffset, Math::max);
    long offset = RestoreOffsets.computeResumeOffset(knownOffset, lastOffset, clusterTimeMs);
    effects.add("Topics that are created from now on start at offset %d.".formatted(offset));
    return offset;
  }

  /** Returns the highest offset that a replica or the reservation shows. */
  private long findEndOffset(TopicDescriptor topic) {
    OffsetReservation reservation = topic.reservation();
    return topic.logIds().stream()
        .flatMap(logId -> reports.getOrDefault(logId, Map.of()).values().stream())
        .mapToLong(report -> report.endPosition().offset())
        .reduce(reservation == null ? 0 : reservation.endOffset(), Math::max);
  }

  /** A node that returns from any other leader may be one of a restored copy, and is rejected. */
  private List<Long> listLeadershipIds() {
    Stream<Lineage> nodeLineages =
        observations.listObservations().stream()
            .map(NodeObservations.Observation::catalog)
            .filter(Objects::nonNull)
            .map(CatalogRecord.Stored::lineage);
    return Stream.concat(nodeLineages, Stream.of(state.getLineage()))
        .distinct()
        .flatMap(lineage -> lineage.leaderships().stream())
        .map(TableStamp::leadershipId)
        .distinct()
        .toList();
  }

  private void updateSettings(RestoreRecord fork, long clusterTimeMs, int nextLogId) {
    ClusterSettings settings = state.getSettings();
    long clusterId = observations.selectClusterId();
    boolean changesCluster = clusterId != settings.clusterId();
    if (changesCluster) {
      effects.add("The controllers become those of cluster %016x.".formatted(clusterId));
    }
    // The consensus log keeps its first cluster id as its own id, which then reads as a restore id.
    long restoreId =
        changesCluster && guard.getRestoreId() == 0 ? settings.clusterId() : guard.getRestoreId();
    // The table may also have lost an earlier adoption, so a counter alone could repeat a value.
    long topicGeneration =
        RestoreRecord.computeNextGeneration(
            Math.max(settings.restore().topicGeneration(), catalog.topicGeneration()),
            clusterTimeMs,
            state.getLineage().getLeadershipId());
    // The archive may have logs that were created after a backup.
    boolean mayLackLogs = request.fromBackup() || !nodes.stream().allMatch(NodeView::isLive);
    int minLogId = nextLogId + (mayLackLogs ? SKIPPED_LOG_ID_COUNT : 0);
    RestoreRecord restore =
        fork.editRecord(
            next -> {
              next.restoreId = restoreId;
              next.topicGeneration = topicGeneration;
              next.baseEpoch = knownEpoch + SKIPPED_NUMBER_COUNT;
              next.minLogId = minLogId;
            });
    ClusterSettings adopted =
        settings.withClusterId(clusterId).withRestore(restore).withQuotas(catalog.quotas());
    Long siteOutageWaitMs = catalog.siteOutageWaitMs();
    changes.add(
        new Change.PutSettings(
            siteOutageWaitMs == null ? adopted : adopted.withSiteOutageWaitMs(siteOutageWaitMs)));
  }

  private void registerNodes() {
    effects.add(
        "Every log recovers from its longest replica on the nodes %s. Acknowledged entries that none of them holds are lost."
            .formatted(nodes.stream().filter(NodeView::isLive).map(NodeView::getId).toList()));
    if (observations.hasConflict() && observations.selectNewestNode().isEmpty()) {
      effects.add(
          "No node has a catalog, so this list may be incomplete. Start every node first, because one that returns later is rejected.");
    } else if (!observations.hasConflict() && !observations.canConfirmTable()) {
      effects.add(
          "No running node has a newer catalog than the controllers, so this list lacks any node that joined after a backup of them. Start every node first.");
    }
    SortedMap<String, NodeRecord> records = observations.mergeNodeRecords();
    for (NodeView node : nodes) {
      NodeRecord known =
          records.put(node.getId(), node.isLive() ? node.node() : abandonNode(node.node()));
      if (!node.isLive()) {
        lostNodeIds.add(node.getId());
        effects.add(
            "Node %s was declared lost. Entries that only lost nodes hold are given up."
                .formatted(node.getId()));
      } else if (known != null
          && known.getIdentity().storageId() != node.getIdentity().storageId()) {
        lostNodeIds.add(node.getId());
        effects.add(
            "Node %s has a new data directory. Entries that only its former one held are given up."
                .formatted(node.getId()));
      }
    }
    records.values().forEach(node -> changes.add(new Change.PutNode(node)));
  }

  private NodeRecord abandonNode(NodeRecord node) {
    long epoch =
        node.abandonedEpoch() > 0 ? node.abandonedEpoch() : knownEpoch + SKIPPED_NUMBER_COUNT + 1;
    return node.withUnverifiedAddress().withExclusions(node.removedStorageIds(), epoch);
  }

  /** One of the lost decisions may have raised a limit, and a trim cannot be undone. */
  private void disableRetention(TopicDescriptor topic) {
    changes.add(new Change.PutTopic(topic.withRetention(0, 0)));
    if (topic.retentionBytes() > 0 || topic.retentionMs() > 0) {
      effects.add(
          "Topic %s keeps all entries until its retention is set again. It had retention_bytes=%d and retention_ms=%d, which may be outdated."
              .formatted(topic.name(), topic.retentionBytes(), topic.retentionMs()));
    }
  }

  /** Keeps nothing of the table's record but its losses: its offsets may be of another history. */
  private void fenceLog(TopicDescriptor topic, int logId, List<Catalog.AcceptedLoss> knownLosses) {
    var losses =
        new LinkedHashSet<>(
            state.hasLog(logId) ? state.getLog(logId).dataLosses() : List.<DataLoss>of());
    long commitOffset = state.getCommitOffset(logId);
    for (Catalog.AcceptedLoss loss : knownLosses) {
      // The log has resumed from a shorter replica since the table recorded its commit offset.
      if (loss.ranges().isEmpty()
          && state.hasLog(logId)
          && loss.epoch() >= state.getLog(logId).chain().epoch()) {
        commitOffset = Math.min(commitOffset, loss.resumePosition().offset());
      }
      losses.removeIf(
          other ->
              other.epoch() == loss.epoch()
                  && other.ranges().equals(loss.ranges())
                  && other.gapEndOffset() == loss.gapEndOffset()
                  && (other.resumePosition().epoch() == other.epoch())
                      == (loss.resumePosition().epoch() == loss.epoch()));
      losses.add(
          new DataLoss(
              loss.epoch(),
              loss.resumePosition(),
              loss.ranges(),
              List.of(),
              loss.gapEndOffset(),
              loss.resumesAtArchiveEnd()));
    }
    var witnesses = new LinkedHashMap<>(reports.getOrDefault(logId, Map.of()));
    // An earlier adoption has hidden nothing if the log has not run since.
    List<DataLoss> undecidedLosses = losses.stream().filter(Adoption::isUndecided).toList();
    losses.removeIf(loss -> loss.hidesSuffix(undecidedLosses));
    // Disowned epochs are the log's best history unless it has run in a later one.
    losses.removeIf(
        loss ->
            loss.disownsOnlyEpochs()
                && witnesses.values().stream()
                    .noneMatch(report -> report.durablePosition().epoch() > loss.epoch()));
    // A recovery ignores the report of a diverged replica, so it must not wait for one.
    witnesses
        .entrySet()
        .removeIf(
            witness ->
                witness.getValue().status() == ReplicaReport.Status.DIVERGED
                    || losses.stream()
                        .anyMatch(loss -> loss.hasDiscarded(witness.getKey(), witness.getValue())));
    // Only an accepted loss resumes a log from a rebuilt replica.
    boolean isLongestRebuilt =
        witnesses.values().stream()
            .max(ReplicaReport.LENGTH_ORDER)
            .filter(ReplicaReport::rebuilt)
            .isPresent();
    witnesses.values().removeIf(report -> isLongestRebuilt || report.rebuilt());
    long lastEpoch = knownEpoch + SKIPPED_NUMBER_COUNT;
    LogEditor editor =
        LogRecord.createLog(topic.name(), logId - topic.logIds().getFirst(), logId, 1, List.of())
            .editLog()
            .fenceUnknownEpochs(lastEpoch, listPossibleMembers(witnesses));
    witnesses.keySet().forEach(witness -> editor.addHolder(witness.nodeId()));
    if (state.hasLog(logId)) {
      // The new epoch outdates that preview. Without its record, any confirmation would pass.
      editor.copyLossPreview(state.getLog(logId));
    }

    OffsetReservation reservation = topic.reservation();
    AdoptionGaps.Risk risk =
        request.fromBackup()
            ? AdoptionGaps.Risk.LOST_CHAIN
            : AdoptionGaps.assessEnd(
                topic,
                witnesses.values(),
                countLostDisks(logId),
                earlierLostDisks.getOrDefault(logId, List.of()));
    if (risk == AdoptionGaps.Risk.NONE && mayHaveRunBelowMinimum(topic, logId, witnesses.size())) {
      risk = AdoptionGaps.Risk.LOWERED_MINIMUM;
    }
    // After a gap every checkpoint would count as lost, but those of a backup match its logs.
    boolean keepsCheckpoints = request.fromBackup() && topic.name().equals(TopicNames.CHECKPOINTS);
    long gapEndOffset =
        reservation != null
                && !witnesses.isEmpty()
                && !keepsCheckpoints
                && risk != AdoptionGaps.Risk.NONE
            ? reservation.endOffset()
            : 0;
    var lostEnd =
        new DataLoss(
            lastEpoch + 1,
            UNDECIDED_POSITION,
            List.of(),
            witnesses.keySet().stream().map(NodeIdentity::incarnation).toList(),
            gapEndOffset);
    losses.add(lostEnd);
    if (gapEndOffset > 0 && risk == AdoptionGaps.Risk.LOST_CHAIN) {
      hideUnconfirmedEntries(topic, editor.buildLog().formatName(), witnesses, lostEnd, losses);
    }
    witnesses.values().stream()
        .max(Comparator.comparing(ReplicaReport::durablePosition))
        .ifPresent(longest -> editor.raiseTrimOffset(findTrimOffset(longest, witnesses.values())));
    LogRecord log = editor.setDataLosses(losses).buildLog();
    if (witnesses.isEmpty()) {
      effects.add(
          "Log %s has no replica on these nodes, or its longest one is rebuilt. It waits until its loss is accepted."
              .formatted(log.formatName()));
    } else if (gapEndOffset > 0) {
      effects.add(
          "Log %s may have had later entries than these nodes hold. %s"
              .formatted(
                  log.formatName(), DataLossEffects.describeGap(topic, log.index(), gapEndOffset)));
    }
    boolean haveAllRestarted = witnesses.values().stream().allMatch(report -> report.epoch() == 0);
    if (haveAllRestarted && !witnesses.isEmpty()) {
      restartedLogNames.add(log.formatName());
    }
    // Restarted disks may all be from a backup, which only the archive can show. An earlier
    // adoption may not have finished its search.
    if (topic.archive().isEnabled()
        && (gapEndOffset > 0
            || losses.stream().filter(Adoption::isUndecided).count() > 1
            || haveAllRestarted)) {
      log = ArchiveRecovery.orderSearch(topic, log, lastEpoch + 1);
      effects.add(ArchiveRecovery.describeSearch(topic, log));
    }
    changes.add(new Change.PutLog(log, state.hasLog(logId) ? CAUSE : null));
    changes.add(new Change.ResetCommitOffset(logId, commitOffset));
  }

  /** Only a replica with the same last marker is certain to have trimmed the same entries. */
  private static long findTrimOffset(ReplicaReport longest, Collection<ReplicaReport> witnesses) {
    LogPosition end = longest.durablePosition();
    return witnesses.stream()
        .filter(report -> report.durablePosition().epoch() == end.epoch())
        .mapToLong(report -> Math.min(report.trimOffset(), end.offset()))
        .reduce(longest.startOffset(), Math::max);
  }

  /**
   * Counts the lost disks on which the log may have run. By the succession rule, the newest of most
   * catalogs names every member of its later epochs.
   */
  private int countLostDisks(int logId) {
    List<Integer> indexes = eligibleIndexes.get(logId);
    if (indexes == null) {
      return lostNodeIds.size();
    }
    return (int)
        indexes.stream()
            .filter(index -> lostNodeIds.contains(catalog.nodes().get(index).nodeId()))
            .count();
  }

  /**
   * A lower {@code min_chain_length} applies without any catalog, so all remaining nodes may have
   * missed it while they were down. A gap on that suspicion alone would lose every checkpoint.
   */
  private boolean mayHaveRunBelowMinimum(TopicDescriptor topic, int logId, int witnessCount) {
    return countLostDisks(logId) > 0
        && (eligibleIndexes.containsKey(logId) || witnessCount < topic.chainLength())
        && !tableViews.containsKey(logId)
        && !topic.name().equals(TopicNames.CHECKPOINTS)
        && reports.values().stream()
            .flatMap(byNode -> byNode.values().stream())
            .allMatch(report -> report.epoch() == 0);
  }

  private boolean hasAllMembers(int logId, Set<NodeIdentity> witnesses) {
    List<String> witnessIds = witnesses.stream().map(NodeIdentity::nodeId).toList();
    return countLostDisks(logId) == 0
        && !earlierLostDisks.containsKey(logId)
        && witnessIds.containsAll(listEligibleIds(logId));
  }

  /** A replica of the last epoch stays, because a later catalog may omit a member of that epoch. */
  private List<ReplicaReport> omitIneligibleWitnesses(
      Map<NodeIdentity, ReplicaReport> witnesses, ReplicaReport longest) {
    List<String> eligibleIds = listEligibleIds(longest.logId());
    return witnesses.entrySet().stream()
        .filter(
            witness ->
                eligibleIds.isEmpty()
                    || eligibleIds.contains(witness.getKey().nodeId())
                    || witness.getValue().durablePosition().epoch()
                        >= longest.durablePosition().epoch())
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Returns an empty list if the catalog has none, as below cluster version 5. */
  private List<String> listEligibleIds(int logId) {
    return eligibleIndexes.getOrDefault(logId, List.of()).stream()
        .map(index -> catalog.nodes().get(index).nodeId())
        .toList();
  }

  private void hideUnconfirmedEntries(
      TopicDescriptor topic,
      String logName,
      Map<NodeIdentity, ReplicaReport> witnesses,
      DataLoss lostEnd,
      Set<DataLoss> losses) {
    Map.Entry<NodeIdentity, ReplicaReport> longest =
        Collections.max(
            witnesses.entrySet(), Map.Entry.comparingByValue(ReplicaReport.LENGTH_ORDER));
    long fromOffset =
        Math.max(
            UnconfirmedEntries.findFirstOffset(
                omitIneligibleWitnesses(witnesses, longest.getValue()),
                topic.chainLength(),
                hasAllMembers(longest.getValue().logId(), witnesses.keySet())),
            findOffsetInTable(longest.getKey(), longest.getValue()));
    long endOffset = longest.getValue().endPosition().offset();
    if (fromOffset < endOffset) {
      losses.add(lostEnd.createHiddenSuffix(fromOffset));
      effects.add(
          UnconfirmedEntries.describeRange(
              logName, longest.getKey().nodeId(), fromOffset, endOffset));
    }
  }

  /** Lost catalogs alone also require an adoption, and the table then still knows the chains. */
  private long findOffsetInTable(NodeIdentity survivor, ReplicaReport report) {
    ChainView view = tableViews.get(report.logId());
    if (view != null) {
      return UnconfirmedEntries.findFirstOffset(
          state, view, survivor, report, request.currentDisks());
    }
    return state.hasLog(report.logId())
        ? UnconfirmedEntries.findCommittedOffset(state, survivor, report)
        : 0;
  }

  /**
   * Returns the witnesses that a recovery needs. An idle one gets no further entry, and another's
   * later marker follows all that it has committed.
   */
  private static List<NodeIdentity> listPossibleMembers(
      Map<NodeIdentity, ReplicaReport> witnesses) {
    long lastMarkerEpoch =
        witnesses.values().stream()
            .mapToLong(report -> report.durablePosition().epoch())
            .max()
            .orElse(0);
    return witnesses.entrySet().stream()
        .filter(
            witness ->
                witness.getValue().status() != ReplicaReport.Status.IDLE
                    || witness.getValue().durablePosition().epoch() == lastMarkerEpoch)
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Adds to the first decision that gives an adopted log a member where the log resumes. A replica
   * that returns with more has diverged, so only an operator deletes it.
   */
  public static Change.PutLog recordResumePosition(ChainView view, Change.PutLog change) {
    LogRecord log = change.log();
    if (log.chain().members().isEmpty()
        || view.withLog(log).awaitsArchive()
        || log.dataLosses().stream().noneMatch(Adoption::isUndecided)) {
      return change;
    }
    LogPosition position = view.getReplica(log.getMemberIdentities().getFirst()).getEndPosition();
    List<DataLoss> losses =
        log.dataLosses().stream()
            .map(
                loss ->
                    isUndecided(loss)
                        ? new DataLoss(
                            loss.epoch(),
                            position,
                            loss.ranges(),
                            loss.witnessIncarnations(),
                            loss.gapEndOffset())
                        : loss)
            .toList();
    return new Change.PutLog(log.editLog().setDataLosses(losses).buildLog(), change.cause());
  }

  static boolean isUndecided(DataLoss loss) {
    return loss.resumePosition().equals(UNDECIDED_POSITION);
  }
}
