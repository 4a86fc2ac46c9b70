package io.chainlog.storage.io;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.chainlog.linux.PageCache;
import io.chainlog.platform.DirectoryLock;
import io.chainlog.platform.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A locked directory of the file system, with a bounded number of open descriptors. Data files use
 * direct I/O where the file system has it.
 */
public final class DiskDirectory implements StorageDirectory, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskDirectory.class);
  private static final String PROBE_FILE = "direct-io-probe";
  private static final int MAX_IDLE_FILES = 64;
  private static final OpenOption DIRECT = findDirectOption();
  static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

  private interface FileOperation<T> {
    T applyTo(OpenFile file) throws IOException;
  }

  private final Path path;
  private final FileStore fileStore;
  private final boolean direct;
  private final boolean fillsZeros;
  private final DirectoryLock lock;
  private final FileChannel directoryChannel;
  private final RangeReader rangeReader;

  /** In order of last use. */
  private final LinkedHashMap<String, OpenFile> openFiles = new LinkedHashMap<>(16, 0.75f, true);

  private DiskDirectory(Path path, DirectoryLock lock, boolean fillsZeros) throws IOException {
    this.path = path;
    this.fileStore = Files.getFileStore(path);
    this.direct = supportsDirectIo(path.resolve(PROBE_FILE), fileStore);
    this.lock = lock;
    this.fillsZeros = fillsZeros;
    this.directoryChannel = FileChannel.open(path, READ);
    this.rangeReader = new RangeReader(this::readSpan);
    if (IS_LINUX) {
      // Linking the native calls takes about 100 ms, which the first append must not wait for.
      LinuxCalls.linkFunctions();
    }
  }

  /**
   * Creates the directory if it does not exist, and locks it until {@link #close}.
   *
   * @throws IOException if another process or store has locked it
   */
  public static DiskDirectory openDirectory(Path path) throws IOException {
    return openDirectory(path, /* fillsZeros= */ true);
  }

  /** Without {@code fillsZeros}, half as many bytes are written and each sync is slower. */
  public static DiskDirectory openDirectory(Path path, boolean fillsZeros) throws IOException {
    DurableFiles.createPrivateDirectory(path);
    DirectoryLock lock = DirectoryLock.lockDirectory(path);
    try {
      return new DiskDirectory(path.toRealPath(), lock, fillsZeros);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void createFile(String name) throws IOException {
    evictOpenFile(name);
    try {
      Files.write(path.resolve(name), new byte[0]);
    } catch (IOException e) {
      throw translateError(name, e);
    }
  }

  @Override
  public void resizeFile(String name, long size) throws IOException {
    long oldSize = getFileSize(name);
    if (size < oldSize) {
      useFile(
          name,
          file -> {
            file.hasPartialPage = false;
            return file.channel.truncate(size);
          });
    } else if (size > oldSize && IS_LINUX) {
      LinuxCalls.tryAllocate(path.resolve(name), oldSize, size - oldSize);
    }
  }

  @Override
  public void deleteFile(String name) throws IOException {
    GradualDeletion.deleteFile(path.resolve(name), directoryChannel);
    evictOpenFile(name);
  }

  @Override
  public long getFileSize(String name) throws IOException {
    return useFile(name, file -> file.channel.size());
  }

  @Override
  public int readFile(String name, long position, byte[] buffer) throws IOException {
    return useFile(name, file -> file.readBytes(position, buffer));
  }

  @Override
  public void readRanges(String name, List<FileRange> ranges) throws IOException {
    rangeReader.readRanges(name, ranges);
  }

  @Override
  public void evictCachedPages(String name) {
    if (IS_LINUX) {
      PageCache.tryEvictPages(path.resolve(name));
    }
  }

  @Override
  public void writeFile(String name, long position, List<byte[]> parts) throws IOException {
    try {
      useFile(
          name,
          file -> {
            file.writeBytes(position, parts);
            return file;
          });
    } catch (IOException e) {
      throw translateError(name, e);
    }
  }

  @Override
  public void syncFile(String name) throws IOException {
    useFile(
        name,
        file -> {
          file.channel.force(false);
          file.unsynced = false;
          return file;
        });
  }

  @Override
  public void syncDirectory() throws IOException {
    directoryChannel.force(true);
  }

  @Override
  public long getFreeBytes() throws IOException {
    return fileStore.getUsableSpace();
  }

  @Override
  public synchronized void close() throws IOException {
    if (directoryChannel.isOpen()) {
      for (OpenFile file : openFiles.values()) {
        file.channel.close();
      }
      rangeReader.close();
      directoryChannel.close();
      lock.close();
    }
  }

  private void readSpan(String name, List<FileRange> span) throws IOException {
    useFile(
        name,
        file -> {
          file.readSpan(span);
          return file;
        });
  }

  /** Opens and closes files outside the lock, so that a slow call does not delay the writer. */
  private <T> T useFile(String name, FileOperation<T> operation) throws IOException {
    OpenFile file = acquireFile(name, null);
    if (file == null) {
      OpenFile opened = openFile(name);
      file = Objects.requireNonNull(acquireFile(name, opened));
      if (!file.equals(opened)) {
        opened.channel.close();
      }
    }
    try {
      return operation.applyTo(file);
    } finally {
      for (OpenFile unused : releaseFile(name, file)) {
        unused.channel.close();
      }
    }
  }

  private OpenFile openFile(String name) throws IOException {
    Path file = path.resolve(name);
    return direct && name.endsWith(".data")
        ? new OpenFile(FileChannel.open(file, READ, WRITE, DIRECT), true, fillsZeros)
        : new OpenFile(FileChannel.open(file, READ, WRITE), false, fillsZeros);
  }

  private synchronized @Nullable OpenFile acquireFile(String name, @Nullable OpenFile opened) {
    OpenFile file = openFiles.computeIfAbsent(name, _ -> opened);
    if (file != null) {
      file.useCount++;
    }
    return file;
  }

  /** Returns the files that the caller must close. */
  private synchronized List<OpenFile> releaseFile(String name, OpenFile file) {
    if (--file.useCount == 0 && !file.equals(openFiles.get(name))) {
      return List.of(file);
    }
    if (openFiles.size() <= MAX_IDLE_FILES) {
      return List.of();
    }
    var evicted = new ArrayList<OpenFile>();
    var iterator = openFiles.values().iterator();
    while (openFiles.size() > MAX_IDLE_FILES && iterator.hasNext()) {
      OpenFile candidate = iterator.next();
      if (candidate.useCount == 0 && !candidate.unsynced && !candidate.hasPartialPage) {
        iterator.remove();
        evicted.add(candidate);
      }
    }
    return evicted;
  }

  private void evictOpenFile(String name) throws IOException {
    OpenFile file;
    synchronized (this) {
      file = openFiles.remove(name);
      if (file == null || file.useCount > 0) {
        return;
      }
    }
    file.channel.close();
  }

  /** The JDK reports ENOSPC and EDQUOT only as localized text, so free space is checked too. */
  private IOException translateError(String name, IOException error) throws IOException {
    String message = String.valueOf(error.getMessage());
    return message.contains("No space left") || message.contains("quota") || getFreeBytes() == 0
        ? new DiskFullException(name)
        : error;
  }

  /** Uses reflection, because javac's warning about module jdk.unsupported cannot be suppressed. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the Java runtime lacks the module jdk.unsupported", e);
    }
  }

  private static boolean supportsDirectIo(Path probeFile, FileStore fileStore) throws IOException {
    FileChannel.open(probeFile, CREATE, WRITE).close();
    try {
      FileChannel.open(probeFile, WRITE, DIRECT).close();
      return OpenFile.PAGE_BYTES % fileStore.getBlockSize() == 0;
    } catch (IOException | UnsupportedOperationException e) {
      LOGGER.info("file={} does not support direct I/O, using the page cache", probeFile);
      return false;
    }
  }
}
