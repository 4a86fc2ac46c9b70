package io.chainlog.http.server;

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
 * space, connections that take no output are closed. One that makes progress never is.
 */
public final class OutputBudget {
  static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final long SAMPLE_INTERVAL_MS = 1000;

  /** Output up to this size for each connection is bounded by the number of connections. */
  private static final int MAX_SMALL_OUTPUT_BYTES = 16 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(OutputBudget.class);

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicBoolean hasWaiters = new AtomicBoolean();

  /** Belongs to the channels' thread. */
  private final Set<Account> accounts = new HashSet<>();

  OutputBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  Account openAccount(Channel channel) {
    var account = new Account(channel);
    accounts.add(account);
    var _ = channel.closeFuture().addListener(_ -> accounts.remove(account));
    return account;
  }

  /** Must run periodically on the channels' thread, because it also samples their progress. */
  void closeStalledConnections(long nowNanos) {
    accounts.forEach(account -> account.sampleProgress(nowNanos));
    if (!hasWaiters.getAndSet(false)) {
      return;
    }
    List<Account> stalledAccounts =
        accounts.stream()
            .filter(account -> nowNanos - account.progressNanos >= STALL_TIMEOUT_NANOS)
            .sorted(Comparator.comparingLong(account -> account.progressNanos - nowNanos))
            .toList();
    for (Account account : stalledAccounts) {
      // The others remain, because a very slow link also looks stalled, and some must finish.
      if (usedBytes.get() > limitBytes / 2) {
        LOGGER.warn(
            "Closing HTTP client {}, which does not read its response: limitBytes={}",
            account.channel.remoteAddress(),
            limitBytes);
        var _ = account.channel.close();
      }
    }
  }

  /** The unwritten output of one connection. Its public methods are safe on any thread. */
  public final class Account {
    private final Channel channel;
    private final AtomicLong chargedBytes = new AtomicLong();
    private final AtomicBoolean hasProgressed = new AtomicBoolean(true);
    private long sampledUnsentBytes;
    private long progressNanos;

    private Account(Channel channel) {
      this.channel = channel;
    }

    /** Returns whether about {@code byteCount} bytes may be encoded now. */
    public boolean requestSpace(long byteCount) {
      return requestSpaceBelow(limitBytes, byteCount);
    }

    /** Like {@link #requestSpace}, with a higher limit, so that slow readers refuse no append. */
    public boolean requestAppendSpace(long byteCount) {
      return requestSpaceBelow(2 * limitBytes, byteCount);
    }

    private boolean requestSpaceBelow(long maxUsedBytes, long byteCount) {
      if (usedBytes.get() < maxUsedBytes
          || chargedBytes.get() + byteCount <= MAX_SMALL_OUTPUT_BYTES) {
        return true;
      }
      hasWaiters.set(true);
      return false;
    }

    public void chargeBytes(long byteCount) {
      chargedBytes.addAndGet(byteCount);
      usedBytes.addAndGet(byteCount);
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
