package io.chainlog.kafka.server;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/** The supported requests with their versions and handlers. */
public final class ApiTable {
  /** Called on the gateway's loop. A failed future closes the connection. */
  public interface Handler<T> {
    CompletableFuture<? extends ApiMessage> handleRequest(KafkaExchange exchange, T request);
  }

  private final Map<Short, ApiVersion> versions = new TreeMap<>();
  private final Map<Short, Handler<ApiMessage>> handlers = new HashMap<>();

  /** The connection itself answers the requests that precede authentication. */
  public ApiTable() {
    advertiseApi(ApiKeys.API_VERSIONS, 0, 3);
    advertiseApi(ApiKeys.SASL_HANDSHAKE, 0, 1);
    advertiseApi(ApiKeys.SASL_AUTHENTICATE, 0, 1);
  }

  public <T> void addApi(
      ApiKeys key, int minVersion, int maxVersion, Class<T> type, Handler<T> handler) {
    advertiseApi(key, minVersion, maxVersion);
    handlers.put(
        key.id, (exchange, request) -> handler.handleRequest(exchange, type.cast(request)));
  }

  boolean isSupported(short apiKey, short version) {
    ApiVersion range = versions.get(apiKey);
    // librdkafka 2.6.0 sends this version although it is not advertised.
    return (apiKey == ApiKeys.FETCH.id && version == 12)
        || (range != null && version >= range.minVersion() && version <= range.maxVersion());
  }

  ApiVersionsResponseData describeVersions() {
    var response = new ApiVersionsResponseData();
    versions.values().forEach(range -> response.apiKeys().add(range.duplicate()));
    return response;
  }

  CompletableFuture<ApiMessage> handleRequest(KafkaExchange exchange, ApiMessage request) {
    return Results.callAsync(
        () ->
            requireNonNull(handlers.get(request.apiKey()))
                .handleRequest(exchange, request)
                .thenApply(ApiMessage.class::cast));
  }

  private void advertiseApi(ApiKeys key, int minVersion, int maxVersion) {
    versions.put(
        key.id,
        new ApiVersion()
            .setApiKey(key.id)
            .setMinVersion((short) minVersion)
            .setMaxVersion((short) maxVersion));
  }
}
