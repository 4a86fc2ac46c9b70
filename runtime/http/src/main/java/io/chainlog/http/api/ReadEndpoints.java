package io.chainlog.http.api;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.ReadResult;
import io.chainlog.http.server.HttpError;
import io.chainlog.http.server.HttpExchange;
import io.chainlog.http.server.Parameters;
import io.chainlog.http.server.Route;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.transport.security.Permissions;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;

/** Reads, the latest offset, and following a log. */
public final class ReadEndpoints {
  private static final int DEFAULT_ENTRY_COUNT = 100;
  private static final int MAX_ENTRY_COUNT = 10_000;

  private final ClientGateway gateway;

  public ReadEndpoints(ClientGateway gateway) {
    this.gateway = gateway;
  }

  public List<Route> createRoutes() {
    return List.of(
        createRoute(
            "entries", this::readEntries, "from", "position", "last", "since", "count", "encoding"),
        createRoute("entries/{offset}", this::readPayload),
        createRoute("latest", this::getLatestOffset),
        createRoute("follow", this::followLog, "from", "position", "last", "since", "encoding"));
  }

  static void checkReadPermission(Permissions permissions, String topic) {
    if (!permissions.allowsAction(Permissions.Action.READ, topic)) {
      throw new HttpError(
          ErrorCode.PERMISSION_DENIED,
          "the credential does not allow reads of topic '" + topic + "'");
    }
  }

  private void readEntries(HttpExchange exchange) {
    LogName log = authorizeLog(exchange);
    Parameters parameters = exchange.getParameters();
    PayloadEncoding encoding = PayloadEncoding.getEncoding(parameters);
    int count =
        parameters.hasParameter("count")
            ? (int) parameters.getNumber("count", 1, MAX_ENTRY_COUNT)
            : DEFAULT_ENTRY_COUNT;
    ChainlogClient client = gateway.getClient();
    exchange.respondWhenDone(
        TopicRetries.runQuery(() -> findStart(client, log, parameters)),
        from ->
            exchange.respondWhenDone(
                TopicRetries.runQuery(() -> readAtPosition(client, log, from, count)),
                result ->
                    exchange.sendJson(
                        HttpResponseStatus.OK, json -> writePage(json, from, result, encoding))));
  }

  private void readPayload(HttpExchange exchange) {
    LogName log = authorizeLog(exchange);
    long offset = exchange.getParameters().getNumber("offset", 0, Long.MAX_VALUE);
    exchange.respondWhenDone(
        TopicRetries.runQuery(() -> gateway.getClient().read(log, offset, 1)),
        result -> {
          if (result.entries().isEmpty()) {
            throw new HttpError(
                ErrorCode.OFFSET_OUT_OF_RANGE,
                "log %s ends before offset %d".formatted(log, offset));
          }
          byte[] payload = result.entries().getFirst().getPayload();
          exchange.sendResponse(
              HttpExchange.createResponse(
                  HttpResponseStatus.OK,
                  "application/octet-stream",
                  Unpooled.wrappedBuffer(payload)));
        });
  }

  private void getLatestOffset(HttpExchange exchange) {
    LogName log = authorizeLog(exchange);
    exchange.respondWhenDone(
        TopicRetries.runQuery(() -> gateway.getClient().getOffsetRange(log)),
        range ->
            exchange.sendJson(
                HttpResponseStatus.OK,
                json -> {
                  json.writeNumberProperty("start_offset", range.startOffset());
                  json.writeNumberProperty("latest_offset", range.latestOffset());
                }));
  }

  /** Checks the start offset first, while an error can still be an HTTP status. */
  private void followLog(HttpExchange exchange) {
    LogName log = authorizeLog(exchange);
    PayloadEncoding encoding = PayloadEncoding.getEncoding(exchange.getParameters());
    ChainlogClient client = gateway.getClient();
    exchange.respondWhenDone(
        TopicRetries.runQuery(
            () ->
                findStart(client, log, exchange.getParameters())
                    .thenCompose(
                        from -> readAtPosition(client, log, from, 1).thenApply(_ -> from))),
        from -> {
          if (exchange.isHeadRequest()) {
            exchange.sendResponse(
                HttpExchange.createResponse(
                    HttpResponseStatus.OK, HttpExchange.JSON_LINES_TYPE, Unpooled.EMPTY_BUFFER));
          } else {
            new FollowStream(exchange, client, log, encoding).startStream(from);
          }
        });
  }

