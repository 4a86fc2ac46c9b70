package io.chainlog.client.core;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.TopicLayout;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Routes one client id's appends to their streams, in order even before a topic is resolved. */
final class Producer {
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  /**
   * Each large batch of a relayed sender would otherwise take several round trips of slow start.
   */
  private static final long WINDOW_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record UnroutedAppend(AppendSubmission submission, long submitNanos) {}

  private final CoreContext context;
  private final SessionPool pool;
  private final RouteCache routes;
  private final FailureReporter failures;
  private final String clientId;
  private final @Nullable Runnable whenDisposable;
  private final IntObjectHashMap<AppendStream> streamsByLogId = new IntObjectHashMap<>(2);
  private final Map<String, TopicQueue> topicQueues = new HashMap<>();
  private int unfinishedCount;
  private boolean usesAutomaticIds;

  /** Whether a timer decides on the disposal. There is at most one. */
  private boolean isRetained;

  /** Whether an append has ended since the last check for idleness. */
  private boolean wasActive;

  /** Runs {@code whenDisposable}, if there is one, when a new instance can replace this one. */
  Producer(
      SessionPool pool,
      RouteCache routes,
      FailureReporter failures,
      String clientId,
      @Nullable Runnable whenDisposable) {
    this.context = pool.getContext();
    this.pool = pool;
    this.routes = routes;
    this.failures = failures;
    this.clientId = clientId;
    this.whenDisposable = whenDisposable;
  }

  SessionPool getPool() {
    return pool;
  }

  String getClientId() {
    return clientId;
  }

  FailureReporter getFailures() {
    return failures;
  }

  void submitAppend(AppendSubmission submission) {
    Destination destination = submission.destination();
    long requestId = EntryFormat.getRequestId(submission.entry(), 0);
    if (context.isClosed) {
      // The thread may be about to end, and would then drop a deferred callback.
      context.runCallback(
          submission.callback(), createRefusal(submission, ClientCore.createClosedFailure()));
      return;
    }
    unfinishedCount++;
    if (requestId == Request.NO_REQUEST_ID && !usesAutomaticIds && whenDisposable != null) {
      usesAutomaticIds = true;
      if (!isRetained) {
        disposeWhenIdle(whenDisposable);
      }
    }
    long nowNanos = context.getNowNanos();
    var append = new UnroutedAppend(submission, nowNanos);
    List<CachedRoute> logs = routes.findTopic(destination.topic());
    if (logs != null
        && !topicQueues.containsKey(destination.topic())
        && !isPastCachedLogs(destination, logs)) {
      routeAppend(append, logs, nowNanos);
    } else if (!refuseIfAfterUnseenFailure(append, routes.findLayout(destination.topic()))) {
      TopicQueue queue = topicQueues.computeIfAbsent(destination.topic(), TopicQueue::new);
      queue.appends.add(append);
      context.operations.runOperation(queue, nowNanos);
    }
  }

  void handleAppendEnd() {
    wasActive = true;
    if (--unfinishedCount > 0 || isRetained || whenDisposable == null) {
      return;
    }
    if (streamsByLogId.values().stream().anyMatch(AppendStream::hasGrownWindow)) {
      disposeWhenIdle(whenDisposable);
    } else {
      whenDisposable.run();
    }
  }

  /**
   * Keeps the counter of automatic ids while it is in use, because a new one costs a query. A
   * successor starts at the clock, which by then has passed the ids that may still commit.
   */
  private void disposeWhenIdle(Runnable disposal) {
    isRetained = true;
    wasActive = false;
    context.scheduler.schedule(
        usesAutomaticIds ? IDLE_TIMEOUT_NANOS : WINDOW_RETENTION_NANOS,
        () -> {
          if (wasActive || unfinishedCount > 0) {
            disposeWhenIdle(disposal);
          } else {
            disposal.run();
          }
        });
  }

  /** No node sees such an append, so none would report that its topic was created again. */
  private static boolean isPastCachedLogs(Destination destination, List<CachedRoute> logs) {
    return destination instanceof LogName log && log.index() >= logs.size();
  }

  private void routeAppend(UnroutedAppend append, List<CachedRoute> logs, long nowNanos) {
    AppendSubmission submission = append.submission();
    Destination destination = submission.destination();
    TopicLayout layout = Objects.requireNonNull(routes.findLayout(destination.topic()));
    TopicLayout expectedLayout = submission.expectedLayout();
    if (expectedLayout != null && !expectedLayout.equals(layout)) {
      refuseAppend(
          append,
          new ChainlogException(
              ErrorCode.UNKNOWN_TOPIC,
              "topic=%s has topicId=%d, expected topicId=%d"
                  .formatted(destination.topic(), layout.topicId(), expectedLayout.topicId())));
      return;
    }
    int logIndex = layout.selectLogIndex(destination);
    if (logIndex < 0 && destination instanceof Destination.Key) {
      String message =
          "topic=%s has keyHash=%s, so the destination needs the bytes of its key"
              .formatted(destination.topic(), layout.keyHash());
      refuseAppend(append, new ChainlogException(ErrorCode.UNKNOWN_LOG, message));
      return;
    }
    if (logIndex < 0 || logIndex >= logs.size()) {
      refuseAppend(
          append, RouteCache.createUnknownLogFailure(destination.topic(), logIndex, logs.size()));
      return;
    }
    CachedRoute log = logs.get(logIndex);
    AppendStream stream = streamsByLogId.get(log.getLogId());
    // After an adoption, a log id may belong to another topic.
    if (stream == null || !stream.getLog().equals(log)) {
      failInvalidatedStreams(nowNanos);
      stream = new AppendStream(this, log);
      streamsByLogId.put(log.getLogId(), stream);
    }
    if (!refuseIfAfterUnseenFailure(append, layout)) {
      stream.submitAppend(submission, append.submitNanos(), nowNanos);
    }
  }

