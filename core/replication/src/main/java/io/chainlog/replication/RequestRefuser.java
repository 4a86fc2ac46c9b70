package io.chainlog.replication;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Response;
import io.chainlog.replication.DroppedAppends.Stage;
import org.jspecify.annotations.Nullable;

/** Refuses clients' requests for one log, with its current route where that helps them. */
public final class RequestRefuser {
  private final String nodeId;
  private final ChainTable table;
  private final int logId;

  public RequestRefuser(String nodeId, ChainTable table, int logId) {
    this.nodeId = nodeId;
    this.table = table;
    this.logId = logId;
  }

  public String getNodeId() {
    return nodeId;
  }

  public LogRoute createRoute() {
    return table.createRoute(logId);
  }

  /** Refuses a request that is not an append. */
  public void refuseRequest(
      ClientConnection connection, int correlationId, ErrorCode code, String message) {
    connection.sendResponse(
        new Response.Refused(correlationId, code, message, findRefusalRoute(code)));
  }

  public void refuseAppend(
      ClientConnection connection, AppendView append, Stage stage, ErrorCode code, String message) {
    AppendRefusals.refuseAppend(connection, append, stage, code, message, findRefusalRoute(code));
  }

  /** A retryable refusal carries the route, so that the client can move. */
  private @Nullable LogRoute findRefusalRoute(ErrorCode code) {
    return code.isRetryable() ? createRoute() : null;
  }
}
