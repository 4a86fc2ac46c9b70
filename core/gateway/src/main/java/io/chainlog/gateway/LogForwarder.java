package io.chainlog.gateway;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendRefusals;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DroppedAppends;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Forwards the appends of one log to its head, within the head's credit, and to each next head. */
final class LogForwarder {
  private static final long MAX_STREAM_BYTES = 16 << 20;
  private static final long RETRY_BASE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long RETRY_MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** After this time without a head, the device learns the cause and keeps the append itself. */
  private static final long MAX_HOLD_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
  private static final long MAX_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Longer than the pauses that a chain tolerates without replacing its head. */
  private static final long HANDOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** A log with an older append does not keep up. */
  private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The streams take turns, so the oldest few show the wait of all. */
  private static final int SAMPLED_STREAM_COUNT = 8;

  private final GatewayContext context;
  private final LogChain chain;
  private final DrainTimer drainTimer;
  private final Consumer<ClientConnection> handover;

  /** Oldest first, which is the order of the repeats. */
  private final Map<RelayStream.Key, RelayStream> streams = new LinkedHashMap<>();

  private final CreditWindow sparseWindow = new CreditWindow();
  private final CreditWindow bulkWindow = new CreditWindow();

  /** The node of all attempts in flight, and the connection that carries them. */
  private @Nullable NodeLink head;

  private long connectionNumber;

  /** Whether it is in {@link GatewayContext#activeLogs}. */
  private boolean isActive;

  private boolean isBackingOff;
  private int retryCount;
  private long backoffNumber;
  private String lastRefusal = "";

  /** The time of the last answer, or of a later append that found no other. */
  private long progressNanos;

  /** For how long the head of the route has been without a responsive link while appends waited. */
  private long unreachableNanos;

  private long reportedNanos;
  private long delayCheckNanos;

  /** {@code handover} moves a device to its spare gateway. */
  LogForwarder(
      GatewayContext context,
      NodeLinks nodes,
      int logId,
      Runnable routeListener,
      Consumer<ClientConnection> handover) {
    this.handover = handover;
    this.delayCheckNanos = context.getNowNanos();
    this.context = context;
    this.drainTimer = new DrainTimer(context, logId);
    this.chain =
        new LogChain(
            nodes,
            context.table.createRoute(logId),
            () -> {
              followRoute();
              routeListener.run();
            });
    followRoute();
  }

  LogChain getChain() {
    return chain;
  }

  DrainTimer getDrainTimer() {
    return drainTimer;
  }

  /** Returns whether an append would be answered about as fast as usual. */
  boolean isHealthy(long maxWaitNanos, long nowNanos) {
    return head != null
        && head.isResponsive()
        && head.getAppendLink().getAnswerWaitNanos(nowNanos) < maxWaitNanos
        && retryCount == 0
        && (streams.isEmpty() || nowNanos - progressNanos < maxWaitNanos);
  }

  void handleAppend(ClientConnection device, AppendView append) {
    long nowNanos = context.getNowNanos();
    var key = new RelayStream.Key(device, append.getClientId());
    RelayStream stream = streams.get(key);
    if (stream == null) {
      progressNanos = streams.isEmpty() ? nowNanos : progressNanos;
      stream = new RelayStream(context, this, key, device.getPrincipal());
      streams.put(key, stream);
      if (!isActive) {
        isActive = true;
        context.activeLogs.add(this);
      }
    }
    if (hasCapacity(stream, append, nowNanos)) {
      stream.addAppend(append, nowNanos);
    } else {
      AppendRefusals.refuseAppend(
          device,
          append,
          DroppedAppends.Stage.ARRIVAL,
          ErrorCode.OVERLOADED,
          context.formatMessage("has a full queue of appends"),
          null);
    }
    updateStream(stream);
    sendAppends();
  }

  /** Bulk senders and logs with a backlog leave a quarter of the memory to the others. */
  private boolean hasCapacity(RelayStream stream, AppendView append, long nowNanos) {
    long maxHeldBytes = context.environment.maxHeldBytes();
    if (stream.getHeldBytes() >= Math.min(MAX_STREAM_BYTES, maxHeldBytes / 4)
        || context.heldBytes >= maxHeldBytes) {
      return false;
    }
    return context.heldBytes < maxHeldBytes / 4 * 3
        || !(stream.isBulk(RelayedAppend.computeByteCount(append))
            || streams.values().iterator().next().getWaitNanos(nowNanos) >= BACKLOG_NANOS);
  }

