package io.chainlog.http.monitoring;

import io.chainlog.http.server.HttpError;
import io.chainlog.http.server.HttpExchange;
import io.chainlog.http.server.Route;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.transport.metrics.EventCounts;
import io.chainlog.transport.security.Permissions;
import io.chainlog.transport.security.SecurityContext;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Health, readiness and Prometheus metrics of a node or a controller. */
public final class MonitoringEndpoints {
  private static final long PROBE_TIMEOUT_SECONDS = 5;

  private final ProcessProbe probe;
  private final SecurityContext security;
  private final EventCounts<ErrorCode> httpErrors = new EventCounts<>(ErrorCode.class);

  public MonitoringEndpoints(ProcessProbe probe, SecurityContext security) {
    this.probe = probe;
    this.security = security;
  }

  /** Counts an error response of the listener that serves these routes. */
  public void recordHttpError(ErrorCode code) {
    httpErrors.recordEvent(code);
  }

  public List<Route> createRoutes() {
    return List.of(
        createRoute("/health", Route.Access.PUBLIC, this::checkHealth),
        createRoute("/ready", Route.Access.PUBLIC, this::checkReadiness),
        createRoute("/metrics", Route.Access.AUTHENTICATED, this::sendMetrics));
  }

  static Route createRoute(String path, Route.Access access, Consumer<HttpExchange> handler) {
    return new Route(HttpMethod.GET, path, List.of(), access, handler);
  }

  /** Metrics and status name every topic and node. */
  static void checkMonitoringPermission(HttpExchange exchange) {
    Permissions permissions = exchange.getPermissions();
    if (!permissions.allowsActionOnAllTopics(Permissions.Action.READ)
        && !permissions.allowsActionOnAllTopics(Permissions.Action.ADMIN)) {
      throw new HttpError(
          ErrorCode.PERMISSION_DENIED, "the credential must allow read or admin on all topics");
    }
  }

  private void checkHealth(HttpExchange exchange) {
    exchange.respondWhenDone(
        limitWait(probe.findWaitReason()),
        _ ->
            exchange.sendJson(
                HttpResponseStatus.OK, json -> json.writeBooleanProperty("healthy", true)));
  }

  private void checkReadiness(HttpExchange exchange) {
    exchange.respondWhenDone(
        limitWait(probe.findWaitReason()).thenApply(this::selectWaitReason),
        reason ->
            exchange.sendJson(
                reason.isEmpty() ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
                json -> {
                  json.writeBooleanProperty("ready", reason.isEmpty());
                  json.writeStringProperty("reason", reason);
                }));
  }

  /** An expired certificate comes first, because it causes the loss of contact with peers. */
  private String selectWaitReason(String processReason) {
    String securityReason = security.findWaitReason();
    return securityReason.isEmpty() ? processReason : securityReason;
  }

  private void sendMetrics(HttpExchange exchange) {
    checkMonitoringPermission(exchange);
    exchange.respondWhenDone(
        limitWait(probe.collectMetrics().thenCombine(probe.findWaitReason(), this::addReadyMetric)),
        metrics ->
            exchange.sendResponse(
                HttpExchange.createResponse(
                    HttpResponseStatus.OK,
                    PrometheusTextFormatWriter.CONTENT_TYPE,
                    Unpooled.wrappedBuffer(formatMetrics(metrics)))));
  }

  private MetricSet addReadyMetric(MetricSet metrics, String processReason) {
    metrics.addFlag(
        probe.getReadyMetricName(),
        "Whether /ready succeeds.",
        selectWaitReason(processReason).isEmpty());
    return metrics;
  }

  private byte[] formatMetrics(MetricSet metrics) {
    CommonMetrics.addMetrics(metrics, security);
    metrics.addCounters("http_errors", "Refused HTTP requests.", "code", httpErrors);
    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    metrics.addSnapshotsTo(snapshots);
    JvmRegistry.INSTANCE.scrape().forEach(snapshots::metricSnapshot);
    var output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, snapshots.build());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output.toByteArray();
  }

  private static <T> CompletableFuture<T> limitWait(CompletableFuture<T> future) {
    return future
        .orTimeout(PROBE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure instanceof TimeoutException
                        ? new HttpError(
                            ErrorCode.UNAVAILABLE,
                            "the core thread has not run for " + PROBE_TIMEOUT_SECONDS + " s")
                        : failure));
  }

  /** Loaded by the first scrape, so a process that nobody scrapes does not pay for JMX. */
  private static final class JvmRegistry {
    static final PrometheusRegistry INSTANCE = new PrometheusRegistry();

    static {
      ProcessMetrics.builder().register(INSTANCE);
      JvmMemoryMetrics.builder().register(INSTANCE);
      JvmBufferPoolMetrics.builder().register(INSTANCE);
      JvmGarbageCollectorMetrics.builder().register(INSTANCE);
    }
  }
}
