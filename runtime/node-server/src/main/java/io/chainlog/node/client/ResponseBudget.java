package io.chainlog.node.client;

import io.chainlog.cluster.memory.MemoryPool;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the responses that the clients of one loop have not read. A connection's own limit does
 * not bound their sum, so past the budget the connections with the most unsent bytes are closed.
 * Unlike an HTTP or Kafka response, an acknowledgement cannot wait for memory until a stall shows.
 * The loops share a limit too, above which each may keep only an equal share of it.
 */
final class ResponseBudget {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResponseBudget.class);
  private static final long BUDGET_BYTES = 48 << 20;

  /** The budget is checked after this many bytes went to connections with a backlog. */
  private static final long CHECK_INTERVAL_BYTES = 4 << 20;

  private final Set<ClientChannel> backloggedClients = new HashSet<>();
  private final MemoryPool nodePool;
  private final long shareBytes;
  private long uncheckedBytes;

  /** This loop's part of {@code nodePool}, as of its last check. */
  private long loopBytes;

  /** All {@code loopCount} loops pass the same {@code nodePool}. */
  ResponseBudget(MemoryPool nodePool, int loopCount) {
    this.nodePool = nodePool;
    this.shareBytes = nodePool.getLimitBytes() / loopCount;
  }

  void recordResponse(ClientChannel client, int byteCount) {
    if (client.getUnsentBytes() == 0) {
      return;
    }
    backloggedClients.add(client);
    uncheckedBytes += byteCount;
    if (uncheckedBytes >= Math.min(CHECK_INTERVAL_BYTES, shareBytes / 4)) {
      uncheckedBytes = 0;
      enforceBudget();
    }
  }

  void removeClient(ClientChannel client) {
    backloggedClients.remove(client);
  }

  private boolean isExceeded() {
    return loopBytes > BUDGET_BYTES || (loopBytes > shareBytes && !nodePool.hasCapacity());
  }

  private void setLoopBytes(long byteCount) {
    nodePool.addBytes(byteCount - loopBytes);
    loopBytes = byteCount;
  }

  /** Also runs periodically, so that the other loops see a backlog that has drained. */
  void enforceBudget() {
    // Closing a connection would fail responses that the socket can still take.
    backloggedClients.forEach(client -> client.getChannel().flush());
    backloggedClients.removeIf(client -> client.getUnsentBytes() == 0);
    setLoopBytes(backloggedClients.stream().mapToLong(ClientChannel::getUnsentBytes).sum());
    if (!isExceeded()) {
      return;
    }
    Comparator<ClientChannel> order = Comparator.comparingLong(ClientChannel::getUnsentBytes);
    for (ClientChannel client : backloggedClients.stream().sorted(order.reversed()).toList()) {
      if (!isExceeded()) {
        return;
      }
      setLoopBytes(loopBytes - client.getUnsentBytes());
      LOGGER.warn(
          "Closing client {}, which does not read its responses: unsentBytes={}",
          client.getChannel().remoteAddress(),
          client.getUnsentBytes());
      var _ = client.getChannel().close();
    }
  }
}
