package io.chainlog.http.server;

import io.chainlog.protocol.ErrorCode;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;

/** Refuses encoded bodies: their bytes would be stored, and no reader would learn the encoding. */
final class BodyEncodings {
  private BodyEncodings() {}

  static void checkEncodings(HttpRequest request) {
    for (String encoding : request.headers().getAll(HttpHeaderNames.CONTENT_ENCODING)) {
      if (!encoding.equalsIgnoreCase("identity")) {
        throw createError(HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE, "Content-Encoding", encoding);
      }
    }
    String codings = String.join(", ", request.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING));
    if (!codings.isEmpty() && !codings.equalsIgnoreCase("chunked")) {
      throw createError(HttpResponseStatus.NOT_IMPLEMENTED, "Transfer-Encoding", codings);
    }
  }

  private static HttpError createError(HttpResponseStatus status, String header, String value) {
    return new HttpError(
        status,
        ErrorCode.INVALID_ARGUMENT,
        "%s '%s' is not supported; send the body uncompressed".formatted(header, value));
  }
}
