package io.chainlog.client.core;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Lets concurrent callers share queries. A caller never joins one that is in flight, so its answer
 * reflects everything that preceded its call.
 */
final class QueryCoalescer<K, V> {
  /** Bounds what an unanswered query adds to the timeout of the next one's callers. */
  private static final long MAX_DELAY_NANOS = 250_000_000;

  private final CoreContext context;
  private final Function<K, CompletableFuture<V>> queryFactory;

  /** The callers that have come since a key's last query started. */
  private final Map<K, Round<V>> nextRounds = new HashMap<>();

  private static final class Round<V> {
    final CompletableFuture<V> result = new CompletableFuture<>();
    boolean hasCaller;
  }

  QueryCoalescer(CoreContext context, Function<K, CompletableFuture<V>> queryFactory) {
    this.context = context;
    this.queryFactory = queryFactory;
  }

  CompletableFuture<V> joinNextQuery(K key) {
    Round<V> round = nextRounds.get(key);
    if (round == null) {
      round = new Round<>();
      startQuery(key, round);
    }
    round.hasCaller = true;
    return round.result.copy();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  private void startQuery(K key, Round<V> round) {
    var nextRound = new Round<V>();
    nextRounds.put(key, nextRound);
    Runnable startNextQuery =
        () -> {
          if (nextRounds.remove(key, nextRound) && nextRound.hasCaller) {
            startQuery(key, nextRound);
          }
        };
    context.scheduler.schedule(MAX_DELAY_NANOS, startNextQuery);
    queryFactory
        .apply(key)
        .whenComplete(
            (value, failure) -> {
              if (failure == null) {
                round.result.complete(value);
              } else {
                round.result.completeExceptionally(failure);
              }
              startNextQuery.run();
            });
  }
}
