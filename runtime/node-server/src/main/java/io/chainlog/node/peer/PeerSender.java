package io.chainlog.node.peer;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.peer.PeerHandshake.Purpose;
import io.chainlog.http.monitoring.MetricSet;
import io.chainlog.node.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The outgoing connections to other nodes. Its methods run on the core loop. */
public final class PeerSender {
  private static final long SOFT_LIMIT_BYTES = 4 << 20;

  private final NodeRuntime runtime;
  private final ReplicationChannels channels;

  /** By node id. A chain may still list a dead process while another lists its successor. */
  private final Map<String, List<PeerLink>> links = new HashMap<>();

  private final List<PeerLink> dirtyLinks = new ArrayList<>();

  /** Each value has one element. */
  private final Map<Class<?>, long[]> messageCounts = new HashMap<>();

  private long writeCount;

  /** Confined to the copy loop. */
  private final Map<NodeIdentity, PeerLink> copyLinks = new HashMap<>();

  public PeerSender(NodeRuntime runtime, ReplicationChannels channels) {
    this.runtime = runtime;
    this.channels = channels;
  }

  public void sendMessage(NodeDescriptor target, Purpose purpose, PeerMessage message) {
    messageCounts.computeIfAbsent(message.getClass(), _ -> new long[1])[0]++;
    if (purpose == Purpose.COPY) {
      runtime.copyLoop().execute(() -> sendCopyMessage(target, message));
      return;
    }
    PeerLink link = getLink(target, purpose);
    link.queueMessage(message);
    if (!link.dirty) {
      link.dirty = true;
      dirtyLinks.add(link);
    }
  }

  public boolean isWritable(NodeIdentity target, Purpose purpose) {
    PeerLink link = findLink(target, purpose);
    return link == null || link.getQueuedBytes() < SOFT_LIMIT_BYTES;
  }

  public long getBacklogNanos(Predicate<String> isMember) {
    return links.values().stream()
        .flatMap(List::stream)
        .filter(link -> link.getBacklogNanos() > 0 && isMember.test(link.getTarget().nodeId()))
        .mapToLong(PeerLink::getBacklogNanos)
        .max()
        .orElse(0);
  }

  /** Writes to each peer what this iteration of the loop has queued for it. */
  public void flushMessages() {
    for (PeerLink link : dirtyLinks) {
      link.dirty = false;
      link.flushFrames();
    }
    writeCount += dirtyLinks.size();
    dirtyLinks.clear();
  }

  public void addMetrics(MetricSet metrics) {
    messageCounts.forEach(
        (type, count) ->
            metrics.addCounter(
                "node_peer_messages",
                "Messages sent to other nodes.",
                count[0],
                "type",
                type.getSimpleName()));
    metrics.addCounter("node_peer_writes", "Writes to other nodes, except for copies.", writeCount);
  }

  private @Nullable PeerLink findLink(NodeIdentity target, Purpose purpose) {
    for (PeerLink link : links.getOrDefault(target.nodeId(), List.of())) {
      if (link.getPurpose() == purpose && link.getTarget().equals(target)) {
        return link;
      }
    }
    return null;
  }

  private PeerLink getLink(NodeDescriptor target, Purpose purpose) {
    PeerLink existing = findLink(target.identity(), purpose);
    if (existing != null) {
      return existing;
    }
    List<PeerLink> nodeLinks =
        links.computeIfAbsent(target.identity().nodeId(), _ -> new ArrayList<>());
    nodeLinks.removeIf(
        link -> link.isDisconnected() && !link.dirty && link.getPurpose() == purpose);
    var link =
        new PeerLink(
            runtime,
            target,
            purpose,
            purpose == Purpose.REPLICATION ? channels::reportDisconnect : _ -> {},
            channels);
    nodeLinks.add(link);
    return link;
  }

  /** A fetch has its own timeout, which also paces its reconnects, so no failure is reported. */
  private void sendCopyMessage(NodeDescriptor target, PeerMessage message) {
    PeerLink link =
        copyLinks.computeIfAbsent(
            target.identity(),
            _ -> new PeerLink(runtime, target, Purpose.COPY, copyLinks::remove, channels));
    link.queueMessage(message);
    link.flushFrames();
  }
}
