package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.Response;

/** Receives the outcome of one request that was sent through a {@link EndpointSession}. */
interface ResponseHandler {
  void handleResponse(Response response);

  /** The connection closed first. This must not send, or remove a handler. */
  void handleConnectionLoss(ChainlogException cause);

  /** A quota asks the sender of this append to pause. The response follows. */
  default void handleThrottle(int delayMs) {}

  /** Returns whether more responses follow, until the handler is removed. */
  default boolean isStreaming() {
    return false;
  }

  /** Returns whether the node may hold the request for any time, so that it owes no response. */
  default boolean isLongPoll() {
    return false;
  }
}
