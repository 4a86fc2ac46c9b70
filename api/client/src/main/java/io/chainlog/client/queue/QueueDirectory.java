package io.chainlog.client.queue;

import io.chainlog.platform.DirectoryLock;
import io.chainlog.platform.DurableFiles;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** The files of one queue, locked against other processes and bound to one client id. */
final class QueueDirectory implements Closeable {
  private static final String SEGMENT_SUFFIX = ".events";
  private static final int FORMAT_VERSION = 2;
  private static final String COMPACTED_FILE_NAME = "compacted";

  private final Path path;
  private final DirectoryLock lock;

  /** Holds the first unfinished position. */
  private final RandomAccessFile progressFile;

  private QueueDirectory(Path path, DirectoryLock lock, RandomAccessFile progressFile) {
    this.lock = lock;
    this.path = path;
    this.progressFile = progressFile;
  }

  static QueueDirectory openDirectory(Path path, String clientId) throws IOException {
    DurableFiles.createPrivateDirectory(path);
    DirectoryLock lock = DirectoryLock.lockDirectory(path);
    try {
      checkIdentity(path.resolve("identity"), clientId);
      return new QueueDirectory(
          path, lock, new RandomAccessFile(path.resolve("progress").toFile(), "rw"));
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  List<Long> listSegmentBases() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("[0-9]{19}\\" + SEGMENT_SUFFIX))
          .map(name -> Long.parseLong(name.replace(SEGMENT_SUFFIX, "")))
          .toList();
    } catch (UncheckedIOException e) {
      throw new IOException("cannot list queue directory=" + path, e);
    }
  }

  Path getSegmentPath(long base) {
    return path.resolve(String.format(Locale.ROOT, "%019d", base) + SEGMENT_SUFFIX);
  }

  /** Creates or syncs a segment durably. Unlike a channel, a stream survives an interrupt. */
  FileOutputStream openSegment(long base) throws IOException {
    var segment = new FileOutputStream(getSegmentPath(base).toFile(), true);
    try {
      segment.getFD().sync();
      DurableFiles.syncPath(path);
      return segment;
    } catch (IOException e) {
      segment.close();
      throw e;
    }
  }

  /** Returns the bytes of {@code [startIndex, endIndex)} that the segment has. */
  byte[] readSegment(long base, long startIndex, long endIndex) throws IOException {
    try (var file = new RandomAccessFile(getSegmentPath(base).toFile(), "r")) {
      var bytes = new byte[(int) Math.max(0, Math.min(endIndex, file.length()) - startIndex)];
      file.seek(startIndex);
      file.readFully(bytes);
      return bytes;
    }
  }

  void overwriteChecksums(long base, Map<Integer, Integer> checksumsByIndex, boolean isSynced)
      throws IOException {
    try (var file = new RandomAccessFile(getSegmentPath(base).toFile(), "rw")) {
      for (Map.Entry<Integer, Integer> checksum : checksumsByIndex.entrySet()) {
        file.seek(checksum.getKey());
        // On Java 17, writeInt makes four system calls, between which the process could die.
        file.write(ByteBuffer.allocate(Integer.BYTES).putInt(checksum.getValue()).array());
      }
      if (isSynced) {
        file.getFD().sync();
      }
    }
  }

  long readProgress() throws IOException {
    return readPosition(path.resolve("progress"));
  }

  /** Not synced: losing it causes only resends, which the log deduplicates. */
  void writeProgress(long position) throws IOException {
    progressFile.seek(0);
    progressFile.write(encodePosition(position));
  }

  long readCompactedPosition() throws IOException {
    return readPosition(path.resolve(COMPACTED_FILE_NAME));
  }

  void writeCompactedPosition(long position) throws IOException {
    DurableFiles.writeFile(path.resolve(COMPACTED_FILE_NAME), encodePosition(position));
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      progressFile.close();
    }
  }

  @Override
  public String toString() {
    return path.toString();
  }

  /** Encodes the position followed by its complement. */
  private static byte[] encodePosition(long position) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(position).putLong(~position).array();
  }

  /** Returns the position in {@code file}, or 0 if it is missing or damaged. */
  private static long readPosition(Path file) throws IOException {
    if (!DurableFiles.isPresent(file)) {
      return 0;
    }
    ByteBuffer bytes = ByteBuffer.wrap(Arrays.copyOf(Files.readAllBytes(file), 2 * Long.BYTES));
    return bytes.getLong(0) == ~bytes.getLong(Long.BYTES) ? bytes.getLong(0) : 0;
  }

  /**
   * Under another client id, events that were already delivered would be appended again. Format 1
   * is raised before the first write, because release 1.0.0 would misread the new records.
   */
  private static void checkIdentity(Path file, String clientId) throws IOException {
    String expected = formatIdentity(FORMAT_VERSION, clientId);
    String actual =
        DurableFiles.isPresent(file)
            ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
            : null;
    if (actual == null) {
      DurableFiles.writeFile(file, expected.getBytes(StandardCharsets.UTF_8));
    } else if (actual.equals(formatIdentity(1, clientId))) {
      convertIdentity(file, expected.getBytes(StandardCharsets.UTF_8));
    } else if (!actual.equals(expected)) {
      throw new IOException("%s holds \"%s\", expected \"%s\"".formatted(file, actual, expected));
    }
  }

  /** Without a free block it overwrites the file. One byte changes, so no write can be torn. */
  private static void convertIdentity(Path file, byte[] identity) throws IOException {
    try {
      DurableFiles.writeFile(file, identity);
    } catch (IOException e) {
      try (var output = new RandomAccessFile(file.toFile(), "rwd")) {
        output.write(identity);
      }
    }
  }

  private static String formatIdentity(int formatVersion, String clientId) {
    return "format=" + formatVersion + " clientId=" + clientId;
  }
}
