package io.chainlog.node;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.http.NodeHttpServer;
import io.chainlog.http.api.ClientGateway;
import io.chainlog.http.monitoring.MetricSet;
import io.chainlog.kafka.KafkaConfig;
import io.chainlog.linux.BatchScheduling;
import io.chainlog.node.checkpoint.CheckpointCompactor;
import io.chainlog.node.checkpoint.ReaderLagMetrics;
import io.chainlog.node.client.ClientPort;
import io.chainlog.node.compaction.CompactionService;
import io.chainlog.node.control.DiskCatalogFile;
import io.chainlog.node.control.ShutdownFile;
import io.chainlog.node.runtime.NodeConfig;
import io.chainlog.node.runtime.NodeInstrumentation;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.node.runtime.NodeRuntime;
import io.chainlog.node.runtime.ServerResources;
import io.chainlog.platform.DirectoryLock;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(10);

  // A longer pacing interval saves CPU and adds latency, and an append passes a core loop five
  // times. See journal/cpu-per-append.md.
  private static final long CORE_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(400);
  private static final long CLIENT_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final NodeLoop coreLoop;
  private final NodeDriver driver;

  private final ServerResources resources;

  private NodeServer(NodeLoop coreLoop, NodeDriver driver, ServerResources resources) {
    this.coreLoop = coreLoop;
    this.driver = driver;
    this.resources = resources;
    resources.closeAfterStopRequest();
  }

  /** Recovers the data directory, binds the ports, and starts to poll the controllers. */
  public static NodeServer startServer(NodeConfig config) throws IOException {
    return startServer(config, NodeInstrumentation.NONE);
  }

  public static NodeServer startServer(NodeConfig config, NodeInstrumentation instrumentation)
      throws IOException {
    var resources = new ServerResources();
    try {
      return assembleServer(config, instrumentation, resources);
    } catch (IOException | RuntimeException exception) {
      resources.closeResources();
      throw exception;
    }
  }

  /** See {@link ServerResources#awaitTermination}. */
  public void awaitTermination() throws IOException, InterruptedException {
    resources.awaitTermination();
  }

  /** Tells the controllers whether the process runs its warm-up. */
  public void setWarmingUp(boolean warmingUp) {
    coreLoop.execute(() -> driver.getCore().setWarmingUp(warmingUp));
  }

  /** Hands the node's roles to other nodes, and then stops it. */
  @Override
  public void close() {
    driver.getClientDrainer().announceStop();
    // After the handover, a log that needs this node takes no append.
    resources.drainInput(/* isFinal= */ false);
    var handover = new CompletableFuture<Boolean>();
    coreLoop.execute(() -> driver.getCore().beginShutdown(() -> handover.complete(true)));
    resources.awaitEvent(handover, HANDOVER_TIMEOUT);
    driver.getClientDrainer().closeConnections();
    resources.stopServer();
  }

  /** Adds each resource as it opens it, so that they close in the opposite order. */
  private static NodeServer assembleServer(
      NodeConfig config, NodeInstrumentation instrumentation, ServerResources resources)
      throws IOException {
    var random = new SecureRandom();
    SecurityContext security =
        SecurityContext.loadContext(config.security(), config.clientAddress().advertised().host());
    resources.addResource(security);
    DiskDirectory directory =
        DiskDirectory.openDirectory(
            config.dataDirectory(), /* fillsZeros= */ !config.oversubscribed());
    resources.addResource(directory);
    security.trackRevocations(config.dataDirectory());
    CompletableFuture<Boolean> stopRequest = resources.getStopRequest();
    var coreLoop = new NodeLoop("core", CORE_INTERVAL_NANOS, stopRequest);

    var storageExecutor = new ThreadedExecutor(coreLoop);
    resources.addResource(storageExecutor);
    NodeStore store =
        SharedFileStore.openStore(
            config.nodeId(),
            instrumentation.wrapDirectory(directory),
            storageExecutor,
            coreLoop,
            instrumentation.getStorageOptions(),
            random);

    EventLoopGroup backgroundGroup = resources.createGroup("background", 3);
    List<NodeLoop> clientLoops =
        IntStream.range(0, config.clientThreadCount())
            .mapToObj(index -> new NodeLoop("client-" + index, CLIENT_INTERVAL_NANOS, stopRequest))
            .toList();
    clientLoops.forEach(resources::addResource);
    if (config.oversubscribed()) {
      coreLoop.execute(BatchScheduling::requestBatchPolicy);
      coreLoop.setOversubscribed();
      clientLoops.forEach(NodeLoop::setOversubscribed);
    }
    EventLoopGroup handshakeGroup = resources.createGroup("handshake", config.clientThreadCount());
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
            backgroundGroup.next(),
            handshakeGroup,
            new EventCounts<>(ErrorCode.class));
    var catalogFile = new DiskCatalogFile(config.dataDirectory());
    resources.addResource(catalogFile);
    var driver =
        new NodeDriver(
            runtime,
            store,
            catalogFile,
            clientLoops,
            DirectoryLock.readFingerprint(config.dataDirectory()));
    // This runs after the core thread has ended. After a failure, its state proves nothing.
    resources.addResource(
        () -> {
          if (!stopRequest.isCompletedExceptionally()) {
            ShutdownFile.writeRecord(
                config.dataDirectory(), driver.getCore().createShutdownRecord());
          }
        });
    resources.addResource(coreLoop);
    int replicaCount = store.getLogs().size();
    var checkpointGateway =
        new ClientGateway(driver.getRelayRoutes(), security, runtime.clusterId()::get);
    resources.addResource(checkpointGateway);
    var compactor =
        new CheckpointCompactor(
            checkpointGateway::getClient,
            () ->
                CompletableFuture.supplyAsync(
                    () -> CheckpointCompactor.findHeadedLogs(driver.getCore()), coreLoop));
    var compaction =
        new CompactionService(
            checkpointGateway::getClient,
            () ->
                CompletableFuture.supplyAsync(
                    () -> CompactionService.findHeadedLogs(driver.getCore()), coreLoop),
            config.maxPayloadBytes());
    var metricSources =
        new ArrayList<Consumer<MetricSet>>(List.of(compactor::addMetrics, compaction::addMetrics));
    KafkaConfig kafka = config.kafka();
    if (kafka != null) {
      metricSources.add(
          KafkaService.startService(
              kafka,
              config.computeConnectionLimits(),
              ClientPort.createPort(runtime),
              driver.getRelayRoutes(),
              KafkaViewCache.createForNode(runtime, driver.getCore()),
              resources));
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
      resources.addResource(
          NodeHttpServer.startServer(
              httpAddress, driver.getRelayRoutes(), security, runtime.clusterId()::get, probe));
    }

    resources.addResource(compactor);
    compactor.startCompactor();
    resources.addResource(compaction).startService();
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
}
