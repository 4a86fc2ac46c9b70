package io.chainlog.kafka.cluster;

import io.chainlog.client.ChainlogClient;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The gateway's access to the cluster.
 *
 * @param loop the thread of all of the gateway's sockets and state
 * @param clientSupplier supplies a client with the node's own credential, so every handler checks
 *     its caller's permissions first
 */
public record ClusterAccess(
    EventLoop loop,
    Supplier<ChainlogClient> clientSupplier,
    Supplier<CompletableFuture<ClusterView>> viewSupplier) {
  public ChainlogClient getClient() {
    return clientSupplier.get();
  }

  public CompletableFuture<ClusterView> getView() {
    return viewSupplier.get();
  }

  /** Returns a future that completes on the loop after {@code delayMs}. */
  public CompletableFuture<Boolean> startTimer(long delayMs) {
    var expiry = new CompletableFuture<Boolean>();
    var timer = loop.schedule(() -> expiry.complete(true), delayMs, TimeUnit.MILLISECONDS);
    var _ = expiry.whenComplete((_, _) -> timer.cancel(false));
    return expiry;
  }
}
