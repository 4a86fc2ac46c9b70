package io.chainlog.storage.engine;

import io.chainlog.storage.format.Frame;
import io.chainlog.storage.format.RecordScanner;
import io.chainlog.storage.format.RecordType;
import io.chainlog.storage.format.ScannedRecord;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.format.TornWrites;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the stream files after a checkpoint. Invalid bytes are corruption if a later frame proves
 * that they were synced, or if no torn write can produce them. Replay continues after corruption;
 * see {@link LogReplay}. Any other invalid bytes end the stream.
 */
final class StreamReplay {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamReplay.class);

  /**
   * A record, or bytes without a valid frame at {@code position} if {@code record} is null.
   *
   * @param mayBeTorn whether it is damage that a torn write explains
   */
  private record Event(
      DataFile dataFile, int position, @Nullable ScannedRecord record, boolean mayBeTorn) {
    boolean isDamage() {
      return record == null || record.hasDamagedBatch();
    }
  }

  private final StorageDirectory directory;
  private final StoreState state;
  private final TreeMap<Integer, LogReplay> replaysByLogId = new TreeMap<>();

  /** The events from the first damage that may be a torn write. */
  private final ArrayDeque<Event> heldEvents = new ArrayDeque<>();

  /** Whether records were lost since the end positions of all logs were last confirmed. */
  private boolean lostRecords;

  /** The last file that has bytes other than zeros after its last record. */
  private @Nullable DataFile fileWithPartialRecord;

  StreamReplay(StorageDirectory directory, StoreState state) {
    this.directory = directory;
    this.state = state;
  }

  /** Syncs, replays and returns the files, and sets the state's stream number to an unused one. */
  List<DataFile> replayFiles(Set<String> fileNames, long lastNumber) throws IOException {
    var replayedFiles = new ArrayList<DataFile>();
    boolean mustExist = true;
    for (; mustExist || state.streamNumber <= lastNumber; state.streamNumber++) {
      DataFile dataFile =
          state.addDataFile(state.getFile(StoreFile.Kind.STREAM, state.streamNumber));
      replayedFiles.add(dataFile);
      if (fileNames.contains(dataFile.file.name())) {
        LOGGER.info(
            "replaying file={} remainingFileCount={}",
            dataFile.file.name(),
            lastNumber - state.streamNumber);
        directory.syncFile(dataFile.file.name());
        mustExist = replayFile(dataFile);
      } else {
        heldEvents.add(new Event(dataFile, 0, null, false));
        applyEvents(dataFile, Integer.MAX_VALUE);
        mustExist = false;
      }
    }
    boolean hasTornEnd =
        heldEvents.stream()
            .anyMatch(
                event -> event.record != null || event.dataFile.equals(fileWithPartialRecord));
    if (hasTornEnd) {
      Event first = heldEvents.element();
      LOGGER.warn(
          "file={} ends with a partial write at position={}",
          first.dataFile.file.name(),
          first.position);
      first.dataFile.batchBytes++;
    }
    state.logs.keySet().forEach(logId -> getReplay(logId).finishReplay(replayedFiles, hasTornEnd));
    return replayedFiles;
  }

  /** Returns whether the file ends with the record that announces the next file. */
  private boolean replayFile(DataFile dataFile) throws IOException {
    long fileBytes = dataFile.file.readSize(directory);
    var scanner = new RecordScanner(directory, dataFile.file, fileBytes);
    NavigableMap<Integer, Frame> repeatedFrames = null;
    for (ScannedRecord record; (record = scanner.readRecord()) != null; ) {
      if (record.skippedBytes() > 0) {
        if (repeatedFrames == null) {
          repeatedFrames =
              new RecordScanner(directory, dataFile.file, fileBytes).readRepeatedFrames();
        }
        holdGap(
            dataFile, record.position() - record.skippedBytes(), record.position(), repeatedFrames);
      }
      boolean mayBeTorn =
          record.hasDamagedBatch() && TornWrites.explainsBatch(directory, dataFile.file, record);
      heldEvents.add(new Event(dataFile, record.position(), record, mayBeTorn));
      applyEvents(dataFile, record.frame().syncedPosition());
      if (record.frame().type() == RecordType.END) {
        return true;
      }
    }
    if (scanner.hasSkippedContent()) {
      fileWithPartialRecord = dataFile;
    }
    holdInvalidFrame(dataFile, scanner.getPosition());
    if (!heldEvents.getLast().mayBeTorn) {
      applyEvents(dataFile, 0);
    }
    return false;
  }

  /** Holds the bytes between two valid records, with those lost frames that the file repeats. */
  private void holdGap(
      DataFile dataFile,
      int fromPosition,
      int toPosition,
      NavigableMap<Integer, Frame> repeatedFrames)
      throws IOException {
    int position = fromPosition;
    for (Map.Entry<Integer, Frame> entry :
        repeatedFrames.subMap(fromPosition, toPosition).entrySet()) {
      if (position == fromPosition || position < entry.getKey()) {
        holdInvalidFrame(dataFile, position);
      }
      var record = new ScannedRecord(entry.getKey(), 0, entry.getValue(), null);
      heldEvents.add(new Event(dataFile, record.position(), record, false));
      position = record.getEndPosition();
    }
    if (position < toPosition) {
      holdInvalidFrame(dataFile, position);
    }
  }

  private void holdInvalidFrame(DataFile dataFile, int position) throws IOException {
    heldEvents.add(
        new Event(
            dataFile,
            position,
            null,
            TornWrites.explainsFrame(directory, dataFile.file, position)));
  }

  /** Applies events up to the first that may be torn and is not before a file's synced position. */
  private void applyEvents(DataFile syncedFile, int syncedPosition) {
    for (Event event; (event = heldEvents.peek()) != null; heldEvents.remove()) {
      if (event.mayBeTorn
          && event.dataFile.equals(syncedFile)
          && event.position >= syncedPosition) {
        return;
      }
      if (event.isDamage()) {
        LOGGER.warn(
            "file={} is damaged at position={}", event.dataFile.file.name(), event.position);
        event.dataFile.damaged = true;
      }
      if (event.record == null) {
        lostRecords = true;
        replaysByLogId.values().forEach(LogReplay::handleLostRecords);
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
        replaysByLogId.remove(frame.logId());
      }
      case SYNCED -> {
        if ((lostRecords || dataFile.damaged) && frame.argument() == state.computeEndDigest()) {
          lostRecords = false;
          replaysByLogId.values().forEach(LogReplay::confirmEndPosition);
        }
      }
      case END, REPEAT, PREVIOUS_EPOCH, LAST_MARKER -> {}
      default -> getReplay(frame.logId()).applyRecord(dataFile, record);
    }
  }

  private LogReplay getReplay(int logId) {
    return replaysByLogId.computeIfAbsent(
        logId,
        _ -> {
          var replay = new LogReplay(state.openLog(logId));
          if (lostRecords) {
            replay.handleLostRecords();
          }
          return replay;
        });
  }
}
