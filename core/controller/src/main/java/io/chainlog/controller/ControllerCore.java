package io.chainlog.controller;

import io.chainlog.cluster.GatewayPoll;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.controller.admin.RequestCounts;
import io.chainlog.controller.retention.RecordedTimeTracker;
import io.chainlog.controller.session.PollConnection;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.Command;
import io.chainlog.controller.state.Snapshot;
import io.chainlog.controller.state.StateCodec;
import io.chainlog.protocol.Scheduler;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One controller, without threads, I/O or clocks. A driver supplies the consensus log and the
 * connections, and calls every method on the thread of the {@link Scheduler}.
 *
 * <p>The replicated state changes only in {@link #applyCommand}. All that the leader learns from
 * polls is kept in its {@link Leadership} and is rebuilt by the next leader within one poll
 * interval.
 */
public final class ControllerCore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerCore.class);

  private final Scheduler scheduler;
  private final ControllerEnvironment environment;
  private final RequestCounts requestCounts = new RequestCounts();
  private final TakeoverRule takeoverRule = new TakeoverRule();
  private final RecordedTimeTracker timeTracker = new RecordedTimeTracker();

  /** The open connections that were told that this controller does not lead. */
  private final Set<PollConnection> redirectedConnections = new LinkedHashSet<>();

  private ClusterState state = new ClusterState();
  private @Nullable Leadership leadership;

  public ControllerCore(Scheduler scheduler, ControllerEnvironment environment) {
    this.scheduler = scheduler;
    this.environment = environment;
  }

  /**
   * Answers a poll at once, or after the first commit if this controller has just become leader.
   */
  public void handlePoll(PollConnection connection, Poll poll) {
    requestCounts.countPoll();
    if (leadership != null) {
      leadership.handlePoll(connection, poll);
      return;
    }
    List<ControllerStatus> controllers = environment.getControllers();
    String leaderAddress = redirectConnection(connection, controllers);
    int rank =
        controllers.stream()
            .filter(controller -> !controller.leader())
            .map(ControllerStatus::id)
            .toList()
            .indexOf(environment.getControllerId());
    long nowMs = Math.floorDiv(scheduler.getMonotonicNanos(), 1_000_000);
    // A leader answers no poll before its first command has committed, however long that takes.
    String readyLeaderAddress = environment.hasAppliedCurrentCommand() ? leaderAddress : "";
    if (rank >= 0 && takeoverRule.recordPoll(poll, state, readyLeaderAddress, rank, nowMs)) {
      LOGGER.warn("Most nodes get no answer from leader={}; starting an election", leaderAddress);
      environment.startElection();
    }
  }

  /** Answers nothing before the first commit or during a halt; the gateway repeats its poll. */
  public void handleGatewayPoll(PollConnection connection, GatewayPoll poll) {
    requestCounts.countPoll();
    if (leadership != null) {
      leadership.handleGatewayPoll(connection, poll);
    } else {
      redirectConnection(connection, environment.getControllers());
    }
  }

  /** Returns the leader's address, or an empty string. */
  private String redirectConnection(PollConnection connection, List<ControllerStatus> controllers) {
    redirectedConnections.add(connection);
    String leaderAddress =
        controllers.stream()
            .filter(ControllerStatus::leader)
            .map(ControllerStatus::address)
            .findFirst()
            .orElse("");
    connection.sendReply(new PollReply.NotLeader(leaderAddress));
    return leaderAddress;
  }

  public void handleConnectionClose(PollConnection connection) {
    redirectedConnections.remove(connection);
    if (leadership != null) {
      leadership.handleConnectionClose(connection);
    }
  }

  /** Calls {@code callback} exactly once, possibly before it returns or in the background. */
  public void handleAdmin(AdminCall call, Consumer<AdminResponse> callback) {
    requestCounts.countAdminRequest();
    if (leadership == null) {
      callback.accept(AdminQueue.createUnavailable("this controller is not the leader"));
    } else {
      leadership.handleAdmin(call, callback);
    }
  }

  /** Handles a request that has no condition. */
  public void handleAdmin(AdminRequest request, Consumer<AdminResponse> callback) {
    handleAdmin(new AdminCall(request), callback);
  }

  /** Applies the next committed entry of the consensus log. */
  public void applyCommand(byte[] bytes) {
    applyCommand(StateCodec.decodeCommand(bytes));
  }

  public void applyCommand(Command command) {
    if (command.recordsTime()) {
      timeTracker.recordTime(
          command.timeMs(), Math.floorDiv(scheduler.getMonotonicNanos(), 1_000_000));
    }

    boolean isAccepted = state.acceptsCommand(command);
    List<Change> changes = state.applyCommand(command);
    if (leadership != null) {
      leadership.handleCommit(command, isAccepted, changes);
    }
  }

  public void handleLeadershipGain() {
    handleLeadershipLoss();
    leadership = new Leadership(scheduler, environment, state, requestCounts);
    leadership.startLeadership(timeTracker);
    redirectedConnections.forEach(connection -> connection.sendReply(new PollReply.Elected()));
    redirectedConnections.clear();
  }

  public void handleLeadershipLoss() {
    Leadership ended = leadership;
    leadership = null;
    if (ended != null) {
      ended.endLeadership();
    }
  }

  /** Returns whether this controller leads and its first command has committed. */
  public boolean isReady() {
    return leadership != null && leadership.isReady();
  }

  /** Returns the cluster id, or 0 until a command has set it. */
  public long getClusterId() {
    return state.getSettings().clusterId();
  }

  public int getClusterVersion() {
    return state.getClusterVersion();
  }

  /** Returns the state after all commands that were applied so far. */
  public byte[] createSnapshot() {
    return StateCodec.encodeSnapshot(copyState());
  }

  /** Returns the content of {@link #createSnapshot}, which any thread may encode. */
  public Snapshot copyState() {
    return state.createSnapshot();
  }

  /** Replaces the state. Only a follower installs snapshots, so this ends any leadership. */
  public void restoreSnapshot(byte[] bytes) {
    handleLeadershipLoss();
    state = ClusterState.restoreState(StateCodec.decodeSnapshot(bytes));
  }
}
