package io.chainlog.controller.state;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A registered node.
 *
 * @param retiredIncarnations its most recent earlier incarnations, oldest first
 * @param addressUnverified whether it has not polled since a cold start. In a restored copy of a
 *     cluster, its address is that of the original's node.
 * @param joining whether it gets no role yet, because too few nodes have synced the catalog in
 *     which its directory is new or has returned. Restored controllers would not wait for it.
 * @param removedStorageIds its earlier directories that an operator has removed
 * @param abandonedEpoch the first epoch of the adoption that gave it up, or 0 once it has returned
 * @param lostStorageIds its earlier directories that an operator has declared lost
 */
public record NodeRecord(
    NodeDescriptor descriptor,
    boolean draining,
    Presence presence,
    List<Long> retiredIncarnations,
    @JsonProperty(defaultValue = "false") boolean addressUnverified,
    @JsonProperty(defaultValue = "null") @Nullable Maintenance maintenance,
    @JsonProperty(defaultValue = "false") boolean joining,
    @JsonProperty(defaultValue = "[]") List<Long> removedStorageIds,
    @JsonProperty(defaultValue = "0") long abandonedEpoch,
    @JsonProperty(defaultValue = "[]") List<Long> lostStorageIds) {
  private static final int MAX_RETIRED_INCARNATIONS = 16;

  /** What an operator has declared about the node's disk. */
  public enum Presence {
    EXPECTED,
    /** No recovery waits for the disk. The node's next poll reverts this. */
    LOST,
    /** The disk is refused for good. */
    REMOVED
  }

  public static NodeRecord createNode(NodeDescriptor descriptor) {
    return new NodeRecord(
        descriptor,
        false,
        Presence.EXPECTED,
        List.of(),
        false,
        null,
        false,
        List.of(),
        0,
        List.of());
  }

  public NodeIdentity getIdentity() {
    return descriptor.identity();
  }

  /** Returns this node after {@code next} has registered under its id. */
  public NodeRecord registerProcess(NodeDescriptor next) {
    var retired = new ArrayList<>(retiredIncarnations);
    retired.add(getIdentity().incarnation());
    retired.removeIf(incarnation -> incarnation == next.identity().incarnation());
    if (retired.size() > MAX_RETIRED_INCARNATIONS) {
      retired.removeFirst();
    }
    boolean staysDraining = draining && presence != Presence.REMOVED;
    var removed = new ArrayList<>(removedStorageIds);
    if (presence == Presence.REMOVED) {
      removed.add(getIdentity().storageId());
    }
    var lost = new LinkedHashSet<>(lostStorageIds);
    if (presence != Presence.EXPECTED) {
      lost.add(getIdentity().storageId());
    }
    lost.remove(next.identity().storageId());
    return new NodeRecord(
        next,
        staysDraining,
        Presence.EXPECTED,
        List.copyOf(retired),
        false,
        maintenance,
        false,
        List.copyOf(removed),
        0,
        List.copyOf(lost));
  }

  /**
   * Returns whether the process claims another site for replicas that count for the recorded one.
   */
  public boolean changesSiteOfReplicas(Poll poll) {
    return presence == Presence.EXPECTED
        && !descriptor.site().isEmpty()
        && !descriptor.site().equals(poll.site())
        && !poll.replicas().isEmpty()
        && EpochRecord.isSameStorage(getIdentity(), poll.node().identity());
  }

  public NodeRecord withDraining(boolean value) {
    return new NodeRecord(
        descriptor,
        value,
        presence,
        retiredIncarnations,
        addressUnverified,
        maintenance,
        joining,
        removedStorageIds,
        abandonedEpoch,
        lostStorageIds);
  }

  /** Also ends a maintenance, so that no log waits for a node that is lost. */
  public NodeRecord withPresence(Presence value) {
    return new NodeRecord(
        descriptor,
        draining,
        value,
        retiredIncarnations,
        addressUnverified,
        null,
        false,
        removedStorageIds,
        abandonedEpoch,
        lostStorageIds);
  }

  public NodeRecord withMaintenance(@Nullable Maintenance value) {
    return new NodeRecord(
        descriptor,
        draining,
        presence,
        retiredIncarnations,
        addressUnverified,
        value,
        joining,
        removedStorageIds,
        abandonedEpoch,
        lostStorageIds);
  }

  public NodeRecord withUnverifiedAddress() {
    return new NodeRecord(
        descriptor,
        draining,
        presence,
        retiredIncarnations,
        true,
        maintenance,
        joining,
        removedStorageIds,
        abandonedEpoch,
        lostStorageIds);
  }

  public NodeRecord withJoining(boolean value) {
    return new NodeRecord(
        descriptor,
        draining,
        presence,
        retiredIncarnations,
        addressUnverified,
        maintenance,
        value,
        removedStorageIds,
        abandonedEpoch,
        lostStorageIds);
  }

  public NodeRecord withExclusions(List<Long> storageIds, long epoch) {
    return new NodeRecord(
        descriptor,
        draining,
        presence,
        retiredIncarnations,
        addressUnverified,
        maintenance,
        joining,
        storageIds,
        epoch,
        lostStorageIds);
  }

  public NodeRecord withLostStorageIds(List<Long> storageIds) {
    return new NodeRecord(
        descriptor,
        draining,
        presence,
        retiredIncarnations,
        addressUnverified,
        maintenance,
        joining,
        removedStorageIds,
        abandonedEpoch,
        storageIds);
  }

  public boolean hasRemoved(long storageId) {
    return removedStorageIds.contains(storageId)
        || (presence == Presence.REMOVED && getIdentity().storageId() == storageId);
  }

  /** Returns whether the process has an epoch that the adopted history may have issued again. */
  public boolean hasAbandonedEpoch(Poll poll) {
    return abandonedEpoch > 0
        && EpochRecord.isSameStorage(getIdentity(), poll.node().identity())
        && poll.replicas().stream().anyMatch(report -> report.getKnownEpoch() >= abandonedEpoch);
  }

  /**
   * Returns the descriptor for the nodes' tables, from which no client gets an unverified address.
   */
  NodeDescriptor getPublishedDescriptor() {
    return addressUnverified
        ? new NodeDescriptor(
                getIdentity(),
                "",
                descriptor.peerAddress(),
                "",
                descriptor.host(),
                descriptor.rack())
            .withSite(descriptor.site())
        : descriptor;
  }

  Catalog.Node createCatalogEntry() {
    return new Catalog.Node(
        getIdentity().nodeId(),
        getIdentity().storageId(),
        descriptor.clientAddress(),
        descriptor.peerAddress(),
        presence == Presence.REMOVED,
        removedStorageIds,
        abandonedEpoch,
        descriptor.site());
  }

  /** Returns the record of a node that only a catalog knows. */
  public static NodeRecord restoreNode(Catalog.Node entry) {
    var descriptor =
        new NodeDescriptor(
                new NodeIdentity(entry.nodeId(), entry.storageId(), 0),
                entry.clientAddress(),
                entry.peerAddress(),
                "",
                "",
                "")
            .withSite(entry.site());
    return createNode(descriptor)
        .withPresence(entry.removed() ? Presence.REMOVED : Presence.EXPECTED)
        .withExclusions(entry.removedStorageIds(), entry.abandonedEpoch())
        .withUnverifiedAddress();
  }
}
