package io.chainlog.compaction;

import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.snapshot.LogSource;
import io.chainlog.protocol.LogRoute;
import java.util.concurrent.CompletableFuture;

/** A compactor's access to the cluster. The methods are those of the Java client. */
public interface CompactionClient extends LogSource {
  CompletableFuture<LogRoute> connectToHead(LogName log);

  CompletableFuture<LogRange> getOffsetRangeFromMember(String address, LogName log);

  CompletableFuture<Long> findOffsetByTime(LogName log, long timestampMs);

  CompletableFuture<Long> findOffsetBySize(LogName log, long byteCount);

  CompletableFuture<Long> appendGroup(LogName log, byte[] entries);

  CompletableFuture<String> sendAdminRequest(String json);

  /** Blocks until {@code future} has a result, and throws its failure without a wrapper. */
  <T> T awaitResult(CompletableFuture<T> future);
}
