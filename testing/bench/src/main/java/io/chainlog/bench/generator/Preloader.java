package io.chainlog.bench.generator;

import io.chainlog.bench.history.AppendHistory;
import io.chainlog.bench.traffic.EntryIds;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Stores one worker's part of {@code preload_bytes} through pipelined clients. */
final class Preloader {
  private static final int WINDOW_BYTES = 2 << 20;

  private final WorkerContext context;
  private final AppendSender sender;
  private final AppendHistory appends;
  private final Map<LoadClient, Long> entryCounts = new LinkedHashMap<>();
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private final int window;

  Preloader(WorkerContext context, AppendSender sender, AppendHistory appends) {
    this.context = context;
    this.sender = sender;
    this.appends = appends;
    this.window =
        Math.clamp(
            WINDOW_BYTES / context.getWorkload().preload().entryBytes(),
            1,
            AppendSender.CLIENT_WINDOW);
  }

  CompletableFuture<?> preloadLogs() {
    int clientNumber = 0;
    for (int log :
        context.plan().getShard().listOwnedLogs(context.getWorkload().cluster().logs())) {
      long entryCount = context.getWorkload().preload().getEntryCount(log);
      int clientCount =
          (int) Math.min(EntryIds.PRELOAD_CLIENTS_PER_LOG, Math.ceilDiv(entryCount, 100_000));
      for (int slot = 0; slot < clientCount; slot++) {
        if (clientNumber++ % context.workerCount() == context.workerIndex()) {
          int index = EntryIds.FIRST_PRELOAD_CLIENT + log * EntryIds.PRELOAD_CLIENTS_PER_LOG + slot;
          entryCounts.put(
              sender.createClient(index, new int[] {log}, /* idCount= */ 1),
              Math.ceilDiv(entryCount - slot, clientCount));
        }
      }
    }
    if (entryCounts.isEmpty()) {
      completion.complete(true);
    }
    sender.setResultListener(this::fillWindow);
    entryCounts.keySet().forEach(this::fillWindow);
    return completion;
  }

  private void fillWindow(LoadClient client) {
    long entryCount = entryCounts.getOrDefault(client, 0L);
    while (client.submittedCount < entryCount && client.getOutstandingCount() < window) {
      sender.submitAppend(client, client.logs[0], AppendHistory.UNTIMED);
    }
    if (sender.getOutstandingCount() > 0) {
      return;
    }
    if (IntStream.range(0, appends.size()).allMatch(appends::isAcknowledged)) {
      completion.complete(true);
    } else {
      completion.completeExceptionally(
          new IllegalStateException("an append of preload_bytes was not acknowledged"));
    }
  }
}
