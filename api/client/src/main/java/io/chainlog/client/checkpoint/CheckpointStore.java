package io.chainlog.client.checkpoint;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.KeyHash;
import io.chainlog.protocol.TopicNames;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps readers' offsets as entries of an ordinary topic, so checkpoints are as durable as appends
 * and the controllers never see them. Nothing is saved unless the application asks. Thread-safe.
 *
 * <p>The checkpoint {@code NAME} of log {@code TOPIC/INDEX} is the entry with the highest request
 * id of the client id {@code NAME:TOPIC:INDEX:LOG_ID}, in the log above 0 to which that id maps as
 * a key. Its payload is the next offset in decimal. Of concurrent writers, the last one wins.
 *
 * <p>Log 0 is the registry: each client id appends one empty entry to it before its first save, so
 * a listing does not grow with the number of saves. In a topic of one log the saves are the
 * registry.
 *
 * <p>After a controller restore, a topic name can denote other logs. The log id in the client id
 * keeps their checkpoints separate. An instance that has used the former log refuses to load or
 * save for the new one, because its caller's offsets may belong to either.
 */
public final class CheckpointStore {
  public static final String DEFAULT_TOPIC = TopicNames.CHECKPOINTS;

  private static final int ENTRIES_PER_READ = 100_000;
  private static final Pattern PAYLOAD = Pattern.compile("[0-9]{1,18}");

  private final ChainlogClient client;
  private final String checkpointTopic;
  private final LogName registryLog;

  /** The id that each log had at its first load or save. */
  private final Map<LogName, Integer> pinnedLogIds = new ConcurrentHashMap<>();

  /** The checkpoints that have a save in progress. Guarded by itself. */
  private final Map<CheckpointId, SaveQueue> saveQueues = new HashMap<>();

  /** The newest offset that waits behind the save in progress. */
  private static final class SaveQueue {
    long nextOffset;
    @Nullable CompletableFuture<Void> completion;
  }

  /** Uses the topic {@value #DEFAULT_TOPIC}, which an operator creates once. */
  public CheckpointStore(ChainlogClient client) {
    this(client, DEFAULT_TOPIC);
  }

  public CheckpointStore(ChainlogClient client, String checkpointTopic) {
    this.client = client;
    this.checkpointTopic = checkpointTopic;
    this.registryLog = new LogName(checkpointTopic, 0);
  }

  /**
   * Returns the saved offset, or empty if there never was one. A trimmed checkpoint is an error.
   */
  public CompletableFuture<OptionalLong> loadOffset(String name, LogName log) {
    var id = new CheckpointId(name, log);
    return client.getLogId(log).thenCompose(logId -> loadOffsetForLogId(id, logId));
  }

  /**
   * Records that the application has processed every entry before {@code nextOffset}. It may be
   * called for each entry: calls made during a save are merged into one save of the last value.
   */
  public CompletableFuture<Void> saveOffset(String name, LogName log, long nextOffset) {
    if (!PAYLOAD.matcher(Long.toString(nextOffset)).matches()) {
      throw new IllegalArgumentException("nextOffset=" + nextOffset + " is not a valid offset");
    }
    var id = new CheckpointId(name, log);
    synchronized (saveQueues) {
      SaveQueue queue = saveQueues.putIfAbsent(id, new SaveQueue());
      if (queue != null) {
        queue.nextOffset = nextOffset;
        if (queue.completion == null) {
          queue.completion = new CompletableFuture<>();
        }
        return queue.completion;
      }
    }
    var completion = new CompletableFuture<Void>();
    startSave(id, nextOffset, completion);
    return completion;
  }

  /** Returns the checkpoint and the log's range after it, from which the lag follows. */
  public CompletableFuture<CheckpointStatus> getStatus(String name, LogName log) {
    return loadOffset(name, log)
        .thenCompose(
            offset ->
                client.getOffsetRange(log).thenApply(range -> new CheckpointStatus(offset, range)));
  }

  /**
   * Returns every checkpoint whose log still has its name, by name and log. A trimmed registry is
   * an error.
   */
  public CompletableFuture<List<CheckpointId>> listCheckpoints() {
    Set<String> clientIds = ConcurrentHashMap.newKeySet();
    return client
        .getLatestOffset(registryLog)
        .thenCompose(endOffset -> collectClientIds(0, endOffset, clientIds))
        .thenCompose(unused -> findCurrentCheckpoints(clientIds));
  }

