package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.config.ControllerInstrumentation;
import io.chainlog.controllerserver.filter.EntryId;
import io.chainlog.controllerserver.filter.PeerStatus;
import io.chainlog.controllerserver.filter.StartupFilter;
import io.chainlog.controllerserver.filter.VoteTally;
import io.chainlog.controllerserver.raft.RpcExtensions.StatusQuery;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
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
import org.jspecify.annotations.Nullable;

/** Applies the {@link StartupFilter} and the {@link VoteTally} to the requests of Ratis. */
final class RpcFilter {
  private final ControllerInstrumentation instrumentation;
  private final LeaderWatch leaderWatch = new LeaderWatch();
  private final SenderVerifier verifier = new SenderVerifier();
  private final Map<RaftPeerId, FilteredLogAppender> appenders = new ConcurrentHashMap<>();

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

  RpcFilter(ControllerInstrumentation instrumentation) {
    this.instrumentation = instrumentation;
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

  /** Returns the highest index that {@code peerId} has acknowledged to this leader, or -1. */
  long getMatchIndex(RaftPeerId peerId) {
    FilteredLogAppender appender = appenders.get(peerId);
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

  /** Completes the header of an outgoing request. */
  RaftRpcRequestProto prepareHeader(RaftRpcRequestProto header) {
    try {
      instrumentation.interceptRaftRequest();
      return RpcExtensions.addGroupId(header, getVoter().getGroupId()).toBuilder()
          .mergeUnknownFields(RpcExtensions.encodeIncarnation(verifier.getOwnIncarnation()))
          .mergeUnknownFields(RpcExtensions.encodeCopied(getVoter().isDirectoryCopied()))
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
      verifier.recordReply(
          request.getServerRequest().getReplyId().toStringUtf8(),
          RpcExtensions.getIncarnation(status));
      return status;
    }
    if (stateStalled || !voter.testFilter(allowsVote(request))) {
      return createRefusal(request);
    }
    if (request.getPreVote()) {
      return callPeer(rpc, request);
    }
    RequestVoteReplyProto reply = callPeer(rpc, request);
    // Its own vote must be durable before it can win.
    voter.syncTerm();
    if (reply.getServerReply().getSuccess() && awaitConfirmationRound(voter, request)) {
      return callPeer(rpc, request);
    }
    return reply;
  }

  RequestVoteReplyProto handleVoteRequest(RequestVoteRequestProto request) throws IOException {
    return answerVoteRequest(request).toBuilder()
        .mergeUnknownFields(RpcExtensions.encodeCopied(getVoter().isDirectoryCopied()))
        .build();
  }

  private RequestVoteReplyProto answerVoteRequest(RequestVoteRequestProto request)
      throws IOException {
    instrumentation.interceptRaftRequest();
    LocalVoter voter = getVoter();
    Optional<StatusQuery> query = RpcExtensions.decodeStatus(request, StatusQuery.class);
    // Any other query changes nothing, and is how a sender is verified.
    if (query.isEmpty() || query.get().catchingUp()) {
      verifier.checkSender(voter, request.getServerRequest());
    }
    if (query.isPresent()) {
      return createRefusal(request).toBuilder()
          .setUnknownFields(RpcExtensions.encodeStatus(answerQuery(voter, query.get())))
          .mergeUnknownFields(RpcExtensions.encodeIncarnation(verifier.getOwnIncarnation()))
          .build();
    }
    if (!voter.testFilter(allowsSender(request.getServerRequest()).and(allowsVote(request)))) {
      return createRefusal(request);
    }
    RequestVoteReplyProto reply = getServer(voter).requestVote(request);
    if (!request.getPreVote()) {
      voter.getFiles().syncMetadata();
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
    CompletableFuture<AppendEntriesReplyProto> appended;
    synchronized (appendLock) {
      appended = server.sendRequest(request);
    }
    voter.syncTerm();
    return appended.thenApply(
        reply -> {
          // Ratis appends outside its lock, so a later term's vote or status may lack the entries.
          long term = voter.getDivision().getInfo().getCurrentTerm();
          if (term > request.getLeaderTerm()) {
            return reply.toBuilder().setTerm(term).setResult(AppendResult.NOT_LEADER).build();
          }
          // Ratis acknowledges resent entries at once, even if their sync has not ended.
          long flushIndex = voter.getDivision().getRaftLog().getFlushIndex();
          return reply.getMatchIndex() > flushIndex
              ? reply.toBuilder().setMatchIndex(flushIndex).build()
              : reply;
        });
  }

  InstallSnapshotReplyProto handleSnapshot(InstallSnapshotRequestProto request) throws IOException {
    LocalVoter voter = admitLeader(request.getServerRequest(), request.getLeaderTerm());
    InstallSnapshotReplyProto reply;
    try {
      reply = getServer(voter).installSnapshot(request);
    } catch (CorruptedFileException exception) {
      voter.getFiles().deletePartialSnapshots();
      throw exception;
    }
    if (request.getSnapshotChunk().getDone()) {
      voter.getFiles().syncSnapshots();
    }
    return reply;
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
    verifier.checkSender(voter, header);
    if (!voter.testFilter(allowsSender(header).and(filter -> filter.allowsAppend(term)))) {
      throw new IOException(
          "the startup filter refuses term=%d from group=%d"
              .formatted(term, RpcExtensions.getGroupId(header)));
    }
    if (RpcExtensions.isFromCopy(header)) {
      voter.recordCopiedPeer();
    }
    leaderWatch.recordLeaderContact();
    return voter;
  }

  private PeerStatus answerQuery(LocalVoter voter, StatusQuery query) throws IOException {
    PeerStatus sender = query.sender();
    if (query.catchingUp() && voter.testFilter(filter -> filter.allowsGroup(sender.groupId()))) {
      DivisionInfo info = voter.getDivision().getInfo();
      FilteredLogAppender appender = appenders.get(RaftPeerId.valueOf(sender.id()));
      if (info.isLeader() && appender != null) {
        appender.rewindFollower(sender.lastEntry());
      } else if (info.getLeaderId() == null && info.getCurrentTerm() < query.fenceTerm()) {
        advanceTerm(voter, RaftPeerId.valueOf(sender.id()), query.fenceTerm());
      }
    }
    return voter.createStatus();
  }

  /**
   * Ratis adopts the term of any vote request. This one names an empty log and has no candidate.
   */
  private static void advanceTerm(LocalVoter voter, RaftPeerId senderId, long term)
      throws IOException {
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
    if (RpcExtensions.isFromCopy(reply)) {
      getVoter().recordCopiedPeer();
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
    TermIndexProto last = request.getCandidateLastEntry();
    EntryId lastEntry =
        last.getTerm() == 0 ? EntryId.NONE : new EntryId(last.getTerm(), last.getIndex());
    return filter -> filter.allowsVote(lastEntry, request.getCandidateTerm(), request.getPreVote());
  }

  private static RequestVoteReplyProto createRefusal(RequestVoteRequestProto request) {
    RaftRpcRequestProto header = request.getServerRequest();
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(header.getRequestorId())
                .setReplyId(header.getReplyId())
                .setRaftGroupId(header.getRaftGroupId()))
        .build();
  }
}
