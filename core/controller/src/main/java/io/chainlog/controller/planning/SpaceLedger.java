package io.chainlog.controller.planning;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.controller.state.CopyTarget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;

/** The nodes' free disk space minus the reservations of copies, during one round of decisions. */
public final class SpaceLedger {
  /** Frames, batch indexes, and dead bytes that wait for compaction. */
  private static final double OVERHEAD_RATIO = 0.05;

  /** The request index, including the space that its merges need. */
  private static final int INDEX_BYTES_PER_ENTRY = 32;

  /** A low estimate, from which the log's growth during a copy follows. */
  private static final double COPY_BYTES_PER_SECOND = 100e6;

  /** A copy leaves the node's other logs this share of their size to grow into. */
  private static final int GROWTH_MARGIN_DIVISOR = 16;

  /** The bytes that a node's replicas lack of their retention sizes. */
  private record Growth(double totalBytes, Map<Integer, Double> bytesByLogId) {}

  private final NodeLoads loads;
  private final IntToLongFunction retentionBytesOfLog;

  /** The reserved bytes that are not written yet, by node id. */
  private final Map<String, Long> pendingBytes = new HashMap<>();

  private final Map<String, Long> storedBytes = new HashMap<>();
  private final Map<String, Growth> growths = new HashMap<>();

  SpaceLedger(NodeLoads loads, IntToLongFunction retentionBytesOfLog) {
    this.loads = loads;
    this.retentionBytesOfLog = retentionBytesOfLog;
  }

  /** Returns the space that the rest of a copy needs, with indexes and the log's growth. */
  public static long estimateRequiredBytes(ChainView view, ReplicaView replica) {
    long copyBytes = view.estimateBytesToCopy(replica);
    if (copyBytes == 0) {
      return 0;
    }
    long logBytes = view.getLogBytes();
    double entriesPerByte =
        (double) view.countEntries(view.getChain().trimOffset(), view.getCommitOffset())
            / (double) logBytes;
    // The offsets of a range that the members lack occupy none of their bytes.
    double indexRatio = Math.min(1, INDEX_BYTES_PER_ENTRY * entriesPerByte);
    long growthBytes =
        (long)
            ((double) copyBytes / COPY_BYTES_PER_SECOND * (double) view.getAppendBytesPerSecond());
    if (view.topic().retentionBytes() > 0) {
      growthBytes = Math.clamp(view.topic().retentionBytes() - logBytes, 0, growthBytes);
    }
    return (long) ((double) copyBytes * (1 + OVERHEAD_RATIO + indexRatio)) + growthBytes;
  }

  /** Returns the bytes that the node lacks for its copy, or 0 if the copy fits. */
  public long computeMissingBytes(ChainView view, ReplicaView replica) {
    long requiredBytes = estimateRequiredBytes(view, replica);
    if (requiredBytes == 0) {
      return 0;
    }
    long otherLogBytes =
        getUsedBytes(replica.node()) - getPendingBytes(replica.node()) - replica.getStoredBytes();
    long marginBytes = Math.min(requiredBytes, otherLogBytes / GROWTH_MARGIN_DIVISOR);
    return Math.max(0, requiredBytes + marginBytes - getAvailableBytes(view, replica));
  }

  boolean fitsCopy(ChainView view, ReplicaView replica) {
    return computeMissingBytes(view, replica) == 0;
  }

  /**
   * Returns whether the node still has space once its logs and this one have reached their
   * retention sizes, or lacks no more than a member does.
   */
  boolean fitsGrowth(ChainView view, ReplicaView replica) {
    double lackingBytes = computeGrowthShortage(view, replica);
    return lackingBytes <= 0
        || view.getRegisteredMembers().stream()
            .anyMatch(member -> computeGrowthShortage(view, member) >= lackingBytes);
  }

  /** Uses floating point, because a sum of retention sizes can overflow. */
  private double computeGrowthShortage(ChainView view, ReplicaView replica) {
    double growthBytes =
        (double)
            (Math.max(view.getLogBytes(), view.topic().retentionBytes())
                - replica.getStoredBytes());
    Growth growth = growths.computeIfAbsent(replica.getId(), _ -> computeGrowth(replica.node()));
    double otherBytes =
        growth.totalBytes() - growth.bytesByLogId().getOrDefault(view.getChain().logId(), 0.0);
    return growthBytes + otherBytes - (double) getAvailableBytes(view, replica);
  }

  private Growth computeGrowth(NodeView node) {
    var bytesByLogId = new HashMap<Integer, Double>();
    double totalBytes = 0;
    Poll poll = node.poll();
    for (ReplicaReport report : poll == null ? List.<ReplicaReport>of() : poll.replicas()) {
      long byteCount = retentionBytesOfLog.applyAsLong(report.logId()) - report.storedBytes();
      if (byteCount > 0) {
        bytesByLogId.put(report.logId(), (double) byteCount);
        totalBytes += (double) byteCount;
      }
    }
    return new Growth(totalBytes, bytesByLogId);
  }

  /** Returns the node's free bytes that no other log has reserved. */
  long getAvailableBytes(ChainView view, ReplicaView replica) {
    long otherBytes = getPendingBytes(replica.node()) - getOwnPendingBytes(view, replica);
    return Math.max(0, replica.node().getFreeDiskBytes() - Poll.RESERVED_DISK_BYTES - otherBytes);
  }

  /** Returns the bytes that the node's replicas have stored or reserved. */
  long getUsedBytes(NodeView node) {
    return getPendingBytes(node) + getStoredBytes(node);
  }

  long getStoredBytes(NodeView node) {
    return storedBytes.computeIfAbsent(
        node.getId(),
        _ ->
            node.poll() == null
                ? 0
                : node.poll().replicas().stream().mapToLong(ReplicaReport::storedBytes).sum());
  }

  /** Counts a decision of this round that sets the replica's reservation to {@code byteCount}. */
  void recordReservation(ChainView view, ReplicaView replica, long byteCount) {
    long addedBytes =
        Math.max(0, byteCount - replica.getStoredBytes()) - getOwnPendingBytes(view, replica);
    pendingBytes.put(replica.getId(), getPendingBytes(replica.node()) + addedBytes);
  }

  private static long getOwnPendingBytes(ChainView view, ReplicaView replica) {
    CopyTarget target = view.log().findCopyTarget(replica.getIdentity());
    return target == null ? 0 : Math.max(0, target.reservedBytes() - replica.getStoredBytes());
  }

  /** Returns the bytes that the node's copies have reserved and not yet written. */
  long getPendingBytes(NodeView node) {
    return pendingBytes.computeIfAbsent(node.getId(), _ -> computePendingBytes(node));
  }

  private long computePendingBytes(NodeView node) {
    Map<Integer, Long> reservations = loads.getReservations(node.getId());
    long byteCount = reservations.values().stream().mapToLong(Long::longValue).sum();
    if (byteCount > 0 && node.poll() != null) {
      for (ReplicaReport report : node.poll().replicas()) {
        byteCount -= Math.min(report.storedBytes(), reservations.getOrDefault(report.logId(), 0L));
      }
    }
    return byteCount;
  }
}
