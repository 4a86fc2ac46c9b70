package io.chainlog.client.snapshot;

import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.ReadResult;
import java.util.concurrent.CompletableFuture;

/** The queries from which snapshots are read. */
public interface LogSource {
  CompletableFuture<ReadResult> read(LogName log, long fromOffset, int maxEntries);

  CompletableFuture<LogRange> getOffsetRange(LogName log);
}
