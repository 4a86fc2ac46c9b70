package io.chainlog.platform;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Exclusive use of a directory, until {@link #close} or the end of the process.
 *
 * <p>A process loses a lock when it closes any descriptor of the locked file; see fcntl(2). So no
 * other code may open the file {@code lock}, and a second attempt in this process is refused before
 * it opens the file.
 */
public final class DirectoryLock implements Closeable {
  public static final String FILE_NAME = "lock";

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

  @Override
  public synchronized void close() throws IOException {
    if (channel.isOpen()) {
      channel.close();
      LOCKED_DIRECTORIES.remove(directory);
    }
  }
}
