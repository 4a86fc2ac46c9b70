package io.chainlog.controllerserver.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.controllerserver.FreePorts;
import io.chainlog.controllerserver.config.ControllerConfig;
import io.chainlog.controllerserver.config.ControllerInstrumentation;
import io.chainlog.controllerserver.filter.EntryId;
import io.chainlog.controllerserver.filter.PeerStatus;
import io.chainlog.transport.security.CredentialClock;
import io.chainlog.transport.security.SecurityConfig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The filter around a real, otherwise idle Ratis server. Flight recorder events show the syncs. */
class RpcFilterTest {
  private static final RaftPeerId LOCAL_ID = RaftPeerId.valueOf("c0");
  private static final RaftPeerId PEER_ID = RaftPeerId.valueOf("c1");

  @TempDir Path root;
  private final RpcFilter filter =
      new RpcFilter(ControllerInstrumentation.NONE, new CredentialClock(), "");
  private TestReplica replica;
  private LocalVoter voter;
  private RaftServer server;
  private EntryId lastEntryOfPeers = EntryId.NONE;

  @BeforeEach
  void openFilter() throws IOException {
    var config =
        new ControllerConfig(
            "c0",
            root.resolve("c0"),
            FreePorts.createPeers(5),
            "",
            "",
            SecurityConfig.LOOPBACK_ONLY);
    replica = new TestReplica(config, TestGroup.SNAPSHOT_INTERVAL_ENTRIES);
    voter = replica.replica.getVoter();
    server = voter.getDivision().getRaftServer();
    List<PeerStatus> replies =
        Stream.of("c1", "c2", "c3", "c4")
            .map(
                id ->
                    new PeerStatus(
                        id,
                        0,
                        0,
                        lastEntryOfPeers,
                        false,
                        true,
                        false,
                        voter.getMembership(),
                        false,
                        ClusterVersion.LATEST))
            .toList();
    assertThat(voter.completeRound(replies)).isEmpty();
    filter.attachVoter(voter);
  }

  @AfterEach
  void closeReplica() throws IOException {
    replica.close();
  }

  @Test
  void syncsVoteBeforeGrantingIt() throws Throwable {
    assertSync(
        "/current",
        () ->
            assertThat(
                    filter
                        .handleVoteRequest(createVoteRequest(PEER_ID, LOCAL_ID, 1))
                        .getServerReply()
                        .getSuccess())
                .isTrue());
  }

  @Test
  void syncsOwnTermBeforeCountingVote() throws Throwable {
    server.requestVote(createVoteRequest(PEER_ID, LOCAL_ID, 1));

    assertSync(
        "/current",
        () ->
            filter.sendVoteRequest(
                _ -> RequestVoteReplyProto.getDefaultInstance(),
                createVoteRequest(LOCAL_ID, PEER_ID, 1)));
  }

  @Test
  void syncsTermOfLeaderBeforeAcknowledging() throws Throwable {
    assertSync(
        "/current",
        () -> filter.handleAppend(server::appendEntriesAsync, createHeartbeat(1)).get());
  }

  @Test
  void repeatsVoteRequestsAfterMajorityOfFive() throws Exception {
    var requestCount = new AtomicInteger();
    // Both voters grant the first request, and then lose their votes.
    RpcFilter.Call<RequestVoteRequestProto, RequestVoteReplyProto> voters =
        _ ->
            RequestVoteReplyProto.newBuilder()
                .setServerReply(
                    RaftRpcReplyProto.newBuilder().setSuccess(requestCount.incrementAndGet() <= 2))
                .build();
    var firstVote =
        new FutureTask<>(
            () -> filter.sendVoteRequest(voters, createVoteRequest(LOCAL_ID, PEER_ID, 1)));
    Thread.ofPlatform().start(firstVote);

    var secondVote =
        filter.sendVoteRequest(voters, createVoteRequest(LOCAL_ID, RaftPeerId.valueOf("c2"), 1));

    assertThat(List.of(firstVote.get(), secondVote))
        .noneMatch(vote -> vote.getServerReply().getSuccess());
  }

  @Test
  void syncsReceivedSnapshotBeforeAcknowledging() throws Throwable {
    InstallSnapshotRequestProto request = createSnapshotRequest(1);

    assertSync("/sm/snapshot.1_9", () -> filter.handleSnapshot(request));
  }

