package io.chainlog.client.core;

import io.chainlog.protocol.Request;

/** An ordered stream of requests to one node. No method blocks or calls the listener. */
public interface Connection {
  /** Queues a request, even while the connection is still being established. */
  void sendRequest(Request request);

  /** Closes the connection. Later calls of its listener are ignored. */
  void close();
}
