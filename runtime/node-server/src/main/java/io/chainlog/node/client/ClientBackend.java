package io.chainlog.node.client;

import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.protocol.Request;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.ClientConnection;

/** A node's or a gateway's core. It gets only valid and authorized requests, on its own loop. */
public interface ClientBackend {
  /** On a gateway, it is the client loop itself. */
  NodeLoop getCoreLoop();

  ChainTable getTable();

  /** Unlike the other methods, it runs on the client loop. */
  void handleClientOpen(long connectionId, ClientConnection client);

  /** {@code append} is valid only during the call. */
  void handleAppend(ClientConnection client, AppendView append);

  void handleRequest(ClientConnection client, Request request);

  /** Whoever relays the request to the controllers checks that the session allows it. */
  void handleAdmin(ClientConnection client, ClientSession session, Request.Admin request);

  /** The client says that the head rejects the token of {@code session}. */
  default void handleRejectionReport(
      ClientConnection client, ClientSession session, Request.ReportLateAppend report) {
    handleRequest(client, report);
  }

  void handleClientClose(ClientConnection client);

  /**
   * Returns whether a report of lateness can move only its sender, so that a reader may send it.
   */
  default boolean acceptsReportsOfReaders() {
    return false;
  }

  /** Follows each group of inputs, if the core runs on the client loop. */
  default void flushOutput() {}

  /** Follows {@link #flushOutput}, once the loop has written the responses to their sockets. */
  default void handleResponsesWritten() {}
}
