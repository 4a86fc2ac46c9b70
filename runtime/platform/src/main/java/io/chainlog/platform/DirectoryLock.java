package io.chainlog.platform;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Exclusive use of a directory, until {@link #close} or the end of the process.
 *
 * <p>A process loses a lock when it closes any descriptor of the locked file; see fcntl(2). So no
 * other code may open the file {@code lock}, and a second attempt in this process is refused before
 * it opens the file.
 */
public final class DirectoryLock implements Closeable {
  public static final String FILE_NAME = "lock";

  /** A smaller difference between a file's times can come from a step of the clock. */
  private static final long MIN_COPY_DELAY_MS = 1000;

  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final FileChannel channel;

  private DirectoryLock(Path directory, FileChannel channel) {
    this.directory = directory;
    this.channel = channel;
  }

  /** Locks an existing directory, or throws if it is in use. */
  public static DirectoryLock lockDirectory(Path directory) throws IOException {
    Path realPath = directory.toRealPath();
    if (!LOCKED_DIRECTORIES.add(realPath)) {
      throw new IOException("directory " + directory + " is in use by this process");
    }
    FileChannel channel = null;
    try {
      channel = FileChannel.open(realPath.resolve(FILE_NAME), CREATE, WRITE);
      if (channel.tryLock() == null) {
        throw new IOException("directory " + directory + " is in use by another process");
      }
      return new DirectoryLock(realPath, channel);
    } catch (IOException e) {
      if (channel != null) {
        channel.close();
      }
      LOCKED_DIRECTORIES.remove(realPath);
      throw e;
    }
  }

  /**
   * Returns a nonzero hash of the inode number and creation time of the lock file. A restart or a
   * rename keeps it, and a file-by-file copy of {@code directory} has another. Where the file
   * system has no creation time, the JDK gives the time of the last write, and no process writes
   * this file.
   *
   * <p>A restore into the existing directory keeps the lock file, but creates other files with
   * earlier modification times. The latest such creation becomes the lock file's modification time,
   * which the hash includes, so the result outlasts those files.
   */
  public static long readFingerprint(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    long inode = (Long) Files.getAttribute(file, "unix:ino");
    var creationTime = (FileTime) Files.getAttribute(file, "creationTime");
    long copyTimeMs = findLastCopyTimeMs(directory);
    long modificationTimeMs = Files.getLastModifiedTime(file).toMillis();
    if (copyTimeMs > modificationTimeMs) {
      Files.setLastModifiedTime(file, FileTime.fromMillis(copyTimeMs));
      modificationTimeMs = Files.getLastModifiedTime(file).toMillis();
    }
    // An unchanged lock file keeps the fingerprint of earlier releases.
    long timeMs =
        modificationTimeMs > creationTime.toMillis() + MIN_COPY_DELAY_MS
            ? modificationTimeMs
            : creationTime.toMillis();
    return (Long.rotateLeft(inode, 32) ^ timeMs) | Long.MIN_VALUE;
  }

  /** Returns the latest creation time of a file that was modified well before it, or 0. */
  private static long findLastCopyTimeMs(Path directory) throws IOException {
    long lastTimeMs = 0;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        try {
          var attributes = Files.readAttributes(file, BasicFileAttributes.class);
          long creationTimeMs = attributes.creationTime().toMillis();
          if (attributes.isRegularFile()
              && creationTimeMs > attributes.lastModifiedTime().toMillis() + MIN_COPY_DELAY_MS) {
            lastTimeMs = Math.max(lastTimeMs, creationTimeMs);
          }
        } catch (IOException ignored) {
          // The store deletes obsolete files in the background, and tolerates unreadable ones.
        }
      }
    }
    return lastTimeMs;
  }

  /**
   * Returns whether the process {@code pid} has this lock's file open. An application loses its
   * lock when it copies the directory, but keeps its descriptor. False where {@code /proc} does not
   * show that process, as for another user or PID namespace.
   */
  public boolean isOpenInOtherProcess(long pid) {
    if (pid == ProcessHandle.current().pid()) {
      return false;
    }
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
      return descriptors.anyMatch(this::isLockFile);
    } catch (IOException | UncheckedIOException e) {
      return false;
    }
  }

  private boolean isLockFile(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).endsWith(FILE_NAME)
          && Files.isSameFile(descriptor, directory.resolve(FILE_NAME));
    } catch (IOException e) {
      return false; // The process has closed that descriptor.
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (channel.isOpen()) {
      channel.close();
      LOCKED_DIRECTORIES.remove(directory);
    }
  }
}