  @Test
  void discardsLogThatExtendsPastConflictingSnapshot() throws Exception {
    filter.handleAppend(server::appendEntriesAsync, createAppend(1, 13)).get();

    filter.handleSnapshot(createSnapshotRequest(2));

    assertThat(voter.getDivision().getRaftLog().getTermIndex(9)).isNull();
    TestGroup.waitUntil(() -> voter.getLastEntry().equals(new EntryId(2, 9)));
  }

  @Test
  void skipsUncommittedEntriesOfEarlierTermInOneStep() throws Exception {
    filter.handleAppend(server::appendEntriesAsync, createAppend(1, 40)).get();

    assertThat(requestNextIndex(1, 50)).as("behind in the same term").isEqualTo(40);
    assertThat(requestNextIndex(2, 39)).as("conflicting entry").isZero();
    assertThat(requestNextIndex(2, 50)).as("pipelined request").isZero();
  }

  private long requestNextIndex(long term, long previousIndex) throws Exception {
    var request = createHeartbeat(term).toBuilder();
    request.getPreviousLogBuilder().setTerm(term).setIndex(previousIndex);
    return filter.handleAppend(server::appendEntriesAsync, request.build()).get().getNextIndex();
  }

  @Test
  void keepsLogThatExtendsPastMatchingSnapshot() throws Exception {
    filter.handleAppend(server::appendEntriesAsync, createAppend(1, 13)).get();

    filter.handleSnapshot(createSnapshotRequest(1));

    assertThat(voter.getLastEntry()).isEqualTo(new EntryId(1, 12));
  }

  @Test
  void ignoresMemberListInSnapshotOfDeposedLeader() throws Exception {
    filter.handleAppend(server::appendEntriesAsync, createHeartbeat(2)).get();
    var request = createSnapshotRequest(1).toBuilder();
    request
        .getLastRaftConfigurationLogEntryProtoBuilder()
        .setTerm(1)
        .setIndex(5)
        .getConfigurationEntryBuilder()
        .addPeersBuilder()
        .setId(PEER_ID.toByteString());

    assertThat(filter.handleSnapshot(request.build()).getResult())
        .isEqualTo(InstallSnapshotResult.NOT_LEADER);

    assertThat(voter.getMembership().listIds()).hasSize(5);
  }

  @Test
  void keepsNewerMemberListAfterLateDuplicateAppend() throws Exception {
    filter.handleAppend(server::appendEntriesAsync, createAppendWithMemberChange(5)).get();

    var reply = filter.handleAppend(server::appendEntriesAsync, createAppend(1, 3)).get();

    assertThat(voter.getMembership().listIds()).containsExactly("c0", "c1");
    assertThat(reply.getMatchIndex()).isEqualTo(2);
    assertThat(reply.getIsHearbeat()).isFalse();
  }

  @Test
  void keepsNewerMemberListAfterLateSnapshot() throws Exception {
    var snapshot = createSnapshotRequest(1).toBuilder();
    snapshot.setLastRaftConfigurationLogEntryProto(createMemberEntry(0, 5));
    filter.handleAppend(server::appendEntriesAsync, createAppendWithMemberChange(12)).get();

    filter.handleSnapshot(snapshot.build());

    assertThat(voter.getMembership().listIds()).containsExactly("c0", "c1");
  }

  @Test
  void keepsRunningAndVotesWhileItsLogPredatesItsAddition() throws Exception {
    replica.replica.joinGroup();
    appendMemberListWithoutLocalId();

    TestGroup.createWait()
        .during(Duration.ofMillis(2 * RaftSettings.REQUEST_TIMEOUT_MS))
        .failFast(() -> !voter.getDivision().getInfo().isAlive())
        .until(() -> true);

    var preVote =
        createVoteRequest(RaftPeerId.valueOf("c2"), LOCAL_ID, 1).toBuilder()
            .setPreVote(true)
            .setCandidateLastEntry(TermIndex.valueOf(1, 5).toProto());
    assertThat(filter.handleVoteRequest(preVote.build()).getServerReply().getSuccess()).isTrue();
    assertThat(requestVoteWithLongerLog("c2", 2)).isTrue();
  }

