package io.chainlog.replication;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Response;
import io.chainlog.replication.DroppedAppends.Stage;
import org.jspecify.annotations.Nullable;

/**
 * Sends every answer after which a client resends an append. The drop is recorded in the same call,
 * so that no later append can pass the refused one (P7).
 */
public final class AppendRefusals {
  private AppendRefusals() {}

  /** Refuses {@code append}, which counts as dropped if {@code code} is retryable. */
  public static void refuseAppend(
      ClientConnection connection,
      AppendView append,
      Stage stage,
      ErrorCode code,
      String message,
      @Nullable LogRoute route) {
    if (code.isRetryable()) {
      connection.getDroppedAppends().recordDrop(stage, append.getLogId(), append.getClientId());
    }
    connection.sendResponse(new Response.Refused(append.getCorrelationId(), code, message, route));
  }

  /** Answers an admitted append that the next head may commit or truncate. */
  public static void abandonAppend(
      ClientConnection connection, int correlationId, String clientId, LogRoute route) {
    connection.getDroppedAppends().recordDrop(Stage.ARRIVAL, route.logId(), clientId);
    connection.sendResponse(new Response.OutcomeUnknown(correlationId, route));
  }

  /** Drops {@code append} now, and returns the correlation id for a refusal that comes later. */
  static int deferRefusal(ClientConnection connection, AppendView append) {
    connection
        .getDroppedAppends()
        .recordDrop(Stage.ARRIVAL, append.getLogId(), append.getClientId());
    return append.getCorrelationId();
  }
}
