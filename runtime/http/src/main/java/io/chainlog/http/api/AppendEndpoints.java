package io.chainlog.http.api;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.client.RelayedSender;
import io.chainlog.http.server.HttpError;
import io.chainlog.http.server.HttpExchange;
import io.chainlog.http.server.Json;
import io.chainlog.http.server.Parameters;
import io.chainlog.http.server.Route;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Header;
import io.chainlog.transport.security.Permissions;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Single and batch appends. The caller chooses every request id, so any retry is safe. */
public final class AppendEndpoints {
  /** About the size of one line of a response. */
  private static final int RESULT_BYTES = 200;

  private static final int MAX_REPEATED_KEY_BYTES = 4 << 20;

  /** Shorter than the timeouts of common HTTP clients. */
  private static final int MAX_THROTTLE_MS = 2000;

  private final ClientGateway gateway;

  public AppendEndpoints(ClientGateway gateway) {
    this.gateway = gateway;
  }

  public List<Route> createRoutes() {
    var destinations = new DestinationNames(topic -> gateway.getClient().getTopicLayout(topic));
    return List.of(
        new Route(
            HttpMethod.POST,
            "/v1/topics/{topic}/append",
            List.of("client_id", "request_id", "log", "key", "header", "producer_timestamp"),
            Route.Access.AUTHENTICATED,
            this::appendEntry,
            destinations::findName),
        new Route(
            HttpMethod.POST,
            "/v1/topics/{topic}/append-batch",
            List.of("client_id", "log", "key", "atomic"),
            Route.Access.AUTHENTICATED,
            this::appendBatch,
            destinations::findName));
  }

  private void appendEntry(HttpExchange exchange) {
    var sender = new RelayedSender(exchange.getCredentialId());
    ChainlogClient client = authorizeClient(exchange).withSender(sender);
    Destination destination = findDestination(exchange.getParameters());
    if (destination == null) {
      throw HttpError.createInvalidArgument("parameter 'log' or 'key' is required");
    }
    long requestId = exchange.getParameters().getNumber("request_id", 0, Long.MAX_VALUE);
    List<Header> headers =
        exchange.getParameters().getRepeatedText("header").stream()
            .map(Header::parseHeader)
            .toList();
    NewEntry entry =
        addProducerTimestamp(
            NewEntry.of(destination, exchange.getBody())
                .withRequestId(requestId)
                .withHeaders(headers),
            exchange.getParameters());
    exchange.respondWhenDone(
        TopicRetries.runAppends(() -> client.append(entry).thenApply(List::of))
            .thenApply(List::getFirst),
        result ->
            sendThrottledResponse(
                exchange,
                sender,
                toHttpStatus(result),
                HttpExchange.JSON_TYPE,
                Json.writeLine(
                    exchange.allocateBuffer(),
                    json -> writeResult(json, client.getClientId(), result))));
  }

  private static NewEntry addProducerTimestamp(NewEntry entry, Parameters parameters) {
    return parameters.hasParameter("producer_timestamp")
        ? entry.withProducerTimestampMs(
            parameters.getNumber("producer_timestamp", 0, Long.MAX_VALUE))
        : entry;
  }

  private void appendBatch(HttpExchange exchange) {
    var sender = new RelayedSender(exchange.getCredentialId());
    ChainlogClient client = authorizeClient(exchange).withSender(sender);
    Parameters parameters = exchange.getParameters();
    List<NewEntry> entries =
        BatchParser.parseBatch(
            exchange.getBody(), parameters.getText("topic"), findDestination(parameters));
    boolean isAtomic = isAtomic(parameters);
    checkRepeatedKey(exchange, entries.size());
    // Once the entries are submitted, their response cannot be refused.
    if (!exchange.getOutputAccount().requestAppendSpace((long) entries.size() * RESULT_BYTES)) {
      throw new HttpError(ErrorCode.OVERLOADED, "the memory for unsent responses is full");
    }
    exchange.respondWhenDone(
        TopicRetries.runAppends(
            () ->
                isAtomic
                    ? AtomicBatch.appendEntries(client, entries)
                    : CompletableFuture.completedFuture(entries)
                        .thenComposeAsync(
                            batch -> submitEntries(client, batch), client.getEventLoop())),
        results -> sendResults(exchange, sender, client.getClientId(), results));
  }

  /** Each entry stores the key of the URL. A batch above the client's buffer would never pass. */
  private static void checkRepeatedKey(HttpExchange exchange, int entryCount) {
    Parameters parameters = exchange.getParameters();
    long keyBytes =
        parameters.hasParameter("key") ? (long) entryCount * parameters.getBytes("key").length : 0;
    if (keyBytes > MAX_REPEATED_KEY_BYTES) {
      throw new HttpError(
          ErrorCode.PAYLOAD_TOO_LARGE,
          "parameter 'key' takes %d bytes in %d lines, which exceeds %d"
              .formatted(keyBytes, entryCount, MAX_REPEATED_KEY_BYTES));
    }
  }

  private static boolean isAtomic(Parameters parameters) {
    return switch (parameters.hasParameter("atomic") ? parameters.getText("atomic") : "false") {
      case "true" -> true;
      case "false" -> false;
      default -> throw HttpError.createInvalidArgument("parameter 'atomic' must be true or false");
    };
  }

