package io.chainlog.controller.admin;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.controller.planning.OffsetLimit;
import java.util.Collection;
import java.util.List;

/** Keeps an {@link Adoption} from assigning an offset that a lost history may have assigned. */
final class AdoptionGaps {
  /** What may have taken the end of a log. */
  enum Risk {
    NONE,
    /** Its only remaining disk may lack synced writes. */
    OLD_DISK,
    /** Fewer lost disks may have formed a chain, after a decision that only they knew. */
    LOWERED_MINIMUM,
    /** A later chain may have run without any remaining disk. */
    LOST_CHAIN
  }

  private AdoptionGaps() {}

  /** Lost decisions may have raised the reservation. {@code endOffset} is the highest known. */
  static TopicDescriptor skipReservation(
      TopicDescriptor topic, long endOffset, long minOffset, long clusterTimeMs) {
    return topic.withReservation(
        new OffsetReservation(
            topic.getFirstOffset(),
            Math.max(minOffset, OffsetLimit.skipUnknownOffsets(endOffset, clusterTimeMs))));
  }

  /**
   * Returns why the log may have committed entries that none of the {@code witnesses} has. The lost
   * table alone knew on which disks its chains were.
   *
   * @param adoptionDiskCount the directories that the adoption itself gives up
   * @param earlierLosses the catalog's entries for this log
   */
  static Risk assessEnd(
      TopicDescriptor topic,
      Collection<ReplicaReport> witnesses,
      int adoptionDiskCount,
      List<Catalog.LostDisks> earlierLosses) {
    long lastEpoch =
        witnesses.stream()
            .mapToLong(report -> report.durablePosition().epoch())
            .reduce(0, Math::max);
    List<ReplicaReport> lastMembers =
        witnesses.stream().filter(report -> report.durablePosition().epoch() == lastEpoch).toList();
    long runningCount =
        lastMembers.stream()
            .filter(report -> report.status() == ReplicaReport.Status.ACTIVE)
            .count();
    // The head of a later epoch would have needed one of them to leave this one. A chain can be
    // longer than the topic's length, as during a move.
    if (lastMembers.stream()
        .filter(report -> report.status() == ReplicaReport.Status.ACTIVE)
        .anyMatch(report -> report.memberCount() > 0 && runningCount >= report.memberCount())) {
      return Risk.NONE;
    }
    int earlierDiskCount =
        earlierLosses.stream()
            .filter(loss -> loss.epoch() >= lastEpoch)
            .mapToInt(Catalog.LostDisks::diskCount)
            .reduce(0, Math::max);
    // Catalogs below cluster version 5 have no such entries, but too few replicas also show a loss.
    int lostDiskCount =
        Math.max(adoptionDiskCount + earlierDiskCount, topic.chainLength() - witnesses.size());
    // A restarted disk may be an old image, and nothing contradicts a single one.
    boolean reliesOnOneRestartedDisk =
        lastMembers.size() == 1 && lastMembers.getFirst().epoch() == 0;
    if (lostDiskCount >= topic.minChainLength()) {
      return Risk.LOST_CHAIN;
    }
    return reliesOnOneRestartedDisk && lostDiskCount > 0 ? Risk.OLD_DISK : Risk.NONE;
  }
}
