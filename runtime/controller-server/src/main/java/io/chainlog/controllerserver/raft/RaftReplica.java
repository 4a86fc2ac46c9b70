package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.config.ControllerConfig;
import io.chainlog.controllerserver.config.ControllerInstrumentation;
import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.transport.security.SecurityContext;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Level;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.protocol.exceptions.ReconfigurationTimeoutException;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of the controllers' Raft group: embedded Ratis behind the startup filter. */
public final class RaftReplica implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplica.class);

  /** gRPC prints its own informational lines to standard error. The field keeps the level alive. */
  private static final java.util.logging.Logger GRPC_LOGGER =
      java.util.logging.Logger.getLogger("org.apache.ratis.thirdparty");

  private static final long HANDOVER_TIMEOUT_MS = 1000;

  /** Ratis deposes a leader that appends an entry of more than 4 MiB. */
  private static final int MAX_COMMAND_BYTES = (4 << 20) - 1024;

  /** About 7 minutes of a leader's 10 commands a second. */
  public static final int DEFAULT_SNAPSHOT_INTERVAL_ENTRIES = 4096;

  private final ControllerConfig config;
  private final ControllerDirectory directory;
  private final RpcFilter filter;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final LocalVoter voter;
  private final PeerMonitor monitor;
  private final CommitHistoryFile historyFile;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong nextCallId = new AtomicLong();

  /** A follower needs the members for every poll that it redirects. */
  private volatile @Nullable CachedMembers cachedMembers;

  private record CachedMembers(RaftConfiguration configuration, List<ControllerPeer> members) {}

  /** The dependencies of a replica. */
  public record Options(
      ControllerConfig config,
      SecurityContext security,
      ControllerInstrumentation instrumentation,
      int snapshotIntervalEntries) {}

  /**
   * A reading of the replica's state.
   *
   * @param leaderId empty if it knows no leader
   * @param awaitsFirstCommit whether it leads and has committed nothing in its term
   * @param waitReason why it does not vote yet, or empty
   */
  public record Status(
      long term,
      long commitIndex,
      String leaderId,
      boolean caughtUp,
      boolean awaitsFirstCommit,
      String waitReason) {
    /** Returns why the replica does not count towards a working majority, or empty. */
    public String describeWait() {
      if (!waitReason.isEmpty()) {
        return "not voting yet: " + waitReason;
      }
      if (awaitsFirstCommit) {
        return "leading term %d, in which no entry has committed yet".formatted(term);
      }
      return !caughtUp ? "copying the Raft log" : leaderId.isEmpty() ? "no leader is known" : "";
    }
  }

  private RaftReplica(
      ControllerConfig config,
      ControllerDirectory directory,
      RpcFilter filter,
      RaftServer server,
      CommitHistoryFile historyFile,
      ReplicatedState state)
      throws IOException {
    this.historyFile = historyFile;
    this.config = config;
    this.directory = directory;
    this.filter = filter;
    this.server = server;
    division = server.getDivision(RaftFiles.RATIS_GROUP);
    AdaptiveTimeouts.installTimeouts(division);
    voter = new LocalVoter(division, directory);
    monitor =
        new PeerMonitor(
            voter,
            config.peers().stream().map(ControllerPeer::id).toList(),
            filter.getLeaderWatch(),
            new StateWatchdog(state::probeProgress, filter, this::transferLeadership),
            state::handleFailure);
  }

  /** Loads the log and listens for peers. The replica takes no part until {@link #joinGroup}. */
  public static RaftReplica openReplica(Options options, ReplicatedState state) throws IOException {
    ControllerConfig config = options.config();
    return openReplica(
        options,
        state,
        ControllerDirectory.openDirectory(
            config.dataDirectory(), config.id(), config.peers().size() > 1));
  }

  /** Closes {@code directory} with the replica, or at a failure. */
  static RaftReplica openReplica(
      Options options, ReplicatedState state, ControllerDirectory directory) throws IOException {
    // Otherwise Ratis ends the JVM when it cannot bind its port.
    ExitUtils.disableSystemExit();
    GRPC_LOGGER.setLevel(Level.SEVERE);
    ControllerConfig config = options.config();
    var filter =
        new RpcFilter(options.instrumentation(), options.security().getClock(), config.site());
    RaftServer server = null;
    try {
      var historyFile =
          new CommitHistoryFile(
              config.dataDirectory(), directory.getVerifiedLastEntry(), state::handleFailure);
      var syncer = new RaftSyncer(directory.getRaftFiles(), state::handleFailure);
      server =
          RaftServer.newBuilder()
              .setServerId(RaftPeerId.valueOf(config.id()))
              .setGroup(RaftGroup.valueOf(RaftFiles.RATIS_GROUP, toRaftPeers(config.peers())))
              .setOption(RaftStorage.StartupOption.RECOVER)
              .setStateMachine(new RatisStateMachine(state, syncer, historyFile.getHistory()))
              .setProperties(
                  RaftSettings.createProperties(
                      directory.getRaftFiles().getRoot(),
                      config.getRaftListenAddress().bind(),
                      options.snapshotIntervalEntries()))
              .setParameters(RaftSettings.createParameters(filter, options.security()))
              .build();
      server.start();
      directory.completeStart(server.getDivision(RaftFiles.RATIS_GROUP));
      return new RaftReplica(config, directory, filter, server, historyFile, state);
    } catch (IOException | RuntimeException exception) {
      try (directory) {
        if (server != null) {
          server.close();
        }
      }
      throw new IOException(
          "cannot start Raft on %s: %s"
              .formatted(
                  config.getRaftListenAddress().bind(),
                  Throwables.getRootCause(exception).getMessage()),
          exception);
    }
  }

  /** Starts to answer peers and to query them. */
  public void joinGroup() {
    filter.attachVoter(voter);
    monitor.startThread();
    // The monitor's queries can block for longer than an election timeout.
    Thread.ofPlatform().name("raft-join").daemon().start(() -> JoinWatch.deferElections(voter));
    historyFile.startWrites();
  }

  /**
   * Returns whether a majority of {@link LocalVoter#isCurrent current} voters elected this leader.
   * Otherwise every log of the election may be from a snapshot or a backup.
   */
  public boolean isMajorityCurrent() {
    return filter.isMajorityCurrent(voter);
  }

  /** Returns whether this process has applied a command during the term of that command. */
  public boolean hasFollowedLeader() {
    return voter.getStateMachine().hasFollowedLeader();
  }

  /** See {@link io.chainlog.controller.ControllerEnvironment#hasAppliedCurrentCommand}. */
  public boolean hasAppliedCurrentCommand() {
    return voter.hasAppliedCurrentCommand();
  }

  /** Returns the Raft address that this process uses for a present or former member. */
  public Optional<String> findRaftAddress(String id) {
    return ((OutboundTransport) server.getServerRpc()).findAddress(id);
  }

  /** Appends a command if this replica leads. Only its application shows that it committed. */
  public void submitCommand(byte[] command) {
    if (command.length > MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException(
          "command length=%d exceeds %d".formatted(command.length, MAX_COMMAND_BYTES));
    }
    var request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(RaftFiles.RATIS_GROUP)
            .setCallId(nextCallId.getAndIncrement())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(command)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      // The server's own method of this name waits for a thread pool, which the division skips.
      var _ = ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request);
    } catch (IOException exception) {
      LOGGER.warn("Dropped a command of {} bytes: {}", command.length, exception.toString());
    }
  }

  /** Stores the id that tells this group from others, unless one is known. */
  public void initializeGroupId(long groupId) throws IOException {
    if (voter.getGroupId() == 0) {
      voter.initializeGroupId(groupId);
    }
  }

  LocalVoter getVoter() {
    return voter;
  }

  RpcFilter getFilter() {
    return filter;
  }

  public long getGroupId() {
    return voter.getGroupId();
  }

  public boolean isLeaderOf(long term) {
    return division.getInfo().isLeader() && division.getInfo().getCurrentTerm() == term;
  }

  /** Returns the id of the leader that this replica knows, or empty. */
  public String getLeaderId() {
    RaftPeerId leaderId = division.getInfo().getLeaderId();
    return leaderId == null ? "" : leaderId.toString();
  }

  /** Returns the followers that have not answered this leader within a request timeout. */
  public List<String> findSilentFollowerIds() {
    return division.getInfo().isLeader() ? filter.findSilentFollowerIds() : List.of();
  }

  /** Returns a controller's site label, or an empty string if it is not known. */
  public String getSite(String controllerId) {
    return filter.getSite(controllerId);
  }

  /** See {@link LocalVoter#getLatestVersion}. */
  public int getLatestVersion(String id) {
    return voter.getLatestVersion(id);
  }

  /**
   * Queries all other members. Once it completes, {@link #getLatestVersion} is from a status after
   * this call, or is 0 for a member that has not answered within {@code timeout}.
   */
  public CompletableFuture<Void> refreshVersions(Duration timeout) {
    return CompletableFuture.allOf(
        getMembers().stream()
            .filter(peer -> !peer.id().equals(getId()))
            .map(
                peer ->
                    probeController(peer, timeout)
                        .exceptionally(
                            _ -> {
                              voter.clearPeerVersion(peer.id());
                              return null;
                            }))
            .toArray(CompletableFuture<?>[]::new));
  }

  public Status getStatus() {
    return new Status(
        division.getInfo().getCurrentTerm(),
        division.getRaftLog().getLastCommittedIndex(),
        getLeaderId(),
        voter.isCaughtUp(),
        division.getInfo().isLeader() && !division.getInfo().isLeaderReady(),
        monitor.getWaitReason());
  }

  /** Returns the voters in the order of their ids. Configured addresses override stored ones. */
  public List<ControllerPeer> getMembers() {
    RaftConfiguration configuration = division.getRaftConf();
    CachedMembers cached = cachedMembers;
    if (cached == null || !cached.configuration().equals(configuration)) {
      cached = new CachedMembers(configuration, listMembers(configuration));
      cachedMembers = cached;
    }
    return cached.members();
  }

  private List<ControllerPeer> listMembers(RaftConfiguration configuration) {
    return configuration.getCurrentPeers().stream()
        .map(
            peer -> {
              String id = peer.getId().toString();
              return config
                  .findPeer(id)
                  .orElseGet(
                      () -> new ControllerPeer(id, peer.getClientAddress(), peer.getAddress()));
            })
        .sorted(Comparator.comparing(ControllerPeer::id))
        .toList();
  }

  /** Fails unless the process at the Raft address of {@code peer} answers in time with its id. */
  public CompletableFuture<?> probeController(ControllerPeer peer, Duration timeout) {
    try {
      return monitor.probePeer(peer, timeout);
    } catch (IOException exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }

  /**
   * Changes the voters by joint consensus, once each new one has nearly caught up. They are added
   * as voters: a promoted listener cannot vote until the leader changes. It fails unless the voters
   * are still {@code expectedMembers}. Ratis keeps the address of a new voter for good, so that
   * must have passed {@link #probeController}.
   */
  public CompletableFuture<Void> changeMembers(
      List<ControllerPeer> expectedMembers, List<ControllerPeer> members, Duration timeout) {
    return setConfiguration(expectedMembers, members)
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete((_, failure) -> abortMemberChange(failure));
  }

  /**
   * Completes once the voter {@code id} has synced the log up to the present member list. Ratis
   * adds a voter that is up to 1,000 entries behind. Fails if this replica stops leading first.
   */
  public CompletableFuture<Void> awaitReplication(String id, Duration timeout) {
    long index = division.getRaftConf().getLogEntryIndex();
    var result = new CompletableFuture<Void>().orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
    Thread.startVirtualThread(
        () -> {
          while (!result.isDone()) {
            if (id.equals(getId()) || filter.getMatchIndex(RaftPeerId.valueOf(id)) >= index) {
              result.complete(null);
            } else if (!division.getInfo().isLeader()) {
              result.completeExceptionally(new IOException("the leader changed"));
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LeaderWatch.CHECK_INTERVAL_MS));
          }
        });
    return result;
  }

  /** Ratis checks its own timeout only while idle, so only the end of the term aborts a change. */
  private void abortMemberChange(@Nullable Throwable failure) {
    if (failure instanceof TimeoutException) {
      try {
        voter.stepDown();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  private CompletableFuture<Void> setConfiguration(
      List<ControllerPeer> expectedMembers, List<ControllerPeer> members) {
    try {
      return server
          .setConfigurationAsync(
              new SetConfigurationRequest(
                  clientId,
                  server.getId(),
                  RaftFiles.RATIS_GROUP,
                  nextCallId.getAndIncrement(),
                  SetConfigurationRequest.Arguments.newBuilder()
                      .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                      .setServersInCurrentConf(toRaftPeers(expectedMembers))
                      .setServersInNewConf(toRaftPeers(members))
                      .build()))
          .thenCompose(RaftReplica::checkReply);
    } catch (IOException exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }

  public String getId() {
    return config.id();
  }

  /** If this replica is a follower that may vote, it campaigns against the present leader. */
  public void startElection() {
    try {
      if (division.getInfo().isFollower() && voter.isCaughtUp()) {
        voter.startElection(voter.getLastEntry());
      }
    } catch (IOException exception) {
      LOGGER.warn("Cannot start an election: {}", exception.toString());
    }
  }

  /** If this replica leads, makes its most advanced follower the leader. */
  public CompletableFuture<Void> transferLeadership() {
    DivisionInfo info = division.getInfo();
    Optional<RaftPeerId> successor =
        division.getRaftConf().getCurrentPeers().stream()
            .map(RaftPeer::getId)
            .filter(id -> !id.equals(server.getId()))
            .max(Comparator.comparingLong(filter::getMatchIndex));
    if (!info.isLeader() || successor.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    try {
      return server
          .transferLeadershipAsync(
              new TransferLeadershipRequest(
                  clientId,
                  server.getId(),
                  RaftFiles.RATIS_GROUP,
                  nextCallId.getAndIncrement(),
                  successor.get(),
                  HANDOVER_TIMEOUT_MS))
          .thenCompose(RaftReplica::checkReply);
    } catch (IOException exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }

  /** Stops without a handover, as a crash would. */
  @Override
  public void close() throws IOException {
    monitor.close();
    try (directory;
        historyFile) {
      server.close();
    }
  }

  private static CompletableFuture<Void> checkReply(RaftClientReply reply) {
    if (reply.getException() instanceof ReconfigurationTimeoutException timeout) {
      return CompletableFuture.failedFuture(new TimeoutException(timeout.getMessage()));
    }
    return reply.isSuccess()
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(reply.getException());
  }

  private static List<RaftPeer> toRaftPeers(List<ControllerPeer> peers) {
    return peers.stream()
        .map(
            peer ->
                RaftPeer.newBuilder()
                    .setId(peer.id())
                    .setAddress(peer.raftAddress())
                    .setClientAddress(peer.pollAddress())
                    .build())
        .toList();
  }
}
