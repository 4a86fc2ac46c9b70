package io.chainlog.cluster.memory;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Grants reservations of memory in the order of their requests, on one thread. A reservation larger
 * than the limit is granted when there is no other.
 */
public final class ByteBudget {
  /** Has at most one request or reservation at a time. */
  public interface Requester {
    void handleReservation(int byteCount);
  }

  private final long limitBytes;
  private final SequencedMap<Requester, Integer> waiters = new LinkedHashMap<>();
  private long reservedBytes;

  public ByteBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Calls {@link Requester#handleReservation} now, or when enough has been released. */
  public void requestReservation(Requester requester, int byteCount) {
    waiters.put(requester, byteCount);
    grantReservations();
  }

  /** Cancels the request of {@code requester}, and releases the bytes that it was granted. */
  public void releaseReservation(Requester requester, int grantedBytes) {
    waiters.remove(requester);
    reservedBytes -= grantedBytes;
    grantReservations();
  }

  public boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  private void grantReservations() {
    while (!waiters.isEmpty()
        && (reservedBytes == 0 || reservedBytes + waiters.firstEntry().getValue() <= limitBytes)) {
      Map.Entry<Requester, Integer> waiter = waiters.pollFirstEntry();
      reservedBytes += waiter.getValue();
      waiter.getKey().handleReservation(waiter.getValue());
    }
  }
}
