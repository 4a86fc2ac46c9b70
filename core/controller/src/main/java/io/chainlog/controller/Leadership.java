package io.chainlog.controller;

import io.chainlog.cluster.GatewayPoll;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.admin.AdminCall;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.controller.admin.AdminHistory;
import io.chainlog.controller.admin.AdminOutcome;
import io.chainlog.controller.admin.AdminPlanner;
import io.chainlog.controller.admin.HaltOperations;
import io.chainlog.controller.admin.HistoryFork;
import io.chainlog.controller.admin.MaintenanceOperations;
import io.chainlog.controller.admin.MinSitesRules;
import io.chainlog.controller.admin.RequestCounts;
import io.chainlog.controller.admin.StaleStateGuard;
import io.chainlog.controller.admin.StatusBuilder;
import io.chainlog.controller.admin.TablePropagation;
import io.chainlog.controller.admin.TopicOperations;
import io.chainlog.controller.retention.ClockEstimator;
import io.chainlog.controller.retention.RecordedTimeTracker;
import io.chainlog.controller.retention.RetentionRules;
import io.chainlog.controller.session.GatewayRegistry;
import io.chainlog.controller.session.NodeRegistry;
import io.chainlog.controller.session.PollConnection;
import io.chainlog.controller.session.PublishedState;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterSettings;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.Command;
import io.chainlog.controller.state.NodeRecord;
import io.chainlog.protocol.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One period in which this controller leads. It decides nothing until its {@link
 * Change.StartLeadership} has applied, which proves that it has all commands of earlier leaders.
 */
