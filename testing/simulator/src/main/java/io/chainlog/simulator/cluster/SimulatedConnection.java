package io.chainlog.simulator.cluster;

import io.chainlog.protocol.Request;

/** The client's end of a TCP connection to a node or a gateway. */
public interface SimulatedConnection {
  /** Runs {@code connectHandler} after the TCP handshake, if the simulation has one. */
  default void connectSocket(Runnable connectHandler) {}

  void sendRequest(Request request);

  /** Closes the client's end. Requests in flight still arrive. */
  void closeConnection();

  /** Breaks the connection, so that the client loses the responses in flight. */
  void resetConnection();

  boolean isClosed();
}
