package io.chainlog.controller.state;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.GatewayDescriptor;
import io.chainlog.cluster.GatewayList;
import io.chainlog.cluster.Lineage;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.TableStamp;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminChange;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.Reconfiguration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicated state of the controllers. It changes only in {@link #applyCommand}. */
public final class ClusterState {

  private static final int MAX_ADMIN_CHANGES = 1000;

  private final NavigableMap<String, Versioned<NodeRecord>> nodes = new TreeMap<>();
  private final NavigableMap<String, Versioned<TopicDescriptor>> topics = new TreeMap<>();

  /** By log id. No id is used twice. */
  private final NavigableMap<Integer, Versioned<LogRecord>> logs = new TreeMap<>();

  /** The same entries, for the lookups that each report of each poll needs. */
  private final Map<Integer, Versioned<LogRecord>> logsById = new HashMap<>();

  /** Tombstones, by first log id. The log ids of a topic are consecutive. */
  private final NavigableMap<Integer, TopicDescriptor> deletedTopics = new TreeMap<>();

  /** The table version of the deletion, by name, while some node may still resolve that name. */
  private final NavigableMap<String, Long> reservedTopicNames = new TreeMap<>();

  private final Revisions revisions = new Revisions();
  private final Deque<AdminChange> adminChanges = new ArrayDeque<>();

  private final NavigableMap<Integer, Long> commitOffsets = new TreeMap<>();
  private final ReconfigurationHistory history = new ReconfigurationHistory();

  /** Null until it is needed for the present table version. */
  private @Nullable TableSnapshot table;

  /** The last catalog that was needed. Most table versions share it. */
  private @Nullable Versioned<Catalog> catalog;

  private ClusterSettings settings =
      new ClusterSettings(0, List.of(), 0, RestoreRecord.NONE, Map.of(), null, List.of());

  /** The table version at which the {@link Catalog} last changed. */
  private long catalogVersion;

  private Lineage lineage = Lineage.EMPTY;
  private long recordedTimeMs;
  private boolean recordedTimeOutdated;

  /** Increases with each command that changed what nodes see. */
  private long tableVersion;

  private long commandCount;

  private int clusterVersion = ClusterVersion.OLDEST;

  /** Null until the first gateway registers. */
  private @Nullable Versioned<GatewayList> gateways;

  public static ClusterState restoreState(Snapshot snapshot) {
    var state = new ClusterState();
    state.revisions.restoreSnapshot(snapshot);
    state.catalogVersion = snapshot.catalogVersion();
    state.recordedTimeMs = snapshot.recordedTimeMs();
    state.recordedTimeOutdated = snapshot.recordedTimeOutdated();
    state.lineage = new Lineage(snapshot.leaderships());
    state.adminChanges.addAll(snapshot.adminChanges());
    snapshot.deletedTopics().forEach(state::deleteTopic);
    state.reservedTopicNames.putAll(snapshot.reservedTopicNames());
    state.tableVersion = snapshot.tableVersion();
    state.commandCount = snapshot.commandCount();

    state.clusterVersion = ClusterVersion.decodeField(snapshot.clusterVersion());
    state.settings = snapshot.settings();
    state.gateways = snapshot.gateways();
    snapshot.nodes().forEach(node -> state.nodes.put(node.value().getIdentity().nodeId(), node));
    snapshot.topics().forEach(topic -> state.putTopic(topic.value(), topic.version()));
    snapshot.logs().forEach(state::storeLog);
    state.commitOffsets.putAll(snapshot.commitOffsets());
    state.history.restoreSnapshot(snapshot);
    return state;
  }

  public Snapshot createSnapshot() {
    return new Snapshot(
        getRevision(),
        tableVersion,
        commandCount,
        getReconfigurationCount(),
        getRemovalCount(),
        settings,
        List.copyOf(nodes.values()),
        List.copyOf(topics.values()),
        List.copyOf(logs.values()),
        new TreeMap<>(commitOffsets),
        getReconfigurations(0),
        revisions.getLogCommandCount(),
        revisions.copyLogRevisions(),
        revisions.copyStagedChanges(),
        List.copyOf(deletedTopics.values()),
        catalogVersion,
        lineage.leaderships(),
        recordedTimeMs,
        getAdminChanges(),
        new TreeMap<>(reservedTopicNames),
        ClusterVersion.encodeField(clusterVersion),
        gateways,
        recordedTimeOutdated);
  }

  /** Returns whether the command has changes, and the state is as they require. */
  public boolean acceptsCommand(Command command) {
    return revisions.acceptsCommand(command);
  }

  /** Applies a committed command, and returns the changes that took effect. */
  public List<Change> applyCommand(Command command) {
    commandCount++;
    // A new cluster has a recorded time before its first topic. A snapshot of 1.0.0 has none, and
    // so counts as old.
    if (command.recordsTime() || logs.isEmpty()) {
      recordedTimeMs = command.timeMs();
    }
    recordedTimeOutdated =
        !command.recordsTime() && (recordedTimeOutdated || command.timeUndecided());
    for (var commit : command.commitOffsets()) {
      if (hasLog(commit.logId()) && getLog(commit.logId()).chain().epoch() == commit.epoch()) {
        commitOffsets.merge(commit.logId(), commit.offset(), Math::max);
      }
    }
    List<Change> changes = acceptsCommand(command) ? applyChanges(command) : List.of();
    if (command.mayFollowRollback() && !nodes.isEmpty()) {
      settings = settings.withRestore(settings.restore().awaitNodes());
    }
    return changes;
  }

  private List<Change> applyChanges(Command command) {
    var changes = new ArrayList<Change>();
    boolean isVisible = false;
    for (Change change : revisions.recordCommand(command)) {
      isVisible |= recordChange(change, command.timeMs(), changes);
    }
    if (isVisible) {
      tableVersion++;
      table = null;
    }
    return changes;
  }

  /** Applies the change and those that it implies, and returns whether nodes see any. */
  private boolean recordChange(Change change, long timeMs, List<Change> appliedChanges) {
    boolean isVisible = changesCatalog(change);
    if (isVisible) {
      catalogVersion = tableVersion + 1;
    }
    isVisible |= applyChange(change, tableVersion + 1, timeMs);
    appliedChanges.add(change);
    if (change instanceof Change.FinalizeUpgrade upgrade) {
      UpgradeInitializer.initializeState(
          this, upgrade, implied -> recordChange(implied, timeMs, appliedChanges));
    }
    return isVisible;
  }

  private boolean changesCatalog(Change change) {
    return switch (change) {
      case Change.PutNode(NodeRecord node) -> {
        NodeRecord previous = findNode(node.getIdentity().nodeId());
        yield previous == null
            || (node.joining() && !previous.joining())
            || !previous.createCatalogEntry().equals(node.createCatalogEntry());
      }
      case Change.PutLog put -> {
        int logId = put.log().chain().logId();
        yield !hasLog(logId) || !getLog(logId).dataLosses().equals(put.log().dataLosses());
      }
      case Change.PutTopic _, Change.DeleteTopic _, Change.UnlistTopic _, Change.PutSettings _ ->
          true;
      case Change.FinalizeUpgrade _ -> true;
      default -> false;
    };
  }

  /** Returns whether nodes see the change. */
  private boolean applyChange(Change change, long version, long timeMs) {
    switch (change) {
      case Change.PutSettings put -> settings = put.settings();
      case Change.PutGateways put ->
          gateways = new Versioned<>(new GatewayList(put.gateways()), version);
      case Change.FinalizeUpgrade upgrade ->
          clusterVersion = Math.max(clusterVersion, upgrade.version());
      case Change.SkipTableVersions skip -> {
        tableVersion = Math.max(tableVersion, skip.version());
        lineage =
            new Lineage(
                skip.inheritedLeadershipIds().stream()
                    .map(leadershipId -> new TableStamp(tableVersion, leadershipId))
                    .toList());
      }
      case Change.StartLeadership(long leadershipId) ->
          lineage = lineage.addLeaderships(List.of(new TableStamp(version, leadershipId)));
      case Change.RecordAdminChange(AdminChange adminChange) -> {
        // Earlier changes of this command may have taken revisions for outdated previews.
        addAdminChange(
            new AdminChange(
                Math.max(adminChange.revision(), getAdminRevision() + 1),
                adminChange.timeMs(),
                adminChange.requestId(),
                adminChange.credentialId(),
                adminChange.subject(),
                adminChange.request(),
                adminChange.effects()));
        return false;
      }
      case Change.DeleteTopic(TopicDescriptor topic) -> {
        deleteTopic(topic);
        reservedTopicNames.put(topic.name(), version);
      }
      case Change.ReleaseTopicNames release -> {
        reservedTopicNames
            .values()
            .removeIf(deletionVersion -> deletionVersion <= release.version());
        return false;
      }
      case Change.UnlistTopic(String name) -> topics.remove(name);
      case Change.PutNode(NodeRecord node) ->
          nodes.put(node.getIdentity().nodeId(), new Versioned<>(node, version));
      case Change.PutTopic(TopicDescriptor topic) -> putTopic(topic, version);
      case Change.PutLog put -> {
        return putLog(put, version, timeMs);
      }
      case Change.ResetCommitOffset reset -> {
        commitOffsets.put(reset.logId(), reset.commitOffset());
        return false;
      }
    }
    return true;
  }

  private void addAdminChange(AdminChange change) {
    adminChanges.add(change);
    if (adminChanges.size() > MAX_ADMIN_CHANGES) {
      adminChanges.removeFirst();
    }
  }

  /** Takes a revision, so that the one that the preview printed confirms no later loss. */
  private void expireLossPreview(LogRecord log, String reason, long timeMs) {
    var preview = new AdminRequest.AcceptDataLoss(log.topic(), log.index(), 0, 0, true);
    addAdminChange(
        new AdminChange(
            getNextAdminRevision(),
            timeMs,
            0,
            "",
            AdminJson.formatSubject(preview),
            AdminJson.encodeJson(preview),
            List.of(
                "Log %s %s, so this preview is outdated.".formatted(log.formatName(), reason))));
  }

  private void deleteTopic(TopicDescriptor topic) {
    topics.values().removeIf(listed -> listed.value().topicId() == topic.topicId());
    deletedTopics.put(topic.logIds().getFirst(), topic);
    topic.logIds().forEach(logs::remove);
    topic.logIds().forEach(logsById::remove);
    topic.logIds().forEach(commitOffsets::remove);
  }

  private void putTopic(TopicDescriptor topic, long version) {
    TopicDescriptor identified =
        topic.topicId() != 0 ? topic : topic.withTopicId(deriveTopicId(topic.logIds().getFirst()));
    topics.put(topic.name(), new Versioned<>(identified, version));
  }

  /**
   * Returns the id, equal on all controllers, of a topic that release 1.0.0 created without one.
   */
  public long deriveTopicId(int firstLogId) {
    return TopicDescriptor.createTopicId(settings.clusterId() + ((long) firstLogId << 32));
  }

  private boolean putLog(Change.PutLog put, long version, long timeMs) {
    LogRecord log = put.log();
    int logId = log.chain().logId();
    if (!hasLog(logId)) {
      storeLog(new Versioned<>(log, version));
      return true;
    }
    Versioned<LogRecord> previous = getVersionedLog(logId);
    boolean isVisible = !previous.value().chain().equals(log.chain());
    storeLog(new Versioned<>(log, isVisible ? version : previous.version()));
    if (put.cause() != null) {
      history.recordReconfiguration(previous.value(), log, put.cause(), timeMs);
    }
    if (log.hasRunSinceLossPreview() && !previous.value().hasRunSinceLossPreview()) {
      expireLossPreview(log, "has recovered", timeMs);
    } else if (previous.value().isBeforeLossPreview(log.lossPreviewPosition())) {
      expireLossPreview(log, "would now resume from an earlier position", timeMs);
    }
    return isVisible;
  }

  public TableSnapshot getTable() {
    if (table == null) {
      if (catalog == null || catalog.version() != catalogVersion) {
        catalog = new Versioned<>(createCatalog(), catalogVersion);
      }
      table =
          new TableSnapshot(
              tableVersion,
              lineage,
              settings,
              nodes.values(),
              topics.values(),
              logs.values(),
              catalog,
              gateways);
    }
    return table;
  }

  public Catalog createCatalog() {
    var losses = new ArrayList<Catalog.AcceptedLoss>();
    logs.forEach(
        (logId, log) ->
            log.value()
                .dataLosses()
                .forEach(
                    loss ->
                        losses.add(
                            new Catalog.AcceptedLoss(
                                logId,
                                loss.epoch(),
                                loss.resumePosition(),
                                loss.ranges(),
                                loss.gapEndOffset(),
                                loss.resumesAtArchiveEnd()))));
    return new Catalog(
        settings.restore().topicGeneration(),
        getNextLogId(),
        getTopics(),
        List.copyOf(deletedTopics.values()),
        getNodes().stream().map(NodeRecord::createCatalogEntry).toList(),
        losses,
        settings.clusterId(),
        settings.restore().baseEpoch(),
        ClusterVersion.encodeField(clusterVersion),
        settings.quotas(),
        settings.restore().minFirstOffset(),
        clusterVersion >= ClusterVersion.RELEASE_1_3 ? listLostDisks() : List.of(),
        clusterVersion >= ClusterVersion.RELEASE_1_3 ? settings.siteOutageWaitMs() : null,
        clusterVersion >= ClusterVersion.RELEASE_1_3 ? listEligibleNodes() : List.of());
  }

  private List<Catalog.EligibleNodes> listEligibleNodes() {
    var indexesByNodeId = new HashMap<String, Integer>();
    nodes.keySet().forEach(nodeId -> indexesByNodeId.put(nodeId, indexesByNodeId.size()));
    return getLogs().stream()
        .map(
            log ->
                new Catalog.EligibleNodes(
                    log.chain().logId(),
                    log.listEligibleIds().stream()
                        .map(indexesByNodeId::get)
                        .filter(Objects::nonNull)
                        .toList()))
        .toList();
  }

  private List<Catalog.LostDisks> listLostDisks() {
    var lostDisks = new ArrayList<Catalog.LostDisks>();
    for (LogRecord log : getLogs()) {
      for (EpochRecord epoch : log.epochs()) {
        int diskCount = (int) epoch.members().stream().filter(this::isDirectoryUnlisted).count();
        if (diskCount > 0) {
          lostDisks.add(new Catalog.LostDisks(log.chain().logId(), epoch.epoch(), diskCount));
        }
      }
    }
    return lostDisks;
  }

  private boolean isDirectoryUnlisted(NodeIdentity member) {
    NodeRecord node = findNode(member.nodeId());
    return node == null
        || node.presence() == NodeRecord.Presence.REMOVED
        || !EpochRecord.isSameStorage(node.getIdentity(), member);
  }

  public long countExpectedNodes() {
    return getNodes().stream()
        .filter(node -> node.presence() == NodeRecord.Presence.EXPECTED)
        .count();
  }

  /**
   * Returns a value that changes at the end of each halt and at each accepted loss of the log's
   * end. Under one value, no offset of the log has two entries, even in a restored copy of the
   * cluster.
   */
  public long getHistoryId(int logId) {
    long lossEpoch =
        getLog(logId).dataLosses().stream()
            .filter(loss -> loss.ranges().isEmpty())
            .mapToLong(DataLoss::epoch)
            .reduce(0, Math::max);
    return settings.restore().historyId() ^ lossEpoch;
  }

  public Lineage getLineage() {
    return lineage;
  }

  /** Returns the last cluster time at which the cluster is known to have run, or 0. */
  public long getRecordedTimeMs() {
    return recordedTimeMs;
  }

  /** Returns whether logs may have run for any duration after {@link #getRecordedTimeMs}. */
  public boolean isRecordedTimeOutdated() {
    return recordedTimeOutdated;
  }

  /** Returns the retained changes by operators, oldest first. */
  public List<AdminChange> getAdminChanges() {
    return List.copyOf(adminChanges);
  }

  /** Returns the revision of the last change by an operator, or 1 before the first. */
  public long getAdminRevision() {
    return adminChanges.isEmpty() ? 1 : adminChanges.getLast().revision();
  }

  public long getNextAdminRevision() {
    return Math.max(getAdminRevision() + 1, settings.restore().minAdminRevision());
  }

  /** Returns whether this table has had {@code revision}, and retains all later changes. */
  public boolean hasAdminRevision(long revision) {
    return (revision == 1 && adminChanges.size() < MAX_ADMIN_CHANGES)
        || adminChanges.stream().anyMatch(change -> change.revision() == revision);
  }

  public long getRevision() {
    return revisions.getRevision();
  }

  public long getTableVersion() {
    return tableVersion;
  }

  /** Returns the committed {@link ClusterVersion}. */
  public int getClusterVersion() {
    return clusterVersion;
  }

  /** Returns the cluster version after {@code changes}, in whose format they are written. */
  public int computeClusterVersion(List<Change> changes) {
    return changes.stream()
        .mapToInt(
            change -> change instanceof Change.FinalizeUpgrade upgrade ? upgrade.version() : 0)
        .reduce(clusterVersion, Math::max);
  }

  public List<GatewayDescriptor> getGateways() {
    return gateways == null ? List.of() : gateways.value().gateways();
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  public @Nullable NodeRecord findNode(String nodeId) {
    var node = nodes.get(nodeId);
    return node == null ? null : node.value();
  }

  /** Returns the table version at which the node's record last changed. */
  public long getNodeVersion(String nodeId) {
    return Objects.requireNonNull(nodes.get(nodeId)).version();
  }

  public Map<String, Long> getReservedTopicNames() {
    return Collections.unmodifiableMap(reservedTopicNames);
  }

  /** Returns all nodes in order of id, removed ones included. */
  public List<NodeRecord> getNodes() {
    return Versioned.selectValues(nodes.values(), 0);
  }

  public @Nullable TopicDescriptor findTopic(String name) {
    var topic = topics.get(name);
    return topic == null ? null : topic.value();
  }

  public Versioned<TopicDescriptor> getTopicOfLog(LogRecord log) {
    return Objects.requireNonNull(topics.get(log.topic()));
  }

  public List<TopicDescriptor> getTopics() {
    return Versioned.selectValues(topics.values(), 0);
  }

  public int getNextLogId() {
    int lastLogId =
        Math.max(
            logs.isEmpty() ? -1 : logs.lastKey(),
            deletedTopics.isEmpty() ? -1 : deletedTopics.lastEntry().getValue().logIds().getLast());
    return Math.max(lastLogId + 1, settings.restore().minLogId());
  }

  /** Returns a view of the log ids, in ascending order. */
  public Set<Integer> getLogIds() {
    return Collections.unmodifiableSet(logs.keySet());
  }

  public boolean hasLog(int logId) {
    return logsById.containsKey(logId);
  }

  public boolean isLogDeleted(int logId) {
    var tombstone = deletedTopics.floorEntry(logId);
    return tombstone != null && logId <= tombstone.getValue().logIds().getLast();
  }

  private void storeLog(Versioned<LogRecord> log) {
    logs.put(log.value().chain().logId(), log);
    logsById.put(log.value().chain().logId(), log);
  }

  private Versioned<LogRecord> getVersionedLog(int logId) {
    return Objects.requireNonNull(logsById.get(logId), "the log id is unknown or deleted");
  }

  public LogRecord getLog(int logId) {
    return getVersionedLog(logId).value();
  }

  /** Returns the table version at which the log's chain configuration last changed. */
  public long getLogVersion(int logId) {
    return getVersionedLog(logId).version();
  }

  public List<LogRecord> getLogs() {
    return Versioned.selectValues(logs.values(), 0);
  }

  public boolean hasDeletedTopic(String name) {
    return deletedTopics.values().stream().anyMatch(topic -> topic.name().equals(name));
  }

  public long getCommitOffset(int logId) {
    return commitOffsets.getOrDefault(logId, 0L);
  }

  /** Returns the retained reconfigurations with a higher sequence, oldest first. */
  public List<Reconfiguration> getReconfigurations(long afterSequence) {
    return history.listReconfigurations(afterSequence);
  }

  public long getCommandCount() {
    return commandCount;
  }

  public long getReconfigurationCount() {
    return history.getReconfigurationCount();
  }

  public long getRemovalCount() {
    return history.getRemovalCount();
  }
}