  /** Checks the position after the read, so that the result belongs to the checked history. */
  private static CompletableFuture<ReadResult> readAtPosition(
      ChainlogClient client, LogName log, ReadPosition from, int count) {
    CompletableFuture<ReadResult> read = client.read(log, from.offset(), count);
    return from.hasFingerprint()
        ? read.handle((_, _) -> from)
            .thenCompose(_ -> client.checkPosition(log, from))
            .thenCompose(_ -> read)
        : read;
  }

  private static CompletableFuture<ReadPosition> findStart(
      ChainlogClient client, LogName log, Parameters parameters) {
    List<String> given =
        Stream.of("from", "position", "last", "since").filter(parameters::hasParameter).toList();
    if (given.size() > 1) {
      throw HttpError.createInvalidArgument("parameters " + given + " exclude each other");
    }
    if (!given.contains("position")) {
      return findStartOffset(client, log, parameters, given).thenApply(ReadPosition::ofOffset);
    }
    try {
      return CompletableFuture.completedFuture(
          ReadPosition.parsePosition(parameters.getText("position")));
    } catch (IllegalArgumentException exception) {
      throw HttpError.createInvalidArgument(String.valueOf(exception.getMessage()));
    }
  }

  private static CompletableFuture<Long> findStartOffset(
      ChainlogClient client, LogName log, Parameters parameters, List<String> given) {
    if (given.isEmpty()) {
      return client.getOffsetRange(log).thenApply(LogRange::startOffset);
    }
    long value = parameters.getNumber(given.getFirst(), 0, Long.MAX_VALUE);
    return switch (given.getFirst()) {
      case "from" -> CompletableFuture.completedFuture(value);
      case "since" -> client.findOffsetByTime(log, checkTimestampMs(value));
      default ->
          client
              .getOffsetRange(log)
              .thenApply(range -> Math.max(range.startOffset(), range.latestOffset() - value));
    };
  }

  /** A time in seconds has ten digits, and would select the whole log. */
  private static long checkTimestampMs(long value) {
    if (Long.toString(value).length() == 10) {
      throw HttpError.createInvalidArgument(
          "since=%d is a time in seconds; expected milliseconds since 1970".formatted(value));
    }
    return value;
  }

  private static void writePage(
      JsonGenerator json, ReadPosition from, ReadResult result, PayloadEncoding encoding) {
    json.writeArrayPropertyStart("entries");
    for (LogEntry entry : result.entries()) {
      json.writeStartObject();
      encoding.writeEntryFields(json, entry);
      json.writeEndObject();
    }
    json.writeEndArray();
    ReadPosition next =
        result.entries().isEmpty() ? from : result.entries().getLast().getNextPosition();
    json.writeStringProperty("next_position", next.toString());
    json.writeNumberProperty("next_offset", next.offset());
    if (result.latestOffset() >= 0) {
      json.writeNumberProperty("latest_offset", result.latestOffset());
    }
  }

  private static LogName authorizeLog(HttpExchange exchange) {
    String topic = exchange.getParameters().getText("topic");
    checkReadPermission(exchange.getPermissions(), topic);
    return new LogName(
        topic, (int) exchange.getParameters().getNumber("log", 0, Integer.MAX_VALUE));
  }

  private static Route createRoute(
      String path, Consumer<HttpExchange> handler, String... parameters) {
    return new Route(
        HttpMethod.GET,
        "/v1/topics/{topic}/logs/{log}/" + path,
        List.of(parameters),
        Route.Access.AUTHENTICATED,
        handler);
  }
}
