package io.chainlog.http.api;

import io.chainlog.client.AppendResult;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Collects the results of a batch without a future for each entry. Thread-safe. */
final class BatchResults {
  private final AppendResult[] results;
  private final CompletableFuture<List<AppendResult>> completion = new CompletableFuture<>();
  private int finishedCount;

  BatchResults(int entryCount) {
    results = new AppendResult[entryCount];
    if (entryCount == 0) {
      completion.complete(List.of());
    }
  }

  /** Must be called once for each index. */
  synchronized void setResult(int index, AppendResult result) {
    results[index] = result;
    if (++finishedCount == results.length) {
      completion.complete(Arrays.asList(results));
    }
  }

  synchronized @Nullable AppendResult findResult(int index) {
    return results[index];
  }

  CompletableFuture<List<AppendResult>> getCompletion() {
    return completion;
  }
}
