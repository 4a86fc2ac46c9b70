package io.chainlog.replication.append;

import io.chainlog.cluster.SenderRate;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.ActivityCounter;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DroppedAppends.Stage;
import io.chainlog.replication.Ticks;
import io.chainlog.replication.chain.MemberRole;
import io.chainlog.replication.metrics.AppendStageTimer;
import io.chainlog.replication.metrics.AppendTimer;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The head's handling of appends, from arrival to acknowledgement. It lasts while the replica stays
 * head, across epochs, so clients resend nothing when a middle or tail member changes.
 *
 * <p>An append waits in {@code waiting} while the head cannot admit, and in its client's queue
 * while that client has a lookup in progress. Both keep each client's order of arrival.
 */
public final class AppendPipeline {
  /**
   * One flush shortens the queue by at most this many appends, so the chain transfers and syncs the
   * oldest of a backlog while the head admits the others.
   */
  private static final int BACKLOG_SLICE_COUNT = 256;

  private static final String REDIRECTION_MESSAGE = "the head has changed";

  /** After this time without a commit, a log counts as stalled in the {@link AppendBudget}. */
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final AppendServices services;
  private final AppendSequencer sequencer;
  private final AppendAdmission admission;
  private final AppendBudget.Account heldAccount;
  private final AdmissionQueue waiting = new AdmissionQueue();
  private final ClientQueues clientQueues;
  private final AppendTimer timer;
  private final AppendStageTimer stageTimer;
  private final ActivityCounter.User activity = new ActivityCounter.User();

  private MemberRole role;

  /** This node is known to be the head of every epoch from this one to that of {@code role}. */
  private long firstEpoch;

  private boolean outOfSpace;
  private long sealNanos;

  /** When {@code waiting} last got its first append, or passed one on. */
  private long queueAdvanceNanos;

  /** The appends that have joined {@code waiting} since the last flush. */
  private int arrivalCount;

  private int slowRetryCount;
  private int ticksSinceScan;

  public AppendPipeline(AppendServices services, MemberRole role) {
    this.services = services;
    this.role = role;
    this.firstEpoch = role.getEpoch();
    this.sealNanos = services.scheduler().getMonotonicNanos();
    this.sequencer = new AppendSequencer(services);
    this.timer =
        new AppendTimer(
            services.latencies().append(),
            services.scheduler()::getMonotonicNanos,
            sequencer.getEntries().getEndOffset());
    this.stageTimer =
        new AppendStageTimer(
            services.latencies(),
            services.scheduler()::getMonotonicNanos,
            sequencer.getEntries().getEndOffset());
    this.admission = new AppendAdmission(services, sequencer);
    this.heldAccount = services.appendBudget().held.openAccount();
    this.clientQueues = new ClientQueues(services, sequencer.getEntries(), this::admitHeldAppend);
  }

  public void setOutOfSpace(boolean value) {
    outOfSpace = value;
  }

  /** Continues in a later epoch, of which this replica is head as well. */
  public void setRole(MemberRole role) {
    // An epoch in between may have had another head, which took later appends of these clients.
    if (role.getEpoch() > this.role.getEpoch() + 1) {
      firstEpoch = role.getEpoch();
      redirectHeldAppends();
    }
    sequencer.getBulkWindow().resetBaseLatency();
    this.role = role;
  }

  public void handleAppend(ClientConnection connection, AppendView append) {
    if (append.getPreviousRequestId() < Request.NO_REQUEST_ID) {
      services
          .refuser()
          .refuseAppend(
              connection,
              append,
              Stage.ARRIVAL,
              ErrorCode.INVALID_ARGUMENT,
              "previousRequestId=" + append.getPreviousRequestId() + " must be at least -1");
      return;
    }
    if (!append.isGroup()
        && !connection
            .getDeclaredEpochs()
            .allowsAppend(
                append.getLogId(),
                firstEpoch,
                role.getEpoch(),
                services.tableConfirmationNanos())) {
      redirectAppend(connection, append);
      return;
    }
    if (connection.getDroppedAppends().checkFollowsDrop(Stage.ARRIVAL, append)) {
      // The first refusal had the route and the cause, and thousands can follow it.
      connection.sendResponse(
          new Response.Refused(
              append.getCorrelationId(),
              ErrorCode.PREDECESSOR_MISSING,
              "an earlier append was not admitted",
              null));
      return;
    }
    services.sealPacer().recordAppend(activity, connection);
    // An idle log with the same failed member must not take what is left for the others.
    if (services.appendBudget().uncommitted.hasStalledBytes()) {
      updateStall();
    }
    boolean bulk = waiting.isBulk(connection, append);
    boolean admitting =
        waiting.isEmpty()
            && (!bulk || sequencer.getBulkWindow().hasCapacity(append.getEntryLength()))
            && canAdmit();
    if (admitting
        && !clientQueues.isClientQueued(append)
        && admission.admitAppend(connection, append, null, null, OptionalLong.empty(), isDiskFull())
            == AppendAdmission.Outcome.FINISHED) {
      recordAdmission(timer.readArrivalNanos());
      return;
    }
    long nowNanos = services.scheduler().getMonotonicNanos();
    if (!canHoldAppend(connection, append, bulk)
        || (bulk && waiting.exceedsBulkDelay(connection, append, nowNanos))) {
      services
          .refuser()
          .refuseAppend(
              connection,
              append,
              Stage.ARRIVAL,
              ErrorCode.OVERLOADED,
              "the head's queue of appends is full");
      return;
    }
    var held = new HeldAppend(connection, append);
    heldAccount.addBytes(held.getByteCount());
    if (admitting) {
      held.arrivalNanos = nowNanos;
      clientQueues.dispatchAppend(held);
    } else {
      queueAdvanceNanos = waiting.isEmpty() ? nowNanos : queueAdvanceNanos;
      waiting.addAppend(held, nowNanos);
      arrivalCount++;
    }
  }