  @Test
  void reportsCurrentStatusOnlyOnceCaughtUp() throws Exception {
    replica.close();
    lastEntryOfPeers = new EntryId(1, 5);
    openFilter();
    filter.handleAppend(server::appendEntriesAsync, createAppend(1, 3)).get();
    var commit =
        createHeartbeat(1).toBuilder()
            .setLeaderCommit(2)
            .setPreviousLog(TermIndex.valueOf(1, 2).toProto());
    filter.handleAppend(server::appendEntriesAsync, commit.build()).get();
    TestGroup.waitUntil(voter.getStateMachine()::hasFollowedLeader);
    assertThat(voter.createStatus().current()).isFalse();

    filter.handleAppend(server::appendEntriesAsync, createAppend(1, 6)).get();

    assertThat(voter.createStatus().current()).isTrue();
  }

  /** The stored member list has c1 to c3. */
  @ParameterizedTest
  @ValueSource(strings = {"c2", "c4"})
  void votesOnceAfterRestartWithLogThatPredatesItsAddition(String candidateId) throws Exception {
    appendMemberListWithoutLocalId();
    replica.close();
    openFilter();

    assertThat(requestVoteWithLongerLog(candidateId, 2)).isTrue();

    for (String id : List.of("c1", "c2", "c3", "c4")) {
      assertThat(requestVoteWithLongerLog(id, 2)).as(id).isEqualTo(id.equals(candidateId));
    }
  }

  private void appendMemberListWithoutLocalId() throws Exception {
    var members = createMemberEntry(0, 4).toBuilder();
    members.getConfigurationEntryBuilder().removePeers(0);
    filter
        .handleAppend(
            server::appendEntriesAsync, createHeartbeat(1).toBuilder().addEntries(members).build())
        .get();
  }

  private AppendEntriesRequestProto createAppendWithMemberChange(int changeIndex) {
    return createAppend(1, changeIndex).toBuilder()
        .addEntries(createMemberEntry(changeIndex, 2))
        .build();
  }

  private LogEntryProto createMemberEntry(long index, int memberCount) {
    var entry = LogEntryProto.newBuilder().setTerm(1).setIndex(index);
    for (int memberIndex = 0; memberIndex < memberCount; memberIndex++) {
      var id = RaftPeerId.valueOf("c" + memberIndex);
      entry
          .getConfigurationEntryBuilder()
          .addPeers(voter.getDivision().getRaftConf().getPeer(id).getRaftPeerProto());
    }
    return entry.build();
  }

  @Test
  void acknowledgesNoResentEntryWhileTruncationIsQueued() throws Exception {
    filter.handleAppend(server::appendEntriesAsync, createAppend(1, 10)).get();
    var truncation = new CompletableFuture<AppendEntriesReplyProto>();
    var hasStarted = new AtomicBoolean();
    RpcFilter.Call<AppendEntriesRequestProto, CompletableFuture<AppendEntriesReplyProto>> ratis =
        _ ->
            hasStarted.getAndSet(true)
                ? CompletableFuture.completedFuture(createAcknowledgement(4))
                : truncation;
    var first = new FutureTask<>(() -> filter.handleAppend(ratis, createAppend(2, 5)).get());
    var resent = new FutureTask<>(() -> filter.handleAppend(ratis, createAppend(2, 5)).get());
    Thread firstThread = Thread.ofPlatform().start(first);
    TestGroup.waitUntil(() -> hasStarted.get() && firstThread.getState() == Thread.State.WAITING);

    Thread resentThread = Thread.ofPlatform().start(resent);
    TestGroup.waitUntil(() -> resentThread.getState() == Thread.State.BLOCKED || resent.isDone());
    boolean isAcknowledgedEarly = resent.isDone();
    truncation.complete(createAcknowledgement(4));

    assertThat(isAcknowledgedEarly).isFalse();
    assertThat(List.of(first.get(), resent.get())).allMatch(reply -> reply.getMatchIndex() == 4);
  }

  /** Each thread writes as a candidate does, without the lock of Ratis. */
  @Test
  void serializesConcurrentTermWrites() throws Exception {
    var term = new AtomicLong();
    Callable<Long> write =
        () -> {
          long writtenTerm = term.incrementAndGet();
          writeVote(writtenTerm, LOCAL_ID);
          assertThat(voter.getFiles().getTermFile().readTerm(0))
              .isGreaterThanOrEqualTo(writtenTerm);
          return writtenTerm;
        };

    try (var executor = Executors.newFixedThreadPool(4)) {
      for (var result : executor.invokeAll(Collections.nCopies(200, write))) {
        result.get();
      }
    }
  }

