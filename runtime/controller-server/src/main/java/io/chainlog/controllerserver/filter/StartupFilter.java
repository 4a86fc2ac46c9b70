package io.chainlog.controllerserver.filter;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The rules that keep a controller with an old or empty disk from breaking Raft (P8).
 *
 * <p>A controller cannot detect a rollback of its own disk, so every process starts with a closed
 * filter, which allows no vote, candidacy or append. It queries its peers in rounds. The first
 * sufficient round opens the filter, with bounds that cover every vote and acknowledgement that an
 * earlier process may have given. A round is sufficient if, for each voter set:
 *
 * <ul>
 *   <li>all other voters replied; or
 *   <li>the intact voters that replied intersect every majority, and each has reached the fence
 *       term. A leader that did not reply may still hold an acknowledgement that this controller
 *       has lost, and the fence term keeps the others from completing a majority with it.
 * </ul>
 *
 * A candidate that holds a lost vote is stopped by {@link VoteTally}. No rule depends on a clock or
 * needs a leader. The class has no I/O and is not thread-safe.
 */
public final class StartupFilter {
  private static final long UNKNOWN_TERM = -1;

  private final boolean lostEntries;
  private long groupId;

  /** No leader of a higher term was elected before this process started. */
  private long startupTerm = UNKNOWN_TERM;

  private boolean open;
  private boolean hasCurrentBound;
  private long minimumTerm;
  private EntryId minimumEntry = EntryId.NONE;

  /**
   * Creates a closed filter. {@code groupId} and {@code lastEntry} are those on the disk. {@code
   * lostEntries} tells that the log is known to lack entries that it had.
   */
  public StartupFilter(long groupId, EntryId lastEntry, boolean lostEntries) {
    this.groupId = groupId;
    this.lostEntries = lostEntries || lastEntry.equals(EntryId.NONE);
  }

  /**
   * Evaluates one round, whose queries were all sent after the previous round ended.
   *
   * <p>Rounds go on until {@link #isCaughtUp}, because a peer may report an entry that it has not
   * synced and then lose it. Any sufficient round is a valid bound, so the lowest one is kept.
   *
   * @return why the round is not sufficient, or empty
   */
  public Optional<String> completeRound(PeerStatus self, List<PeerStatus> allReplies) {
    long expectedGroupId = groupId != 0 ? groupId : selectGroupId(allReplies);
    var statuses = new ArrayList<>(List.of(self));
    var foreignIds = new ArrayList<String>();
    for (PeerStatus reply : allReplies) {
      if (reply.groupId() == 0 || reply.groupId() == expectedGroupId) {
        statuses.add(reply);
      } else {
        foreignIds.add(reply.id());
      }
    }
    // This controller's own member list may be as old as its disk.
    PeerStatus longest =
        statuses.stream()
            .max(Comparator.comparing(PeerStatus::lastEntry).thenComparing(PeerStatus::restored))
            .get();
    var round = new Round(self.id(), statuses, longest.membership());
    long highestTerm = statuses.stream().mapToLong(PeerStatus::term).max().orElseThrow();

    if (!round.coversMajorities(0)) {
      return Optional.of(
          "no reply from %s%s"
              .formatted(
                  round.findMissingIds(),
                  foreignIds.isEmpty()
                      ? ""
                      : "; %s hold the state of another cluster, or of the other side of a restore"
                          .formatted(foreignIds)));
    }
    if (expectedGroupId != 0 && !longest.restored() && round.hasLostMajority()) {
      return Optional.of(
          "a majority of the controllers has lost its data; stop the one with the longest log (%s)"
                  .formatted(longest.id())
              + " and run `chainlog controller restore` on its directory");
    }
    if (startupTerm == UNKNOWN_TERM) {
      startupTerm = highestTerm;
    }
    // A term has one leader: if that of startupTerm replied, a silent one has a lower term.
    boolean leaderReplied =
        statuses.stream().anyMatch(status -> status.leader() && status.term() == startupTerm);
    if (!round.coversMajorities(leaderReplied ? startupTerm : getFenceTerm())) {
      return Optional.of(
          "no reply from %s, which may lead term %d"
              .formatted(round.findMissingIds(), startupTerm));
    }

    if (!open) {
      open = true;
      groupId = expectedGroupId;
      minimumTerm = highestTerm;
      minimumEntry = longest.lastEntry();
    } else if (longest.lastEntry().isBefore(minimumEntry)) {
      minimumEntry = longest.lastEntry();
      hasCurrentBound = false;
    }
    hasCurrentBound |= minimumEntry.equals(longest.lastEntry()) && round.hasCurrentMajority();
    return Optional.empty();
  }

