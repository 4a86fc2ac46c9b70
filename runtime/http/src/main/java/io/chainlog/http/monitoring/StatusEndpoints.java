package io.chainlog.http.monitoring;

import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.http.server.HttpError;
import io.chainlog.http.server.HttpExchange;
import io.chainlog.http.server.Route;
import io.chainlog.protocol.ErrorCode;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The read-only status page and the cluster status that it shows. Runs on the HTTP thread. */
public final class StatusEndpoints {
  /** However many pages are open, a node asks the controllers once in this time. */
  private static final long CACHE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final String CONTENT_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
          + " img-src data:; form-action 'none'; frame-ancestors 'none'";

  private final Function<String, CompletableFuture<String>> adminSender;
  private @Nullable CompletableFuture<byte[]> cachedStatus;
  private long cacheTimeNanos;

  /** {@code adminSender} takes an admin request's JSON to the controller leader. */
  public StatusEndpoints(Function<String, CompletableFuture<String>> adminSender) {
    this.adminSender = adminSender;
  }

  public List<Route> createRoutes() {
    return List.of(
        createFileRoute("/", "status.html", "text/html"),
        createFileRoute("/status.js", "status.js", "text/javascript"),
        createFileRoute("/patch.js", "patch.js", "text/javascript"),
        createFileRoute("/status.css", "status.css", "text/css"),
        MonitoringEndpoints.createRoute(
            "/v1/status", Route.Access.AUTHENTICATED, this::sendStatus));
  }

  private synchronized CompletableFuture<byte[]> fetchStatus() {
    long nowNanos = System.nanoTime();
    if (cachedStatus == null
        || (cachedStatus.isDone() && nowNanos - cacheTimeNanos > CACHE_NANOS)) {
      cacheTimeNanos = nowNanos;
      cachedStatus =
          adminSender
              .apply(AdminJson.encodeJson(new AdminRequest.GetStatus(0)))
              .thenApplyAsync(StatusEndpoints::extractStatus);
    }
    return cachedStatus;
  }

  private void sendStatus(HttpExchange exchange) {
    MonitoringEndpoints.checkMonitoringPermission(exchange);
    exchange.respondWhenDone(
        fetchStatus(),
        json -> {
          FullHttpResponse response =
              HttpExchange.createResponse(
                  HttpResponseStatus.OK, HttpExchange.JSON_TYPE, Unpooled.wrappedBuffer(json));
          response.headers().set(HttpHeaderNames.DATE, Date.from(Instant.now()));
          exchange.sendResponse(response);
        });
  }

  private static byte[] extractStatus(String responseJson) {
    return switch (AdminJson.decodeResponse(responseJson)) {
      case AdminResponse.Status(var status) ->
          (AdminJson.encodeJson(status) + "\n").getBytes(StandardCharsets.UTF_8);
      case AdminResponse.Failure failure ->
          throw new HttpError(ErrorCode.UNAVAILABLE, failure.message());
      case AdminResponse other -> throw new IllegalStateException("unexpected response " + other);
    };
  }

  private static Route createFileRoute(String path, String resourceName, String mediaType) {
    return MonitoringEndpoints.createRoute(
        path,
        Route.Access.PUBLIC,
        exchange -> {
          FullHttpResponse response =
              HttpExchange.createResponse(
                  HttpResponseStatus.OK,
                  mediaType + "; charset=utf-8",
                  Unpooled.wrappedBuffer(readResource(resourceName)));
          response.headers().set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_POLICY);
          exchange.sendResponse(response);
        });
  }

  private static byte[] readResource(String name) {
    try (InputStream input = StatusEndpoints.class.getResourceAsStream(name)) {
      return Objects.requireNonNull(input, name).readAllBytes();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
