package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.config.ControllerInstrumentation;
import io.chainlog.controllerserver.filter.EntryId;
import io.chainlog.controllerserver.filter.PeerStatus;
import io.chainlog.controllerserver.filter.StartupFilter;
import io.chainlog.controllerserver.filter.VoteTally;
import io.chainlog.controllerserver.raft.RpcExtensions.StatusQuery;
import io.chainlog.transport.security.CredentialClock;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Applies the {@link StartupFilter} and the {@link VoteTally} to the requests of Ratis. */
final class RpcFilter {
  private final ControllerInstrumentation instrumentation;

  /** Nodes poll only the leader, so its requests take the cluster time to the followers. */
  private final CredentialClock clock;

  private final String site;

  /** From the last status reply of each peer. */
  private final Map<String, String> sitesByPeerId = new ConcurrentHashMap<>();

  private final SenderVerifier verifier = new SenderVerifier();
  private final Map<RaftPeerId, FilteredLogAppender> appenders = new ConcurrentHashMap<>();
  private final LeaderWatch leaderWatch =
      new LeaderWatch(() -> appenders.values().forEach(FilteredLogAppender::triggerHeartbeat));
  private final NonMemberVotes nonMemberVotes = new NonMemberVotes();
  private final CurrentVotes currentVotes = new CurrentVotes();

  /** The Raft log takes one writer, and a replaced stream may still deliver requests. */
  private final Object appendLock = new Object();

  /** Null while Ratis starts, when every request is refused. */
  private volatile @Nullable LocalVoter startedVoter;

  private volatile boolean stateStalled;
  private @Nullable Candidacy candidacy;

  /** The next stage of a request: the local server, or the transport to a peer. */
  interface Call<Q, R> {
    R sendRequest(Q request) throws IOException;
  }

  private record Candidacy(long term, VoteTally tally, CountDownLatch majorityReached) {}

  RpcFilter(ControllerInstrumentation instrumentation, CredentialClock clock, String site) {
    this.site = site;
    this.clock = clock;
    this.instrumentation = instrumentation;
  }

  /** Returns the site of this controller or of a peer that has answered it, or an empty string. */
  String getSite(String controllerId) {
    LocalVoter voter = startedVoter;
    return voter != null && voter.getDivision().getId().toString().equals(controllerId)
        ? site
        : sitesByPeerId.getOrDefault(controllerId, "");
  }

  void attachVoter(LocalVoter voter) {
    startedVoter = voter;
  }

  /** A replica whose state machine is stalled still votes, but is no candidate. */
  void setStateStalled(boolean isStalled) {
    stateStalled = isStalled;
  }

  LeaderWatch getLeaderWatch() {
    return leaderWatch;
  }

  void registerAppender(FilteredLogAppender appender) {
    appenders.put(appender.getFollowerId(), appender);
  }

  @Nullable FilteredLogAppender findAppender(RaftPeerId peerId) {
    return appenders.get(peerId);
  }

  /** Returns the highest index that {@code peerId} has acknowledged to this leader, or -1. */
  long getMatchIndex(RaftPeerId peerId) {
    FilteredLogAppender appender = findAppender(peerId);
    return appender == null ? -1 : appender.getFollower().getMatchIndex();
  }

  List<String> findSilentFollowerIds() {
    return appenders.values().stream()
        .filter(
            appender ->
                appender.getFollower().getLastRpcResponseTime().elapsedTimeMs()
                    > RaftSettings.REQUEST_TIMEOUT_MS)
        .map(appender -> appender.getFollowerId().toString())
        .toList();
  }

  /** See {@link RaftReplica#isMajorityCurrent}. */
  boolean isMajorityCurrent(LocalVoter voter) {
    return currentVotes.isMajorityCurrent(voter);
  }

