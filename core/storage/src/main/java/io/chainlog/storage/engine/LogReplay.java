package io.chainlog.storage.engine;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.format.Frame;
import io.chainlog.storage.format.RecordType;
import io.chainlog.storage.format.ScannedRecord;
import io.chainlog.storage.index.DataFile;
import java.util.List;

/**
 * Applies the records of one log during recovery, and tracks what corruption of the stream means
 * for it. After lost records the log continues if its next record proves that only batches were
 * lost: logs with the same last marker are identical as far as both reach.
 */
final class LogReplay {
  private final LogState log;

  /** The commit offset before the first record. The stream holds no batch below it. */
  private final long firstOffset;

  /** The damaged batches after the last known end offset. */
  private int damagedBatchCount;

  /** Whether records of any type may be lost since the last known end offset. */
  private boolean endUnknown;

  /** Whether a marker may be lost since the last record that named the log's epoch. */
  private boolean epochUnknown;

  /** Whether a marker or a truncation was lost, so that later records cannot be applied. */
  private boolean stopped;

  LogReplay(LogState log) {
    this.log = log;
    this.firstOffset = log.commitOffset;
  }

  void handleLostRecords() {
    endUnknown = true;
    epochUnknown = true;
  }

  /** The writer's log had the same end position at this point of the stream. */
  void confirmEndPosition() {
    damagedBatchCount = 0;
    endUnknown = false;
    epochUnknown = false;
    stopped = false;
  }

  void applyRecord(DataFile dataFile, ScannedRecord record) {
    if (record.hasDamagedBatch()) {
      damagedBatchCount++;
    } else if (record.frame().type() == RecordType.REPAIRED) {
      log.clearSuffixFlags();
    } else if (record.frame().type() == RecordType.TIMESTAMP) {
      log.lastTimestampMs = Math.max(log.lastTimestampMs, record.frame().argument());
    } else if (record.frame().type() == RecordType.TRIM) {
      log.trimOffset = Math.max(log.trimOffset, record.frame().offset());
    } else if (stopped || (endUnknown && !provesContinuity(record))) {
      stopped = true;
      RecordBatch batch = record.batch();
      dataFile.batchBytes += batch == null ? 0 : batch.getByteCount();
    } else {
      epochUnknown = false;
      applyChange(dataFile, record);
      log.evictCommittedBatches();
    }
  }

  /**
   * Flags a suffix that may be lost, and keeps the files that may hold what the log lacks.
   *
   * @param hasTornEnd whether the stream ends with a partial write
   */
  void finishReplay(List<DataFile> replayedFiles, boolean hasTornEnd) {
    boolean lostSuffix = endUnknown || damagedBatchCount > 0;
    log.damagedSuffix |= lostSuffix;
    log.tornSuffix |= hasTornEnd;
    boolean hasUncommittedGap = !log.segments.listGaps(log.commitOffset, log.endOffset).isEmpty();
    for (DataFile dataFile : replayedFiles) {
      if (dataFile.damaged) {
        log.suspectRanges.addRange(dataFile, firstOffset, log.commitOffset);
      }
      if (lostSuffix || hasTornEnd || hasUncommittedGap) {
        log.suspectRanges.addRange(dataFile, log.commitOffset, Long.MAX_VALUE);
      }
    }
  }

  private boolean provesContinuity(ScannedRecord record) {
    long lastEpoch = log.history.getLastEpoch();
    Frame frame = record.frame();
    RecordBatch batch = record.batch();
    return switch (frame.type()) {
      case BATCH ->
          batch != null && batch.getEpoch() == lastEpoch && batch.getFirstOffset() >= log.endOffset;
      case SKIP -> frame.argument() == lastEpoch && frame.offset() >= log.endOffset;
      case COMMIT -> frame.argument() == lastEpoch;
      case TRUNCATE -> frame.argument() == lastEpoch && frame.offset() >= log.commitOffset;
      case MARKER, CONTINUING_MARKER, SKIPPING_MARKER ->
          !epochUnknown && frame.offset() >= log.endOffset;
      default -> false;
    };
  }

  private void applyChange(DataFile dataFile, ScannedRecord record) {
    Frame frame = record.frame();
    RecordBatch batch = record.batch();
    if (batch != null) {
      log.appendBatch(batch, dataFile, record.getPayloadPosition());
    }
    // A commit offset after the known end covers at least one whole damaged batch.
    if (frame.offset() > log.endOffset && damagedBatchCount > 0) {
      damagedBatchCount--;
    }
    switch (frame.type()) {
      case MARKER, CONTINUING_MARKER ->
          log.appendMarker(
              new EpochHistory.Marker(
                  new LogPosition(frame.argument(), frame.offset()),
                  frame.type() == RecordType.CONTINUING_MARKER));
      case SKIPPING_MARKER -> {
        log.commitTo(frame.offset());
        log.appendMarker(
            new EpochHistory.Marker(
                new LogPosition(frame.argument(), frame.offset()), /* continuesTerm= */ true));
      }
      case TRUNCATE -> log.truncateAfter(new LogPosition(frame.argument(), frame.offset()));
      default -> log.commitTo(frame.offset());
    }
    if (frame.type() != RecordType.COMMIT) {
      confirmEndPosition();
    }
  }
}
