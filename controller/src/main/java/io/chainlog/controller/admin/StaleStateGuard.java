package io.chainlog.controller.admin;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.controller.planning.Timeouts;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.Command;
import io.chainlog.controller.state.LogEditor;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.NodeRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Halts a leader whose table is older than what a node knows. A deposed leader then only waits to
 * step down. Controllers that were restored from an old log wait for an operator to adopt the
 * nodes' state, because an epoch that they issued twice would lose data.
 */
public final class StaleStateGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(StaleStateGuard.class);

  /** A node that is cut off during an adoption may know a higher version than any that polls. */
  private static final long SKIPPED_VERSION_COUNT = 1_000_000;

  private static final int ADOPTED_CHAIN_LENGTH = 3;
  private static final int ADOPTED_MIN_CHAIN_LENGTH = 2;

  private record TimedPoll(Poll poll, long timeMs) {}

  private final ClusterState state;

  /** The latest poll of each node since the halt. */
  private final SortedMap<String, TimedPoll> polls = new TreeMap<>();

  private String reason = "";
  private long haltTimeMs;

  public StaleStateGuard(ClusterState state) {
    this.state = state;
  }

  public boolean isHalted() {
    return !reason.isEmpty();
  }

  /** Returns why the leader has halted and what ends the halt, or an empty string. */
  public String getReason() {
    return reason;
  }

  public void recordPoll(Poll poll, long nowMs) {
    String nodeId = poll.node().identity().nodeId();
    String newerState = isHalted() ? null : findNewerState(poll);
    if (newerState != null) {
      haltTimeMs = nowMs;
      reason =
          "node %s knows %s; if the controllers were restored from an old log, run: chainlog controller adopt-node-state"
              .formatted(nodeId, newerState);
      LOGGER.error("This leader stops deciding: {}", reason);
    }
    if (isHalted()) {
      polls.put(nodeId, new TimedPoll(poll, nowMs));
    }
  }

  private @Nullable String findNewerState(Poll poll) {
    if (poll.tableVersion() > state.getTableVersion()) {
      return "table version %d, but the leader has %d"
          .formatted(poll.tableVersion(), state.getTableVersion());
    }
    for (ReplicaReport report : poll.replicas()) {
      int logId = report.logId();
      if (logId < 0 || logId >= state.getLogCount()) {
        return "log id %d, but the leader has %d logs".formatted(logId, state.getLogCount());
      }
      LogRecord log = state.getLog(logId);
      if (getKnownEpoch(report) > log.chain().epoch()) {
        return "epoch %d of log %s, but the leader has %d"
            .formatted(getKnownEpoch(report), log.formatName(), log.chain().epoch());
      }
    }
    return null;
  }

  /** Ends the halt if the applied {@code command} is an adoption, and returns whether it is. */
  public boolean resumeAfter(Command command) {
    if (!(command.changes().getFirst() instanceof Change.SkipTableVersions)) {
      return false;
    }
    reason = "";
    polls.clear();
    return true;
  }

  /** Registers every polling node, and fences every log above the epochs that they know. */
  public AdminOutcome planAdoption(boolean preview, long nowMs) {
    polls.values().removeIf(timed -> nowMs - timed.timeMs() > Timeouts.UNREACHABLE_MS);
    if (nowMs - haltTimeMs < Timeouts.UNREACHABLE_MS) {
      return AdminOutcome.createAnswer(
          new AdminResponse.Failure(
              AdminResponse.Code.UNAVAILABLE, "not all nodes have polled yet"));
    }
    List<Poll> livePolls = polls.values().stream().map(TimedPoll::poll).toList();
    var changes = new ArrayList<Change>();
    var effects = new ArrayList<String>();
    long version = livePolls.stream().mapToLong(Poll::tableVersion).max().orElse(0);
    changes.add(new Change.SkipTableVersions(version + SKIPPED_VERSION_COUNT));
    effects.add(
        "Every log recovers from its longest replica on the nodes %s.".formatted(polls.keySet()));
    for (NodeRecord node : state.getNodes()) {
      String nodeId = node.getIdentity().nodeId();
      if (!polls.containsKey(nodeId) && node.presence() == NodeRecord.Presence.EXPECTED) {
        effects.add(
            "Node %s does not poll. Entries that only such nodes hold are lost.".formatted(nodeId));
      }
    }
    var reporters = new TreeMap<Integer, List<NodeIdentity>>();
    var knownEpochs = new HashMap<Integer, Long>();
    for (Poll poll : livePolls) {
      NodeRecord node = state.findNode(poll.node().identity().nodeId());
      changes.add(
          new Change.PutNode(
              node == null
                  ? NodeRecord.createNode(poll.node())
                  : node.registerProcess(poll.node())));
      for (ReplicaReport report : poll.replicas()) {
        reporters
            .computeIfAbsent(report.logId(), _ -> new ArrayList<>())
            .add(poll.node().identity());
        knownEpochs.merge(report.logId(), getKnownEpoch(report), Math::max);
      }
    }
    var logs = new ArrayList<>(state.getLogs());
    if (!reporters.isEmpty() && reporters.lastKey() >= logs.size()) {
      TopicDescriptor topic = createTopic(logs.size(), reporters.lastKey());
      changes.add(new Change.PutTopic(topic));
      effects.add(
          "%d logs of topics that the controllers do not know become topic %s."
              .formatted(topic.logIds().size(), topic.name()));
      for (int logId : topic.logIds()) {
        var owner =
            List.of(reporters.getOrDefault(logId, reporters.lastEntry().getValue()).getFirst());
        logs.add(LogRecord.createLog(topic.name(), logId - state.getLogCount(), logId, owner));
      }
    }
    var cause =
        new Change.Cause(
            Reconfiguration.Kind.FENCE, List.of(), "an operator adopted the nodes' state");
    for (LogRecord log : logs) {
      int logId = log.chain().logId();
      LogEditor editor = log.editLog();
      editor.fenceUnknownEpochs(
          knownEpochs.getOrDefault(logId, 0L), reporters.getOrDefault(logId, List.of()));
      changes.add(new Change.PutLog(editor.buildLog(), logId < state.getLogCount() ? cause : null));
    }
    return AdminOutcome.createResult(preview, changes, effects);
  }

  private static TopicDescriptor createTopic(int firstLogId, int lastLogId) {
    return new TopicDescriptor(
        "adopted-" + firstLogId,
        IntStream.rangeClosed(firstLogId, lastLogId).boxed().toList(),
        ADOPTED_CHAIN_LENGTH,
        ADOPTED_MIN_CHAIN_LENGTH,
        0,
        0);
  }

  private static long getKnownEpoch(ReplicaReport report) {
    return Math.max(report.epoch(), report.durablePosition().epoch());
  }
}
