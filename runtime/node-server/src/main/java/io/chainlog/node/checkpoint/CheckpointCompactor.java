package io.chainlog.node.checkpoint;

import static io.chainlog.client.ChainlogException.awaitResult;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.checkpoint.CheckpointCopier;
import io.chainlog.client.checkpoint.CheckpointTopic;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminCondition;
import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.http.monitoring.MetricSet;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.TopicNames;
import io.chainlog.replication.node.NodeCore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the checkpoint logs that this node heads: it copies their current values to the end and
 * trims the rest. It is an ordinary client on a thread of its own. Being head only divides the
 * work, so a former head that continues does no harm; see {@link CheckpointCopier}.
 */
public final class CheckpointCompactor implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointCompactor.class);

  /** A log is compacted when it exceeds twice its current values by this many entries. */
  private static final int MIN_OBSOLETE_COUNT = 10_000;

  /** Bounds the memory, whatever the number of checkpoints. */
  private static final int ENTRIES_PER_STEP = 1000;

  /**
   * The {@code copiedCount} current values below {@code endOffset} have copies before {@code
   * copiedEnd}.
   */
  private record Compaction(
      long endOffset, long copiedCount, ReadPosition copiedEnd, long baseRevision) {}

  private final Supplier<ChainlogClient> clientSupplier;
  private final Supplier<CompletableFuture<List<Integer>>> headedLogFinder;

  private final Thread thread =
      Thread.ofPlatform().name("checkpoint-compactor").daemon().unstarted(this::compactUntilClosed);

  /**
   * By log index, the last compaction. An archive can delay its trim, which is then repeated. The
   * untrimmed entries must not cause a compaction at every interval.
   */
  private final Map<Integer, Compaction> compactions = new HashMap<>();

  /** The indexes of the headed logs whose last compaction failed. */
  private final Set<Integer> failedLogIndexes = ConcurrentHashMap.newKeySet();

  /** {@code headedLogFinder} supplies the indexes of the checkpoint logs that this node heads. */
  public CheckpointCompactor(
      Supplier<ChainlogClient> clientSupplier,
      Supplier<CompletableFuture<List<Integer>>> headedLogFinder) {
    this.clientSupplier = clientSupplier;
    this.headedLogFinder = headedLogFinder;
  }

  public void startCompactor() {
    thread.start();
  }

  public void addMetrics(MetricSet metrics) {
    metrics.addGauge(
        "checkpoint_uncompacted_logs",
        "Checkpoint logs that this node heads and failed to compact.",
        failedLogIndexes.size());
  }

  /** Runs on the core thread. The registry log has obsolete entries only after deletions. */
  public static List<Integer> findHeadedLogs(NodeCore core) {
    TopicDescriptor topic = core.getTable().findTopic(TopicNames.CHECKPOINTS);
    List<Integer> logIds = topic == null ? List.of() : topic.logIds();
    boolean hasDeletions = core.getTable().getClusterVersion() >= ClusterVersion.RELEASE_1_2;
    return IntStream.range(hasDeletions || logIds.size() == 1 ? 0 : 1, logIds.size())
        .filter(index -> core.isActingOrIdleHead(logIds.get(index)))
        .boxed()
        .toList();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void compactUntilClosed() {
    try {
      while (true) {
        Thread.sleep(INTERVAL);
        List<Integer> logIndexes = awaitResult(headedLogFinder.get());
        failedLogIndexes.retainAll(logIndexes);
        for (int logIndex : logIndexes) {
          var log = new LogName(TopicNames.CHECKPOINTS, logIndex);
          try {
            compactLog(clientSupplier.get(), log);
            failedLogIndexes.remove(logIndex);
          } catch (RuntimeException e) {
            failedLogIndexes.add(logIndex);
            LOGGER.warn("Cannot compact log {}: {}", log, e.getMessage());
          }
        }
      }
    } catch (InterruptedException _) {
      // The node is stopping.
    }
  }

  private void compactLog(ChainlogClient client, LogName log) throws InterruptedException {
    LogRange range = awaitResult(client.getOffsetRange(log));
    if (range.findEndOfLostIds() > 0) {
      // A copy would make an outdated value look current.
      throw new ChainlogException(
          ErrorCode.OFFSET_LOST, CheckpointTopic.formatGapAdvice(log, range.findEndOfLostIds()));
    }
    long endOffset = range.latestOffset();
    Compaction last =
        compactions.getOrDefault(log.index(), new Compaction(0, 0, ReadPosition.ofOffset(0), 0));
    if (endOffset - Math.max(range.startOffset(), last.endOffset())
        < 2 * last.copiedCount() + MIN_OBSOLETE_COUNT) {
      if (range.startOffset() < last.endOffset()) {
        trimLog(client, log, last);
      }
      return;
    }
    var copier = new CheckpointCopier(client, log);
    // The trim must fail if an operator gives up the copies or recreates the topic meanwhile.
    var base =
        (AdminResponse.Revision)
            sendAdminRequest(client, new AdminRequest.GetRevision(), AdminCondition.NONE);

    ReadPosition copiedEnd = awaitResult(client.findPosition(log, endOffset));
    long copiedCount = 0;
    for (long offset = range.startOffset(); offset < endOffset; offset += ENTRIES_PER_STEP) {
      copiedCount +=
          awaitResult(
              copier.copyCurrentValues(offset, Math.min(endOffset, offset + ENTRIES_PER_STEP)));
      copiedEnd = extendPosition(client, log, copiedEnd);
    }
    trimLog(client, log, new Compaction(endOffset, copiedCount, copiedEnd, base.revision()));
    LOGGER.info("Compacted log {} below offset={}, copiedCount={}", log, endOffset, copiedCount);
  }

  /** After a failure, the next interval compacts the log again. */
  private void trimLog(ChainlogClient client, LogName log, Compaction compaction)
      throws InterruptedException {
    compactions.remove(log.index());
    awaitResult(client.checkPosition(log, compaction.copiedEnd()));
    sendAdminRequest(
        client,
        new AdminRequest.TrimCheckpoints(log.index(), compaction.endOffset()),
        new AdminCondition(0, compaction.baseRevision(), 0));
    compactions.put(log.index(), compaction);
  }

  private static AdminResponse sendAdminRequest(
      ChainlogClient client, AdminRequest request, AdminCondition condition)
      throws InterruptedException {
    AdminResponse response =
        AdminJson.decodeResponse(
            awaitResult(client.sendAdminRequest(AdminJson.encodeRequest(request, condition))));
    if (response instanceof AdminResponse.Failure failure) {
      throw new ChainlogException(ErrorCode.UNAVAILABLE, failure.message());
    }
    return response;
  }

  /** Returns the log's end, and fails if an accepted data loss has removed earlier copies. */
  private static ReadPosition extendPosition(
      ChainlogClient client, LogName log, ReadPosition previousEnd) throws InterruptedException {
    ReadPosition end =
        awaitResult(
            client.getLatestOffset(log).thenCompose(offset -> client.findPosition(log, offset)));
    awaitResult(client.checkPosition(log, previousEnd));
    return end;
  }
}
