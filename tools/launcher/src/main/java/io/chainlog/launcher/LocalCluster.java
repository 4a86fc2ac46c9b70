package io.chainlog.launcher;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ClientOptions;
import io.chainlog.cluster.ArchiveUrls;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ArchiveStatus;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.platform.DirectoryLock;
import io.chainlog.platform.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Nodes and controllers that run as separate processes on loopback, with their files in one
 * directory. The processes outlive this object until they are stopped. Thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
  public static final String DEFAULT_TOPIC = "default";

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_BOOTSTRAP_ADDRESSES = 16;

  private final LocalClusterOptions options;
  private final ClusterLayout layout;
  private final LocalSecurity security;
  private final List<LocalProcess> controllers;
  private final List<LocalProcess> nodes;
  private final List<LocalProcess> gateways;
  private final LocalProcess archiver;
  private @Nullable ChainlogClient client;

  private LocalCluster(LocalClusterOptions options, ClusterLayout layout) {
    this.options = options;
    this.layout = layout;
    this.security = new LocalSecurity(options.directory());
    Path directory = options.directory();
    JavaCommand controllerCommand =
        JavaCommand.createControllerCommand(options, layout.nodeCount());
    JavaCommand nodeCommand = JavaCommand.createNodeCommand(options, layout.nodeCount());
    JavaCommand gatewayCommand =
        JavaCommand.createGatewayCommand(options, layout.nodeCount() + layout.gateways().count());
    gateways =
        IntStream.range(0, layout.gateways().count())
            .mapToObj(
                index ->
                    new LocalProcess(
                        "gateway-" + index,
                        directory,
                        layout.getGatewayPort(index),
                        gatewayCommand))
            .toList();
    archiver =
        new LocalProcess(
            "archiver", directory, /* firstPort= */ 0, JavaCommand.createArchiverCommand(options));
    controllers =
        IntStream.range(0, layout.controllerCount())
            .mapToObj(
                index ->
                    new LocalProcess(
                        "controller-" + index,
                        directory,
                        layout.getControllerPort(index),
                        controllerCommand))
            .toList();
    nodes =
        IntStream.range(0, layout.nodeCount())
            .mapToObj(
                index ->
                    new LocalProcess(
                        "node-" + index, directory, layout.getNodePort(index), nodeCommand))
            .toList();
  }

  /**
   * Starts every process that does not run, creates the topic {@code default} unless it exists, and
   * returns when all logs accept appends. On failure it kills the processes that it started.
   */
  public static LocalCluster startCluster(LocalClusterOptions options) {
    Path directory = options.directory();
    try {
      DurableFiles.createPrivateDirectory(directory);
      try (var _ = DirectoryLock.lockDirectory(directory)) {
        var cluster = new LocalCluster(options, ClusterLayout.resolveLayout(options));
        cluster.startProcesses();
        return cluster;
      }
    } catch (IOException e) {
      throw new LauncherException("cannot use directory " + directory, e);
    }
  }

  /** Attaches to the cluster in {@code directory} and starts nothing. */
  public static LocalCluster openCluster(Path directory) {
    LocalClusterOptions options = LocalClusterOptions.createBuilder(directory).build();
    return new LocalCluster(options, ClusterLayout.readLayout(options.directory()));
  }

  public static boolean holdsCluster(Path directory) {
    return ClusterLayout.isStored(directory);
  }

  public Path getDirectory() {
    return options.directory();
  }

  /** Returns the client addresses of the first 16 nodes. */
  public List<String> getBootstrap() {
    return nodes.stream().limit(MAX_BOOTSTRAP_ADDRESSES).map(LocalProcess::getAddress).toList();
  }

  /** Returns the client addresses of the first 16 gateways. */
  public List<String> getGatewayBootstrap() {
    return gateways.stream().limit(MAX_BOOTSTRAP_ADDRESSES).map(LocalProcess::getAddress).toList();
  }

  public List<LocalProcess> getGateways() {
    return gateways;
  }

  /** Returns the addresses at which the first 16 gateways, or else nodes, serve Kafka clients. */
  public List<String> getKafkaBootstrap() {
    return (gateways.isEmpty() ? nodes : gateways)
        .stream().limit(MAX_BOOTSTRAP_ADDRESSES).map(this::getKafkaAddress).toList();
  }

  public List<LocalProcess> getNodes() {
    return nodes;
  }

  public List<LocalProcess> getControllers() {
    return controllers;
  }

  /** Returns the process of {@link #startArchive}, which is not among {@link #getProcesses}. */
  public LocalProcess getArchiver() {
    return archiver;
  }

  /**
   * Starts an archiver, which also runs after each later start. Archives the topic {@code default}
   * to the subdirectory {@code archive}, unless it has an archive.
   *
   * @return the URL of that topic's archive
   */
  public String startArchive() {
    AdminClient admin = getAdminClient();
    String url =
        fetchStatus().archives().stream()
            .map(ArchiveStatus::topic)
            .filter(topic -> topic.name().equals(DEFAULT_TOPIC))
            .map(topic -> topic.archive().url())
            .findAny()
            .orElseGet(
                () ->
                    ArchiveUrls.normalizeUrl(getDirectory().resolve("archive").toUri().toString()));
    admin.sendRequest(
        new AdminRequest.SetArchive(
            DEFAULT_TOPIC, url, /* reverify= */ false, /* preview= */ false),
        AdminResponse.Result.class);
    try {
      DurableFiles.createPrivateDirectory(archiver.getDirectory());
    } catch (IOException e) {
      throw new LauncherException("cannot create directory " + archiver.getDirectory(), e);
    }
    ArchiverStarter.startArchiver(archiver, START_TIMEOUT);
    return url;
  }

  /** Returns the controllers, the nodes and then the gateways. */
  public List<LocalProcess> getProcesses() {
    return Stream.of(controllers, nodes, gateways).flatMap(List::stream).toList();
  }

  public LocalProcess getProcess(String id) {
    return getProcesses().stream()
        .filter(process -> process.getId().equals(id))
        .findAny()
        .orElseThrow(() -> new LauncherException("the local cluster has no process " + id));
  }

  /** Returns a builder of options with which a client reaches this cluster. */
  public ClientOptions.Builder createClientOptions() {
    return security.configureClient(ClientOptions.builder(String.join(",", getBootstrap())));
  }

  /** Returns a builder of options with which a client uses the gateways. */
  public ClientOptions.Builder createGatewayClientOptions() {
    return security.configureClient(ClientOptions.builder(String.join(",", getGatewayBootstrap())));
  }

  /** Returns the site label of a process, or an empty string. */
  public String getSite(LocalProcess process) {
    return layout.getSite(
        Stream.of(controllers, nodes, gateways)
            .mapToInt(processes -> processes.indexOf(process))
            .max()
            .orElseThrow());
  }

  public boolean isSecure() {
    return security.isEnabled();
  }

  /** Returns the directory from which a secured cluster's credentials are issued. */
  public Path getAuthorityDirectory() {
    return security.getAuthorityDirectory();
  }

  public AdminClient getAdminClient() {
    return new AdminClient(getClient(), ADMIN_TIMEOUT);
  }

  public ClusterStatus fetchStatus() {
    return getAdminClient().fetchStatus();
  }

  /** Waits until every chain has its full length of live members that hold the whole log. */
  public ClusterStatus waitUntilWhole(Duration timeout) {
    return new ClusterWaiter(getClient(), List.of(), timeout).waitUntilWhole();
  }

  /** Stops every process with SIGTERM, and keeps the data. */
  public void stopCluster() {
    closeClient();
    // Controllers first, so that they do not move replicas off each node that stops.
    for (List<LocalProcess> processes : List.of(List.of(archiver), gateways, controllers, nodes)) {
      processes.forEach(LocalProcess::beginStop);
      processes.forEach(LocalProcess::waitForExit);
    }
  }

  /** Kills every process at once with SIGKILL, and keeps the data. */
  public void killCluster() {
    killProcesses(Stream.concat(getProcesses().stream(), Stream.of(archiver)).toList());
  }

  /** Kills every process, and keeps the data. */
  @Override
  public void close() {
    closeClient();
    killCluster();
  }

  /** Releases the connections of this object, and leaves the processes running. */
  public synchronized void closeClient() {
    if (client != null) {
      client.close();
      client = null;
    }
  }

  private synchronized ChainlogClient getClient() {
    if (client == null) {
      ClientOptions clientOptions =
          createClientOptions().setThreadCount(1).setRequestTimeout(Duration.ofSeconds(5)).build();
      client = ChainlogClient.connect(clientOptions, "launcher");
    }
    return client;
  }

  private void startProcesses() {
    List<LocalProcess> stopped = getProcesses().stream().filter(p -> !p.isRunning()).toList();
    stopped.forEach(LocalCluster::checkPortsAreFree);
    if (options.secure() && !isSecure() && stopped.size() < getProcesses().size()) {
      throw new LauncherException("stop the cluster in " + getDirectory() + " before securing it");
    }
    if (options.secure() || isSecure()) {
      security.writeCertificates();
    }
    layout.writeLayout(getDirectory());
    for (LocalProcess controller : controllers) {
      ConfigurationFiles.writeControllerConfiguration(
          controller,
          getSite(controller),
          controllers,
          security.addSettings(options.controller().settings()));
    }
    var nodeSettings = new TreeMap<>(options.node().settings());
    if (nodes.size() > Runtime.getRuntime().availableProcessors()) {
      // A warm-up would starve the running nodes at each restart.
      nodeSettings.putIfAbsent("skip-warm-up", "true");
    }
    if (JavaCommand.isOversubscribed(nodes.size(), Runtime.getRuntime().availableProcessors())) {
      nodeSettings.putIfAbsent("oversubscribed", "true");
      nodeSettings.putIfAbsent("failure-timeout", "200ms");
    }
    for (LocalProcess node : nodes) {
      if (options.servesKafka()) {
        nodeSettings.put("kafka-address", getKafkaAddress(node));
      }
      ConfigurationFiles.writeNodeConfiguration(
          node, getSite(node), controllers, security.addSettings(nodeSettings));
    }
    if (!gateways.isEmpty()) {
      writeGatewayConfigurations(nodeSettings);
    }
    try {
      stopped.parallelStream().forEach(LocalProcess::startProcess);
      var waiter = new ClusterWaiter(getClient(), stopped, START_TIMEOUT);
      waiter.createDefaultTopic(layout);
      waiter.waitUntilWritable();
      waiter.waitUntilListening(nodes.stream().filter(stopped::contains).toList());
      waiter.waitUntilRegistered(gateways.stream().filter(stopped::contains).toList());
      if (Files.isDirectory(archiver.getDirectory())) {
        ArchiverStarter.startArchiver(archiver, START_TIMEOUT);
      }
    } catch (RuntimeException e) {
      closeClient();
      killProcesses(stopped);
      throw e;
    }
  }

  private void writeGatewayConfigurations(Map<String, String> nodeSettings) {
    Map<String, String> settings = security.secureGateways(options.gateway().settings());
    for (String key :
        List.of(
            "skip-warm-up",
            "max-payload",
            "kafka-allow-non-idempotent",
            "kafka-allow-any-partition")) {
      if (nodeSettings.containsKey(key)) {
        settings.putIfAbsent(key, nodeSettings.get(key));
      }
    }
    // The default assumes a machine of its own, and each idle loop multiplies the wake-ups.
    int threadCount =
        Math.ceilDiv(
            Runtime.getRuntime().availableProcessors(), 2 * (nodes.size() + gateways.size()));
    settings.putIfAbsent("client-threads", Integer.toString(Math.min(threadCount, 8)));
    for (LocalProcess gateway : gateways) {
      if (options.servesKafka()) {
        settings.put("kafka-address", getKafkaAddress(gateway));
      }
      ConfigurationFiles.writeGatewayConfiguration(
          gateway, getSite(gateway), controllers, settings);
    }
  }

  /** Returns whether only an operator's statement about a restarted disk ends the log's wait. */
  public static boolean awaitsOperator(LogStatus log) {
    return log.waitReason().startsWith("only the restarted disk")
        || log.resolution().startsWith("the data directories of");
  }

  /** Returns the address at which a node or a gateway serves Kafka clients, if it does. */
  public String getKafkaAddress(LocalProcess process) {
    return Ports.formatAddress(
        gateways.contains(process)
            ? layout.getGatewayPort(gateways.indexOf(process)) + ClusterLayout.PORTS_PER_PROCESS
            : layout.getKafkaPort(nodes.indexOf(process)));
  }

  private static void checkPortsAreFree(LocalProcess process) {
    for (int port : process.getPorts().toArray()) {
      if (!Ports.isFree(port)) {
        throw new LauncherException(
            "port %d, which %s needs, is in use".formatted(port, process.getId()));
      }
    }
  }

  private static void killProcesses(List<LocalProcess> processes) {
    processes.forEach(LocalProcess::beginKill);
    processes.forEach(LocalProcess::waitForExit);
  }
}
