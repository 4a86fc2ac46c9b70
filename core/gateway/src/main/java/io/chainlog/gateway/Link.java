package io.chainlog.gateway;

import io.chainlog.protocol.Request;

/** One connection from a gateway to a node or to another gateway. No method calls the listener. */
public interface Link {
  /** Buffers a request until {@link #flush}. It is called only after the {@code Welcome}. */
  void sendRequest(Request request);

  void flush();

  /** Closes the connection. Later calls of its listener are ignored. */
  void close();
}
