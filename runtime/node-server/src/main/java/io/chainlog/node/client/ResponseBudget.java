package io.chainlog.node.client;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the responses that the clients of one loop have not read. A connection's own limit does
 * not bound their sum, so past the budget the connections with the most unsent bytes are closed.
 */
final class ResponseBudget {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResponseBudget.class);
  private static final long BUDGET_BYTES = 48 << 20;

  /** The budget is checked after this many bytes went to connections with a backlog. */
  private static final long CHECK_INTERVAL_BYTES = 4 << 20;

  private final Set<ClientChannel> backloggedClients = new HashSet<>();
  private long uncheckedBytes;

  void recordResponse(ClientChannel client, int byteCount) {
    if (client.getUnsentBytes() == 0) {
      return;
    }
    backloggedClients.add(client);
    uncheckedBytes += byteCount;
    if (uncheckedBytes >= CHECK_INTERVAL_BYTES) {
      uncheckedBytes = 0;
      enforceBudget();
    }
  }

  void removeClient(ClientChannel client) {
    backloggedClients.remove(client);
  }

  private void enforceBudget() {
    // Closing a connection would fail responses that the socket can still take.
    backloggedClients.forEach(client -> client.getChannel().flush());
    backloggedClients.removeIf(client -> client.getUnsentBytes() == 0);
    long totalBytes = backloggedClients.stream().mapToLong(ClientChannel::getUnsentBytes).sum();
    if (totalBytes <= BUDGET_BYTES) {
      return;
    }
    Comparator<ClientChannel> order = Comparator.comparingLong(ClientChannel::getUnsentBytes);
    for (ClientChannel client : backloggedClients.stream().sorted(order.reversed()).toList()) {
      if (totalBytes <= BUDGET_BYTES) {
        return;
      }
      totalBytes -= client.getUnsentBytes();
      LOGGER.warn(
          "Closing client {}, which does not read its responses: unsentBytes={}",
          client.getChannel().remoteAddress(),
          client.getUnsentBytes());
      var _ = client.getChannel().close();
    }
  }
}
