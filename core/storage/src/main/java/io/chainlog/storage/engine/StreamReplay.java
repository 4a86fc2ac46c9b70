package io.chainlog.storage.engine;

import io.chainlog.cluster.LogPosition;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.format.Frame;
import io.chainlog.storage.format.RecordScanner;
import io.chainlog.storage.format.RecordType;
import io.chainlog.storage.format.ScannedRecord;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the stream files after a checkpoint. Unreadable bytes are a torn write, which ends the
 * stream, unless a later frame proves that they were synced. Then they are corruption, and replay
 * continues with every log whose later records prove that it lost nothing but batches.
 */
final class StreamReplay {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamReplay.class);

  /** A record, or unreadable bytes at {@code position} if {@code record} is null. */
  private record Event(DataFile dataFile, int position, @Nullable ScannedRecord record) {
    boolean isDamage() {
      return record == null || record.hasDamagedBatch();
    }
  }

  /** What the corruption so far means for one log. */
  private static final class LogDamage {
    /** The damaged batches after the last known end offset. */
    int damagedBatchCount;

    /** Whether records of any type may be lost since the last known end offset. */
    boolean lostRecords;

    /** Whether a marker or a truncation was lost, so that later records cannot be applied. */
    boolean stopped;

    LogDamage(boolean lostRecords) {
      this.lostRecords = lostRecords;
    }
  }

  private final StorageDirectory directory;
  private final StoreState state;
  private final TreeMap<Integer, LogDamage> damageByLogId = new TreeMap<>();

  /** The events from the first damage that is not yet proven to be synced. */
  private final ArrayDeque<Event> heldEvents = new ArrayDeque<>();

  private boolean lostRecords;

  StreamReplay(StorageDirectory directory, StoreState state) {
    this.directory = directory;
    this.state = state;
  }

  /** Syncs and replays the files, and sets the state's stream number to an unused one. */
  void replayFiles(Set<String> fileNames, long lastNumber) throws IOException {
    boolean mustExist = true;
    for (; mustExist || state.streamNumber <= lastNumber; state.streamNumber++) {
      DataFile dataFile =
          state.addDataFile(state.getFile(StoreFile.Kind.STREAM, state.streamNumber));
      if (fileNames.contains(dataFile.file.name())) {
        LOGGER.info(
            "replaying file={} remainingFileCount={}",
            dataFile.file.name(),
            lastNumber - state.streamNumber);
        directory.syncFile(dataFile.file.name());
        mustExist = replayFile(dataFile);
      } else {
        heldEvents.add(new Event(dataFile, 0, null));
        applyEvents(dataFile, Integer.MAX_VALUE);
        mustExist = false;
      }
    }
    for (LogState log : state.logs.values()) {
      LogDamage damage = getDamage(log.logId);
      log.damagedSuffix |= damage.lostRecords || damage.damagedBatchCount > 0;
    }
  }

  /** Returns whether the file ends with the record that announces the next file. */
  private boolean replayFile(DataFile dataFile) throws IOException {
    var scanner = new RecordScanner(directory, dataFile.file, dataFile.file.readSize(directory));
    for (ScannedRecord record; (record = scanner.readRecord()) != null; ) {
      if (record.skippedBytes() > 0) {
        heldEvents.add(new Event(dataFile, record.position() - record.skippedBytes(), null));
      }
      heldEvents.add(new Event(dataFile, record.position(), record));
      applyEvents(dataFile, record.frame().syncedPosition());
      if (record.frame().type() == RecordType.END) {
        return true;
      }
    }
    heldEvents.add(new Event(dataFile, scanner.getPosition(), null));
    return false;
  }

  /** Applies events up to the first damage that is not before the synced position of a file. */
  private void applyEvents(DataFile syncedFile, int syncedPosition) {
    for (Event event; (event = heldEvents.peek()) != null; heldEvents.remove()) {
      if (event.isDamage()) {
        if (event.dataFile.equals(syncedFile) && event.position >= syncedPosition) {
          return;
        }
        LOGGER.warn(
            "file={} is damaged at position={}", event.dataFile.file.name(), event.position);
        event.dataFile.damaged = true;
      }
      if (event.record == null) {
        lostRecords = true;
        damageByLogId.values().forEach(damage -> damage.lostRecords = true);
      } else {
        event.dataFile.length = event.record.getEndPosition();
        applyRecord(event.dataFile, event.record);
      }
    }
  }

  private void applyRecord(DataFile dataFile, ScannedRecord record) {
    Frame frame = record.frame();
    switch (frame.type()) {
      case CLUSTER -> state.clusterId = frame.argument();
      case DELETE -> {
        state.deleteLog(frame.logId());
        damageByLogId.put(frame.logId(), new LogDamage(false));
      }
      case SYNCED, END -> {}
      default -> {
        LogState log = state.openLog(frame.logId());
        LogDamage damage = getDamage(frame.logId());
        damage.stopped |= damage.lostRecords && !provesContinuity(log, record);
        if (!damage.stopped) {
          applyLogRecord(log, damage, dataFile, record);
          log.evictCommittedBatches();
        }
      }
    }
  }

  /** Logs with the same last marker are identical as far as both reach. */
  private static boolean provesContinuity(LogState log, ScannedRecord record) {
    long lastEpoch = log.history.getLastEpoch();
    Frame frame = record.frame();
    RecordBatch batch = record.batch();
    return switch (frame.type()) {
      case BATCH ->
          batch != null && batch.getEpoch() == lastEpoch && batch.getFirstOffset() >= log.endOffset;
      case SKIP -> frame.argument() == lastEpoch && frame.offset() >= log.endOffset;
      case COMMIT -> frame.argument() == lastEpoch;
      default -> false;
    };
  }

  private static void applyLogRecord(
      LogState log, LogDamage damage, DataFile dataFile, ScannedRecord record) {
    Frame frame = record.frame();
    RecordBatch batch = record.batch();
    if (batch != null) {
      log.appendBatch(batch, dataFile, record.getPayloadPosition());
    }
    boolean definesEnd = batch != null;
    switch (frame.type()) {
      case MARKER -> {
        log.appendMarker(new LogPosition(frame.argument(), frame.offset()));
        definesEnd = true;
      }
      case TRUNCATE -> {
        log.truncateAfter(new LogPosition(frame.argument(), frame.offset()));
        definesEnd = true;
      }
      case REPAIRED -> log.damagedSuffix = false;
      default -> {
        // A commit offset after the known end covers at least one whole damaged batch.
        if (frame.offset() > log.endOffset && damage.damagedBatchCount > 0) {
          damage.damagedBatchCount--;
        }
        log.commitTo(frame.offset());
        definesEnd |= frame.type() == RecordType.SKIP;
      }
    }
    if (definesEnd) {
      damage.damagedBatchCount = 0;
      damage.lostRecords = false;
    } else if (record.hasDamagedBatch()) {
      damage.damagedBatchCount++;
    }
  }

  private LogDamage getDamage(int logId) {
    return damageByLogId.computeIfAbsent(logId, _ -> new LogDamage(lostRecords));
  }
}
