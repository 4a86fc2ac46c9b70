package io.chainlog.controllerserver;

import io.chainlog.cluster.GatewayPoll;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.controller.ControllerCore;
import io.chainlog.controller.ControllerEnvironment;
import io.chainlog.controller.session.PollConnection;
import io.chainlog.controller.state.Command;
import io.chainlog.controller.state.StateCodec;
import io.chainlog.controllerserver.raft.RaftReplica;
import io.chainlog.controllerserver.raft.ReplicatedState;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.transport.EventLoopScheduler;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the events of Raft and of the sockets to the one thread of the {@link ControllerCore}. */
final class CoreDriver implements ReplicatedState {
  private static final Logger LOGGER = LoggerFactory.getLogger(CoreDriver.class);

  /** Below the 2 s for which a node's relay waits for the response. */
  private static final Duration VERSION_QUERY_TIMEOUT = Duration.ofMillis(1500);

  private final EventLoopScheduler scheduler;
  private final Consumer<Throwable> failureHandler;
  private final ControllerCore core;
  private final boolean usesStandbys;
  private final CompletableFuture<RaftReplica> attachedReplica = new CompletableFuture<>();
  private boolean leading;

  /**
   * A poll or a command completes it too, because the probe's own task waits behind all queued
   * work.
   */
  private volatile CompletableFuture<Void> progressProbe = CompletableFuture.completedFuture(null);

  CoreDriver(
      EventLoopScheduler scheduler, boolean usesStandbys, Consumer<Throwable> failureHandler) {
    this.usesStandbys = usesStandbys;
    this.scheduler = scheduler;
    this.failureHandler = failureHandler;
    core = new ControllerCore(scheduler, new RaftEnvironment());
  }

  /**
   * Must precede every poll and admin request. The events of Raft may come first: a sole replica
   * elects itself and applies its log while it is being opened.
   */
  void attachReplica(RaftReplica replica) {
    attachedReplica.complete(replica);
  }

  /** The caller is on the core's thread. */
  void handlePoll(PollConnection connection, Poll poll) {
    scheduler.runGuarded(() -> core.handlePoll(connection, poll));
    progressProbe.complete(null);
  }

  /** The caller is on the core's thread. */
  void handleGatewayPoll(PollConnection connection, GatewayPoll poll) {
    scheduler.runGuarded(() -> core.handleGatewayPoll(connection, poll));
  }

  /** The caller is on the core's thread. The methods below may be called from any thread. */
  void handleConnectionClose(PollConnection connection) {
    scheduler.runGuarded(() -> core.handleConnectionClose(connection));
  }

  /**
   * Runs a request, or else passes the leader's poll address, or "", to {@code redirectHandler}.
   */
  void handleAdmin(
      AdminCall call, Consumer<AdminResponse> responseHandler, Consumer<String> redirectHandler) {
    scheduler.execute(
        () -> {
          if (!leading) {
            redirectHandler.accept(findLeaderAddress());
          } else if (call.request() instanceof AdminRequest.ReplaceController replacement) {
            replaceController(call, replacement, responseHandler);
          } else if (call.request() instanceof AdminRequest.FinalizeUpgrade) {
            finalizeUpgrade(call, responseHandler);
          } else {
            core.handleAdmin(call, responseHandler);
          }
        });
  }

  /** A follower may have restarted with an earlier release since its last status. */
  private void finalizeUpgrade(AdminCall call, Consumer<AdminResponse> responseHandler) {
    var _ =
        getReplica()
            .refreshVersions(VERSION_QUERY_TIMEOUT)
            .thenCompose(_ -> callCore(call))
            .thenAccept(responseHandler);
  }

  /** The deadline of {@code call} is a cluster time, which the revision has. */
  private void replaceController(
      AdminCall call,
      AdminRequest.ReplaceController request,
      Consumer<AdminResponse> responseHandler) {
    int clusterVersion = core.getClusterVersion();
    var _ =
        callCore(new AdminCall(new AdminRequest.GetRevision()))
            .thenCompose(
                response ->
                    response instanceof AdminResponse.Revision revision
                        ? new ControllerReplacement(
                                getReplica(), request, call.condition(), revision.timeMs())
                            .replaceController(clusterVersion, () -> callCore(call))
                        : CompletableFuture.completedFuture(response))
            .thenAccept(responseHandler);
  }

