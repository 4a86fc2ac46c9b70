package io.chainlog.node.client;

import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.transport.security.AuthenticationException;
import io.chainlog.transport.security.SecurityContext;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Closes the connections of one loop whose credential, log ids or stream states are no longer
 * valid.
 */
final class SessionChecker {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** One task checks this many connections, so that it delays no append noticeably. */
  private static final int CONNECTIONS_PER_TASK = 256;

  private static final long TASK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final ClientPort port;
  private final NodeLoop loop;

  /** The key generation in which each connection's token was last verified. */
  private final Map<ClientChannel, Integer> keyGenerations = new HashMap<>();

  private final ArrayDeque<ClientChannel> uncheckedClients = new ArrayDeque<>();

  SessionChecker(ClientPort port, NodeLoop loop) {
    this.port = port;
    this.loop = loop;
  }

  void startChecks() {
    loop.schedule(INTERVAL_NANOS, this::checkNextConnections);
  }

  void addClient(ClientChannel client) {
    keyGenerations.put(client, client.getSession().keyGeneration());
  }

  void removeClient(ClientChannel client) {
    keyGenerations.remove(client);
  }

  private void checkNextConnections() {
    if (uncheckedClients.isEmpty()) {
      uncheckedClients.addAll(keyGenerations.keySet());
    }
    for (int count = 0; count < CONNECTIONS_PER_TASK && !uncheckedClients.isEmpty(); count++) {
      checkConnection(uncheckedClients.remove());
    }
    loop.schedule(
        uncheckedClients.isEmpty() ? INTERVAL_NANOS : TASK_INTERVAL_NANOS,
        this::checkNextConnections);
  }

  private void checkConnection(ClientChannel client) {
    Integer verifiedGeneration = keyGenerations.get(client);
    if (verifiedGeneration == null) {
      return;
    }
    ClientSession session = client.getSession();
    if (session.topicGeneration() != port.topicGeneration().get()) {
      client.refuseConnection(ErrorCode.UNAVAILABLE, session.formatGenerationChange());
      return;
    }
    if (client.getDroppedAppends().hasOverflowed()) {
      client.refuseConnection(
          ErrorCode.OVERLOADED, "too many client ids of this connection have refused appends");
      return;
    }
    if (session.token().isEmpty()) {
      // The connection has presented a certificate, or security is off.
      return;
    }
    SecurityContext security = port.sockets().getSecurity();
    int keyGeneration = security.getKeyGeneration();
    try {
      if (keyGeneration != verifiedGeneration) {
        keyGenerations.put(client, keyGeneration);
        security.authenticateClient(session.token());
      }
      security.checkCredential(session.credential());
    } catch (AuthenticationException exception) {
      client.refuseConnection(exception.getErrorCode(), String.valueOf(exception.getMessage()));
    }
  }
}
