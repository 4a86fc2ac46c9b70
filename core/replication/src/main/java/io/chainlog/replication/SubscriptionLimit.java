package io.chainlog.replication;

import java.util.HashMap;
import java.util.Map;

/** Bounds the subscriptions of all logs of a node. One connection may have half of them. */
public final class SubscriptionLimit {
  private final long maxCount;
  private final Map<ClientConnection, Integer> countsByConnection = new HashMap<>();
  private int totalCount;

  public SubscriptionLimit(long maxCount) {
    this.maxCount = maxCount;
  }

  public boolean hasCapacity(ClientConnection connection) {
    return totalCount < maxCount && countsByConnection.getOrDefault(connection, 0) < maxCount / 2;
  }

  /** A negative {@code count} releases subscriptions. */
  public void addSubscriptions(ClientConnection connection, int count) {
    totalCount += count;
    countsByConnection.merge(connection, count, Integer::sum);
    countsByConnection.remove(connection, 0);
  }
}