  private CompletableFuture<List<CheckpointId>> findCurrentCheckpoints(Set<String> clientIds) {
    var lookups = clientIds.stream().map(this::findCurrentCheckpoint).toList();
    return CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused ->
                lookups.stream()
                    .flatMap(lookup -> lookup.join().stream())
                    .sorted(
                        Comparator.comparing(CheckpointId::name)
                            .thenComparing(id -> id.log().topic())
                            .thenComparingInt(id -> id.log().index()))
                    .toList());
  }

  /**
   * Returns empty unless {@code clientId} is a checkpoint whose log name and log id still match.
   */
  private CompletableFuture<Optional<CheckpointId>> findCurrentCheckpoint(String clientId) {
    Optional<CheckpointId> parsedId = CheckpointId.parseClientId(clientId);
    if (parsedId.isEmpty()) {
      return CompletableFuture.completedFuture(parsedId);
    }
    return client
        .getLogId(parsedId.get().log())
        .thenApply(logId -> parsedId.filter(id -> id.formatClientId(logId).equals(clientId)))
        .exceptionallyCompose(
            failure ->
                isUnknownLog(failure)
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure));
  }

  private static boolean isUnknownLog(Throwable failure) {
    return failure.getCause() instanceof ChainlogException cause
        && (cause.getErrorCode() == ErrorCode.UNKNOWN_TOPIC
            || cause.getErrorCode() == ErrorCode.UNKNOWN_LOG);
  }

  private CompletableFuture<Void> collectClientIds(
      long fromOffset, long endOffset, Set<String> clientIds) {
    if (fromOffset >= endOffset) {
      return CompletableFuture.completedFuture(null);
    }
    return client
        .read(registryLog, fromOffset, ENTRIES_PER_READ)
        .thenCompose(
            result -> {
              result.entries().forEach(entry -> clientIds.add(entry.getClientId()));
              return collectClientIds(fromOffset + result.entries().size(), endOffset, clientIds);
            });
  }

  private CompletableFuture<LogName> findCheckpointLog(String clientId) {
    return client.getLogCount(checkpointTopic).thenApply(logCount -> selectLog(clientId, logCount));
  }

  private LogName selectLog(String clientId, int logCount) {
    return logCount == 1
        ? registryLog
        : new LogName(checkpointTopic, 1 + KeyHash.selectLogIndex(clientId, logCount - 1));
  }

  /** Returns {@code logId}, or throws if this instance has used another id for {@code log}. */
  private int pinLogId(LogName log, int logId) {
    int pinnedLogId = pinnedLogIds.computeIfAbsent(log, unused -> logId);
    if (pinnedLogId != logId) {
      throw new ChainlogException(
          ErrorCode.UNKNOWN_TOPIC,
          "log=%s has logId=%d after a controller restore, expected logId=%d; create a new CheckpointStore"
              .formatted(log, logId, pinnedLogId));
    }
    return logId;
  }

  /**
   * Resolves the name again after the read, which may reveal that the cached {@code logId} is
   * stale.
   */
  private CompletableFuture<OptionalLong> loadOffsetForLogId(CheckpointId id, int logId) {
    return readLatestOffset(id.formatClientId(logId))
        .thenCompose(
            offset ->
                client
                    .getLogId(id.log())
                    .thenCompose(
                        currentLogId ->
                            pinLogId(id.log(), currentLogId) == logId
                                ? CompletableFuture.completedFuture(offset)
                                : loadOffsetForLogId(id, currentLogId)));
  }

  private CompletableFuture<OptionalLong> readLatestOffset(String clientId) {
    return findCheckpointLog(clientId)
        .thenCompose(
            checkpointLog ->
                client
                    .getHighestRequestId(checkpointLog, clientId)
                    .thenCompose(requestId -> readOffset(checkpointLog, clientId, requestId)));
  }

  private CompletableFuture<OptionalLong> readOffset(
      LogName checkpointLog, String clientId, long requestId) {
    if (requestId < 0) {
      return CompletableFuture.completedFuture(OptionalLong.empty());
    }
    return client
        .findRequest(checkpointLog, clientId, requestId)
        .thenCompose(offset -> client.read(checkpointLog, offset, 1))
        .thenApply(result -> OptionalLong.of(parseOffset(result.entries().get(0))));
  }

  private static long parseOffset(LogEntry entry) {
    var payload = new String(entry.getPayload(), StandardCharsets.US_ASCII);
    if (!PAYLOAD.matcher(payload).matches()) {
      throw new ChainlogException(ErrorCode.INVALID_ARGUMENT, entry + " is not a checkpoint");
    }
    return Long.parseLong(payload);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  private void startSave(CheckpointId id, long nextOffset, CompletableFuture<Void> completion) {
    byte[] payload = Long.toString(nextOffset).getBytes(StandardCharsets.US_ASCII);
    client
        .getLogId(id.log())
        .thenApply(logId -> id.formatClientId(pinLogId(id.log(), logId)))
        .thenCompose(
            clientId ->
                findCheckpointLog(clientId)
                    .thenCompose(
                        checkpointLog -> appendCheckpoint(checkpointLog, clientId, payload)))
        .whenComplete(
            (offset, failure) -> {
              startQueuedSave(id);
              if (failure == null) {
                completion.complete(null);
              } else {
                completion.completeExceptionally(failure);
              }
            });
  }

  private void startQueuedSave(CheckpointId id) {
    SaveQueue queue;
    synchronized (saveQueues) {
      queue = saveQueues.remove(id);
      if (queue == null || queue.completion == null) {
        return;
      }
      saveQueues.put(id, new SaveQueue());
    }
    startSave(id, queue.nextOffset, queue.completion);
  }

  /** Asks for the highest request id each time, because another process may have saved since. */
  private CompletableFuture<Long> appendCheckpoint(
      LogName checkpointLog, String clientId, byte[] payload) {
    return client
        .getHighestRequestId(checkpointLog, clientId)
        .thenCompose(highestId -> appendEntry(checkpointLog, clientId, highestId + 1, payload))
        .thenCompose(
            result ->
                result.errorCode() == ErrorCode.REQUEST_ID_REUSED
                    ? appendCheckpoint(checkpointLog, clientId, payload)
                    : CompletableFuture.completedFuture(result.getOffsetOrThrow()));
  }

  private CompletableFuture<AppendResult> appendEntry(
      LogName checkpointLog, String clientId, long requestId, byte[] payload) {
    ChainlogClient writer = client.withClientId(clientId);
    if (requestId > 0 || checkpointLog.equals(registryLog)) {
      return writer.append(checkpointLog, requestId, payload);
    }
    return writer
        .append(registryLog, 0, new byte[0])
        .thenApply(AppendResult::getOffsetOrThrow)
        .thenCompose(unused -> writer.append(checkpointLog, requestId, payload));
  }
}
