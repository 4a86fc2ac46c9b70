package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import org.jspecify.annotations.Nullable;

/**
 * Establishes one connection, up to the node's first response. TCP repeats a lost SYN only after a
 * second or more, so a second socket races the first, and is replaced while neither connects. The
 * first socket is kept, because the round trip may be longer than any estimate.
 *
 * <p>A node of release 1.1.0 refuses later options, so that refusal causes one more connection
 * without them.
 */
final class Handshake {
  /** Receives the first response or the failure, and then the events of that connection. */
  interface Listener extends ConnectionListener {
    void handleConnectTime(long durationNanos);

    /** The node has accepted the socket, and not responded in time. The close follows. */
    default void handleWelcomeTimeout() {}

    void handleFirstResponse(Connection connection, Response response);
  }

  /** TCP, TLS and Hello take one round trip each. */
  static final int ROUND_TRIP_COUNT = 3;

  private static final long SECOND_ATTEMPT_DELAY_NANOS = 100_000_000;
  private static final long LATER_ATTEMPT_DELAY_NANOS = 700_000_000;
  private static final long URGENT_ATTEMPT_DELAY_NANOS = 200_000_000;

  /**
   * The last part of each delay starts at a timer, so an overloaded thread reads its sockets first.
   */
  static final long GRACE_NANOS = 50_000_000;

  /**
   * A node that has accepted the socket may have a queue of handshakes, which a retry would
   * lengthen.
   */
  private static final int CONNECTED_TIMEOUT_FACTOR = 3;

  private final CoreContext context;
  private final String address;
  private Request.Hello hello;
  private final Listener listener;
  private Socket first;
  private @Nullable Socket second;
  private long nextAttemptNanos;
  private boolean isInGracePeriod;
  private long laterAttemptDelayNanos = LATER_ATTEMPT_DELAY_NANOS;

  Handshake(CoreContext context, String address, Request.Hello hello, Listener listener) {
    this.context = context;
    this.address = address;
    this.hello = hello;
    this.listener = listener;
    first = openSocket(SECOND_ATTEMPT_DELAY_NANOS);
  }

  /** Returns the nanoseconds until the next call is needed. */
  long advanceState(long timeoutNanos, long nowNanos) {
    long waitedNanos = nowNanos - first.openNanos;
    long remainingNanos =
        timeoutNanos * (first.isConnected ? CONNECTED_TIMEOUT_FACTOR : 1) - waitedNanos;
    if (remainingNanos <= 0) {
      if (first.isConnected) {
        listener.handleWelcomeTimeout();
      }
      listener.handleClose(
          new ChainlogException(
              ErrorCode.UNAVAILABLE, "no response for " + waitedNanos / 1_000_000 + " ms"));
      return 0;
    }
    if (first.isConnected) {
      return remainingNanos;
    }
    if (nowNanos - nextAttemptNanos >= 0) {
      isInGracePeriod = !isInGracePeriod;
      if (isInGracePeriod) {
        nextAttemptNanos = context.getNowNanos() + GRACE_NANOS;
      } else {
        closeSecondSocket();
        second = openSocket(laterAttemptDelayNanos);
      }
    }
    return Math.min(remainingNanos, nextAttemptNanos - nowNanos);
  }

  /** Repeats lost SYNs more often, because the end of an outage shows only by one that passes. */
  void shortenAttemptDelay() {
    laterAttemptDelayNanos = URGENT_ATTEMPT_DELAY_NANOS;
  }

  boolean isConnected() {
    return first.isConnected;
  }

  void cancelHandshake() {
    first.close();
    closeSecondSocket();
  }

  private Socket openSocket(long nextDelayNanos) {
    var socket = new Socket();
    socket.sendRequest(hello);
    nextAttemptNanos =
        socket.openNanos + nextDelayNanos - GRACE_NANOS + 4 * context.roundTrips.getMinNanos();
    return socket;
  }

  private boolean isRefusalOfLaterOptions(Response response) {
    return response instanceof Response.Refused refused
        && refused.code() == ErrorCode.UNSUPPORTED_VERSION
        && !hello.options().equals(ProtocolOptions.RELEASE_1_1);
  }

  private void closeSecondSocket() {
    if (second != null) {
      second.close();
      second = null;
    }
  }

  /** One connection, whose events are ignored once it is closed. */
  private final class Socket implements Connection, ConnectionListener {
    final Connection connection = context.connector.openConnection(address, this);
    final long openNanos = context.getNowNanos();
    boolean isConnected;
    private boolean hasResponse;
    private boolean isClosed;

    @Override
    public void sendRequest(Request request) {
      connection.sendRequest(request);
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        connection.close();
      }
    }

    @Override
    public void handleConnect() {
      if (isClosed || isConnected) {
        return;
      }
      isConnected = true;
      if (equals(second)) {
        second = first;
        first = this;
      }
      closeSecondSocket();
      listener.handleConnectTime(context.getNowNanos() - openNanos);
    }

    @Override
    public void handleResponse(Response response) {
      handleConnect();
      if (isClosed) {
        return;
      }
      if (hasResponse) {
        listener.handleResponse(response);
      } else if (isRefusalOfLaterOptions(response)) {
        close();
        hello =
            new Request.Hello(hello.correlationId(), hello.protocolVersion(), hello.credential());
        first = openSocket(SECOND_ATTEMPT_DELAY_NANOS);
      } else {
        hasResponse = true;
        listener.handleFirstResponse(this, response);
      }
    }

    @Override
    public void handlePartialResponse(int correlationId) {
      if (!isClosed && hasResponse) {
        listener.handlePartialResponse(correlationId);
      }
    }

    /** The sockets may lead to different addresses of one name, so the other one continues. */
    @Override
    public void handleClose(ChainlogException cause) {
      if (isClosed) {
        return;
      }
      close();
      if (second == null) {
        listener.handleClose(cause);
      } else {
        first = equals(first) ? second : first;
        second = null;
      }
    }
  }
}