  /** Starts new attempts if the head or the connection to it has changed. */
  void followRoute() {
    NodeLink routeHead = chain.findHead();
    long routeConnection = routeHead == null ? 0 : routeHead.getAppendLink().getConnectionNumber();
    if (routeHead == head && routeConnection == connectionNumber) {
      return;
    }
    streams.values().forEach(RelayStream::restartAttempt);
    if (routeHead != head) {
      drainTimer.startTimer(streams.values().stream().mapToInt(RelayStream::getAppendCount).sum());
      unreachableNanos = 0;
      reportedNanos = 0;
    }
    head = routeHead;
    connectionNumber = routeConnection;
    isBackingOff = false;
    retryCount = 0;
    progressNanos = context.getNowNanos();
    List.copyOf(streams.values()).forEach(this::updateStream);
    sendAppends();
    if (head != null) {
      head.getAppendLink().requestFlush();
    }
  }

  /** Called by {@code stream} after it has handled {@code response}. */
  void handleResponse(RelayStream stream, Response response, boolean concernsRoute) {
    progressNanos = context.getNowNanos();
    unreachableNanos = 0;
    updateStream(stream);
    if (concernsRoute) {
      drainTimer.recordRefusal();
      lastRefusal = response instanceof Response.Refused refusal ? refusal.message() : "";
      startBackoff();
      chain.learnRoute(response);
    } else if (response instanceof Response.Acknowledged) {
      retryCount = 0;
    }
    sendAppends();
  }

  /** A node often gets the table that makes it head a few milliseconds after this gateway. */
  private void startBackoff() {
    if (isBackingOff) {
      return;
    }
    isBackingOff = true;
    long startedNumber = ++backoffNumber;
    context.scheduler.schedule(
        Math.min(RETRY_MAX_NANOS, RETRY_BASE_NANOS << Math.min(retryCount++, 8)),
        () -> {
          if (startedNumber == backoffNumber) {
            isBackingOff = false;
            sendAppends();
          }
        });
  }

  CreditWindow getWindow(CreditWindow.Kind kind) {
    return kind == CreditWindow.Kind.SPARSE ? sparseWindow : bulkWindow;
  }

  void finishAttempt(int correlationId) {
    if (isConnectionCurrent()) {
      Objects.requireNonNull(head).getAppendLink().finishAppend(correlationId);
    }
  }

  void releaseStream(int streamIndex) {
    if (isConnectionCurrent()) {
      Objects.requireNonNull(head).releaseStream(streamIndex);
    }
  }

  private boolean isConnectionCurrent() {
    return head != null && head.getAppendLink().getConnectionNumber() == connectionNumber;
  }

  /** Removes an empty stream, and queues one that has something to send. */
  private void updateStream(RelayStream stream) {
    CreditWindow.Kind kind = stream.findNextWindow();
    if (stream.closeIfEmpty()) {
      streams.remove(stream.getKey(), stream);
    } else if (!stream.isQueued && kind != null) {
      stream.isQueued = true;
      getWindow(kind).waitingStreams.add(stream);
    }
  }

  private void sendAppends() {
    if (head != null && !isBackingOff && isConnectionCurrent() && head.getAppendLink().isUsable()) {
      sendAppends(head, CreditWindow.Kind.SPARSE);
      sendAppends(head, CreditWindow.Kind.BULK);
    }
  }

  /** The streams take turns, with one append each. */
  private void sendAppends(NodeLink link, CreditWindow.Kind kind) {
    CreditWindow window = getWindow(kind);
    while (!window.waitingStreams.isEmpty() && window.inFlightBytes < link.getCreditBytes()) {
      RelayStream stream = window.waitingStreams.element();
      if (!stream.hasAttempt() && !link.canOpenStream()) {
        // The streams behind it may have to finish before an index is free.
        window.waitingStreams.add(window.waitingStreams.remove());
        return;
      }
      window.waitingStreams.remove();
      stream.isQueued = false;
      if (stream.isDeviceClosed()) {
        stream.failAppends(ErrorCode.UNAVAILABLE, "the connection has closed");
      } else if (stream.findNextWindow() == kind) {
        stream.sendNextAppend(link, kind);
      }
      updateStream(stream);
    }
  }

  /** Returns whether the log needs the next tick. */
  boolean handleTick(long nowNanos) {
    sendAppends();
    checkHead(nowNanos);
    checkLinkDelay(nowNanos);
    isActive = !streams.isEmpty();
    return isActive;
  }

