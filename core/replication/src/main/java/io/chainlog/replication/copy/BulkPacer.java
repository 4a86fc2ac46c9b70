package io.chainlog.replication.copy;

import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.Ticks;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Starts a node's copies and cold reads at a rate at which appends keep their latency. The rate
 * falls while the {@link CongestionEstimator} or a source reports congestion, but not below what
 * the copies need to meet their deadlines.
 */
public final class BulkPacer {
  /** The usual size of a transfer. Netty does not pool buffers for frames of about 1 MiB. */
  public static final int CHUNK_BYTES = 384 << 10;

  /** A disk read or a fetch that waits for the rate. */
  public interface Transfer {
    /** Returns the expected size of the transfer, or 0 if it is no longer needed. */
    long startTransfer();
  }

  /** The rate that remains for readers and small copies on a congested disk. */
  private static final double MIN_BYTES_PER_SECOND = 16e6;

  /** A source of a copy slows its own cold reads first, because redundancy is more urgent. */
  private static final double MAX_SOURCE_LOAD = 0.5;

  private static final int MAX_SHARED_STREAM_COUNT = 12;

  private final Scheduler scheduler;
  private final CongestionEstimator congestion;
  private final TransferRateLimiter limiter;
  private final ArrayDeque<Transfer> fetches = new ArrayDeque<>();
  private final ArrayDeque<Transfer> reads = new ArrayDeque<>();

  /** When a part of a copy's frame last arrived, by the node id of its source. */
  private final Map<String, Long> progressNanosBySourceId = new HashMap<>();

  private FetchWindow window = new FetchWindow();
  private int streamCount;
  private boolean timerPending;
  private boolean lastWasFetch;
  private boolean sourceCongested;
  private boolean servedCopy;

  /** The sum of the rates that the copies' deadlines require. */
  private long requiredBytesPerSecond;

  public BulkPacer(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.congestion = new CongestionEstimator(scheduler);
    this.limiter = new TransferRateLimiter(scheduler.getMonotonicNanos());
  }

  /** Starts {@code read} when the rate allows it, never inside this call. */
  public void submitRead(Transfer read) {
    reads.add(read);
    scheduleTransfers(0);
  }

  /** Records a finished transfer, and corrects the rate's account by its actual size. */
  public void recordTransfer(long expectedBytes, List<RecordBatch> batches) {
    congestion.recordTransfer();
    limiter.addBytes(RecordBatch.countBytes(batches) - expectedBytes);
  }

  public void recordSync(long durationNanos) {
    congestion.recordSync(durationNanos);
  }

  /** Records the time from a heartbeat to another member until its reply. */
  public void recordRoundTrip(long durationNanos) {
    congestion.recordRoundTrip(durationNanos);
  }

  public void handleTick() {
    congestion.handleTick();
    boolean yielding = servedCopy && streamCount == 0 && congestion.getLoad() > MAX_SOURCE_LOAD;
    // Waiting reads take every second turn.
    double requiredRate = (double) requiredBytesPerSecond * (reads.isEmpty() ? 1 : 2);
    limiter.adjustRate(
        isCongested() || sourceCongested || yielding, Math.max(MIN_BYTES_PER_SECOND, requiredRate));
    sourceCongested = false;
    servedCopy = false;
    if (!fetches.isEmpty()) {
      scheduleTransfers(0);
    }
  }

  /** Like {@link #submitRead}, but gets every second turn however many reads wait. */
  void submitFetch(Transfer fetch) {
    fetches.add(fetch);
    scheduleTransfers(0);
  }

  void addRequiredRate(long bytesPerSecond) {
    requiredBytesPerSecond += bytesPerSecond;
  }

  int getFetchBytes() {
    return window.getFetchBytes();
  }

  /** Returns for how long a source may hold a fetch back for its chain links. */
  int computeMaxFetchDelayMs() {
    return window.computeMaxDelayMs(requiredBytesPerSecond);
  }

  public void recordPartialFrame(String sourceId) {
    progressNanosBySourceId.put(sourceId, scheduler.getMonotonicNanos());
  }

  boolean isReceivingFrom(String sourceId, long maxAgeNanos) {
    Long progressNanos = progressNanosBySourceId.get(sourceId);
    return progressNanos != null && scheduler.getMonotonicNanos() - progressNanos < maxAgeNanos;
  }

  void recordFetch(long startNanos) {
    window.recordFetch(startNanos);
  }

  void recordFetchReply(long startNanos, long expectedBytes, PeerMessage.FetchReply reply) {
    recordTransfer(expectedBytes, reply.batches());
    if (reply.congested()) {
      recordSourceCongestion();
    }
    // Slow fetches that delay nothing else wait for busy processors, not in a queue of their own.
    window.setPathState(
        congestion.getBaselineRoundTripNanos(),
        Math.max((double) requiredBytesPerSecond, isCongested() ? 0 : 2 * MIN_BYTES_PER_SECOND));
    window.recordReply(
        startNanos, scheduler.getMonotonicNanos(), RecordBatch.countBytes(reply.batches()));
    if (reply.linkCongested()) {
      window.recordLinkCongestion();
    }
    scheduleTransfers(0);
  }

  void recordSourceCongestion() {
    sourceCongested = true;
  }

  void recordDiskUse() {
    congestion.recordTransfer();
  }

  void recordServedCopy() {
    congestion.recordTransfer();
    servedCopy = true;
  }

  boolean isCongested() {
    return congestion.getLoad() > 1;
  }

  /** Bounds the chunks in memory. A replica's first stream may use more of the limit. */
  boolean acquireStream(boolean firstOfReplica, int maxStreamCount) {
    if (streamCount >= maxStreamCount
        || (!firstOfReplica && streamCount >= MAX_SHARED_STREAM_COUNT)) {
      return false;
    }
    streamCount++;
    return true;
  }

  void releaseStream() {
    if (--streamCount == 0) {
      // The next copy may take another path.
      window = new FetchWindow();
    }
  }

  private void scheduleTransfers(long delayNanos) {
    if (!timerPending) {
      timerPending = true;
      scheduler.schedule(
          delayNanos,
          () -> {
            timerPending = false;
            startTransfers();
          });
    }
  }

  private void startTransfers() {
    while (!fetches.isEmpty() || !reads.isEmpty()) {
      long nowNanos = scheduler.getMonotonicNanos();
      boolean canFetch = !fetches.isEmpty() && window.hasCapacity(nowNanos);
      if (!canFetch && reads.isEmpty()) {
        // The next reply or tick continues.
        return;
      }
      long pauseNanos = congestion.computePauseNanos();
      long waitNanos =
          pauseNanos > 0 ? pauseNanos : Math.min(limiter.requestStart(nowNanos), Ticks.TICK_NANOS);
      if (waitNanos > 0) {
        scheduleTransfers(waitNanos);
        return;
      }
      lastWasFetch = reads.isEmpty() || (canFetch && !lastWasFetch);
      long expectedBytes = (lastWasFetch ? fetches : reads).remove().startTransfer();
      if (expectedBytes > 0) {
        limiter.recordStart(expectedBytes, nowNanos);
        congestion.recordTransfer();
      }
    }
  }
}
