package io.chainlog.replication.chain;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.PeerMessenger;
import io.chainlog.replication.health.PeerHealthMonitor;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * The leases between this node and others, each of which covers all logs with the same head and the
 * same member, so that renewals do not grow with the logs.
 *
 * <ol>
 *   <li>A member's reply to the head's heartbeat adds the log to its {@link SharedGrant}, and names
 *       the grant's generation.
 *   <li>A {@link PeerMessage.LeaseReply} extends the lease of each log with the same generation.
 *   <li>A member that leaves a log's epoch starts a new generation, and honours the old one for
 *       that log until it ends. The head's other logs join the new one with their next heartbeat.
 * </ol>
 */
public final class SharedLeases {
  private final PeerMessenger messenger;
  private final Scheduler scheduler;
  private final PeerHealthMonitor health;
  private final BooleanSupplier diskFull;
  private final BooleanSupplier supported;

  // By node id. An entry that another process has replaced is no longer extended.
  private final Map<String, SharedLease> leases = new HashMap<>();
  private final Map<String, SharedGrant> grants = new HashMap<>();

  private long lastGeneration;

  /** {@code supported} tells whether the cluster version has shared leases. */
  public SharedLeases(
      PeerMessenger messenger,
      Scheduler scheduler,
      PeerHealthMonitor health,
      BooleanSupplier diskFull,
      BooleanSupplier supported) {
    this.messenger = messenger;
    this.scheduler = scheduler;
    this.health = health;
    this.diskFull = diskFull;
    this.supported = supported;
  }

  public void handleRequest(NodeIdentity head, PeerMessage.LeaseRequest request) {
    SharedGrant grant = openGrant(head);
    grant.extendGrant(request.leaseMs(), scheduler.getMonotonicNanos());
    messenger.sendMessage(
        head, new PeerMessage.LeaseReply(request, grant.getGeneration(), diskFull.getAsBoolean()));
  }

  public void handleReply(NodeIdentity member, PeerMessage.LeaseReply reply) {
    SharedLease lease = leases.get(member.nodeId());
    if (lease != null && lease.getMember().equals(member)) {
      lease.handleReply(reply, scheduler.getMonotonicNanos());
    }
  }

  boolean isSupported() {
    return supported.getAsBoolean();
  }

  SharedGrant openGrant(NodeIdentity head) {
    long nowNanos = scheduler.getMonotonicNanos();
    return grants.compute(
        head.nodeId(),
        (_, grant) ->
            grant != null && grant.getHead().equals(head)
                ? grant
                : new SharedGrant(head, () -> ++lastGeneration, nowNanos));
  }

  SharedLease openLease(NodeIdentity member) {
    return leases.compute(
        member.nodeId(),
        (_, lease) ->
            lease != null && lease.getMember().equals(member)
                ? lease
                : new SharedLease(
                    member,
                    messenger,
                    new LeaseDuration(
                        health.getTimeouts().getMinimumLeaseNanos(),
                        health.getBaselineNanos(member)),
                    scheduler.getMonotonicNanos()));
  }
}
