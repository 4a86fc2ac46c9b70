package io.chainlog.node.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the memory of large frames that one loop has received in part. A connection reads on only
 * while it holds a reservation for its whole frame, and reservations are granted in order.
 */
final class LargeFrameBudget {
  /** A smaller frame needs no reservation. */
  static final int MIN_FRAME_BYTES = 16 << 10;

  private static final long BUDGET_BYTES = 32 << 20;

  private final SequencedMap<RequestDecoder, Integer> waiters = new LinkedHashMap<>();
  private long reservedBytes;

  /** Calls {@link RequestDecoder#handleReservation} now, or when enough has been released. */
  void requestReservation(RequestDecoder decoder, int frameBytes) {
    waiters.put(decoder, frameBytes);
    grantReservations();
  }

  /** Cancels the request of {@code decoder}, and releases the bytes that it was granted. */
  void releaseReservation(RequestDecoder decoder, int grantedBytes) {
    waiters.remove(decoder);
    reservedBytes -= grantedBytes;
    grantReservations();
  }

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  private void grantReservations() {
    while (!waiters.isEmpty() && reservedBytes + waiters.firstEntry().getValue() <= BUDGET_BYTES) {
      Map.Entry<RequestDecoder, Integer> waiter = waiters.pollFirstEntry();
      reservedBytes += waiter.getValue();
      waiter.getKey().handleReservation(waiter.getValue());
    }
  }
}
