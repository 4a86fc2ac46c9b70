package io.chainlog.gateway;

import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's successive connections to one address: reconnection, correlation of responses,
 * probes, and the decision when to write.
 *
 * <p>Silence is counted in ticks, so a pause of this process is not attributed to the peer.
 */
final class Uplink {
  private static final Logger LOGGER = LoggerFactory.getLogger(Uplink.class);
  private static final long RECONNECT_BASE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long RECONNECT_MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MIN_IDLE_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** All idle links of one kind get about 50 probes a second together. */
  private static final long IDLE_PROBE_NANOS_PER_LINK = TimeUnit.MILLISECONDS.toNanos(20);

  /** A link with responses needs probes only to renew its credit. */
  private static final long MAX_PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Longer than the silence after which a chain replaces a member that has failed. */
  static final long UNREACHED_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Appends are coalesced behind unanswered ones for half of the usual time to an answer, within
   * these bounds. So a loaded cluster gets fewer packets, and a wait grows by a quarter on average.
   */
  private static final long MIN_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long MAX_FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * A longer time to an answer belongs to a fault, which must not slow the reaction to the next.
   */
  private static final long MAX_ANSWER_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A write with this many has amortized its packets, and waits only for the least interval. */
  private static final int EFFICIENT_APPEND_COUNT = 8;

  private static final int FLUSH_THRESHOLD_BYTES = 64 << 10;

  /** A recent delay loses this fraction in each tick, and so halves in 1.8 s. */
  private static final int DELAY_DECAY_DIVISOR = 256;

  /** By then a restart would have ended, and the backoff is at its maximum. */
  private static final int LOGGED_FAILURE_COUNT = 10;

  /** The user of a link. */
  interface Owner {
    /** The link has become ready, or has closed and forgotten its handlers. */
    void handleStateChange(Uplink link);

    default Request createProbe(int correlationId) {
      return new Request.Ping(correlationId);
    }

    default void handleProbeResponse(Response response) {}
  }

  private final GatewayContext context;
  private final String address;
  private final Owner owner;
  private final Map<Integer, Consumer<Response>> handlers = new HashMap<>();
  private final List<RelayedAppend> bufferedAppends = new ArrayList<>();

  private @Nullable Connection connection;
  private boolean isReady;
  private long topicGeneration;
  private long connectionCount;
  private int lastCorrelationId;

  /** The connections that have ended since the last answer to a probe. */
  private int failureCount;

  private long reconnectNanos;
  private String lastFailure = "no response";
  private boolean isStopping;

  private boolean isProbePending;
  private long probeNanos;
  private long silenceNanos;
  private long unreachedNanos;
  private long reachedNanos;
  private long probeRoundTripNanos;
  private long minRoundTripNanos;
  private long recentDelayNanos;
  private long responseNanos;

  private boolean isDirty;
  private boolean isFlushDue;
  private long flushNanos;
  private int unansweredAppendCount;
  private long bufferedBytes;

  /** The correlation id of the append whose answer is being timed, or 0, and its write's time. */
  private int timedAppendId;

  private long timedAppendNanos;
  private int lastAppendId;
  private long answerNanos;

  Uplink(GatewayContext context, String address, Owner owner) {
    this.context = context;
    this.address = address;
    this.owner = owner;
    reconnectNanos = context.getNowNanos();
  }

  String getAddress() {
    return address;
  }

  boolean isReady() {
    return isReady;
  }

  /** Returns whether log ids mean the same here and at the other end (G5). */
  boolean isUsable() {
    return isReady && topicGeneration == context.table.getTopicGeneration();
  }

  /** Returns a number that differs for each connection, and is never 0 once one was ready. */
  long getConnectionNumber() {
    return connectionCount;
  }

  /** Returns whether the last connection has ended, or the server has announced its stop. */
  boolean hasFailed() {
    return isStopping || (!isReady && failureCount > 0);
  }

  /** Returns why the last connection has ended. */
  String getLastFailure() {
    return lastFailure;
  }

  /** Returns for how long a probe or handshake has been unanswered, beyond two round trips. */
  long getSilenceNanos() {
    return Math.max(0, silenceNanos - 2 * minRoundTripNanos);
  }

  boolean isStopping() {
    return isStopping;
  }

  /** Returns the length of the present silence, across failed connections. */
  long getUnreachedNanos() {
    return unreachedNanos;
  }

  /**
   * Returns for how long it has not been {@linkplain #isUnreached unreached}, once it was ready.
   */
  long getReachedNanos() {
    return reachedNanos;
  }

  boolean isUnreached() {
    return unreachedNanos >= UNREACHED_NANOS;
  }

