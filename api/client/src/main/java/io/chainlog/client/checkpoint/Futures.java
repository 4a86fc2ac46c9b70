package io.chainlog.client.checkpoint;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs many queries without exceeding a node's limits. */
final class Futures {
  private static final int MAX_CONCURRENCY = 64;

  private Futures() {}

  /**
   * Applies {@code operation} to each item, a group at a time, and returns the results in order.
   */
  static <T, R> CompletableFuture<List<R>> mapConcurrently(
      List<T> items, Function<T, CompletableFuture<R>> operation) {
    var results = new ArrayList<R>();
    CompletableFuture<Void> previousGroup = CompletableFuture.completedFuture(null);
    for (int index = 0; index < items.size(); index += MAX_CONCURRENCY) {
      List<T> group = items.subList(index, Math.min(items.size(), index + MAX_CONCURRENCY));
      previousGroup =
          previousGroup.thenCompose(
              unused -> {
                List<CompletableFuture<R>> futures = group.stream().map(operation).toList();
                return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                    .thenRun(() -> futures.forEach(future -> results.add(future.join())));
              });
    }
    return previousGroup.thenApply(unused -> results);
  }
}
