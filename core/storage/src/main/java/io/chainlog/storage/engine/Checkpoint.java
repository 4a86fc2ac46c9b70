package io.chainlog.storage.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.TrimBoundary;
import io.chainlog.protocol.EntryFingerprints;
import io.chainlog.storage.dedup.ClientRun;
import io.chainlog.storage.dedup.HintRun;
import io.chainlog.storage.dedup.LogClients;
import io.chainlog.storage.format.MirroredFileReader;
import io.chainlog.storage.format.MirroredFileWriter;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.format.StoreFile.Kind;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.index.Segment;
import io.chainlog.storage.index.SuspectRanges;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * An immutable copy of the store's state at the start of a stream file, and its file format.
 *
 * @param formatVersion the {@link ClusterVersion} of the whole directory; an earlier release
 *     refuses it
 */
record Checkpoint(
    int formatVersion,
    long clusterId,
    long streamNumber,
    long nextFileNumber,
    List<DataFile> dataFiles,
    List<HintRun> hintRuns,
    List<ClientRun> clientRuns,
    int nextIndexId,
    List<LogSnapshot> logs,
    String nodeId,
    long registeredStorageId,
    List<Long> abandonedStorageIds,
    List<StoreFile> obsoleteDataFiles) {
  /** The version that release 1.0.0 wrote. */
  static final int OLDEST_FORMAT_VERSION = 1;

  private static final int MAX_ITEM_BYTES = 80;
  private static final int DAMAGED_SUFFIX_FLAG = 1;
  private static final int TORN_SUFFIX_FLAG = 2;
  private static final int REBUILT_FLAG = 4;
  private static final int TRUNCATION_FLAG = 8;

  record LogSnapshot(
      int logId,
      long startOffset,
      long commitOffset,
      long endOffset,
      long lastTimestampMs,
      TrimBoundary trimBoundary,
      boolean damagedSuffix,
      boolean tornSuffix,
      boolean rebuilt,
      boolean endsAtTruncation,
      LogClients.Snapshot clients,
      EpochHistory history,
      List<OffsetRange> uncoveredRanges,
      List<OffsetRange> gapRanges,
      List<Segment> segments,
      List<SuspectRanges.Entry> suspectRanges,
      long trimOffset) {

    static LogSnapshot copyLog(LogState log) {
      return new LogSnapshot(
          log.logId,
          log.startOffset,
          log.commitOffset,
          log.endOffset,
          log.lastTimestampMs,
          log.trimBoundary,
          log.damagedSuffix,
          log.tornSuffix,
          log.rebuilt,
          log.endsAtTruncation,
          log.clients.takeSnapshot(),
          log.history,
          log.uncoveredOffsets.listRanges(),
          log.gapOffsets.listRanges(),
          new ArrayList<>(log.segments.getSegments()),
          log.suspectRanges.listEntries(),
          log.trimOffset);
    }
  }

  private interface ItemEncoder<T> {
    void encodeItem(T item, ByteBuffer buffer) throws IOException;
  }

  private interface ItemDecoder<T> {
    T decodeItem(ByteBuffer buffer) throws IOException;
  }

  void writeFile(StorageDirectory directory, StoreFile file) throws IOException {
    var writer = new MirroredFileWriter(directory, file);
    ByteBuffer header = writer.beginItem(MAX_ITEM_BYTES).putInt(formatVersion);
    header.putLong(clusterId).putLong(streamNumber).putLong(nextFileNumber);
    var fileIndexes = new HashMap<DataFile, Integer>();
    writeList(
        writer,
        dataFiles,
        (dataFile, buffer) -> {
          fileIndexes.put(dataFile, fileIndexes.size());
          encodeDataFileName(dataFile.file, buffer);
          buffer.putInt(dataFile.length);
          buffer.putInt(dataFile.batchBytes).putInt(dataFile.rowCount);
        });
    writeList(
        writer,
        hintRuns,
        (run, buffer) -> buffer.putLong(run.file().number()).putLong(run.rowCount()));
    writeList(
        writer,
        clientRuns,
        (run, buffer) -> buffer.putLong(run.file().number()).putLong(run.byteCount()));
    writer.beginItem(Integer.BYTES).putInt(nextIndexId);
    writeList(writer, logs, (log, buffer) -> writeLog(writer, log, buffer, fileIndexes));
    byte[] nodeIdBytes = nodeId.getBytes(UTF_8);
    writer
        .beginItem(Integer.BYTES + nodeIdBytes.length + Long.BYTES)
        .putInt(nodeIdBytes.length)
        .put(nodeIdBytes)
        .putLong(registeredStorageId);
    writeList(writer, abandonedStorageIds, (storageId, buffer) -> buffer.putLong(storageId));
    writeList(writer, obsoleteDataFiles, Checkpoint::encodeDataFileName);
    writer.finishFile();
  }

  /**
   * Returns the state in a checkpoint file, without uncommitted batches.
   *
   * @throws io.chainlog.protocol.MalformedDataException if the file is incomplete or damaged
   * @throws IOException if its format version is not supported
   */
  static StoreState readState(StorageDirectory directory, StoreFile file) throws IOException {
    MirroredFileReader reader = MirroredFileReader.openFile(directory, file);
    ByteBuffer header = reader.readItem();
    int version = header.getInt();
    if (version < OLDEST_FORMAT_VERSION || version > ClusterVersion.LATEST) {
      throw new IOException(
          "file=%s has formatVersion=%d, but this release reads only versions %d to %d"
              .formatted(file.name(), version, OLDEST_FORMAT_VERSION, ClusterVersion.LATEST));
    }
    var state = new StoreState(file.storageId());
    state.recoveredFormatVersion = version;
    state.clusterVersion = Math.max(version, ClusterVersion.OLDEST);
    state.clusterId = header.getLong();
    state.streamNumber = header.getLong();
    state.nextFileNumber = header.getLong();
    List<DataFile> dataFiles = readList(reader, buffer -> readDataFile(state, buffer));
    state.hints.replaceRuns(
        List.of(),
        readList(
            reader,
            buffer -> new HintRun(state.getFile(Kind.HINTS, buffer.getLong()), buffer.getLong())));
    readClientRuns(reader, state);
    readList(reader, buffer -> readLog(reader, state, buffer, dataFiles));
    if (version > 1) {
      readDirectoryState(reader, state);
    }
    return state;
  }

  private void writeLog(
      MirroredFileWriter writer,
      LogSnapshot log,
      ByteBuffer header,
      Map<DataFile, Integer> fileIndexes)
      throws IOException {
    header.putInt(log.logId).putLong(log.startOffset).putLong(log.commitOffset);
    header.putLong(log.endOffset).putLong(log.lastTimestampMs);
    header.put(
        (byte)
            ((log.damagedSuffix ? DAMAGED_SUFFIX_FLAG : 0)
                | (log.tornSuffix ? TORN_SUFFIX_FLAG : 0)
                | (log.endsAtTruncation ? TRUNCATION_FLAG : 0)
                | (log.rebuilt ? REBUILT_FLAG : 0)));
    writeList(writer, log.history.listMarkersAfter(0), Checkpoint::encodeMarker);
    writeRanges(writer, log.uncoveredRanges);
    writer
        .beginItem(MAX_ITEM_BYTES)
        .putInt(log.clients.indexId())
        .putLong(log.clients.indexedEndOffset());
    writeRanges(writer, log.clients.rangesWithoutHighestIds());
    writeRanges(writer, log.clients.rangesWithoutExactIds());
    writeRanges(writer, log.gapRanges);
    writeList(
        writer,
        log.segments,
        (segment, buffer) ->
            segment.encodeSegment(
                buffer.putInt(Objects.requireNonNull(fileIndexes.get(segment.getDataFile()))),
                formatVersion));
    writer
        .beginItem(MAX_ITEM_BYTES)
        .putLong(log.trimBoundary.timestampMs())
        .putLong(log.trimBoundary.fingerprint());
    writeList(
        writer,
        log.suspectRanges,
        (entry, buffer) ->
            buffer
                .putInt(Objects.requireNonNull(fileIndexes.get(entry.dataFile())))
                .putLong(entry.range().fromOffset())
                .putLong(entry.range().toOffset()));
    if (formatVersion >= ClusterVersion.RELEASE_1_3) {
      writer.beginItem(Long.BYTES).putLong(log.trimOffset);
    }
  }

  private static void encodeDataFileName(StoreFile file, ByteBuffer buffer) {
    buffer.put((byte) (file.kind() == Kind.COPY ? 1 : 0)).putLong(file.number());
  }

  private static StoreFile decodeDataFileName(StoreState state, ByteBuffer buffer) {
    return state.getFile(buffer.get() == 1 ? Kind.COPY : Kind.STREAM, buffer.getLong());
  }

  private static void readDirectoryState(MirroredFileReader reader, StoreState state)
      throws IOException {
    ByteBuffer item = reader.readItem();
    var nodeId = new byte[item.getInt()];
    item.get(nodeId);
    state.nodeId = new String(nodeId, UTF_8);
    state.registeredStorageId = item.getLong();
    state.abandonedStorageIds.addAll(readList(reader, ByteBuffer::getLong));
    state.obsoleteDataFiles.addAll(readList(reader, buffer -> decodeDataFileName(state, buffer)));
  }

  private static DataFile readDataFile(StoreState state, ByteBuffer buffer) {
    DataFile dataFile = state.addDataFile(decodeDataFileName(state, buffer));
    dataFile.length = buffer.getInt();
    dataFile.batchBytes = buffer.getInt();
    dataFile.rowCount = buffer.getInt();
    dataFile.indexed = true;
    return dataFile;
  }

  private static LogState readLog(
      MirroredFileReader reader, StoreState state, ByteBuffer header, List<DataFile> dataFiles)
      throws IOException {
    int logId = header.getInt();
    long startOffset = header.getLong();
    long commitOffset = header.getLong();
    long endOffset = header.getLong();
    long lastTimestampMs = header.getLong();
    byte suffixFlags = header.get();
    List<EpochHistory.Marker> markers = readList(reader, Checkpoint::decodeMarker);
    List<OffsetRange> uncoveredRanges = readRanges(reader);
    // Version 1 has only the highest ids of the entries that it holds.
    LogClients.Snapshot clients =
        state.recoveredFormatVersion == 1
            ? new LogClients.Snapshot(
                logId,
                commitOffset,
                uncoveredRanges,
                List.of(new OffsetRange(startOffset, commitOffset)))
            : readClients(reader);
    LogState log = state.addLog(logId, LogClients.restoreSnapshot(clients, commitOffset));
    log.startOffset = startOffset;
    log.commitOffset = commitOffset;
    log.endOffset = endOffset;
    log.lastTimestampMs = lastTimestampMs;
    log.damagedSuffix = (suffixFlags & DAMAGED_SUFFIX_FLAG) != 0;
    log.tornSuffix = (suffixFlags & TORN_SUFFIX_FLAG) != 0;
    log.rebuilt = (suffixFlags & REBUILT_FLAG) != 0;
    log.endsAtTruncation = (suffixFlags & TRUNCATION_FLAG) != 0;
    log.history = EpochHistory.EMPTY.addMarkers(markers);
    uncoveredRanges.forEach(
        range -> log.uncoveredOffsets.addRange(range.fromOffset(), range.toOffset()));
    if (state.recoveredFormatVersion > 1) {
      readRanges(reader)
          .forEach(range -> log.gapOffsets.addRange(range.fromOffset(), range.toOffset()));
    }
    readList(
            reader,
            buffer ->
                Segment.decodeSegment(
                    buffer, dataFiles.get(buffer.getInt()), state.recoveredFormatVersion))
        .forEach(log.segments::addSegment);
    if (state.recoveredFormatVersion > 1) {
      ByteBuffer item = reader.readItem();
      log.trimBoundary =
          new TrimBoundary(
              item.getLong(),
              state.recoveredFormatVersion > 2 ? item.getLong() : EntryFingerprints.UNKNOWN);
      readList(
          reader,
          buffer -> {
            log.suspectRanges.addRange(
                dataFiles.get(buffer.getInt()), buffer.getLong(), buffer.getLong());
            return log;
          });
    }
    if (state.recoveredFormatVersion >= ClusterVersion.RELEASE_1_3) {
      log.trimOffset = reader.readItem().getLong();
    }
    log.resumesBoundaryWait = state.recoveredFormatVersion > 2 && log.startOffset > 0;
    if (state.recoveredFormatVersion < 3) {
      log.trimBoundary = log.trimBoundary.limitTimestamp(lastTimestampMs);
    }
    return log;
  }

  private static void readClientRuns(MirroredFileReader reader, StoreState state)
      throws IOException {
    if (state.recoveredFormatVersion == 1) {
      state.version1ClientFiles.addAll(
          readList(reader, buffer -> state.getFile(Kind.CLIENTS, buffer.getLong())));
      return;
    }
    state.clients.replaceRuns(
        List.of(),
        readList(
            reader,
            buffer ->
                new ClientRun(state.getFile(Kind.CLIENT_RUN, buffer.getLong()), buffer.getLong())));
    state.nextIndexId = reader.readItem().getInt();
  }

  private static LogClients.Snapshot readClients(MirroredFileReader reader) throws IOException {
    ByteBuffer header = reader.readItem();
    return new LogClients.Snapshot(
        header.getInt(), header.getLong(), readRanges(reader), readRanges(reader));
  }

  private static void writeRanges(MirroredFileWriter writer, List<OffsetRange> ranges)
      throws IOException {
    writeList(
        writer,
        ranges,
        (range, buffer) -> buffer.putLong(range.fromOffset()).putLong(range.toOffset()));
  }

  private static List<OffsetRange> readRanges(MirroredFileReader reader) throws IOException {
    return readList(reader, buffer -> new OffsetRange(buffer.getLong(), buffer.getLong()));
  }

  private static <T> void writeList(
      MirroredFileWriter writer, List<T> items, ItemEncoder<T> encoder) throws IOException {
    writer.beginItem(Integer.BYTES).putInt(items.size());
    for (T item : items) {
      encoder.encodeItem(item, writer.beginItem(MAX_ITEM_BYTES));
    }
  }

  private static <T> List<T> readList(MirroredFileReader reader, ItemDecoder<T> decoder)
      throws IOException {
    var items = new ArrayList<T>();
    for (int remaining = reader.readItem().getInt(); remaining > 0; remaining--) {
      items.add(decoder.decodeItem(reader.readItem()));
    }
    return items;
  }

  /** A negative epoch marks the continuation of a term. */
  private static void encodeMarker(EpochHistory.Marker marker, ByteBuffer buffer) {
    long epoch = marker.position().epoch();
    buffer.putLong(marker.continuesTerm() ? -epoch : epoch).putLong(marker.position().offset());
  }

  private static EpochHistory.Marker decodeMarker(ByteBuffer buffer) {
    long epoch = buffer.getLong();
    return new EpochHistory.Marker(new LogPosition(Math.abs(epoch), buffer.getLong()), epoch < 0);
  }
}