  /** Returns for how long probes wait behind other requests. No commit delays their answers. */
  long getProbeDelayNanos(long nowNanos) {
    return Math.max(probeRoundTripNanos, isProbePending ? nowNanos - probeNanos : 0)
        - 2 * minRoundTripNanos;
  }

  /** Returns the time of the last response of any kind. */
  long getResponseNanos() {
    return responseNanos;
  }

  /** Returns the longest recent silence that ended with a response. */
  long getRecentDelayNanos() {
    return recentDelayNanos;
  }

  /** Returns the smoothed time from the write of an append to its answer. */
  long getAnswerNanos() {
    return answerNanos;
  }

  /** Returns for how long the timed append has been unanswered, or 0. */
  long getAnswerWaitNanos(long nowNanos) {
    return timedAppendId == 0 ? 0 : nowNanos - timedAppendNanos;
  }

  /** Registers the handler of every response with the returned id, until it is removed. */
  int addHandler(Consumer<Response> handler) {
    do {
      lastCorrelationId = lastCorrelationId == Integer.MAX_VALUE ? 1 : lastCorrelationId + 1;
    } while (handlers.putIfAbsent(lastCorrelationId, handler) != null);
    return lastCorrelationId;
  }

  void removeHandler(int correlationId) {
    handlers.remove(correlationId);
  }

  /** Sends a request at the end of this iteration. */
  void sendRequest(Request request) {
    bufferRequest(request);
    requestFlush();
  }

  /** Ends the coalescing of the buffered requests, if there are any. */
  void requestFlush() {
    isFlushDue = isDirty;
  }

  /** Sends a request that has one response. */
  int sendQuery(IntFunction<Request> requestFactory, Consumer<Response> handler) {
    int correlationId =
        addHandler(
            response -> {
              removeHandler(response.correlationId());
              handler.accept(response);
            });
    sendRequest(requestFactory.apply(correlationId));
    return correlationId;
  }

  /** Sends a request together with the next append. */
  void bufferRequest(Request request) {
    Objects.requireNonNull(connection).link.sendRequest(request);
    if (!isDirty) {
      isDirty = true;
      context.dirtyLinks.add(this);
    }
  }

  void sendAppend(RelayedAppend append) {
    bufferRequest(append.createAttempt());
    lastAppendId = append.attemptId;
    unansweredAppendCount++;
    bufferedAppends.add(append);
    bufferedBytes += append.getByteCount();
  }

  /** Ends the wait for the answer to an append of the present connection. */
  void finishAppend(int correlationId) {
    removeHandler(correlationId);
    unansweredAppendCount--;
    lastAppendId = correlationId == lastAppendId ? 0 : lastAppendId;
    if (correlationId == timedAppendId) {
      timedAppendId = 0;
      long sampleNanos = Math.min(context.getNowNanos() - timedAppendNanos, MAX_ANSWER_NANOS);
      answerNanos += (sampleNanos - answerNanos) / 8;
    }
  }

  /** Writes unless more appends may be coalesced, and returns whether nothing is buffered. */
  boolean flushIfDue(long nowNanos) {
    if (isReady && !isFlushDue && nowNanos - flushNanos < computeFlushIntervalNanos()) {
      context.scheduleFlush();
      return false;
    }
    if (isReady) {
      Objects.requireNonNull(connection).link.flush();
      context.flushCount++;
      bufferedAppends.forEach(append -> recordWrite(append, nowNanos));
    }
    if (!bufferedAppends.isEmpty()) {
      context.writePacer.recordLinkWrite();
    }
    if (timedAppendId == 0 && !bufferedAppends.isEmpty()) {
      timedAppendId = lastAppendId;
      timedAppendNanos = nowNanos;
    }
    flushNanos = nowNanos;
    isDirty = false;
    isFlushDue = false;
    bufferedAppends.clear();
    bufferedBytes = 0;
    return true;
  }

  private long computeFlushIntervalNanos() {
    boolean isIdle = unansweredAppendCount <= bufferedAppends.size();
    if (bufferedBytes >= FLUSH_THRESHOLD_BYTES) {
      return 0;
    }
    if (bufferedAppends.size() >= EFFICIENT_APPEND_COUNT) {
      return isIdle ? 0 : MIN_FLUSH_INTERVAL_NANOS;
    }
    return Math.max(
        context.writePacer.getIntervalNanos(),
        isIdle
            ? 0
            : Math.clamp(answerNanos / 2, MIN_FLUSH_INTERVAL_NANOS, MAX_FLUSH_INTERVAL_NANOS));
  }

  private void recordWrite(RelayedAppend append, long nowNanos) {
    if (!append.wasWritten) {
      context.latencies.queue().recordDuration(nowNanos - append.arrivalNanos, 1);
    }
    append.wasWritten = true;
    append.writeNanos = nowNanos;
  }