  /**
   * Probes a late head, and reports one that is silent. A head that answers probes is only busy.
   */
  private void checkHead(long nowNanos) {
    if (streams.isEmpty() || head == null || nowNanos - progressNanos < getLateNanos(head)) {
      unreachableNanos = 0;
      reportedNanos = 0;
      return;
    }
    Uplink link = head.getAppendLink();
    if (nowNanos - link.getResponseNanos() >= getLateNanos(head)) {
      link.sendProbe(nowNanos);
    }
    if (link.isUsable() && link.getSilenceNanos() < LATE_NANOS) {
      unreachableNanos = 0;
      reportedNanos = 0;
      return;
    }
    unreachableNanos += GatewayContext.TICK_NANOS;
    if (unreachableNanos - reportedNanos >= Math.min(reportedNanos, MAX_REPORT_INTERVAL_NANOS)) {
      reportedNanos = unreachableNanos;
      chain.reportLateHead(unreachableNanos + LATE_NANOS);
      if (context.condition.hasFault()) {
        handOverDevices();
      } else if (isHandoverDue()) {
        chain.confirmAllMembers(this::handOverDevices);
      }
    }
  }

  /**
   * Reports a head that answers steadily but ever later, if probes wait on its link too. They do
   * not wait for a slow chain, a quota or the credit, none of which another head would change.
   */
  private void checkLinkDelay(long nowNanos) {
    if (streams.isEmpty()
        || head == null
        || nowNanos - delayCheckNanos < MAX_REPORT_INTERVAL_NANOS) {
      return;
    }
    delayCheckNanos = nowNanos;
    long waitNanos =
        streams.values().stream()
            .limit(SAMPLED_STREAM_COUNT)
            .mapToLong(stream -> stream.getWaitNanos(nowNanos))
            .max()
            .orElseThrow();
    if (waitNanos >= MAX_LATE_NANOS && unreachableNanos == 0) {
      head.getAppendLink().sendProbe(nowNanos);
      long probeDelayNanos = head.getAppendLink().getProbeDelayNanos(nowNanos);
      if (probeDelayNanos >= MAX_LATE_NANOS) {
        chain.reportQueuedHead(waitNanos, probeDelayNanos, nowNanos);
      }
    }
  }

  /** A probe for each ordinary commit would double the packets of a link with few appends. */
  private long getLateNanos(NodeLink link) {
    return context.writePacer.getIntervalNanos()
        + Math.clamp(2 * link.getAppendLink().getAnswerNanos(), LATE_NANOS, MAX_LATE_NANOS);
  }

  /** The head works, so only this gateway's link to it has failed. */
  private void handOverDevices() {
    if (isHandoverDue()) {
      streams.keySet().forEach(key -> handover.accept(key.device()));
    }
  }

  /**
   * An overloaded head also answers its followers and not its gateways, but its silences end. Every
   * gateway sees those, so a move would only make each device resend all its appends.
   */
  private boolean isHandoverDue() {
    return head != null
        && unreachableNanos >= HANDOVER_NANOS + 4 * head.getAppendLink().getRecentDelayNanos();
  }

  /** Frees the appends of closed connections and those that have found no head. */
  void expireAppends(long nowNanos) {
    boolean hasHead = head != null && head.getAppendLink().isUsable() && retryCount == 0;
    for (RelayStream stream : List.copyOf(streams.values())) {
      if (stream.isDeviceClosed()) {
        stream.failAppends(ErrorCode.UNAVAILABLE, "the connection has closed");
      } else if (!hasHead) {
        stream.expireAppends(nowNanos - MAX_HOLD_NANOS, this::formatMissingHead);
      }
      updateStream(stream);
    }
    // Without a head, nothing else takes the removed streams out of the queues.
    sparseWindow.waitingStreams.removeIf(RelayStream::closeIfEmpty);
    bulkWindow.waitingStreams.removeIf(RelayStream::closeIfEmpty);
  }

  private String formatMissingHead() {
    String cause =
        head == null
            ? "the log has none"
            : head.getAppendLink().isUsable()
                ? lastRefusal
                : head.getAppendLink().getAddress() + ": " + head.getAppendLink().getLastFailure();
    return context.formatMessage("reaches no head of logId=" + chain.getLogId() + ": " + cause);
  }

  /** Answers every append, because the log id no longer denotes this log (G5). */
  void failAppends(ErrorCode code, String message) {
    streams.values().forEach(stream -> stream.failAppends(code, message));
    streams.clear();
  }
}
