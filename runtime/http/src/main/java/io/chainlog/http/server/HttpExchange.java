package io.chainlog.http.server;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.transport.OutputBudget;
import io.chainlog.transport.security.Credential;
import io.chainlog.transport.security.Permissions;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonGenerator;

/** One complete request, to which exactly one response is sent, from any thread. */
public final class HttpExchange {
  public static final String JSON_TYPE = "application/json";
  public static final String JSON_LINES_TYPE = "application/x-ndjson";

  /** Exceeds the timeouts of every handler, so it ends only a request whose result was lost. */
  private static final long HANDLER_TIMEOUT_SECONDS = 45;

  private static final Logger LOGGER = LoggerFactory.getLogger(HttpExchange.class);

  private final HttpConnection connection;
  private final Router.Match match;
  private final byte[] body;

  HttpExchange(HttpConnection connection, Router.Match match, byte[] body) {
    this.connection = connection;
    this.match = match;
    this.body = body;
  }

  public Parameters getParameters() {
    return match.parameters();
  }

  public byte[] getBody() {
    return body;
  }

  /** Verifies the credential now, so that a long response can notice a revocation. */
  public Permissions authenticateCaller() {
    return match.authenticator().get().permissions();
  }

  /** Returns the permissions that the credential had when the request began. */
  public Permissions getPermissions() {
    return getCredential().permissions();
  }

  /** Returns an empty string without security. */
  public String getCredentialId() {
    return getCredential().id();
  }

  private Credential getCredential() {
    return Objects.requireNonNull(match.credential(), "the route is public");
  }

  public ByteBuf allocateBuffer() {
    return connection.getChannel().alloc().buffer();
  }

  public void sendJson(HttpResponseStatus status, Consumer<JsonGenerator> fieldWriter) {
    sendResponse(createResponse(status, JSON_TYPE, Json.writeLine(allocateBuffer(), fieldWriter)));
  }

  public void sendResponse(FullHttpResponse response) {
    connection.sendResponse(response);
  }

  /** Frees the request's memory for other callers at once. Must run on the connection's thread. */
  public void sendDelayedResponse(FullHttpResponse response, int delayMs) {
    connection.releaseBody();
    var _ =
        connection
            .getChannel()
            .eventLoop()
            .schedule(() -> sendResponse(response), delayMs, TimeUnit.MILLISECONDS);
  }

  /** Runs {@code responder} on the connection's thread, or sends the future's failure. */
  public <T> void respondWhenDone(CompletableFuture<T> future, Consumer<T> responder) {
    respondWhenDone(future, responder, () -> {});
  }

  /** Also runs {@code cleanup} afterwards, whatever the outcome. */
  public <T> void respondWhenDone(
      CompletableFuture<T> future, Consumer<T> responder, Runnable cleanup) {
    EventLoop loop = connection.getChannel().eventLoop();
    var _ =
        future
            .copy()
            .orTimeout(HANDLER_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .thenAcceptAsync(responder, loop)
            .whenComplete((_, _) -> cleanup.run())
            .exceptionallyAsync(
                failure -> {
                  sendFailure(failure);
                  return null;
                },
                loop);
  }

  public OutputBudget.Account getOutputAccount() {
    return connection.getOutputAccount();
  }

  /** Sends the head of a chunked response. The caller writes to the channel, and closes it. */
  public Channel beginStream(String contentType, Map<String, String> headers) {
    connection.beginStream(contentType, headers);
    return connection.getChannel();
  }

  public static FullHttpResponse createResponse(
      HttpResponseStatus status, String contentType, ByteBuf content) {
    var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, content);
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
    return response;
  }

  /** Must run on the connection's thread. */
  void sendFailure(Throwable failure) {
    try {
      sendFailureResponse(failure);
    } catch (RuntimeException | OutOfMemoryError secondFailure) {
      connection.abortRequest();
      LOGGER.error("Cannot send an error for {}", match.route().pathPattern(), secondFailure);
    }
  }

  private void sendFailureResponse(Throwable failure) {
    switch (failure) {
      case CompletionException wrapper when wrapper.getCause() != null ->
          sendFailureResponse(wrapper.getCause());
      case HttpError error -> connection.sendError(error);
      case ChainlogException error ->
          connection.sendError(
              new HttpError(HttpError.convertClientCode(error.getErrorCode()), error.getMessage()));
      default -> {
        // An append may have begun, so a refusal could be false.
        LOGGER.error("Cannot answer a request for {}", match.route().pathPattern(), failure);
        sendJson(
            HttpResponseStatus.INTERNAL_SERVER_ERROR,
            json -> {
              json.writeStringProperty("status", "unknown");
              Json.writeErrorFields(json, ErrorCode.UNAVAILABLE, "internal error; see the log");
            });
      }
    }
  }

  /** Returns whether the response's body is omitted. */
  public boolean isHeadRequest() {
    return connection.isHeadRequest();
  }
}
