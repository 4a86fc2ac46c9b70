package io.chainlog.server.warmup;

import static io.chainlog.server.warmup.WarmUpSecurity.CERTIFICATE_VALIDITY;

import io.chainlog.client.ClientOptions;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.gatewayserver.GatewayConfig;
import io.chainlog.gatewayserver.GatewayServer;
import io.chainlog.node.NodeServer;
import io.chainlog.node.runtime.NodeConfig;
import io.chainlog.node.runtime.NodeInstrumentation;
import io.chainlog.node.warmup.ScriptedController;
import io.chainlog.replication.node.NodeEnvironment;
import io.chainlog.storage.StorageOptions;
import io.chainlog.storage.io.StorageDirectory;
import io.chainlog.storage.memory.MemoryDirectory;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.security.CertificateRole;
import io.chainlog.transport.security.ClusterAuthority;
import io.chainlog.transport.security.Permissions;
import io.chainlog.transport.security.SecurityConfig;
import io.chainlog.transport.security.SecurityContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Nodes and a gateway in this process that keep their data in memory and listen on loopback. They
 * share no identity, key or state with the real node.
 */
final class WarmUpCluster implements AutoCloseable {

  /** The small cache makes a returning node copy what it missed. */
  private static final NodeInstrumentation IN_MEMORY =
      new NodeInstrumentation() {
        @Override
        public StorageDirectory wrapDirectory(StorageDirectory unused) {
          var directory = new MemoryDirectory();
          directory.setCapacityBytes(32 << 20);
          return directory;
        }

        @Override
        public StorageOptions getStorageOptions() {
          return new StorageOptions(1 << 20, 500, 16 << 10, 1024, 1 << 20, 4 << 20, 512 << 10);
        }
      };

  private final Path directory;
  private final boolean livenessConnections;
  private final @Nullable ClusterAuthority authority;
  private final SecurityConfig securityConfig;
  private final SecurityContext security;
  private final ScriptedController controller;
  private final List<NodeServer> servers = new ArrayList<>();
  private final List<String> clientAddresses = new ArrayList<>();
  private @Nullable GatewayServer gateway;

  WarmUpCluster(Path directory, boolean secure, boolean livenessConnections, TopicDescriptor topic)
      throws IOException {
    this.directory = directory;
    this.livenessConnections = livenessConnections;
    var warmUpSecurity = new WarmUpSecurity(directory, secure);
    authority = warmUpSecurity.getAuthority();
    securityConfig = warmUpSecurity.getMemberConfig();
    security = SecurityContext.loadContext(securityConfig);
    controller = new ScriptedController(security, List.of(topic));
  }

  ScriptedController getController() {
    return controller;
  }

  void startNode(String nodeId) throws IOException {
    ListenAddress clientAddress = controller.reserveAddress();
    var config =
        new NodeConfig(
            nodeId,
            directory.resolve(nodeId),
            List.of(controller.getAddress()),
            clientAddress,
            controller.reserveAddress(),
            /* httpAddress= */ null,
            /* host= */ "",
            /* rack= */ "",
            /* site= */ "",
            securityConfig,
            NodeConfig.DEFAULT_MAX_PAYLOAD_BYTES,
            /* clientThreadCount= */ 1,
            NodeEnvironment.DEFAULT_COPY_DEADLINE,
            NodeConfig.DEFAULT_ROUND_INTERVAL,
            NodeConfig.DEFAULT_FAILURE_TIMEOUT,
            /* oversubscribed= */ false,
            livenessConnections,
            /* kafka= */ null);
    servers.add(NodeServer.startServer(config, IN_MEMORY));
    clientAddresses.add(clientAddress.advertised().toString());
  }

  /** Returns its client address. */
  String startGateway() throws IOException {
    SecurityConfig gatewaySecurity = SecurityConfig.LOOPBACK_ONLY;
    if (authority != null) {
      Path gatewayDirectory = directory.resolve("gateway");
      authority.writeDirectory(
          gatewayDirectory, CertificateRole.GATEWAY, List.of("127.0.0.1"), CERTIFICATE_VALIDITY);
      gatewaySecurity = new SecurityConfig(gatewayDirectory, false);
    }
    var config =
        new GatewayConfig(
            "gateway",
            List.of(controller.getAddress()),
            controller.reserveAddress(),
            controller.reserveAddress(),
            /* httpAddress= */ null,
            /* kafka= */ null,
            /* site= */ "",
            gatewaySecurity,
            NodeConfig.DEFAULT_MAX_PAYLOAD_BYTES,
            /* clientThreadCount= */ 1,
            NodeConfig.DEFAULT_ROUND_INTERVAL,
            GatewayConfig.DEFAULT_COALESCING_RATE);
    gateway = GatewayServer.startServer(config, NodeInstrumentation.NONE);
    return config.clientAddress().advertised().toString();
  }

  ClientOptions createClientOptions() throws IOException {
    return createClientOptions(String.join(",", clientAddresses));
  }

  ClientOptions createClientOptions(String bootstrap) throws IOException {
    var options = ClientOptions.builder(bootstrap).setThreadCount(1);
    if (authority != null) {
      options
          .setTrustedCertificates(authority.getCaCertificateFile())
          .setCredential(
              authority.issueCredential(Permissions.UNRESTRICTED, CERTIFICATE_VALIDITY).token());
    }
    return options.build();
  }

  @Override
  public void close() {
    controller.rejectNodes("the warm-up has ended");
    if (gateway != null) {
      gateway.close();
    }
    servers.forEach(NodeServer::close);
    controller.close();
    security.close();
  }
}
