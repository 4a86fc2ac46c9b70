package io.chainlog.gatewayserver;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.node.client.ClientPort;
import io.chainlog.node.client.VerifierConnection;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.transport.security.RemoteCredentials;
import io.chainlog.transport.security.RevocationCheck;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The connection of one {@link RevocationCheck}. It is confined to one loop. */
final class RevocationWitness {
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final String nodeId;
  private final VerifierConnection connection;
  private @Nullable RevocationCheck check;
  private long progressNanos = System.nanoTime();

  RevocationWitness(ClientPort port, NodeLoop loop, NodeDescriptor node) {
    nodeId = node.identity().nodeId();
    connection =
        new VerifierConnection(
            port,
            loop,
            node,
            accepted -> check = new RevocationCheck(accepted::sendQuestion),
            verdict -> {
              progressNanos = System.nanoTime();
              if (check != null) {
                check.handleVerdict(verdict);
              }
            });
  }

  String getNodeId() {
    return nodeId;
  }

  boolean isResponsive() {
    return connection.isOpen() && System.nanoTime() - progressNanos < SILENCE_TIMEOUT_NANOS;
  }

  /** Continues the check, and returns whether the node has revoked an accepted token. */
  boolean checkTokens(RemoteCredentials credentials) {
    return check != null && check.checkTokens(credentials.listAcceptedTokens());
  }

  void closeConnection() {
    connection.closeConnection();
  }
}
