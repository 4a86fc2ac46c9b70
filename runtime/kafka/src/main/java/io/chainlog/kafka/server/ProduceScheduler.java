package io.chainlog.kafka.server;

import io.chainlog.cluster.memory.FairQueue;
import io.chainlog.cluster.memory.MemoryPool;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.message.ProduceRequestData;

/**
 * Decides which connection's Produce request is converted next, while the memory for converted
 * batches is full. Light requests pass that limit, and the others take turns by their size after
 * decompression. Confined to the gateway's loop.
 */
public final class ProduceScheduler {
  /** A request is light if its connection's unfinished entries stay within this size. */
  public static final int MAX_LIGHT_BYTES = 64 << 10;

  /** The assumed size of a connection's first request that is not light: a common batch limit. */
  private static final int DEFAULT_REQUEST_BYTES = 1 << 20;

  /** A head takes this much from a sender that has yet to learn of its throttle. */
  private static final int MAX_OVERLAP_BYTES_WITH_QUOTA = 128 << 10;

  private final Executor loop;
  private final MemoryPool memory;
  private final ToLongFunction<ProduceRequestData> sizeEstimator;
  private final FairQueue<Account> waiting = new FairQueue<>();

  /** Light requests are charged to {@code memory} too, and must not keep it full. */
  private long freeLightBytes;

  private boolean isDispatching;

  /**
   * @param memory what converted batches are charged to
   * @param sizeEstimator returns the size of a request's entries, or of a part of them that exceeds
   *     {@link #MAX_LIGHT_BYTES}
   */
  public ProduceScheduler(
      Executor loop, MemoryPool memory, ToLongFunction<ProduceRequestData> sizeEstimator) {
    this.sizeEstimator = sizeEstimator;
    this.loop = loop;
    this.memory = memory;
    freeLightBytes = memory.getFreeBytes() / 4;
  }

  long estimateEntryBytes(ProduceRequestData request) {
    return sizeEstimator.applyAsLong(request);
  }

  /** {@code resumption} must queue a task on the loop that asks for the turn again. */
  Account openAccount(Runnable resumption) {
    return new Account(resumption);
  }

  /** A task for each turn, so that the request has taken its memory before the next one starts. */
  private void scheduleDispatch() {
    isDispatching = !waiting.isEmpty();
    if (isDispatching) {
      memory.runWhenAvailable(() -> loop.execute(this::dispatchTurn));
    }
  }

  private void dispatchTurn() {
    if (memory.hasCapacity()) {
      Account account = waiting.removeStream();
      account.hasTurn = true;
      account.resumption.run();
    }
    scheduleDispatch();
  }

  /** The Produce requests of one connection. */
  final class Account {
    private final Runnable resumption;
    private long unfinishedBytes;
    private long lastRequestBytes = DEFAULT_REQUEST_BYTES;
    private boolean hasTurn;
    private boolean isLight;
    private boolean hasQuota;

    private Account(Runnable resumption) {
      this.resumption = resumption;
    }

    /**
     * Returns whether the connection's next request may start. If not, the connection waits for its
     * resumption.
     */
    boolean requestTurn(String principal, LongSupplier requestSize) {
      if (hasTurn || (waiting.isEmpty() && memory.hasCapacity())) {
        hasTurn = false;
        return true;
      }
      long byteCount = requestSize.getAsLong();
      isLight = unfinishedBytes + byteCount <= MAX_LIGHT_BYTES && freeLightBytes > 0;
      if (!isLight) {
        waiting.addStream(
            this,
            principal,
            byteCount <= MAX_LIGHT_BYTES ? byteCount : Math.max(byteCount, lastRequestBytes));
        if (!isDispatching) {
          scheduleDispatch();
        }
      }
      return isLight;
    }

    /** Returns whether another request may start before the unfinished ones have ended. */
    boolean allowsOverlap() {
      return !hasQuota || unfinishedBytes < MAX_OVERLAP_BYTES_WITH_QUOTA;
    }

    boolean hasSmallBacklog() {
      return unfinishedBytes < DEFAULT_REQUEST_BYTES;
    }

    /** Records the size of the request that has started, and returns the action for its end. */
    Runnable recordRequest(long byteCount, boolean requestHasQuota) {
      hasQuota = requestHasQuota || (hasQuota && unfinishedBytes > 0);
      long lightBytes = isLight ? byteCount : 0;
      isLight = false;
      lastRequestBytes = byteCount;
      unfinishedBytes += byteCount;
      freeLightBytes -= lightBytes;
      return () -> {
        unfinishedBytes -= byteCount;
        freeLightBytes += lightBytes;
      };
    }
  }
}
