package io.chainlog.client.core;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.Destination;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.Request;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Routes one client id's appends to their streams, in order even before a topic is resolved. */
final class Producer {
  @SuppressWarnings("ArrayRecordComponent")
  private record UnroutedAppend(
      Destination destination, byte[] entry, Consumer<AppendResult> callback, long submitNanos) {}

  private final CoreContext context;
  private final SessionPool pool;
  private final RouteCache routes;
  private final String clientId;
  private final Runnable whenDisposable;
  private final IntObjectHashMap<AppendStream> streamsByLogId = new IntObjectHashMap<>(2);
  private final Map<String, TopicQueue> topicQueues = new HashMap<>();
  private int unfinishedCount;
  private boolean usesAutomaticIds;

  /** Runs {@code whenDisposable} each time a new instance could replace this one. */
  Producer(SessionPool pool, RouteCache routes, String clientId, Runnable whenDisposable) {
    this.context = pool.getContext();
    this.pool = pool;
    this.routes = routes;
    this.clientId = clientId;
    this.whenDisposable = whenDisposable;
  }

  SessionPool getPool() {
    return pool;
  }

  String getClientId() {
    return clientId;
  }

  void submitAppend(Destination destination, byte[] entry, Consumer<AppendResult> callback) {
    long requestId = EntryFormat.getRequestId(entry, 0);
    if (context.isClosed) {
      // The thread may be about to end, and would then drop a deferred callback.
      context.runCallback(
          callback, AppendResult.createRefusal(requestId, ClientCore.createClosedFailure()));
      return;
    }
    unfinishedCount++;
    usesAutomaticIds |= requestId == Request.NO_REQUEST_ID;
    long nowNanos = context.getNowNanos();
    var append = new UnroutedAppend(destination, entry, callback, nowNanos);
    List<LogState> logs = routes.findTopic(destination.topic());
    if (logs != null && !topicQueues.containsKey(destination.topic())) {
      routeAppend(append, logs, nowNanos);
    } else {
      TopicQueue queue = topicQueues.computeIfAbsent(destination.topic(), TopicQueue::new);
      queue.appends.add(append);
      context.activities.runActivity(queue, nowNanos);
    }
  }

  /** An automatic id may belong to an append that commits late, so its counter must be kept. */
  void handleAppendEnd() {
    if (--unfinishedCount == 0 && !usesAutomaticIds) {
      whenDisposable.run();
    }
  }

  private void routeAppend(UnroutedAppend append, List<LogState> logs, long nowNanos) {
    Destination destination = append.destination();
    int logIndex = destination.selectLogIndex(logs.size());
    if (logIndex < 0 || logIndex >= logs.size()) {
      refuseAppend(
          append, RouteCache.createUnknownLogFailure(destination.topic(), logIndex, logs.size()));
      return;
    }
    LogState log = logs.get(logIndex);
    AppendStream stream = streamsByLogId.get(log.getLogId());
    if (stream == null) {
      stream = new AppendStream(this, log);
      streamsByLogId.put(log.getLogId(), stream);
    }
    stream.submitAppend(append.entry(), append.callback(), append.submitNanos(), nowNanos);
  }

  private void refuseAppend(UnroutedAppend append, ChainlogException cause) {
    long requestId = EntryFormat.getRequestId(append.entry(), 0);
    context.runCallbackLater(append.callback(), AppendResult.createRefusal(requestId, cause));
    handleAppendEnd();
  }

  /** The appends that wait for the routes of one topic. */
  private final class TopicQueue extends Activity {
    final ArrayDeque<UnroutedAppend> appends = new ArrayDeque<>();
    private final String topic;
    private boolean isResolving;
    private @Nullable ChainlogException lastFailure;

    TopicQueue(String topic) {
      this.topic = topic;
    }

    @Override
    long advanceState(long nowNanos) {
      List<LogState> logs = routes.findTopic(topic);
      long timeoutNanos = context.options.getAppendTimeoutNanos();
      while (!appends.isEmpty()) {
        long remainingNanos = timeoutNanos - (nowNanos - appends.element().submitNanos());
        if (pool.isClosed()) {
          refuseAppend(appends.remove(), ClientCore.createClosedFailure());
        } else if (logs != null) {
          routeAppend(appends.remove(), logs, nowNanos);
        } else if (lastFailure != null && !lastFailure.getErrorCode().isRetryable()) {
          refuseAppend(appends.remove(), lastFailure);
        } else if (remainingNanos <= 0) {
          String awaited = "topic=" + topic + " at " + context.options.getBootstrapAddresses();
          refuseAppend(
              appends.remove(), CoreContext.createTimeout(timeoutNanos, awaited, lastFailure));
        } else {
          resolveTopic();
          return remainingNanos;
        }
      }
      topicQueues.remove(topic, this);
      return IDLE;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
    private void resolveTopic() {
      if (isResolving) {
        return;
      }
      isResolving = true;
      routes
          .resolveTopic(topic)
          .whenComplete(
              (logs, failure) -> {
                isResolving = false;
                lastFailure = failure instanceof ChainlogException cause ? cause : null;
                context.activities.runActivityLater(this);
              });
    }
  }
}
