package io.chainlog.kafka.cluster;

import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.cluster.TopicDescriptor;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Decides whether a node without contact with the controllers may answer from its last table. */
public final class ChainConfirmation {
  private static final long CONFIRMATION_TIMEOUT_MS = 1000;
  private static final int MAX_CONFIRMED_LOG_COUNT = 16;

  private ChainConfirmation() {}

  /**
   * Returns whether this node's replicas pass the read barrier. They do while the controllers are
   * down, and not if the node is cut off and its chains have replaced it.
   */
  public static CompletableFuture<Boolean> confirmChains(ClusterAccess cluster, ClusterView view) {
    var queries = new ArrayList<CompletableFuture<LogRange>>();
    for (TopicDescriptor topic : view.getTopics()) {
      for (int index = 0; index < topic.logIds().size(); index++) {
        String address = view.findLocalSource(topic, index);
        if (address != null && queries.size() < MAX_CONFIRMED_LOG_COUNT) {
          queries.add(
              cluster
                  .getClient()
                  .getOffsetRangeFromMember(address, new LogName(topic.name(), index)));
        }
      }
    }
    return CompletableFuture.allOf(queries.toArray(CompletableFuture<?>[]::new))
        .handle((_, failure) -> failure == null && !queries.isEmpty())
        .completeOnTimeout(false, CONFIRMATION_TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }
}
