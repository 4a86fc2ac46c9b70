package io.chainlog.controller.state;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.Reconfiguration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicated state of the controllers. It changes only in {@link #applyCommand}. */
public final class ClusterState {
  private static final int MAX_RECONFIGURATIONS = 2000;

  private final SortedMap<String, Versioned<NodeRecord>> nodes = new TreeMap<>();
  private final SortedMap<String, Versioned<TopicDescriptor>> topics = new TreeMap<>();

  /** By log id. Ids are consecutive from 0, and no log is ever deleted. */
  private final List<Versioned<LogRecord>> logs = new ArrayList<>();

  private final SortedMap<Integer, Long> commitOffsets = new TreeMap<>();
  private final Deque<Reconfiguration> reconfigurations = new ArrayDeque<>();

  /** Null until it is needed for the present table version. */
  private @Nullable TableSnapshot table;

  private ClusterSettings settings = new ClusterSettings(0, List.of(), 0, RestoreRecord.NONE);

  /** Increases with each command whose changes were applied. */
  private long revision;

  /** Increases with each command that changed what nodes see. */
  private long tableVersion;

  private long commandCount;
  private long reconfigurationCount;
  private long removalCount;

  public static ClusterState restoreState(Snapshot snapshot) {
    var state = new ClusterState();
    state.revision = snapshot.revision();
    state.tableVersion = snapshot.tableVersion();
    state.commandCount = snapshot.commandCount();
    state.reconfigurationCount = snapshot.reconfigurationCount();
    state.removalCount = snapshot.removalCount();
    state.settings = snapshot.settings();
    snapshot.nodes().forEach(node -> state.nodes.put(node.value().getIdentity().nodeId(), node));
    snapshot.topics().forEach(topic -> state.putTopic(topic.value(), topic.version()));
    state.logs.addAll(snapshot.logs());
    state.commitOffsets.putAll(snapshot.commitOffsets());
    state.reconfigurations.addAll(snapshot.reconfigurations());
    return state;
  }

  public Snapshot createSnapshot() {
    return new Snapshot(
        revision,
        tableVersion,
        commandCount,
        reconfigurationCount,
        removalCount,
        settings,
        List.copyOf(nodes.values()),
        List.copyOf(topics.values()),
        List.copyOf(logs),
        new TreeMap<>(commitOffsets),
        List.copyOf(reconfigurations));
  }

  /** Applies a committed command, and returns whether it had changes and they applied. */
  public boolean applyCommand(Command command) {
    commandCount++;
    for (var commit : command.commitOffsets()) {
      if (commit.logId() < logs.size()
          && getLog(commit.logId()).chain().epoch() == commit.epoch()) {
        commitOffsets.merge(commit.logId(), commit.offset(), Math::max);
      }
    }
    if (command.changes().isEmpty() || command.baseRevision() != revision) {
      return false;
    }
    revision++;
    boolean isVisible = false;
    for (Change change : command.changes()) {
      isVisible |= applyChange(change, tableVersion + 1, command.timeMs());
    }
    if (isVisible) {
      tableVersion++;
      table = null;
    }
    return true;
  }

  /** Returns whether nodes see the change. */
  private boolean applyChange(Change change, long version, long timeMs) {
    switch (change) {
      case Change.PutSettings put -> settings = put.settings();
      case Change.SkipTableVersions skip -> tableVersion = Math.max(tableVersion, skip.version());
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
    if (logId == logs.size()) {
      logs.add(new Versioned<>(log, version));
      return true;
    }
    Versioned<LogRecord> previous = logs.get(logId);
    boolean isVisible = !previous.value().chain().equals(log.chain());
    logs.set(logId, new Versioned<>(log, isVisible ? version : previous.version()));
    if (put.cause() != null) {
      recordReconfiguration(previous.value(), log, put.cause(), timeMs);
    }
    return isVisible;
  }

  private void recordReconfiguration(
      LogRecord previous, LogRecord log, Change.Cause cause, long timeMs) {
    List<String> removed = log.isFenced() ? cause.failedNodes() : subtractMembers(previous, log);
    if (cause.kind() == Reconfiguration.Kind.FAILURE) {
      removalCount += removed.size();
    }
    reconfigurations.add(
        new Reconfiguration(
            ++reconfigurationCount,
            timeMs,
            log.topic(),
            log.index(),
            log.chain().epoch(),
            cause.kind(),
            log.getMemberIds(),
            removed,
            previous.isFenced() ? log.getMemberIds() : subtractMembers(log, previous),
            cause.reason()));
    if (reconfigurations.size() > MAX_RECONFIGURATIONS) {
      reconfigurations.removeFirst();
    }
  }

  private static List<String> subtractMembers(LogRecord minuend, LogRecord subtrahend) {
    return minuend.getMemberIdentities().stream()
        .filter(identity -> subtrahend.chain().findMemberIndex(identity) < 0)
        .map(NodeIdentity::nodeId)
        .toList();
  }

  public TableSnapshot getTable() {
    if (table == null) {
      table = new TableSnapshot(tableVersion, settings, nodes.values(), topics.values(), logs);
    }
    return table;
  }

  public long getRevision() {
    return revision;
  }

  public long getTableVersion() {
    return tableVersion;
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  public @Nullable NodeRecord findNode(String nodeId) {
    var node = nodes.get(nodeId);
    return node == null ? null : node.value();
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

  public int getLogCount() {
    return logs.size();
  }

  public LogRecord getLog(int logId) {
    return logs.get(logId).value();
  }

  /** Returns the table version at which the log's chain configuration last changed. */
  public long getLogVersion(int logId) {
    return logs.get(logId).version();
  }

  public List<LogRecord> getLogs() {
    return Versioned.selectValues(logs, 0);
  }

  public long getCommitOffset(int logId) {
    return commitOffsets.getOrDefault(logId, 0L);
  }

  /** Returns the retained reconfigurations with a higher sequence, oldest first. */
  public List<Reconfiguration> getReconfigurations(long afterSequence) {
    return reconfigurations.stream().filter(event -> event.sequence() > afterSequence).toList();
  }

  public long getCommandCount() {
    return commandCount;
  }

  public long getReconfigurationCount() {
    return reconfigurationCount;
  }

  public long getRemovalCount() {
    return removalCount;
  }
}
