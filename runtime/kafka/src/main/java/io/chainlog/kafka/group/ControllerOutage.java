package io.chainlog.kafka.group;

import io.chainlog.kafka.cluster.ChainConfirmation;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.cluster.ClusterView;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Decides whether a node coordinates without the controllers. Confined to the gateway's loop. */
final class ControllerOutage {
  /** librdkafka's default session timeout, for which it defers a commit without a coordinator. */
  private static final long COMMIT_HOLD_NANOS = TimeUnit.SECONDS.toNanos(45);

  private final ClusterAccess cluster;
  private CompletableFuture<Void> lastCheck = CompletableFuture.allOf();

  /** Whether the last check found no controllers, and this node's chains unchanged. */
  private boolean areChainsConfirmed;

  private long contactNanos = System.nanoTime();

  ControllerOutage(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  /** Completes on the loop. Concurrent calls share one check. */
  CompletableFuture<Void> checkChains(ClusterView view) {
    if (view.isCurrent()) {
      contactNanos = System.nanoTime();
      areChainsConfirmed = false;
      return CompletableFuture.allOf();
    }
    if (lastCheck.isDone()) {
      lastCheck =
          ChainConfirmation.confirmChains(cluster, view)
              .thenAcceptAsync(isConfirmed -> areChainsConfirmed = isConfirmed, cluster.loop());
    }
    return lastCheck;
  }

  boolean mayCoordinate(ClusterView view) {
    return view.isCurrent() || areChainsConfirmed;
  }

  boolean mayHoldCommit(ClusterView view) {
    return !view.isCurrent() && System.nanoTime() - contactNanos < COMMIT_HOLD_NANOS;
  }
}
