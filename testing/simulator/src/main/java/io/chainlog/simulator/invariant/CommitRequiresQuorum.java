package io.chainlog.simulator.invariant;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.simulator.runtime.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * P5: an entry commits only after every member of a chain with enough members and sites has synced
 * it and that chain's marker, and only if it was first sent within 3 s of a controller majority.
 */
final class CommitRequiresQuorum extends Invariant {
  /** The head's 3 s limit on a clock that is 1% slow. */
  private static final long MAX_ADMISSION_NANOS = EventLoop.convertMillis(3_031);

  private record SyncKey(NodeIdentity identity, int logId, long epoch) {}

  private record AppendKey(int logId, RequestKey key) {}

  private final EventLoop loop;
  private final Map<SyncKey, Long> durableOffsets = new HashMap<>();
  private final Map<AppendKey, Long> firstSendNanos = new HashMap<>();
  private final Map<Integer, Integer> minChainLengthsByLogId = new HashMap<>();
  private final Set<Integer> requestedMinimums = new HashSet<>();

  /** Where the machines are, whatever the controllers have recorded. */
  private final Map<String, String> sitesByNodeId = new HashMap<>();

  /** The highest published value, so that only a lower minimum chain length can lower it. */
  private final Map<Integer, Integer> minSitesByLogId = new HashMap<>();

  /** Applies to logs that are created later. */
  private int minChainLength;

  private long lastMajorityNanos;

  CommitRequiresQuorum(EventLoop loop, int minChainLength) {
    super("P5");
    this.loop = loop;
    this.minChainLength = minChainLength;
  }

  void setMinChainLength(int value) {
    minChainLength = value;
  }

  void recordLog(int logId) {
    minChainLengthsByLogId.putIfAbsent(logId, minChainLength);
  }

  void recordSite(String nodeId, String site) {
    sitesByNodeId.put(nodeId, site);
  }

  void recordRequestedMinimum(int value) {
    requestedMinimums.add(value);
  }

  /** A lower minimum counts once an operator has requested it and a leader has published it. */
  void recordTopic(TopicDescriptor topic) {
    topic.logIds().forEach(logId -> minSitesByLogId.merge(logId, topic.minSites(), Math::max));
    if (requestedMinimums.contains(topic.minChainLength())) {
      for (int logId : topic.logIds()) {
        minChainLengthsByLogId.merge(logId, topic.minChainLength(), Math::min);
      }
    }
  }

  void recordControllerMajority() {
    lastMajorityNanos = loop.getNowNanos();
  }

  void recordAppend(int logId, RequestKey key) {
    firstSendNanos.putIfAbsent(new AppendKey(logId, key), loop.getNowNanos());
  }

  void recordDurablePosition(NodeIdentity identity, int logId, LogPosition position) {
    durableOffsets.merge(
        new SyncKey(identity, logId, position.epoch()), position.offset(), Math::max);
  }

  @Override
  void checkFirstCommit(ReferenceLog log, CommittedEntry entry) {
    requireThat(
        log.getConfigurations().stream().anyMatch(chain -> isSyncedByChain(chain, entry)),
        "%s committed before all members of a chain with enough members and sites synced it and that chain's marker",
        entry);
    Long sendNanos = firstSendNanos.get(new AppendKey(entry.logId(), entry.key()));
    requireThat(
        sendNanos != null && sendNanos - MAX_ADMISSION_NANOS <= lastMajorityNanos,
        "%s was first sent at nanos=%s and committed with no controller majority since nanos=%d",
        entry,
        sendNanos,
        lastMajorityNanos);
  }

  private boolean isSyncedByChain(ChainConfiguration chain, CommittedEntry entry) {
    int minLength = minChainLengthsByLogId.getOrDefault(chain.logId(), minChainLength);
    long siteCount =
        chain.members().stream()
            .map(member -> sitesByNodeId.get(member.identity().nodeId()))
            .distinct()
            .count();
    if (chain.epoch() < entry.batch().getEpoch()
        || chain.members().size() < minLength
        || siteCount < Math.min(minLength, minSitesByLogId.getOrDefault(chain.logId(), 0))) {
      return false;
    }
    for (ChainMember member : chain.members()) {
      var key = new SyncKey(member.identity(), chain.logId(), chain.epoch());
      if (durableOffsets.getOrDefault(key, -1L) <= entry.offset()) {
        return false;
      }
    }
    return true;
  }
}
