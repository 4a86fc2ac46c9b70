package io.chainlog.gateway;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendRefusals;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DroppedAppends;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered appends of one device connection and client id to one log, in order of arrival. It
 * exists only while there are some; a relayed failure is remembered in the connection's {@link
 * DroppedAppends}.
 *
 * <p>An attempt is a run of these appends on one stream of a link. When the head or the link
 * changes, the attempt is abandoned. After a refusal that only concerns the route, it drains. The
 * next attempt starts with the oldest append, on a new stream at the head.
 */
final class RelayStream {
  /** Covers a device's events during a failover. */
  private static final int MAX_SPARSE_BYTES = 8 << 10;

  record Key(ClientConnection device, String clientId) {}

  private final GatewayContext context;
  private final LogForwarder log;
  private final Key key;
  private final String principal;

  /** The appends of the present attempt. While it drains, some have no attempt in flight. */
  private final ArrayDeque<RelayedAppend> sentAppends = new ArrayDeque<>(2);

  private final ArrayDeque<RelayedAppend> unsentAppends = new ArrayDeque<>(2);

  private int streamIndex = NodeLink.NO_STREAM;
  private long heldBytes;
  private long inFlightBytes;
  private boolean isDraining;

  /** Whether it is in a queue of a {@link CreditWindow}. */
  boolean isQueued;

  RelayStream(GatewayContext context, LogForwarder log, Key key, String principal) {
    this.context = context;
    this.log = log;
    this.key = key;
    this.principal = principal;
  }

  Key getKey() {
    return key;
  }

  int getAppendCount() {
    return sentAppends.size() + unsentAppends.size();
  }

  long getHeldBytes() {
    return heldBytes;
  }

  /** Returns the age of the oldest append, or 0. */
  long getWaitNanos(long nowNanos) {
    RelayedAppend oldest = sentAppends.isEmpty() ? unsentAppends.peek() : sentAppends.peek();
    return oldest == null ? 0 : nowNanos - oldest.arrivalNanos;
  }

  boolean isBulk(int byteCount) {
    return heldBytes + byteCount > MAX_SPARSE_BYTES;
  }

  boolean isDeviceClosed() {
    return key.device().getAppendLoad().isClosed();
  }

  void addAppend(AppendView append, long nowNanos) {
    var relayed = new RelayedAppend(this, append, nowNanos);
    unsentAppends.add(relayed);
    heldBytes += relayed.getByteCount();
    context.heldBytes += relayed.getByteCount();
  }

  /** Returns the window that the next append needs, or null if none can be sent now. */
  CreditWindow.@Nullable Kind findNextWindow() {
    if (isDraining || unsentAppends.isEmpty()) {
      return null;
    }
    return inFlightBytes + unsentAppends.element().getByteCount() > MAX_SPARSE_BYTES
        ? CreditWindow.Kind.BULK
        : CreditWindow.Kind.SPARSE;
  }

  boolean hasAttempt() {
    return streamIndex != NodeLink.NO_STREAM;
  }

  void sendNextAppend(NodeLink head, CreditWindow.Kind window) {
    if (hasAttempt()) {
      head.selectStream(streamIndex);
    } else {
      streamIndex = head.openStream(principal);
    }
    RelayedAppend relayed = unsentAppends.remove();
    sentAppends.add(relayed);
    context.repeatCount += relayed.wasSent ? 1 : 0;
    relayed.wasSent = true;
    relayed.window = window;
    relayed.attemptId = head.getAppendLink().addHandler(relayed);
    inFlightBytes += relayed.getByteCount();
    log.getWindow(window).inFlightBytes += relayed.getByteCount();
    head.getAppendLink().sendAppend(relayed);
  }

  void handleResponse(RelayedAppend relayed, Response response) {
    if (response instanceof Response.Throttled throttled) {
      if (key.device().getProtocolOptions().hasQuotas()) {
        key.device()
            .sendResponse(
                new Response.Throttled(relayed.append.getCorrelationId(), throttled.delayMs()));
      }
      return;
    }
    if (relayed.wasWritten) {
      context.recordAnswer(relayed.writeNanos, context.getNowNanos());
    }
    finishAttempt(relayed);
    relayed.hasUnresolvedAttempt |= response instanceof Response.OutcomeUnknown;
    if (response instanceof Response.Acknowledged answer) {
      key.device()
          .sendAcknowledgement(
              relayed.append.getCorrelationId(), answer.requestId(), answer.offset());
      sentAppends.remove(relayed);
      releaseAppend(relayed);
    } else if (response instanceof Response.Refused refusal
        && (relayed.followsFailure || (!isDraining && !concernsRoute(refusal.code())))) {
      relayFailure(relayed, refusal.code(), refusal.message());
    } else {
      isDraining = true;
    }
    if (isDraining && inFlightBytes == 0) {
      restartAttempt();
    }
    log.handleResponse(this, response, concernsRoute(response));
  }

