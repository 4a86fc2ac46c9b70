package io.chainlog.replication;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Response;
import io.chainlog.replication.DroppedAppends.Stage;
import org.jspecify.annotations.Nullable;

/**
 * Sends every answer to an append but its acknowledgement. The drop is recorded in the same call,
 * so that no later append can pass the refused one (P7).
 */
public final class AppendRefusals {
  private AppendRefusals() {}

  public static void refuseAppend(
      ClientConnection connection,
      AppendView append,
      Stage stage,
      ErrorCode code,
      String message,
      @Nullable LogRoute route) {
    connection.sendResponse(
        new Response.Refused(deferRefusal(connection, append, stage), code, message, route));
  }

  /** Refuses an append that the driver has found invalid, in the order of its arrival. */
  public static void refuseInvalidAppend(
      ClientConnection connection, int logId, String clientId, Response.Refused refusal) {
    connection.getAppendSender().getDroppedAppends().recordDrop(Stage.ARRIVAL, logId, clientId);
    connection.sendResponse(refusal);
  }

  /** Answers an admitted append that the next head may commit or truncate. */
  public static void abandonAppend(
      ClientConnection connection, int correlationId, String clientId, LogRoute route) {
    connection.getDroppedAppends().recordDrop(Stage.ARRIVAL, route.logId(), clientId);
    connection.sendResponse(new Response.OutcomeUnknown(correlationId, route));
  }

  /** Drops {@code append} now, and returns the correlation id for a refusal that comes later. */
  public static int deferRefusal(ClientConnection connection, AppendView append, Stage stage) {
    if (!append.isGroup()) {
      connection
          .getAppendSender()
          .getDroppedAppends()
          .recordDrop(stage, append.getLogId(), append.getClientId());
    }
    return append.getCorrelationId();
  }
}
