package io.chainlog.http.api;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.ReadResult;
import io.chainlog.client.StartPosition;
import io.chainlog.http.server.HttpError;
import io.chainlog.http.server.HttpExchange;
import io.chainlog.http.server.Json;
import io.chainlog.http.server.Parameters;
import io.chainlog.http.server.Route;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.transport.security.Permissions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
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
    StartPosition start = parseStart(parameters);
    var response = new ReadResponse(exchange);
    response.sendResult(
        HttpExchange.JSON_TYPE,
        () ->
            Page.readPage(
                client,
                log,
                start,
                count,
                entries ->
                    response.encodeEntries(
                        entries, output -> beginPage(entries, encoding, output))),
        ReadEndpoints::endPage);
  }

  private void readPayload(HttpExchange exchange) {
    LogName log = authorizeLog(exchange);
    long offset = exchange.getParameters().getNumber("offset", 0, Long.MAX_VALUE);
    var response = new ReadResponse(exchange);
    Consumer<ReadResult> encoder =
        result -> {
          List<LogEntry> entries = result.entries();
          if (entries.isEmpty()) {
            throw new HttpError(
                ErrorCode.OFFSET_OUT_OF_RANGE,
                "log %s ends before offset %d".formatted(log, offset));
          }
          if (entries.getFirst().getOffset() != offset) {
            throw new HttpError(
                ErrorCode.OFFSET_TRIMMED,
                "compaction has removed offset %d of log %s".formatted(offset, log));
          }
          response.encodeEntries(
              entries, output -> output.writeBytes(entries.getFirst().getPayloadBuffer()));
        };
    response.sendResult(
        "application/octet-stream",
        () -> gateway.getClient().read(log, offset, 1).thenAccept(encoder),
        (_, _) -> {});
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
    StartPosition start = parseStart(exchange.getParameters());
    exchange.respondWhenDone(
        TopicRetries.runQuery(() -> Page.readPage(client, log, start, 1, _ -> {})),
        page -> {
          if (exchange.isHeadRequest()) {
            exchange.sendResponse(
                HttpExchange.createResponse(
                    HttpResponseStatus.OK, HttpExchange.JSON_LINES_TYPE, Unpooled.EMPTY_BUFFER));
          } else {
            // A time may lie in the future, and a trim may remove the oldest entry at any moment.
            boolean isResolvedAgain =
                start instanceof StartPosition.Time
                    || (start.equals(StartPosition.atStart()) && page.entryCount() > 0);
            new FollowStream(
                    exchange,
                    client,
                    log,
                    encoding,
                    isResolvedAgain
                        ? start
                        : StartPosition.atPosition(
                            page.entryCount() == 0 ? page.next() : page.from()))
                .startStream();
          }
        });
  }

  private static StartPosition parseStart(Parameters parameters) {
    List<String> given =
        Stream.of("from", "position", "last", "since").filter(parameters::hasParameter).toList();
    if (given.size() > 1) {
      throw HttpError.createInvalidArgument("parameters " + given + " exclude each other");
    }
    if (given.isEmpty()) {
      return StartPosition.atStart();
    }
    if (given.contains("position")) {
      try {
        return StartPosition.atPosition(ReadPosition.parsePosition(parameters.getText("position")));
      } catch (IllegalArgumentException exception) {
        throw HttpError.createInvalidArgument(String.valueOf(exception.getMessage()));
      }
    }
    long value = parameters.getNumber(given.getFirst(), 0, Long.MAX_VALUE);
    return switch (given.getFirst()) {
      case "from" -> StartPosition.atPosition(ReadPosition.ofOffset(value));
      case "since" -> StartPosition.atTime(checkTimestampMs(value));
      default -> StartPosition.beforeEnd(value);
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

  private static void beginPage(List<LogEntry> entries, PayloadEncoding encoding, ByteBuf output) {
    ByteBufUtil.writeAscii(output, "{\"entries\":");
    try (JsonGenerator json = Json.createGenerator(output)) {
      json.writeStartArray();
      for (LogEntry entry : entries) {
        json.writeStartObject();
        encoding.writeEntryFields(json, entry);
        json.writeEndObject();
      }
      json.writeEndArray();
    }
  }

  /** A position has only digits, letters and a hyphen, so nothing needs escaping. */
  private static void endPage(Page page, ByteBuf output) {
    String latestField = page.latestOffset() < 0 ? "" : ",\"latest_offset\":" + page.latestOffset();
    ByteBufUtil.writeAscii(
        output,
        ",\"next_position\":\"%s\",\"next_offset\":%s%s}\n"
            .formatted(page.next(), page.next().offset(), latestField));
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
