package io.chainlog.replication;

import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.TopicNames;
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
    // A register's ids are consecutive, so one that is not above the highest was used. Earlier
    // clients take REQUEST_EXPIRED as a conflict, but would fail every save on the usual fallback.
    boolean isExpired =
        code == ErrorCode.REQUEST_UNDECIDABLE
            && !connection.getProtocolOptions().hasUndecidableRequests()
            && isRegisterWrite(append);
    AppendRefusals.refuseAppend(
        connection,
        append,
        stage,
        isExpired ? ErrorCode.REQUEST_EXPIRED : code,
        message,
        findRefusalRoute(code));
  }

  public boolean isRegisterWrite(AppendView append) {
    TopicDescriptor topic = table.findTopicOfLog(logId);
    return topic != null
        && topic.name().equals(TopicNames.CHECKPOINTS)
        && append.getViolation() == null;
  }

  /** A retryable refusal carries the route, so that the client can move. */
  private @Nullable LogRoute findRefusalRoute(ErrorCode code) {
    return code.isRetryable() ? createRoute() : null;
  }
}
