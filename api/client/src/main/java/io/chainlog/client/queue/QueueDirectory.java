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
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of one queue, locked against other processes and bound to one client id. */
final class QueueDirectory implements Closeable {
  static final String MANIFEST_FILE_NAME = "manifest";

  private static final Logger LOGGER = LoggerFactory.getLogger(QueueDirectory.class);
  private static final String SEGMENT_SUFFIX = ".events";
  private static final int FIRST_MANIFEST_VERSION = 3;

  /** From this version on, the manifest has its slot count. */
  private static final int FORMAT_VERSION = 4;

  /** The later values of the file {@code progress}. In its one block, they need no free space. */
  private static final int RESERVED_ID_INDEX = 16;

  private static final int OWNER_PID_INDEX = 32;

  private final Path path;
  private final DirectoryLock lock;
  private final String clientId;
  private final int formatVersion;

  /** Holds the first unfinished position. */
  private final RandomAccessFile progressFile;

  private final long contiguousPosition;
  private final long reservedRequestId;

  private QueueDirectory(Path path, DirectoryLock lock, String clientId) throws IOException {
    this.lock = lock;
    this.path = path;
    this.clientId = clientId;
    long ownerPid = readPosition(path.resolve("progress"), OWNER_PID_INDEX);
    if (lock.isOpenInOtherProcess(ownerPid)) {
      throw new IOException(
          "directory %s is in use by another process, pid=%d".formatted(path, ownerPid));
    }
    reservedRequestId = readPosition(path.resolve("progress"), RESERVED_ID_INDEX);
    formatVersion = readFormatVersion(clientId);
    contiguousPosition =
        formatVersion == 1 || formatVersion == 2
            ? readPosition(path.resolve("compacted"), 0)
            : Long.MAX_VALUE;
    if (formatVersion < FIRST_MANIFEST_VERSION) {
      createFile(MANIFEST_FILE_NAME);
      writeIdentity(FIRST_MANIFEST_VERSION, /* isPresent= */ formatVersion > 0);
    }
    progressFile = new RandomAccessFile(path.resolve("progress").toFile(), "rw");
    writeOptionalValue(OWNER_PID_INDEX, ProcessHandle.current().pid());
  }

