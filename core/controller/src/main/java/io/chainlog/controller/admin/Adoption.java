package io.chainlog.controller.admin;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.LogEditor;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.RestoreRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rebuilds a stale table from the nodes' polls. One instance plans one adoption. */
final class Adoption {
  /**
   * A node that is lost or unknown may return with a higher version or epoch than any that polls.
   * Its replicas must then rank below those that have committed entries since.
   */
  private static final long SKIPPED_NUMBER_COUNT = 1_000_000;

  private static final int ADOPTED_CHAIN_LENGTH = 3;
  private static final int ADOPTED_MIN_CHAIN_LENGTH = 2;

  private final ClusterState state;
  private final List<NodeView> nodes;
  private final List<Change> changes = new ArrayList<>();
  private final List<String> effects = new ArrayList<>();

  /** By log id. */
  private final NavigableMap<Integer, List<NodeIdentity>> reporters = new TreeMap<>();

  /** The topics of the newest table that a node has, in order of log id. */
  private final List<TopicDescriptor> knownTopics;

  private long knownEpoch;
  private long knownVersion;

  /** Each of {@code nodes} is live or lost. */
  Adoption(ClusterState state, List<NodeView> nodes) {
    this.state = state;
    this.nodes = nodes;
    knownVersion = state.getTableVersion();
    knownEpoch = state.getSettings().restore().baseEpoch();
    List<Poll> polls =
        nodes.stream()
            .filter(NodeView::isLive)
            .map(node -> Objects.requireNonNull(node.poll()))
            .toList();
    polls.forEach(this::recordPoll);
    knownTopics =
        polls.stream().max(Comparator.comparingLong(Poll::tableVersion)).stream()
            .flatMap(poll -> poll.topics().stream())
            .sorted(Comparator.comparing(topic -> topic.logIds().getFirst()))
            .toList();
  }

  static long getKnownEpoch(ReplicaReport report) {
    return Math.max(report.epoch(), report.durablePosition().epoch());
  }

  private void recordPoll(Poll poll) {
    knownVersion = Math.max(knownVersion, poll.tableVersion());
    for (ReplicaReport report : poll.replicas()) {
      reporters.computeIfAbsent(report.logId(), _ -> new ArrayList<>()).add(poll.node().identity());
      knownEpoch = Math.max(knownEpoch, getKnownEpoch(report));
    }
  }

  /** Registers every polling node, and fences every log above the epochs that they know. */
  AdminOutcome planAdoption(long restoreId, long wallClockMs, boolean preview) {
    // The table may also have lost an earlier adoption, so a counter alone could repeat a value.
    long topicGeneration =
        Math.max(state.getSettings().restore().topicGeneration() + 1, wallClockMs);
    var restore =
        new RestoreRecord(restoreId, "", topicGeneration, knownEpoch + SKIPPED_NUMBER_COUNT);
    changes.add(new Change.SkipTableVersions(knownVersion + SKIPPED_NUMBER_COUNT));
    changes.add(new Change.PutSettings(state.getSettings().withRestore(restore)));
    registerNodes();
    state.getTopics().forEach(this::disableRetention);
    var cause =
        new Change.Cause(
            Reconfiguration.Kind.FENCE, List.of(), "an operator adopted the nodes' state");
    state.getLogs().forEach(log -> fenceLog(log, cause));
    addUnknownTopics();
    return AdminOutcome.createResult(preview, changes, effects);
  }

  private void registerNodes() {
    effects.add(
        "Every log recovers from its longest replica on the nodes %s."
            .formatted(nodes.stream().filter(NodeView::isLive).map(NodeView::getId).toList()));
    for (NodeView node : nodes) {
      if (node.isLive()) {
        changes.add(new Change.PutNode(node.node()));
      } else {
        effects.add(
            "Node %s was declared lost. Entries that only lost nodes hold are given up."
                .formatted(node.getId()));
      }
    }
  }

  /** One of the lost decisions may have raised a limit, and a trim cannot be undone. */
  private void disableRetention(TopicDescriptor topic) {
    if (topic.retentionBytes() > 0 || topic.retentionMs() > 0) {
      changes.add(new Change.PutTopic(topic.withRetention(0, 0)));
      effects.add(
          "Topic %s keeps all entries until its retention is set again. It had retention_bytes=%d and retention_ms=%d, which may be outdated."
              .formatted(topic.name(), topic.retentionBytes(), topic.retentionMs()));
    }
  }

  /** Log ids are consecutive, so the topics that the table lacks follow its last log. */
  private void addUnknownTopics() {
    int nextLogId = state.getLogCount();
    for (TopicDescriptor topic : knownTopics) {
      if (topic.logIds().getFirst() == nextLogId && state.findTopic(topic.name()) == null) {
        effects.add("Topic %s is taken from the nodes' tables.".formatted(topic.name()));
        addTopic(topic);
        nextLogId += topic.logIds().size();
      }
    }
    if (!reporters.isEmpty() && reporters.lastKey() >= nextLogId) {
      List<Integer> logIds = IntStream.rangeClosed(nextLogId, reporters.lastKey()).boxed().toList();
      String name = "adopted-" + nextLogId;
      effects.add(
          "%d logs whose topics no running process knows become topic %s."
              .formatted(logIds.size(), name));
      addTopic(
          new TopicDescriptor(
              name,
              state.deriveTopicId(nextLogId),
              logIds,
              ADOPTED_CHAIN_LENGTH,
              ADOPTED_MIN_CHAIN_LENGTH,
              0,
              0));
    }
  }

  private void addTopic(TopicDescriptor topic) {
    changes.add(new Change.PutTopic(topic));
    disableRetention(topic);
    List<NodeIdentity> liveNodes =
        nodes.stream().filter(NodeView::isLive).map(NodeView::getIdentity).toList();
    for (int logId : topic.logIds()) {
      NodeIdentity owner = reporters.getOrDefault(logId, liveNodes).getFirst();
      int index = logId - topic.logIds().getFirst();
      fenceLog(LogRecord.createLog(topic.name(), index, logId, 1, List.of(owner)), null);
    }
  }

  private void fenceLog(LogRecord log, Change.@Nullable Cause cause) {
    int logId = log.chain().logId();
    LogEditor editor = log.editLog();
    editor.fenceUnknownEpochs(
        knownEpoch + SKIPPED_NUMBER_COUNT, reporters.getOrDefault(logId, List.of()));
    changes.add(new Change.PutLog(editor.buildLog(), cause));
  }
}
