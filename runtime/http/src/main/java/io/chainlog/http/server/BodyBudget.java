package io.chainlog.http.server;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds the request bodies that handlers hold on the heap. Thread-safe.
 *
 * <p>A destination never holds more than remains free, so appends that wait for an unavailable log
 * take at most half of the remaining space. The requests of one destination proceed in order. Large
 * bodies leave an eighth for small ones, and all destinations that have lately stalled share the
 * space of one large body.
 */
final class BodyBudget {
  /** Bodies below this fraction of the limit are bounded by the number of requests instead. */
  private static final int UNCHARGED_DIVISOR = 1024;

  private static final int MAX_SMALL_BODY_BYTES = 128 << 10;

  /** A healthy log answers an append within this time. */
  static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long STALL_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Small bodies do not queue behind large ones, because a destination can be a whole topic. */
  private record Share(String destination, boolean isSmall) {}

  private final long limitBytes;
  private final Map<Share, Long> bytesByShare = new HashMap<>();
  private final Set<Reservation> waiters = new LinkedHashSet<>();
  private final Set<Reservation> holders = new LinkedHashSet<>();
  private final Map<String, Long> stallNanosByDestination = new HashMap<>();
  private final LongSupplier nanoClock;
  private long reservedBytes;

  BodyBudget(long limitBytes) {
    this(limitBytes, System::nanoTime);
  }

  BodyBudget(long limitBytes, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.limitBytes = limitBytes;
  }

  /** Runs {@code grantHandler} now or after a release. The handler must not call this budget. */
  synchronized Reservation requestReservation(
      String destination, int byteCount, Runnable grantHandler) {
    var share = new Share(destination, byteCount <= MAX_SMALL_BODY_BYTES);
    var reservation =
        new Reservation(share, Math.min(byteCount, getMaxChargeBytes()), grantHandler);
    if (byteCount <= limitBytes / UNCHARGED_DIVISOR) {
      grantHandler.run();
    } else {
      waiters.add(reservation);
      grantReservations();
    }
    return reservation;
  }

  private long getMaxChargeBytes() {
    return limitBytes * 3 / 8;
  }

  private boolean exceedsStalledBytes(Reservation waiter) {
    return waiter.hasStalledLately()
        && waiter.byteCount
                + holders.stream()
                    .filter(Reservation::hasStalledLately)
                    .mapToLong(holder -> holder.byteCount)
                    .sum()
            > getMaxChargeBytes();
  }

  private void grantReservations() {
    long nowNanos = nanoClock.getAsLong();
    stallNanosByDestination.values().removeIf(nanos -> nowNanos - nanos > STALL_EXPIRY_NANOS);
    var blockedShares = new HashSet<Share>();
    for (Reservation waiter : List.copyOf(waiters)) {
      long heldBytes = bytesByShare.getOrDefault(waiter.share, 0L);
      long minFreeBytes =
          Math.max(
              waiter.share.isSmall ? 0 : limitBytes / 8,
              heldBytes == 0 ? 0 : heldBytes + waiter.byteCount);
      if (blockedShares.contains(waiter.share)
          || exceedsStalledBytes(waiter)
          || limitBytes - reservedBytes - waiter.byteCount < minFreeBytes) {
        blockedShares.add(waiter.share);
      } else {
        waiters.remove(waiter);
        holders.add(waiter);
        waiter.grantNanos = nanoClock.getAsLong();
        addBytes(waiter.share, waiter.byteCount);
        waiter.grantHandler.run();
      }
    }
  }

  private void addBytes(Share share, long byteCount) {
    reservedBytes += byteCount;
    bytesByShare.merge(share, byteCount, Long::sum);
    bytesByShare.remove(share, 0L);
  }

  /** The memory of one body. */
  final class Reservation {
    private final Share share;
    private final long byteCount;
    private final Runnable grantHandler;
    private long grantNanos;

    private Reservation(Share share, long byteCount, Runnable grantHandler) {
      this.share = share;
      this.byteCount = byteCount;
      this.grantHandler = grantHandler;
    }

    boolean isWaiting() {
      synchronized (BodyBudget.this) {
        return waiters.contains(this);
      }
    }

    /** Returns whether an earlier request of this destination has long been without an answer. */
    boolean isDestinationStalled() {
      synchronized (BodyBudget.this) {
        long nowNanos = nanoClock.getAsLong();
        return (isWaiting() && exceedsStalledBytes(this))
            || holders.stream()
                .takeWhile(holder -> nowNanos - holder.grantNanos >= STALL_NANOS)
                .anyMatch(holder -> holder.share.equals(share));
      }
    }

    private boolean hasStalledLately() {
      return stallNanosByDestination.containsKey(share.destination);
    }

    /** Returns whether it was still waiting, in which case its handler never runs. */
    boolean cancelWait() {
      synchronized (BodyBudget.this) {
        boolean wasWaiting = isWaiting();
        if (wasWaiting) {
          releaseBytes();
        }
        return wasWaiting;
      }
    }

    /** Releases the bytes, or cancels the wait for them. */
    void releaseBytes() {
      synchronized (BodyBudget.this) {
        if (holders.remove(this)) {
          long nowNanos = nanoClock.getAsLong();
          if (nowNanos - grantNanos >= STALL_NANOS) {
            stallNanosByDestination.put(share.destination, nowNanos);
          } else {
            stallNanosByDestination.remove(share.destination);
          }
          addBytes(share, -byteCount);
        } else if (!waiters.remove(this)) {
          return;
        }
        grantReservations();
      }
    }
  }
}
