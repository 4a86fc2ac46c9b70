package io.chainlog.controllerserver;

import io.chainlog.cluster.admin.AdminRequest;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Builds and encodes one cluster status at a time, because each can take megabytes. Equal requests
 * share the next one; the one in progress may predate a requester's own change. Thread-safe.
 */
final class StatusQueue<T> {
  static final int MAX_DISTINCT_REQUESTS = 16;

  private final Function<AdminRequest.GetStatus, CompletableFuture<T>> builder;
  private final SequencedMap<AdminRequest.GetStatus, CompletableFuture<T>> waiting =
      new LinkedHashMap<>();
  private boolean isBuilding;

  StatusQueue(Function<AdminRequest.GetStatus, CompletableFuture<T>> builder) {
    this.builder = builder;
  }

  /** Returns the future result, or empty if the queue is full. */
  synchronized Optional<CompletableFuture<T>> submitRequest(AdminRequest.GetStatus request) {
    if (waiting.size() == MAX_DISTINCT_REQUESTS && !waiting.containsKey(request)) {
      return Optional.empty();
    }
    CompletableFuture<T> result = waiting.computeIfAbsent(request, _ -> new CompletableFuture<>());
    if (!isBuilding) {
      startNextBuild();
    }
    return Optional.of(result);
  }

  private synchronized void startNextBuild() {
    var next = waiting.pollFirstEntry();
    isBuilding = next != null;
    if (next != null) {
      var _ =
          builder
              .apply(next.getKey())
              .whenComplete(
                  (result, failure) -> {
                    startNextBuild();
                    var _ =
                        failure == null
                            ? next.getValue().complete(result)
                            : next.getValue().completeExceptionally(failure);
                  });
    }
  }
}
