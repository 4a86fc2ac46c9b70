package io.chainlog.storage.engine;

import io.chainlog.cluster.EpochHistory;
import io.chainlog.cluster.LogPosition;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.StorageOptions;
import io.chainlog.storage.TestBatches;
import io.chainlog.storage.format.Frame;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.index.DataFile;
import io.chainlog.storage.io.ReadRetryDirectory;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;

/**
 * Writes a log with the files, segments and clients of a production log in seconds. It bypasses the
 * stream, which needs one checkpoint for each data file. Its entries have empty payloads.
 */
public final class ProductionStateWriter {
  public static final int LOG_ID = 0;
  private static final int CLIENT_COUNT = 20_000;

  /**
   * The counts of a log. It consists of {@code segmentsPerFile} regions, each with one segment in
   * every file, as after a copy with that many streams. A log that was appended to has 1.
   *
   * @param allocatedFileCount the first files, which get the disk space of a full file
   */
  public record Shape(
      int fileCount, int segmentsPerFile, int entriesPerSegment, int allocatedFileCount) {
    public long countEntries() {
      return (long) fileCount * segmentsPerFile * entriesPerSegment;
    }
  }

  private ProductionStateWriter() {}

  /** Creates the store of {@code nodeId} in an empty directory. */
  public static void writeStore(String nodeId, StorageDirectory directory, Shape shape)
      throws IOException {
    StoreState state =
        new Recovery(new ReadRetryDirectory(directory, System::nanoTime))
            .recoverState(nodeId, new Random());
    StorageOptions options = StorageOptions.DEFAULT;
    state.clients.setCacheBytes(options.clientCacheBytes());
    LogState log = state.openLog(LOG_ID);
    log.appendMarker(new EpochHistory.Marker(new LogPosition(1, 0), /* continuesTerm= */ false));
    log.commitTo(shape.countEntries());
    var streamFile = new DataFile(state.getFile(StoreFile.Kind.STREAM, state.streamNumber));
    for (int fileIndex = 0; fileIndex < shape.fileCount; fileIndex++) {
      DataFile dataFile = state.addDataFile(state.allocateFile(StoreFile.Kind.COPY));
      directory.createFile(dataFile.file.name());
      directory.writeFile(dataFile.file.name(), 0, addBatches(log, dataFile, shape, fileIndex));
      directory.syncFile(dataFile.file.name());
      if (state.hints.getActiveHintCount() >= 10 * options.hintTableEntries()
          || fileIndex == shape.fileCount - 1) {
        var job = new CheckpointJob(state, streamFile, options.hintTableEntries());
        job.writeFiles(directory);
        job.installFiles();
      }
    }
    for (DataFile dataFile : state.dataFiles.stream().limit(shape.allocatedFileCount).toList()) {
      directory.resizeFile(dataFile.file.name(), options.dataFileBytes());
    }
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

  /** Adds the batches of one file to the log, and returns the file's content. */
  private static List<byte[]> addBatches(
      LogState log, DataFile dataFile, Shape shape, int fileIndex) {
    var parts = new ArrayList<byte[]>();
    for (long region = 0; region < shape.segmentsPerFile; region++) {
      long firstOffset = (region * shape.fileCount + fileIndex) * shape.entriesPerSegment;
      RecordBatch batch = createBatch(1, firstOffset, shape.entriesPerSegment, 0);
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
