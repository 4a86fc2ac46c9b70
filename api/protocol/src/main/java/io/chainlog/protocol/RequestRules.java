package io.chainlog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/** The ranges of the fields of a well-formed query. The request index relies on them. */
public final class RequestRules {
  private RequestRules() {}

  /** Returns why {@code request} gets {@link ErrorCode#INVALID_ARGUMENT}, or null. */
  public static @Nullable String findViolation(Request request) {
    if (request instanceof Request.GetHighestRequestId query) {
      return findClientIdViolation(query.clientId());
    }
    if (request instanceof Request.FindRequest query) {
      return query.requestId() < 0
          ? "requestId=" + query.requestId() + " must not be negative"
          : findClientIdViolation(query.clientId());
    }
    return null;
  }

  private static @Nullable String findClientIdViolation(String clientId) {
    int byteCount = clientId.getBytes(UTF_8).length;
    return byteCount == 0 || byteCount > EntryFormat.MAX_CLIENT_ID_BYTES
        ? "clientId has byteCount=%d, expected 1 to %d"
            .formatted(byteCount, EntryFormat.MAX_CLIENT_ID_BYTES)
        : null;
  }
}
