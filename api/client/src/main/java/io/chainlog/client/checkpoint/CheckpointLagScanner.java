package io.chainlog.client.checkpoint;

import static java.util.Objects.requireNonNull;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.protocol.ErrorCode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;

/**
 * Sums the lag of the checkpoints in some logs of a checkpoint topic, for a node's metrics. Unlike
 * {@link CheckpointStore#listStatuses}, it bounds its memory and reads no entry of the readers'
 * logs. Its methods block.
 */
public final class CheckpointLagScanner {
  /** The checkpoints of one name in one topic. */
  public record Reader(String name, String topic) {}

  private record LogEnd(int logId, LogRange range) {}

  private final ChainlogClient client;
  private final long maxCheckpointCount;
  private final Map<String, Optional<Long>> offsetsByClientId = new HashMap<>();
  private final Set<String> admittedClientIds = new HashSet<>();
  private long readEntryCount;
  private boolean isComplete = true;

  public CheckpointLagScanner(ChainlogClient client, long maxCheckpointCount) {
    this.client = client;
    this.maxCheckpointCount = maxCheckpointCount;
  }

  public void scanLogs(String checkpointTopic, List<Integer> logIndexes) {
    var scan =
        new RegisterScan<Long>(
            this::admitCheckpoint,
            (clientId, entry) ->
                CheckpointRecord.decodeIfValid(entry)
                    .map(record -> record.position().offset())
                    // An invalid value confirms no entry.
                    .orElse(0L),
            offset -> 0);
    try {
      offsetsByClientId.putAll(
          new CheckpointTopic(client, checkpointTopic).readRegisters(logIndexes, scan).join());
    } finally {
      readEntryCount += scan.readEntryCount.get();
    }
  }

  /** Returns each reader's unconfirmed entries. Checkpoints of deleted topics do not count. */
  public Map<Reader, Long> computeLags() {
    var logEnds = new HashMap<LogName, Optional<LogEnd>>();
    var lags = new HashMap<Reader, Long>();
    offsetsByClientId.forEach(
        (clientId, offset) -> {
          CheckpointId id = CheckpointId.parseClientId(clientId).orElseThrow();
          requireNonNull(logEnds.computeIfAbsent(id.log(), this::findLogEnd))
              .filter(end -> id.formatClientId(end.logId()).equals(clientId))
              .ifPresent(
                  end -> {
                    if (offset.isEmpty()) {
                      isComplete = false;
                    } else {
                      lags.merge(
                          new Reader(id.name(), id.log().topic()),
                          Math.max(
                              0,
                              end.range().countEntries(offset.get(), end.range().latestOffset())),
                          Long::sum);
                    }
                  });
        });
    return lags;
  }

  /**
   * Returns false if a checkpoint was omitted, as are lost ones and those past {@code
   * maxCheckpointCount}.
   */
  public boolean isComplete() {
    return isComplete;
  }

  public long getReadEntryCount() {
    return readEntryCount;
  }

  /** Runs on the threads that complete the reads. */
  private synchronized boolean admitCheckpoint(String clientId) {
    if (!admittedClientIds.contains(clientId) && CheckpointId.parseClientId(clientId).isPresent()) {
      if (admittedClientIds.size() < maxCheckpointCount) {
        admittedClientIds.add(clientId);
      } else {
        isComplete = false;
      }
    }
    return admittedClientIds.contains(clientId);
  }

  private Optional<LogEnd> findLogEnd(LogName log) {
    try {
      return Optional.of(
          client.getLogId(log).thenCombine(client.getOffsetRange(log), LogEnd::new).join());
    } catch (CompletionException exception) {
      ErrorCode code = ChainlogException.findErrorCode(exception);
      isComplete &= code == ErrorCode.UNKNOWN_TOPIC || code == ErrorCode.UNKNOWN_LOG;
      return Optional.empty();
    }
  }
}
