package io.chainlog.controllerserver.filter;

import java.util.Collection;
import java.util.List;

/**
 * The voters of the Raft group.
 *
 * @param voterSets the ids of the voters: one set, or the new and the old one during a change
 */
public record Membership(List<List<String>> voterSets) {
  /** Returns the size of a majority of {@code voters}. */
  static int getMajoritySize(List<String> voters) {
    return voters.size() / 2 + 1;
  }

  /** Returns the ids of all voter sets, each once. */
  public List<String> listIds() {
    return voterSets.stream().flatMap(List::stream).distinct().toList();
  }

  /** Returns whether {@code ids} contains a majority of every voter set. */
  public boolean hasMajority(Collection<String> ids) {
    return voterSets.stream()
        .allMatch(
            voters -> voters.stream().filter(ids::contains).count() >= getMajoritySize(voters));
  }
}
