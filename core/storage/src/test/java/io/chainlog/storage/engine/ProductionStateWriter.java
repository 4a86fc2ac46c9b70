package io.chainlog.storage.engine;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.StorageOptions;
import io.chainlog.storage.TestBatches;
import io.chainlog.storage.dedup.HintIndex;
import io.chainlog.storage.dedup.HintRun;
import io.chainlog.storage.format.Frame;
import io.chainlog.storage.format.RowFileWriter;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.io.DiskDirectory;
import io.chainlog.storage.io.ReadRetryDirectory;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Gives the empty log 0 of a stopped node the files, segments, clients, hints, offsets and epochs
 * of a production log. It bypasses the stream, which needs one checkpoint for each data file. Only
 * the last offsets have entries, with empty payloads. Equal arguments give equal replicas.
 *
 * <pre>directory nodeId percentage termCount hintCount</pre>
 */
public final class ProductionStateWriter {
  public static final int LOG_ID = 0;
  private static final int CLIENT_COUNT = 20_000;
  private static final int FILES_PER_PERCENT = 80;
  private static final long FIRST_EPOCH = 100;
  private static final long ENTRIES_PER_PERCENT = 20_000_000;

  /** As after a copy with this many streams. */
  private static final int SEGMENTS_PER_FILE = 12;

  public static final int ENTRIES_PER_SEGMENT = 20;

  /**
   * The divisors of the hint count that give each run's size. The last four are due for a merge.
   */
  private static final int[] HINT_RUN_DIVISORS = {4, 4, 4, 16, 16, 16, 16};

  /**
   * The counts of a log.
   *
   * @param percentage of 2 billion offsets and 8,000 data files
   * @param termCount the head changes
   * @param hintCount additional hints, which match no request
   * @param allocatedFileCount the evenly spread files that are padded to their full size
   */
  public record Shape(int percentage, int termCount, long hintCount, int allocatedFileCount) {
    int countFiles() {
      return percentage * FILES_PER_PERCENT;
    }

    long countSegments() {
      return (long) countFiles() * SEGMENTS_PER_FILE;
    }

    long getEndOffset() {
      return percentage * ENTRIES_PER_PERCENT;
    }

    long getSegmentOffset(long segmentIndex) {
      return getEndOffset() - (countSegments() - segmentIndex) * ENTRIES_PER_SEGMENT;
    }
  }

  private ProductionStateWriter() {}

  public static void main(String[] arguments) throws IOException {
    var shape =
        new Shape(
            Integer.parseInt(arguments[2]),
            Integer.parseInt(arguments[3]),
            Long.parseLong(arguments[4]),
            0);
    try (var directory = DiskDirectory.openDirectory(Path.of(arguments[0]))) {
      writeStore(arguments[1], directory, shape);
    }
  }

  /** Extends the store of {@code nodeId}, or creates it in an empty directory. */
  public static void writeStore(String nodeId, StorageDirectory directory, Shape shape)
      throws IOException {
    StoreState state =
        new Recovery(new ReadRetryDirectory(directory, System::nanoTime), directory)
            .recoverState(nodeId, new Random());
    StorageOptions options = StorageOptions.DEFAULT;
    state.clients.setCacheBytes(options.clientCacheBytes());
    LogState log = state.openLog(LOG_ID);
    if (log.endOffset > 0) {
      throw new IllegalStateException(
          "logId=%d has endOffset=%d, expected 0".formatted(LOG_ID, log.endOffset));
    }
    addTerms(log, shape);
    log.commitTo(shape.getEndOffset());
    log.raiseStartOffset(shape.getSegmentOffset(0));
    log.clients.coverRange(0, log.startOffset);
    for (int divisor : HINT_RUN_DIVISORS) {
      addHintRun(state, directory, shape.hintCount / divisor);
    }
    var streamFile = new DataFile(state.getFile(StoreFile.Kind.STREAM, state.streamNumber));
    directory.createFile(streamFile.file.name());
    for (int fileIndex = 0; fileIndex < shape.countFiles(); fileIndex++) {
      DataFile dataFile = state.addDataFile(state.allocateFile(StoreFile.Kind.COPY));
      directory.createFile(dataFile.file.name());
      directory.writeFile(dataFile.file.name(), 0, addBatches(log, dataFile, shape, fileIndex));
      if ((long) fileIndex * shape.allocatedFileCount % shape.countFiles()
          < shape.allocatedFileCount) {
        var padding = List.of(new byte[1 << 20]);
        for (long position = dataFile.length;
            position < options.dataFileBytes();
            position += 1 << 20) {
          directory.writeFile(dataFile.file.name(), position, padding);
        }
      }
      directory.syncFile(dataFile.file.name());
    }
    var job = new CheckpointJob(state, streamFile, options.hintTableEntries());
    job.writeFiles(directory);
    job.installFiles();
  }