  /** Completes the header of an outgoing request. */
  RaftRpcRequestProto prepareHeader(RaftRpcRequestProto header) {
    try {
      instrumentation.interceptRaftRequest();
      return RpcExtensions.addGroupId(header, getVoter().getGroupId()).toBuilder()
          .mergeUnknownFields(RpcExtensions.encodeIncarnation(verifier.getOwnIncarnation()))
          .mergeUnknownFields(RpcExtensions.encodeClusterTime(clock.findClusterTimeMs()))
          .build();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Sends a vote request of Ratis, or a status query. Each has its own thread. */
  RequestVoteReplyProto sendVoteRequest(
      Call<RequestVoteRequestProto, RequestVoteReplyProto> rpc, RequestVoteRequestProto request)
      throws IOException {
    LocalVoter voter = getVoter();
    if (RpcExtensions.decodeStatus(request, StatusQuery.class).isPresent()) {
      RequestVoteReplyProto status = callPeer(rpc, request);
      String peerId = request.getServerRequest().getReplyId().toStringUtf8();
      verifier.recordReply(peerId, RpcExtensions.getIncarnation(status));
      sitesByPeerId.put(peerId, RpcExtensions.getSite(status));
      return status;
    }
    if (stateStalled || !voter.testFilter(allowsVote(request))) {
      return createRefusal(request);
    }
    return currentVotes.requestVote(voter, sent -> requestVote(voter, rpc, sent), request);
  }

  private RequestVoteReplyProto requestVote(
      LocalVoter voter,
      Call<RequestVoteRequestProto, RequestVoteReplyProto> rpc,
      RequestVoteRequestProto request)
      throws IOException {
    if (request.getPreVote()) {
      return callPeer(rpc, request);
    }
    AdaptiveTimeouts.endStartup(voter.getDivision());
    RaftSettings.extendFirstElectionTimeout(getServer(voter).getProperties());
    RequestVoteReplyProto reply = callVoter(voter, rpc, request);
    // Its own vote must be durable before it can win.
    voter.syncTerm();
    if (reply.getServerReply().getSuccess() && awaitConfirmationRound(voter, request)) {
      return callPeer(rpc, request);
    }
    return reply;
  }

  /** The deadline of a call is fixed, so an extended election repeats a failed one. */
  private RequestVoteReplyProto callVoter(
      LocalVoter voter,
      Call<RequestVoteRequestProto, RequestVoteReplyProto> rpc,
      RequestVoteRequestProto request)
      throws IOException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return callPeer(rpc, request);
      } catch (IOException exception) {
        // Ratis interrupts the threads of an election when it ends.
        if (Thread.currentThread().isInterrupted()
            || TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)
                >= AdaptiveTimeouts.getExtensionMs(voter.getDivision())) {
          throw exception;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LeaderWatch.CHECK_INTERVAL_MS));
      }
    }
  }

  RequestVoteReplyProto handleVoteRequest(RequestVoteRequestProto request) throws IOException {
    // Read before the vote, so that the candidate has the command that made this voter current.
    // Read again after it, because a startup round may have lowered the filter's bound.
    boolean isCurrent = getVoter().isCurrent();
    return answerVoteRequest(request).toBuilder()
        .mergeUnknownFields(RpcExtensions.encodeCurrent(isCurrent && getVoter().isCurrent()))
        .build();
  }

  private RequestVoteReplyProto answerVoteRequest(RequestVoteRequestProto request)
      throws IOException {
    instrumentation.interceptRaftRequest();
    LocalVoter voter = getVoter();
    Optional<StatusQuery> query = RpcExtensions.decodeStatus(request, StatusQuery.class);
    RaftRpcRequestProto header = request.getServerRequest();
    verifier.checkVersion(header);
    if (query.isPresent()) {
      // Any other query changes nothing, and its reply shows which process has this address.
      if (query.get().catchingUp() && isReceiver(voter, header)) {
        checkEndpoints(voter, header);
        voter.recordPeerVersion(query.get().sender());
        handleCatchUp(voter, query.get());
      }
      return createRefusal(request).toBuilder()
          .setUnknownFields(RpcExtensions.encodeStatus(voter.createStatus()))
          .mergeUnknownFields(RpcExtensions.encodeIncarnation(verifier.getOwnIncarnation()))
          .mergeUnknownFields(RpcExtensions.encodeSite(site))
          .mergeUnknownFields(RpcExtensions.encodeHistory(voter.getStateMachine().getHistory()))
          .build();
    }
    checkEndpoints(voter, header);
    if (!voter.testFilter(allowsSender(header).and(allowsVote(request)))) {
      return createRefusal(request);
    }
    boolean isCandidateAhead = voter.getLastEntry().isBefore(getCandidateLastEntry(request));
    if (!request.getPreVote()) {
      AdaptiveTimeouts.endStartup(voter.getDivision());
      if (isCandidateAhead) {
        JoinWatch.enableVotes(voter, request.getCandidateTerm());
      }
    } else if (isCandidateAhead && (!voter.isMember() || voter.isInitializing())) {
      // Ratis would refuse while it initializes, or take the JoinWatch for a working leader.
      var grant = createRefusal(request).toBuilder();
      grant.getServerReplyBuilder().setSuccess(true);
      return grant.build();
    }
    boolean isFromNewMember =
        !voter.getMembership().listIds().contains(header.getRequestorId().toStringUtf8())
            && isCandidateAhead;
    RequestVoteReplyProto reply = nonMemberVotes.requestVote(voter, request, isFromNewMember);
    if (!request.getPreVote()) {
      voter.getStateMachine().getSyncer().syncVote(reply.getTerm());
    }
    // Ratis ignores the vote of an empty log. The filter has the stricter rule, which still elects
    // a leader when one controller is empty and another is down.
    return reply.toBuilder().clearLastEntry().build();
  }

  CompletableFuture<AppendEntriesReplyProto> handleAppend(
      Call<AppendEntriesRequestProto, CompletableFuture<AppendEntriesReplyProto>> server,
      AppendEntriesRequestProto request)
      throws IOException {
    LocalVoter voter = admitLeader(request.getServerRequest(), request.getLeaderTerm());
    RaftLog log = voter.getDivision().getRaftLog();
    CompletableFuture<AppendEntriesReplyProto> appended;
    synchronized (appendLock) {
      appended = appendEntries(server, ResentEntries.removeFromRequest(request, log), log);
    }
    voter.syncTerm();
    return appended.thenApply(
        localReply -> {
          // The flush index is read before the term, because a later term may truncate the log.
          AppendEntriesReplyProto reply = ResentEntries.addToReply(localReply, request, log);
          // Ratis appends outside its lock, so a later term's vote or status may lack the entries.
          long term = voter.getDivision().getInfo().getCurrentTerm();
          if (term > request.getLeaderTerm()) {
            return reply.toBuilder().setTerm(term).setResult(AppendResult.NOT_LEADER).build();
          }
          return reply.getResult() == AppendResult.INCONSISTENCY && request.hasPreviousLog()
              ? skipUncommittedEntries(voter, request.getPreviousLog(), reply)
              : reply;
        });
  }

  private static CompletableFuture<AppendEntriesReplyProto> appendEntries(
      Call<AppendEntriesRequestProto, CompletableFuture<AppendEntriesReplyProto>> server,
      AppendEntriesRequestProto request,
      RaftLog log)
      throws IOException {
    boolean hasConflict =
        request.getEntriesCount() > 0 && log.getTermIndex(request.getEntries(0).getIndex()) != null;
    // Ratis takes an absent previous entry for a match at index 0, and would commit that entry.
    CompletableFuture<AppendEntriesReplyProto> appended =
        server.sendRequest(
            request.hasPreviousLog() ? request : request.toBuilder().setLeaderCommit(-1).build());
    if (hasConflict) {
      // Until the queued truncation has run, the flush index counts the replaced entries.
      var _ = IOUtils.getFromFuture(appended, () -> "truncation of the Raft log");
    }
    return appended;
  }

  /**
   * Ratis finds the common prefix one index and one retry delay at a time, and the reply to a
   * pipelined request restarts that search. The committed entries are always common, and so is the
   * whole log if it ends in the term of {@code previous}.
   */
  private static AppendEntriesReplyProto skipUncommittedEntries(
      LocalVoter voter, TermIndexProto previous, AppendEntriesReplyProto reply) {
    RaftLog log = voter.getDivision().getRaftLog();
    long nextIndex = Math.max(log.getLastCommittedIndex(), log.getSnapshotIndex()) + 1;
    return voter.getLastEntry().term() == previous.getTerm() || reply.getNextIndex() <= nextIndex
        ? reply
        : reply.toBuilder().setNextIndex(nextIndex).build();
  }

  InstallSnapshotReplyProto handleSnapshot(InstallSnapshotRequestProto request) throws IOException {
    LocalVoter voter = admitLeader(request.getServerRequest(), request.getLeaderTerm());
    InstallSnapshotReplyProto reply;
    try {
      synchronized (appendLock) {
        reply = installSnapshot(voter, request);
      }
    } catch (CorruptedFileException exception) {
      voter.getFiles().deletePartialSnapshots();
      throw exception;
    }
    voter.syncTerm();
    if (request.getSnapshotChunk().getDone()) {
      voter.getStateMachine().getSyncer().syncSnapshots();
    }
    return reply;
  }

  private static InstallSnapshotReplyProto installSnapshot(
      LocalVoter voter, InstallSnapshotRequestProto request) throws IOException {
    // The heartbeat makes this controller a follower, so that no other thread writes its log.
    var heartbeat =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(request.getServerRequest())
            .setLeaderTerm(request.getLeaderTerm())
            .setLeaderCommit(-1)
            .setInitializing(true)
            .build();
    RaftLog log = voter.getDivision().getRaftLog();
    TermIndex snapshotEntry = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
    if (getServer(voter).appendEntries(heartbeat).getResult() == AppendResult.NOT_LEADER
        || !request.getSnapshotChunk().getDone()
        || log.contains(snapshotEntry)
        || Math.max(log.getLastCommittedIndex(), log.getSnapshotIndex())
            >= snapshotEntry.getIndex()) {
      // Ratis adopts the member list of every request, even if the log stays and has a newer one.
      return getServer(voter)
          .installSnapshot(request.toBuilder().clearLastRaftConfigurationLogEntryProto().build());
    }
    // Ratis keeps a segment that extends past the snapshot, even if the two conflict.
    if (log.getTermIndex(snapshotEntry.getIndex()) != null) {
      var _ = log.truncate(snapshotEntry.getIndex()).join();
    }
    return getServer(voter).installSnapshot(request);
  }

  StartLeaderElectionReplyProto handleHandover(StartLeaderElectionRequestProto request)
      throws IOException {
    LocalVoter voter =
        admitLeader(request.getServerRequest(), request.getLeaderLastEntry().getTerm());
    return getServer(voter).startLeaderElection(request);
  }

  private LocalVoter admitLeader(RaftRpcRequestProto header, long term) throws IOException {
    instrumentation.interceptRaftRequest();
    LocalVoter voter = getVoter();
    verifier.checkVersion(header);
    checkEndpoints(voter, header);
    if (!voter.testFilter(allowsSender(header).and(filter -> filter.allowsAppend(term)))) {
      throw new IOException(
          "the startup filter refuses term=%d from group=%d"
              .formatted(term, RpcExtensions.getGroupId(header)));
    }
    RpcExtensions.findClusterTimeMs(header).ifPresent(clock::recordClusterTime);
    leaderWatch.recordLeaderContact();
    AdaptiveTimeouts.endStartup(voter.getDivision());
    return voter;
  }

  /** Ratis answers a request for any id, and the sender counts the reply for that id. */
  private void checkEndpoints(LocalVoter voter, RaftRpcRequestProto header) throws IOException {
    if (!isReceiver(voter, header)) {
      throw new IOException(
          "controller id=%s got a request for receiverId=%s"
              .formatted(voter.getDivision().getId(), header.getReplyId().toStringUtf8()));
    }
    verifier.checkSender(voter, header);
  }

  private static boolean isReceiver(LocalVoter voter, RaftRpcRequestProto header) {
    return voter.getDivision().getId().toByteString().equals(header.getReplyId());
  }

  private void handleCatchUp(LocalVoter voter, StatusQuery query) throws IOException {
    PeerStatus sender = query.sender();
    if (voter.testFilter(filter -> filter.allowsGroup(sender.groupId()))) {
      DivisionInfo info = voter.getDivision().getInfo();
      FilteredLogAppender appender = findAppender(RaftPeerId.valueOf(sender.id()));
      long senderTerm = Math.max(sender.term(), query.fenceTerm() - 1);
      if (info.isLeader() && info.getCurrentTerm() < senderTerm) {
        // The sender refuses this leader, and Ratis ignores the term in a joining member's replies.
        // Two controllers that wait to join reach such a term by fencing each other.
        boolean isSenderListed = voter.getMembership().listIds().contains(sender.id());
        advanceTerm(
            voter,
            isSenderListed ? RaftPeerId.valueOf(sender.id()) : voter.getListedId(),
            senderTerm + 1);
      } else if (info.isLeader() && appender != null) {
        appender.rewindFollower(sender.lastEntry());
      } else if (info.getLeaderId() == null && info.getCurrentTerm() < query.fenceTerm()) {
        JoinWatch.enableVotes(voter, query.fenceTerm());
        advanceTerm(
            voter,
            voter.isMember() ? RaftPeerId.valueOf(sender.id()) : voter.getListedId(),
            query.fenceTerm());
      }
    }
  }

  /**
   * Ratis adopts the term of any vote request. This one names an empty log and has no candidate.
   */
  static void advanceTerm(LocalVoter voter, RaftPeerId senderId, long term) throws IOException {
    var _ =
        getServer(voter)
            .requestVote(
                RequestVoteRequestProto.newBuilder()
                    .setServerRequest(
                        LocalVoter.createHeader(senderId, voter.getDivision().getId()))
                    .setCandidateTerm(term)
                    .build());
  }

  /** Records a granted vote. If it needs confirmation, waits for a majority and returns true. */
  private boolean awaitConfirmationRound(LocalVoter voter, RequestVoteRequestProto request)
      throws InterruptedIOException {
    CountDownLatch majorityReached;
    synchronized (this) {
      if (candidacy == null || candidacy.term() < request.getCandidateTerm()) {
        var tally = new VoteTally(voter.getDivision().getId().toString(), voter.getMembership());
        candidacy = new Candidacy(request.getCandidateTerm(), tally, new CountDownLatch(1));
      }
      if (candidacy.term() != request.getCandidateTerm()) {
        throw new InterruptedIOException("the election of a later term has started");
      }
      if (!candidacy.tally().requiresConfirmation()) {
        return false;
      }
      candidacy.tally().recordVote(request.getServerRequest().getReplyId().toStringUtf8());
      majorityReached = candidacy.majorityReached();
      if (candidacy.tally().hasMajority()) {
        majorityReached.countDown();
      }
    }
    try {
      majorityReached.await();
      return true;
    } catch (InterruptedException exception) {
      // Ratis interrupts the threads of an election when it ends.
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the election has ended");
    }
  }

  private RequestVoteReplyProto callPeer(
      Call<RequestVoteRequestProto, RequestVoteReplyProto> rpc, RequestVoteRequestProto request)
      throws IOException {
    RaftRpcRequestProto header = prepareHeader(request.getServerRequest());
    RequestVoteReplyProto reply =
        rpc.sendRequest(request.toBuilder().setServerRequest(header).build());
    Optional<PeerStatus> status = RpcExtensions.decodeStatus(reply, PeerStatus.class);
    if (status.isPresent()) {
      getVoter().recordPeerVersion(status.get());
      // A peer whose status is refused stays unverified, so its requests are refused too.
      getVoter().checkPeerHistory(status.get(), RpcExtensions.getHistory(reply));
    }
    return reply;
  }

  boolean hasLeaderRole() throws IOException {
    return getVoter().getDivision().getInfo().isLeader();
  }

  private LocalVoter getVoter() throws IOException {
    LocalVoter voter = startedVoter;
    if (voter == null) {
      throw new IOException("the controller is starting");
    }
    return voter;
  }

  private static RaftServer getServer(LocalVoter voter) {
    return voter.getDivision().getRaftServer();
  }

  private static Predicate<StartupFilter> allowsSender(RaftRpcRequestProto header) {
    return filter -> filter.allowsGroup(RpcExtensions.getGroupId(header));
  }

  private static Predicate<StartupFilter> allowsVote(RequestVoteRequestProto request) {
    EntryId lastEntry = getCandidateLastEntry(request);
    return filter -> filter.allowsVote(lastEntry, request.getCandidateTerm(), request.getPreVote());
  }

  static RequestVoteReplyProto createRefusal(RequestVoteRequestProto request) {
    RaftRpcRequestProto header = request.getServerRequest();
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(header.getRequestorId())
                .setReplyId(header.getReplyId())
                .setRaftGroupId(header.getRaftGroupId()))
        .build();
  }

  private static EntryId getCandidateLastEntry(RequestVoteRequestProto request) {
    TermIndexProto last = request.getCandidateLastEntry();
    return last.getTerm() == 0 ? EntryId.NONE : new EntryId(last.getTerm(), last.getIndex());
  }
}
