package io.chainlog.controller.planning;

import io.chainlog.cluster.ChainActivity;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.ReplicaReport;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in one log, as the leader sees it at one instant.
 *
 * @param report from the latest poll of the registered incarnation, or null if that has none
 * @param avoided whether this process recently stalled on this log, or caused its fence
 * @param discarded whether it is live and holds entries that an accepted data loss gave up
 * @param awaitsCatalog whether the {@link SuccessionRule} does not admit it as a member yet
 */
public record ReplicaView(
    NodeView node,
    @Nullable ReplicaReport report,
    Durations durations,
    boolean avoided,
    boolean discarded,
    boolean awaitsCatalog) {

  /**
   * For how long each condition has held, or 0.
   *
   * @param copyStallMs between the last progress of an unfinished copy and the latest report
   * @param learnerMs since it became a learner of the present epoch
   * @param listingMs since its node last became listed, or stopped being a member or a listed copy
   *     target
   * @param lateCommitMs for how long every report of this epoch has shown late commits
   */
  public record Durations(
      long incompleteMs, long copyStallMs, long learnerMs, long listingMs, long lateCommitMs) {}

  public String getId() {
    return node.getId();
  }

  public String getSite() {
    return node.getSite();
  }

  public NodeIdentity getIdentity() {
    return node.getIdentity();
  }

  /** Returns the report if it was made in {@code epoch}. */
  public @Nullable ReplicaReport findReport(long epoch) {
    return report != null && report.epoch() == epoch ? report : null;
  }

  public boolean hasStatus(long epoch, ReplicaReport.Status status) {
    return report != null && report.epoch() == epoch && report.status() == status;
  }

  /** Returns whether it may hold the only copy of entries that the log does not have. */
  public boolean isDiverged() {
    return discarded || (report != null && report.status() == ReplicaReport.Status.DIVERGED);
  }

  /** Returns whether its site's outage explains its absence, and it can resume its role. */
  public boolean isAwaitedWithSite() {
    return node.health().awaitedWithSite() && canReturn();
  }

  /** Returns whether nothing shows that it has lost its replica, or must not be a member again. */
  boolean canReturn() {
    return !node.isLost()
        && !node.node().draining()
        && !node.isDiskFull()
        && !isDiverged()
        && (report != null || node.poll() == null);
  }

  /** Returns whether it can admit new appends alone. Retries may need another holder. */
  public boolean canBeHead() {
    return report != null && report.hasHighestRequestIds();
  }

  /** Returns whether it can deduplicate every append alone. */
  public boolean hasDeduplicationState() {
    return report != null && report.complete();
  }

  public boolean hasAllEntries() {
    return report != null && report.complete() && report.missingRanges().isEmpty();
  }

  /** Returns whether it is up, and may regain a missing range once its read errors end. */
  public boolean hasSuspectFiles() {
    return node.isLive() && report != null && report.hasSuspectFiles();
  }

  public boolean isCopyStalled() {
    return durations.copyStallMs() >= Timeouts.COPY_STALL_MS;
  }

  /** Returns the end of its log, which may not be synced yet. */
  public LogPosition getEndPosition() {
    return report == null ? LogPosition.ZERO : report.endPosition();
  }

  public long getStoredBytes() {
    return report == null ? 0 : report.storedBytes();
  }

  public boolean isSameNode(ReplicaView other) {
    return getId().equals(other.getId());
  }

  public ChainActivity getActivity(long epoch) {
    return report != null && report.epoch() == epoch ? report.activity() : ChainActivity.IDLE;
  }
}
