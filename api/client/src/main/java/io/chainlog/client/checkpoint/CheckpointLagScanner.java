package io.chainlog.client.checkpoint;

import static java.util.Objects.requireNonNull;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.protocol.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/**
 * Sums the lag of the checkpoints in some logs of a checkpoint topic, for a node's metrics. Unlike
 * {@link CheckpointStore#listStatuses}, it bounds its memory and reads no entry of the readers'
 * logs. Its methods block.
 */
public final class CheckpointLagScanner {
  private static final int ENTRIES_PER_READ = 1000;

  /** The checkpoints of one name in one topic. */
  public record Reader(String name, String topic) {}

  private record SavedOffset(long requestId, long offset) {}

  private record LogEnd(int logId, long latestOffset) {}

  private final ChainlogClient client;
  private final long maxCheckpointCount;
  private final Map<String, SavedOffset> offsetsByClientId = new HashMap<>();
  private long readEntryCount;
  private boolean isComplete = true;

  public CheckpointLagScanner(ChainlogClient client, long maxCheckpointCount) {
    this.client = client;
    this.maxCheckpointCount = maxCheckpointCount;
  }

  public void scanLog(LogName checkpointLog) {
    LogRange range = client.getOffsetRange(checkpointLog).join();
    for (long offset = range.startOffset(); offset < range.latestOffset(); ) {
      var page = CheckpointTable.readPage(client, checkpointLog, offset, ENTRIES_PER_READ).join();
      if (page.nextOffset() == offset) {
        isComplete = false;
        return;
      }
      page.entries().forEach(entry -> addEntry(checkpointLog, entry));
      offset = page.nextOffset();
      readEntryCount += page.entries().size();
    }
  }

  /** Returns each reader's unconfirmed entries. Checkpoints of deleted topics do not count. */
  public Map<Reader, Long> computeLags() {
    var logEnds = new HashMap<LogName, Optional<LogEnd>>();
    var lags = new HashMap<Reader, Long>();
    offsetsByClientId.forEach(
        (clientId, saved) -> {
          CheckpointId id = CheckpointId.parseClientId(clientId).orElseThrow();
          requireNonNull(logEnds.computeIfAbsent(id.log(), this::findLogEnd))
              .filter(end -> id.formatClientId(end.logId()).equals(clientId))
              .ifPresent(
                  end ->
                      lags.merge(
                          new Reader(id.name(), id.log().topic()),
                          Math.max(0, end.latestOffset() - saved.offset()),
                          Long::sum));
        });
    return lags;
  }

  /** Returns false if a checkpoint was omitted, as are those past {@code maxCheckpointCount}. */
  public boolean isComplete() {
    return isComplete;
  }

  public long getReadEntryCount() {
    return readEntryCount;
  }

  private void addEntry(LogName checkpointLog, LogEntry entry) {
    String clientId = entry.getClientId();
    SavedOffset previous = offsetsByClientId.get(clientId);
    if (previous == null && CheckpointId.parseClientId(clientId).isEmpty()) {
      return;
    }
    if (previous == null && offsetsByClientId.size() >= maxCheckpointCount) {
      isComplete = false;
    } else if (previous == null || entry.getRequestId() > previous.requestId()) {
      long offset =
          CheckpointRecord.decodeIfValid(CheckpointTable.copyEntry(checkpointLog, entry))
              .map(record -> record.position().offset())
              // An invalid value confirms no entry.
              .orElse(0L);
      offsetsByClientId.put(clientId, new SavedOffset(entry.getRequestId(), offset));
    }
  }

  private Optional<LogEnd> findLogEnd(LogName log) {
    try {
      return Optional.of(
          client.getLogId(log).thenCombine(client.getLatestOffset(log), LogEnd::new).join());
    } catch (CompletionException exception) {
      ErrorCode code = ChainlogException.findErrorCode(exception);
      isComplete &= code == ErrorCode.UNKNOWN_TOPIC || code == ErrorCode.UNKNOWN_LOG;
      return Optional.empty();
    }
  }
}