  /** Runs on the client's thread, where a refusal for lack of buffer space is seen at once. */
  private static CompletableFuture<List<AppendResult>> submitEntries(
      ChainlogClient client, List<NewEntry> entries) {
    var results = new BatchResults(entries.size());
    ChainlogException refusal = null;
    for (int index = 0; index < entries.size(); index++) {
      NewEntry entry = entries.get(index);
      int resultIndex = index;
      if (refusal != null) {
        results.setResult(index, AppendResult.createRefusal(entry.requestId(), refusal));
        continue;
      }
      client.append(entry, result -> results.setResult(resultIndex, result));
      // The client accepts appends after an immediate refusal. They would precede its retry (P7).
      AppendResult result = results.findResult(index);
      ErrorCode code = result == null ? null : result.errorCode();
      if (result != null && code != null) {
        refusal =
            new ChainlogException(
                code.isRetryable() ? code : ErrorCode.PREDECESSOR_MISSING,
                "request_id=%d, earlier in the batch, was refused: %s"
                    .formatted(entry.requestId(), result.message()));
      }
    }
    return results.getCompletion();
  }

  private static void sendResults(
      HttpExchange exchange, RelayedSender sender, String clientId, List<AppendResult> results) {
    ByteBuf content = exchange.allocateBuffer().ensureWritable(results.size() * RESULT_BYTES);
    try (JsonGenerator json = Json.createGenerator(content)) {
      for (AppendResult result : results) {
        Json.writeLine(json, _ -> writeResult(json, clientId, result));
      }
    }
    // Lines that an earlier one has ended must not make a permanent refusal look temporary.
    HttpResponseStatus status =
        results.stream()
            .filter(result -> !result.isAcknowledged())
            .max(
                Comparator.comparing(AppendEndpoints::hasOwnFailure)
                    .thenComparing(AppendEndpoints::toHttpStatus))
            .map(AppendEndpoints::toHttpStatus)
            .orElse(HttpResponseStatus.OK);
    sendThrottledResponse(exchange, sender, status, HttpExchange.JSON_LINES_TYPE, content);
  }

  /** A caller above a quota gets its success late, which slows it, and a refusal at once. */
  private static void sendThrottledResponse(
      HttpExchange exchange,
      RelayedSender sender,
      HttpResponseStatus status,
      String contentType,
      ByteBuf content) {
    FullHttpResponse response = HttpExchange.createResponse(status, contentType, content);
    int throttleMs = sender.getThrottleMs();
    if (status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)) {
      response
          .headers()
          .set(HttpHeaderNames.RETRY_AFTER, Math.max(1, Math.ceilDiv(throttleMs, 1000)));
    }
    if (throttleMs > 0 && status.equals(HttpResponseStatus.OK)) {
      exchange.sendDelayedResponse(response, Math.min(throttleMs, MAX_THROTTLE_MS));
    } else {
      exchange.sendResponse(response);
    }
  }

  private static boolean hasOwnFailure(AppendResult result) {
    return result.status() == AppendResult.Status.UNKNOWN
        || result.errorCode() != ErrorCode.PREDECESSOR_MISSING;
  }

  private ChainlogClient authorizeClient(HttpExchange exchange) {
    String topic = exchange.getParameters().getText("topic");
    String clientId = exchange.getParameters().getText("client_id");
    Permissions permissions = exchange.getPermissions();
    if (!permissions.allowsAction(Permissions.Action.APPEND, topic)
        || !permissions.coversClientId(clientId)) {
      throw new HttpError(
          ErrorCode.PERMISSION_DENIED,
          "the credential does not allow appends to topic '%s' as client_id '%s'"
              .formatted(topic, clientId));
    }
    ChainlogClient client = gateway.getClient();
    try {
      return client.withClientId(clientId);
    } catch (IllegalArgumentException exception) {
      throw HttpError.createInvalidArgument(String.valueOf(exception.getMessage()));
    }
  }

  private static @Nullable Destination findDestination(Parameters parameters) {
    String topic = parameters.getText("topic");
    if (parameters.hasParameter("log") && parameters.hasParameter("key")) {
      throw HttpError.createInvalidArgument("parameters 'log' and 'key' exclude each other");
    }
    if (parameters.hasParameter("log")) {
      return new LogName(topic, (int) parameters.getNumber("log", 0, Integer.MAX_VALUE));
    }
    return parameters.hasParameter("key")
        ? Destination.ofKey(topic, parameters.getBytes("key"))
        : null;
  }

  /** 504 for an unknown outcome: clients and proxies already treat that status as undecided. */
  private static HttpResponseStatus toHttpStatus(AppendResult result) {
    ErrorCode code = result.errorCode();
    if (code == null) {
      return HttpResponseStatus.OK;
    }
    return result.status() == AppendResult.Status.UNKNOWN
        ? HttpResponseStatus.GATEWAY_TIMEOUT
        : HttpError.toHttpStatus(HttpError.convertClientCode(code));
  }

  private static void writeResult(JsonGenerator json, String clientId, AppendResult result) {
    json.writeStringProperty(
        "status",
        switch (result.status()) {
          case ACKNOWLEDGED -> "acknowledged";
          case REFUSED -> "refused";
          case UNKNOWN -> "unknown";
        });
    json.writeStringProperty("client_id", clientId);
    Json.writeRequestId(json, result.requestId());
    if (result.logIndex() >= 0) {
      json.writeNumberProperty("log", result.logIndex());
    }
    ErrorCode code = result.errorCode();
    if (code == null) {
      json.writeNumberProperty("offset", result.offset());
    } else {
      Json.writeErrorFields(json, HttpError.convertClientCode(code), result.message());
    }
  }
}
