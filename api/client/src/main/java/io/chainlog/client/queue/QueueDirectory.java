package io.chainlog.client.queue;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.chainlog.platform.DirectoryLock;
import io.chainlog.platform.DurableFiles;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/** The files of one queue, locked against other processes and bound to one client id. */
final class QueueDirectory implements Closeable {
  private static final String SEGMENT_SUFFIX = ".events";
  private static final int FORMAT_VERSION = 1;

  private final Path path;
  private final DirectoryLock lock;

  /** Holds the first unfinished position followed by its complement. */
  private final FileChannel progressFile;

  private QueueDirectory(Path path, DirectoryLock lock, FileChannel progressFile) {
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
          path, lock, FileChannel.open(path.resolve("progress"), CREATE, READ, WRITE));
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  NavigableSet<Long> listSegmentBases() throws IOException {
    var bases = new ConcurrentSkipListSet<Long>();
    try (Stream<Path> files = Files.list(path)) {
      files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("[0-9]{19}\\" + SEGMENT_SUFFIX))
          .forEach(name -> bases.add(Long.parseLong(name.replace(SEGMENT_SUFFIX, ""))));
    }
    return bases;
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

  /** Returns the saved position, or 0 if it is missing or damaged. */
  long readProgress() throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES);
    progressFile.read(bytes, 0);
    return bytes.getLong(0) == ~bytes.getLong(Long.BYTES) ? bytes.getLong(0) : 0;
  }

  /** Not synced: losing it causes only resends, which the log deduplicates. */
  void writeProgress(long position) throws IOException {
    progressFile.write(
        ByteBuffer.allocate(2 * Long.BYTES).putLong(position).putLong(~position).flip(), 0);
  }

  /** Durably keeps bytes that cannot be delivered, and returns their file. */
  Path saveUndeliverable(String fileName, byte[] bytes) throws IOException {
    Path directory = path.resolve("undeliverable");
    DurableFiles.createPrivateDirectory(directory);
    DurableFiles.writeFile(directory.resolve(fileName), bytes);
    return directory.resolve(fileName);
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

  /** Under another client id, events that were already delivered would be appended again. */
  private static void checkIdentity(Path file, String clientId) throws IOException {
    String expected = "format=" + FORMAT_VERSION + " clientId=" + clientId;
    byte[] expectedBytes = expected.getBytes(StandardCharsets.UTF_8);
    if (!Files.exists(file)) {
      DurableFiles.writeFile(file, expectedBytes);
    }
    byte[] actualBytes = Files.readAllBytes(file);
    if (!Arrays.equals(actualBytes, expectedBytes)) {
      throw new IOException(
          "%s holds \"%s\", expected \"%s\""
              .formatted(file, new String(actualBytes, StandardCharsets.UTF_8), expected));
    }
  }
}
