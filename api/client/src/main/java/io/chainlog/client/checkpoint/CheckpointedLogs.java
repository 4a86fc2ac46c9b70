package io.chainlog.client.checkpoint;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.ReadPosition;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.LogRoute;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logs to which a store's checkpoints refer. After a controller restore, a topic name can
 * denote other logs. A store that has used the former log refuses to load or save for the new one,
 * because its caller's offsets may belong to either. Thread-safe.
 */
final class CheckpointedLogs {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointedLogs.class);
  private static final long END_QUERY_TIMEOUT_MS = 1000;

  /** {@code epoch} is as in {@link CheckpointRecord}. */
  record CompletedPosition(ReadPosition position, long epoch) {}

  private final ChainlogClient client;

  /** The id that each log had at its first load or save. */
  private final Map<LogName, Integer> pinnedLogIds = new ConcurrentHashMap<>();

  private final Set<String> unreadableTopics = ConcurrentHashMap.newKeySet();

  CheckpointedLogs(ChainlogClient client) {
    this.client = client;
  }

  /** Returns the register of {@code id}, or fails if its log's id has changed. */
  CompletableFuture<String> findClientId(CheckpointId id) {
    return client
        .getLogId(id.log())
        .thenApply(logId -> id.formatClientId(pinLogId(id.log(), logId)));
  }

  /** Like {@link #findClientId}, but asks a node, because the topic may have been created again. */
  CompletableFuture<String> findCurrentClientId(CheckpointId id) {
    return queryLog(reader -> reader.getRoutes(id.log().topic()))
        .thenCompose(routes -> findClientId(id));
  }

  /** Asks a node for the ids of a topic's logs. Returns none if the topic does not exist. */
  CompletableFuture<List<Integer>> findCurrentLogIds(String topic) {
    return queryLog(reader -> reader.getRoutes(topic))
        .thenApply(routes -> routes.stream().map(LogRoute::logId).toList())
        .exceptionallyCompose(
            failure ->
                ChainlogException.findErrorCode(failure) == ErrorCode.UNKNOWN_TOPIC
                    ? CompletableFuture.completedFuture(List.of())
                    : CompletableFuture.failedFuture(failure));
  }

  /** Adds the fingerprint to a plain offset, and fails if that is past the end of the log. */
  CompletableFuture<CompletedPosition> completePosition(LogName log, ReadPosition position) {
    var unchanged = new CompletedPosition(position, 0);
    return position.hasFingerprint() || position.offset() == 0
        ? CompletableFuture.completedFuture(unchanged)
        : tolerateDenial(
            log, unchanged, queryLog(reader -> readPosition(reader, log, position.offset())));
  }

  /**
   * Fails if {@code offset} is past the end of the log. A log that does not answer passes, so that
   * its outage delays a save only briefly; the next load then compares the position.
   */
  CompletableFuture<Void> checkEndOffset(LogName log, long offset) {
    return getOffsetRange(log)
        .handle((range, failure) -> failure == null ? range.latestOffset() : Long.MAX_VALUE)
        .completeOnTimeout(Long.MAX_VALUE, END_QUERY_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .thenAccept(
            endOffset -> {
              if (offset > endOffset) {
                throw new ChainlogException(
                    ErrorCode.OFFSET_OUT_OF_RANGE,
                    "offset=%d is past the end of log %s".formatted(offset, log));
              }
            });
  }

  private static CompletableFuture<CompletedPosition> readPosition(
      ChainlogClient reader, LogName log, long offset) {
    return reader
        .findEntry(log, offset - 1)
        .thenCompose(
            entry ->
                entry.isPresent()
                    ? CompletableFuture.completedFuture(
                        new CompletedPosition(
                            entry.get().getNextPosition(), entry.get().getEpoch()))
                    : findPositionAfterRemovedEntry(reader, log, offset));
  }

  /** The log's epoch stands in for the entry's. It is read first, so it precedes any later loss. */
  private static CompletableFuture<CompletedPosition> findPositionAfterRemovedEntry(
      ChainlogClient reader, LogName log, long offset) {
    return reader
        .getRoutes(log.topic())
        .thenApply(routes -> log.index() < routes.size() ? routes.get(log.index()).epoch() : 0)
        .thenCompose(
            epoch ->
                reader
                    .findPosition(log, offset)
                    .thenApply(position -> new CompletedPosition(position, epoch)));
  }

  /**
   * Returns {@code position}, or fails if it belongs to another history. A position among removed
   * entries passes, because the read that follows reports the removal.
   *
   * @param epoch see {@link CheckpointRecord}
   */
  CompletableFuture<ReadPosition> checkPosition(LogName log, ReadPosition position, long epoch) {
    return compareWithLog(log, position, epoch)
        .exceptionallyCompose(
            failure -> {
              ErrorCode code = ChainlogException.findErrorCode(failure);
              return code != null && code.isEntryRemoved()
                  ? CompletableFuture.completedFuture(position)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  private CompletableFuture<ReadPosition> compareWithLog(
      LogName log, ReadPosition position, long epoch) {
    return tolerateDenial(
        log,
        position,
        queryLog(
                reader ->
                    reader
                        .checkPosition(log, position)
                        .thenCompose(unused -> checkEpoch(reader, log, position, epoch)))
            .thenApply(unused -> position));
  }

  /** Stands in for a missing fingerprint: an entry that replaces a lost one has a higher epoch. */
  private static CompletableFuture<Void> checkEpoch(
      ChainlogClient reader, LogName log, ReadPosition position, long epoch) {
    if (epoch == 0 || position.offset() == 0 || position.hasFingerprint()) {
      return CompletableFuture.allOf();
    }
    return reader
        .findEntry(log, position.offset() - 1)
        .thenAccept(
            entry -> {
              if (entry.isPresent() && entry.get().getEpoch() > epoch) {
                throw position.createHistoryFailure(log);
              }
            });
  }

  /**
   * Returns the code with which a reader at {@code position} is refused, or empty if it matches the
   * log.
   */
  CompletableFuture<Optional<ErrorCode>> findRefusalCode(
      LogName log, ReadPosition position, long epoch) {
    return compareWithLog(log, position, epoch)
        .thenApply(unused -> Optional.<ErrorCode>empty())
        .exceptionallyCompose(
            failure -> {
              ErrorCode code = ChainlogException.findErrorCode(failure);
              return code == ErrorCode.HISTORY_CHANGED
                      || code == ErrorCode.ARCHIVE_CORRUPT
                      || (code != null && code.isEntryRemoved())
                  ? CompletableFuture.completedFuture(Optional.of(code))
                  : CompletableFuture.failedFuture(failure);
            });
  }

  CompletableFuture<LogRange> getOffsetRange(LogName log) {
    return queryLog(reader -> reader.getOffsetRange(log));
  }

  /** A store may have a credential of its own that covers only the checkpoint topic. */
  private <T> CompletableFuture<T> queryLog(Function<ChainlogClient, CompletableFuture<T>> query) {
    return query
        .apply(client)
        .exceptionallyCompose(
            failure ->
                isDenied(failure)
                    ? query.apply(client.getRuntimeClient())
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Release 1.0.0 required no permission to read the log, so its absence must not stop a reader.
   */
  private <T> CompletableFuture<T> tolerateDenial(
      LogName log, T position, CompletableFuture<T> query) {
    return query.exceptionallyCompose(
        failure -> {
          if (!isDenied(failure)) {
            return CompletableFuture.failedFuture(failure);
          }
          if (unreadableTopics.add(log.topic())) {
            LOGGER.warn(
                "no credential can read topic={}, so its checkpoints are not verified",
                log.topic());
          }
          return CompletableFuture.completedFuture(position);
        });
  }

  private static boolean isDenied(Throwable failure) {
    return ChainlogException.findErrorCode(failure) == ErrorCode.PERMISSION_DENIED;
  }

  int pinLogId(LogName log, int logId) {
    int pinnedLogId = pinnedLogIds.computeIfAbsent(log, unused -> logId);
    if (pinnedLogId != logId) {
      throw new ChainlogException(
          ErrorCode.UNKNOWN_TOPIC,
          "log=%s has logId=%d after a controller restore or the re-creation of its topic, expected logId=%d; create a new CheckpointStore"
              .formatted(log, logId, pinnedLogId));
    }
    return logId;
  }
}
