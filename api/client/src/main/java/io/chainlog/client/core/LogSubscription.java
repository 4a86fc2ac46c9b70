package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.ReadResult;
import io.chainlog.client.StartPosition;
import io.chainlog.client.Subscription;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.protocol.CompactedOffsetMessage;
import io.chainlog.protocol.DeletedOffsetMessage;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LostEndMessage;
import io.chainlog.protocol.LostRangeMessage;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Streams a log from one member at a time, and resumes at the first undelivered offset on another.
 *
 * <p>Heartbeats stop on every member while a chain is broken, so their absence alone does not show
 * which member failed. The subscription moves when its {@link RouteWatch} shows that the member was
 * removed or that another is better, when the connection ends, or after a longer silence. A
 * heartbeat counts as silence if the member withholds entries for which it has credit. A reader
 * that falls steadily behind through no fault of its own tries another follower ({@link LagTrend}).
 *
 * <p>A paused subscription that exceeds the {@link SubscriptionBudget} is suspended: it leaves its
 * member, discards its undelivered entries, and fetches them again when it resumes.
 */
public final class LogSubscription extends PendingOperation implements Subscription {
  /** The node's heartbeat interval, which does not count as waiting. */
  private static final long HEARTBEAT_NANOS = 50_000_000;

  private static final long MOVE_BASE_NANOS = 300_000_000;
  private static final int MAX_MOVE_DOUBLINGS = 4;

  /** Other traffic on a live connection can delay a heartbeat, so the timeout is longer there. */
  private static final int LIVE_CONNECTION_TIMEOUT_FACTOR = 10;

  /** Limits on the wait of a subscription whose connection is busy with the batches of others. */
  private static final int MAX_TURN_COUNT = 4;

  private static final int MAX_TURN_TIMEOUT_FACTOR = 10;

  private static final int MAX_SNAPSHOT_READ_ENTRIES = 16_384;

  private static final long RETRY_BASE_NANOS = 4_000_000;
  private static final long RETRY_MAX_NANOS = 100_000_000;

  private final CoreContext context;
  private final ClientCore client;
  private final LogName logName;
  private final SubscriptionListener listener;

  /** Null until the log and the first offset are known. */
  private @Nullable CachedRoute log;

  private @Nullable MemberSelector members;
  private EntryCursor cursor = new EntryCursor(0);

  /**
   * Follows the last delivered entry. If it has a fingerprint, each attempt starts one entry
   * earlier and compares that entry, because the log may have lost it and reused its offset.
   */
  private ReadPosition position = ReadPosition.ofOffset(0);

  /** The last delivered entry, until {@code position} reflects it. */
  private @Nullable LogEntry deliveredEntry;

  /** A start whose offset this class chose, until a member has served that offset. */
  private @Nullable StartPosition relativeStart;

  private long startNanos;

  /** A start time, until an entry has reached it. It may be later than the end of the log. */
  private long minTimestampMs = Long.MIN_VALUE;

  private @Nullable CompletableFuture<Void> fingerprintQuery;

  /** A final refusal of the offset that follows the cursor's undelivered entries. */
  private @Nullable ChainlogException pendingRefusal;

  /** The {@code pendingRefusal} for which a snapshot is being read. */
  private @Nullable ChainlogException loadingRefusal;

  private @Nullable Attempt attempt;
  private boolean isPaused;
  private boolean isSuspended;
  private boolean isClosed;

  /** This subscription's part of the budget's buffered bytes. */
  private long bufferedBytes;

  private int failureCount;
  private int timeoutCount;
  private boolean isCatchingUpAfterTimeout;
  private long retryNanos;

  /** By {@link OperationScheduler#getRunningNanos}: a pause of this thread is no silence. */
  private long lastResponseNanos;

  LogSubscription(ClientCore client, LogName logName, SubscriptionListener listener) {
    this.context = client.getReadPool().getContext();
    this.client = client;
    this.logName = logName;
    this.listener = listener;
  }