  private boolean canHoldAppend(ClientConnection connection, AppendView append, boolean bulk) {
    int backlogBytes = clientQueues.getBacklogBytes(append);
    if (heldAccount.exceedsClientShare(backlogBytes)) {
      return false;
    }
    if (heldAccount.hasSmallLogCapacity(append.getEntryLength())) {
      return true;
    }
    return heldAccount.hasCapacity(
        bulk || connection.getAppendLoad().isBulk(append, backlogBytes),
        (long) waiting.getPrincipalBytes(append) + backlogBytes + append.getEntryLength());
  }

  private void releaseAppend(HeldAppend held) {
    heldAccount.addBytes(-held.getByteCount());
  }

  /**
   * Frees the held appends of closed connections, and memory that the last appends did not need.
   */
  public void handleTick() {
    // A longer backlog is scanned less often, so that waiting costs no more time.
    if (++ticksSinceScan * BACKLOG_SLICE_COUNT
        >= waiting.getFlowCount() + clientQueues.getClientCount()) {
      ticksSinceScan = 0;
      waiting.removeAbandonedAppends(this::releaseAppend);
      clientQueues.removeAbandonedAppends(this::releaseAppend);
    }
    updateStall();
    if (heldAccount.blocksOtherLogs()) {
      removeHeldAppends(
          ErrorCode.OVERLOADED, "the log cannot commit, and the head's queue is full");
    }
    sequencer.shrinkUnusedBuffer();
    services.quotas().handleTick();
  }

  private void updateStall() {
    boolean isStalled =
        role.getUnexplainedStallNanos() >= STALL_TIMEOUT_NANOS || role.hasFailedMember();
    sequencer.setStalled(isStalled);
    heldAccount.setStalled(isStalled);
  }

  public List<SenderRate> getHeaviestSenders() {
    return services.quotas().getHeaviestSenders();
  }

  /**
   * Admits what waited, and seals the open batch if the disk can start on it. While a sync is in
   * flight the batch grows instead, so the batch size follows the load without a fixed delay.
   *
   * @return the least age at which the lease should be renewed now. During rounds a renewal waits
   *     for the next batch, whose packets it then shares.
   */
  public long flushAppends() {
    sequencer.refreshReservation();
    long firstOffset = sequencer.getEntries().getFirstOffset();
    sequencer.acknowledgeCommitted();
    timer.recordFlush(sequencer.getEntries().getFirstOffset());
    if (sequencer.getEntries().getFirstOffset() > firstOffset) {
      waiting.promoteSparseFlows();
    }
    while (clientQueues.hasReadyClient() && canAdmit()) {
      clientQueues.resumeReadyClient();
    }
    int allowedCount = BACKLOG_SLICE_COUNT + arrivalCount;
    arrivalCount = 0;
    while (!waiting.isEmpty() && canAdmit()) {
      if (allowedCount-- == 0) {
        services.scheduler().schedule(0, services.flushRequester());
        break;
      }
      HeldAppend held = waiting.pollAppend(sequencer.getBulkWindow()::hasCapacity);
      if (held == null) {
        break;
      }
      queueAdvanceNanos = timer.readArrivalNanos();
      clientQueues.dispatchAppend(held);
    }
    sequencer.getBulkWindow().scheduleBurstEnd(services.scheduler(), services.flushRequester());
    boolean seals = sequencer.hasOpenBatch() && role.hasAppendedMarker() && isSealDue();
    if (seals) {
      sequencer.sealBatch();
      sealNanos = services.scheduler().getMonotonicNanos();
    }
    stageTimer.recordProgress(
        services.log().getEndOffset(),
        services.log().getDurablePosition().offset(),
        sequencer.getEntries().getFirstOffset());
    return seals ? 0 : services.sealPacer().getRoundNanos() * 3 / 2;
  }

