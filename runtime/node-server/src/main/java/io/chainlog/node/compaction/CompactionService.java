package io.chainlog.node.compaction;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.ReadResult;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.memory.MemoryBudget;
import io.chainlog.compaction.CompactionClient;
import io.chainlog.compaction.CompactionResources;
import io.chainlog.compaction.LogCompactor;
import io.chainlog.http.monitoring.MetricSet;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.Request;
import io.chainlog.replication.node.NodeCore;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts the logs that this node heads, one at a time on a thread of its own. Being head only
 * divides the work; see {@link LogCompactor}.
 */
public final class CompactionService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompactionService.class);
  private static final Duration INTERVAL = Duration.ofSeconds(3);
  private static final int MAX_BACKOFF_DOUBLINGS = 3;

  /** The pages of a failed snapshot take space until one succeeds. */
  private static final int MAX_DOUBLINGS_AFTER_APPENDS = 9;

  /** A log of a compacted topic. */
  public record HeadedLog(TopicDescriptor topic, int index) {
    int getLogId() {
      return topic.logIds().get(index);
    }
  }

  /** An unavailable log must not delay the others by a timeout in every round. */
  private record Backoff(int failureCount, long retryRound) {}

  private final Supplier<ChainlogClient> clientSupplier;
  private final Supplier<CompletableFuture<List<HeadedLog>>> headedLogFinder;
  private final CompactionResources resources;
  private final Map<Integer, Backoff> backoffsByLogId = new ConcurrentHashMap<>();
  private final Thread thread =
      Thread.ofPlatform().name("log-compactor").daemon().unstarted(this::compactUntilClosed);
  private long round;

  public CompactionService(
      Supplier<ChainlogClient> clientSupplier,
      Supplier<CompletableFuture<List<HeadedLog>>> headedLogFinder,
      int maxPayloadBytes) {
    this.clientSupplier = clientSupplier;
    this.headedLogFinder = headedLogFinder;
    resources =
        new CompactionResources(
            maxPayloadBytes,
            MemoryBudget.getProcessBudget().getCompactionKeyBytes(),
            new SecureRandom()::nextLong);
  }

  /** Runs on the core thread. */
  public static List<HeadedLog> findHeadedLogs(NodeCore core) {
    var logs = new ArrayList<HeadedLog>();
    for (TopicDescriptor topic : core.getTable().getTopics()) {
      int logCount = topic.config().isCompacted() ? topic.logIds().size() : 0;
      for (int index = 0; index < logCount; index++) {
        if (core.isActingOrIdleHead(topic.logIds().get(index))) {
          logs.add(new HeadedLog(topic, index));
        }
      }
    }
    return logs;
  }

  public void startService() {
    thread.start();
  }

  public void addMetrics(MetricSet metrics) {
    metrics.addGauge(
        "compaction_failed_logs",
        "Logs of compacted topics that this node heads and failed to compact.",
        backoffsByLogId.size());
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void compactUntilClosed() {
    try {
      for (; ; round++) {
        Thread.sleep(INTERVAL);
        try {
          compactLogs(ChainlogException.awaitResult(headedLogFinder.get()));
        } catch (ChainlogException e) {
          LOGGER.debug("Compaction waits for the controllers: {}", e.getMessage());
        }
      }
    } catch (InterruptedException | CancellationException _) {
      // The node is stopping.
    }
  }

  private void compactLogs(List<HeadedLog> logs) {
    backoffsByLogId.keySet().retainAll(logs.stream().map(HeadedLog::getLogId).toList());
    if (logs.isEmpty()) {
      return;
    }
    var hasAppended = new AtomicBoolean();
    var compactor = new LogCompactor(new BlockingClient(clientSupplier, hasAppended), resources);
    AdminResponse.Revision base = compactor.fetchRevision();
    for (HeadedLog log : logs) {
      Backoff backoff = backoffsByLogId.getOrDefault(log.getLogId(), new Backoff(0, 0));
      if (round >= backoff.retryRound() && !thread.isInterrupted()) {
        hasAppended.set(false);
        if (tryStep(compactor, log, base)) {
          backoffsByLogId.remove(log.getLogId());
        } else {
          int maxDoublings =
              hasAppended.get() ? MAX_DOUBLINGS_AFTER_APPENDS : MAX_BACKOFF_DOUBLINGS;
          long delay = 1L << Math.min(backoff.failureCount(), maxDoublings);
          backoffsByLogId.put(
              log.getLogId(), new Backoff(backoff.failureCount() + 1, round + delay));
        }
      }
    }
  }

  private static boolean tryStep(
      LogCompactor compactor, HeadedLog log, AdminResponse.Revision base) {
    var name = new LogName(log.topic().name(), log.index());
    try {
      switch (compactor.runStep(log.topic(), log.index(), base)) {
        case SNAPSHOT -> LOGGER.info("Wrote a snapshot of log {}", name);
        case RECOVERED_SNAPSHOT ->
            LOGGER.warn("Wrote a snapshot of log {} without the entries of an accepted loss", name);
        case NOTHING, TRIM -> {}
      }
      return true;
    } catch (RuntimeException e) {
      LOGGER.warn("Cannot compact log {}: {}", name, e.getMessage());
      return false;
    }
  }

  /** The node replaces its client when its credential changes, also during a compaction. */
  private record BlockingClient(Supplier<ChainlogClient> supplier, AtomicBoolean hasAppended)
      implements CompactionClient {
    @Override
    public CompletableFuture<ReadResult> read(LogName log, long fromOffset, int maxEntries) {
      return supplier.get().read(log, fromOffset, maxEntries);
    }

    @Override
    public CompletableFuture<LogRange> getOffsetRange(LogName log) {
      return supplier.get().getOffsetRange(log);
    }

    @Override
    public CompletableFuture<LogRoute> connectToHead(LogName log) {
      return supplier.get().connectToHead(log);
    }

    @Override
    public CompletableFuture<LogRange> getOffsetRangeFromMember(String address, LogName log) {
      return supplier.get().getOffsetRangeFromMember(address, log);
    }

    @Override
    public CompletableFuture<Long> findOffsetByTime(LogName log, long timestampMs) {
      return supplier.get().findOffsetByTime(log, timestampMs);
    }

    @Override
    public CompletableFuture<Long> findOffsetBySize(LogName log, long byteCount) {
      return supplier.get().findOffsetBySize(log, byteCount);
    }

    @Override
    public CompletableFuture<Long> appendGroup(LogName log, byte[] entries) {
      hasAppended.set(true);
      return supplier.get().appendGroup(log, Request.NO_REQUEST_ID, entries);
    }

    @Override
    public CompletableFuture<String> sendAdminRequest(String json) {
      return supplier.get().sendAdminRequest(json);
    }

    @Override
    public <T> T awaitResult(CompletableFuture<T> future) {
      try {
        return ChainlogException.awaitResult(future);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new CancellationException("the node is stopping");
      }
    }
  }
}