  /**
   * Returns whether each candidate that this filter allows has the logs of a majority of {@link
   * PeerStatus#current} voters, as of a time after the start of this process.
   */
  public boolean hasCurrentBound() {
    return hasCurrentBound;
  }

  /** Returns the term to which a queried peer advances if it follows no leader, or 0. */
  public long getFenceTerm() {
    return (open ? Math.max(startupTerm, minimumTerm) : startupTerm) + 1;
  }

  /** Returns whether a vote or a pre-vote is allowed, for a peer or for this controller. */
  public boolean allowsVote(EntryId candidateLastEntry, long term, boolean preVote) {
    return open && !candidateLastEntry.isBefore(minimumEntry) && (preVote || term > minimumTerm);
  }

  /** Returns whether entries or a snapshot from the leader of {@code term} are allowed. */
  public boolean allowsAppend(long term) {
    return open && term >= minimumTerm;
  }

  /** Returns whether a request from a controller of {@code senderGroupId} is allowed. */
  public boolean allowsGroup(long senderGroupId) {
    return groupId == 0 || senderGroupId == 0 || senderGroupId == groupId;
  }

  public boolean isOpen() {
    return open;
  }

  public boolean isCaughtUp(EntryId lastEntry) {
    return open && !lastEntry.isBefore(minimumEntry);
  }

  /** See {@link PeerStatus#refilling}. */
  public boolean isRefilling(EntryId lastEntry) {
    return lostEntries && !isCaughtUp(lastEntry);
  }

  public long getGroupId() {
    return groupId;
  }

  /** Sets the group id of a new cluster. It has no effect once an id is known. */
  public void initializeGroupId(long newGroupId) {
    if (groupId == 0) {
      groupId = newGroupId;
    }
  }

  /** Returns the group id of a restored peer, else the most frequent one, else 0. */
  private static long selectGroupId(List<PeerStatus> replies) {
    return replies.stream()
        .filter(reply -> reply.groupId() != 0)
        .max(
            Comparator.comparing(PeerStatus::restored)
                .thenComparingLong(
                    reply ->
                        replies.stream()
                            .filter(other -> other.groupId() == reply.groupId())
                            .count()))
        .map(PeerStatus::groupId)
        .orElse(0L);
  }

  /** The statuses of one round, this controller's own included. */
  private record Round(String selfId, List<PeerStatus> statuses, Membership membership) {
    boolean coversMajorities(long fenceTerm) {
      return membership.voterSets().stream().allMatch(voters -> coversVoters(voters, fenceTerm));
    }

    private boolean coversVoters(List<String> voters, long fenceTerm) {
      boolean isVoter = voters.contains(selfId);
      long witnessCount =
          streamStatuses(voters)
              .filter(status -> !status.id().equals(selfId) && !status.refilling())
              .filter(status -> !isVoter || status.term() >= fenceTerm)
              .count();
      return streamStatuses(voters).count() == voters.size()
          || witnessCount > voters.size() - Membership.getMajoritySize(voters);
    }

    boolean hasCurrentMajority() {
      return membership.hasMajority(
          statuses.stream().filter(PeerStatus::current).map(PeerStatus::id).toList());
    }

    boolean hasLostMajority() {
      return membership.voterSets().stream()
          .anyMatch(
              voters ->
                  streamStatuses(voters).filter(PeerStatus::refilling).count()
                      >= Membership.getMajoritySize(voters));
    }

    List<String> findMissingIds() {
      return membership.listIds().stream()
          .filter(id -> statuses.stream().noneMatch(status -> status.id().equals(id)))
          .toList();
    }

    private Stream<PeerStatus> streamStatuses(List<String> voters) {
      return statuses.stream().filter(status -> voters.contains(status.id()));
    }
  }
}