  /** Starts to measure silence, unless a probe is pending or was sent within this tick. */
  void sendProbe(long nowNanos) {
    if (isReady && !isProbePending && nowNanos - probeNanos >= GatewayContext.TICK_NANOS) {
      isProbePending = true;
      probeNanos = nowNanos;
      sendQuery(owner::createProbe, this::handleProbeResponse);
    }
  }

  private void handleProbeResponse(Response response) {
    isProbePending = false;
    failureCount = 0;
    probeRoundTripNanos = context.getNowNanos() - probeNanos;
    minRoundTripNanos = Math.min(minRoundTripNanos, probeRoundTripNanos);
    owner.handleProbeResponse(response);
  }

  /** Connects now if there is no connection. */
  void ensureConnecting() {
    if (connection == null) {
      probeNanos = context.getNowNanos();
      connection = new Connection();
    }
  }

  /** {@code linkCount} is the number of links of the same kind. */
  void handleTick(int linkCount, long nowNanos) {
    long idleProbeIntervalNanos =
        Math.max(MIN_IDLE_PROBE_INTERVAL_NANOS, linkCount * IDLE_PROBE_NANOS_PER_LINK);
    recentDelayNanos -= recentDelayNanos / DELAY_DECAY_DIVISOR;
    unreachedNanos += !isReady || isProbePending ? GatewayContext.TICK_NANOS : 0;
    reachedNanos = isUnreached() ? 0 : reachedNanos + (isReady ? GatewayContext.TICK_NANOS : 0);
    if (connection == null) {
      if (nowNanos - reconnectNanos >= 0) {
        ensureConnecting();
      }
    } else if (!isReady || isProbePending) {
      silenceNanos += GatewayContext.TICK_NANOS;
      if (getSilenceNanos() > SILENCE_TIMEOUT_NANOS) {
        lastFailure = "no response";
        closeConnection();
      }
    } else if (nowNanos - responseNanos >= idleProbeIntervalNanos
        || nowNanos - probeNanos >= MAX_PROBE_INTERVAL_NANOS) {
      sendProbe(nowNanos);
    }
  }

  /** A later tick connects again. */
  void closeConnection() {
    if (connection == null) {
      return;
    }
    connection.link.close();
    connection = null;
    long maxDelayNanos =
        Math.min(RECONNECT_MAX_NANOS, RECONNECT_BASE_NANOS << Math.min(failureCount++, 8));
    reconnectNanos =
        context.getNowNanos()
            + context.environment.random().nextLong(maxDelayNanos / 2, maxDelayNanos);
    if (failureCount == LOGGED_FAILURE_COUNT) {
      LOGGER.warn("cannot connect to {}: {}", address, lastFailure);
    }
    handlers.clear();
    timedAppendId = 0;
    lastAppendId = 0;
    isProbePending = false;
    silenceNanos = 0;
    if (isReady) {
      isReady = false;
      connectionCount++;
      unansweredAppendCount = 0;
      owner.handleStateChange(this);
    }
  }

  private void handleWelcome(Response.Welcome welcome) {
    long nowNanos = context.getNowNanos();
    isReady = true;
    isStopping = false;
    unreachedNanos = 0;
    connectionCount++;
    topicGeneration = welcome.topicGeneration();
    // A handshake takes at least two round trips.
    minRoundTripNanos = (nowNanos - probeNanos) / 2;
    probeNanos = nowNanos - GatewayContext.TICK_NANOS;
    sendProbe(nowNanos);
    owner.handleStateChange(this);
  }

  private final class Connection implements LinkListener {
    final Link link = context.environment.connector().openLink(address, this);

    @Override
    public void handleResponse(Response response) {
      if (connection != this) {
        return;
      }
      if (isReady) {
        recentDelayNanos = Math.max(recentDelayNanos, getSilenceNanos());
        unreachedNanos = 0;
      }
      silenceNanos = 0;
      responseNanos = context.getNowNanos();
      if (response.correlationId() != 0) {
        Consumer<Response> handler = handlers.get(response.correlationId());
        if (handler != null) {
          handler.accept(response);
        }
      } else if (response instanceof Response.Welcome welcome) {
        handleWelcome(welcome);
      } else if (response instanceof Response.Stopping) {
        isStopping = true;
      } else if (response instanceof Response.Refused refusal) {
        handleClose(refusal.code() + ": " + refusal.message());
      }
    }

    @Override
    public void handleClose(String reason) {
      if (connection == this) {
        lastFailure = reason;
        closeConnection();
      }
    }
  }
}
