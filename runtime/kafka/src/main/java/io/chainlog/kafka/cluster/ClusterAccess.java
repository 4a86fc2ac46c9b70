package io.chainlog.kafka.cluster;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogRange;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;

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
  /** A log that cannot answer must not delay the others until the native client's timeout. */
  public static final int RANGE_TIMEOUT_MS = 1000;

  public ChainlogClient getClient() {
    return clientSupplier.get();
  }

  public CompletableFuture<ClusterView> getView() {
    return viewSupplier.get();
  }

  /**
   * Returns a view with every change that committed before this call. A view that {@linkplain
   * ClusterView#isCurrent is current} can be seconds old if the node has just been cut off.
   */
  public CompletableFuture<ClusterView> fetchConfirmedView() {
    return getView()
        .thenCompose(view -> getClient().confirmControllerContact(view.getLocalAddress()))
        .thenCompose(_ -> getView());
  }

  /**
   * Returns the result of {@code query}, or a retryable failure after {@link #RANGE_TIMEOUT_MS}.
   */
  public CompletableFuture<LogRange> applyRangeTimeout(CompletableFuture<LogRange> query) {
    CompletableFuture<Boolean> timeout = startTimer(RANGE_TIMEOUT_MS);
    var _ = query.whenComplete((_, _) -> timeout.complete(false));
    return timeout.thenCompose(
        _ ->
            query.isDone()
                ? query
                : CompletableFuture.failedFuture(Errors.NOT_LEADER_OR_FOLLOWER.exception()));
  }

  /** Returns a future that completes on the loop after {@code delayMs}. */
  public CompletableFuture<Boolean> startTimer(long delayMs) {
    var expiry = new CompletableFuture<Boolean>();
    var timer = loop.schedule(() -> expiry.complete(true), delayMs, TimeUnit.MILLISECONDS);
    var _ = expiry.whenComplete((_, _) -> timer.cancel(false));
    return expiry;
  }
}
