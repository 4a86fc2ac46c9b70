package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.filter.Membership;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.jspecify.annotations.Nullable;

/**
 * Counts the votes of current controllers; see {@link LocalVoter#isCurrent}.
 *
 * <p>A leader without a majority of them halts until every node has polled, and Ratis ends an
 * election at the first majority of any voters. A granted vote is therefore withheld from Ratis
 * while a current majority is possible but incomplete. Safety does not depend on that delay.
 */
final class CurrentVotes {
  /** Covers more than one election, and bounds the wait for a peer that never answers. */
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private enum Vote {
    /** The reply is missing, or a current voter has refused and may grant the next request. */
    PENDING,
    GRANTED,
    /** The voter is unreachable or not current. */
    EXCLUDED
  }

  private record Round(long term, Map<String, Vote> votesByPeerId) {}

  private Round preVoteRound = new Round(-1, Map.of());
  private Round voteRound = new Round(-1, Map.of());

  /** The candidate's last entry at the first delay. Each new leader appends another. */
  private @Nullable TermIndexProto delayedLastEntry;

  private long deadlineNanos;

  /** Sends a vote or pre-vote request, and returns the reply once Ratis may count it. */
  RequestVoteReplyProto requestVote(
      LocalVoter voter,
      RpcFilter.Call<RequestVoteRequestProto, RequestVoteReplyProto> rpc,
      RequestVoteRequestProto request)
      throws IOException {
    // Ratis's lock is not taken under this object's.
    Membership members = voter.getMembership();
    String peerId = request.getServerRequest().getReplyId().toStringUtf8();
    Round round = joinRound(request);
    recordVote(round, peerId, Vote.PENDING);
    RequestVoteReplyProto reply;
    Vote vote = Vote.EXCLUDED;
    try {
      reply = rpc.sendRequest(request);
      if (RpcExtensions.isFromCurrentVoter(reply)) {
        vote = reply.getServerReply().getSuccess() ? Vote.GRANTED : Vote.PENDING;
      }
    } finally {
      recordVote(round, peerId, vote);
    }
    if (reply.getServerReply().getSuccess()) {
      awaitCurrentVotes(voter, members, round, request.getCandidateLastEntry());
    }
    return reply;
  }

  /** See {@link RaftReplica#isMajorityCurrent}. */
  boolean isMajorityCurrent(LocalVoter voter) {
    long term = voter.getDivision().getInfo().getCurrentTerm();
    Membership members = voter.getMembership();
    synchronized (this) {
      Round round = voteRound.term() == term ? voteRound : new Round(term, Map.of());
      return hasMajority(voter, members, round, Set.of(Vote.GRANTED));
    }
  }

  private synchronized Round joinRound(RequestVoteRequestProto request) {
    Round latest = request.getPreVote() ? preVoteRound : voteRound;
    if (latest.term() == request.getCandidateTerm()) {
      return latest;
    }
    var round = new Round(request.getCandidateTerm(), new HashMap<>());
    if (round.term() > latest.term() && request.getPreVote()) {
      preVoteRound = round;
    } else if (round.term() > latest.term()) {
      voteRound = round;
    }
    return round;
  }

  private synchronized void recordVote(Round round, String peerId, Vote vote) {
    round.votesByPeerId().put(peerId, vote);
    notifyAll();
  }

  private synchronized void awaitCurrentVotes(
      LocalVoter voter, Membership members, Round round, TermIndexProto lastEntry)
      throws InterruptedIOException {
    while (!hasMajority(voter, members, round, Set.of(Vote.GRANTED))
        && hasMajority(voter, members, round, Set.of(Vote.GRANTED, Vote.PENDING))) {
      if (!lastEntry.equals(delayedLastEntry)) {
        delayedLastEntry = lastEntry;
        deadlineNanos = System.nanoTime() + MAX_DELAY_NANOS;
      }
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return;
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException exception) {
        // Ratis interrupts the threads of an election when it ends.
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the election has ended");
      }
    }
  }

  private static boolean hasMajority(
      LocalVoter voter, Membership members, Round round, Set<Vote> countedVotes) {
    String ownId = voter.getDivision().getId().toString();
    return members.hasMajority(
        members.listIds().stream()
            .filter(
                id ->
                    id.equals(ownId)
                        ? voter.isCurrent()
                        : countedVotes.contains(
                            round.votesByPeerId().getOrDefault(id, Vote.PENDING)))
            .toList());
  }
}
