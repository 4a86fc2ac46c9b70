package io.chainlog.kafka.data;

import io.chainlog.client.ReadResult;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.kafka.server.Results;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The reads of archived offsets. They outlive the fetch that started them, so a slow or failed
 * store delays no other partition of a consumer. Only the gateway's loop uses it.
 */
public final class ArchiveFetches {
  /** A result waits this long for its consumer's next fetch. */
  private static final int RETENTION_MS = 5000;

  private record Position(int logId, long offset) {}

  private final ClusterAccess cluster;
  private final long maxReadCount;
  private final Map<Position, CompletableFuture<ReadResult>> reads = new HashMap<>();

  /** The reads and their results hold at most {@code maxBytes}. */
  public ArchiveFetches(ClusterAccess cluster, long maxBytes) {
    this.cluster = cluster;
    this.maxReadCount = Math.max(1, maxBytes / Fetch.READ_BYTES);
  }

  /**
   * Returns the read at {@code offset}, which it starts if necessary, or null if too many exist.
   */
  @Nullable CompletableFuture<ReadResult> startRead(
      int logId, long offset, Supplier<CompletableFuture<ReadResult>> reader) {
    var position = new Position(logId, offset);
    if (!reads.containsKey(position) && reads.size() < maxReadCount) {
      CompletableFuture<ReadResult> read = Results.callAsync(reader);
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

  /** Frees a read whose result a fetch has used. */
  void removeRead(int logId, long offset) {
    var _ = reads.remove(new Position(logId, offset));
  }
}
