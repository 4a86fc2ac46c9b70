package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.Response;

/** The events of one {@link Connection}. */
public interface ConnectionListener {
  /** The TCP handshake has completed. A response implies it. */
  default void handleConnect() {}

  void handleResponse(Response response);

  /**
   * Part of a response has arrived, so the connection is slow and not silent.
   *
   * @param correlationId that of the response, or 0 until its header is complete
   */
  void handlePartialResponse(int correlationId);

  /** The connection failed or closed. The code is {@code UNAVAILABLE} unless a retry is useless. */
  void handleClose(ChainlogException cause);
}
