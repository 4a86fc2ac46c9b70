package io.chainlog.kafka.data;

import io.chainlog.client.LogEntry;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.server.Results;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads that outlive the fetch that started them. Those of archived offsets and late ones do so
 * that a slow or failed store or log delays no other partition. The others are ready when a
 * consumer that is behind sends its next fetch. Only the gateway's loop uses it.
 */
public final class RetainedReads {
  /** A result waits this long for its consumer's next fetch. */
  private static final int RETENTION_MS = 5000;

  /**
   * An accepted loss starts a new {@code epoch}, in which earlier results may be wrong. A higher
   * {@code compactedOffset} starts the retention of tombstones whose values they may have.
   */
  record Position(int logId, long epoch, long compactedOffset, long offset) {}

  /** The read has skipped the lost ends from its position to {@code fromOffset}. */
  record Read(long fromOffset, List<LogEntry> entries) {}

  private final ClusterAccess cluster;
  private final long maxReadCount;
  private final Map<Position, CompletableFuture<Read>> reads = new HashMap<>();

  /** The reads and their results hold at most {@code maxBytes}. */
  public RetainedReads(ClusterAccess cluster, long maxBytes) {
    this.cluster = cluster;
    this.maxReadCount = Math.max(1, maxBytes / Fetch.READ_BYTES);
  }

  /**
   * Returns the read at {@code position}, which it starts if necessary, or null if too many exist.
   */
  @Nullable CompletableFuture<Read> startRead(
      Position position, Supplier<CompletableFuture<Read>> reader) {
    if (!reads.containsKey(position) && reads.size() < maxReadCount) {
      CompletableFuture<Read> read = Results.callAsync(reader);
      reads.put(position, read);
      // The timer must not keep a result that was taken.
      var reference = new WeakReference<>(read);
      var _ =
          read.whenComplete(
              (_, _) -> {
                var _ =
                    cluster
                        .startTimer(RETENTION_MS)
                        .thenRun(() -> reads.remove(position, reference.get()));
              });
    }
    return reads.get(position);
  }

  /** Starts a read that no fetch needs yet. It leaves half of the memory to those that one does. */
  void readAhead(Position position, Supplier<CompletableFuture<Read>> reader) {
    if (reads.size() < maxReadCount / 2) {
      var _ = startRead(position, reader);
    }
  }

  @Nullable CompletableFuture<Read> findRead(Position position) {
    return reads.get(position);
  }

  /** Removes and returns the read at {@code position}. */
  @Nullable CompletableFuture<Read> takeRead(Position position) {
    return reads.remove(position);
  }
}