  /** The test writes term 2 as a candidate does: under the writer's lock, but not that of Ratis. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writesLaterTermOnlyAfterWriteInProgress(boolean isVote) throws Exception {
    filter.handleAppend(server::appendEntriesAsync, createHeartbeat(1)).get();
    Path termFile = getLogDirectory().resolve("raft-meta");
    var request =
        new FutureTask<>(
            () ->
                isVote
                    ? filter.handleVoteRequest(createVoteRequest(PEER_ID, LOCAL_ID, 3)).getTerm()
                    : filter
                        .handleAppend(server::appendEntriesAsync, createHeartbeat(3))
                        .get()
                        .getTerm());

    synchronized (voter.getDivision().getRaftStorage().getMetadataFile()) {
      Path temporaryFile =
          Files.writeString(termFile.resolveSibling("raft-meta.tmp"), "term=2\nvotedFor=c0\n");
      long ownerId = Thread.currentThread().threadId();
      Thread.ofPlatform().start(request);
      TestGroup.waitUntil(
          () ->
              request.isDone()
                  || Stream.of(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false))
                      .anyMatch(thread -> thread.getLockOwnerId() == ownerId));

      assertThat(request).isNotDone();
      assertThat(temporaryFile).content().contains("term=2");
      Files.move(temporaryFile, termFile, StandardCopyOption.ATOMIC_MOVE);
    }

    request.get();
    assertThat(termFile).content().contains("term=3");
  }

  /** The candidate has read the term and the vote before the request changed them. */
  @Test
  void keepsGrantedVoteAfterDelayedWriteOfCandidate() throws Exception {
    filter.handleVoteRequest(createVoteRequest(PEER_ID, LOCAL_ID, 3));

    writeVote(2, LOCAL_ID);
    writeVote(3, null);

    assertThat(getLogDirectory().resolve("raft-meta")).content().contains("term=3", "votedFor=c1");
  }

  @Test
  void extendsElectionAfterSlowTermWrite() throws Exception {
    grantVoteWithSlowTermWrite();
    assertThat(voter.getDivision().properties().minRpcTimeoutMs()).isGreaterThan(7000);
    var callCount = new AtomicLong();

    filter.sendVoteRequest(
        request -> {
          if (callCount.incrementAndGet() == 1) {
            throw new IOException("injected timeout");
          }
          return RpcFilter.createRefusal(request);
        },
        createVoteRequest(LOCAL_ID, PEER_ID, 1));

    assertThat(callCount).hasValue(2);
  }

  @Test
  void shortensElectionTimeoutOnceDiskIsFastAgain() throws Exception {
    grantVoteWithSlowTermWrite();

    assertThat(AdaptiveTimeouts.getExtensionMs(voter.getDivision())).isPositive();

    TestGroup.createWait()
        .until(
            () -> {
              DiskProbe.probeDisk(voter);
              return AdaptiveTimeouts.getExtensionMs(voter.getDivision()) == 0;
            });

    assertThat(voter.getFiles().getRoot().resolve("sync-probe")).doesNotExist();
  }

  @Test
  void keepsShortTimeoutsUntilFirstRequestForVote() throws IOException {
    DivisionProperties properties = voter.getDivision().properties();
    filter.handleVoteRequest(
        createVoteRequest(PEER_ID, LOCAL_ID, 1).toBuilder().setPreVote(true).build());
    assertThat(properties.minRpcTimeout()).isEqualTo(RaftSettings.FIRST_TIMEOUT_MIN);

    filter.handleVoteRequest(createVoteRequest(PEER_ID, LOCAL_ID, 1));

    assertThat(properties.minRpcTimeoutMs()).isGreaterThanOrEqualTo(1000);
  }

  /** The test holds the writer's lock, as a slow sync would. */
  private void grantVoteWithSlowTermWrite() throws Exception {
    var vote = new FutureTask<>(() -> server.requestVote(createVoteRequest(PEER_ID, LOCAL_ID, 1)));
    synchronized (voter.getDivision().getRaftStorage().getMetadataFile()) {
      Thread thread = Thread.ofPlatform().start(vote);
      TestGroup.createWait()
          .during(Duration.ofSeconds(2))
          .until(() -> thread.getState() == Thread.State.BLOCKED);
    }
    vote.get();
  }

