package io.chainlog.node;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.http.NodeHttpServer;
import io.chainlog.http.api.ClientGateway;
import io.chainlog.http.monitoring.MetricSet;
import io.chainlog.kafka.KafkaConfig;
import io.chainlog.kafka.KafkaGateway;
import io.chainlog.linux.BatchScheduling;
import io.chainlog.node.checkpoint.CheckpointCompactor;
import io.chainlog.node.checkpoint.ReaderLagMetrics;
import io.chainlog.node.control.DiskCatalogFile;
import io.chainlog.node.control.ShutdownFile;
import io.chainlog.node.runtime.NodeConfig;
import io.chainlog.node.runtime.NodeInstrumentation;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.node.runtime.NodeRuntime;
import io.chainlog.platform.DirectoryLock;
import io.chainlog.platform.EventLoops;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.storage.NodeStore;
import io.chainlog.storage.engine.SharedFileStore;
import io.chainlog.storage.io.DiskDirectory;
import io.chainlog.storage.io.ThreadedExecutor;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.Sockets;
import io.chainlog.transport.metrics.EventCounts;
import io.chainlog.transport.security.SecurityContext;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node: its threads, sockets and data directory. */
public final class NodeServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeServer.class);

  /** Longer than the core's own timeout for a handover. */
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 10;

  // A longer pacing interval saves CPU and adds latency, and an append passes a core loop five
  // times. See journal/cpu-per-append.md.
  private static final long CORE_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(400);
  private static final long CLIENT_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final NodeLoop coreLoop;
  private final NodeDriver driver;

  /** Completes when all resources are closed: exceptionally after a failure. */
  private final CompletableFuture<Boolean> termination;

  private NodeServer(NodeLoop coreLoop, NodeDriver driver, Deque<AutoCloseable> resources) {
    this.coreLoop = coreLoop;
    this.driver = driver;
    this.termination =
        coreLoop
            .getStopRequest()
            .whenCompleteAsync(
                (_, _) -> closeResources(resources),
                task -> Thread.ofPlatform().name("node-stop").daemon().start(task));
  }

  /** Recovers the data directory, binds the ports, and starts to poll the controllers. */
  public static NodeServer startServer(NodeConfig config) throws IOException {
    return startServer(config, NodeInstrumentation.NONE);
  }

  public static NodeServer startServer(NodeConfig config, NodeInstrumentation instrumentation)
      throws IOException {
    var resources = new ArrayDeque<AutoCloseable>();
    try {
      return assembleServer(config, instrumentation, resources);
    } catch (IOException | RuntimeException exception) {
      closeResources(resources);
      throw exception;
    }
  }

  /**
   * Blocks until the node has stopped.
   *
   * @throws IOException with the reason, if a failure stopped it; the process must then exit
   */
  public void awaitTermination() throws IOException, InterruptedException {
    try {
      termination.get();
    } catch (ExecutionException exception) {
      Throwable cause = exception.getCause();
      if (cause instanceof IOException failure) {
        throw failure;
      }
      LOGGER.error("The node stopped after an internal error", cause);
      throw new IOException("internal error: " + cause, exception);
    }
  }

  /** Tells the controllers whether the process runs its warm-up. */
  public void setWarmingUp(boolean warmingUp) {
    coreLoop.execute(() -> driver.getCore().setWarmingUp(warmingUp));
  }

  /** Hands the node's roles to other nodes, and then stops it. */
  @Override
  public void close() {
    driver.getClientDrainer().announceStop();
    var handover = new CompletableFuture<Boolean>();
    coreLoop.execute(() -> driver.getCore().beginShutdown(() -> handover.complete(true)));
    awaitCompletion(CompletableFuture.anyOf(handover, termination));
    driver.getClientDrainer().closeConnections();
    coreLoop.stopNode();
    awaitCompletion(termination);
  }

  private static void awaitCompletion(CompletableFuture<?> future) {
    future
        .handle((_, _) -> true)
        .completeOnTimeout(false, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  /** Pushes each resource as it opens it, so that they close in the opposite order. */
  private static NodeServer assembleServer(
      NodeConfig config, NodeInstrumentation instrumentation, Deque<AutoCloseable> resources)
      throws IOException {
    var random = new SecureRandom();
    SecurityContext security =
        SecurityContext.loadContext(config.security(), config.clientAddress().advertised().host());
    resources.push(security);
    DiskDirectory directory =
        DiskDirectory.openDirectory(
            config.dataDirectory(), /* fillsZeros= */ !config.oversubscribed());
    resources.push(directory);
    var stopRequest = new CompletableFuture<Boolean>();
    var coreLoop = new NodeLoop("core", CORE_INTERVAL_NANOS, stopRequest);

    var storageExecutor = new ThreadedExecutor(coreLoop);
    resources.push(storageExecutor);
    NodeStore store =
        SharedFileStore.openStore(
            config.nodeId(),
            instrumentation.wrapDirectory(directory),
            storageExecutor,
            coreLoop,
            instrumentation.getStorageOptions(),
            random);

    EventLoopGroup backgroundGroup = EventLoops.createGroup("background", 2);
    resources.push(() -> backgroundGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).await());
    List<NodeLoop> clientLoops =
        IntStream.range(0, config.clientThreadCount())
            .mapToObj(index -> new NodeLoop("client-" + index, CLIENT_INTERVAL_NANOS, stopRequest))
            .toList();
    clientLoops.forEach(resources::push);
    if (config.oversubscribed()) {
      coreLoop.execute(BatchScheduling::requestBatchPolicy);
      coreLoop.setOversubscribed();
      clientLoops.forEach(NodeLoop::setOversubscribed);
    }
    EventLoopGroup handshakeGroup = EventLoops.createGroup("handshake", config.clientThreadCount());
    resources.push(() -> handshakeGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).await());
    var runtime =
        new NodeRuntime(
            config,
            new NodeIdentity(config.nodeId(), store.getStorageId(), random.nextLong()),
            new AtomicLong(store.getClusterId()),
            new AtomicLong(),
            new Sockets(security),
            instrumentation,
            coreLoop,
            backgroundGroup.next(),
            backgroundGroup.next(),
            handshakeGroup,
            new EventCounts<>(ErrorCode.class));
    var catalogFile = new DiskCatalogFile(config.dataDirectory());
    resources.push(catalogFile);
    var driver =
        new NodeDriver(
            runtime,
            store,
            catalogFile,
            clientLoops,
            DirectoryLock.readFingerprint(config.dataDirectory()));
    // This runs after the core thread has ended. After a failure, its state proves nothing.
    resources.push(
        () -> {
          if (!stopRequest.isCompletedExceptionally()) {
            ShutdownFile.writeRecord(
                config.dataDirectory(), driver.getCore().createShutdownRecord());
          }
        });
    resources.push(coreLoop);
    int replicaCount = store.getLogs().size();
    var checkpointGateway =
        new ClientGateway(
            driver.getRelayRoutes(), security, runtime.clusterId()::get);
    resources.push(checkpointGateway);
    var compactor =
        new CheckpointCompactor(
            checkpointGateway::getClient,
            () ->
                CompletableFuture.supplyAsync(
                    () -> CheckpointCompactor.findHeadedLogs(driver.getCore()), coreLoop));
    var metricSources = new ArrayList<Consumer<MetricSet>>(List.of(compactor::addMetrics));
    KafkaConfig kafka = config.kafka();
    if (kafka != null) {
      var clients =
          new ClientGateway(
              driver.getRelayRoutes(), security, runtime.clusterId()::get);
      resources.push(clients);
      var gateway =
          new KafkaGateway(
              kafka, clients::getClient, new KafkaViewCache(runtime, driver.getCore())::getView);
      resources.push(gateway);
      metricSources.add(
          metrics -> {
            gateway.getMetrics().visitGauges(metrics::addGauge);
            gateway.getMetrics().visitCounters(metrics::addCounter);
          });
      gateway.startListening(security, config.computeConnectionLimits().kafkaLimit());
    }
    ListenAddress httpAddress = config.httpAddress();
    if (httpAddress != null) {
      var probe =
          new NodeProbe(
              driver,
              store,
              coreLoop,
              runtime.refusals(),
              new ReaderLagMetrics(checkpointGateway::getClient),
              List.copyOf(metricSources));
      resources.push(
          NodeHttpServer.startServer(
              httpAddress, driver.getRelayRoutes(),
              security,
              runtime.clusterId()::get,
              probe));
    }

    resources.push(compactor);
    compactor.startCompactor();
    driver.startDriver();
    coreLoop.startLoop(driver::flushOutput);
    LOGGER.info(
        "Started {}: clientAddress={} peerAddress={} replicaCount={}",
        runtime.identity(),
        config.clientAddress().advertised(),
        config.peerAddress().advertised(),
        replicaCount);
    return new NodeServer(coreLoop, driver, resources);
  }

  private static void closeResources(Deque<AutoCloseable> resources) {
    for (AutoCloseable resource : resources) {
      try {
        resource.close();
      } catch (Exception exception) {
        LOGGER.warn("Cannot close {}", resource, exception);
      }
    }
  }
}
