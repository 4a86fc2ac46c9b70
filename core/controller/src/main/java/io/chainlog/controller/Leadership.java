package io.chainlog.controller;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.controller.admin.AdminOutcome;
import io.chainlog.controller.admin.AdminPlanner;
import io.chainlog.controller.admin.RequestCounts;
import io.chainlog.controller.admin.StaleStateGuard;
import io.chainlog.controller.admin.StatusBuilder;
import io.chainlog.controller.session.NodeRegistry;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterSettings;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.Command;
import io.chainlog.protocol.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One period in which this controller leads. It decides nothing until one of its own commands has
 * committed, which proves that it has applied all commands of earlier leaders.
 */
final class Leadership {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leadership.class);
  private static final long TICK_MS = 50;

  /** A gap between two events of this length means that the leader itself did not run. */
  private static final long PAUSE_MS = 2 * TICK_MS;

  /** A leader without a commit for this long may have been deposed, and answers no operator. */
  private static final long MAJORITY_TIMEOUT_MS = 2000;

  private static final int MAX_QUEUED_ADMIN_REQUESTS = 256;

  private record EarlyPoll(PollConnection connection, Poll poll) {}

  private record QueuedRequest(AdminRequest request, Consumer<AdminResponse> callback) {}

  private final Scheduler scheduler;
  private final ControllerEnvironment environment;
  private final ClusterState state;
  private final CommandSubmitter submitter;
  private final Map<NodeIdentity, EarlyPoll> earlyPolls = new LinkedHashMap<>();
  private final Deque<QueuedRequest> adminRequests = new ArrayDeque<>();
  private final RequestCounts requestCounts;
  private final StaleStateGuard guard;

  /** Null until the first command has committed and the cluster has an id. */
  private @Nullable DecisionMaker decisionMaker;

  private boolean hasEnded;
  private long eventTimeMs;

  private long pushedVersion;

  Leadership(
      Scheduler scheduler,
      ControllerEnvironment environment,
      ClusterState state,
      RequestCounts requestCounts) {
    this.scheduler = scheduler;
    this.environment = environment;
    this.state = state;
    this.requestCounts = requestCounts;
    guard = new StaleStateGuard(state);
    submitter = new CommandSubmitter(scheduler, environment, state);
  }

  void startLeadership() {
    submitter.submitNoOp(readClockMs());
    scheduler.schedule(TimeUnit.MILLISECONDS.toNanos(TICK_MS), this::handleTick);
  }

  void endLeadership() {
    hasEnded = true;
    if (decisionMaker != null) {
      decisionMaker.getRegistry().revokeResponders();
    }
    submitter.resolveDecision(null);
    failQueuedRequests("the leader changed");
  }

  private void failQueuedRequests(String message) {
    while (!adminRequests.isEmpty()) {
      adminRequests.removeFirst().callback().accept(createUnavailable(message));
    }
  }

  boolean isReady() {
    return decisionMaker != null;
  }

  void handlePoll(PollConnection connection, Poll poll) {
    if (decisionMaker == null) {
      earlyPolls.put(poll.node().identity(), new EarlyPoll(connection, poll));
      return;
    }
    long nowMs = readClockMs();
    recordPoll(decisionMaker.getRegistry(), connection, poll, nowMs);
    decideNext(nowMs);
  }

  private void recordPoll(NodeRegistry registry, PollConnection connection, Poll poll, long nowMs) {
    NodeIdentity identity = poll.node().identity();
    String rejection = registry.findRejection(poll, nowMs);
    if (rejection != null) {
      LOGGER.warn("Rejected a node: {}", rejection);
      connection.sendReply(new PollReply.Rejected(identity.incarnation(), rejection));
      return;
    }
    boolean wasHalted = guard.isHalted();
    guard.recordPoll(poll, nowMs);
    if (!guard.isHalted()) {
      registry.handlePoll(connection, poll, nowMs);
      return;
    }
    if (!wasHalted) {
      registry.revokeResponders();
    }
    connection.sendReply(new PollReply.Halted());
  }

  void handleConnectionClose(PollConnection connection) {
    earlyPolls.values().removeIf(early -> early.connection().equals(connection));
    if (decisionMaker != null) {
      decisionMaker.getRegistry().handleConnectionClose(connection);
      decideNext(readClockMs());
    }
  }

  void handleAdmin(AdminRequest request, Consumer<AdminResponse> callback) {
    long nowMs = readClockMs();
    if (decisionMaker == null || nowMs - submitter.getCommitTimeMs() > MAJORITY_TIMEOUT_MS) {
      callback.accept(createUnavailable("the controller leader has not confirmed its majority"));
    } else if (request instanceof AdminRequest.GetStatus(long afterSequence)) {
      var builder =
          new StatusBuilder(
              state, decisionMaker.getObserver(), guard, requestCounts, afterSequence, nowMs);
      List<ControllerStatus> controllers = environment.getControllers();

      environment.runInBackground(
          () -> callback.accept(new AdminResponse.Status(builder.buildStatus(controllers))));
    } else if (guard.isHalted()) {
      submitOutcome(
          guard.planRequest(request, nowMs, scheduler.getWallClockMillis()), callback, nowMs);
    } else if (adminRequests.size() == MAX_QUEUED_ADMIN_REQUESTS) {
      callback.accept(createUnavailable(MAX_QUEUED_ADMIN_REQUESTS + " admin requests are queued"));
    } else {
      adminRequests.add(new QueuedRequest(request, callback));
      decideNext(nowMs);
    }
  }

  /** Follows the application of a command. {@code hasChangedState} tells if its changes applied. */
  void handleCommit(Command command, boolean hasChangedState) {
    long nowMs = readClockMs();
    DecisionMaker maker = decisionMaker;
    if (maker != null && guard.handleCommit(environment.getRestoreId(), nowMs)) {
      decisionMaker = new DecisionMaker(state, submitter.getPublishedState(), nowMs);
      maker = null;
    }
    if (hasChangedState && maker != null) {
      for (Change change : command.changes()) {
        maker.handleChange(change, nowMs);
      }
    }
    // A process that the command has replaced is no longer answered when the commit is published.
    submitter.recordCommit(command, nowMs);
    if (hasChangedState) {
      if (maker != null) {
        publishChanges(maker, command);
      }
      submitter.resolveDecision(command);
    }
    if (decisionMaker == null && submitter.getCommittedSequence() > 0) {
      becomeReady(nowMs);
    }
    decideNext(nowMs);
  }

  private void publishChanges(DecisionMaker maker, Command command) {
    if (state.getTableVersion() > pushedVersion) {
      pushedVersion = state.getTableVersion();
      maker.getRegistry().pushUpdates(command.changes());
    }
    for (Change change : command.changes()) {
      if (change instanceof Change.PutLog put && put.cause() != null) {
        LOGGER.info(
            "Log {} epoch {} {} {}: {}",
            put.log().formatName(),
            put.log().chain().epoch(),
            put.cause().kind(),
            put.log().getMemberIds(),
            put.cause().reason());
      }
    }
  }

  private void becomeReady(long nowMs) {
    if (state.getSettings().clusterId() == 0) {
      updateSettings(nowMs);
      return;
    }
    decisionMaker = new DecisionMaker(state, submitter.getPublishedState(), nowMs);

    guard.handleCommit(environment.getRestoreId(), nowMs);
    LOGGER.info("Leading with table version {}", state.getTableVersion());
    for (EarlyPoll early : earlyPolls.values()) {
      recordPoll(decisionMaker.getRegistry(), early.connection(), early.poll(), nowMs);
    }
    earlyPolls.clear();
  }

  /** Gives a new cluster its id, and keeps the table's controller addresses current. */
  private void updateSettings(long nowMs) {
    ClusterSettings settings = state.getSettings();
    var next =
        new ClusterSettings(
            settings.clusterId() != 0
                ? settings.clusterId()
                : environment.generateRandomLong() >>> 1 | 1,
            environment.getControllers().stream().map(ControllerStatus::address).toList(),
            settings.copyLimitBytesPerSecond(),
            settings.restore());
    if (!next.equals(settings) && !submitter.hasPendingDecision() && !guard.isHalted()) {
      submitter.submitChanges(List.of(new Change.PutSettings(next)), List.of(), nowMs, _ -> {});
    }
  }

  private void updateHalt(long nowMs) {
    List<Change> changes = guard.isHalted() ? guard.planChanges(nowMs) : List.of();
    if (!changes.isEmpty() && !submitter.hasPendingDecision()) {
      submitter.submitChanges(changes, List.of(), nowMs, _ -> {});
    }
  }

  private void handleTick() {
    if (hasEnded) {
      return;
    }
    scheduler.schedule(TimeUnit.MILLISECONDS.toNanos(TICK_MS), this::handleTick);
    long nowMs = readClockMs();
    if (decisionMaker != null) {
      decisionMaker.handleTick(nowMs);
      updateSettings(nowMs);
      updateHalt(nowMs);
      decideNext(nowMs);
    }
    submitter.handleTick(nowMs);
  }

  /** Submits the next command with changes, if none is in flight. Repairs go before operators. */
  private void decideNext(long nowMs) {
    if (guard.isHalted()) {
      failQueuedRequests("the controller leader has stopped deciding");
      return;
    }
    if (decisionMaker == null || submitter.hasPendingDecision()) {
      return;
    }
    DecisionMaker.Decision decision = decisionMaker.makeDecision(nowMs);
    if (!decision.changes().isEmpty() || !decision.commitOffsets().isEmpty()) {
      submitter.submitChanges(decision.changes(), decision.commitOffsets(), nowMs, _ -> {});
    }
    while (!submitter.hasPendingDecision() && !adminRequests.isEmpty()) {
      QueuedRequest queued = adminRequests.removeFirst();
      var planner =
          new AdminPlanner(
              state, decisionMaker.getObserver(), environment::generateRandomLong, nowMs);
      submitOutcome(planner.planRequest(queued.request()), queued.callback(), nowMs);
    }
  }

  private void submitOutcome(AdminOutcome outcome, Consumer<AdminResponse> callback, long nowMs) {
    if (outcome.changes().isEmpty()) {
      callback.accept(outcome.response());
    } else if (submitter.hasPendingDecision()) {
      callback.accept(createUnavailable("another change has not committed yet"));
    } else {
      submitter.submitChanges(
          outcome.changes(),
          List.of(),
          nowMs,
          isApplied ->
              callback.accept(
                  isApplied ? outcome.response() : createUnavailable("the leader changed")));
    }
  }

  /** Reads the clock, and notices if the leader has not run since the last event. */
  private long readClockMs() {
    long nowMs = Math.floorDiv(scheduler.getMonotonicNanos(), 1_000_000);
    if (decisionMaker != null && nowMs - eventTimeMs > PAUSE_MS) {
      decisionMaker.getRegistry().discountPause(nowMs - eventTimeMs);
    }
    eventTimeMs = nowMs;
    return nowMs;
  }

  static AdminResponse createUnavailable(String message) {
    return new AdminResponse.Failure(AdminResponse.Code.UNAVAILABLE, message);
  }
}