  private static boolean concernsRoute(Response response) {
    return response instanceof Response.Refused refusal
        ? concernsRoute(refusal.code())
        : !(response instanceof Response.Acknowledged);
  }

  /** The gateway retries after these codes. The device must react to the others. */
  private static boolean concernsRoute(ErrorCode code) {
    return code == ErrorCode.NOT_HEAD || code == ErrorCode.UNAVAILABLE;
  }

  /** Gives up the answers in flight, and prepares to repeat from the oldest append (G3). */
  void restartAttempt() {
    for (RelayedAppend relayed : sentAppends) {
      if (relayed.attemptId != 0) {
        finishAttempt(relayed);
        relayed.hasUnresolvedAttempt = true;
      }
    }
    while (!sentAppends.isEmpty()) {
      unsentAppends.addFirst(sentAppends.removeLast());
    }
    isDraining = false;
    closeAttempt();
    failUnsentSuccessors();
  }

  /** Fails every append, unless the oldest arrived after {@code limitNanos} or is in flight. */
  void expireAppends(long limitNanos, Supplier<String> cause) {
    if (sentAppends.isEmpty()
        && !unsentAppends.isEmpty()
        && unsentAppends.element().arrivalNanos - limitNanos < 0) {
      failAppends(ErrorCode.UNAVAILABLE, cause.get());
    }
  }

  void failAppends(ErrorCode code, String message) {
    restartAttempt();
    while (!unsentAppends.isEmpty()) {
      failAppend(unsentAppends.remove(), code, message);
    }
  }

  /** Returns whether nothing is unanswered, and in that case frees the stream at the head. */
  boolean closeIfEmpty() {
    boolean isEmpty = sentAppends.isEmpty() && unsentAppends.isEmpty();
    if (isEmpty) {
      closeAttempt();
    }
    return isEmpty;
  }

  private void closeAttempt() {
    if (hasAttempt()) {
      log.releaseStream(streamIndex);
      streamIndex = NodeLink.NO_STREAM;
    }
  }

  private void finishAttempt(RelayedAppend relayed) {
    log.finishAttempt(relayed.attemptId);
    relayed.attemptId = 0;
    inFlightBytes -= relayed.getByteCount();
    log.getWindow(Objects.requireNonNull(relayed.window)).inFlightBytes -= relayed.getByteCount();
  }

  /** The head refuses the successors that it has. A later attempt would not, so it omits them. */
  private void relayFailure(RelayedAppend failed, ErrorCode code, String message) {
    if (!failed.followsFailure && !failed.append.isGroup()) {
      Stream.concat(sentAppends.stream(), unsentAppends.stream())
          .dropWhile(relayed -> relayed != failed)
          .skip(1)
          .takeWhile(relayed -> !relayed.resumesStream())
          .forEach(relayed -> relayed.followsFailure = !relayed.append.isGroup());
    }
    sentAppends.remove(failed);
    failAppend(failed, code, message);
    failUnsentSuccessors();
  }

  private void failUnsentSuccessors() {
    for (int count = unsentAppends.size(); count > 0; count--) {
      RelayedAppend relayed = unsentAppends.remove();
      if (relayed.followsFailure) {
        failAppend(relayed, ErrorCode.PREDECESSOR_MISSING, "an earlier append was not admitted");
      } else {
        unsentAppends.add(relayed);
      }
    }
  }

  /** No answer has a node's route, which the device could not reach. */
  private void failAppend(RelayedAppend relayed, ErrorCode code, String message) {
    AppendView append = relayed.append;
    if (relayed.hasUnresolvedAttempt) {
      AppendRefusals.abandonAppend(
          key.device(),
          append.getCorrelationId(),
          key.clientId(),
          new LogRoute(append.getLogId(), 0, List.of()));
    } else {
      AppendRefusals.refuseAppend(
          key.device(), append, DroppedAppends.Stage.ARRIVAL, code, message, null);
    }
    releaseAppend(relayed);
  }

  private void releaseAppend(RelayedAppend relayed) {
    log.getDrainTimer().recordAnswer(relayed.arrivalNanos);
    heldBytes -= relayed.getByteCount();
    context.heldBytes -= relayed.getByteCount();
  }
}