  private void writeVote(long term, RaftPeerId candidateId) throws IOException {
    voter
        .getDivision()
        .getRaftLog()
        .persistMetadata(RaftStorageMetadata.valueOf(term, candidateId));
  }

  @Test
  void syncsVoteOnceForAllThreadsThatWaitForIt() throws Throwable {
    server.requestVote(createVoteRequest(PEER_ID, LOCAL_ID, 1));

    List<RecordedEvent> syncs =
        recordSyncs(
            () -> {
              voter.syncTerm();
              filter.handleVoteRequest(createVoteRequest(PEER_ID, LOCAL_ID, 1));
            });

    assertThat(syncs)
        .filteredOn(event -> getLogDirectory().toString().equals(event.getString("path")))
        .hasSize(1);
  }

  @Test
  void usesFullTimeoutAfterFirstElectionRound() throws IOException {
    filter.sendVoteRequest(
        _ -> RequestVoteReplyProto.getDefaultInstance(), createVoteRequest(LOCAL_ID, PEER_ID, 1));

    assertThat(RaftServerConfigKeys.Rpc.firstElectionTimeoutMin(server.getProperties()))
        .isEqualTo(voter.getDivision().properties().minRpcTimeout());
  }

  @Test
  void commitsNoEntryAtHeartbeatWithoutPreviousEntry() throws Exception {
    filter.handleAppend(server::appendEntriesAsync, createAppend(1, 1)).get();

    var heartbeat = createHeartbeat(2).toBuilder().setLeaderCommit(5).build();
    filter.handleAppend(server::appendEntriesAsync, heartbeat).get();

    assertThat(voter.getDivision().getRaftLog().getLastCommittedIndex()).isEqualTo(-1);
  }

  @Test
  void failsControllerAfterFailedWriteOfTerm() throws IOException {
    Path temporaryFile = Files.createDirectory(getLogDirectory().resolve("raft-meta.tmp"));
    assertThatThrownBy(() -> server.appendEntries(createHeartbeat(1)))
        .isInstanceOf(IOException.class);
    Files.delete(temporaryFile);

    assertThatThrownBy(
            () -> filter.handleAppend(server::appendEntriesAsync, createHeartbeat(1)).get())
        .isInstanceOf(IOException.class);

    assertThat(replica.failure).hasMessageContaining("the write of term=1");
  }

  @Test
  void acknowledgesNothingAfterFailedDirectorySync() throws IOException {
    server.appendEntries(createHeartbeat(1));
    Path movedDirectory = Files.move(getLogDirectory(), root.resolve("moved"));
    assertThatThrownBy(voter::syncTerm).isInstanceOf(IOException.class);
    Files.move(movedDirectory, getLogDirectory());

    assertThat(replica.failure).isNotNull();
    assertThatThrownBy(
            () -> filter.handleAppend(server::appendEntriesAsync, createHeartbeat(1)).get())
        .hasMessageContaining("an earlier sync has failed");
  }

  @Test
  void syncsNameOfNewSegmentBeforeAcknowledging() throws Throwable {
    filter.handleAppend(server::appendEntriesAsync, createHeartbeat(1)).get();

    assertThat(
            recordSyncs(
                () -> filter.handleAppend(server::appendEntriesAsync, createAppend(1, 1)).get()))
        .anyMatch(event -> getLogDirectory().toString().equals(event.getString("path")));
  }

  private Path getLogDirectory() {
    return voter.getFiles().getRoot().resolve(RaftFiles.RATIS_GROUP.getUuid() + "/current");
  }

  @Test
  void refusesRequestsForAnotherMember() throws IOException {
    var header = createHeader(PEER_ID, RaftPeerId.valueOf("c2"));

    assertEachRequestIsRefused(header, "receiverId=c2");
  }

  /** Requests of earlier releases have the group id in field 1000, which is 0 in a new group. */
  @ParameterizedTest
  @ValueSource(longs = {0, 77})
  void refusesRequestsOfEarlierRelease(long groupId) throws IOException {
    var field = UnknownFieldSet.Field.newBuilder().addFixed64(groupId).build();
    var header =
        createHeader(PEER_ID, LOCAL_ID).toBuilder()
            .setUnknownFields(UnknownFieldSet.newBuilder().addField(1000, field).build())
            .build();

    assertEachRequestIsRefused(header, "another release");
  }

