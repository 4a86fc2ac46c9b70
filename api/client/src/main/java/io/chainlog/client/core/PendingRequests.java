package io.chainlog.client.core;

import io.netty.util.collection.IntObjectHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The handlers of one session's unanswered requests, by correlation id. */
final class PendingRequests {
  /** Denotes the connection itself, and never a request. */
  static final int CONNECTION_CORRELATION_ID = 0;

  private final IntObjectHashMap<ResponseHandler> handlers = new IntObjectHashMap<>(4);
  private int lastCorrelationId;
  private int longPollCount;

  boolean isEmpty() {
    return handlers.isEmpty();
  }

  boolean isResponseOwed() {
    return handlers.size() > longPollCount;
  }

  int getLastCorrelationId() {
    return lastCorrelationId;
  }

  /** Returns an unused correlation id. Without a handler, any response to it is ignored. */
  int allocateCorrelationId() {
    do {
      lastCorrelationId = lastCorrelationId == Integer.MAX_VALUE ? 1 : lastCorrelationId + 1;
    } while (findHandler(lastCorrelationId) != null);
    return lastCorrelationId;
  }

  /** Returns the correlation id of the handler's request. */
  int addHandler(ResponseHandler handler) {
    if (handler.isLongPoll()) {
      longPollCount++;
    }
    int correlationId = allocateCorrelationId();
    handlers.put(computeKey(correlationId), handler);
    return correlationId;
  }

  @Nullable ResponseHandler findHandler(int correlationId) {
    return handlers.get(computeKey(correlationId));
  }

  void removeHandler(int correlationId) {
    ResponseHandler handler = handlers.remove(computeKey(correlationId));
    if (handler != null && handler.isLongPoll()) {
      longPollCount--;
    }
  }

  List<ResponseHandler> removeAllHandlers() {
    List<ResponseHandler> removedHandlers = List.copyOf(handlers.values());
    handlers.clear();
    longPollCount = 0;
    return removedHandlers;
  }

  /** A bijection. The map probes linearly, and a removal among consecutive keys scans them all. */
  private static int computeKey(int correlationId) {
    return Integer.reverse(correlationId * 0x9E3779B9);
  }
}
