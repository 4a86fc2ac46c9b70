package io.chainlog.storage;

import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.format.CheckpointedLengths;
import io.chainlog.storage.format.FileNumbers;
import io.chainlog.storage.format.RecordScanner;
import io.chainlog.storage.format.RecordType;
import io.chainlog.storage.format.RowFileReader;
import io.chainlog.storage.format.ScannedRecord;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.index.BatchRun;
import io.chainlog.storage.io.FileSource;
import io.chainlog.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Reads the records of data files offline. It needs no lock, index or checkpoint. */
public final class DataFileDump {
  private DataFileDump() {}

  /**
   * Passes each record of a data file, or of all data files in a directory, to {@code consumer}
   * with its file's name. Records that were later truncated, trimmed or moved are included.
   *
   * @return the files that end with invalid bytes, or provably before their last record
   * @throws IOException if {@code path} is neither a data file nor a directory that has one
   */
  public static List<String> dumpRecords(Path path, BiConsumer<String, ScannedRecord> consumer)
      throws IOException {
    Path realPath = path.toRealPath();
    List<Path> candidates;
    try (Stream<Path> paths =
        Files.isDirectory(realPath) ? Files.list(realPath) : Stream.of(realPath)) {
      candidates = paths.sorted().toList();
    }
    Map<StoreFile, Integer> checkpointedLengths =
        readCheckpointedLengths(
            Files.isDirectory(realPath) ? realPath : Objects.requireNonNull(realPath.getParent()));
    var incompleteFiles = new ArrayList<String>();
    boolean foundFile = false;
    for (Path candidate : candidates) {
      StoreFile file = StoreFile.parseName(candidate.getFileName().toString());
      if (file != null && file.name().endsWith(".data")) {
        foundFile = true;
        try (var channel = FileChannel.open(candidate)) {
          var scanner = new RecordScanner(createSource(channel), file, channel.size());
          boolean hasEndRecord = false;
          for (ScannedRecord record; (record = scanner.readRecord()) != null; ) {
            consumer.accept(file.name(), record);
            hasEndRecord = record.frame().type() == RecordType.END;
          }
          boolean lacksPadding =
              scanner.getPosition() > 0 && scanner.getPosition() == channel.size();
          if (scanner.hasSkippedContent()
              || scanner.hasReadError()
              || scanner.getPosition() < findLastBatchPosition(candidate, file)
              || (!hasEndRecord
                  && scanner.getPosition() < checkpointedLengths.getOrDefault(file, 0))
              || (file.kind() == StoreFile.Kind.STREAM
                  && !hasEndRecord
                  && (hasWrittenSuccessor(candidate, file)
                      || (lacksPadding && isOpenFile(candidate, file))))) {
            incompleteFiles.add(file.name());
          }
        }
      }
    }
    if (!foundFile) {
      throw new IOException(
          "path=" + path + " is not a data file under its original name, and contains none");
    }
    return incompleteFiles;
  }

  /** Reads the checkpoints into memory, because a running node replaces them. */
  private static Map<StoreFile, Integer> readCheckpointedLengths(Path directory)
      throws IOException {
    var checkpoints = new MemoryDirectory();
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.toList()) {
        StoreFile file = StoreFile.parseName(path.getFileName().toString());
        if (file != null && CheckpointedLengths.isCheckpoint(file)) {
          try {
            byte[] bytes = Files.readAllBytes(path);
            checkpoints.createFile(file.name());
            checkpoints.writeFile(file.name(), 0, List.of(bytes));
          } catch (IOException _) {
            // The dump needs no checkpoint.
          }
        }
      }
    }
    return CheckpointedLengths.readLengths(checkpoints);
  }

  /** A process writes to its next stream file only after it has synced the END of this one. */
  private static boolean hasWrittenSuccessor(Path dataPath, StoreFile file) throws IOException {
    StoreFile next = StoreFile.createIdentity(file.storageId(), file.kind(), file.number() + 1);
    // In format version 1, the name does not show whether the same process has written both.
    if (FileNumbers.getGeneration(file.number()) == 0) {
      return false;
    }
    try (var channel = FileChannel.open(dataPath.resolveSibling(next.name()))) {
      return new RecordScanner(createSource(channel), next, channel.size()).readRecord() != null;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /**
   * Returns whether it is the newest stream file of a data directory, which is preallocated beyond
   * its last record. A checkpoint releases that space only from earlier files.
   */
  private static boolean isOpenFile(Path dataPath, StoreFile file) throws IOException {
    List<StoreFile> siblings;
    try (Stream<Path> paths = Files.list(Objects.requireNonNull(dataPath.getParent()))) {
      siblings =
          paths
              .flatMap(
                  path -> Stream.ofNullable(StoreFile.parseName(path.getFileName().toString())))
              .filter(sibling -> sibling.storageId() == file.storageId())
              .toList();
    }
    long sequence = FileNumbers.getSequence(file.number());
    return siblings.stream().anyMatch(sibling -> sibling.kind() == StoreFile.Kind.CHECKPOINT)
        && !siblings.contains(file.getCompanion())
        && siblings.stream()
            .filter(sibling -> sibling.kind() == StoreFile.Kind.STREAM)
            .allMatch(sibling -> FileNumbers.getSequence(sibling.number()) <= sequence);
  }

  private static FileSource createSource(FileChannel channel) {
    return (_, position, buffer) -> Math.max(0, channel.read(ByteBuffer.wrap(buffer), position));
  }

  /** Returns the highest position in the intact pages that begin the file's index, or 0. */
  private static int findLastBatchPosition(Path dataPath, StoreFile file) throws IOException {
    int lastPosition = 0;
    try (var channel = FileChannel.open(dataPath.resolveSibling(file.getCompanion().name()))) {
      var rows =
          new RowFileReader(createSource(channel), file.getCompanion(), BatchRun.COLUMN_COUNT);
      for (long row = 0; ; row++) {
        lastPosition = Math.max(lastPosition, (int) rows.getValue(row, BatchRun.LOCATION_COLUMN));
      }
    } catch (NoSuchFileException | MalformedDataException _) {
      // Only the checkpoint has the row count, so the first invalid page ends the index.
      return lastPosition;
    }
  }
}
