package io.chainlog.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The leaders under which a chain table came to be. A restored copy of a cluster shares only those
 * from before its backup with the original.
 *
 * @param leaderships the most recent ones in order, each with its first table version. Those that
 *     an adoption has inherited all have the version before the adoption's.
 */
public record Lineage(List<TableStamp> leaderships) {
  public static final Lineage EMPTY = new Lineage(List.of());

  private static final int MAX_LEADERSHIP_COUNT = 4096;

  /** Appends {@code added}, which replace the leaderships with the same ids. */
  public Lineage addLeaderships(List<TableStamp> added) {
    if (added.isEmpty()) {
      return this;
    }
    Set<Long> addedIds = added.stream().map(TableStamp::leadershipId).collect(Collectors.toSet());
    var all = new ArrayList<>(leaderships);
    all.removeIf(leadership -> addedIds.contains(leadership.leadershipId()));
    all.addAll(added);
    return new Lineage(
        List.copyOf(all.subList(Math.max(0, all.size() - MAX_LEADERSHIP_COUNT), all.size())));
  }

  public List<TableStamp> listLeadershipsAfter(long version) {
    return leaderships.stream().filter(leadership -> leadership.version() > version).toList();
  }

  /** Returns the id of the last leadership, or 0. */
  public long getLeadershipId() {
    return leaderships.isEmpty() ? 0 : leaderships.getLast().leadershipId();
  }

  public boolean containsLeadership(long leadershipId) {
    return leaderships.stream().anyMatch(leadership -> leadership.leadershipId() == leadershipId);
  }

  /**
   * Returns whether one of these leaders issued {@code stamp} before its successor began. A stamp
   * that is {@link TableStamp#NONE} or older than every retained leadership counts too.
   */
  public boolean containsStamp(TableStamp stamp) {
    if (stamp.version() == 0) {
      return true;
    }
    long endVersion = Long.MAX_VALUE;
    long startVersion = Long.MAX_VALUE;
    // From the end, because this runs for every poll, and most have the last leader's stamp.
    for (TableStamp leadership : leaderships.reversed()) {
      if (leadership.version() < startVersion) {
        endVersion = startVersion;
        startVersion = leadership.version();
      }
      if (leadership.leadershipId() == stamp.leadershipId()) {
        return stamp.version() < endVersion;
      }
    }
    return leaderships.size() == MAX_LEADERSHIP_COUNT && stamp.version() < startVersion;
  }
}
