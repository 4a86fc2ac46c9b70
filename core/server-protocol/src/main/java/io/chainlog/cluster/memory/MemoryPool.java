package io.chainlog.cluster.memory;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts bytes against a limit. Work of a known size reserves it first. Other work starts while the
 * pool has capacity, and adds its bytes later. Waiters proceed in order, and a reservation larger
 * than the limit is granted when the pool is empty.
 *
 * <p>A pool that has waiters is confined to one thread. Any other is safe on all threads.
 */
public final class MemoryPool {
  /** Has at most one request or reservation at a time. */
  public interface Requester {
    void handleReservation(int byteCount);
  }

  private final long limitBytes;
  private final SequencedMap<Requester, Integer> waiters = new LinkedHashMap<>();
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryPool(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public long getFreeBytes() {
    return Math.max(0, limitBytes - usedBytes.get());
  }

  public boolean hasCapacity() {
    return usedBytes.get() < limitBytes;
  }

  public boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  /** Charges bytes regardless of the limit, or releases them if {@code byteCount} is negative. */
  public void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
    if (byteCount <= 0) {
      grantReservations();
    }
  }

  /** Runs {@code task} now, or when the pool has capacity. */
  public void runWhenAvailable(Runnable task) {
    requestReservation(_ -> task.run(), 0);
  }

  /** Calls {@link Requester#handleReservation} now, or when enough has been released. */
  public void requestReservation(Requester requester, int byteCount) {
    waiters.put(requester, byteCount);
    grantReservations();
  }

  /** Cancels the request of {@code requester}, and releases the bytes that it was granted. */
  public void releaseReservation(Requester requester, int grantedBytes) {
    waiters.remove(requester);
    addBytes(-grantedBytes);
  }

  private void grantReservations() {
    while (hasWaiters()
        && (usedBytes.get() == 0
            || Math.max(1, waiters.firstEntry().getValue()) <= getFreeBytes())) {
      Map.Entry<Requester, Integer> waiter = waiters.pollFirstEntry();
      usedBytes.addAndGet(waiter.getValue());
      waiter.getKey().handleReservation(waiter.getValue());
    }
  }
}
