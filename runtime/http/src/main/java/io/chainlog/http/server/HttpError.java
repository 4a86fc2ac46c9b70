package io.chainlog.http.server;

import io.chainlog.protocol.ErrorCode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.stream.Collectors;

/** Ends a request with an error response. The request has changed nothing. */
public final class HttpError extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final ErrorCode code;
  private String allowedMethods = "";

  public HttpError(ErrorCode code, String message) {
    this(toHttpStatus(code), code, message);
  }

  public HttpError(HttpResponseStatus status, ErrorCode code, String message) {
    super(message, null, false, false);
    this.status = status.code();
    this.code = code;
  }

  public static HttpError createInvalidArgument(String message) {
    return new HttpError(ErrorCode.INVALID_ARGUMENT, message);
  }

  /**
   * Converts a code of the node's own client. The caller is authenticated by then, so such a
   * failure concerns the node's credential, certificate or clock, and another node can answer.
   */
  public static ErrorCode convertClientCode(ErrorCode code) {
    return code == ErrorCode.UNAUTHENTICATED ? ErrorCode.UNAVAILABLE : code;
  }

  /** Returns the status of a refusal. All but a quota that may succeed later share 503. */
  public static HttpResponseStatus toHttpStatus(ErrorCode code) {
    return switch (code) {
      case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
      case PERMISSION_DENIED -> HttpResponseStatus.FORBIDDEN;
      case UNKNOWN_TOPIC, UNKNOWN_LOG -> HttpResponseStatus.NOT_FOUND;
      case PAYLOAD_TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
      case REQUEST_ID_REUSED, HISTORY_CHANGED -> HttpResponseStatus.CONFLICT;
      case REQUEST_EXPIRED, REQUEST_UNDECIDABLE, OFFSET_TRIMMED, OFFSET_LOST ->
          HttpResponseStatus.GONE;
      case OFFSET_OUT_OF_RANGE -> HttpResponseStatus.REQUESTED_RANGE_NOT_SATISFIABLE;
      case QUOTA_EXCEEDED -> HttpResponseStatus.TOO_MANY_REQUESTS;
      case ARCHIVE_CORRUPT -> HttpResponseStatus.BAD_GATEWAY;
      default ->
          code.isRetryable()
              ? HttpResponseStatus.SERVICE_UNAVAILABLE
              : HttpResponseStatus.BAD_REQUEST;
    };
  }

  HttpResponseStatus getStatus() {
    return HttpResponseStatus.valueOf(status);
  }

  public ErrorCode getCode() {
    return code;
  }

  static HttpError createMethodNotAllowed(Route route, HttpMethod method) {
    var error =
        new HttpError(
            HttpResponseStatus.METHOD_NOT_ALLOWED,
            ErrorCode.INVALID_ARGUMENT,
            "%s takes %s, got %s".formatted(route.pathPattern(), route.method(), method));
    error.allowedMethods =
        route.listAllowedMethods().stream().map(HttpMethod::name).collect(Collectors.joining(", "));
    return error;
  }

  /** Returns the value of the Allow header, or an empty string. */
  String getAllowedMethods() {
    return allowedMethods;
  }
}
