package io.chainlog.replication.node;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.ForwardedStreams;
import io.chainlog.replication.MemoryLimits;
import java.util.HashSet;
import java.util.Set;

/** A node's side of the gateways' connections: their streams and their shares of the credit. */
final class GatewayLinks {
  private final MemoryLimits limits;

  /** The connections that have asked for credit. */
  private final Set<ClientConnection> links = new HashSet<>();

  GatewayLinks(MemoryLimits limits) {
    this.limits = limits;
  }

  void handleRequest(ClientConnection connection, Request.GatewayRequest request) {
    ForwardedStreams streams = connection.findForwardedStreams();
    if (streams == null) {
      refuseLink(connection, ErrorCode.PERMISSION_DENIED, "only a gateway may forward appends");
    } else if (request instanceof Request.SelectStream selection) {
      if (!streams.selectStream(selection)) {
        refuseLink(
            connection,
            ErrorCode.INVALID_ARGUMENT,
            "streamIndex=" + selection.streamIndex() + " is neither open nor the next one");
      }
    } else if (request instanceof Request.DeclareSender declaration) {
      streams.setRelayedPrincipal(declaration.credentialId());
    } else {
      links.add(connection);
      streams.markGatewayLink();
      connection.sendResponse(
          new Response.QueryResult(
              request.correlationId(), ForwardedStreams.computeCreditBytes(limits, links.size())));
    }
  }

  void handleClientClose(ClientConnection connection) {
    ForwardedStreams streams = connection.findForwardedStreams();
    if (streams != null) {
      streams.closeStreams();
      links.remove(connection);
    }
  }

  /** The appends that follow would belong to the wrong stream, so none is admitted. */
  private void refuseLink(ClientConnection connection, ErrorCode code, String message) {
    connection.getAppendLoad().markClosed();
    handleClientClose(connection);
    connection.sendResponse(new Response.Refused(0, code, message, null));
  }
}
