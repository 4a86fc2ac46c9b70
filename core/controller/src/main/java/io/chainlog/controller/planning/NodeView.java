package io.chainlog.controller.planning;

import io.chainlog.cluster.NodeDelay;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.PeerNoise;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.Suspicion;
import io.chainlog.controller.state.NodeRecord;
import org.jspecify.annotations.Nullable;

/**
 * A registered node as the leader sees it at one instant.
 *
 * @param poll the latest poll of the registered incarnation, or null if this leader has had none
 * @param disconnected whether the connection of that poll has closed
 * @param timeSinceLastPollMs the time without a poll during which the leader itself was running,
 *     minus the extra delay that an idle node announced
 * @param uptimeMs for how long it has polled this leader without an interruption
 * @param timePending whether the leader has no cluster time for a restarted node
 */
public record NodeView(
    NodeRecord node,
    @Nullable Poll poll,
    boolean disconnected,
    long timeSinceLastPollMs,
    long uptimeMs,
    NodeHealth health,
    boolean timePending) {

  /** The utilization at which a node can no longer work off a backlog in time. */
  static final int SATURATED_PERCENT = 85;

  private static final int STEAL_STEP_PERCENT = 20;

  public NodeIdentity getIdentity() {
    return node.getIdentity();
  }

  public String getId() {
    return getIdentity().nodeId();
  }

  /** Returns the site label, or an empty string. */
  public String getSite() {
    return node.descriptor().site();
  }

  public boolean isLive() {
    return isPolling() && !node.joining();
  }

  /** Returns whether it polls, and will be live once enough nodes have stored its registration. */
  public boolean isJoining() {
    return isPolling() && node.joining();
  }

  public boolean isPolling() {
    return poll != null && !disconnected && timeSinceLastPollMs < Timeouts.LIVE_MS && !isLost();
  }

  /**
   * Returns the age of what {@code poll} says, which {@code timeSinceLastPollMs} understates if
   * idle.
   */
  public long getPollAgeMs() {
    return poll == null ? timeSinceLastPollMs : timeSinceLastPollMs + poll.extraDelayMs();
  }

  public boolean isLost() {
    return node.presence() != NodeRecord.Presence.EXPECTED;
  }

  public boolean isStopping() {
    return poll != null && poll.stopping();
  }

  public boolean isDiskFull() {
    return poll != null && poll.diskFull();
  }

  public boolean isSlow() {
    return health.slow() || health.starved();
  }

  /** Unlike {@link NodeHealth#starved}, it does not depend on the other nodes. */
  public boolean hasHighSteal() {
    return getUtilization().stealPercent() >= NodeUtilization.MIN_STARVED_PERCENT;
  }

  /** Returns its stolen time in steps, so that small differences are ties. */
  int rankSteal() {
    return getUtilization().stealPercent() / STEAL_STEP_PERCENT;
  }

  String formatStarvation() {
    return "delays appends, because its host steals %d%% of its processor time"
        .formatted(getUtilization().stealPercent());
  }

  public String formatSlowness() {
    return "is much slower than its peers: " + getDelay();
  }

  public NodeDelay getDelay() {
    return poll == null ? NodeDelay.UNKNOWN : poll.delay();
  }

  PeerNoise getNoise() {
    return poll == null ? PeerNoise.NONE : poll.noise();
  }

  public NodeUtilization getUtilization() {
    return poll == null ? NodeUtilization.UNKNOWN : poll.utilization();
  }

  /** Returns 1 without a report, so that all nodes are equal below cluster version 4. */
  int getCoreCount() {
    return Math.max(1, getUtilization().coreCount());
  }

  public boolean isSaturated() {
    return getUtilization().computePercent() >= SATURATED_PERCENT;
  }

  int getDiskBacklogMs() {
    return poll == null || !isLive() ? 0 : poll.diskBacklogMs();
  }

  public long getFreeDiskBytes() {
    return poll == null ? 0 : poll.freeDiskBytes();
  }

  /** Returns whether its latest poll reflects the table at {@code version}. */
  public boolean hasTable(long version) {
    return poll != null && poll.tableVersion() >= version;
  }

  /** Returns whether it can be a member if the chain cannot commit without it. */
  public boolean isUsable() {
    return isLive() && !isStopping();
  }

  public boolean isInMaintenance() {
    return node.maintenance() != null;
  }

  /** Returns whether it has restarted in maintenance, and its warm-up would delay a chain. */
  public boolean isAwaitingWarmUp() {
    return isInMaintenance() && isLive() && poll != null && poll.warmingUp();
  }

  /** Returns whether the log keeps the node's position vacant while it is stopped. */
  public boolean isInMaintenanceFor(int logId) {
    return node.maintenance() != null && node.maintenance().logIds().contains(logId);
  }

  /** Returns whether it is fit for a new role. */
  public boolean isAvailable() {
    return isUsable()
        && !isDiskFull()
        && !node.draining()
        && !isInMaintenance()
        && !health.inBackoff();
  }

  /** Returns whether it is fit for a role that no repair depends on. */
  public boolean acceptsPlannedRole() {
    return isAvailable() && !isSlow();
  }

  /**
   * Returns whether it has also run long enough that it is unlikely to fail again, and its disk
   * keeps up.
   */
  public boolean isSteady() {
    return acceptsPlannedRole() && uptimeMs >= Timeouts.BALANCE_MS && getDiskBacklogMs() == 0;
  }

  public boolean acceptsHeadRole() {
    return acceptsPlannedRole() && !health.headBackoffActive() && hasClusterTime();
  }

  /** A head without the cluster time admits no appends, and a steady clock implies that time. */
  boolean hasClusterTime() {
    return !timePending || (poll != null && poll.clockSteady());
  }

  public boolean hasMajorityContact() {
    return poll != null && poll.majorityContact();
  }

  /** Returns what its latest poll says about {@code peer}, if it is live. */
  public @Nullable Suspicion findSuspicion(NodeIdentity peer) {
    if (poll != null && isLive()) {
      for (Suspicion suspicion : poll.suspicions()) {
        if (suspicion.suspect().equals(peer)) {
          return suspicion;
        }
      }
    }
    return null;
  }
}