final class Leadership {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leadership.class);
  private static final long TICK_MS = 50;

  /** A gap between two events of this length means that the leader itself did not run. */
  private static final long PAUSE_MS = 2 * TICK_MS;

  /** A leader without a commit for this long may have been deposed, and answers no operator. */
  private static final long MAJORITY_TIMEOUT_MS = 2000;

  private static final AdminResponse NO_MAJORITY =
      AdminQueue.createUnavailable("the controller leader has not confirmed its majority");

  private record EarlyPoll(PollConnection connection, Poll poll) {}

  /**
   * Waits until the command with {@code sequence} commits: to a deposed leader, every node has
   * another history.
   */
  private record PendingRejection(
      long sequence, PollConnection connection, PollReply.Rejection reply) {}

  private final Scheduler scheduler;
  private final ControllerEnvironment environment;
  private final ClusterState state;
  private final PublishedState published;
  private final ClockEstimator clock;
  private final CommandSubmitter submitter;
  private final Map<NodeIdentity, EarlyPoll> earlyPolls = new LinkedHashMap<>();
  private final SequencedMap<NodeIdentity, PendingRejection> pendingRejections =
      new LinkedHashMap<>();
  private final AdminQueue adminQueue;
  private final RequestCounts requestCounts;
  private final StaleStateGuard guard;
  private final MembershipPublisher publisher;
  private final DelayedActions delayedCalls = new DelayedActions();

  /** Null until the leadership has started. */
  private @Nullable Reconciler reconciler;

  /** Null until the leadership has started, and while it is halted. */
  private @Nullable GatewayRegistry gateways;

  /** Operators and the reconciler alternate, so that neither starves the other. */
  private boolean isOperatorTurn;

  /** Learners wait for a catalog write, which a reconciler that stays busy must not postpone. */
  private boolean isCatalogTurn;

  private boolean isDecisionScheduled;
  private long decisionEndNanos;
  private long decisionNanos;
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
    decisionEndNanos = scheduler.getMonotonicNanos();
    guard = new StaleStateGuard(state);
    publisher = new MembershipPublisher(state);

    published = new PublishedState(state.getTable(), scheduler::getMonotonicNanos);
    clock =
        new ClockEstimator(
            scheduler::getWallClockMillis,
            state::getRecordedTimeMs,
            () ->
                state.getNodes().stream()
                    .filter(node -> node.presence() == NodeRecord.Presence.EXPECTED)
                    .map(NodeRecord::descriptor));
    submitter = new CommandSubmitter(environment, state, published, clock, guard::isHalted);
    adminQueue = new AdminQueue(submitter, this::planCall);
  }

  void startLeadership(RecordedTimeTracker timeTracker) {
    clock.setTimeTracker(timeTracker);
    submitStart(readClockMs());
    scheduler.schedule(TimeUnit.MILLISECONDS.toNanos(TICK_MS), this::handleTick);
  }

  void endLeadership() {
    hasEnded = true;
    if (reconciler != null) {
      reconciler.getRegistry().revokeResponders();
    }
    submitter.abandonDecisions();
    delayedCalls.runAllActions();
    adminQueue.abandonCalls();
  }

  boolean isReady() {
    return reconciler != null;
  }

  void handlePoll(PollConnection connection, Poll poll) {
    if (reconciler == null) {
      earlyPolls.put(poll.node().identity(), new EarlyPoll(connection, poll));
      return;
    }
    long nowMs = readClockMs();
    recordPoll(connection, poll, nowMs);
    requestDecision();
  }

  /**
   * Decides at once, unless the last decision ended less than its duration ago. The queued polls
   * are then recorded first and share one decision, so a backlog lowers the cost of each.
   */
  private void requestDecision() {
    if (isDecisionScheduled) {
      return;
    }
    if (scheduler.getMonotonicNanos() - decisionEndNanos >= decisionNanos) {
      runTimedDecision();
    } else {
      isDecisionScheduled = true;
      scheduler.schedule(0, this::runTimedDecision);
    }
  }

  private void runTimedDecision() {
    isDecisionScheduled = false;
    if (!hasEnded) {
      long startNanos = scheduler.getMonotonicNanos();
      decideNext(readClockMs());
      decisionEndNanos = scheduler.getMonotonicNanos();
      decisionNanos = decisionEndNanos - startNanos;
    }
  }

  void handleGatewayPoll(PollConnection connection, GatewayPoll poll) {
    long nowMs = readClockMs();
    if (gateways != null) {
      gateways.handlePoll(connection, poll, nowMs);
    }
  }

  private void recordPoll(PollConnection connection, Poll received, long nowMs) {
    Poll poll = received.omitReplicas(state::isLogDeleted);
    NodeIdentity identity = poll.node().identity();
    NodeRegistry registry = getReconciler().getRegistry();
    PollReply.Rejection rejection = registry.findRejection(poll, nowMs);
    PollReply refusal =
        rejection != null
            ? rejection
            : guard.examinePoll(
                poll,
                registry.hasOtherLiveOwner(identity, nowMs),
                environment::getControllers,
                nowMs);
    followHalt(nowMs);
    if (refusal instanceof PollReply.Rejection rejected) {
      if (!pendingRejections.containsKey(identity)) {
        pendingRejections.put(
            identity, new PendingRejection(published.getNextSequence(), connection, rejected));
        submitter.submitChanges(List.of(), nowMs);
      }
      return;
    }
    // The clock of a node with another history must not move the time by which retention trims.
    if (refusal == null || guard.isHalted()) {
      clock.recordPoll(poll, nowMs);
      published.publishClock(clock.getEstimate());
    }
    if (refusal == null) {
      getReconciler().getRegistry().handlePoll(connection, poll, nowMs);
    } else {
      connection.sendReply(refusal);
    }
  }

  private void sendConfirmedRejections() {
    while (!pendingRejections.isEmpty()
        && pendingRejections.firstEntry().getValue().sequence()
            <= published.getCommittedSequence()) {
      PendingRejection rejection = pendingRejections.pollFirstEntry().getValue();
      LOGGER.warn("Rejected a node: {}", rejection.reply().reason());
      rejection.connection().sendReply(rejection.reply());
    }
  }

  /** A halt ends all sessions for good, so its end needs a new reconciler. */
  private void followHalt(long nowMs) {
    NodeRegistry registry = getReconciler().getRegistry();
    if (guard.isHalted() && !registry.isRevoked()) {
      registry.revokeResponders();
    } else if (!guard.isHalted() && registry.isRevoked()) {
      replaceHaltedReconciler(nowMs);
    }
    if (guard.isHalted()) {
      gateways = null;
    } else if (gateways == null) {
      gateways = new GatewayRegistry(state, published, nowMs);
    }
  }

  /** No process registers during a halt, so the table's addresses may be those of an original. */
  private void replaceHaltedReconciler(long nowMs) {
    reconciler = new Reconciler(state, published, publisher, environment, clock, nowMs);
    reconciler.getRegistry().expectColdStart();
  }

  void handleConnectionClose(PollConnection connection) {
    earlyPolls.values().removeIf(early -> early.connection().equals(connection));
    if (gateways != null) {
      gateways.handleConnectionClose(connection, readClockMs());
    }
    if (reconciler != null) {
      reconciler.getRegistry().handleConnectionClose(connection);
      requestDecision();
    }
  }

  void handleAdmin(AdminCall call, Consumer<AdminResponse> callback) {
    long nowMs = readClockMs();
    if (reconciler == null || nowMs - submitter.getCommitTimeMs() > MAJORITY_TIMEOUT_MS) {
      callback.accept(NO_MAJORITY);
      return;
    }
    switch (call.request()) {
      case AdminRequest.GetStatus(long afterSequence) -> {
        var builder =
            new StatusBuilder(
                state, reconciler.getObserver(), guard, clock, requestCounts, afterSequence, nowMs);
        if (gateways != null) {
          builder.addWarnings(gateways.listWarnings(builder::isNodeRunning, nowMs));
        }
        List<ControllerStatus> controllers = environment.getControllers();
        environment.runInBackground(
            () -> callback.accept(new AdminResponse.Status(builder.buildStatus(controllers))));
      }
      case AdminRequest.GetRevision _ ->
          callback.accept(
              new AdminResponse.Revision(state.getAdminRevision(), clock.getTimeMs(nowMs)));
      case AdminRequest.GetHistory _ ->
          callback.accept(new AdminResponse.History(state.getAdminChanges()));
      default -> {
        queueCall(
            call,
            TopicOperations.mayExtendRetention(call.request(), state)
                ? response -> respondOnceSynced(response, callback)
                : callback,
            nowMs);
        decideNext(nowMs);
      }
    }
  }

  /**
   * A submitted change cannot be withdrawn, and commits whenever a majority returns. One with a
   * deadline therefore waits until a no-op has committed after its arrival.
   */
  private void queueCall(AdminCall call, Consumer<AdminResponse> callback, long nowMs) {
    long sequence = call.condition().deadlineMs() == 0 ? 0 : published.getNextSequence();
    if (sequence > 0) {
      submitter.submitChanges(List.of(), nowMs);
    }
    BooleanSupplier isConfirmed = () -> published.getCommittedSequence() >= sequence;
    delayedCalls.addAction(
        () ->
            isConfirmed.getAsBoolean()
                && (guard.isHalted() || !viewPropagation().delaysRequest(call.request())),
        () -> {
          if (isConfirmed.getAsBoolean()) {
            adminQueue.addCall(call, callback, eventTimeMs);
          } else if (hasEnded || submitter.getCommitTimeMs() <= nowMs) {
            callback.accept(NO_MAJORITY);
          } else {
            callback.accept(answerDuringSlowCommits(call, isConfirmed));
          }
        },
        nowMs);
  }

  /**
   * The relaying node cannot wait for the no-op. A change still follows it, and a repetition of the
   * call then gets the result.
   */
  private AdminResponse answerDuringSlowCommits(AdminCall call, BooleanSupplier isConfirmed) {
    AdminOutcome outcome = planCall(call, eventTimeMs);
    if (outcome.changes().isEmpty()) {
      // A refusal would be final, although an earlier attempt may still commit.
      return outcome.response() instanceof AdminResponse.Result ? outcome.response() : NO_MAJORITY;
    }

    delayedCalls.addAction(
        isConfirmed,
        () -> {
          if (isConfirmed.getAsBoolean()) {
            adminQueue.addCall(call, _ -> {}, eventTimeMs);
          }
        },
        eventTimeMs);
    return NO_MAJORITY;
  }

  /** Restored controllers would apply the former limits, unless a node knows that they changed. */
  private void respondOnceSynced(AdminResponse response, Consumer<AdminResponse> callback) {
    if (!(response instanceof AdminResponse.Result)) {
      callback.accept(response);
      return;
    }
    long version = state.getTableVersion();
    BooleanSupplier isSynced = () -> viewPropagation().findSyncedVersion() >= version;
    delayedCalls.addAction(
        isSynced,
        () ->
            callback.accept(
                isSynced.getAsBoolean()
                    ? response
                    : AdminQueue.createUnavailable(
                        "the limits are in force, but a restore of the controllers could undo them, because "
                            + viewPropagation().formatSyncWait(version))),
        eventTimeMs);
  }

  private TablePropagation viewPropagation() {
    return new TablePropagation(state, getReconciler().getObserver(), eventTimeMs);
  }

  private AdminOutcome planCall(AdminCall call, long nowMs) {
    long timeMs = clock.getTimeMs(nowMs);
    return new AdminHistory(state)
        .planCall(
            call,
            timeMs,
            guard.isHalted(),
            request ->
                guard.isHalted() && !(request instanceof AdminRequest.ReplaceController)
                    ? new HaltOperations(state, guard, nowMs)
                        .planRequest(
                            request,
                            call.condition().baseRevision(),
                            timeMs,
                            environment::generateRandomLong)
                    : new AdminPlanner(
                            state,
                            getReconciler().getObserver(),
                            environment::getControllers,
                            environment::generateRandomLong,
                            nowMs)
                        .planRequest(request, call.condition().baseRevision(), timeMs));
  }

  /** Follows the application of a command, which has put {@code changes} into effect. */
  void handleCommit(Command command, boolean isAccepted, List<Change> changes) {
    long nowMs = readClockMs();
    if (reconciler != null) {
      if (!guard.isHalted()) {
        for (Change change : changes) {
          reconciler.handleChange(change, nowMs);
        }
      } else if (!changes.isEmpty()) {
        replaceHaltedReconciler(nowMs);
      }
      publisher.handleCommit(changes, nowMs);
      guard.handleCommit(environment.getRestoreId(), nowMs);
      followHalt(nowMs);
    }
    // A process that the command has replaced is no longer answered when the commit is published.
    submitter.recordCommit(command, nowMs);
    sendConfirmedRejections();
    if (reconciler != null) {
      if (state.getTableVersion() > pushedVersion) {
        pushedVersion = state.getTableVersion();
        reconciler.getRegistry().pushUpdates(changes);
        if (gateways != null) {
          gateways.pushUpdates();
        }
      }
      changes.forEach(ChangeLogger::logChange);
    }
    if (isAccepted) {
      submitter.resolveDecisions(command, nowMs);
    }
    delayedCalls.runDueActions(nowMs);
    decideNext(nowMs);
  }

  private void submitStart(long nowMs) {
    ClusterSettings settings =
        environment.isLogCurrent()
            ? HistoryFork.skipEpochsOfOutage(state, clock.getTimeMs(nowMs))
            : state.getSettings();
    var changes = new ArrayList<>(planSettings(settings));
    long leadershipId = environment.generateRandomLong();
    int initialVersion = environment.getInitialClusterVersion();
    if (state.getSettings().clusterId() == 0 && initialVersion > state.getClusterVersion()) {
      changes.add(new Change.FinalizeUpgrade(initialVersion, leadershipId));
    }
    changes.add(new Change.StartLeadership(leadershipId));
    submitter.submitChanges(
        changes,
        List.of(),
        nowMs,
        isApplied -> {
          if (isApplied) {
            becomeReady(eventTimeMs);
          } else if (!hasEnded) {
            submitStart(eventTimeMs);
          }
        });
  }

  private void becomeReady(long nowMs) {
    reconciler = new Reconciler(state, published, publisher, environment, clock, nowMs);
    publisher.startLeadership(nowMs);
    guard.startObservation(environment.getRestoreId(), nowMs);
    followHalt(nowMs);
    LOGGER.info("Leading with table version {}", state.getTableVersion());
    earlyPolls.values().forEach(early -> recordPoll(early.connection(), early.poll(), nowMs));
    earlyPolls.clear();
  }

  /** Gives a new cluster its id, and keeps the table's controller addresses current. */
  private List<Change> planSettings(ClusterSettings settings) {
    ClusterSettings next =
        settings.withControllers(
            settings.clusterId() != 0
                ? settings.clusterId()
                : environment.generateRandomLong() >>> 1 | 1,
            environment.getControllers());
    return next.equals(state.getSettings()) ? List.of() : List.of(new Change.PutSettings(next));
  }

  private void handleTick() {
    if (hasEnded) {
      return;
    }
    scheduler.schedule(TimeUnit.MILLISECONDS.toNanos(TICK_MS), this::handleTick);
    long nowMs = readClockMs();
    if (reconciler != null) {
      clock.handleTick(nowMs);
      published.publishClock(clock.getEstimate());
      reconciler.handleTick(nowMs);
      submitIfIdle(
          guard.isHalted()
              ? guard.planChanges(nowMs, clock.getTimeMs(nowMs))
              : planSettings(state.getSettings()),
          nowMs);
      if (!guard.isHalted()) {
        submitIfIdle(viewPropagation().planChanges(), nowMs);
        submitIfIdle(MinSitesRules.planDefaults(state), nowMs);
        submitIfIdle(RetentionRules.planResumptions(state), nowMs);
      }
      if (gateways != null) {
        submitIfIdle(gateways.planChanges(nowMs), nowMs);
        reconciler.getObserver().setUnreachedNodeIds(gateways.listUnreachedNodeIds());
      }
      delayedCalls.runDueActions(nowMs);
      if (clock.getEstimate().hostCount() > 0) {
        submitIfIdle(MaintenanceOperations.planExpiries(state, clock.getTimeMs(nowMs)), nowMs);
      }
      decideNext(nowMs);
    }
    submitter.handleTick(nowMs);
  }

  private void decideNext(long nowMs) {
    if (reconciler == null) {
      return;
    }
    if (isOperatorTurn && !submitter.hasPendingDecision()) {
      isOperatorTurn = false;
      adminQueue.submitCalls(nowMs);
    }
    if (!guard.isHalted()) {
      // A due suspension precedes the reconciler, which therefore plans no trim that it forbids.
      if (clock.isSettled(nowMs)) {
        submitIfIdle(RetentionRules.planSuspensions(state, clock.getTimeMs(nowMs)), nowMs);
      } else if (clock.getEstimate().hostCount() > 0) {
        reconciler.postponeTrims(nowMs + TICK_MS);
      }
      if (isCatalogTurn) {
        submitIfIdle(publisher.planChanges(nowMs), nowMs);
      }
      isOperatorTurn |= reconciler.submitDecision(submitter, nowMs);
      List<Change> catalogWrite = publisher.planChanges(nowMs);
      isCatalogTurn = !catalogWrite.isEmpty();
      submitIfIdle(catalogWrite, nowMs);
    }
    adminQueue.submitCalls(nowMs);
  }

  private void submitIfIdle(List<Change> changes, long nowMs) {
    if (!changes.isEmpty() && !submitter.hasPendingDecision()) {
      submitter.submitChanges(changes, nowMs);
    }
  }

  private Reconciler getReconciler() {
    return Objects.requireNonNull(reconciler);
  }

  /** Reads the clock, and notices if the leader has not run since the last event. */
  private long readClockMs() {
    long nowMs = Math.floorDiv(scheduler.getMonotonicNanos(), 1_000_000);
    if (reconciler != null && nowMs - eventTimeMs > PAUSE_MS) {
      reconciler.getRegistry().discountPause(nowMs - eventTimeMs);
      if (gateways != null) {
        gateways.discountPause(nowMs - eventTimeMs);
      }
    }
    eventTimeMs = nowMs;
    return nowMs;
  }
}
