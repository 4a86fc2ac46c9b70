package io.chainlog.node;

import static org.awaitility.Awaitility.await;

import io.chainlog.cluster.ReplicaReport;
import io.chainlog.node.runtime.NodeConfig;
import io.chainlog.node.runtime.NodeInstrumentation;
import io.chainlog.replication.node.NodeEnvironment;
import io.chainlog.transport.security.SecurityConfig;
import io.chainlog.transport.security.SecurityContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Nodes in this process, on real sockets and files, under a {@link TestController}. */
final class TestCluster implements AutoCloseable {
  static final String NODE_WITHOUT_LIVENESS = "no-liveness";
  static final int MAX_PAYLOAD_BYTES = 1 << 20;

  final TestController controller;
  final SecurityContext security;
  final Map<String, NodeServer> servers = new LinkedHashMap<>();
  final Map<String, NodeConfig> configs = new LinkedHashMap<>();
  private final Path directory;
  private final NodeInstrumentation instrumentation;

  /** Returns when a chain of {@code nodeIds}, head first, is active. */
  TestCluster(Path directory, SecurityConfig securityConfig, String... nodeIds) throws IOException {
    this(directory, securityConfig, NodeInstrumentation.NONE, nodeIds);
  }

  TestCluster(
      Path directory,
      SecurityConfig securityConfig,
      NodeInstrumentation instrumentation,
      String... nodeIds)
      throws IOException {
    this.directory = directory;
    this.instrumentation = instrumentation;
    security = SecurityContext.loadContext(securityConfig);
    controller = new TestController(security);
    for (String nodeId : nodeIds) {
      startNode(nodeId, MAX_PAYLOAD_BYTES);
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> controller.getPolls().size() == nodeIds.length);
    controller.publishChain(List.of(nodeIds));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> List.of(nodeIds).stream().allMatch(this::isActive));
  }

  /** Returns a connection that has not sent {@code Hello}. */
  SocketTestClient openConnection(String nodeId) throws IOException {
    return new SocketTestClient(configs.get(nodeId).clientAddress().bind().port(), security);
  }

  SocketTestClient connectClient(String nodeId, String credential) throws IOException {
    SocketTestClient client = openConnection(nodeId);
    client.completeHandshake(credential);
    return client;
  }

  @Override
  public void close() {
    // Without a controller, a node would wait for a handover until its timeout.
    controller.rejectNodes("the test has ended");
    servers.values().forEach(NodeServer::close);
    controller.close();
    security.close();
  }

  /** Restarts the only member of the chain. */
  void restartNode(String nodeId, int maxPayloadBytes) throws IOException {
    var oldNode = controller.getPolls().get(nodeId).node();
    servers.get(nodeId).close();
    startNode(nodeId, maxPayloadBytes);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !controller.getPolls().get(nodeId).node().equals(oldNode));
    controller.publishChain(List.of(nodeId));
    await().atMost(Duration.ofMinutes(1)).until(() -> isActive(nodeId));
  }

  /** A node uses this directory, if it exists, instead of the cluster's. */
  static Path getSecurityDirectory(Path directory, String nodeId) {
    return directory.resolve(nodeId + "-security");
  }

  private void startNode(String nodeId, int maxPayloadBytes) throws IOException {
    Path securityDirectory = getSecurityDirectory(directory, nodeId);
    var config =
        new NodeConfig(
            nodeId,
            directory.resolve(nodeId),
            List.of(controller.getAddress()),
            controller.reserveAddress(),
            controller.reserveAddress(),
            controller.reserveAddress(),
            "",
            "",
            "",
            Files.exists(securityDirectory)
                ? new SecurityConfig(securityDirectory, false)
                : security.getConfig(),
            maxPayloadBytes,
            1,
            NodeEnvironment.DEFAULT_COPY_DEADLINE,
            NodeConfig.DEFAULT_ROUND_INTERVAL,
            NodeConfig.DEFAULT_FAILURE_TIMEOUT,
            /* oversubscribed= */ false,
            /* livenessConnections= */ !nodeId.equals(NODE_WITHOUT_LIVENESS),
            /* kafka= */ null);
    configs.put(nodeId, config);
    servers.put(nodeId, NodeServer.startServer(config, instrumentation));
  }

  private boolean isActive(String nodeId) {
    List<ReplicaReport> reports = controller.getPolls().get(nodeId).replicas();
    return reports.stream().filter(report -> report.status() == ReplicaReport.Status.ACTIVE).count()
        == 2;
  }
}
