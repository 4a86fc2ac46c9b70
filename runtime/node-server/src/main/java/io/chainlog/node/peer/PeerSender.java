package io.chainlog.node.peer;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.node.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The outgoing connections to other nodes. Its methods run on the core loop. */
public final class PeerSender {
  private static final long SOFT_LIMIT_BYTES = 4 << 20;

  private final NodeRuntime runtime;
  private final Consumer<NodeIdentity> disconnectHandler;

  /** By node id. A chain may still list a dead process while another lists its successor. */
  private final Map<String, List<PeerLink>> links = new HashMap<>();

  private final List<PeerLink> dirtyLinks = new ArrayList<>();

  /** Confined to the copy loop. */
  private final Map<NodeIdentity, PeerLink> copyLinks = new HashMap<>();

  public PeerSender(NodeRuntime runtime, Consumer<NodeIdentity> disconnectHandler) {
    this.runtime = runtime;
    this.disconnectHandler =
        identity -> runtime.coreLoop().runGuarded(() -> disconnectHandler.accept(identity));
  }

  public void sendMessage(NodeDescriptor target, PeerMessage message) {
    if (message instanceof PeerMessage.CopyMessage) {
      runtime.copyLoop().execute(() -> sendCopyMessage(target, message));
      return;
    }
    PeerLink link = getLink(target);
    link.queueMessage(message);
    if (!link.dirty) {
      link.dirty = true;
      dirtyLinks.add(link);
    }
  }

  public boolean isWritable(NodeIdentity target) {
    for (PeerLink link : links.getOrDefault(target.nodeId(), List.of())) {
      if (link.getTarget().equals(target) && link.getQueuedBytes() >= SOFT_LIMIT_BYTES) {
        return false;
      }
    }
    return true;
  }

  public long getBacklogNanos() {
    return links.values().stream()
        .flatMap(List::stream)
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
    dirtyLinks.clear();
  }

  private PeerLink getLink(NodeDescriptor target) {
    List<PeerLink> nodeLinks =
        links.computeIfAbsent(target.identity().nodeId(), _ -> new ArrayList<>());
    for (PeerLink link : nodeLinks) {
      if (link.getTarget().equals(target.identity())) {
        return link;
      }
    }
    nodeLinks.removeIf(link -> link.isDisconnected() && !link.dirty);
    var link = new PeerLink(runtime, target, false, disconnectHandler);
    nodeLinks.add(link);
    return link;
  }

  /** A fetch has its own timeout, which also paces its reconnects, so no failure is reported. */
  private void sendCopyMessage(NodeDescriptor target, PeerMessage message) {
    PeerLink link =
        copyLinks.computeIfAbsent(
            target.identity(), _ -> new PeerLink(runtime, target, true, copyLinks::remove));
    link.queueMessage(message);
    link.flushFrames();
  }
}
