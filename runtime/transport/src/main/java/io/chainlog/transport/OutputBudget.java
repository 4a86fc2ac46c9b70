package io.chainlog.transport;

import io.chainlog.cluster.memory.MemoryPool;
import io.chainlog.platform.EventLoops;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the encoded responses that are not yet written to a socket. A response is charged when its
 * size is known, so a read that waits for an unavailable log holds nothing. While others wait for
 * space, connections that take no output are closed. One that makes progress never is. The HTTP and
 * Kafka ports each have one.
 */
public final class OutputBudget {
  /**
   * For how long a transfer in either direction may hold memory without progress while others wait.
   */
  static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** The same while none waits. Clients have abandoned their request by then. */
  static final long ABANDON_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

  private static final long SAMPLE_INTERVAL_MS = 1000;

  /** Output up to this size for each connection is bounded by the number of connections. */
  private static final int MAX_SMALL_OUTPUT_BYTES = 16 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(OutputBudget.class);

  private final MemoryPool pool;

  /** Whether {@link Account#requestSpace} has refused since the last check. */
  private final AtomicBoolean hasWaiters = new AtomicBoolean();

  /** Belongs to the channels' thread. */
  private final Set<Account> accounts = new HashSet<>();

  public OutputBudget(long limitBytes) {
    pool = new MemoryPool(limitBytes);
  }

  /** Returns what the accounts are charged to. */
  public MemoryPool getPool() {
    return pool;
  }

  public Account openAccount(Channel channel) {
    return openAccount(
        channel,
        () -> {
          LOGGER.warn(
              "Closing client {}, which does not read its response: limitBytes={}",
              channel.remoteAddress(),
              pool.getLimitBytes());
          var _ = channel.close();
        });
  }

  /** {@code closer} closes {@code channel} after a stall. */
  public Account openAccount(Channel channel, Runnable closer) {
    var account = new Account(channel, closer);
    accounts.add(account);
    var _ = channel.closeFuture().addListener(_ -> accounts.remove(account));
    return account;
  }

  /** Must run periodically on the channels' thread, because it also samples their progress. */
  public void closeStalledConnections(long nowNanos) {
    accounts.forEach(account -> account.sampleProgress(nowNanos));
    boolean isContended = hasWaiters.getAndSet(false) || pool.hasWaiters();
    List<Account> stalledAccounts =
        accounts.stream()
            .filter(account -> nowNanos - account.progressNanos >= STALL_TIMEOUT_NANOS)
            .sorted(Comparator.comparingLong(account -> account.progressNanos - nowNanos))
            .toList();
    for (Account account : stalledAccounts) {
      // The others remain, because a very slow link also looks stalled, and some must finish.
      if ((isContended && pool.getUsedBytes() > pool.getLimitBytes() / 2)
          || nowNanos - account.progressNanos >= ABANDON_TIMEOUT_NANOS) {
        account.closer.run();
      }
    }
  }

  /** The unwritten output of one connection. Its public methods are safe on any thread. */
  public final class Account {
    private final Channel channel;
    private final Runnable closer;
    private final AtomicLong chargedBytes = new AtomicLong();
    private final AtomicBoolean hasProgressed = new AtomicBoolean(true);
    private long sampledUnsentBytes;
    private long progressNanos;

    private Account(Channel channel, Runnable closer) {
      this.channel = channel;
      this.closer = closer;
    }

    /** Returns whether about {@code byteCount} bytes may be encoded now. */
    public boolean requestSpace(long byteCount) {
      return requestSpaceBelow(pool.getLimitBytes(), byteCount);
    }

    /** Like {@link #requestSpace}, with a higher limit, so that slow readers refuse no append. */
    public boolean requestAppendSpace(long byteCount) {
      return requestSpaceBelow(2 * pool.getLimitBytes(), byteCount);
    }

    private boolean requestSpaceBelow(long maxUsedBytes, long byteCount) {
      if (pool.getUsedBytes() < maxUsedBytes
          || chargedBytes.get() + byteCount <= MAX_SMALL_OUTPUT_BYTES) {
        return true;
      }
      hasWaiters.set(true);
      return false;
    }

    public void chargeBytes(long byteCount) {
      chargedBytes.addAndGet(byteCount);
      pool.addBytes(byteCount);
    }

    public void releaseBytes(long byteCount) {
      chargeBytes(-byteCount);
      hasProgressed.set(true);
    }

    private void sampleProgress(long nowNanos) {
      // As in IdleStateHandler: only the outbound buffer shows a partial write, also under TLS.
      ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
      long unsentBytes =
          buffer == null ? 0 : buffer.totalPendingWriteBytes() - buffer.currentProgress();
      if (hasProgressed.getAndSet(false)
          || unsentBytes == 0
          || unsentBytes != sampledUnsentBytes
          || EventLoops.hasSentDataWithin(channel, SAMPLE_INTERVAL_MS)) {
        progressNanos = nowNanos;
      }
      sampledUnsentBytes = unsentBytes;
    }
  }
}