  static QueueDirectory openDirectory(Path path, String clientId) throws IOException {
    DurableFiles.createPrivateDirectory(path);
    DirectoryLock lock = DirectoryLock.lockDirectory(path);
    try {
      return new QueueDirectory(path, lock, clientId);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  /**
   * Returns the position after which a directory of format 1 or 2, which had no manifest, has no
   * gap between its segments unless bytes are lost. For any other it is {@link Long#MAX_VALUE}.
   */
  long getContiguousPosition() {
    return contiguousPosition;
  }

  SegmentManifest openManifest(DamageReports damageReports) throws IOException {
    Path manifestPath = path.resolve(MANIFEST_FILE_NAME);
    if (!DurableFiles.isPresent(manifestPath)) {
      damageReports.addReport(DamageReports.Kind.MANIFEST, MANIFEST_FILE_NAME);
      createFile(MANIFEST_FILE_NAME);
    }
    var file = new RandomAccessFile(manifestPath.toFile(), "rwd");
    try {
      return new SegmentManifest(file, /* expectsSlotCount= */ formatVersion == FORMAT_VERSION);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** If a full disk prevents the conversion, the next process repeats it. */
  void finishConversion(SegmentManifest manifest) {
    if (formatVersion < FORMAT_VERSION && manifest.isWritten()) {
      try {
        writeIdentity(FORMAT_VERSION, /* isPresent= */ true);
      } catch (IOException e) {
        LOGGER.warn("cannot convert queue directory={}: {}", path, e.toString());
      }
    }
  }

  List<String> listFileNames() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.map(file -> file.getFileName().toString()).toList();
    } catch (UncheckedIOException e) {
      throw new IOException("cannot list queue directory=" + path, e);
    }
  }

  /** Creates an empty file durably, or syncs the existing one. */
  void createFile(String name) throws IOException {
    try (var file = new FileOutputStream(path.resolve(name).toFile(), true)) {
      file.getFD().sync();
    }
    DurableFiles.syncPath(path);
  }

  void deleteFile(String name) throws IOException {
    Files.deleteIfExists(path.resolve(name));
    DurableFiles.syncPath(path);
  }

  List<Long> listSegmentBases() throws IOException {
    return listFileNames().stream()
        .filter(name -> name.matches("[0-8][0-9]{18}\\" + SEGMENT_SUFFIX))
        .map(name -> Long.parseLong(name.replace(SEGMENT_SUFFIX, "")))
        .toList();
  }

  Path getSegmentPath(long base) {
    return path.resolve(String.format(Locale.ROOT, "%019d", base) + SEGMENT_SUFFIX);
  }

  /** Returns the size of the segment's file, or 0 if it is missing. */
  long getSegmentBytes(long base) throws IOException {
    try {
      return Files.size(getSegmentPath(base));
    } catch (NoSuchFileException e) {
      return 0;
    }
  }

  /** Creates the segment if it is missing, and makes it durable. */
  void syncSegment(long base) throws IOException {
    createFile(getSegmentPath(base).getFileName().toString());
  }

  void truncateSegment(long base, long byteCount) throws IOException {
    try (var file = new RandomAccessFile(getSegmentPath(base).toFile(), "rw")) {
      file.setLength(byteCount);
    }
  }

  /**
   * Writes and syncs {@code record} at the segment's end. It opens the file by name, because a
   * descriptor that is kept open would write to a file that has been deleted or replaced.
   */
  void appendRecord(long base, long byteIndex, byte[] record) throws IOException {
    try (var file = new RandomAccessFile(getSegmentPath(base).toFile(), "rw")) {
      file.seek(byteIndex);
      try {
        file.write(record);
      } catch (IOException failure) {
        // The partial record would keep the last free space until the queue is opened again.
        try {
          file.setLength(byteIndex);
        } catch (IOException truncationFailure) {
          failure.addSuppressed(truncationFailure);
        }
        throw failure;
      }
      file.getFD().sync();
    }
  }

  /** Returns the bytes of {@code [startIndex, endIndex)} that the segment has. */
  byte[] readSegment(long base, long startIndex, long endIndex) throws IOException {
    if (!DurableFiles.isPresent(getSegmentPath(base))) {
      return new byte[0];
    }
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
    return readPosition(path.resolve("progress"), 0);
  }

  /** Not synced: losing it causes only resends, which the log deduplicates. */
  synchronized void writeProgress(long position) throws IOException {
    progressFile.seek(0);
    progressFile.write(encodePosition(position));
  }

  /** Returns the end of the request ids that earlier processes have reserved, or 0. */
  long getReservedRequestId() {
    return reservedRequestId;
  }

  synchronized void reserveRequestIds(long endRequestId) {
    if (writeOptionalValue(RESERVED_ID_INDEX, endRequestId)) {
      try {
        progressFile.getFD().sync();
      } catch (IOException e) {
        LOGGER.warn("cannot sync the progress of queue directory={}: {}", path, e.toString());
      }
    }
  }

  /** Returns whether it was written. A full disk must not keep the queue from sending. */
  private synchronized boolean writeOptionalValue(int byteIndex, long value) {
    try {
      progressFile.seek(byteIndex);
      progressFile.write(encodePosition(value));
      return true;
    } catch (IOException e) {
      LOGGER.warn("cannot write the progress of queue directory={}: {}", path, e.toString());
      return false;
    }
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

  /**
   * Returns the position at {@code byteIndex} of {@code file}, or 0 if it is missing or damaged.
   */
  private static long readPosition(Path file, int byteIndex) throws IOException {
    if (!DurableFiles.isPresent(file)) {
      return 0;
    }
    ByteBuffer bytes =
        ByteBuffer.wrap(Arrays.copyOf(Files.readAllBytes(file), byteIndex + 2 * Long.BYTES));
    long position = bytes.getLong(byteIndex);
    return position == ~bytes.getLong(byteIndex + Long.BYTES) ? position : 0;
  }

  /**
   * Returns 0 for a new directory. Under another client id, events that were already delivered
   * would be appended again.
   */
  private int readFormatVersion(String clientId) throws IOException {
    Path file = path.resolve("identity");
    if (!DurableFiles.isPresent(file)) {
      return 0;
    }
    var actual = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    for (int version = 1; version <= FORMAT_VERSION; version++) {
      if (actual.equals(formatIdentity(version, clientId))) {
        return version;
      }
    }
    throw new IOException(
        "%s holds \"%s\", expected \"%s\""
            .formatted(file, actual, formatIdentity(FORMAT_VERSION, clientId)));
  }

  /**
   * Locks out earlier releases, which would misread marks and leave the manifest outdated. Without
   * a free block it overwrites the present file. One byte changes, so no write can be torn.
   */
  private void writeIdentity(int version, boolean isPresent) throws IOException {
    Path file = path.resolve("identity");
    byte[] identity = formatIdentity(version, clientId).getBytes(StandardCharsets.UTF_8);
    try {
      DurableFiles.writeFile(file, identity);
    } catch (IOException e) {
      if (!isPresent) {
        throw e;
      }
      try (var output = new RandomAccessFile(file.toFile(), "rwd")) {
        output.write(identity);
      }
    }
  }

  private static String formatIdentity(int formatVersion, String clientId) {
    return "format=" + formatVersion + " clientId=" + clientId;
  }
}