  private CompletableFuture<AdminResponse> callCore(AdminCall call) {
    var response = new CompletableFuture<AdminResponse>();
    scheduler.execute(() -> core.handleAdmin(call, response::complete));
    return response;
  }

  @Override
  public void applyCommand(byte[] bytes) {
    Command command;
    try {
      command = StateCodec.decodeCommand(CommandCompression.decompressCommand(bytes));
    } catch (MalformedDataException exception) {
      handleFailure(exception);
      throw exception;
    }
    scheduler.execute(
        () -> {
          core.applyCommand(command);
          progressProbe.complete(null);
          runAfterAttachment(this::initializeGroupId);
        });
  }

  private void initializeGroupId() {
    try {
      getReplica().initializeGroupId(core.getClusterId());
    } catch (IOException exception) {
      handleFailure(exception);
    }
  }

  /** Runs {@code task} now if the replica is attached. The caller is on the core's thread. */
  private void runAfterAttachment(Runnable task) {
    if (attachedReplica.isDone()) {
      task.run();
    } else {
      var _ = attachedReplica.thenRun(() -> scheduler.execute(task));
    }
  }

  @Override
  public CompletableFuture<byte[]> createSnapshot() {
    return CompletableFuture.supplyAsync(core::copyState, scheduler)
        .thenApplyAsync(StateCodec::encodeSnapshot);
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    scheduler.execute(() -> core.restoreSnapshot(snapshot));
  }

  @Override
  public void handleLeadershipGain(long term) {
    scheduler.execute(() -> runAfterAttachment(() -> startLeadership(term)));
  }

  private void startLeadership(long term) {
    // Gains and losses come from different threads of Ratis, and so in either order.
    if (!leading && getReplica().isLeaderOf(term)) {
      LOGGER.info("Leading the controllers in term {}", term);
      leading = true;
      core.handleLeadershipGain();
    }
  }

  @Override
  public void handleLeadershipLoss() {
    scheduler.execute(
        () -> {
          if (leading) {
            LOGGER.info("No longer leading the controllers");
            leading = false;
            core.handleLeadershipLoss();
          }
        });
  }

  @Override
  public CompletableFuture<Void> probeProgress() {
    progressProbe = CompletableFuture.runAsync(() -> {}, scheduler);
    return progressProbe;
  }

  @Override
  public void handleFailure(Throwable failure) {
    failureHandler.accept(failure);
  }

  private String findLeaderAddress() {
    return getControllerStatuses().stream()
        .filter(ControllerStatus::leader)
        .map(ControllerStatus::address)
        .findFirst()
        .orElse("");
  }

  private List<ControllerStatus> getControllerStatuses() {
    String leaderId = getReplica().getLeaderId();
    List<String> silentIds = getReplica().findSilentFollowerIds();
    return getReplica().getMembers().stream()
        .map(
            peer ->
                new ControllerStatus(
                    peer.id(),
                    peer.pollAddress(),
                    peer.id().equals(leaderId),
                    !silentIds.contains(peer.id()),
                    getReplica().getSite(peer.id()),
                    getReplica().getLatestVersion(peer.id())))
        .toList();
  }

  private RaftReplica getReplica() {
    return attachedReplica.resultNow();
  }

  private final class RaftEnvironment implements ControllerEnvironment {
    private final SecureRandom random = new SecureRandom();

    @Override
    public void submitCommand(byte[] command) {
      getReplica().submitCommand(CommandCompression.compressCommand(command));
    }

    @Override
    public List<ControllerStatus> getControllers() {
      return getControllerStatuses();
    }

    @Override
    public void startElection() {
      runInBackground(getReplica()::startElection);
    }

    @Override
    public boolean hasAppliedCurrentCommand() {
      return getReplica().hasAppliedCurrentCommand();
    }

    @Override
    public String getControllerId() {
      return getReplica().getId();
    }

    @Override
    public boolean usesStandbys() {
      return usesStandbys;
    }

    @Override
    public long getRestoreId() {
      // The first group id is the cluster id, and each restore draws another one.
      long groupId = getReplica().getGroupId();
      return groupId == core.getClusterId() ? 0 : groupId;
    }

    @Override
    public boolean isLogCurrent() {
      return getReplica().isMajorityCurrent();
    }

    @Override
    public void runInBackground(Runnable task) {
      ForkJoinPool.commonPool().execute(() -> scheduler.runGuarded(task));
    }

    @Override
    public long generateRandomLong() {
      return random.nextLong();
    }
  }
}
