package io.chainlog.gatewayserver;

import io.chainlog.http.NodeHttpServer;
import io.chainlog.http.monitoring.MetricSet;
import io.chainlog.kafka.cluster.ClusterView;
import io.chainlog.node.KafkaService;
import io.chainlog.node.KafkaViewCache;
import io.chainlog.node.client.ClientListener;
import io.chainlog.node.client.ClientPort;
import io.chainlog.node.runtime.NodeInstrumentation;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.node.runtime.ServerResources;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.replication.node.TableFollower;
import io.chainlog.transport.ConnectionLimits;
import io.chainlog.transport.Sockets;
import io.chainlog.transport.metrics.EventCounts;
import io.chainlog.transport.security.CertificateRole;
import io.chainlog.transport.security.SecurityContext;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running gateway: its threads and sockets. It stores nothing. */
public final class GatewayServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayServer.class);

  /** The clients move to their spares in this time, and the table drops the gateway. */
  private static final Duration HANDOVER_DURATION = Duration.ofSeconds(1);

  private static final long CLIENT_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final GatewayControl control;
  private final ClientListener listener;
  private final ServerResources resources;

  private GatewayServer(
      GatewayControl control, ClientListener listener, ServerResources resources) {
    this.control = control;
    this.listener = listener;
    this.resources = resources;
  }

  /**
   * Binds the ports and follows the controllers. Routes name it only after {@link #beginService}.
   */
  public static GatewayServer startServer(GatewayConfig config, NodeInstrumentation instrumentation)
      throws IOException {
    var resources = new ServerResources();
    try {
      return assembleServer(config, instrumentation, resources);
    } catch (IOException | RuntimeException exception) {
      resources.closeResources();
      throw exception;
    }
  }

  public void beginService() {
    control.beginService();
  }

  /** See {@link ServerResources#awaitTermination}. */
  public void awaitTermination() throws IOException, InterruptedException {
    resources.awaitTermination();
  }

  /** Moves the clients to other gateways, and then stops. */
  @Override
  public void close() {
    // Status reports a gateway as down if it ends before the controllers know of its stop.
    CompletableFuture<Boolean> removal = control.beginStop();
    resources.awaitEvent(
        listener.getConnectionCount() > 0 ? new CompletableFuture<>() : removal, HANDOVER_DURATION);
    listener.getDrainer().closeConnections();
    resources.stopServer();
  }

  private static GatewayServer assembleServer(
      GatewayConfig config, NodeInstrumentation instrumentation, ServerResources resources)
      throws IOException {
    SecurityContext security =
        resources.addResource(
            SecurityContext.loadContext(
                config.security(),
                CertificateRole.GATEWAY,
                config.clientAddress().advertised().host()));
    var controlLoop =
        resources.addResource(
            new NodeLoop("control", /* intervalNanos= */ 0, resources.getStopRequest()));
    List<NodeLoop> clientLoops =
        IntStream.range(0, config.clientThreadCount())
            .mapToObj(
                index ->
                    resources.addResource(
                        new NodeLoop(
                            "client-" + index, CLIENT_INTERVAL_NANOS, resources.getStopRequest())))
            .toList();
    ConnectionLimits limits = config.computeConnectionLimits();
    var port =
        new ClientPort(
            config.gatewayId(),
            config.site(),
            CertificateRole.GATEWAY,
            config.clientAddress(),
            limits.clientLimit(),
            config.maxPayloadBytes(),
            config.roundInterval(),
            new AtomicLong(),
            new AtomicLong(),
            new Sockets(security),
            instrumentation,
            resources.createGroup("handshake", config.computeHandshakeThreadCount()),
            new EventCounts<>(ErrorCode.class));
    var control = new GatewayControl(config, port, controlLoop, clientLoops);
    var listener =
        new ClientListener(
            port, clientLoops, loop -> control.getBackends().get(clientLoops.indexOf(loop)));
    control.startLoop();
    listener.startListening();
    port.sockets()
        .listenForMembers(
            config.peerAddress(), controlLoop.getEventLoop(), listener::addInternalConnection);

    Consumer<MetricSet> kafkaMetrics = _ -> {};
    if (config.kafka() != null) {
      TableFollower follower = control.getFollower();
      var views =
          new KafkaViewCache(
              controlLoop,
              follower.getTable(),
              table ->
                  new ClusterView(
                      follower.getClusterId(),
                      ClusterView.formatGatewayId(config.gatewayId()),
                      follower.hasMajorityContact(),
                      control.hasFault() ? table.removeGateway(config.gatewayId()) : table),
              ClusterView.LocalReplicas.NONE);
      kafkaMetrics =
          KafkaService.startService(
              config.kafka(), limits, port, control.getRelayRoutes(), views, resources);
    }
    if (config.httpAddress() != null) {
      resources.addResource(
          NodeHttpServer.startServer(
              config.httpAddress(),
              control.getRelayRoutes(),
              security,
              port.clusterId()::get,
              new GatewayProbe(control, port, listener, kafkaMetrics)));
    }
    resources.closeAfterStopRequest();
    LOGGER.info(
        "Started gateway {}: clientAddress={} peerAddress={}",
        config.gatewayId(),
        config.clientAddress().advertised(),
        config.peerAddress().advertised());
    return new GatewayServer(control, listener, resources);
  }
}