  private void recordAdmission(long arrivalNanos) {
    timer.recordAdmission(sequencer.getEntries().getEndOffset(), arrivalNanos);
    stageTimer.recordAdmission(sequencer.getEntries().getEndOffset(), arrivalNanos);
  }

  /** A stalled disk must not keep batches from the other members, whose progress exposes it. */
  private boolean isSealDue() {
    long nowNanos = services.scheduler().getMonotonicNanos();
    return services.sealPacer().requestSeal(sealNanos, nowNanos, services.flushRequester())
        && (!services.store().isWriterBusy()
            || nowNanos - sealNanos
                >= Math.min(
                    services.health().getTimeouts().getTimeoutNanos() / 2, Ticks.TICK_NANOS / 2));
  }

  public boolean hasWaitingAppends() {
    return !waiting.isEmpty() || clientQueues.hasReadyClient();
  }

  /** Unlike {@link #hasWaitingAppends}, it includes those that wait for a lookup of their ids. */
  public boolean hasHeldAppends() {
    return !heldAccount.isEmpty();
  }

  /** Counts the retries that were answered from a lookup after waiting for at least one tick. */
  public int getSlowRetryCount() {
    return slowRetryCount;
  }

  /** Returns how long an append waits in this head, from its decoding to its commit. */
  public long measureWaitNanos() {
    long nowNanos = services.scheduler().getMonotonicNanos();
    return services.health().getClientQueues().measureDelayNanos(nowNanos)
        + Math.max(
            timer.measureOldestWaitNanos(), waiting.isEmpty() ? 0 : nowNanos - queueAdvanceNanos);
  }

  public boolean hasOpenBatch() {
    return sequencer.hasOpenBatch();
  }

  /** Answers every unfinished append, because the replica is no longer head. */
  public void closePipeline() {
    sequencer.abandonAppends();
    timer.recordFlush(sequencer.getEntries().getFirstOffset());
    redirectHeldAppends();
    heldAccount.releaseAll();
  }

  private void redirectHeldAppends() {
    removeHeldAppends(ErrorCode.NOT_HEAD, REDIRECTION_MESSAGE);
  }

  private void removeHeldAppends(ErrorCode code, String message) {
    Consumer<HeldAppend> refusal =
        held -> {
          releaseAppend(held);
          services
              .refuser()
              .refuseAppend(held.connection, held.append, Stage.ARRIVAL, code, message);
        };
    clientQueues.removeAppends(refusal);
    for (HeldAppend held; (held = waiting.pollAppend(_ -> true)) != null; ) {
      refusal.accept(held);
    }
  }

  /**
   * In an active term all entries of earlier heads are committed, so the store's deduplication
   * state and the sequencer together cover the whole log.
   */
  private boolean canAdmit() {
    return role.isTermActive()
        && sequencer.hasCapacity()
        && role.isActingHead()
        && services.majorityContact().getAsBoolean()
        && services.clock().canAssignTimestamps();
  }

  private boolean isDiskFull() {
    return outOfSpace || role.getHeartbeats().isAnyDiskFull();
  }

  private AppendAdmission.Outcome admitHeldAppend(HeldAppend held) {
    AppendAdmission.Outcome outcome =
        admission.admitAppend(
            held.connection,
            held.append,
            held.ownLookup,
            held.predecessorLookup,
            held.highestId,
            isDiskFull());
    if (outcome == AppendAdmission.Outcome.FINISHED) {
      recordAdmission(held.arrivalNanos);
      releaseAppend(held);
      if ((held.ownLookup instanceof AppendLookup.Found
              || held.ownLookup instanceof AppendLookup.Expired)
          && services.scheduler().getMonotonicNanos() - held.arrivalNanos >= Ticks.TICK_NANOS) {
        slowRetryCount++;
      }
    } else if (held.isAbandoned()) {
      // No client waits for the result of the lookup.
      releaseAppend(held);
      return AppendAdmission.Outcome.FINISHED;
    }
    return outcome;
  }

  private void redirectAppend(ClientConnection connection, AppendView append) {
    services
        .refuser()
        .refuseAppend(connection, append, Stage.ARRIVAL, ErrorCode.NOT_HEAD, REDIRECTION_MESSAGE);
  }
}