  /** The appends to a former log of a name must fail before any append reaches the new one. */
  private void failInvalidatedStreams(long nowNanos) {
    for (AppendStream stream : List.copyOf(streamsByLogId.values())) {
      if (stream.getLog().getFatalFailure() != null) {
        streamsByLogId.remove(stream.getLog().getLogId());
        context.operations.runOperation(stream, nowNanos);
      }
    }
  }

  /** Such an append must wait nowhere, because its timeout would end later, valid appends. */
  private boolean refuseIfAfterUnseenFailure(UnroutedAppend append, @Nullable TopicLayout layout) {
    AppendSubmission submission = append.submission();
    StreamFailure seen = submission.lastSeenFailure();
    ChainlogException failure = seen.findUnseenFailure(clientId, submission.destination(), layout);
    if (failure == null) {
      return false;
    }
    if (DetachableCallback.isDetached(submission.callback())
        || seen.hasUnseenAttachedFailure(clientId, submission.destination(), layout)) {
      refuseAppend(append, failure);
    } else {
      refuseAsCandidate(append, new TopicFailure(), failure);
    }
    return true;
  }

  /** Reports {@code append} as a failure, unless an earlier candidate always ends it. */
  private void refuseAsCandidate(
      UnroutedAppend append, TopicFailure failure, ChainlogException cause) {
    AppendSubmission submission = append.submission();
    Destination destination = submission.destination();
    if (failure.addCandidate(
        destination,
        submission.lastSeenFailure().listPossibleCauses(clientId, destination, failure))) {
      failures.reportCandidate(
          failure,
          submission,
          cause,
          () -> context.runCallback(submission.callback(), createRefusal(submission, cause)));
      handleAppendEnd();
    } else {
      refuseAppend(append, cause);
    }
  }

  private void refuseAppend(UnroutedAppend append, ChainlogException cause) {
    context.runCallbackLater(
        append.submission().callback(), createRefusal(append.submission(), cause));
    handleAppendEnd();
  }

  private static AppendResult createRefusal(AppendSubmission submission, ChainlogException cause) {
    return AppendResult.createRefusal(EntryFormat.getRequestId(submission.entry(), 0), cause);
  }

  /** The appends that wait for the routes of one topic. */
  private final class TopicQueue extends PendingOperation {
    final ArrayDeque<UnroutedAppend> appends = new ArrayDeque<>();
    private final String topic;
    private boolean isResolving;

    /** The number of leading {@code appends} that precede the last completed refresh. */
    private int refreshedCount;

    private @Nullable ChainlogException lastFailure;

    TopicQueue(String topic) {
      this.topic = topic;
    }

    @Override
    long advanceState(long nowNanos) {
      List<CachedRoute> logs = routes.findTopic(topic);
      long timeoutNanos = context.options.getAppendTimeoutNanos();
      while (!appends.isEmpty()) {
        long remainingNanos = timeoutNanos - (nowNanos - appends.element().submitNanos());
        if (pool.isClosed()) {
          refuseAppends(ClientCore.createClosedFailure());
        } else if (logs != null
            && (refreshedCount > 0
                || !isPastCachedLogs(appends.element().submission().destination(), logs))) {
          refreshedCount = Math.max(0, refreshedCount - 1);
          routeAppend(appends.remove(), logs, nowNanos);
        } else if (lastFailure != null && !lastFailure.getErrorCode().isRetryable()) {
          refuseAppends(lastFailure);
        } else if (remainingNanos <= 0) {
          String awaited = "topic=" + topic + " at " + context.options.getBootstrapAddresses();
          refuseAppends(CoreContext.createTimeout(timeoutNanos, awaited, lastFailure));
        } else {
          resolveTopic();
          return remainingNanos;
        }
      }
      topicQueues.remove(topic, this);
      return IDLE;
    }

    /** Without the log count, any later append may belong to the log of the first. */
    private void refuseAppends(ChainlogException cause) {
      var failure = new TopicFailure();
      boolean wasDetached = false;
      while (!appends.isEmpty()) {
        UnroutedAppend append = appends.remove();
        // An attached append must not become the successor of a detached candidate.
        if (wasDetached != DetachableCallback.isDetached(append.submission().callback())) {
          wasDetached = !wasDetached;
          failure = new TopicFailure();
        }
        refuseAsCandidate(append, failure, cause);
      }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
    private void resolveTopic() {
      if (isResolving) {
        return;
      }
      isResolving = true;
      boolean isRefresh = routes.findTopic(topic) != null;
      int precedingCount = isRefresh ? appends.size() : 0;
      CompletableFuture<?> resolution =
          isRefresh ? routes.refreshTopic(pool, topic) : routes.resolveTopic(topic);
      resolution.whenComplete(
          (logs, failure) -> {
            isResolving = false;
            refreshedCount = failure == null ? precedingCount : 0;
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            lastFailure = cause instanceof ChainlogException known ? known : null;
            context.operations.runOperationLater(this);
          });
    }
  }
}
