package io.chainlog.storage;

import io.chainlog.storage.format.RecordScanner;
import io.chainlog.storage.format.ScannedRecord;
import io.chainlog.storage.format.StoreFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Reads the records of data files offline. It needs no lock, index or checkpoint. */
public final class DataFileDump {
  private DataFileDump() {}

  /**
   * Passes each record of a data file, or of all data files in a directory, to {@code consumer}
   * with its file's name. Records that were later truncated, trimmed or moved are included.
   *
   * @throws IOException if {@code path} is neither a data file nor a directory that has one
   */
  public static void dumpRecords(Path path, BiConsumer<String, ScannedRecord> consumer)
      throws IOException {
    Path realPath = path.toRealPath();
    List<Path> candidates;
    try (Stream<Path> paths =
        Files.isDirectory(realPath) ? Files.list(realPath) : Stream.of(realPath)) {
      candidates = paths.sorted().toList();
    }
    boolean foundFile = false;
    for (Path candidate : candidates) {
      StoreFile file = StoreFile.parseName(candidate.getFileName().toString());
      if (file != null && file.name().endsWith(".data")) {
        foundFile = true;
        try (var channel = FileChannel.open(candidate)) {
          var scanner =
              new RecordScanner(
                  (_, position, buffer) ->
                      Math.max(0, channel.read(ByteBuffer.wrap(buffer), position)),
                  file,
                  channel.size());
          for (ScannedRecord record; (record = scanner.readRecord()) != null; ) {
            consumer.accept(file.name(), record);
          }
        }
      }
    }
    if (!foundFile) {
      throw new IOException(
          "path=" + path + " is not a data file under its original name, and contains none");
    }
  }
}
