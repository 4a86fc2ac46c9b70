package io.chainlog.controllerserver.filter;

import java.util.HashSet;
import java.util.Set;

/**
 * The provisional votes of one candidacy.
 *
 * <p>With 5 voters, a voter can grant its vote, restart on an old disk, and query only peers that
 * have not heard of the election yet. So a vote counts only if the voter grants it again after a
 * majority has voted: any later query then meets a peer that knows the term. With 3 voters every
 * query reaches the candidate, and one grant is enough.
 */
public final class VoteTally {
  private final Membership membership;
  private final Set<String> voterIds = new HashSet<>();

  public VoteTally(String candidateId, Membership membership) {
    this.membership = membership;
    voterIds.add(candidateId);
  }

  /** Returns whether a vote must be requested a second time before it counts. */
  public boolean requiresConfirmation() {
    return membership.voterSets().stream().anyMatch(voters -> voters.size() > 3);
  }

  public void recordVote(String voterId) {
    voterIds.add(voterId);
  }

  /** Returns whether the confirmations may be requested. */
  public boolean hasMajority() {
    return membership.hasMajority(voterIds);
  }
}