  @Test
  void grantsOneVoteInEachTermToCandidatesOutsideItsMemberList() throws Exception {
    assertThat(requestVoteWithLongerLog("c8", 1)).isTrue();

    assertThat(requestVoteWithLongerLog("c8", 1)).isTrue();
    assertThat(requestVoteWithLongerLog("c9", 1)).isFalse();
    assertThat(requestVoteWithLongerLog("c1", 1)).isFalse();
    assertThat(requestVoteWithLongerLog("c1", 2)).isTrue();
    assertThat(requestVoteWithLongerLog("c8", 2)).isFalse();
    filter.handleAppend(server::appendEntriesAsync, createAppend(2, 1)).get();
    voter.startElection(voter.getLastEntry());
    TestGroup.waitUntil(() -> voter.getDivision().getInfo().getCurrentTerm() >= 3);
    assertThat(requestVoteWithLongerLog("c8", 3)).isFalse();
  }

  private boolean requestVoteWithLongerLog(String candidateId, long term) throws IOException {
    var request =
        createVoteRequest(RaftPeerId.valueOf(candidateId), LOCAL_ID, term).toBuilder()
            .setCandidateLastEntry(TermIndex.valueOf(term, 5).toProto());
    return filter.handleVoteRequest(request.build()).getServerReply().getSuccess();
  }

  private void assertEachRequestIsRefused(RaftRpcRequestProto header, String message)
      throws IOException {
    var append = createHeartbeat(1).toBuilder().setServerRequest(header).build();
    var vote = createVoteRequest(PEER_ID, LOCAL_ID, 1).toBuilder().setServerRequest(header).build();
    var snapshot = createSnapshotRequest(1).toBuilder().setServerRequest(header).build();
    var handover = StartLeaderElectionRequestProto.newBuilder().setServerRequest(header).build();

    assertThatThrownBy(() -> filter.handleAppend(server::appendEntriesAsync, append).get())
        .hasMessageContaining(message);
    assertThatThrownBy(() -> filter.handleVoteRequest(vote)).hasMessageContaining(message);
    assertThatThrownBy(() -> filter.handleSnapshot(snapshot)).hasMessageContaining(message);
    assertThatThrownBy(() -> filter.handleHandover(handover)).hasMessageContaining(message);
  }

  private static AppendEntriesRequestProto createAppend(long term, int entryCount) {
    var request = createHeartbeat(term).toBuilder();
    for (int index = 0; index < entryCount; index++) {
      request
          .addEntriesBuilder()
          .setTerm(term)
          .setIndex(index)
          .getStateMachineLogEntryBuilder()
          .setClientId(ClientId.randomId().toByteString())
          .setLogData(ByteString.copyFromUtf8("command"));
    }
    return request.build();
  }

  /** Returns a snapshot at index 9 from the leader of {@code term}. */
  private InstallSnapshotRequestProto createSnapshotRequest(long term) throws IOException {
    Path source = root.resolve("snapshot.%d_9".formatted(term));
    var members =
        RaftConfigurationProto.newBuilder()
            .addAllPeers(
                ProtoUtils.toRaftPeerProtos(voter.getDivision().getRaftConf().getCurrentPeers()));
    var configuration =
        LogEntryProto.newBuilder().setTerm(1).setConfigurationEntry(members).build();
    MD5Hash digest =
        new SnapshotFile(configuration, ByteString.copyFromUtf8("command")).writeSnapshot(source);
    var request =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(createHeader(PEER_ID, LOCAL_ID))
            .setLeaderTerm(term);
    request
        .getSnapshotChunkBuilder()
        .setRequestId("request")
        .setDone(true)
        .setTermIndex(TermIndex.valueOf(term, 9).toProto())
        .addFileChunksBuilder()
        .setFilename("sm/" + source.getFileName())
        .setDone(true)
        .setFileDigest(ByteString.copyFrom(digest.getDigest()))
        .setData(ByteString.copyFrom(Files.readAllBytes(source)));
    return request.build();
  }

