package io.chainlog.archiver;

import static java.util.Objects.requireNonNull;

import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.store.ObjectStoreException;
import io.chainlog.platform.DurableFiles;
import io.chainlog.platform.MountTables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Objects as files, on a file system with hard links. Names that begin with a dot are ignored. */
final class DirectoryObjectStore implements ObjectStore {
  /** The deletion of a paused archiver's temporary file only fails that upload. */
  private static final Duration MAX_UPLOAD_AGE = Duration.ofHours(1);

  private final String url;
  private final Path root;
  private final MountTables mounts;

  DirectoryObjectStore(String url) {
    this(url, MountTables.SYSTEM);
  }

  DirectoryObjectStore(String url, MountTables mounts) {
    this.mounts = mounts;
    this.url = url;
    this.root = Path.of(URI.create(url).getPath());
  }

  @Override
  public String getUrl() {
    return url;
  }

  /** A new archive has no marker yet, so only the mount tables reveal an absent volume. */
  @Override
  public void initializeRoot() {
    try {
      mounts.checkMounted(root);
    } catch (IllegalArgumentException e) {
      throw new ObjectStoreException(
          "cannot create an archive at %s: %s".formatted(url, e.getMessage()), e);
    }
  }

  /** Unlike rename(2), link(2) fails if its target exists. */
  @Override
  public boolean createObject(String key, List<byte[]> parts) {
    Path file = root.resolve(key);
    try {
      Path uploads = Files.createDirectories(root.resolve(".uploads"));
      deleteAbandonedUploads(uploads);
      Files.createDirectories(file.getParent());
      Path upload = uploads.resolve(UUID.randomUUID().toString());
      try {
        writeFile(upload, parts);
        Files.createLink(file, upload);
      } catch (FileAlreadyExistsException _) {
        return false;
      } finally {
        Files.deleteIfExists(upload);
      }
    } catch (IOException e) {
      throw createFailure("write", key, e);
    }
    syncObject(key);
    return true;
  }

  /** The content is synced before it gets its name. Any directory above it may be new. */
  @Override
  public void syncObject(String key) {
    try {
      for (Path path = root.resolve(key); path.startsWith(root); ) {
        path = requireNonNull(path.getParent());
        if (Files.isReadable(path)) {
          DurableFiles.syncPath(path);
        }
      }
    } catch (IOException e) {
      throw createFailure("sync", key, e);
    }
  }

  @Override
  public void deleteObjects(List<String> keys) {
    for (String key : keys) {
      try {
        Files.deleteIfExists(root.resolve(key));
      } catch (IOException e) {
        throw createFailure("delete", key, e);
      }
    }
  }

  @Override
  public byte @Nullable [] readRange(String key, long position, int byteCount) {
    return readFile(key, _ -> position, byteCount);
  }

  @Override
  public byte @Nullable [] readSuffix(String key, int byteCount) {
    return readFile(key, fileSize -> Math.max(0, fileSize - byteCount), byteCount);
  }

  @Override
  public List<String> listKeys(String directory, String startAfter, int maxCount) {
    var keys = new ArrayList<String>();
    collectKeys(directory, startAfter, maxCount, keys);
    return keys;
  }

  @Override
  public List<String> listDirectories(String directory) {
    return listNames(directory).stream()
        .filter(name -> name.endsWith("/"))
        .map(name -> name.substring(0, name.length() - 1))
        .sorted()
        .toList();
  }

  private void collectKeys(String directory, String startAfter, int maxCount, List<String> keys) {
    for (String name : listNames(directory)) {
      String key = directory + name;
      if (keys.size() == maxCount) {
        return;
      } else if (!name.endsWith("/") && key.compareTo(startAfter) > 0) {
        keys.add(key);
      } else if (name.endsWith("/")
          && (key.compareTo(startAfter) > 0 || startAfter.startsWith(key))) {
        collectKeys(key, startAfter, maxCount, keys);
      }
    }
  }

  /** Returns the names in the order of keys, those of directories with a trailing slash. */
  private List<String> listNames(String directory) {
    try (Stream<Path> paths = Files.list(root.resolve(directory))) {
      return paths
          .filter(path -> !path.getFileName().toString().startsWith("."))
          .map(path -> path.getFileName() + (isDirectory(path) ? "/" : ""))
          .sorted()
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException | UncheckedIOException e) {
      throw createFailure("list", directory, e);
    }
  }

  /** {@link Files#isDirectory} is false after an I/O error, which would hide a topic or history. */
  private static boolean isDirectory(Path path) {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).isDirectory();
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte @Nullable [] readFile(String key, LongUnaryOperator positionForSize, int maxBytes) {
    try (var channel = FileChannel.open(root.resolve(key))) {
      long fileSize = channel.size();
      long position = Math.min(positionForSize.applyAsLong(fileSize), fileSize);
      var buffer = ByteBuffer.allocate((int) Math.min(maxBytes, fileSize - position));
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, position + buffer.position()) < 0) {
          return Arrays.copyOf(buffer.array(), buffer.position());
        }
      }
      return buffer.array();
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException e) {
      throw createFailure("read", key, e);
    }
  }

  private static void writeFile(Path file, List<byte[]> parts) throws IOException {
    try (var channel =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      for (byte[] part : parts) {
        for (ByteBuffer buffer = ByteBuffer.wrap(part); buffer.hasRemaining(); ) {
          channel.write(buffer);
        }
      }
      channel.force(true);
    }
  }

  private static void deleteAbandonedUploads(Path directory) throws IOException {
    Instant limit = Instant.now().minus(MAX_UPLOAD_AGE);
    try (Stream<Path> uploads = Files.list(directory)) {
      for (Path upload : uploads.toList()) {
        try {
          if (Files.getLastModifiedTime(upload).toInstant().isBefore(limit)) {
            Files.delete(upload);
          }
        } catch (NoSuchFileException _) {
          // Its upload has finished meanwhile.
        }
      }
    }
  }

  private ObjectStoreException createFailure(String operation, String key, Exception cause) {
    return new ObjectStoreException(
        "cannot %s %s: %s".formatted(operation, formatUrl(key), cause), cause);
  }
}
