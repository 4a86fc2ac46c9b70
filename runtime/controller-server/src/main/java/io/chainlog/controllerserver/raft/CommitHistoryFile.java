package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.filter.EntryId;
import io.chainlog.platform.DurableFiles;
import io.chainlog.platform.PeriodicTasks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Stores a {@link CommitHistory} every second and at a stop. A damaged file counts as empty.
 *
 * <pre>file := history crc32c:i32</pre>
 */
final class CommitHistoryFile implements AutoCloseable {
  private static final String FILE_NAME = "commit-history";

  private final Path file;
  private final CommitHistory history;
  private final Consumer<Throwable> failureHandler;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("commit-history").daemon().factory());
  private byte[] storedContent;

  /** {@code lastEntry} is the end of the Raft log in {@code dataDirectory}. */
  CommitHistoryFile(Path dataDirectory, EntryId lastEntry, Consumer<Throwable> failureHandler)
      throws IOException {
    this.failureHandler = failureHandler;
    file = dataDirectory.resolve(FILE_NAME);
    storedContent = readContent(file);
    history = decodeContent(storedContent);
    // In a backup of a running controller, this file can be newer than the log.
    history.truncateAfter(lastEntry);
    writeChanges();
  }

  /** Returns the index of the last command that the file lists as applied. */
  static OptionalLong readLastIndex(Path dataDirectory) throws IOException {
    return decodeContent(readContent(dataDirectory.resolve(FILE_NAME))).findLastIndex();
  }

  private static byte[] readContent(Path file) throws IOException {
    return DurableFiles.isPresent(file)
        ? RepeatedReads.readFile(file, CommitHistoryFile::isIntact)
        : new byte[0];
  }

  private static CommitHistory decodeContent(byte[] content) {
    return isIntact(content)
        ? CommitHistory.decodeHistory(ByteBuffer.wrap(removeChecksum(content)))
        : new CommitHistory();
  }

  CommitHistory getHistory() {
    return history;
  }

  void startWrites() {
    var _ =
        executor.scheduleWithFixedDelay(
            PeriodicTasks.guardTask(this::writeChangesOrFail), 1, 1, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    executor.close();
    writeChangesOrFail();
  }

  private void writeChangesOrFail() {
    try {
      writeChanges();
    } catch (IOException exception) {
      failureHandler.accept(new IOException("cannot write " + file + ": " + exception, exception));
    }
  }

  private void writeChanges() throws IOException {
    byte[] content = appendChecksum(history.encodeHistory());
    if (!Arrays.equals(content, storedContent)) {
      DurableFiles.writeFile(file, content);
      storedContent = content;
    }
  }

  private static boolean isIntact(byte[] content) {
    return Arrays.equals(appendChecksum(removeChecksum(content)), content);
  }

  private static byte[] removeChecksum(byte[] content) {
    return Arrays.copyOf(content, Math.max(0, content.length - Integer.BYTES));
  }

  private static byte[] appendChecksum(byte[] payload) {
    var checksum = new CRC32C();
    checksum.update(payload);
    return ByteBuffer.allocate(payload.length + Integer.BYTES)
        .put(payload)
        .putInt((int) checksum.getValue())
        .array();
  }
}