  /** Returns a batch in which offset n has client {@code n % 20000} and id {@code n / 20000}. */
  public static RecordBatch createBatch(
      long epoch, long firstOffset, int entryCount, int payloadBytes) {
    return TestBatches.createBatch(
        epoch,
        firstOffset,
        LongStream.range(firstOffset, firstOffset + entryCount)
            .mapToObj(
                offset ->
                    new TestBatches.Entry(
                        "device-" + offset % CLIENT_COUNT, offset / CLIENT_COUNT, payloadBytes))
            .toList());
  }

  /** Spreads the terms over the segments. The first has the same epoch on every replica. */
  private static void addTerms(LogState log, Shape shape) {
    for (long index = 0; index < shape.termCount; index++) {
      long offset =
          index == 0 ? 0 : shape.getSegmentOffset(index * shape.countSegments() / shape.termCount);
      log.appendMarker(
          new EpochHistory.Marker(
              new LogPosition(FIRST_EPOCH + index, offset), /* continuesTerm= */ false));
    }
  }

  private static void addHintRun(StoreState state, StorageDirectory directory, long rowCount)
      throws IOException {
    if (rowCount == 0) {
      return;
    }
    var run = new HintRun(state.allocateFile(StoreFile.Kind.HINTS), rowCount);
    var writer = new RowFileWriter(directory, run.file(), HintRun.COLUMN_COUNT);
    var random = new SplittableRandom(run.file().number());
    long lastOffset = state.openLog(LOG_ID).endOffset - 1;
    long keyStep = Long.MAX_VALUE / rowCount;
    for (long row = 0; row < rowCount; row++) {
      long key = row * keyStep + random.nextLong(keyStep);
      writer.addValue(key - HintIndex.getLogTag(key) + LOG_ID);
      writer.addValue(lastOffset);
    }
    writer.finishFile();
    state.hints.replaceRuns(List.of(), List.of(run));
  }

  /** Adds the batches of one file to the log, and returns the file's content. */
  private static List<byte[]> addBatches(
      LogState log, DataFile dataFile, Shape shape, int fileIndex) {
    var parts = new ArrayList<byte[]>();
    for (long segmentIndex = 0; segmentIndex < SEGMENTS_PER_FILE; segmentIndex++) {
      long firstOffset =
          shape.getSegmentOffset((long) fileIndex * SEGMENTS_PER_FILE + segmentIndex);
      RecordBatch batch =
          createBatch(log.history.getEpochAt(firstOffset), firstOffset, ENTRIES_PER_SEGMENT, 0);
      parts.add(
          Frame.createBatchFrame(LOG_ID, 0, batch, 0).encodeFrame(dataFile.file, dataFile.length));
      parts.add(batch.getBytes());
      log.segments.addBatch(batch, dataFile, dataFile.length + Frame.BYTES);
      log.coverBatch(batch);
      log.lastTimestampMs = Math.max(log.lastTimestampMs, batch.getTimestampMs());
      dataFile.length += Frame.BYTES + batch.getByteCount();
    }
    return parts;
  }
}