  @Test
  void withdrawsAcknowledgementAfterVoteInLaterTerm() throws Exception {
    var appended = new CompletableFuture<AppendEntriesReplyProto>();
    var reply = filter.handleAppend(_ -> appended, createHeartbeat(1));

    filter.handleVoteRequest(createVoteRequest(PEER_ID, LOCAL_ID, 2));
    appended.complete(createAcknowledgement(-1));

    assertThat(reply.get().getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.NOT_LEADER);
    assertThat(reply.get().getTerm()).isEqualTo(2);
  }

  @Test
  void acknowledgesOnlySyncedEntries() throws Exception {
    var reply =
        filter.handleAppend(
            _ -> CompletableFuture.completedFuture(createAcknowledgement(5)), createHeartbeat(1));

    assertThat(reply.get().getMatchIndex())
        .isEqualTo(voter.getDivision().getRaftLog().getFlushIndex())
        .isLessThan(5);
  }

  @Test
  void passesOneAppendAtATimeToRatis() throws Exception {
    var acknowledgement = CompletableFuture.completedFuture(createAcknowledgement(-1));
    var hasSecondAppendStarted = new AtomicBoolean();
    var secondAppend =
        new FutureTask<>(
            () ->
                filter
                    .handleAppend(
                        _ -> {
                          hasSecondAppendStarted.set(true);
                          return acknowledgement;
                        },
                        createHeartbeat(1))
                    .get());

    filter
        .handleAppend(
            _ -> {
              Thread thread = Thread.ofPlatform().start(secondAppend);
              TestGroup.waitUntil(
                  () -> thread.getState() == Thread.State.BLOCKED || secondAppend.isDone());
              assertThat(hasSecondAppendStarted).isFalse();
              return acknowledgement;
            },
            createHeartbeat(1))
        .get();

    secondAppend.get();
  }

  @Test
  void refusesLeaderOfAnotherGroup() throws IOException {
    voter.initializeGroupId(7);
    var request =
        createHeartbeat(1).toBuilder()
            .setServerRequest(RpcExtensions.addGroupId(createHeader(PEER_ID, LOCAL_ID), 8))
            .build();

    // The group id is an unknown field, which must survive serialization.
    var received = AppendEntriesRequestProto.parseFrom(request.toByteArray());

    assertThatThrownBy(() -> filter.handleAppend(server::appendEntriesAsync, received).get())
        .hasMessageContaining("group=8");
  }

  /** A default method that a later Ratis adds would compile, and could bypass the filter. */
  @ParameterizedTest
  @ValueSource(classes = {InboundServer.class, OutboundTransport.class})
  void overridesEveryMethodOfRatis(Class<?> delegate) {
    assertThat(delegate.getMethods()).noneMatch(Method::isDefault);
  }

  private List<RecordedEvent> recordSyncs(Executable action) throws Throwable {
    Path file = root.resolve("syncs.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.execute();
      recording.dump(file);
    }
    return RecordingFile.readAllEvents(file);
  }

  private void assertSync(String pathSuffix, Executable action) throws Throwable {
    assertThat(recordSyncs(action))
        .filteredOn(
            event -> event.getThread().getJavaThreadId() == Thread.currentThread().threadId())
        .anyMatch(event -> event.getString("path").endsWith(pathSuffix));
  }

  private static RequestVoteRequestProto createVoteRequest(
      RaftPeerId senderId, RaftPeerId receiverId, long term) {
    return RequestVoteRequestProto.newBuilder()
        .setServerRequest(createHeader(senderId, receiverId))
        .setCandidateTerm(term)
        .build();
  }

  private static AppendEntriesRequestProto createHeartbeat(long term) {
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(createHeader(PEER_ID, LOCAL_ID))
        .setLeaderTerm(term)
        .setLeaderCommit(-1)
        .build();
  }

  private static AppendEntriesReplyProto createAcknowledgement(long matchIndex) {
    return AppendEntriesReplyProto.newBuilder()
        .setTerm(1)
        .setResult(AppendEntriesReplyProto.AppendResult.SUCCESS)
        .setMatchIndex(matchIndex)
        .build();
  }

  private static RaftRpcRequestProto createHeader(RaftPeerId senderId, RaftPeerId receiverId) {
    return RpcExtensions.addGroupId(LocalVoter.createHeader(senderId, receiverId), 0);
  }
}
