package io.chainlog.replication.health;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Suspicion;
import io.chainlog.replication.NodeContext;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The failure detector for one other member in one epoch. Silence is counted in this node's ticks
 * and not in elapsed time, so a pause of this node, or of all nodes, is evidence against nobody.
 */
public final class MemberMonitor {
  /** Allows for a member that learns of the epoch later. */
  private static final int NEW_EPOCH_GRACE_TICKS = 6;

  /** Allows for a new connection and its TLS handshake. */
  private static final int NEW_PEER_GRACE_TICKS = 60;

  private final NodeContext node;
  private final NodeIdentity member;
  private int silentTickCount;
  private boolean diskStalled;
  private Suspicion.@Nullable Reason reason;

  public MemberMonitor(NodeContext node, NodeIdentity member) {
    this.node = node;
    this.member = member;
    this.silentTickCount =
        node.getHealth().hasRecentContact(member) ? -NEW_EPOCH_GRACE_TICKS : -NEW_PEER_GRACE_TICKS;
  }

  public void handleTick() {
    silentTickCount++;
    updateSuspicion();
  }

  /** Only a reply ends silence, because it shows that both directions work. */
  public void handleHeartbeatReply() {
    silentTickCount = 0;
    updateSuspicion();
  }

  public void handleSyncDelay(int syncDelayMs) {
    diskStalled =
        node.getHealth()
            .isPeerDiskStalled(
                TimeUnit.MILLISECONDS.toNanos(syncDelayMs), node.getStore().getSyncDelayNanos());
    updateSuspicion();
  }

  /** Reports new evidence to the controller at once. */
  public void updateSuspicion() {
    Suspicion.Reason previousReason = reason;
    if (node.getHealth().isDisconnected(member)) {
      reason = Suspicion.Reason.DISCONNECTED;
    } else if ((silentTickCount - 1) * NodeContext.TICK_NANOS
        >= node.getHealth().getSilenceTimeoutNanos()) {
      reason = Suspicion.Reason.SILENT;
    } else {
      reason = diskStalled ? Suspicion.Reason.DISK_STALLED : null;
    }
    if (reason != previousReason) {
      node.requestUrgentPoll();
    }
  }

  public @Nullable Suspicion findSuspicion() {
    return reason == null ? null : new Suspicion(member.nodeId(), reason);
  }
}