  public void startDelivery(StartPosition start) {
    startNanos = context.getNowNanos();
    if (start instanceof StartPosition.Time time) {
      minTimestampMs = time.timestampMs();
    }
    // A plain offset must not depend on the previous entry, which may be unreadable.
    resolveStart(
        start instanceof StartPosition.Offset plain
            ? StartPosition.atPosition(ReadPosition.ofOffset(plain.offset()))
            : start);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every failure.
  private void resolveStart(StartPosition start) {
    relativeStart = start instanceof StartPosition.Position ? null : start;
    PositionQueries.findPosition(client, logName, start)
        .thenCompose(
            startPosition ->
                client
                    .resolveLog(logName)
                    .thenAccept(resolvedLog -> startAtPosition(resolvedLog, startPosition)))
        .exceptionally(
            failure -> {
              failSubscription(
                  failure instanceof CompletionException ? failure.getCause() : failure);
              return null;
            });
  }

  @Override
  public void pauseDelivery() {
    isPaused = true;
  }

  @Override
  public void resumeDelivery() {
    if (isPaused) {
      isPaused = false;
      if (attempt != null) {
        attempt.lagTrend.resetTrend();
      }
      context.scheduler.schedule(0, this::deliverEntries);
      if (isSuspended) {
        lastResponseNanos = context.operations.getRunningNanos();
        context.operations.runOperationLater(this);
      }
    }
  }

  @Override
  public boolean isBehindDownloads() {
    // The query for the start waits in such a queue too, and each move joins another.
    CachedRoute route = members == null ? null : log;
    return client
        .getReadPool()
        .isDownloading(
            address -> route == null || route.getAddresses().contains(address),
            context.getNowNanos());
  }

  @Override
  public void close() {
    if (!isClosed && log != null) {
      context.subscriptionBudget.addSubscriptions(-1);
    }
    isClosed = true;
    endAttempt();
  }

  @Override
  long advanceState(long nowNanos) {
    if (client.getReadPool().isClosed()) {
      failSubscription(ClientCore.createClosedFailure());
    } else if (log != null && log.getFatalFailure() != null) {
      failSubscription(log.getFatalFailure());
    }
    if (isClosed || log == null || members == null) {
      return IDLE;
    }
    if (pendingRefusal != null || (isSuspended && isPaused)) {
      return Long.MAX_VALUE;
    }
    isSuspended = false;
    List<String> addresses = log.getAddresses();
    if (attempt != null && !addresses.isEmpty()) {
      if (!addresses.contains(attempt.session.getAddress())) {
        endAttempt();
      } else if (attempt.isTimedOut(nowNanos)) {
        timeoutCount++;
        isCatchingUpAfterTimeout = true;
        EndpointSession session = attempt.session;
        members.recordFailure(session.getAddress(), nowNanos);
        endAttempt();
        session.abortAbandonedResponse();
      }
    }
    long waitedNanos =
        isPaused ? 0 : context.operations.getRunningNanos() - lastResponseNanos - HEARTBEAT_NANOS;
    String replacement =
        attempt == null || attempt.isSlowDownload(nowNanos)
            ? null
            : members.findReplacement(attempt.session.getAddress(), waitedNanos, nowNanos);
    if (replacement != null
        && client
            .getReadPool()
            .getSession(replacement)
            .ensureResponsive(MOVE_BASE_NANOS, nowNanos)) {
      endAttempt();
      startAttempt(replacement, log, nowNanos);
    } else if (attempt == null && !addresses.isEmpty() && nowNanos - retryNanos >= 0) {
      startAttempt(members.selectMember(nowNanos), log, nowNanos);
    }
    if (attempt != null && log.isResolved()) {
      attempt.subscribeIfConnected(log, nowNanos);
    }
    long delayNanos =
        client.getReadPool().getWatch(log).checkProgress(waitedNanos, failureCount > 0, nowNanos);
    if (members != null && !isPaused) {
      delayNanos = Math.min(delayNanos, members.getCheckDelayNanos(waitedNanos));
    }
    return retryNanos - nowNanos > 0 ? Math.min(delayNanos, retryNanos - nowNanos) : delayNanos;
  }

  /** Lets an idle subscription that started at a plain offset notice reused offsets. */
  private void queryFingerprint() {
    if (position.hasFingerprint()
        || listener instanceof ChangeListener
        || (fingerprintQuery != null && !fingerprintQuery.isCompletedExceptionally())) {
      return;
    }
    ReadPosition plain = position;
    fingerprintQuery =
        PositionQueries.findPosition(client, logName, StartPosition.atOffset(plain.offset()))
            .thenAccept(found -> position = position.equals(plain) ? found : position);
  }

  private void startAtPosition(CachedRoute resolvedLog, ReadPosition startPosition) {
    if (isClosed) {
      return;
    }
    if (log == null) {
      context.subscriptionBudget.addSubscriptions(1);
    }
    log = resolvedLog;
    position = startPosition;
    resetCursor();
    members = new MemberSelector(resolvedLog, client.getReadPool());
    lastResponseNanos = context.operations.getRunningNanos();
    retryNanos = context.getNowNanos();
    context.operations.runOperation(this);
  }

  private void deliverEntries() {
    long deliveryStartNanos = context.operations.getRunningNanos();
    try {
      LogEntry entry;

      while (!isPaused && !isClosed && (entry = cursor.readEntry()) != null) {
        if (entry.getOffset() >= position.offset()) {
          deliveredEntry = entry;
          if (entry.getTimestampMs() >= minTimestampMs) {
            minTimestampMs = Long.MIN_VALUE;
            listener.handleEntry(entry);
          }
        } else if (!entry.getNextPosition().equals(position)) {
          throw position.createHistoryFailure(logName);
        }
      }
      updatePosition();
    } catch (Throwable e) {
      // The cursor has passed the entry, so delivery must not continue after any kind of failure.
      failSubscription(e);
    }
    context.subscriptionBudget.addListenerNanos(
        context.operations.getRunningNanos() - deliveryStartNanos);
    updateBufferedBytes();
    if (pendingRefusal != null && cursor.getNextOffset() >= cursor.getReceivedOffset()) {
      handleRefusedOffset(pendingRefusal);
    } else if (isPaused && bufferedBytes > 0 && context.subscriptionBudget.isExceeded()) {
      isSuspended = true;
      endAttempt();
    } else if (attempt != null) {
      attempt.grantCredit();
    }
  }

  /** Delivers one read of a compacted log's snapshot, and then asks the log again. */
  @SuppressWarnings({"FutureReturnValueIgnored", "ReferenceEquality"}) // Each refusal is one step.
  private void readSnapshot(ChainlogException refusal, CompactedOffsetMessage referral) {
    if (cursor.isCompacted()) {
      continueAt(position.offset());
      return;
    }
    if (isPaused || loadingRefusal == refusal) {
      return;
    }
    loadingRefusal = refusal;
    client
        .getCompactedReader()
        .readSnapshot(logName, referral, MAX_SNAPSHOT_READ_ENTRIES)
        .whenComplete(
            (result, failure) -> {
              if (pendingRefusal == refusal) {
                handleSnapshotRead(
                    result, failure instanceof CompletionException ? failure.getCause() : failure);
              }
            });
  }

  private void handleSnapshotRead(@Nullable ReadResult result, @Nullable Throwable failure) {
    if (result != null && !result.entries().isEmpty()) {
      cursor = EntryCursor.createCompacted(result.entries());
      deliverEntries();
    } else if (failure instanceof ChainlogException known && !known.getErrorCode().isRetryable()) {
      handleRefusedOffset(known);
    } else if (failure == null || failure instanceof ChainlogException) {
      scheduleRetry();
    } else {
      failSubscription(failure);
    }
  }

  private void handleRefusedOffset(ChainlogException refusal) {
    CompactedOffsetMessage referral = CompactedOffsetMessage.findMessage(refusal);
    if (referral != null && !isClosed) {
      readSnapshot(refusal, referral);
      return;
    }
    if (isClosed || !LostEndMessage.isLostEnd(refusal.getMessage())) {
      failSubscription(refusal);
      return;
    }
    long nextOffset = LostRangeMessage.parseNextOffset(refusal.getMessage());
    try {
      if (listener.handleLostEnd(position.offset(), nextOffset)) {
        continueAt(nextOffset);
      } else {
        failSubscription(refusal);
      }
    } catch (Throwable e) {
      failSubscription(e);
    }
  }

  private void continueAt(long offset) {
    position = ReadPosition.ofOffset(offset);
    endAttempt();
    context.operations.runOperationLater(this);
  }

  private void updateBufferedBytes() {
    long previousBytes = bufferedBytes;
    bufferedBytes = cursor.getReceivedBytes() - cursor.getConsumedBytes();
    context.subscriptionBudget.addBufferedBytes(bufferedBytes - previousBytes);
  }

  private void startAttempt(String address, CachedRoute subscribedLog, long nowNanos) {
    attempt = new Attempt(client.getReadPool().getSession(address), subscribedLog);
    attempt.session.ensureReady(this, nowNanos);
  }

  /** Discards undelivered entries too, so that repeated moves of a paused reader use no memory. */
  private void endAttempt() {
    if (attempt != null) {
      attempt.unsubscribe();
      attempt = null;
    }
    pendingRefusal = null;
    resetCursor();
    updateBufferedBytes();
  }

  private void updatePosition() {
    if (deliveredEntry != null) {
      position = deliveredEntry.getNextPosition();
      deliveredEntry = null;
    }
  }

  private void resetCursor() {
    updatePosition();
    cursor = new EntryCursor(position.offset() - (position.hasFingerprint() ? 1 : 0));
  }

  private boolean isVerifyingPosition() {
    return cursor.getReceivedOffset() < position.offset();
  }

  private void scheduleRetry() {
    if (attempt != null && members != null) {
      members.recordFailure(attempt.session.getAddress(), context.getNowNanos());
    }
    endAttempt();
    retryNanos = context.getNowNanos();
    if (failureCount++ > 0) {
      retryNanos += context.computeBackoffNanos(RETRY_BASE_NANOS, failureCount, RETRY_MAX_NANOS);
    }
    context.operations.runOperationLater(this);
  }

  private void failSubscription(@Nullable Throwable failure) {
    if (isClosed) {
      return;
    }
    close();
    context.runCallbackLater(
        listener::handleError,
        failure instanceof ChainlogException known
            ? known
            : new ChainlogException(
                ErrorCode.INVALID_ARGUMENT,
                "the listener of log %s failed: %s".formatted(logName, failure),
                failure));
  }

  /** The subscription at one member. */
  private final class Attempt implements ResponseHandler {
    final EndpointSession session;
    final LagTrend lagTrend = new LagTrend(MOVE_BASE_NANOS);
    private final int logId;

    /** 0 unless the node holds this subscription. */
    private int correlationId;

    private long silenceStartNanos;
    private long silenceStartDownloadCount;
    private long grantedBytes;

    Attempt(EndpointSession session, CachedRoute subscribedLog) {
      this.session = session;
      logId = subscribedLog.getLogId();
      silenceStartNanos = context.operations.getRunningNanos();
      silenceStartDownloadCount = session.getDownloadCount();
    }

    boolean isTimedOut(long nowNanos) {
      long timeoutNanos = computeTimeoutNanos(session.getRoundTrips());
      if (session.isReady() && session.getSilenceNanos(nowNanos) < timeoutNanos) {
        // Other traffic queues on the client's own link. The session's estimate can be a single
        // connect time that includes an outage, and must not be multiplied.
        timeoutNanos =
            Math.max(
                timeoutNanos,
                LIVE_CONNECTION_TIMEOUT_FACTOR * computeTimeoutNanos(context.roundTrips));
      }
      long silenceNanos = context.operations.getRunningNanos() - silenceStartNanos;
      return silenceNanos >= timeoutNanos
          && !isSlowDownload(nowNanos)
          && !awaitsTurn(silenceNanos, timeoutNanos);
    }

    /**
     * Returns whether the batches of other subscriptions explain the silence: they have arrived
     * steadily, and each of those has had only a few turns. A move would only repeat a batch.
     */
    private boolean awaitsTurn(long silenceNanos, long timeoutNanos) {
      long downloadCount = session.getDownloadCount() - silenceStartDownloadCount;
      return silenceNanos < Math.min(downloadCount, MAX_TURN_TIMEOUT_FACTOR) * timeoutNanos
          && downloadCount
              < (long) MAX_TURN_COUNT * context.subscriptionBudget.getSubscriptionCount();
    }

    /**
     * Returns whether a response is arriving after an earlier attempt timed out. The client's own
     * link is then the likely cause, and another move would only restart the batch.
     */
    boolean isSlowDownload(long nowNanos) {
      return isCatchingUpAfterTimeout
          && session.isReceiving(correlationId, context.options.getSilenceTimeoutNanos(), nowNanos);
    }

    private long computeTimeoutNanos(RoundTripEstimator roundTrips) {
      return (MOVE_BASE_NANOS + 4 * roundTrips.getMinNanos())
          << Math.min(timeoutCount, MAX_MOVE_DOUBLINGS);
    }

    void subscribeIfConnected(CachedRoute log, long nowNanos) {
      if (correlationId != 0 || session.isConnecting()) {
        return;
      }
      if (session.isReady()) {
        correlationId = session.addHandler(this, nowNanos);
        int creditBytes = context.subscriptionBudget.computeCreditBytes();
        grantedBytes = creditBytes;
        session.sendRequest(
            new Request.Subscribe(correlationId, logId, cursor.getNextOffset(), creditBytes));
        return;
      }
      ChainlogException failure =
          client.getReadPool().confirmFatalFailure(session, log, LogSubscription.this, nowNanos);
      if (failure != null) {
        failSubscription(failure);
      } else if (client.getReadPool().isReplacedByOtherCluster(log)
          && session.detectRollback(logName.topic())) {
        failSubscription(
            new ChainlogException(
                ErrorCode.HISTORY_CHANGED,
                "HISTORY_CHANGED: the addresses %s of %s now belong to another cluster, expected clusterId=%d"
                    .formatted(log.getAddresses(), log, context.clusterId.get())));
      } else if (session.getClusterId() == context.clusterId.get()
          && session.detectRollback(logName.topic())) {
        failSubscription(
            session.createFailure(
                ErrorCode.HISTORY_CHANGED,
                "HISTORY_CHANGED: its topicGeneration has fallen, because the cluster was restored from a backup"));
      } else {
        scheduleRetry();
      }
    }

    void grantCredit() {
      int creditBytes = context.subscriptionBudget.computeCreditBytes();
      long freedBytes = cursor.getConsumedBytes() + creditBytes - grantedBytes;
      if (correlationId != 0 && freedBytes > creditBytes / 4) {
        grantedBytes += freedBytes;
        session.sendRequest(new Request.GrantCredit(correlationId, logId, (int) freedBytes));
      }
    }

    void unsubscribe() {
      if (correlationId != 0) {
        session.removeHandler(correlationId);
        session.sendRequest(new Request.Unsubscribe(correlationId, logId));
        correlationId = 0;
      }
    }

    @Override
    public void handleResponse(Response response) {
      if (response instanceof Response.Entries entries) {
        lastResponseNanos = context.operations.getRunningNanos();
        failureCount = 0;
        if (!entries.batches().isEmpty()
            || entries.latestOffset() <= cursor.getReceivedOffset()
            || cursor.getReceivedBytes() >= grantedBytes) {
          silenceStartNanos = lastResponseNanos;
          silenceStartDownloadCount = session.getDownloadCount();
          // The batch that an attempt reads again for its comparison is no progress.
          if (entries.batches().isEmpty()
              || entries.batches().get(entries.batches().size() - 1).getEndOffset()
                  > position.offset()) {
            timeoutCount = 0;
          }
        }
        boolean isIdle = entries.batches().isEmpty() && entries.latestOffset() == position.offset();
        if (isIdle || !entries.batches().isEmpty()) {
          relativeStart = null;
        }
        if (isIdle || isPaused) {
          queryFingerprint();
        }
        cursor.addBatches(entries.batches());
        checkLag(entries.batches());
        if (entries.latestOffset() >= 0 && entries.latestOffset() <= cursor.getReceivedOffset()) {
          isCatchingUpAfterTimeout = false;
        }
        deliverEntries();
        if (entries.latestOffset() >= 0
            && entries.latestOffset() < position.offset()
            && isVerifyingPosition()) {
          failSubscription(position.createHistoryFailure(logName));
        } else if (entries.latestOffset() >= 0 && !isClosed) {
          context.runCallback(listener::handleLatestOffset, entries.latestOffset());
        }
        return;
      }
      ChainlogException failure = session.createFailure(response);
      if (log != null) {
        log.learnRoute(response);
      }
      if (log != null && failure.getErrorCode().isRetryable()) {

        scheduleRetry();
      } else if (isVerifyingPosition() && failure.getErrorCode().isEntryRemoved()) {
        skipRemovedEntry(failure);
      } else if (isVerifyingPosition() && failure.getErrorCode() == ErrorCode.OFFSET_OUT_OF_RANGE) {
        failSubscription(position.createHistoryFailure(logName));
      } else {
        handleFinalRefusal(failure);
      }
    }

    private void checkLag(List<RecordBatch> batches) {
      if (!batches.isEmpty()
          && !isPaused
          && members != null
          && lagTrend.recordBatch(
              lastResponseNanos - context.subscriptionBudget.getListenerNanos(),
              batches.get(batches.size() - 1).getTimestampMs(),
              cursor.getReceivedBytes(),
              context.subscriptionBudget.computeCreditBytes())) {
        members.recordSlowDelivery(session.getAddress(), context.getNowNanos());
      }
    }

    /** Subscribes again on this connection, so that the comparison applies to what follows. */
    private void skipRemovedEntry(ChainlogException refusal) {
      try {
        position = PositionQueries.compareWithRefusal(logName, position, refusal);
      } catch (ChainlogException e) {
        handleFinalRefusal(e);
        return;
      }
      unsubscribe();
      cursor = new EntryCursor(position.offset());
      context.operations.runOperationLater(LogSubscription.this);
    }

    private void handleFinalRefusal(ChainlogException refusal) {
      long firstOffset = DeletedOffsetMessage.findFirstOffset(refusal.getMessage());
      if (position.offset() == 0 && firstOffset > 0) {
        // A reader at offset 0 has read nothing of the deleted topic, so it starts the present one.
        continueAt(firstOffset);
        return;
      }
      if (CompactedOffsetMessage.findMessage(refusal) != null) {
        relativeStart = null;
        lastResponseNanos = context.operations.getRunningNanos();
        failureCount = 0;
      }
      StartPosition start = relativeStart;
      if (start != null
          && refusal.getErrorCode() == ErrorCode.OFFSET_TRIMMED
          && context.getNowNanos() - startNanos < context.options.getRequestTimeoutNanos()) {
        endAttempt();
        members = null;
        context.scheduler.schedule(RETRY_BASE_NANOS, () -> resolveStart(start));
        return;
      }
      unsubscribe();
      attempt = null;
      pendingRefusal = refusal;
      deliverEntries();
    }

    @Override
    public void handleConnectionLoss(ChainlogException cause) {
      correlationId = 0;
      scheduleRetry();
    }

    @Override
    public boolean isStreaming() {
      return true;
    }
  }
}
